#pragma once

#include <optional>

#include "sql/catalog/sequence.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

// Returns null if `options` has none with `name`. Throws Error if it has several.
const PgQuery__DefElem* find_option(NodeList options, std::string_view name);

// Applies the options that define the values, with PostgreSQL's defaults if `is_new`. Returns the
// value of RESTART, if any. Throws Error.
std::optional<std::int64_t> apply_sequence_options(Sequence& sequence, NodeList options,
                                                   bool is_new);

// Throws Error, naming `option`, unless `value` is within the bounds of `sequence`.
void check_sequence_bounds(const Sequence& sequence, std::string_view option, std::int64_t value);

}  // namespace interlock::sql

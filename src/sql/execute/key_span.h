#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "sql/catalog/descriptors.h"

namespace interlock::sql {

// The keys of one index that a statement visits and locks: [begin, end), or only `begin`.
struct KeySpan {
  auto operator<=>(const KeySpan&) const = default;
  bool is_point() const { return end.empty(); }

  std::string begin;
  std::string end;
};

using KeySpans = absl::InlinedVector<KeySpan, 1>;

struct KeyBound {
  Value value;
  bool is_inclusive = true;
};

// Returns the keys of `index` whose leading columns equal `prefix`, and whose next column is within
// the bounds; a bound excludes NULL. Each value must have the ValueKind of its column. Returns
// nullopt if no row can match, as when a value is NULL.
std::optional<KeySpan> make_key_span(const Index& index, std::span<const Value> prefix,
                                     const std::optional<KeyBound>& lower = {},
                                     const std::optional<KeyBound>& upper = {});

}  // namespace interlock::sql

#pragma once

#include <string>
#include <string_view>

#include "sql/bind/text_references.h"
#include "sql/catalog/catalog.h"
#include "sql/parse/parser.h"

namespace interlock::sql {

// Returns `part`, which points into the stored statement `parsed`, edited so that it has its stored
// meaning under the names and the search path of `catalog`, in any time zone. `references` come
// from binding `parsed` with `bindings`.
std::string rewrite_names(const Catalog& catalog, const ParsedStatement& parsed,
                          const NameBindings& bindings, const TextReferences& references,
                          std::string_view part);

// Returns `parsed` with "SELECT * FROM" for the keyword of each "TABLE name", which takes no alias.
ParsedStatement expand_table_commands(ParsedStatement parsed);

}  // namespace interlock::sql

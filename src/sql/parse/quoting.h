#pragma once

#include <map>
#include <string>
#include <string_view>

namespace interlock::sql {

// Returns each keyword with its category: the catcode of pg_get_keywords().
std::map<std::string, char> list_keywords();
// Returns `name` as SQL text, in double quotes only if it needs them.
std::string quote_identifier(std::string_view name);
// Returns `text` as a string literal.
std::string quote_literal(std::string_view text);

}  // namespace interlock::sql

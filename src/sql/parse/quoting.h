#pragma once

#include <string>
#include <string_view>

namespace interlock::sql {

// Returns `name` as SQL text, in double quotes only if it needs them.
std::string quote_identifier(std::string_view name);
// Returns `text` as a string literal.
std::string quote_literal(std::string_view text);

}  // namespace interlock::sql

#pragma once

#include <string>
#include <string_view>

namespace interlock::sql {

// Returns the name in `text`, a function's argument such as 'public."Orders"'. Throws Error.
std::string parse_relation_name(std::string_view text);

}  // namespace interlock::sql

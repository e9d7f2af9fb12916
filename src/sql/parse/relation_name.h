#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace interlock::sql {

struct QualifiedName {
  std::string_view schema;  // Empty if the text has none.
  std::string_view name;
};

// Returns the schema and the name in `text`, a function's argument such as 'public."Orders"'.
// `database`, unless null, gets the first of three names. Throws Error.
std::pair<std::string, std::string> parse_qualified_name(std::string_view text,
                                                         std::string* database = nullptr);

// Returns the identifiers of a list such as '"$user", public', or nullopt if it is malformed.
std::optional<std::vector<std::string>> parse_identifier_list(std::string_view text);

inline bool is_system_schema(std::string_view name) {
  return name == "pg_catalog" || name == "information_schema";
}

[[noreturn]] void throw_undefined_schema(std::string_view name);

}  // namespace interlock::sql

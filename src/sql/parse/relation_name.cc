#include "sql/parse/relation_name.h"

#include <algorithm>

#include "base/ascii.h"
#include "base/error.h"

namespace interlock::sql {
namespace {

// Removes one identifier, and the spaces around it, from `text`. Returns "" if it is malformed.
std::string consume_identifier(std::string_view& text) {
  const auto skip_spaces = [&] {
    text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  };
  skip_spaces();
  std::string name;
  if (!text.starts_with('"')) {
    name = to_lower_case(text.substr(0, text.find_first_of("., ")));
    text.remove_prefix(name.size());
  } else {
    for (bool is_continued = false; text.starts_with('"'); is_continued = true) {
      const std::size_t end = text.find('"', 1);
      if (end == std::string_view::npos) return {};
      name.append(is_continued ? "\"" : "").append(text.substr(1, end - 1));
      text.remove_prefix(end + 1);
    }
  }
  skip_spaces();
  return name;
}

}  // namespace

std::pair<std::string, std::string> parse_qualified_name(std::string_view text,
                                                         std::string* database) {
  std::string schema;
  std::string name = consume_identifier(text);
  // The name of the database may come first.
  for (int count = 0; count < 2 && !name.empty() && text.starts_with('.'); ++count) {
    text.remove_prefix(1);
    if (database != nullptr) *database = schema;
    schema = std::exchange(name, consume_identifier(text));
  }
  if (name.empty() || !text.empty()) throw Error(error_code::invalid_name, "invalid name syntax");
  return {schema, name};
}

std::optional<std::vector<std::string>> parse_identifier_list(std::string_view text) {
  std::vector<std::string> names = {consume_identifier(text)};
  while (text.starts_with(',')) {
    text.remove_prefix(1);
    names.push_back(consume_identifier(text));
  }
  return text.empty() ? std::optional(names) : std::nullopt;
}

void throw_undefined_schema(std::string_view name) {
  throw_error(error_code::invalid_schema_name, "schema \"{}\" does not exist", name);
}

}  // namespace interlock::sql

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
    name = to_lower_case(text.substr(0, text.find_first_of(". ")));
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

std::string parse_relation_name(std::string_view text) {
  std::string name = consume_identifier(text);
  if (text.starts_with('.')) {
    if (name != "public")
      throw_error(error_code::invalid_schema_name, "schema \"{}\" does not exist", name);
    text.remove_prefix(1);
    name = consume_identifier(text);
  }
  if (name.empty() || !text.empty()) throw Error(error_code::invalid_name, "invalid name syntax");
  return name;
}

}  // namespace interlock::sql

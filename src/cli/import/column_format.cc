#include "cli/import/column_format.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "cli/import/csv_reader.h"
#include "sql/types/type.h"

namespace interlock::cli {
namespace {

// Returns `unknown` for an enum, or an array of one.
sql::TypeId find_builtin_type(Oid type) {
  return sql::find_type_by_oid(type).value_or(sql::TypeId::unknown);
}

// Removes the text up to the next unquoted one of `delimiters` from `text`, and returns its value.
std::string consume_element(std::string_view& text, std::string_view delimiters) {
  std::string value;
  for (bool is_quoted = false; !text.empty(); text.remove_prefix(1)) {
    if (text.front() == '"') {
      is_quoted = !is_quoted;
      continue;
    }
    if (!is_quoted && delimiters.find(text.front()) != delimiters.npos) break;
    if (text.front() == '\\' && text.size() > 1) text.remove_prefix(1);
    value += text.front();
  }
  return value;
}

// An element that `convert` returns unchanged keeps its spelling, so NULL stays unquoted.
std::string convert_elements(std::string_view text, std::string_view delimiters,
                             ScalarConverter convert) {
  std::string output;
  while (!text.empty()) {
    const std::string_view start = text;
    const std::string value = consume_element(text, delimiters);
    const std::string_view element = trim_cell_text(value);
    if (const std::string converted = element.empty() ? "" : convert(element);
        converted == element) {
      output += start.substr(0, start.size() - text.size());
    } else {
      output += '"' + absl::StrReplaceAll(converted, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
    }
    output += text.substr(0, 1);
    text.remove_prefix(std::min<std::size_t>(text.size(), 1));
  }
  return output;
}

std::string convert_words(std::string_view text, ScalarConverter convert) {
  std::string output;
  for (std::size_t end = text.find(' '); end != text.npos; end = text.find(' ')) {
    output += convert(text.substr(0, end)) + ' ';
    text.remove_prefix(end + 1);
  }
  return output + convert(text);
}

std::string convert_value(sql::Type type, std::string_view text, ScalarConverter convert) {
  if (type.is_array()) {
    return convert_elements(text, "{},", [&](std::string_view element) {
      return convert_value(type.get_element(), element, convert);
    });
  }
  if (type.is_range()) return convert_elements(text, "[](),", convert);
  return type.id == sql::TypeId::interval ? convert_words(text, convert) : convert(text);
}

}  // namespace

ScalarKind get_scalar_kind(Oid type) {
  const sql::Type scalar = sql::get_scalar_type(find_builtin_type(type));
  if (scalar.is_integer() || scalar.id == sql::TypeId::oid) return ScalarKind::integer;
  switch (sql::get_type_info(scalar.id).category) {
    case sql::TypeCategory::number:
    case sql::TypeCategory::timespan:
      return ScalarKind::decimal;
    case sql::TypeCategory::datetime:
      return scalar.id == sql::TypeId::time ? ScalarKind::other : ScalarKind::date;
    default:
      return ScalarKind::other;
  }
}

bool is_array_type(Oid type) { return sql::Type(find_builtin_type(type)).is_array(); }

bool is_verbatim_value(const ColumnDescription& column, std::string_view text) {
  const sql::TypeId type = find_builtin_type(column.type);
  if (type == sql::TypeId::unknown) return std::ranges::count(column.labels, text) != 0;
  if (type == sql::TypeId::bytea) return !trim_cell_text(text).starts_with("\\x");
  if (type == sql::TypeId::varbit) return text.empty();
  const sql::TypeCategory category = sql::get_type_info(type).category;
  return category == sql::TypeCategory::string || category == sql::TypeCategory::caseless_string;
}

std::string convert_scalars(Oid type, std::string_view text, ScalarConverter convert) {
  return convert_value(find_builtin_type(type), text, convert);
}

}  // namespace interlock::cli

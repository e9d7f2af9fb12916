#include "cli/import/row_converter.h"

#include <fmt/format.h>

#include "sql/types/type.h"

namespace interlock::cli {
namespace {

enum class ValueKind { text, integer, decimal, date, other };

ValueKind get_value_kind(Oid type) {
  using enum sql::TypeId;
  switch (sql::TypeId{type}) {
    case text:
    case character:
    case varchar:
      return ValueKind::text;
    case smallint:
    case integer:
    case bigint:
      return ValueKind::integer;
    case double_precision:
    case numeric:
      return ValueKind::decimal;
    case date:
    case timestamp:
    case timestamptz:
      return ValueKind::date;
    default:
      return ValueKind::other;
  }
}

}  // namespace

RowConverter::RowConverter(CsvLayout layout, SpellingOptions spelling)
    : layout_(std::move(layout)), spelling_(spelling) {
  for (const CsvColumn& column : layout_.columns) {
    if (column.target) columns_.push_back(*column.target);
  }
}

void RowConverter::convert_record(const CsvRecord& record, std::vector<Value>& values) const {
  const std::size_t line = record.position.line;
  values.clear();
  for (std::size_t index = 0; index < record.fields.size(); ++index) {
    CsvField field = record.fields[index];
    if (index > 0 && layout_.has_space_after_delimiter && !field.is_quoted &&
        field.text.starts_with(' ')) {
      field.text.remove_prefix(1);
    }
    const bool has_header = index < layout_.columns.size();
    if (has_header && layout_.columns[index].is_skipped) continue;
    if (!has_header || !layout_.columns[index].target) {
      if (trim_cell_text(field.text).empty()) continue;
      throw CsvError(line, std::to_string(index + 1),
                     fmt::format("the value \"{:.80}\" has no header", field.text));
    }
    try {
      values.push_back(convert_field(field, layout_.columns[index].target->type));
    } catch (const std::invalid_argument& error) {
      throw CsvError(line, layout_.columns[index].target->name, error.what());
    }
  }
  if (values.size() < columns_.size()) {
    throw CsvError(
        line, columns_[values.size()].name,
        fmt::format("the record ends after {} of {} fields", values.size(), columns_.size()));
  }
}

RowConverter::Value RowConverter::convert_field(const CsvField& field, Oid type) const {
  const ValueKind kind = get_value_kind(type);
  if (kind == ValueKind::text) {
    const bool is_explicit = field.is_quoted && !layout_.is_every_field_quoted;
    return field.text.empty() && !is_explicit ? Value() : unescape_field(field);
  }
  const std::string_view text = trim_cell_text(field.text);
  if (text.empty()) return std::nullopt;
  // Spreadsheets choose the semicolon in regions where the point groups digits.
  const bool is_semicolon_file = layout_.delimiter == ';';
  switch (kind) {
    case ValueKind::integer:
      return remove_zero_fraction(normalize_number(text, spelling_.decimal_mark, true));
    case ValueKind::decimal:
      return normalize_number(text, spelling_.decimal_mark, is_semicolon_file);
    case ValueKind::date:
      return normalize_date(text, spelling_.date_order);
    default:
      return std::string(text);
  }
}

void append_copy_line(const std::vector<RowConverter::Value>& values, std::string& output) {
  for (const RowConverter::Value& value : values) {
    if (!value) {
      output += "\\N\t";
      continue;
    }
    for (const char character : *value) {
      if (character == '\\' || character == '\t' || character == '\n' || character == '\r') {
        fmt::format_to(std::back_inserter(output), "\\{:03o}", static_cast<int>(character));
      } else {
        output += character;
      }
    }
    output += '\t';
  }
  output.back() = '\n';
}

}  // namespace interlock::cli

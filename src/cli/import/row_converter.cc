#include "cli/import/row_converter.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <xxhash.h>

#include "base/ascii.h"
#include "cli/import/column_format.h"
#include "cli/import/convention_detector.h"
#include "sql/types/type.h"

namespace interlock::cli {
namespace {

void check_date_array(const CsvCell& cell) {
  const absl::string_view text(cell.text.data(), cell.text.size());
  const auto delimiters = absl::ByAnyChar("{},");
  for (const absl::string_view element :
       absl::StrSplit(text.substr(text.find('{') + 1), delimiters)) {
    const std::size_t begin = element.find_first_of("0123456789");
    if (begin != element.npos && element.find_first_not_of("0123456789", begin) != begin + 4) {
      throw CsvError(cell.line, cell.column, "write the dates of an array as YYYY-MM-DD");
    }
  }
}

// Calls `visitor` with each number or date in `field`, which is of `column`.
void visit_scalars(const CsvField& field, const ColumnDescription& column,
                   absl::FunctionRef<void(ScalarKind, std::string_view)> visitor) {
  const ScalarKind kind = get_scalar_kind(column.type);
  if (kind == ScalarKind::other) return;
  convert_scalars(column.type, unescape_field({trim_cell_text(field.text), field.is_quoted}),
                  [&](std::string_view scalar) {
                    visitor(kind, scalar);
                    return std::string(scalar);
                  });
}

template <typename Convention>
std::optional<std::size_t> to_index(std::optional<Convention> convention) {
  if (!convention) return std::nullopt;
  return static_cast<std::size_t>(*convention);
}

}  // namespace

RowConverter::RowConverter(std::string_view text, CsvLayout layout, SpellingOptions spelling)
    : layout_(std::move(layout)),
      is_every_field_quoted_(layout_.is_header_quoted && !has_unquoted_field(text)) {
  for (const CsvColumn& column : layout_.columns) {
    if (column.target) columns_.push_back(*column.target);
  }
  detect_conventions(text, spelling);
}

bool RowConverter::has_unquoted_field(std::string_view text) const {
  CsvReader reader(text, layout_.delimiter, layout_.first_record);
  for (CsvRecord record; reader.read_record(record);) {
    const std::size_t field_count = std::min(record.fields.size(), layout_.columns.size());
    for (std::size_t index = 0; index < field_count; ++index) {
      if (layout_.columns[index].target && !record.fields[index].is_quoted) return true;
    }
  }
  return false;
}

CsvReader RowConverter::make_reader(std::string_view text, CsvPosition position) const {
  return {text, layout_.delimiter, position,
          [this](const CsvRecord& record) { return has_quoted_string(record); }};
}

bool RowConverter::has_quoted_string(const CsvRecord& record) const {
  bool has_string = false;
  for (std::size_t index = 0; index < layout_.columns.size(); ++index) {
    const std::optional<ColumnDescription>& target = layout_.columns[index].target;
    if (!target) continue;
    if (index >= record.fields.size()) return false;
    const CsvField& field = record.fields[index];
    has_string = has_string || (field.is_quoted && convert_field(field, *target));
  }
  return has_string;
}

void RowConverter::detect_conventions(std::string_view text, SpellingOptions spelling) {
  ConventionDetector marks({"--decimal-mark", {"point", "comma"}}, to_index(spelling.decimal_mark));
  ConventionDetector orders({"--date-order", {"dmy", "mdy"}}, to_index(spelling.date_order));
  // 1.234 is how programs write a fraction, so it needs the option only in a file with a sign of
  // the regions where the point groups digits: semicolons, or dates such as 31.12.2026.
  std::optional<CsvCell> plain_fraction;
  std::string plain_fraction_text;
  bool is_regional = layout_.delimiter == ';';
  const auto add_date = [&](const CsvCell& cell) {
    try {
      orders.add_cell(cell, read_date(cell.text));
    } catch (const std::invalid_argument& error) {
      throw CsvError(cell.line, cell.column, error.what());
    }
    is_regional |= cell.text.find('.') <= 2;
  };
  const auto add_number = [&](const CsvCell& cell, ScalarKind kind) {
    if (cell.text.find_first_of(".,") == cell.text.npos) return;
    const Readings readings = read_number(cell.text);
    if (kind == ScalarKind::integer || readings[0] != cell.text || !readings[1] ||
        readings[0] == readings[1]) {
      marks.add_cell(cell, readings);
    } else if (!plain_fraction) {
      plain_fraction = {cell.line, cell.column, plain_fraction_text = cell.text};
    }
  };

  CsvReader reader = make_reader(text, layout_.first_record);
  for (CsvRecord record; reader.read_record(record);) {
    const std::size_t field_count = std::min(record.fields.size(), layout_.columns.size());
    for (std::size_t index = 0; index < field_count; ++index) {
      const std::optional<ColumnDescription>& target = layout_.columns[index].target;
      if (!target) continue;
      const CsvCell cell{record.position.line, target->name,
                         trim_cell_text(record.fields[index].text)};
      // It usually stands for a missing value, but would pass CHECK (x >= 0) and make sums NaN.
      if (sql::TypeId{target->type} == sql::TypeId::numeric &&
          equals_ignoring_case(cell.text, "nan")) {
        throw CsvError(cell.line, cell.column,
                       "numeric NaN is not imported; leave the field empty for NULL");
      }
      if (is_array_type(target->type) && get_scalar_kind(target->type) == ScalarKind::date)
        check_date_array(cell);
      visit_scalars(record.fields[index], *target, [&](ScalarKind kind, std::string_view scalar) {
        const CsvCell part{cell.line, cell.column, scalar};
        kind == ScalarKind::date ? add_date(part) : add_number(part, kind);
      });
    }
  }
  if (plain_fraction && is_regional) {
    marks.add_cell(*plain_fraction, read_number(plain_fraction->text));
  }
  decimal_mark_index_ = marks.get_convention();
  date_order_index_ = orders.get_convention();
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
    values.push_back(convert_field(field, *layout_.columns[index].target));
  }
  if (values.size() < columns_.size()) {
    throw CsvError(
        line, columns_[values.size()].name,
        fmt::format("the record ends after {} of {} fields", values.size(), columns_.size()));
  }
}

std::int64_t RowConverter::hash_conversion(std::string_view text, CsvPosition position,
                                           std::size_t row_count) const {
  // A convention counts only if these records depend on it, because later ones may select it.
  const auto is_ambiguous = [](const Readings& readings) {
    return readings[0] && readings[1] && readings[0] != readings[1];
  };
  bool uses_decimal_mark = false;
  bool uses_date_order = false;
  bool uses_quoting = false;
  CsvReader reader = make_reader(text, position);
  for (CsvRecord record; row_count > 0 && reader.read_record(record); --row_count) {
    const std::size_t field_count = std::min(record.fields.size(), layout_.columns.size());
    for (std::size_t index = 0; index < field_count; ++index) {
      const std::optional<ColumnDescription>& target = layout_.columns[index].target;
      if (!target) continue;
      const CsvField& field = record.fields[index];
      uses_quoting |= field.is_quoted && field.text.empty() && is_verbatim_value(*target, "");
      visit_scalars(field, *target, [&](ScalarKind kind, std::string_view scalar) {
        if (kind == ScalarKind::date) {
          uses_date_order = uses_date_order || is_ambiguous(read_date(scalar));
        } else if (scalar.find_first_of(".,") != scalar.npos) {
          uses_decimal_mark = uses_decimal_mark || is_ambiguous(read_number(scalar));
        }
      });
    }
  }
  std::string description =
      fmt::format("{} {} {} {} {}", layout_.delimiter,
                  uses_quoting ? is_every_field_quoted_ : layout_.is_header_quoted,
                  layout_.has_space_after_delimiter, uses_decimal_mark ? decimal_mark_index_ : 0,
                  uses_date_order ? date_order_index_ : 0);
  for (std::size_t index = 0; index < layout_.columns.size(); ++index) {
    if (const auto& target = layout_.columns[index].target)
      description += fmt::format(" {}={}", index, target->number);
  }
  return static_cast<std::int64_t>(XXH64(description.data(), description.size(), 0));
}

RowConverter::Value RowConverter::convert_field(const CsvField& field,
                                                const ColumnDescription& column) const {
  if (field.text.empty() && (!field.is_quoted || is_every_field_quoted_)) return std::nullopt;
  std::string value = unescape_field(field);
  if (is_verbatim_value(column, value)) return value;
  const std::string_view text = trim_cell_text(value);
  if (text.empty()) return std::nullopt;
  const ScalarKind kind = get_scalar_kind(column.type);
  if (kind == ScalarKind::other) return std::string(text);
  return convert_scalars(column.type, text, [&](std::string_view scalar) {
    if (kind == ScalarKind::date) return read_date(scalar)[date_order_index_].value();
    std::string number = read_number(scalar)[decimal_mark_index_].value();
    return kind == ScalarKind::integer ? remove_zero_fraction(std::move(number)) : number;
  });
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

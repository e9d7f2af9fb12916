#include "cli/import/csv_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

namespace interlock::cli {
namespace {

constexpr std::string_view no_break_space = "\u00A0";

bool is_blank(const CsvField& field) { return trim_cell_text(field.text).empty(); }

std::size_t count_line_endings(std::string_view text) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const bool follows_return = index > 0 && text[index - 1] == '\r';
    if (text[index] == '\r' || (text[index] == '\n' && !follows_return)) ++count;
  }
  return count;
}

}  // namespace

CsvError::CsvError(std::size_t line, std::string_view column, std::string_view message)
    : std::runtime_error(column.empty()
                             ? fmt::format("line {}: {}", line, message)
                             : fmt::format("line {}, column {}: {}", line, column, message)) {}

bool CsvReader::read_record(CsvRecord& record) {
  while (position_.offset < text_.size()) {
    record.position = position_;
    record.fields.clear();
    do {
      record.fields.push_back(read_field(record.fields.size() + 1));
    } while (skip_character(delimiter_));
    record.text = text_.substr(record.position.offset, position_.offset - record.position.offset);
    skip_character('\r');
    skip_character('\n');
    ++position_.line;
    if (!is_blank_record(record) || (keeps_blank_record_ && keeps_blank_record_(record)))
      return true;
  }
  return false;
}

CsvField CsvReader::read_field(std::size_t column_number) {
  const std::size_t start = position_.offset;
  while (skip_character(' ')) {
  }
  if (skip_character('"')) return read_quoted_field(column_number);
  while (!is_field_end(position_.offset)) ++position_.offset;
  return {text_.substr(start, position_.offset - start)};
}

CsvField CsvReader::read_quoted_field(std::size_t column_number) {
  const std::size_t start = position_.offset;
  const auto make_error = [&, line = position_.line](std::string_view message) {
    return CsvError(line, std::to_string(column_number), message);
  };
  do {
    const std::size_t quote = text_.find('"', position_.offset);
    if (quote == text_.npos) throw make_error("the opening quote is never closed");
    position_.offset = quote + 1;
  } while (skip_character('"'));
  const std::string_view text = text_.substr(start, position_.offset - 1 - start);
  position_.line += count_line_endings(text);
  while (skip_character(' ')) {
  }
  if (!is_field_end(position_.offset)) {
    throw make_error("text follows the closing quote; write a quote inside quotes as \"\"");
  }
  return {text, true};
}

bool CsvReader::is_field_end(std::size_t offset) const {
  return offset == text_.size() || text_[offset] == delimiter_ || text_[offset] == '\n' ||
         text_[offset] == '\r';
}

bool CsvReader::skip_character(char character) {
  if (position_.offset == text_.size() || text_[position_.offset] != character) return false;
  ++position_.offset;
  return true;
}

bool is_blank_record(const CsvRecord& record) {
  return std::ranges::all_of(record.fields, is_blank);
}

std::string_view trim_cell_text(std::string_view text) {
  while (!text.empty()) {
    if (absl::ascii_isspace(text.front())) {
      text.remove_prefix(1);
    } else if (absl::ascii_isspace(text.back())) {
      text.remove_suffix(1);
    } else if (text.starts_with(no_break_space)) {
      text.remove_prefix(no_break_space.size());
    } else if (text.ends_with(no_break_space)) {
      text.remove_suffix(no_break_space.size());
    } else {
      break;
    }
  }
  return text;
}

std::string unescape_field(const CsvField& field) {
  std::string value(field.text);
  if (!field.is_quoted) return value;
  return absl::StrReplaceAll(value, {{"\"\"", "\""}});
}

}  // namespace interlock::cli

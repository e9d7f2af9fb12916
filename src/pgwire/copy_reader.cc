#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <utility>

#include "pgwire/client_stream.h"
#include "pgwire/copy_format.h"
#include "pgwire/message_reader.h"
#include "sql/parse/nodes.h"
#include "sql/types/binary_format.h"
#include "sql/types/enum_type.h"
#include "sql/types/text_format.h"

namespace interlock::pgwire {
namespace {

[[noreturn]] void throw_bad_format(std::string message) {
  throw Error(error_code::bad_copy_file_format, std::move(message));
}

// Removes the escape sequence that follows a backslash from `text`, and returns its character.
char read_escape(std::string_view& text) {
  const bool is_hexadecimal = text.starts_with('x');
  const std::string_view digits = is_hexadecimal ? text.substr(1, 2) : text.substr(0, 3);
  unsigned code = 0;
  const auto [end, status] =
      std::from_chars(digits.data(), digits.data() + digits.size(), code, is_hexadecimal ? 16 : 8);
  if (status == std::errc()) {
    text.remove_prefix(end - text.data());
    return static_cast<char>(code);
  }
  const char letter = text.front();
  text.remove_prefix(1);
  const std::size_t index = std::string_view("bfnrtv").find(letter);
  return index == std::string_view::npos ? letter : "\b\f\n\r\t\v"[index];
}

// A U+FEFF at the start of the input is data, as in PostgreSQL, unless it would be an error there.
bool may_start_with_byte_order_mark(sql::Type type) {
  if (type.id == sql::TypeId::bytea) return true;
  if (!type.is_enum()) return sql::get_type_info(type.id).category == sql::TypeCategory::string;
  return std::ranges::any_of(sql::get_enum_type(type.id)->labels, [](const std::string& label) {
    return label.starts_with(byte_order_mark);
  });
}

}  // namespace

CopyReader::CopyReader(CopyOptions options, std::span<const sql::ResultColumn> columns)
    : options_(std::move(options)),
      columns_(columns),
      line_specials_(options_.format == CopyFormat::csv
                         ? std::string{'\n', '\r', options_.quote, options_.escape}
                         : "\n\r\\"),
      field_specials_(line_specials_ + options_.delimiter) {}

void CopyReader::append_input(std::string_view bytes) {
  if (has_end_marker_ && options_.format != CopyFormat::binary) return;
  input_.erase(0, row_offset_);
  scan_offset_ -= std::exchange(row_offset_, 0);
  if (input_.size() > max_message_bytes) {
    throw_error(error_code::program_limit_exceeded, "COPY line {} exceeds {} bytes",
                line_number_ + 1, max_message_bytes);
  }
  input_.append(bytes);
}

bool CopyReader::read_row(sql::Row& values, const sql::Environment& environment) {
  column_index_ = columns_.size();
  try {
    if (options_.format == CopyFormat::binary) return read_binary_row(values);
    while (!has_end_marker_) {
      std::optional<std::string_view> line = read_line();
      if (!line) break;
      if (line_number_ == 1 && line->starts_with(byte_order_mark) &&
          (columns_.empty() || !may_start_with_byte_order_mark(columns_.front().type))) {
        line->remove_prefix(byte_order_mark.size());
      }
      if (*line == "\\.") {
        has_end_marker_ = true;
      } else if (line_number_ > 1 || !options_.has_header) {
        parse_line(*line, values, environment);
        return true;
      }
    }
    return false;
  } catch (Error& error) {
    error.detail = fmt::format("COPY line {}", line_number_);
    if (column_index_ < columns_.size()) {
      error.detail += fmt::format(", column \"{}\"", columns_[column_index_].name);
    }
    error.detail += '.';
    throw;
  }
}

std::optional<std::string_view> CopyReader::read_line() {
  const bool is_csv = options_.format == CopyFormat::csv;
  const auto take_line = [&](std::size_t line_end, std::size_t next_offset) {
    const std::string_view line(input_.data() + row_offset_, line_end - row_offset_);
    row_offset_ = scan_offset_ = next_offset;
    ++line_number_;
    return line;
  };
  for (; scan_offset_ < input_.size(); ++scan_offset_) {
    scan_offset_ += std::strcspn(&input_[scan_offset_], line_specials_.c_str());
    if (scan_offset_ == input_.size()) break;
    const char character = input_[scan_offset_];
    const bool is_escape =
        is_csv ? is_in_quotes_ && character == options_.escape && character != options_.quote
               : character == '\\';
    if (is_escape || character == '\r') {
      // The meaning of these depends on the next character.
      if (scan_offset_ + 1 == input_.size() && !has_input_ended_) return std::nullopt;
    }
    if (is_escape) {
      if (scan_offset_ + 1 < input_.size()) ++scan_offset_;
    } else if (is_csv && character == options_.quote) {
      is_in_quotes_ = !is_in_quotes_;
    } else if (!is_in_quotes_ && (character == '\n' || character == '\r')) {
      const bool is_pair = input_.compare(scan_offset_, 2, "\r\n") == 0;
      return take_line(scan_offset_, scan_offset_ + (is_pair ? 2 : 1));
    }
  }
  if (!has_input_ended_ || row_offset_ == input_.size()) return std::nullopt;
  return take_line(input_.size(), input_.size());
}

void CopyReader::parse_line(std::string_view line, sql::Row& values,
                            const sql::Environment& environment) {
  for (column_index_ = 0; column_index_ < columns_.size(); ++column_index_) {
    if (column_index_ > 0) {
      if (line.empty()) {
        throw_bad_format(
            fmt::format("missing data for column \"{}\"", columns_[column_index_].name));
      }
      line.remove_prefix(1);
    }
    const std::optional<std::string_view> field = read_field(line);
    values.push_back(field ? sql::parse_text(*field, columns_[column_index_].type, environment)
                           : sql::Value());
  }
  if (!line.empty()) throw_bad_format("extra data after last expected column");
  if (columns_.empty()) values.emplace_back();  // See prepare_copy_from().
}

// The line is followed by its end or by the NUL of `input_`, so the search stops there.
std::optional<std::string_view> CopyReader::read_field(std::string_view& line) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage)
  const std::size_t plain_size = std::strcspn(line.data(), field_specials_.c_str());
  if (plain_size >= line.size() || line[plain_size] == options_.delimiter) {
    const std::string_view field = line.substr(0, plain_size);
    line.remove_prefix(field.size());
    return field != options_.null_text ? std::optional(field) : std::nullopt;
  }
  field_.clear();
  const bool has_value =
      options_.format == CopyFormat::csv ? read_csv_field(line) : read_text_field(line);
  return has_value ? std::optional<std::string_view>(field_) : std::nullopt;
}

bool CopyReader::read_text_field(std::string_view& line) {
  const std::string_view start = line;
  while (!line.empty() && line.front() != options_.delimiter) {
    const char character = line.front();
    line.remove_prefix(1);
    if (character != '\\') {
      field_.push_back(character);
    } else if (!line.empty()) {
      field_.push_back(read_escape(line));
    }
  }
  return start.substr(0, start.size() - line.size()) != options_.null_text;
}

bool CopyReader::read_csv_field(std::string_view& line) {
  bool is_in_quotes = false;
  bool has_quotes = false;
  while (!line.empty() && (is_in_quotes || line.front() != options_.delimiter)) {
    const char character = line.front();
    line.remove_prefix(1);
    if (is_in_quotes && character == options_.escape &&
        (line.starts_with(options_.quote) || line.starts_with(options_.escape))) {
      field_.push_back(line.front());
      line.remove_prefix(1);
    } else if (character == options_.quote) {
      is_in_quotes = !is_in_quotes;
      has_quotes = true;
    } else {
      field_.push_back(character);
    }
  }
  if (is_in_quotes) throw_bad_format("unterminated CSV quoted field");
  return has_quotes || field_ != options_.null_text;
}

bool CopyReader::read_binary_row(sql::Row& values) {
  std::string_view unread = std::string_view(input_).substr(row_offset_);
  if (unread.empty() && has_binary_header_) return false;
  if (has_end_marker_) throw_bad_format("received copy data after EOF marker");
  bool is_partial = false;
  const auto take_bytes = [&](std::size_t size) {
    if (size > unread.size()) {
      if (has_input_ended_) throw_bad_format("unexpected EOF in COPY data");
      is_partial = true;
    }
    const std::string_view bytes = unread.substr(0, size);
    unread.remove_prefix(bytes.size());
    return bytes;
  };
  const auto mark_consumed = [&] { row_offset_ = scan_offset_ = input_.size() - unread.size(); };

  if (!has_binary_header_) {
    MessageReader header(take_bytes(binary_copy_signature.size() + 8));
    if (is_partial) return false;
    if (header.read_bytes(binary_copy_signature.size()) != binary_copy_signature ||
        header.read_uint32() >> 16 != 0) {
      throw_bad_format("COPY file signature or flags not recognized");
    }
    take_bytes(header.read_uint32());
    if (is_partial) return false;
    has_binary_header_ = true;
    mark_consumed();
    return read_binary_row(values);
  }

  MessageReader count_field(take_bytes(2));
  if (is_partial) return false;
  const std::size_t field_count = count_field.read_uint16();
  has_end_marker_ = field_count == 0xffff;
  if (has_end_marker_) {
    mark_consumed();
    return read_binary_row(values);
  }
  std::vector<std::optional<std::string_view>> fields;
  while (fields.size() < field_count) {
    MessageReader size_field(take_bytes(4));
    if (is_partial) return false;
    const std::uint32_t size = size_field.read_uint32();
    fields.push_back(size == 0xffffffff ? std::nullopt : std::optional(take_bytes(size)));
  }
  if (is_partial) return false;
  ++line_number_;
  if (field_count != columns_.size()) {
    throw_bad_format(
        fmt::format("row field count is {}, expected {}", field_count, columns_.size()));
  }
  for (column_index_ = 0; column_index_ < field_count; ++column_index_) {
    const std::optional<std::string_view>& field = fields[column_index_];
    values.push_back(field ? sql::parse_binary(*field, columns_[column_index_].type)
                           : sql::Value());
  }
  if (columns_.empty()) values.emplace_back();
  mark_consumed();
  return true;
}

}  // namespace interlock::pgwire

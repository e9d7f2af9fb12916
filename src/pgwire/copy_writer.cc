#include <utility>

#include "pgwire/copy_format.h"
#include "pgwire/message_writer.h"
#include "sql/types/binary_format.h"
#include "sql/types/text_format.h"

namespace interlock::pgwire {
namespace {

void write_text_field(MessageWriter& writer, std::string_view field, const CopyOptions& options) {
  const auto may_need_escape = [delimiter = options.delimiter](char character) {
    return static_cast<unsigned char>(character) < ' ' || character == '\\' ||
           character == delimiter;
  };
  if (std::ranges::none_of(field, may_need_escape)) {
    writer.write_bytes(field);
    return;
  }
  for (const char character : field) {
    const std::size_t index = std::string_view("\b\f\n\r\t\v\\").find(character);
    if (index != std::string_view::npos || character == options.delimiter) writer.write_byte('\\');
    writer.write_byte(index == std::string_view::npos ? character : "bfnrtv\\"[index]);
  }
}

void write_csv_field(MessageWriter& writer, std::string_view field, const CopyOptions& options,
                     bool needs_quotes) {
  const char special_characters[] = {options.delimiter, options.quote, '\n', '\r', '\0'};
  if (!needs_quotes && field != options.null_text && field != "\\." &&
      field.find_first_of(special_characters) == std::string_view::npos) {
    writer.write_bytes(field);
    return;
  }
  writer.write_byte(options.quote);
  for (const char character : field) {
    if (character == options.quote || character == options.escape) {
      writer.write_byte(options.escape);
    }
    writer.write_byte(character);
  }
  writer.write_byte(options.quote);
}

// `get_field(index)` returns nullptr for NULL.
template <typename GetField>
void write_line(std::string& output, const CopyOptions& options, std::size_t field_count,
                bool is_first_line, const GetField& get_field) {
  MessageWriter writer(output, Backend::copy_data);
  for (std::size_t index = 0; index < field_count; ++index) {
    if (index > 0) writer.write_byte(options.delimiter);
    const std::string* field = get_field(index);
    if (field == nullptr) {
      writer.write_bytes(options.null_text);
      continue;
    }
    // `interlock import` would take a U+FEFF at the start of the data for a byte order mark.
    const bool is_like_byte_order_mark =
        is_first_line && index == 0 && field->starts_with(byte_order_mark);
    if (options.format == CopyFormat::csv) {
      write_csv_field(writer, *field, options, is_like_byte_order_mark);
    } else {
      if (is_like_byte_order_mark) writer.write_byte('\\');
      write_text_field(writer, *field, options);
    }
  }
  writer.write_byte('\n');
}

// As in PostgreSQL, the header shares a message with what follows it; psycopg relies on that.
void write_binary_rows(std::string& output, std::span<const sql::ResultColumn> columns,
                       RowSlice slice, bool is_last_page) {
  const auto write_header = [&](MessageWriter& writer) {
    if (!std::exchange(slice.is_first, false)) return;
    writer.write_bytes(binary_copy_signature).write_int32(0).write_int32(0);
  };
  slice.visit_rows(output, [&](const sql::Row& row) {
    MessageWriter writer(output, Backend::copy_data);
    write_header(writer);
    writer.write_int16(std::ssize(columns));
    for (std::size_t index = 0; index < columns.size(); ++index) {
      const sql::Value& value = row[index];
      if (value.is_null()) {
        writer.write_int32(-1);
      } else {
        writer.write_sized_field(
            [&](std::string& field) { sql::append_binary(field, value, columns[index].type); });
      }
    }
  });
  if (!is_last_page || !slice.unread.empty()) return;
  MessageWriter trailer(output, Backend::copy_data);
  write_header(trailer);
  trailer.write_int16(-1);
}

}  // namespace

void write_copy_rows(std::string& output, const CopyOptions& options,
                     std::span<const sql::ResultColumn> columns, RowSlice slice, bool is_last_page,
                     const sql::TimeZone& time_zone, bool has_iso_intervals) {
  if (options.format == CopyFormat::binary) {
    write_binary_rows(output, columns, slice, is_last_page);
    return;
  }
  if (options.has_header && slice.is_first) {
    write_line(output, options, columns.size(), std::exchange(slice.is_first, false),
               [&](std::size_t index) { return &columns[index].name; });
  }
  std::string field;
  slice.visit_rows(output, [&](const sql::Row& row) {
    write_line(output, options, columns.size(), std::exchange(slice.is_first, false),
               [&](std::size_t index) -> const std::string* {
                 if (row[index].is_null()) return nullptr;
                 field.clear();
                 sql::append_text(field, row[index], columns[index].type, time_zone,
                                  has_iso_intervals);
                 return &field;
               });
  });
}

}  // namespace interlock::pgwire

#include "pgwire/result_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "pgwire/message_writer.h"
#include "sql/parse/nodes.h"
#include "sql/types/binary_format.h"
#include "sql/types/interval_text.h"
#include "sql/types/text_format.h"

namespace interlock::pgwire {
namespace {

// A smaller page is formatted at once.
constexpr std::size_t min_streamed_page_bytes = 4096;
constexpr std::size_t max_unstreamed_bytes = std::size_t{64} << 10;  // Of its text.

void format_data_rows(std::string& output, RowSlice slice,
                      std::span<const sql::ResultColumn> columns, const Formats& formats,
                      const sql::TimeZone& time_zone, bool has_iso_intervals) {
  slice.visit_rows(output, [&](const sql::Row& row) {
    MessageWriter writer(output, Backend::data_row);
    writer.write_int16(std::ssize(columns));
    for (std::size_t index = 0; index < columns.size(); ++index) {
      if (row[index].is_null()) {
        writer.write_int32(-1);
        continue;
      }
      writer.write_sized_field([&](std::string& field) {
        if (formats.is_binary(index)) {
          sql::append_binary(field, row[index], columns[index].type);
        } else {
          sql::append_text(field, row[index], columns[index].type, time_zone, has_iso_intervals);
        }
      });
    }
  });
}

}  // namespace

Formats::Formats(MessageReader& reader) {
  for (int remaining = reader.read_uint16(); remaining > 0; --remaining) {
    const std::uint16_t code = reader.read_uint16();
    if (code > 1) {
      throw_error(error_code::invalid_parameter_value, "unsupported format code: {}", code);
    }
    is_binary_.push_back(code == 1);
  }
}

void write_row_description(std::string& output, const sql::StatementDescription& description,
                           const Formats& formats) {
  if (!description.returns_rows) {
    write_empty_message(output, Backend::no_data);
    return;
  }
  MessageWriter writer(output, Backend::row_description);
  writer.write_int16(std::ssize(description.columns));
  for (std::size_t index = 0; index < description.columns.size(); ++index) {
    const auto& [name, type] = description.columns[index];
    const bool has_origin = !description.column_origins.empty();
    writer.write_string(name)
        .write_int32(has_origin ? description.column_origins[index].relation_oid : 0)
        .write_int16(has_origin ? description.column_origins[index].column_number : 0)
        .write_int32(type.get_oid())
        .write_int16(sql::get_type_info(type.id).size)
        .write_int32(type.modifier)
        .write_int16(formats.is_binary(index) ? 1 : 0);
  }
}

void write_data_rows(ClientStream& stream, sql::RowPage rows,
                     const std::vector<sql::ResultColumn>& columns, const Formats& formats,
                     const sql::Settings& settings) {
  const sql::TimeZone& time_zone = settings.get_time_zone();
  const bool has_iso_intervals = settings.has_iso_intervals();
  if (std::string_view unread = rows.get_bytes(); unread.size() < min_streamed_page_bytes) {
    const std::size_t initial_size = stream.get_output().size();
    try {
      // Padding can make the text of a small page very large.
      while (!unread.empty() && stream.get_output().size() - initial_size < max_unstreamed_bytes) {
        format_data_rows(stream.get_output(), {unread, false}, columns, formats, time_zone,
                         has_iso_intervals);
      }
      if (unread.empty()) return;
      stream.get_output().resize(initial_size);
    } catch (const Error&) {
      stream.get_output().resize(initial_size);  // Their text is too large for one piece.
    }
  }
  stream_rows(stream, std::move(rows), [=](std::string& output, RowSlice slice) {
    format_data_rows(output, slice, columns, formats, time_zone, has_iso_intervals);
  });
}

void stream_rows(ClientStream& stream, sql::RowPage rows,
                 std::function<void(std::string&, RowSlice)> write_slice) {
  stream.append_formatted(
      std::move(rows).take_bytes(),
      [write = std::move(write_slice), is_first = true](std::string_view& unread,
                                                        std::string& output) mutable {
        write(output, {unread, std::exchange(is_first, false)});
      },
      [](std::string_view& unread) { sql::consume_encoded_row(unread); });
}

void write_command_complete(std::string& output, const sql::StatementDescription& description,
                            std::uint64_t row_count, std::string_view tag) {
  MessageWriter writer(output, Backend::command_complete);
  writer.write_bytes(tag.empty() ? description.command : tag);
  if (description.has_row_count && tag.empty()) {
    const fmt::format_int digits(row_count);
    writer.write_byte(' ').write_bytes({digits.data(), digits.size()});
  }
  writer.write_byte('\0');
}

}  // namespace interlock::pgwire

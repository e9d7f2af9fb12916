#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/big_endian.h"
#include "base/error.h"

namespace interlock::pgwire {

// The type bytes of the messages that a client sends after its start-up message.
namespace frontend {
inline constexpr char bind = 'B';
inline constexpr char close = 'C';
inline constexpr char copy_data = 'd';
inline constexpr char copy_done = 'c';
inline constexpr char copy_fail = 'f';
inline constexpr char describe = 'D';
inline constexpr char execute = 'E';
inline constexpr char flush = 'H';
inline constexpr char function_call = 'F';
inline constexpr char parse = 'P';
inline constexpr char query = 'Q';
inline constexpr char sasl_response = 'p';
inline constexpr char sync = 'S';
inline constexpr char terminate = 'X';
}  // namespace frontend

enum class Backend : char {
  authentication = 'R',
  backend_key_data = 'K',
  bind_complete = '2',
  close_complete = '3',
  command_complete = 'C',
  copy_data = 'd',
  copy_done = 'c',
  copy_in_response = 'G',
  copy_out_response = 'H',
  data_row = 'D',
  empty_query_response = 'I',
  error_response = 'E',
  negotiate_protocol_version = 'v',
  no_data = 'n',
  notice_response = 'N',
  notification_response = 'A',
  parameter_description = 't',
  parameter_status = 'S',
  parse_complete = '1',
  portal_suspended = 's',
  ready_for_query = 'Z',
  row_description = 'T',
};

// Appends one message to `output`. The destructor fills in its length.
class MessageWriter {
 public:
  MessageWriter(std::string& output, Backend type) : output_(output) {
    output_.push_back(static_cast<char>(type));
    length_offset_ = reserve_length();
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;
  ~MessageWriter() { store_uint32(length_offset_, output_.size() - length_offset_); }

  MessageWriter& write_byte(char value) {
    output_.push_back(value);
    return *this;
  }
  MessageWriter& write_bytes(std::string_view bytes) {
    output_.append(bytes);
    return *this;
  }
  MessageWriter& write_string(std::string_view text) { return write_bytes(text).write_byte('\0'); }
  MessageWriter& write_int16(std::int64_t value) {
    append_big_endian(output_, value, 2);
    return *this;
  }
  MessageWriter& write_int32(std::int64_t value) {
    append_big_endian(output_, value, 4);
    return *this;
  }

  // Writes the bytes that `append(output)` appends, preceded by their count.
  template <typename Append>
  void write_sized_field(const Append& append) {
    const std::size_t offset = reserve_length();
    if (offset < max_shared_field_offset) {
      append(output_);
    } else {
      std::string field;
      append(field);
      output_ += field;
    }
    store_uint32(offset, output_.size() - offset - 4);
  }

 private:
  // The limit on a formatted value counts the whole buffer, so a value after this gets its own.
  static constexpr std::size_t max_shared_field_offset = std::size_t{1} << 20;

  std::size_t reserve_length() {
    append_big_endian(output_, 0, 4);
    return output_.size() - 4;
  }
  void store_uint32(std::size_t offset, std::size_t value) {
    const std::uint32_t bytes = htobe32(static_cast<std::uint32_t>(value));
    std::memcpy(&output_[offset], &bytes, sizeof(bytes));
  }

  std::string& output_;
  std::size_t length_offset_ = 0;
};

inline void write_empty_message(std::string& output, Backend type) {
  const char message[] = {static_cast<char>(type), 0, 0, 0, 4};
  output.append(message, sizeof(message));
}

inline constexpr std::string_view changed_result_type_message =
    "cached plan must not change result type";

enum class Severity { notice, warning, error, fatal };

// Writes a NoticeResponse or an ErrorResponse.
// `schema_name` is that of `error.table_name`, which must not be qualified.
void write_report(std::string& output, Severity severity, const Error& error,
                  std::string_view schema_name = {});

}  // namespace interlock::pgwire

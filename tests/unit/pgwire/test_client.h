#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "pgwire/connection.h"
#include "pgwire/message_reader.h"

namespace interlock::pgwire {

inline std::string encode_int32(std::size_t value) {
  std::string bytes;
  append_big_endian(bytes, value, 4);
  return bytes;
}
inline std::string encode_packet(const std::string& body) {
  return encode_int32(body.size() + 4) + body;
}
inline std::string encode_message(char type, const std::string& body = "") {
  return type + encode_packet(body);
}
inline std::string encode_query(const std::string& sql) { return encode_message('Q', sql + '\0'); }
inline std::string encode_startup() {
  return encode_packet(encode_int32(3 << 16) + std::string("user\0interlock\0\0", 16));
}

// Returns Parse, Bind and Execute for each of `statements`, and Sync.
inline std::string encode_pipeline(const std::vector<std::string>& statements) {
  std::string bytes;
  for (const std::string& sql : statements) {
    bytes += encode_message('P', '\0' + sql + std::string(3, '\0')) +
             encode_message('B', std::string(8, '\0')) + encode_message('E', std::string(5, '\0'));
  }
  return bytes + encode_message('S');
}

struct TestClient final : Transport {
  void send_bytes(std::string_view bytes) override {
    output += bytes;
    if (!is_reading) unsent_byte_count += bytes.size();
  }
  std::size_t get_unsent_byte_count() const override { return unsent_byte_count; }
  void set_reading_paused(bool is_paused) override { is_server_paused = is_paused; }
  void start_tls() override { is_encrypted = true; }
  void close() override { is_closed = true; }

  // Consumes the output. Returns its command tags, SQLSTATEs and transaction statuses.
  std::string take_replies() {
    const std::string bytes = std::exchange(output, "");
    std::string summary;
    for (MessageReader reader(bytes); !reader.is_at_end();) {
      const char type = reader.read_byte();
      MessageReader body(reader.read_bytes(reader.read_uint32() - 4));
      if (type == 'K') key = {body.read_uint32(), body.read_uint32()};
      if (type == 'C') summary += std::string(body.read_string()) + ", ";
      if (type == 'Z') summary += body.read_byte();
      if (type == 'E') {
        while (body.read_byte() != 'C') body.read_string();
        summary += std::string(body.read_string()) + ", ";
      }
    }
    return summary;
  }

  std::string output;
  bool is_reading = true;
  std::size_t unsent_byte_count = 0;
  bool is_server_paused = false;
  bool is_encrypted = false;
  bool is_closed = false;
  CancelKey key;
  std::unique_ptr<Connection> connection;
};

}  // namespace interlock::pgwire

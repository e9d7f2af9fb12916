#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/random.h"
#include "fake_transactions.h"
#include "pgwire/connection.h"
#include "pgwire/message_reader.h"

namespace interlock::pgwire {

inline std::string encode_int32(std::size_t value) {
  return {static_cast<char>(value >> 24), static_cast<char>(value >> 16),
          static_cast<char>(value >> 8), static_cast<char>(value)};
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

// A server without authentication, and a client of it that has created the table t.
class ConnectionTest : public testing::Test, public ServerEnvironment {
 public:
  ConnectionTest() {
    start_session(client, *server);
    EXPECT_EQ(exchange(encode_query(
                  "CREATE TABLE t (site int PRIMARY KEY, n int CHECK (n >= 0)) "
                  "WITH (site_column = 'site'); INSERT INTO t VALUES (1, 100), (2, 100), (3, 0)")),
              "CREATE TABLE, INSERT 0 3, I");
    transactions.rounds.clear();
    transactions.retry_counts.clear();
  }

  TimePoint get_time() const override { return now; }
  WallTime get_wall_time() const override { return WallTime(now.time_since_epoch()); }
  void fill_secure_random(std::span<char> bytes) override {
    for (char& byte : bytes) byte = static_cast<char>(random.draw_bits());
  }
  void broadcast_cancel(CancelKey key) override { server->cancel_request(key); }

  std::unique_ptr<Server> create_test_server() {
    return create_server({.is_authentication_enabled = false}, transactions, *this);
  }

  void start_session(TestClient& new_client, Server& target) {
    new_client.connection = target.accept_connection(new_client, {});
    EXPECT_EQ(exchange(new_client, encode_startup()), "I");
  }

  std::string exchange(TestClient& sender, std::string_view bytes) {
    sender.connection->receive_bytes(bytes);
    transactions.run_until_idle();
    return sender.take_replies();
  }
  std::string exchange(std::string_view bytes) { return exchange(client, bytes); }

  void advance_time(Duration duration) {
    now += duration;
    server->run_timers();
  }

  TimePoint now;
  Random random{1};
  FakeTransactions transactions;
  std::unique_ptr<Server> server = create_test_server();
  TestClient client;
};

}  // namespace interlock::pgwire

#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <string_view>

#include "base/random.h"
#include "fake_transactions.h"
#include "test_client.h"

namespace interlock::pgwire {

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
    transactions.catalog_rounds.clear();
  }

  TimePoint get_time() const override { return now; }
  WallTime get_wall_time() const override {
    return WallTime(now.time_since_epoch() + suspended_time);
  }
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
  Duration suspended_time{};  // Only the wall clock includes it.
  Random random{1};
  FakeTransactions transactions;
  std::unique_ptr<Server> server = create_test_server();
  TestClient client;
};

}  // namespace interlock::pgwire

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <set>

#include "connection_fixture.h"

namespace interlock::pgwire {
namespace {

const std::string ssl_request = encode_packet(encode_int32(80877103));
const std::string update = encode_query("UPDATE t SET n = 5 WHERE site = 1");

TEST_F(ConnectionTest, RequiredTlsRefusesPlainText) {
  const ConnectionOptions options = {.is_tls_available = true, .is_tls_required = true};
  TestClient plain;
  plain.connection = server->accept_connection(plain, options);
  EXPECT_EQ(exchange(plain, encode_startup()), "28000, ");
  EXPECT_TRUE(plain.is_closed);

  TestClient early;
  early.connection = server->accept_connection(early, options);
  EXPECT_EQ(exchange(early, ssl_request + encode_startup()), "08P01, ");

  TestClient secure;
  secure.connection = server->accept_connection(secure, options);
  secure.connection->receive_bytes(ssl_request);
  EXPECT_EQ(std::exchange(secure.output, ""), "S");
  EXPECT_TRUE(secure.is_encrypted);
  EXPECT_EQ(exchange(secure, encode_startup()), "I");
}

// A literal that is no parameter would be part of the program.
TEST_F(ConnectionTest, InlinedValuesShareOneProgram) {
  for (const std::string sql :
       {"UPDATE t SET n = n * ? WHERE site = 1", "SELECT n FROM t WHERE n::text <> E'\\\\?'",
        "SELECT n % 7, count(*) FROM t WHERE n <> ? GROUP BY n % 7",
        "WITH w AS (SELECT * FROM t WHERE n <> ?) SELECT * FROM w",
        "SELECT n * '1 day'::interval FROM t WHERE n <> ?"}) {
    std::set<std::string> programs;
    for (const char* value : {"2", "3"}) {
      const std::string text = absl::StrReplaceAll(sql, {{"?", value}});
      for (const std::string& messages : {encode_query(text), encode_pipeline({text})}) {
        transactions.rounds.clear();
        exchange(messages);
        programs.emplace(transactions.rounds.at(0).parts.at(0).operations.at(0).get_program());
      }
    }
    EXPECT_EQ(programs.size(), 1) << sql;
  }
}

TEST_F(ConnectionTest, RefusesStartupPastTheConnectionLimit) {
  TestClient refused;
  refused.connection = server->accept_connection(refused, {.is_over_connection_limit = true});
  EXPECT_EQ(exchange(refused, encode_startup()), "53300, ");
}

TEST_F(ConnectionTest, ClosesOnlySilentStartups) {
  TestClient silent;
  silent.connection = server->accept_connection(silent, {});
  advance_time(10s);
  EXPECT_TRUE(silent.is_closed);
  EXPECT_FALSE(client.is_closed);
}

TEST_F(ConnectionTest, CancelNeedsTheSecret) {
  const auto run_with_cancel = [&](std::uint32_t secret) {
    client.connection->receive_bytes(update);
    TestClient canceller;
    canceller.connection = server->accept_connection(canceller, {.is_over_connection_limit = true});
    exchange(canceller, encode_packet(encode_int32(80877102) + encode_int32(client.key.process_id) +
                                      encode_int32(secret)));
    EXPECT_TRUE(canceller.is_closed);
    return client.take_replies();
  };
  EXPECT_EQ(run_with_cancel(client.key.secret + 1), "UPDATE 1, I");
  EXPECT_EQ(run_with_cancel(client.key.secret), "57014, I");
  server->cancel_request(client.key);  // An idle connection ignores it.
  EXPECT_EQ(exchange(update), "UPDATE 1, I");
}

TEST_F(ConnectionTest, ShutdownWaitsForTheTransaction) {
  TestClient idle;
  start_session(idle, *server);
  idle.connection->shut_down();
  advance_time(idle_shutdown_timeout);
  EXPECT_EQ(idle.take_replies(), "57P01, ");

  exchange(encode_query("BEGIN") + update);
  client.connection->shut_down();
  EXPECT_FALSE(client.is_closed);
  EXPECT_EQ(exchange(encode_query("COMMIT") + update), "COMMIT, I57P01, ");
}

TEST_F(ConnectionTest, ShutdownErrorIsTheAnswerToTheNextBatch) {
  exchange(encode_query("BEGIN") + update);
  client.connection->shut_down();
  EXPECT_EQ(exchange(encode_query("COMMIT")), "COMMIT, I");
  EXPECT_EQ(exchange(update), "57P01, ");
}

TEST_F(ConnectionTest, ShutdownEndsAnIdleTransactionAtItsTimeout) {
  exchange(encode_query("BEGIN") + update);
  client.connection->shut_down();
  advance_time(transaction_shutdown_timeout);
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(transactions.open_transaction_count, 0);
}

TEST_F(ConnectionTest, DestructionDropsEveryWait) {
  for (const char* sql : {"SELECT * FROM t", "SELECT * FROM unknown", "SELECT pg_sleep(1)",
                          "SELECT * FROM interlock_sites"}) {
    TestClient disconnected;
    start_session(disconnected, *server);
    disconnected.connection->receive_bytes(encode_query(sql));
    disconnected.connection.reset();
    transactions.run_until_idle();
    EXPECT_EQ(transactions.open_transaction_count, 0);
    EXPECT_EQ(server->get_next_deadline(), TimePoint::max());
    EXPECT_EQ(disconnected.output, "");
  }
}

TEST_F(ConnectionTest, ClientThatDoesNotReadIsPaused) {
  const std::string query = encode_query("SELECT '" + std::string(10'000, 'x') + "'");
  client.is_reading = false;
  std::size_t query_count = 0;
  for (; !client.is_server_paused; ++query_count) {
    ASSERT_LT(query_count, 200);
    client.connection->receive_bytes(query);
  }
  EXPECT_LT(client.output.size(), 300'000);

  client.is_reading = true;
  client.unsent_byte_count = 0;
  client.connection->notify_output_drained();
  EXPECT_FALSE(client.is_server_paused);
  EXPECT_EQ(client.take_replies().size(), query_count * std::string("SELECT 1, I").size());
}

TEST_F(ConnectionTest, LargeResultIsFormattedAsItIsReadAndPrecedesShutdown) {
  client.is_reading = false;
  client.connection->receive_bytes(encode_query("SELECT * FROM generate_series(1, 200000)") +
                                   update);
  transactions.run_until_idle();
  client.connection->shut_down();
  int drain_count = 0;
  for (; !client.is_closed; ++drain_count) {
    ASSERT_LT(drain_count, 100);
    EXPECT_LT(std::exchange(client.unsent_byte_count, 0), 300'000);
    client.connection->notify_output_drained();
  }
  EXPECT_GT(drain_count, 5);
  EXPECT_EQ(client.take_replies(), "SELECT 200000, I57P01, ");
}

TEST_F(ConnectionTest, CorruptedInputNeverEndsInAnInternalError) {
  const std::string valid = encode_pipeline({"BEGIN", "SELECT * FROM t", "SHOW ALL", "COMMIT"}) +
                            encode_query("COPY t FROM STDIN CSV") +
                            encode_message('d', "1,\"2\"\r\n") + encode_message('c') +
                            encode_query("SET lock_timeout = '1s'; SELECT 'a', 1.5");
  for (int iteration = 0; iteration < 3000; ++iteration) {
    std::string bytes = valid;
    bytes[random.draw_below(bytes.size())] = static_cast<char>(random.draw_bits());
    TestClient sender;
    start_session(sender, *server);
    ASSERT_THAT(exchange(sender, bytes), testing::Not(testing::HasSubstr("XX000"))) << iteration;
  }
  EXPECT_EQ(transactions.open_transaction_count, 0);
}

}  // namespace
}  // namespace interlock::pgwire

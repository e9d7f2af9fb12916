#include <gmock/gmock.h>

#include "connection_fixture.h"

namespace interlock::pgwire {
namespace {

using SchedulingTest = ConnectionTest;

std::string decrement_at(int site) {
  return "UPDATE t SET n = n - 1 WHERE site = " + std::to_string(site);
}

const std::string booking =
    encode_pipeline({"BEGIN", decrement_at(2), decrement_at(1), decrement_at(2), "COMMIT"});

TEST_F(SchedulingTest, PipelineCommitsInOneRound) {
  EXPECT_EQ(exchange(booking), "BEGIN, UPDATE 1, UPDATE 1, UPDATE 1, COMMIT, I");
  ASSERT_EQ(transactions.rounds.size(), 1);
  EXPECT_TRUE(transactions.rounds[0].commit);
  EXPECT_EQ(transactions.rounds[0].parts.size(), 2);
}

TEST_F(SchedulingTest, PipelineSplitAtEveryByteIsStillOneRound) {
  std::string replies;
  for (const char byte : booking) replies += exchange(std::string(1, byte));
  EXPECT_EQ(replies, "BEGIN, UPDATE 1, UPDATE 1, UPDATE 1, COMMIT, I");
  EXPECT_EQ(transactions.rounds.size(), 1);
}

TEST_F(SchedulingTest, FlushRunsARoundUnlessSyncFollowsAtOnce) {
  std::string flushed = encode_pipeline({decrement_at(2)});
  flushed.replace(flushed.size() - 5, 5, encode_message('H'));
  EXPECT_EQ(exchange(flushed), "");
  EXPECT_EQ(exchange(encode_message('S')), "UPDATE 1, I");
  EXPECT_EQ(transactions.rounds.size(), 1);

  exchange(flushed);
  advance_time(1ms);
  EXPECT_EQ(exchange(""), "UPDATE 1, ");
  EXPECT_FALSE(transactions.rounds.back().commit);
}

TEST_F(SchedulingTest, SimpleQueryCommitsInOneRound) {
  EXPECT_EQ(exchange(encode_query(decrement_at(1) + ";" + decrement_at(2) + " RETURNING n")),
            "UPDATE 1, UPDATE 1, I");
  EXPECT_EQ(transactions.rounds.size(), 1);
}

TEST_F(SchedulingTest, ReadsThenWritesTakeTwoRounds) {
  EXPECT_EQ(exchange(encode_pipeline({"BEGIN", "SET LOCAL lock_timeout = 7",
                                      "SELECT * FROM t WHERE site = 2 FOR UPDATE",
                                      "SELECT * FROM t WHERE site = 1 FOR UPDATE"})),
            "BEGIN, SET, SELECT 1, SELECT 1, T");
  EXPECT_EQ(exchange(encode_pipeline({decrement_at(1), decrement_at(2), "COMMIT"})),
            "UPDATE 1, UPDATE 1, COMMIT, I");
  ASSERT_EQ(transactions.rounds.size(), 2);
  EXPECT_EQ(transactions.rounds[0].lock_timeout_us, 7000);
}

TEST_F(SchedulingTest, GatewayErrorPreventsTheCommit) {
  EXPECT_EQ(exchange(encode_pipeline({decrement_at(1), "SELECT (SELECT n FROM t)"})),
            "UPDATE 1, 21000, I");
  EXPECT_EQ(exchange(encode_query("SELECT * FROM t WHERE n = 100")), "SELECT 2, I");
}

TEST_F(SchedulingTest, ReadOnlyStatementThatMayFailCommitsInOneRound) {
  EXPECT_EQ(exchange(encode_query("SELECT 1000 / sum(n) FROM t")), "SELECT 1, I");
  EXPECT_EQ(exchange(encode_query("BEGIN; SELECT 1 / min(n) FROM t; COMMIT")), "BEGIN, 22012, E");
  EXPECT_EQ(transactions.rounds.size(), 2);
}

TEST_F(SchedulingTest, DeadlineStartsAtBegin) {
  exchange(encode_query("BEGIN"));
  EXPECT_EQ(transactions.open_transaction_count, 1);
  EXPECT_EQ(exchange(encode_query("COMMIT")), "COMMIT, I");
  EXPECT_EQ(transactions.rounds.size(), 0);
}

TEST_F(SchedulingTest, AbortedRoundReportsOnlyTheRetryableError) {
  exchange(encode_query("SET lock_timeout = '1s'"));  // Otherwise the server repeats the batch.
  for (int attempt = 0; attempt < 2; ++attempt) {
    transactions.commit_error = Error(error_code::deadlock_detected, "timeout");
    EXPECT_EQ(exchange(booking), "BEGIN, 40P01, E");
    EXPECT_EQ(transactions.open_transaction_count, 0);
    EXPECT_EQ(exchange(encode_query("SELECT 1")), "25P02, E");
    EXPECT_EQ(exchange(encode_query("ROLLBACK")), "ROLLBACK, I");
  }
}

TEST_F(SchedulingTest, FailedExplicitCommitEndsTheBlock) {
  exchange(encode_pipeline({"BEGIN", decrement_at(1)}));
  transactions.commit_error = Error(error_code::serialization_failure, "aborted while idle");
  EXPECT_EQ(exchange(encode_query("COMMIT")), "40001, I");
}

TEST_F(SchedulingTest, FailedImplicitCommitReplacesTheLastTag) {
  transactions.commit_error = Error(error_code::serialization_failure, "lease lost");
  EXPECT_EQ(exchange(encode_pipeline({decrement_at(1), "SELECT pg_current_xact_id()"})),
            "UPDATE 1, 40001, I");
  EXPECT_TRUE(transactions.rounds.back().record_outcome);
}

TEST_F(SchedulingTest, UnknownOutcomeLeavesNothingToRollBack) {
  transactions.commit_error = Error(error_code::statement_completion_unknown, "no leader");
  EXPECT_EQ(exchange(booking), "BEGIN, 40003, I");
}

TEST_F(SchedulingTest, UnknownOutcomeOfATemporaryDefinitionEndsTheSession) {
  EXPECT_EQ(exchange(encode_query("CREATE TEMP TABLE kept (id int)")), "CREATE TABLE, I");
  transactions.commit_error = Error(error_code::statement_completion_unknown, "no leader");
  EXPECT_EQ(exchange(encode_query("INSERT INTO kept VALUES (1)")), "40003, I");
  transactions.commit_error = Error(error_code::statement_completion_unknown, "no leader");
  EXPECT_EQ(exchange(encode_query("ALTER TABLE kept ADD note text")), "40003, ");
  EXPECT_TRUE(client.is_closed);
}

TEST_F(SchedulingTest, CatalogLeaseEndsWhileTheMachineIsSuspended) {
  const auto count_confirmations = [this](const std::string& name) {
    transactions.confirmation_count = 0;
    exchange(encode_message('P', name + '\0' + "SELECT * FROM t" + std::string(3, '\0')) +
             encode_message('S'));
    return transactions.confirmation_count;
  };
  exchange(booking);
  EXPECT_EQ(count_confirmations("leased"), 0);
  suspended_time = 1s;
  EXPECT_EQ(count_confirmations("expired"), 1);
}

TEST_F(SchedulingTest, OnlyResultsWithoutARoundConfirmTheCatalog) {
  exchange(booking);  // The first statement after a schema change confirms the catalog.
  transactions.confirmation_count = 0;
  exchange(encode_query("BEGIN; SET application_name = 'a'; SELECT 1; COMMIT"));
  exchange(booking);
  exchange(encode_query("SELECT * FROM t; SELECT n FROM t"));
  EXPECT_EQ(transactions.confirmation_count, 0);
  exchange(encode_query("EXPLAIN SELECT * FROM t; EXPLAIN SELECT n FROM t"));
  EXPECT_EQ(transactions.confirmation_count, 1);
  EXPECT_EQ(exchange(encode_query("SELECT * FROM absent")), "42P01, I");
  EXPECT_EQ(transactions.confirmation_count, 2);
  EXPECT_EQ(transactions.catalog_rounds.size(), 0);
}

TEST_F(SchedulingTest, OldCatalogRepeatsTheBatchOnlyBeforeItsFirstResult) {
  const std::unique_ptr<Server> other_server = create_test_server();
  TestClient other;
  start_session(other, *other_server);
  EXPECT_EQ(exchange(other, encode_query("CREATE TABLE u (id int PRIMARY KEY)")),
            "CREATE TABLE, I");
  EXPECT_EQ(exchange(encode_pipeline({decrement_at(1), "SELECT * FROM u"})),
            "UPDATE 1, SELECT 0, I");

  transactions.before_next_round = [&] { exchange(other, encode_query("TRUNCATE u")); };
  EXPECT_EQ(exchange(encode_pipeline({"BEGIN", decrement_at(1), "SELECT * FROM u", "COMMIT"})),
            "BEGIN, UPDATE 1, SELECT 0, COMMIT, I");
  EXPECT_EQ(exchange(encode_query("SELECT * FROM t WHERE n = 98")), "SELECT 1, I");

  exchange(other, encode_query("TRUNCATE u"));
  EXPECT_EQ(exchange(encode_pipeline({"BEGIN", decrement_at(1)})), "BEGIN, UPDATE 1, T");
  EXPECT_EQ(exchange(encode_query("SELECT * FROM u")), "SELECT 0, T");
  exchange(other, encode_query("TRUNCATE u"));  // The transaction's rows precede it.
  EXPECT_EQ(exchange(encode_query("SELECT * FROM u")), "40001, E");
  EXPECT_EQ(exchange(encode_query("ROLLBACK; SELECT * FROM u")), "ROLLBACK, SELECT 0, I");
}

}  // namespace
}  // namespace interlock::pgwire

#include "txn/gateway/gateway.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "sql/execute/operation_executor.h"

namespace interlock::txn {
namespace {

class GatewayTest : public testing::Test, public GatewayEnvironment {
 public:
  TimePoint get_time() const override { return now; }
  void send_request(proto::GatewayRequest request) override {
    requests.push_back(std::move(request));
  }
  void run_in_background(std::function<void()>, std::function<void()>) override { FAIL(); }
  void post_task(std::function<void()>) override { FAIL(); }

  void receive_reply(proto::GatewayReply reply) {
    reply.set_incarnation(requests.front().gateway().incarnation());
    gateway->receive_reply(std::move(reply));
  }

  void advance_time(Duration duration) {
    const TimePoint end = now + duration;
    while (gateway->get_next_deadline() <= end) {
      now = std::max(now, gateway->get_next_deadline());
      gateway->run_timers();
    }
    now = end;
  }

  void start_round(bool is_commit) {
    kv::Round round;
    round.commit = is_commit;
    round.record_outcome = true;  // Otherwise an empty round would need no leader.
    transaction->run_round(round, [this](Result<proto::RoundResult> result) {
      outcome = result.has_value() ? "ok" : result.error().code;
    });
    proto::GatewayReply reply;
    reply.set_first_id(to_integer(id));
    receive_reply(reply);
  }

  void change_leader() {
    proto::GatewayReply reply;
    reply.set_leader_term(get_home_term(id) + 1);
    receive_reply(reply);
  }

  void report_status(proto::TransactionStatus status) {
    proto::GatewayReply reply;
    reply.mutable_status()->set_transaction_id(to_integer(id));
    reply.mutable_status()->set_status(status);
    receive_reply(reply);
  }

  void report_result() {
    proto::GatewayReply reply;
    reply.mutable_round()->set_transaction_id(to_integer(id));
    reply.mutable_round()->set_round_number(1);
    receive_reply(reply);
  }

  const TransactionId id = make_transaction_id(1, 5, 0);
  TimePoint now{1s};
  std::vector<proto::GatewayRequest> requests;
  mirror::MirrorSet mirrors{1, {1}};
  std::unique_ptr<kv::OperationExecutor> executor = sql::create_operation_executor();
  std::unique_ptr<Gateway> gateway =
      create_gateway({.address = {1, 2}, .mirrors = &mirrors, .executor = executor.get()}, *this);
  std::unique_ptr<kv::Transaction> transaction = gateway->begin_transaction(0);
  std::optional<std::string> outcome;
};

TEST_F(GatewayTest, RollbackIsRepeatedUntilTheLeaderConfirmsIt) {
  const auto count_aborts = [this] {
    return std::ranges::count_if(requests, [](const auto& request) {
      return request.has_abandoned_id() || request.status().abort();
    });
  };
  start_round(false);
  report_result();
  transaction.reset();
  advance_time(700ms);
  EXPECT_EQ(count_aborts(), 2);
  report_status(proto::TRANSACTION_ABORTED);
  advance_time(5s);
  EXPECT_EQ(count_aborts(), 2);
}

TEST_F(GatewayTest, FailoverAbortsAnOrdinaryRoundAtOnce) {
  start_round(false);
  change_leader();
  advance_time(0ms);
  EXPECT_EQ(outcome, "40001");
}

TEST_F(GatewayTest, CommitIsRetryableOnlyAfterALeaderConfirmsTheAbort) {
  start_round(true);
  change_leader();
  advance_time(10s);
  EXPECT_EQ(outcome, std::nullopt);
  report_status(proto::TRANSACTION_ABORTED);
  EXPECT_EQ(outcome, "40001");
}

TEST_F(GatewayTest, CommitSurvivesFailoverAndCancellation) {
  start_round(true);
  transaction->cancel();
  change_leader();
  report_status(proto::TRANSACTION_COMMITTED);
  report_result();
  EXPECT_EQ(outcome, "ok");
}

TEST_F(GatewayTest, CancelUnderASavepointKeepsAnAttemptThatWaitsForItsId) {
  kv::Round round;
  round.has_savepoint = true;
  round.add_operation(1, {});
  transaction->run_round(round, [this](Result<proto::RoundResult> result) {
    outcome = result.has_value() ? "ok" : result.error().code;
  });
  transaction->cancel();
  proto::GatewayReply reply;
  reply.set_first_id(to_integer(id));
  receive_reply(reply);
  advance_time(1s);
  EXPECT_EQ(outcome, std::nullopt);
  EXPECT_TRUE(requests.back().status().interrupt());
}

TEST_F(GatewayTest, UnansweredCommitIsUnknownBy29Seconds) {
  start_round(true);
  report_status(proto::TRANSACTION_UNKNOWN);
  advance_time(29s);
  EXPECT_EQ(outcome, "40003");
}

TEST_F(GatewayTest, IdleTransactionIsAbandonedAtItsDeadline) {
  start_round(false);
  report_result();
  advance_time(26s);
  EXPECT_EQ(std::ranges::count_if(requests, &proto::GatewayRequest::has_abandoned_id), 1);
  start_round(true);
  advance_time(0ms);
  EXPECT_EQ(outcome, "40001");
}

TEST_F(GatewayTest, RepeatedIdBlockDoesNotReuseIds) {
  start_round(true);
  report_result();
  transaction = gateway->begin_transaction(0);
  start_round(true);
  transaction = gateway->begin_transaction(0);
  start_round(true);
  EXPECT_EQ(to_integer(transaction->get_id()), to_integer(id) + 2);
}

}  // namespace
}  // namespace interlock::txn

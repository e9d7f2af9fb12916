#include "node/reply_budget.h"

#include <gtest/gtest.h>

#include <string>

#include "kv/discarded_results.h"
#include "kv/error_conversion.h"

namespace interlock::node {
namespace {

constexpr std::size_t mebibyte = std::size_t{1} << 20;

proto::GatewayReply make_round_reply(std::uint64_t id, std::size_t byte_count) {
  proto::GatewayReply reply;
  reply.set_incarnation(7);
  reply.mutable_round()->set_transaction_id(id);
  reply.mutable_round()->set_round_number(2);
  reply.mutable_round()->add_results(std::string(byte_count, 'x'));
  return reply;
}

class ReplyBudgetTest : public testing::Test {
 protected:
  bool keeps_results(std::uint64_t id, std::size_t byte_count) {
    return budget_.admit_reply(make_round_reply(id, byte_count))->reply.round().results_size() == 1;
  }

  MemoryBudget statement_memory_{10 * mebibyte};
  ReplyBudget budget_{4 * mebibyte, statement_memory_};
};

TEST_F(ReplyBudgetTest, ReplyOverTheLimitLosesOnlyItsResults) {
  auto queued = budget_.admit_reply(make_round_reply(1, 3 * mebibyte));
  const proto::GatewayReply refusal = budget_.admit_reply(make_round_reply(2, 2 * mebibyte))->reply;
  EXPECT_EQ(refusal.incarnation(), 7);
  EXPECT_EQ(refusal.round().transaction_id(), 2);
  EXPECT_EQ(refusal.round().round_number(), 2);
  EXPECT_TRUE(refusal.round().results().empty());
  EXPECT_TRUE(kv::has_discarded_results(kv::decode_error(refusal.round().error())));
  queued.reset();
  EXPECT_EQ(budget_.get_used_bytes(), 0);
  EXPECT_TRUE(keeps_results(2, 2 * mebibyte));
}

TEST_F(ReplyBudgetTest, OneReplyOfAnySizeAndSmallRepliesFit) {
  const auto queued = budget_.admit_reply(make_round_reply(1, 5 * mebibyte));
  EXPECT_EQ(queued->reply.round().results_size(), 1);
  EXPECT_TRUE(keeps_results(2, 1000));
}

TEST_F(ReplyBudgetTest, SecondCopyOfQueuedReplyIsDropped) {
  const auto queued = budget_.admit_reply(make_round_reply(1, 3 * mebibyte));
  EXPECT_FALSE(budget_.admit_reply(make_round_reply(1, 3 * mebibyte)).has_value());
}

TEST_F(ReplyBudgetTest, SnapshotReadOverTheLimitFails) {
  const auto queued = budget_.admit_reply(make_round_reply(1, 3 * mebibyte));
  proto::GatewayReply reply;
  reply.mutable_snapshot()->set_read_id(5);
  reply.mutable_snapshot()->set_result(std::string(2 * mebibyte, 'x'));
  const proto::SnapshotReply refusal = budget_.admit_reply(reply)->reply.snapshot();
  EXPECT_EQ(refusal.read_id(), 5);
  EXPECT_EQ(refusal.state(), proto::SnapshotReply::FAILED);
  EXPECT_EQ(refusal.error().code(), error_code::out_of_memory);
  EXPECT_TRUE(refusal.result().empty());
}

TEST_F(ReplyBudgetTest, StatementsOverTheirLimitCount) {
  statement_memory_.reserve(13 * mebibyte);
  EXPECT_FALSE(keeps_results(1, 2 * mebibyte));
  statement_memory_.release(2 * mebibyte);
  EXPECT_TRUE(keeps_results(1, 2 * mebibyte));
}

}  // namespace
}  // namespace interlock::node

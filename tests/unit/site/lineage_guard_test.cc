#include "site/lineage_guard.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "support/memory_row_store.h"

namespace interlock::site {
namespace {

// The guard of node 1.1, in a cluster of two sites.
class LineageGuardTest : public testing::Test {
 protected:
  static constexpr std::uint64_t own_nonce = 11;
  static constexpr std::uint64_t other_nonce = 22;

  // Delivers a message in which site 2 accepts node `leader` as the leader of `term`.
  void receive_acceptance(NodeId leader, std::uint64_t term) {
    proto::PeerMessage message;
    proto::LineageStamp& stamp = *message.mutable_lineage();
    stamp.set_site_count(2);
    stamp.set_heard_term(term);
    stamp.set_heard_nonce(leader == 1 ? own_nonce : other_nonce);
    ASSERT_TRUE(guard_.admit_message({2, 1}, message, {.term = term, .leader = leader}, now_));
  }

  void start_leadership(std::uint64_t term) {
    guard_.record_leadership_start({.role = raft::Role::leader, .term = term, .leader = 1}, now_);
  }

  TimePoint now_{1h};
  Random random_{1};
  support::RowContents disk_;
  support::DiskEnvironment disk_environment_{nullptr, nullptr, random_};
  support::MemoryRowStore rows_{disk_, disk_environment_};
  ReplicatedState state_{rows_, {}};
  LineageGuard guard_{{.address = {1, 1},
                       .site_count = 2,
                       .node_count = 3,
                       .seed = own_nonce,
                       .on_copy_state_changed = [](CopyState) {}},
                      state_,
                      [](std::string_view) {}};
};

TEST_F(LineageGuardTest, NewLeaderWaitsIfEachEarlierLeaderWasAcceptedOnlyBriefly) {
  receive_acceptance(2, 2);
  now_ += 2s;
  receive_acceptance(3, 3);
  now_ += 2s;
  start_leadership(4);
  EXPECT_TRUE(guard_.is_awaiting_acceptance(now_));
  receive_acceptance(1, 4);
  EXPECT_FALSE(guard_.is_awaiting_acceptance(now_));
}

TEST_F(LineageGuardTest, OnlySiteWithoutProofWaitsForUnknownNodes) {
  kv::Topology topology;
  topology.sites.resize(1);
  guard_.set_topology(topology);
  start_leadership(2);
  const raft::Status status{.leader = 1, .restart_term = 2, .voters = {1, 2, 3}};
  guard_.record_current_disk();
  guard_.update_acceptance(status, now_);
  guard_.update_acceptance(status, now_ += 2s);
  EXPECT_TRUE(guard_.is_awaiting_acceptance(now_));
  guard_.update_acceptance(status, now_ += 500ms);
  EXPECT_FALSE(guard_.is_awaiting_acceptance(now_));
  EXPECT_FALSE(guard_.is_site_refused());
}

TEST_F(LineageGuardTest, SuccessorOfAnEarlierReleaseNeedsNoAcceptance) {
  start_leadership(2);
  guard_.update_acceptance({.leader = 1, .restart_term = 2, .voters = {1, 2, 3}}, now_ += 3s);
  EXPECT_TRUE(guard_.is_site_refused());
  guard_.update_acceptance({.leader = 1, .restart_term = 0, .voters = {1, 2, 3}}, now_);
  EXPECT_FALSE(guard_.is_site_refused());
}

TEST_F(LineageGuardTest, EmptyNodeIgnoresOnlyALeaderThatMayNotServe) {
  proto::PeerMessage message;
  proto::LineageStamp& stamp = *message.mutable_lineage();
  stamp.set_site_count(2);
  stamp.set_node_count(3);
  stamp.set_is_unverified_copy(true);
  stamp.set_has_diverged(true);
  EXPECT_TRUE(guard_.admit_message({1, 2}, message, {.voters = {1, 2, 3, 4}}, now_));
  stamp.set_acceptance(proto::ACCEPTANCE_REFUSED);
  EXPECT_FALSE(guard_.admit_message({1, 2}, message, {.voters = {1}}, now_));
}

TEST_F(LineageGuardTest, NewLeaderDoesNotWaitIfAnEarlierLeaderStayedAccepted) {
  receive_acceptance(2, 2);
  now_ += 1s;
  receive_acceptance(2, 2);
  start_leadership(3);
  EXPECT_FALSE(guard_.is_awaiting_acceptance(now_));
}

TEST_F(LineageGuardTest, RefusalForOldDisksCountsOnlyWhileTheNodeLeads) {
  proto::PeerMessage message;
  proto::LineageStamp& stamp = *message.mutable_lineage();
  stamp.set_site_count(2);
  stamp.set_heard_term(2);
  stamp.set_heard_nonce(own_nonce);
  stamp.set_conflict(proto::CONFLICT_OLD_DISKS);
  start_leadership(2);
  guard_.record_leadership_end();
  guard_.admit_message({2, 1}, message, {.term = 2}, now_);
  EXPECT_FALSE(guard_.is_site_refused());
  start_leadership(3);
  stamp.set_heard_term(3);
  guard_.admit_message({2, 1}, message, {.term = 3, .leader = 1}, now_);
  EXPECT_TRUE(guard_.is_site_refused());
}

// Expected to fail, as K-21. A paused leader reads a false refusal before it resigns.
TEST_F(LineageGuardTest, RefusalForOldDisksEndsIfNoMajorityConfirmsTheLeader) {
  proto::PeerMessage message;
  proto::LineageStamp& stamp = *message.mutable_lineage();
  stamp.set_site_count(2);
  stamp.set_heard_term(2);
  stamp.set_heard_nonce(own_nonce);
  stamp.set_conflict(proto::CONFLICT_OLD_DISKS);
  start_leadership(2);
  guard_.admit_message({2, 1}, message, {.term = 2, .leader = 1}, now_);
  guard_.record_leadership_end();
  guard_.update_acceptance({.term = 2, .voters = {1, 2, 3}}, now_ += 60s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(guard_.is_site_refused()), "is_site_refused");
}

TEST_F(LineageGuardTest, DivergedCopyThatHasAppliedNothingFollowsOnlyAWitnessedOriginal) {
  LineageGuard guard({.address = {1, 1},
                      .site_count = 2,
                      .node_count = 3,
                      .copy_state = {CopyKind::diverged, 7},
                      .on_copy_state_changed = [](CopyState) {}},
                     state_, [](std::string_view) {});
  proto::PeerMessage message;
  proto::LineageStamp& original = *message.mutable_lineage();
  original.set_site_count(2);
  original.set_node_count(3);
  original.set_has_log_entries(true);
  original.set_takeover_term(49152);
  EXPECT_FALSE(guard.admit_message({1, 2}, message, {.last_index = 100}, now_));
  original.set_is_streaming(true);
  EXPECT_TRUE(guard.admit_message({1, 2}, message, {.last_index = 100}, now_));
}

}  // namespace
}  // namespace interlock::site

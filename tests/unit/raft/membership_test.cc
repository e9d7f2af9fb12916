#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"
#include "raft/configuration.h"
#include "raft/membership_change.h"
#include "unit/raft/test_site.h"

namespace interlock::raft {
namespace {

using testing::Contains;
using testing::HasSubstr;

void start_change(TestSite& site, NodeSet voters) {
  for (const NodeId node : voters) {
    if (!site.is_running(node)) site.start_node(node);
  }
  site.set_target_voters(voters);
}

void change_voters(TestSite& site, NodeSet voters) {
  start_change(site, voters);
  site.wait_for_convergence();
}

void restart_nodes(TestSite& site, NodeSet nodes) {
  for (const NodeId node : nodes) site.start_node(node);
}

void restart_with_disk(TestSite& site, NodeId node, const DiskImage& image) {
  site.get_image(node) = image;
  site.start_node(node);
}

void wait_for_voters(TestSite& site, NodeId node, NodeSet voters) {
  ASSERT_TRUE(site.run_until([&] { return site.get_status(node).voters == voters; }));
}

bool can_elect_among(TestSite& site, NodeSet nodes) {
  const auto is_leader = [&](NodeId node) { return site.get_status(node).role == Role::leader; };
  return site.run_until([&] { return std::ranges::any_of(nodes, is_leader); }, 10s);
}

TEST(Membership, GrowsToFiveNodesAndShrinksToOne) {
  TestSite site(1, create_small_options());
  std::uint64_t expected_count = 0;
  for (const NodeSet voters : {NodeSet{1, 2, 3}, {1, 2, 3, 40, 63}, {2, 40, 63}, {63}}) {
    change_voters(site, voters);
    site.commit_entries(50);
    expected_count += 50;
    site.wait_for_convergence();
    for (const NodeId node : voters) {
      for (const LogEntry& entry : site.get_image(node).entries) {
        ASSERT_FALSE(starts_with_configuration(*entry.payload)) << "it must be in the checkpoint";
      }
    }
    restart_nodes(site, voters);
    site.wait_for_convergence();
    for (const NodeId node : voters) {
      EXPECT_EQ(site.get_status(node).voters, voters);
      EXPECT_EQ(site.get_process(node).get_applied_count(), expected_count);
    }
  }
  EXPECT_THAT(site.events, Contains(HasSubstr("node=63 installed a snapshot")));
}

TEST(Membership, MovesToNewNodesWithOneTransferAndNoShortageOfCopies) {
  TestSite site(3);
  site.commit_entries(5);
  const Term term = site.get_status(1).term;
  const NodeSet old_voters{1, 2, 3};
  const NodeSet new_voters{4, 5, 6};
  start_change(site, new_voters);
  ASSERT_TRUE(site.run_until(
      [&] {
        for (const NodeId node : old_voters | new_voters) {
          const NodeSet voters = site.get_status(node).voters;
          EXPECT_TRUE((old_voters - voters).empty() || (new_voters - voters).empty());
        }
        return site.has_converged();
      },
      1s));
  site.run_for(5s);
  for (const NodeId node : old_voters) {
    EXPECT_TRUE(site.get_status(node).is_recovering);
    site.crash_node(node);
  }
  site.commit_entries(1);
  EXPECT_EQ(site.get_status(site.wait_for_convergence()).term, term + 1);
  EXPECT_EQ(site.get_process(6).get_applied_count(), 6);
}

TEST(Membership, LearnerThatNeverStartsBlocksNothingAndCanBeDropped) {
  TestSite site(1);
  site.start_node(2);
  site.set_target_voters({1, 2, 3});
  site.run_for(5s);
  EXPECT_EQ(site.get_status(1).learners, (NodeSet{2, 3}));
  EXPECT_TRUE(site.get_status(2).is_recovering);
  EXPECT_FALSE(site.get_process(1).log->transfer_leadership());
  site.crash_node(2);
  site.start_node(1);
  site.commit_entries(5);
  change_voters(site, {1});
}

TEST(Membership, LearnersCountNeitherForCommitNorConfirmation) {
  TestSite site(3);
  restart_nodes(site, {4, 5, 6});
  site.set_target_voters(NodeSet::from_count(7));
  site.run_for(2s);
  site.crash_node(2);
  site.crash_node(3);
  const LogIndex index = site.get_process(1).propose("payload");
  site.get_process(1).request_confirmation();
  site.run_for(5s);
  EXPECT_EQ(site.get_status(4).last_index, index);
  EXPECT_LT(site.get_status(1).commit_index, index);
  EXPECT_EQ(site.get_process(1).get_confirmed_count(), 0);
  EXPECT_FALSE(can_elect_among(site, {1, 4, 5, 6}));
}

TEST(Membership, PermanentLearnersFollowTheLogAndDelayNoChange) {
  TestSite site(3, create_small_options());
  restart_nodes(site, {4, 6});  // Node 5 never starts.
  site.set_target_voters({2, 3, 6}, {4, 5});
  site.wait_for_convergence();
  site.commit_entries(50);
  restart_nodes(site, {2, 3, 4, 6});
  const NodeId leader = site.wait_for_convergence();
  EXPECT_EQ(site.get_status(leader).learners, (NodeSet{4, 5}));
  EXPECT_TRUE(site.get_status(4).is_caught_up);
  EXPECT_EQ(site.get_process(4).get_applied_count(), 50);

  site.set_target_voters({3, 4, 6}, {2, 5});  // Nodes 2 and 4 exchange their roles.
  site.wait_for_convergence();
  site.commit_entries(5);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(2).get_applied_count(), 55);
}

TEST(Membership, OldMajorityStopsLeadingOnceItLearnsOfLaterVoters) {
  TestSite site(3);
  site.wait_for_convergence();
  for (const NodeId node : {1, 2, 3}) site.get_process(node).log->set_known_voters({1, 2, 3, 4});
  site.run_for(5ms);
  EXPECT_FALSE(can_elect_among(site, {1, 2, 3}));
}

TEST(Membership, ForcedRecoveryRecordsTheLostPromotions) {
  TestSite site(3);
  site.wait_for_convergence();
  site.known_voters = {1, 2, 3, 4, 5};
  restart_nodes(site, {2, 3});
  site.start_node(1, true);
  site.wait_for_convergence();
  site.commit_entries(1);
  site.wait_for_convergence();
  restart_nodes(site, {1, 2, 3});
  EXPECT_TRUE(can_elect_among(site, {1, 2, 3}));
}

TEST(Membership, LearnerDoesNotCampaign) {
  TestSite site(3);
  site.start_node(4);
  site.set_target_voters({1, 2, 3, 4, 5});
  site.run_for(2s);
  site.crash_node(1);
  site.filter = [](const Envelope& envelope) {
    return envelope.source == 4 || !envelope.message.has_vote_request();
  };
  EXPECT_FALSE(can_elect_among(site, {4}));
}

TEST(Membership, AdmittedLearnerWithStalledDiskIsNotPromoted) {
  TestSite site(3);
  site.start_node(4);
  site.set_target_voters({1, 2, 3, 4, 5});
  site.run_for(2s);
  site.get_process(4).is_log_stalled = true;
  site.commit_entries(1);
  site.run_for(1s);
  site.start_node(5);
  site.run_for(5s);
  EXPECT_EQ(site.get_status(1).voters, (NodeSet{1, 2, 3}));
  site.get_process(4).is_log_stalled = false;
  site.wait_for_convergence();
}

TEST(Membership, ReplacesDeadVoter) {
  TestSite site(3);
  site.wait_for_convergence();
  site.crash_node(3);
  change_voters(site, {1, 2, 4});
  restart_nodes(site, {1, 2, 4});
  site.commit_entries(1);
}

TEST(Membership, RemovalWaitsForLiveMajority) {
  TestSite site(5);
  site.wait_for_convergence();
  site.crash_node(2);
  site.crash_node(3);
  site.run_for(1s);
  site.set_target_voters({1, 2, 3});
  site.run_for(5s);
  site.commit_entries(1);
  EXPECT_EQ(site.get_status(1).voters, NodeSet::from_count(5));
  site.start_node(2);
  site.wait_for_convergence();
}

TEST(Membership, ActiveVoterStaysUnlessMajorityOfTargetIsActive) {
  const Configuration current{.voters = NodeSet::from_count(6)};
  EXPECT_FALSE(plan_next_configuration(current, {.voters = {4, 5, 6}}, {4, {1, 2, 3, 4}}));
  EXPECT_TRUE(plan_next_configuration(current, {.voters = {4, 5, 6}}, {4, {1, 2, 3, 4, 5}}));
}

TEST(Membership, VotersDoNotChangeWithoutActiveQuorum) {
  const Configuration current{.voters = {1, 2, 3}};
  EXPECT_FALSE(plan_next_configuration(current, {.voters = {1, 2}}, {1, {1}}));
  EXPECT_TRUE(plan_next_configuration(current, {.voters = {1, 2}}, {1, {1, 2}}));
}

TEST(Membership, TargetCanBeReversedAtAnyTime) {
  for (Duration delay = 0ms; delay < 400ms; delay += 7ms) {
    TestSite site(3);
    site.commit_entries(5);
    start_change(site, {4, 5, 6});
    site.run_for(delay);
    change_voters(site, {1, 2, 3});
    EXPECT_EQ(site.get_process(1).get_applied_count(), 5);
  }
}

TEST(Membership, RemovedNodesCannotElectOrDisturbLeader) {
  TestSite site(3);
  site.wait_for_convergence();
  const DiskImage old_image = site.get_image(1);
  change_voters(site, {4, 5, 6});
  const Term term = site.get_status(4).term;
  restart_with_disk(site, 1, old_image);
  restart_with_disk(site, 2, old_image);
  site.start_node(3);
  EXPECT_FALSE(can_elect_among(site, {1, 2, 3}));

  // If all their disks predate the change, only the cluster file shows it.
  site.known_voters = {4, 5, 6};
  for (const NodeId node : {1, 2, 3}) restart_with_disk(site, node, old_image);
  EXPECT_FALSE(can_elect_among(site, {1, 2, 3}));
  EXPECT_EQ(site.get_status(site.wait_for_convergence()).term, term);
}

// Otherwise nodes 1 and 3 would commit, and one lost disk would let nodes 1 and 2 forget that.
TEST(Membership, PromotionNeedsMajorityOfPreviousVoters) {
  TestSite site(2);
  start_change(site, {1, 2, 3});
  site.filter = [&](const Envelope& envelope) {
    return envelope.destination != 2 || envelope.message.generation().latest() == 0;
  };
  wait_for_voters(site, 1, {1, 2, 3});
  site.get_process(1).propose("payload");
  site.run_for(5s);
  EXPECT_EQ(site.get_process(1).get_applied_count(), 0);
  site.heal_network();
  site.wait_for_convergence();
}

// Leaves the removal of node 3 only in node 1's log, and 5 committed entries only in the others.
void commit_without_uncommitted_removal(TestSite& site) {
  site.wait_for_convergence();
  site.isolate_node(1);
  site.set_target_voters({1, 2});
  wait_for_voters(site, 1, {1, 2});
  site.set_target_voters({1, 2, 3});
  ASSERT_TRUE(site.run_until([&] { return site.find_leader() > 1; }));
  site.commit_entries(5);
  site.start_node(1);
  site.heal_network();
  ASSERT_EQ(site.get_status(1).voters, (NodeSet{1, 2}));
}

TEST(Membership, UnanimousElectionNeedsNodeWhoseRemovalIsUncommitted) {
  TestSite site(3);
  commit_without_uncommitted_removal(site);
  site.crash_node(3);
  restart_with_disk(site, 2, {});
  EXPECT_FALSE(can_elect_among(site, {1, 2}));
  site.start_node(3);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(1).get_applied_count(), 5);
}

TEST(Membership, NodeStillVotesWhileItsRemovalIsUncommitted) {
  TestSite site(4);
  site.wait_for_convergence();
  site.filter = [](const Envelope& envelope) {
    return envelope.destination == 4 || !envelope.message.has_append_request();
  };
  site.set_target_voters({1, 2, 3});
  site.run_for(200ms);
  site.crash_node(1);
  site.filter = [](const Envelope& envelope) {
    return envelope.source != 4 || !envelope.message.has_vote_request();
  };
  site.wait_for_convergence();
}

TEST(Membership, LongerLogOfLearnerDoesNotBlockElection) {
  TestSite site(3);
  site.wait_for_convergence();
  site.filter = [](const Envelope& envelope) {
    const proto::RaftMessage& message = envelope.message;
    return !message.has_generation() &&
           (!message.has_append_request() || envelope.source == 1 || envelope.destination == 4);
  };
  start_change(site, {1, 2, 3, 4});
  // Only node 1 has the promotion, and only node 4 keeps the first entry of the next leader.
  wait_for_voters(site, 1, {1, 2, 3, 4});
  const Log& log = site.get_process(4).log->get_log();
  const Term term = log.get_last_position().term;
  ASSERT_TRUE(site.run_until([&] { return log.get_last_position().term > term; }));
  restart_with_disk(site, site.get_status(4).leader, {});
  site.heal_network();
  site.wait_for_convergence();
}

TEST(Membership, EmptyMajorityOfPreviousVotersBlocksUnanimousElection) {
  TestSite site(3);
  commit_without_uncommitted_removal(site);
  restart_with_disk(site, 2, {});
  restart_with_disk(site, 3, {});
  EXPECT_FALSE(can_elect_among(site, {1, 2, 3}));
}

// No checkpoint and no commit index tells the restarted nodes that the change has committed.
TEST(Membership, NodesThatMissedChangeGetSnapshotAfterWholeSiteRestarts) {
  TestSite site(3);
  site.wait_for_convergence();
  const DiskImage old_image = site.get_image(2);
  site.crash_node(3);
  site.start_node(4);
  site.set_target_voters({1, 2, 3, 4});
  site.wait_for_convergence();
  site.commit_entries(5);
  site.get_image(2) = old_image;
  restart_nodes(site, {1, 2, 3, 4});
  site.wait_for_convergence();
  EXPECT_THAT(site.events, Contains(HasSubstr("node=2 installed a snapshot")));
  EXPECT_EQ(site.get_process(3).get_applied_count(), 5);
}

TEST(Membership, SnapshotWaitsUntilLeaderHasAppliedChange) {
  TestSite site(3);
  start_change(site, {1, 2, 3, 4});
  wait_for_voters(site, 1, {1, 2, 3, 4});
  site.get_process(1).is_log_stalled = true;
  ASSERT_TRUE(site.run_until([&] { return site.get_status(1).is_configuration_committed; }));
  restart_with_disk(site, 3, {});
  site.run_for(200ms);
  site.get_process(1).is_log_stalled = false;
  site.wait_for_convergence();
}

TEST(Membership, DelayedSnapshotFromBeforeChangeDiscardsNoEntry) {
  TestSite site(3, create_small_options());
  site.commit_entries(50);
  std::vector<Envelope> chunks;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.message.has_snapshot_chunk()) chunks.push_back(envelope);
    return true;
  };
  restart_with_disk(site, 3, {});
  site.wait_for_convergence();
  ASSERT_FALSE(chunks.empty());
  site.commit_entries(5);
  site.wait_for_convergence();
  const LogIndex last_index = site.get_status(3).last_index;
  site.filter = [](const Envelope& envelope) {
    return envelope.destination != 3 || !envelope.message.has_snapshot_chunk();
  };
  start_change(site, {1, 2, 3, 4});
  site.crash_node(3);
  site.wait_for_convergence();
  site.start_node(3);
  site.run_for(200ms);
  for (const Envelope& chunk : chunks) site.deliver_message(chunk);
  site.run_for(1s);
  EXPECT_EQ(site.get_status(3).last_index, last_index);
}

TEST(Membership, NewLeaderChangesNothingBeforeItsFirstCommit) {
  TestSite site(3);
  site.filter = [](const Envelope& envelope) { return !envelope.message.has_append_request(); };
  site.set_target_voters({1, 2, 3, 4});
  ASSERT_TRUE(can_elect_among(site, {1}));
  site.run_for(1s);
  EXPECT_TRUE(site.get_status(1).learners.empty());
}

TEST(Membership, CurrentVoterCatchesUpFromDiskOfEarlierConfiguration) {
  TestSite site(3);
  site.wait_for_convergence();
  const DiskImage old_image = site.get_image(3);
  change_voters(site, {3, 4, 5});
  site.commit_entries(5);
  for (const DiskImage& image : {old_image, DiskImage{}}) {
    restart_with_disk(site, 3, image);
    site.wait_for_convergence();
    EXPECT_EQ(site.get_process(3).get_applied_count(), 5);
  }
}

TEST(Membership, ForcedRecoveryUsesChangedVoters) {
  TestSite site(3);
  change_voters(site, {4, 5, 6});
  site.commit_entries(5);
  site.wait_for_convergence();
  for (const NodeId node : {1, 2, 3, 4}) site.crash_node(node);
  restart_with_disk(site, 5, {});
  site.start_node(6, true);
  EXPECT_EQ(site.wait_for_convergence(), 6);
  EXPECT_EQ(site.get_process(5).get_applied_count(), 5);
}

// A site that has grown from node 1 to three nodes, and has then committed 5 entries.
class FormerSoleVoter : public testing::Test {
 protected:
  FormerSoleVoter() {
    site_.wait_for_convergence();
    image_without_learners_ = site_.get_image(1);
    site_.set_target_voters({1, 2, 3});
    site_.run_for(1s);
    image_with_learners_ = site_.get_image(1);
    change_voters(site_, {1, 2, 3});
    site_.commit_entries(5);
  }

  void expect_recovery() {
    site_.heal_network();
    site_.wait_for_convergence();
    site_.commit_entries(1);
    site_.wait_for_convergence();
    for (const NodeId node : {1, 2, 3}) EXPECT_EQ(site_.get_process(node).get_applied_count(), 6);
  }

  TestSite site_{1};
  DiskImage image_without_learners_;
  DiskImage image_with_learners_;
};

TEST_F(FormerSoleVoter, LearnsFromItsLearnersThatItsDiskIsOld) {
  site_.crash_node(1);
  site_.run_for(10ms);
  restart_with_disk(site_, 1, image_with_learners_);
  EXPECT_FALSE(can_elect_among(site_, {1}));
  expect_recovery();
}

TEST_F(FormerSoleVoter, LearnsFromKnownVotersThatItsDiskIsOld) {
  site_.known_voters = {1, 2, 3};
  site_.isolate_node(1);
  restart_with_disk(site_, 1, image_without_learners_);
  EXPECT_FALSE(can_elect_among(site_, {1}));
  EXPECT_THAT(site_.events, Contains(HasSubstr("predates a change of the site's nodes")));
  expect_recovery();
}

TEST_F(FormerSoleVoter, ForcesRecoveryIfNoOtherDiskRemains) {
  site_.known_voters = {1, 2, 3};
  restart_with_disk(site_, 2, {});
  restart_with_disk(site_, 3, {});
  site_.get_image(1) = image_without_learners_;
  site_.start_node(1, true);
  site_.history.digests.clear();
  EXPECT_EQ(site_.wait_for_convergence(), 1);
}

TEST_F(FormerSoleVoter, DoesNotForceRecoveryWhileBetterLogIsRunning) {
  site_.wait_for_convergence();
  site_.known_voters = {1, 2, 3};
  site_.start_node(2);
  site_.crash_node(3);
  site_.get_image(1) = image_without_learners_;
  site_.start_node(1, true);
  site_.run_for(1s);
  site_.start_node(2);  // Its forced_recovery_delay now ends after that of node 1.
  EXPECT_EQ(site_.wait_for_convergence(), 2);
  EXPECT_EQ(site_.get_process(1).get_applied_count(), 5);
}

// Without any evidence it does lead, in the same term as the real leader. That is a documented
// limit, so the history check is suspended meanwhile.
TEST_F(FormerSoleVoter, DiscardsItsOwnEntriesAtFirstContact) {
  site_.crash_node(1);
  site_.wait_for_convergence();
  const SiteHistory history = std::exchange(site_.history, {});
  site_.isolate_node(1);
  restart_with_disk(site_, 1, image_without_learners_);
  ASSERT_TRUE(site_.run_until([&] { return site_.get_process(1).is_leading(); }));
  ASSERT_EQ(site_.get_status(1).term, site_.get_status(2).term);
  for (int count = 0; count < 50; ++count) site_.get_process(1).propose("divergent");
  site_.run_for(1s);
  site_.history = history;
  expect_recovery();
}

TEST_F(FormerSoleVoter, LosesItsLearnerToTheRealLeaderOfTheSameTerm) {
  site_.crash_node(1);
  site_.set_target_voters({1, 2, 3}, {4});
  site_.run_for(3s);
  const SiteHistory history = std::exchange(site_.history, {});
  site_.filter = [](const Envelope& envelope) {
    constexpr NodeSet old_group{1, 4};
    return old_group.contains(envelope.source) == old_group.contains(envelope.destination);
  };
  restart_with_disk(site_, 1, image_without_learners_);
  site_.start_node(4);
  ASSERT_TRUE(site_.run_until([&] { return site_.get_process(1).is_leading(); }));
  for (int count = 0; count < 50; ++count) site_.get_process(1).propose("divergent");
  ASSERT_TRUE(site_.run_until([&] { return site_.get_process(4).get_applied_count() == 50; }));
  ASSERT_EQ(site_.get_status(4).term, site_.get_status(2).term);
  site_.crash_node(1);
  site_.run_for(100ms);
  site_.history = history;
  site_.heal_network();
  site_.commit_entries(1);
  EXPECT_TRUE(site_.run_until([&] { return site_.get_process(4).get_applied_count() == 6; }));
}

TEST_F(FormerSoleVoter, IsNotFollowedEvenInLaterTerm) {
  site_.wait_for_convergence();
  const SiteHistory history = std::exchange(site_.history, {});
  site_.filter = [](const Envelope& envelope) {
    return envelope.destination != 1 &&
           (envelope.source != 1 || envelope.message.has_leader_state());
  };
  site_.run_for(10ms);  // Messages in flight would tell the next process of the change.
  image_with_learners_.hard_state.term = 10;
  restart_with_disk(site_, 1, image_with_learners_);
  ASSERT_TRUE(site_.run_until([&] { return site_.get_process(1).is_leading(); }));
  site_.history = history;
  site_.run_for(5s);
  EXPECT_GT(site_.get_status(2).leader, 1);
  EXPECT_GT(site_.get_status(3).leader, 1);
  expect_recovery();
}

TEST(Membership, UnchangedSiteUsesNoNewFieldOrFormat) {
  TestSite site(3, create_small_options());
  site.filter = [](const Envelope& envelope) {
    const proto::RaftMessage& message = envelope.message;
    EXPECT_FALSE(message.has_generation());
    EXPECT_EQ(message.leader_state().listed_nodes(), 0);
    EXPECT_EQ(message.leader_state().incarnations_size(), message.has_leader_state() ? 3 : 0);
    return true;
  };
  site.commit_entries(30);
  EXPECT_THAT(site.get_image(1).checkpoint.state, testing::MatchesRegex("[0-9]+ [0-9]+"));
}

TEST(Membership, LogReadersSeeConfigurationEntriesAsEmpty) {
  TestSite site(1);
  change_voters(site, {1, 2});
  const Log& log = site.get_process(1).log->get_log();
  const LogIndex index = log.get_latest_configuration().index;
  LogCursor cursor(log);
  EXPECT_EQ(*cursor.fetch_entry(index)->payload, "");
  EXPECT_EQ(cursor.fetch_entry(index)->term, log.get_term(index));
}

TEST(Configuration, EncodingIsRefusedUnlessKnownAndComplete) {
  const Configuration configuration{{1, 63}, {7}, {1}, {2, 3}, 5, 99};
  std::string bytes = encode_configuration(configuration);
  EXPECT_EQ(decode_configuration(bytes).configuration, configuration);
  EXPECT_FALSE(proto::RaftHeartbeat().ParseFromString(bytes)) << "earlier releases would skip it";
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_configuration(bytes.substr(0, size)), Error);
  }
  bytes[3] = 2;  // The format version.
  EXPECT_THROW(decode_configuration(bytes), Error);
}

}  // namespace
}  // namespace interlock::raft

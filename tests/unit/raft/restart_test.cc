#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <vector>

#include "unit/raft/test_site.h"

namespace interlock::raft {
namespace {

bool can_elect_leader(TestSite& site) {
  return site.run_until([&] { return site.find_leader() != 0; }, 10s);
}

// Leaves 5 committed entries on nodes 1 and 2 only, and returns node 2's disk from before them.
DiskImage commit_without_third_node(TestSite& site) {
  site.wait_for_convergence();
  DiskImage old_image = site.get_image(2);
  site.isolate_node(3);
  site.commit_entries(5);
  return old_image;
}

TEST(Restart, NodeWithOldDiskDoesNotElectLaggingNode) {
  TestSite site(3);
  const DiskImage old_image = commit_without_third_node(site);
  site.crash_node(1);
  site.get_image(2) = old_image;
  site.start_node(2);
  site.heal_network();
  EXPECT_FALSE(can_elect_leader(site));
  site.start_node(1);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 5);
}

TEST(Restart, RestartedNodeCountsNeitherForCommitNorConfirmation) {
  TestSite site(3);
  commit_without_third_node(site);
  site.start_node(2);
  site.get_process(1).propose("payload");
  site.get_process(1).request_confirmation();
  site.run_for(5s);
  EXPECT_EQ(site.get_process(1).get_applied_count(), 5);
  EXPECT_EQ(site.get_process(1).get_confirmed_count(), 0);
  EXPECT_TRUE(site.get_status(2).is_recovering);
  site.heal_network();
  site.wait_for_convergence();
}

TEST(Restart, DiskIsNotEmptyOnceItsNodeHasCaughtUp) {
  TestSite site(3);
  site.wait_for_convergence();
  site.commit_entries(5);
  site.crash_node(2);
  site.get_image(2) = {};
  site.start_node(2);
  ASSERT_TRUE(site.run_until([&] { return !site.get_status(2).is_recovering; }));
  site.start_node(2);
  site.crash_node(3);
  site.get_image(3) = {};
  site.start_node(3);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 5);
}

void stop_gracefully(TestSite& site, NodeId node) {
  ASSERT_TRUE(site.get_process(node).log->record_stop());
  ASSERT_TRUE(site.run_until([&] { return site.get_status(node).is_stop_recorded; }));
  site.crash_node(node);
}

TEST(Restart, GracefullyStoppedNodesResumeWhileThirdIsDown) {
  TestSite site(3);
  commit_without_third_node(site);
  site.run_for(500ms);
  for (const Duration downtime : {Duration(10ms), Duration(5s)}) {
    for (const NodeId node : {2, 1}) {
      stop_gracefully(site, node);
      site.run_for(downtime);
      site.start_node(node);
      site.run_for(2s);
      site.commit_entries(1);
    }
  }
  site.heal_network();
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 9);
}

TEST(Restart, NodeThatStopsAfterItsLeadersCrashResumes) {
  for (Duration delay = 0ms; delay <= 900ms; delay += 25ms) {
    for (const NodeId node : {2, 3}) {
      TestSite site(3);
      ASSERT_EQ(site.wait_for_convergence(), 1);
      site.crash_node(1);
      site.run_for(delay);
      stop_gracefully(site, node);
      site.start_node(node);
      ASSERT_TRUE(can_elect_leader(site)) << "delay_us=" << delay.count();
      site.commit_entries(1);
    }
  }
}

TEST(Restart, StoppingFollowerPrefersItsLeaderAsWitness) {
  TestSite site(3);
  ASSERT_EQ(site.wait_for_convergence(), 1);
  NodeId witness = 0;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.message.has_stop_record()) witness = envelope.destination;
    return true;
  };
  Envelope late_response{.source = 3, .destination = 2};
  late_response.message.mutable_vote_response();
  site.deliver_message(late_response);
  site.run_for(1ms);
  stop_gracefully(site, 2);
  EXPECT_EQ(witness, 1);
}

TEST(Restart, StopRecordDoesNotAdmitOldDisk) {
  TestSite site(3);
  const DiskImage old_image = commit_without_third_node(site);
  stop_gracefully(site, 2);
  site.run_for(5s);
  site.get_image(2) = old_image;
  site.start_node(2);
  EXPECT_FALSE(can_elect_leader(site));
}

TEST(Restart, StopRecordIsUsedOnceDespiteRepeatedMessage) {
  TestSite site(3);
  commit_without_third_node(site);
  Envelope record;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.message.has_stop_record()) record = envelope;
    return envelope.source != 3 && envelope.destination != 3;
  };
  stop_gracefully(site, 2);
  const DiskImage stopped_image = site.get_image(2);
  site.run_for(5s);
  site.start_node(2);
  ASSERT_TRUE(can_elect_leader(site));
  site.commit_entries(5);

  site.crash_node(2);
  site.run_for(5s);
  site.deliver_message(record);
  site.get_image(2) = stopped_image;
  site.start_node(2);
  EXPECT_FALSE(can_elect_leader(site));
}

TEST(Restart, DeposedLeaderCannotAdmitNode) {
  TestSite site(3);
  site.wait_for_convergence();
  const DiskImage old_image = site.get_image(2);
  site.get_process(1).is_paused = true;
  site.isolate_node(1);
  ASSERT_TRUE(site.run_until([&] { return site.find_leader() > 1; }));
  site.commit_entries(5);
  site.isolate_node(3);
  site.get_image(2) = old_image;
  site.start_node(2);
  site.get_process(1).is_paused = false;
  site.get_process(1).propose("conflicts with a committed entry");
  site.run_for(5s);
  EXPECT_TRUE(site.get_status(2).is_recovering);
  site.heal_network();
  EXPECT_EQ(site.wait_for_convergence(), 3);
}

// A pipelining libraft 0.15 leader ignores rejections below its match index.
TEST(Restart, LeaderForgetsMatchIndexDespiteLateResponses) {
  TestSite site(3);
  site.wait_for_convergence();
  std::vector<Envelope> old_responses;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.source == 3) old_responses.push_back(envelope);
    return true;
  };
  site.start_node(3);
  site.wait_for_convergence();
  site.commit_entries(20);
  site.heal_network();
  site.get_image(3) = {};
  site.start_node(3);
  site.wait_for_convergence();
  const LogIndex last_index = site.get_status(1).last_index;
  for (const Envelope& envelope : old_responses) site.deliver_message(envelope);
  site.run_for(1s);
  EXPECT_EQ(site.get_status(1).last_index, last_index) << "an old incarnation was admitted";
  EXPECT_EQ(site.get_process(3).get_applied_count(), 20);
}

TEST(Restart, EmptyNodeCatchesUpBySnapshotAndThenVotes) {
  TestSite site(3, create_small_options());
  site.commit_entries(100);
  site.get_image(3) = {};
  site.start_node(3);
  site.commit_entries(100);
  site.wait_for_convergence();
  EXPECT_THAT(site.events, testing::Contains(testing::HasSubstr("installed a snapshot")));
  site.crash_node(1);
  site.commit_entries(1);
}

TEST(Restart, ReplacedIncarnationIsFenced) {
  TestSite site(3);
  site.wait_for_convergence();
  site.swap_with_spare(2);
  site.start_node(2);
  commit_without_third_node(site);
  site.crash_node(1);
  site.swap_with_spare(2);  // The replaced process resumes, and is not recovering.
  site.heal_network();
  EXPECT_FALSE(can_elect_leader(site));
  site.start_node(1);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(2).get_applied_count(), 5);
}

// The restarted leader has no list of incarnations, so it cannot recognize the replaced process.
TEST(Restart, ReplacedIncarnationCatchesUpAfterUnanimousElection) {
  TestSite site(3);
  site.wait_for_convergence();
  site.swap_with_spare(2);
  site.start_node(2);
  commit_without_third_node(site);
  site.start_node(1);
  site.swap_with_spare(2);
  site.filter = [](const Envelope& envelope) { return !envelope.message.has_append_request(); };
  ASSERT_TRUE(site.run_until([&] { return site.get_status(1).role == Role::leader; }));
  site.run_for(200ms);
  site.crash_node(1);
  site.heal_network();
  EXPECT_FALSE(can_elect_leader(site));
  site.start_node(1);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(2).get_applied_count(), 5);
}

TEST(Restart, ReplacedIncarnationRecoversAgain) {
  TestSite site(3);
  site.wait_for_convergence();
  site.swap_with_spare(2);
  site.start_node(2);
  site.wait_for_convergence();
  site.swap_with_spare(2);
  ASSERT_TRUE(site.run_until([&] { return site.get_status(2).is_recovering; }));
  site.wait_for_convergence();
}

TEST(Restart, WholeSiteRecoversFromBestLog) {
  TestSite site(3);
  const DiskImage old_image = commit_without_third_node(site);
  site.get_image(1) = old_image;
  site.heal_network();
  for (NodeId node = 1; node <= 3; ++node) site.start_node(node);
  EXPECT_EQ(site.wait_for_convergence(), 2);
  EXPECT_EQ(site.get_process(1).get_applied_count(), 5);
}

// A counterexample from tests/model/restart.pml: if the vote counted, node 1 could commit with
// node 2, whose previous incarnation may have elected node 3 in a later term.
TEST(Restart, VoterThatRestartsDuringElectionDoesNotMakeItUnanimous) {
  TestSite site(3);
  std::vector<Envelope> delayed_requests;
  site.filter = [&](const Envelope& envelope) {
    const bool is_delayed = envelope.destination == 2 && envelope.message.has_vote_request() &&
                            !envelope.message.vote_request().is_pre_vote();
    if (is_delayed) delayed_requests.push_back(envelope);
    return !is_delayed;
  };
  ASSERT_TRUE(site.run_until([&] { return !delayed_requests.empty(); }));
  site.start_node(2);
  site.deliver_message(delayed_requests.front());
  site.run_for(100ms);
  EXPECT_EQ(site.get_status(1).role, Role::candidate);
  site.heal_network();
  site.wait_for_convergence();
}

TEST(Restart, EmptyDisksNeverBootstrap) {
  for (const NodeId node_count : {1, 3}) {
    TestSite site(node_count);
    for (NodeId node = 1; node <= node_count; ++node) {
      site.get_image(node) = {};
      site.start_node(node);
    }
    EXPECT_FALSE(can_elect_leader(site));
  }
}

TEST(Restart, TwoEmptyDisksNeedForcedRecoveryWhichUsesBestLog) {
  TestSite site(3);
  site.commit_entries(5);
  site.wait_for_convergence();
  site.get_image(1) = site.get_image(2) = {};
  for (NodeId node = 1; node <= 3; ++node) site.start_node(node);
  EXPECT_FALSE(can_elect_leader(site));
  site.start_node(1, true);
  EXPECT_EQ(site.wait_for_convergence(), 3);
  EXPECT_EQ(site.get_process(1).get_applied_count(), 5);
}

TEST(Restart, ForcedRecoveryRepeatsIfItsLeaderResignsBeforeItsFirstCommit) {
  TestSite site(3);
  site.commit_entries(5);
  site.wait_for_convergence();
  site.get_image(1) = site.get_image(2) = {};
  for (NodeId node = 1; node <= 3; ++node) site.start_node(node, node == 3);
  site.filter = [](const Envelope& envelope) { return !envelope.message.has_leader_state(); };
  ASSERT_TRUE(site.run_until([&] { return site.get_status(3).role == Role::leader; }));
  ASSERT_TRUE(site.run_until([&] { return site.get_status(3).role != Role::leader; }));
  site.heal_network();
  EXPECT_EQ(site.wait_for_convergence(), 3);
  EXPECT_EQ(site.get_process(1).get_applied_count(), 5);

  // After the commit, another loss needs another start with force_recovery.
  site.get_image(1) = site.get_image(2) = {};
  for (NodeId node = 1; node <= 2; ++node) site.start_node(node);
  ASSERT_TRUE(site.run_until([&] { return site.get_status(3).role != Role::leader; }));
  EXPECT_FALSE(site.run_until([&] { return site.get_status(3).role == Role::leader; }));
}

TEST(Restart, ForcedRecoveryWithIntactMajorityLosesNothing) {
  TestSite site(3);
  commit_without_third_node(site);
  site.crash_node(1);
  site.heal_network();
  site.start_node(2, true);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 5);
  EXPECT_THAT(site.events, testing::Not(testing::Contains(testing::HasSubstr("snapshot"))));
}

TEST(Restart, NodeThatMissedForcedRecoveryDiscardsItsHistory) {
  TestSite site(3, create_small_options());
  commit_without_third_node(site);
  site.commit_entries(50);
  site.crash_node(1);
  site.get_image(2) = {};
  site.start_node(2, true);
  site.heal_network();
  site.history.digests.clear();
  site.wait_for_convergence();
  EXPECT_THAT(site.events,
              testing::Contains(testing::HasSubstr("after index=1 of term=1 is lost")));
  site.commit_entries(2);
  site.start_node(1);
  site.wait_for_convergence();
  site.commit_entries(1);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(1).get_applied_count(), 3);
}

}  // namespace
}  // namespace interlock::raft

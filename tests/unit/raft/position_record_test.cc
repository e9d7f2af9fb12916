#include <gtest/gtest.h>

#include "unit/raft/test_site.h"

namespace interlock::raft {
namespace {

class PositionRecord : public testing::Test {
 protected:
  PositionRecord() {
    site_.has_position_records = true;
    EXPECT_EQ(site_.wait_for_convergence(), 1);
    site_.commit_entries(1);
    site_.wait_for_convergence();
  }

  bool elects_leader() {
    return site_.run_until([&] { return site_.find_leader() != 0; }, 10s);
  }

  void start_nodes(NodeSet nodes) {
    for (const NodeId node : nodes) site_.start_node(node);
  }

  void stop_gracefully(NodeId node) {
    ASSERT_TRUE(site_.get_process(node).log->record_stop());
    ASSERT_TRUE(site_.run_until([&] { return site_.get_status(node).is_stop_recorded; }));
    site_.crash_node(node);
  }

  TestSite site_{3};
};

TEST_F(PositionRecord, TwoCrashedNodesResumeWithoutTheThird) {
  site_.crash_node(3);
  site_.commit_entries(2);
  start_nodes({1, 2});
  site_.commit_entries(1);
  site_.wait_for_convergence();
  EXPECT_EQ(site_.get_process(2).get_applied_count(), 4);
}

TEST_F(PositionRecord, RebootedNodeStillNeedsTheThird) {
  site_.crash_node(3);
  site_.reboot_machine(2);
  start_nodes({1, 2});
  EXPECT_FALSE(elects_leader());
}

TEST_F(PositionRecord, LeaderResendsWhatACrashedFollowerHadOnlyReceived) {
  site_.crash_node(3);
  site_.get_process(2).is_log_stalled = true;
  site_.get_process(1).propose("payload");
  site_.run_for(200ms);
  const Term term = site_.get_status(1).term;
  site_.start_node(2);
  site_.wait_for_convergence();
  EXPECT_EQ(site_.get_process(2).get_applied_count(), 2);
  EXPECT_EQ(site_.get_status(1).term, term);
}

TEST_F(PositionRecord, ResumedNodeReportsRecoveryUntilItHasCaughtUp) {
  site_.crash_node(3);
  site_.commit_entries(5);
  site_.start_node(3);
  ASSERT_TRUE(site_.run_until([&] { return !site_.get_status(3).is_recovering; }));
  EXPECT_EQ(site_.get_status(3).last_index, site_.get_status(1).last_index);
}

TEST_F(PositionRecord, OldDisksElectNoLeaderUntilCurrentOnesReturn) {
  const DiskImage old_images[] = {site_.get_image(1), site_.get_image(2)};
  site_.crash_node(3);
  site_.commit_entries(2);
  site_.crash_node(1);
  site_.crash_node(2);
  const DiskImage current_image = site_.get_image(2);
  site_.get_image(1) = old_images[0];
  site_.get_image(2) = old_images[1];
  for (int start_count = 0; start_count < 2; ++start_count) {
    start_nodes({1, 2, 3});
    EXPECT_FALSE(elects_leader());
  }
  EXPECT_TRUE(site_.get_status(1).is_blocked_by_old_disk);

  site_.crash_node(2);
  site_.get_image(2) = current_image;
  site_.start_node(2);
  site_.wait_for_convergence();
  EXPECT_EQ(site_.get_process(1).get_applied_count(), 3);
}

TEST_F(PositionRecord, OldDisksElectALogThatHasTheirEntries) {
  const DiskImage old_images[] = {site_.get_image(1), site_.get_image(2)};
  site_.commit_entries(2);
  site_.wait_for_convergence();
  for (const NodeId node : {1, 2}) {
    site_.crash_node(node);
    site_.get_image(node) = old_images[node - 1];
  }
  start_nodes({1, 2});
  EXPECT_EQ(site_.wait_for_convergence(), 3);
  EXPECT_EQ(site_.get_process(1).get_applied_count(), 3);
}

TEST_F(PositionRecord, OldDiskKeepsTheRecordedTerm) {
  const DiskImage old_image = site_.get_image(2);
  site_.crash_node(1);
  const Term term = site_.get_status(site_.wait_for_convergence()).term;
  ASSERT_GT(term, old_image.hard_state.term);
  site_.crash_node(2);
  site_.get_image(2) = old_image;
  site_.start_node(2);
  EXPECT_EQ(site_.get_status(2).term, term);
}

TEST_F(PositionRecord, GracefulStopOutlastsTheLeadersCrash) {
  stop_gracefully(2);
  site_.crash_node(1);
  site_.start_node(2);
  EXPECT_TRUE(elects_leader());
}

TEST_F(PositionRecord, GracefulStopBesideAMissingNodeOutlastsAReboot) {
  site_.crash_node(3);
  stop_gracefully(2);
  site_.reboot_machine(2);
  site_.start_node(2);
  site_.commit_entries(1);
}

TEST_F(PositionRecord, WitnessedStopIsNotResumedWithoutItsWitness) {
  site_.isolate_node(3);
  stop_gracefully(2);
  site_.isolate_node(1);
  site_.start_node(2);
  EXPECT_FALSE(site_.run_until([&] { return site_.find_leader() > 1; }, 10s));
}

}  // namespace
}  // namespace interlock::raft

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "unit/raft/test_site.h"

namespace interlock::raft {
namespace {

TEST(Replication, SingleNodeCommitsConfirmsAndReplays) {
  TestSite site(1, create_small_options());
  site.commit_entries(95);
  site.get_process(1).request_confirmation();
  site.run_for(5ms);
  EXPECT_EQ(site.get_process(1).get_confirmed_count(), 1);
  site.start_node(1);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(1).get_applied_count(), 95);
}

TEST(Replication, BatchCostsTwoMessagesForEachFollower) {
  TestSite site(3);
  TestProcess& leader = site.get_process(site.wait_for_convergence());
  site.commit_entries(1);
  site.run_for(10ms);
  int message_count = 0;
  site.filter = [&](const Envelope&) { return ++message_count > 0; };
  for (int count = 0; count < 100; ++count) leader.propose("payload");
  leader.request_confirmation();
  site.run_for(30ms);
  EXPECT_EQ(leader.get_applied_count(), 101);
  EXPECT_EQ(leader.get_confirmed_count(), 1);
  EXPECT_EQ(message_count, 4);
}

// Otherwise a commit would wait for the leader's next timer.
TEST(Replication, LeaderAwaitsFollowerOnlyWhileItsOwnWriteCannotCommit) {
  for (const NodeId node_count : {1, 3}) {
    TestSite site(node_count);
    TestProcess& leader = site.get_process(site.wait_for_convergence());
    site.run_for(100ms);
    EXPECT_FALSE(leader.log->awaits_follower());
    std::vector<Envelope> responses;
    site.filter = [&](const Envelope& envelope) {
      if (envelope.message.has_follower_response()) responses.push_back(envelope);
      return !envelope.message.has_follower_response();
    };
    leader.is_log_stalled = true;
    const LogIndex index = leader.propose("payload");
    site.run_for(1ms);
    EXPECT_EQ(leader.log->awaits_follower(), node_count == 3);
    if (node_count == 1) continue;
    EXPECT_LE(leader.log->get_next_deadline(),
              site.get_time() + site.options.acknowledgement_timeout);
    ASSERT_TRUE(site.run_until(
        [&] {
          return !responses.empty() &&
                 responses.back().message.follower_response().durable_index() == index;
        },
        7ms));
    EXPECT_TRUE(leader.log->awaits_follower());
    site.deliver_message(responses.back());
    site.run_for(1ms);
    EXPECT_FALSE(leader.log->awaits_follower());
  }
}

// Proposes an entry every 2 ms for 400 ms, and returns the count of appends to each node.
std::map<NodeId, int> count_appends_under_load(TestSite& site) {
  std::map<NodeId, int> append_counts;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.message.has_append_request()) ++append_counts[envelope.destination];
    return true;
  };
  for (int count = 0; count < 200; ++count) {
    site.get_process(site.find_leader()).propose("payload");
    site.run_for(2ms);
  }
  site.heal_network();
  return append_counts;
}

TEST(Replication, FollowerOutsideTheMajorityGetsFewerBatches) {
  TestSite site(3);
  site.has_group_commit = true;
  site.disk_step_probability = 1;
  site.wait_for_convergence();
  std::map<NodeId, int> append_counts = count_appends_under_load(site);
  EXPECT_GE(append_counts[2] + append_counts[3], 200);
  EXPECT_LE(append_counts[2] + append_counts[3], 250);
  site.run_for(site.options.deferred_flush_interval + 10ms);
  EXPECT_EQ(site.get_status(2).last_index, site.get_status(1).last_index);
  EXPECT_EQ(site.get_status(3).last_index, site.get_status(1).last_index);
}

TEST(Replication, FollowerAppliesInBatchesUnlessItHasReaders) {
  for (const bool has_readers : {false, true}) {
    TestSite site(3);
    site.has_group_commit = true;
    site.disk_step_probability = 1;
    site.wait_for_convergence();
    for (const NodeId node : {2, 3}) site.get_process(node).log->set_has_readers(has_readers);
    int batch_count = 0;
    for (int count = 0; count < 200; ++count) {
      const auto sum_indexes = [&] {
        return site.get_status(2).applied_index.get_value() +
               site.get_status(3).applied_index.get_value();
      };
      const std::uint64_t previous_sum = sum_indexes();
      site.get_process(1).propose("payload");
      site.run_for(2ms);
      batch_count += sum_indexes() > previous_sum ? 1 : 0;
    }
    EXPECT_TRUE(has_readers ? batch_count >= 190 : batch_count <= 30) << batch_count;
    site.run_for(site.options.heartbeat_interval + 2 * site.options.deferred_flush_interval);
    EXPECT_TRUE(site.has_converged());
  }
}

TEST(Replication, DeferredFollowerReplacesOneThatStopsAnswering) {
  for (const NodeId paused_node : {2, 3}) {
    TestSite site(3);
    site.has_group_commit = true;
    site.disk_step_probability = 1;
    TestProcess& leader = site.get_process(site.wait_for_convergence());
    count_appends_under_load(site);
    site.get_process(paused_node).is_paused = true;
    const LogIndex first_index = leader.propose("payload");
    leader.request_confirmation();
    site.run_for(site.options.acknowledgement_timeout + 10ms);
    EXPECT_EQ(site.get_status(1).commit_index, first_index);
    EXPECT_EQ(leader.get_confirmed_count(), 1);

    const LogIndex second_index = leader.propose("payload");
    site.run_for(site.options.acknowledgement_timeout - 1ms);
    EXPECT_EQ(site.get_status(1).commit_index, second_index);
  }
}

TEST(Replication, LeaderSendsBeforeItsOwnWriteIsDurable) {
  TestSite site(3);
  TestProcess& leader = site.get_process(site.wait_for_convergence());
  leader.is_log_stalled = true;
  const LogIndex index = leader.propose("payload");
  site.run_for(20ms);
  EXPECT_EQ(site.get_status(1).commit_index, index);
  EXPECT_EQ(leader.get_applied_count(), 0);
  leader.is_log_stalled = false;
  site.wait_for_convergence();
}

TEST(Replication, EntryDoesNotCommitUntilDurableOnMajority) {
  TestSite site(3);
  site.wait_for_convergence();
  const Term term = site.get_status(1).term;
  site.get_process(2).is_log_stalled = site.get_process(3).is_log_stalled = true;
  const LogIndex index = site.get_process(1).propose("payload");
  site.run_for(5s);
  EXPECT_LT(site.get_status(1).commit_index, index);
  site.get_process(2).is_log_stalled = false;
  site.run_for(20ms);
  EXPECT_EQ(site.get_status(1).commit_index, index);
  EXPECT_EQ(site.get_status(1).term, term) << "slow disks caused an election";
}

TEST(Replication, LeaderCountsItselfOnlyWhenDurable) {
  TestSite site(3);
  site.wait_for_convergence();
  site.isolate_node(3);
  site.get_process(1).is_log_stalled = true;
  const LogIndex index = site.get_process(1).propose("payload");
  site.run_for(100ms);
  EXPECT_LT(site.get_status(1).commit_index, index);
}

TEST(Replication, WindowBoundsBytesSentToStalledFollower) {
  Options options;
  options.max_inflight_bytes = 10'000;
  TestSite site(3, options);
  site.wait_for_convergence();
  site.get_process(3).is_log_stalled = true;
  site.commit_entries(500);
  EXPECT_LT(site.get_status(3).last_index, 200);
  site.get_process(3).is_log_stalled = false;
  site.wait_for_convergence();
}

TEST(Replication, LeaderWithoutAcknowledgementsReportsOverload) {
  TestSite site(3, create_small_options());
  TestProcess& leader = site.get_process(site.wait_for_convergence());
  leader.propose(std::string(2000, 'x'));
  EXPECT_TRUE(leader.log->is_overloaded());
  site.wait_for_convergence();
  EXPECT_FALSE(leader.log->is_overloaded());
}

TEST(Replication, SlowLargeEntryIsSentOnceAndCausesNoElection) {
  TestSite site(3);
  site.wait_for_convergence();
  const Term term = site.get_status(1).term;
  std::vector<Envelope> bulk_lane;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.is_bulk) bulk_lane.push_back(envelope);
    return !envelope.is_bulk;
  };
  site.get_process(1).propose(std::string(std::size_t{2} << 20, 'x'));
  site.get_process(1).propose("follows on the same stream_kind");
  site.run_for(3s);
  int payload_count = 0;
  for (const Envelope& envelope : bulk_lane) {
    payload_count += envelope.message.append_request().payloads_size();
    site.deliver_message(envelope);
  }
  EXPECT_EQ(payload_count, 4);
  site.heal_network();
  site.wait_for_convergence();
  EXPECT_EQ(site.get_status(1).term, term);
}

TEST(Replication, HeartbeatPrecedesEachCopyOfAnEntryAboveTheWindow) {
  const Options options = create_small_options();
  TestSite site(3, options);
  const NodeId leader = site.wait_for_convergence();
  bool has_response = false;
  int copy_count = 0;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.destination == leader) has_response = true;
    if (envelope.message.append_request().payloads_size() > 0) {
      EXPECT_TRUE(std::exchange(has_response, false));
      ++copy_count;
    }
    return true;
  };
  site.get_process(leader).propose(std::string(options.max_inflight_bytes + 1, 'x'));
  site.wait_for_convergence();
  EXPECT_EQ(copy_count, 2);
}

TEST(Replication, LogIsTruncatedOnlyBelowDurableCheckpoint) {
  TestSite site(3, create_small_options());
  site.wait_for_convergence();
  site.get_process(1).are_rows_stalled = true;
  site.commit_entries(200);
  EXPECT_EQ(site.get_image(1).first_index, 1);
  EXPECT_LT(site.get_image(2).entries.size(), 50);
  EXPECT_GT(site.get_image(2).entries.size(), 10);
}

TEST(Replication, IsolatedLeaderIsNotConfirmedAndResigns) {
  TestSite site(3);
  TestProcess& leader = site.get_process(site.wait_for_convergence());
  site.isolate_node(1);
  leader.request_confirmation();
  site.run_for(2s);
  EXPECT_EQ(leader.get_confirmed_count(), 0);
  EXPECT_FALSE(leader.is_leading());
}

// Figure 8 of the Raft paper, which libraft 0.15 gets wrong.
TEST(Replication, EarlierTermEntryOnMajorityIsNotCommitted) {
  TestSite site(3);
  site.wait_for_convergence();
  site.isolate_node(1);
  const LogIndex index = site.get_process(1).propose("earlier term");
  const Term earlier_term = site.get_status(1).term;

  // Another node is elected, and writes a conflicting entry to its own log only.
  site.filter = [](const Envelope& envelope) {
    return envelope.source != 1 && envelope.destination != 1 &&
           !envelope.message.has_append_request();
  };
  const auto leads = [&](NodeId node) { return site.get_status(node).role == Role::leader; };
  ASSERT_TRUE(site.run_until([&] { return leads(2) || leads(3); }));
  const NodeId rival = leads(2) ? 2 : 3;
  const NodeId follower = 5 - rival;

  // Node 1 is elected again, and replicates only the earlier entry.
  site.filter = [&](const Envelope& envelope) {
    return envelope.source != rival && envelope.destination != rival &&
           envelope.message.append_request().entry_term() <= earlier_term;
  };
  ASSERT_TRUE(site.run_until([&] { return site.get_status(follower).last_index == index; }));
  site.run_for(300ms);
  ASSERT_TRUE(leads(1));
  EXPECT_LT(site.get_status(1).commit_index, index);

  site.crash_node(1);
  site.heal_network();
  EXPECT_EQ(site.wait_for_convergence(), rival);
  EXPECT_EQ(site.get_process(follower).get_applied_count(), 0);
}

// libraft 0.15 mishandles a change of term during the installation.
TEST(Replication, TermChangeDuringSnapshotInstallation) {
  TestSite site(3, create_small_options());
  site.wait_for_convergence();
  site.isolate_node(3);
  site.run_for(2s);
  site.commit_entries(100);
  site.heal_network();
  ASSERT_TRUE(site.run_until([&] { return site.get_process(3).disk.is_installing(); }));
  site.get_process(3).are_rows_stalled = true;
  ASSERT_TRUE(site.get_process(1).log->transfer_leadership());
  ASSERT_TRUE(site.run_until([&] { return site.find_leader() == 2; }));
  site.commit_entries(5);
  site.get_process(3).are_rows_stalled = false;
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 105);
}

// Leaves node 3 isolated, and in need of a snapshot that is later than the position of a reader.
void create_truncated_log(TestSite& site) {
  site.wait_for_convergence();
  site.isolate_node(3);
  site.run_for(2s);
  site.commit_entries(100);
  site.history.needed_index = site.get_status(site.find_leader()).applied_index;
  site.commit_entries(200);
}

// Returns when node 3 has installed a snapshot, and lacks some of the entries that a reader needs.
void start_backfill(TestSite& site) {
  create_truncated_log(site);
  site.heal_network();
  ASSERT_TRUE(site.run_until([&] { return site.get_process(3).log->get_log().is_backfilling(); }));
}

TEST(Replication, SnapshotReceiverGetsTheEntriesThatReadersNeed) {
  TestSite site(3, create_small_options());
  start_backfill(site);
  site.commit_entries(1);
  site.wait_for_convergence();
  site.start_node(3);
  site.commit_entries(100);
  site.wait_for_convergence();
  EXPECT_LE(site.get_process(3).log->get_log().get_base_index(), site.history.needed_index);
  EXPECT_EQ(site.get_process(3).get_applied_count(), 401);
}

TEST(Replication, RestartedNodeContinuesABackfill) {
  for (Duration delay = 0ms; delay < 20ms; delay += 1ms) {
    TestSite site(3, create_small_options());
    start_backfill(site);
    site.run_for(delay);
    site.start_node(3);
    site.wait_for_convergence();
    EXPECT_LE(site.get_process(3).log->get_log().get_base_index(), site.history.needed_index)
        << "delay_us=" << delay.count();
    EXPECT_EQ(site.get_process(3).get_applied_count(), 300);
  }
}

TEST(Replication, BackfillContinuesAfterTheLeaderDropsItsFirstEntries) {
  TestSite site(3, create_small_options());
  start_backfill(site);
  site.isolate_node(3);
  site.run_for(2s);
  const Log& log = site.get_process(3).log->get_log();
  site.history.needed_index = log.get_last_position().index - 20;
  site.commit_entries(50);
  ASSERT_TRUE(log.is_backfilling());
  ASSERT_GT(site.get_process(site.find_leader()).log->get_log().get_base_index(),
            log.get_last_index());
  site.heal_network();
  site.wait_for_convergence();
  EXPECT_LE(log.get_base_index(), site.history.needed_index);
  EXPECT_EQ(site.get_process(3).get_applied_count(), 350);
}

// Expected to fail, as the remainder of BUG-73. The member with the whole log cannot campaign.
TEST(Replication, NodeElectedDuringABackfillGetsTheEntriesThatReadersNeed) {
  TestSite site(3, create_small_options());
  start_backfill(site);
  site.crash_node(site.find_leader());
  site.filter = [](const Envelope& envelope) {
    return envelope.source == 3 || !envelope.message.has_vote_request();
  };
  ASSERT_TRUE(site.run_until([&] { return site.find_leader() == 3; }));
  site.heal_network();
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 300);
  const LogIndex base_index = site.get_process(3).log->get_log().get_base_index();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(base_index, site.history.needed_index), "base_index");
}

TEST(Replication, FailedBackfillNeedsNoSecondSnapshot) {
  TestSite site(3, create_small_options());
  site.wait_for_convergence();
  site.isolate_node(3);
  site.run_for(2s);
  site.commit_entries(100);
  const NodeId leader = site.find_leader();
  site.history.needed_index = site.get_status(leader).applied_index;
  site.commit_entries(200);
  site.heal_network();
  ASSERT_TRUE(site.run_until([&] { return site.get_process(3).disk.is_installing(); }));
  const LogIndex snapshot_index = site.get_status(leader).applied_index;
  site.get_process(3).are_rows_stalled = true;
  site.history.needed_index = snapshot_index;
  site.commit_entries(50);
  ASSERT_GT(site.get_process(leader).log->get_log().get_base_index(), 100);
  site.get_process(3).are_rows_stalled = false;
  ASSERT_TRUE(site.run_until([&] { return site.get_status(3).applied_index >= snapshot_index; }));
  ASSERT_TRUE(site.run_until([&] {
    EXPECT_FALSE(site.get_process(3).disk.is_installing());
    return site.get_process(3).get_applied_count() == 350;
  }));
}

TEST(Replication, NextLeaderContinuesABackfill) {
  TestSite site(3, create_small_options());
  start_backfill(site);
  site.crash_node(site.find_leader());
  site.wait_for_convergence();
  EXPECT_LE(site.get_process(3).log->get_log().get_base_index(), site.history.needed_index);
}

TEST(Replication, CrashBetweenSnapshotInstallationAndLogReset) {
  TestSite site(3, create_small_options());
  site.wait_for_convergence();
  site.crash_node(3);
  site.run_for(2s);
  site.commit_entries(100);
  site.start_node(3);
  site.get_process(3).is_log_stalled = true;
  ASSERT_TRUE(site.run_until([&] { return site.get_image(3).checkpoint.index > 100; }));
  site.start_node(3);
  site.wait_for_convergence();
  EXPECT_EQ(site.get_process(3).get_applied_count(), 100);
}

}  // namespace
}  // namespace interlock::raft

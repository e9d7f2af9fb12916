#include <gtest/gtest.h>

#include "unit/raft/test_site.h"

namespace interlock::raft {
namespace {

TEST(Election, FirstNodeLeadsNewSiteAtOnce) {
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    TestSite site(3, {}, seed);
    ASSERT_TRUE(site.run_until([&] { return site.find_leader() != 0; }, 50ms));
    EXPECT_EQ(site.find_leader(), 1);
  }
}

TEST(Election, SiteCommitsWithinOneSecondOfLeaderCrash) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    TestSite site(3, {}, seed);
    site.wait_for_convergence();
    site.commit_entries(3);
    site.get_process(1).propose("reaches one follower");
    site.filter = [](const Envelope& envelope) {
      return envelope.source != 1 || envelope.destination == 2;
    };
    site.run_for(1ms * (seed % 60));
    site.crash_node(1);
    const TimePoint crash_time = site.get_time();
    site.commit_entries(1);
    EXPECT_LT(site.get_time() - crash_time, 750ms) << "seed=" << seed;
  }
}

TEST(Election, IsolatedFollowerDoesNotDisruptLeader) {
  TestSite site(3);
  site.wait_for_convergence();
  const Term term = site.get_status(1).term;
  site.filter = [](const Envelope& envelope) {
    return envelope.source != 1 || envelope.destination != 3;
  };
  site.run_for(5s);
  EXPECT_EQ(site.get_status(3).role, Role::pre_candidate);
  site.heal_network();
  EXPECT_EQ(site.wait_for_convergence(), 1);
  EXPECT_EQ(site.get_status(1).term, term);
}

TEST(Election, StallOfAllProcessesCausesNoElection) {
  TestSite site(3);
  site.wait_for_convergence();
  const Term term = site.get_status(1).term;
  for (NodeId node = 1; node <= 3; ++node) site.get_process(node).is_paused = true;
  site.run_for(10s);
  for (NodeId node = 3; node >= 1; --node) {
    site.get_process(node).is_paused = false;
    site.run_for(50ms);
  }
  EXPECT_EQ(site.wait_for_convergence(), 1);
  EXPECT_EQ(site.get_status(1).term, term);
}

// libraft 0.15 holds elections with state that is not durable.
TEST(Election, VoteCountsOnlyWhenDurable) {
  for (const NodeId stalled_node : {2, 3}) {
    TestSite site(3);
    site.wait_for_convergence();
    site.get_process(stalled_node).is_log_stalled = true;
    site.crash_node(1);
    const auto leads = [&](NodeId node) { return site.get_status(node).role == Role::leader; };
    EXPECT_FALSE(site.run_until([&] { return leads(2) || leads(3); }, 5s));
    site.get_process(stalled_node).is_log_stalled = false;
    site.wait_for_convergence();
  }
}

TEST(Election, NodeVotesOnceInTermEvenAcrossRestart) {
  TestSite site(3);
  site.wait_for_convergence();
  int granted_count = 0;
  site.filter = [&](const Envelope& envelope) {
    if (envelope.message.vote_response().is_granted()) ++granted_count;
    return false;
  };
  const auto request_vote = [&](NodeId candidate) {
    Envelope envelope{.source = candidate, .destination = 3};
    envelope.message.set_term(5);
    envelope.message.mutable_vote_request()->set_last_term(4);
    site.deliver_message(envelope);
    site.run_for(20ms);
  };
  request_vote(1);
  request_vote(2);
  site.start_node(3);
  request_vote(2);
  EXPECT_EQ(granted_count, 1);
}

TEST(Election, SucceedsOnDisksSlowerThanTimeout) {
  TestSite site(3);
  site.wait_for_convergence();
  site.disk_step_probability = 0.002;
  site.crash_node(1);
  site.wait_for_convergence();
}

TEST(Election, LeaderWithStalledDiskIsReplaced) {
  TestSite site(3);
  site.wait_for_convergence();
  site.get_process(1).is_log_stalled = true;
  site.get_process(1).propose("payload");
  ASSERT_TRUE(site.run_until([&] { return site.find_leader() > 1; }, 2500ms));
  site.commit_entries(1);
  EXPECT_EQ(site.get_process(site.find_leader()).get_applied_count(), 2);
}

TEST(Election, TransferUnderLoadCommitsEarlierProposals) {
  TestSite site(3);
  TestProcess& leader = site.get_process(site.wait_for_convergence());
  leader.propose("before the transfer");
  ASSERT_TRUE(leader.log->transfer_leadership());
  const auto propose_until_transferred = [&] {
    if (leader.is_leading()) leader.propose("during the transfer");
    return site.find_leader() > 1;
  };
  ASSERT_TRUE(site.run_until(propose_until_transferred, 50ms));
  site.wait_for_convergence();
  EXPECT_EQ(leader.get_applied_count(), 1);
}

TEST(Election, TransferReachesTheRequestedFollower) {
  for (const NodeId target : {2, 3}) {
    TestSite site(3);
    ASSERT_TRUE(site.get_process(site.wait_for_convergence()).log->transfer_leadership_to(target));
    EXPECT_TRUE(site.run_until([&] { return site.find_leader() == target; }, 50ms));
  }
}

TEST(Election, SiteOfOneNodeStartsANewTermOnRequest) {
  TestSite site(1);
  site.wait_for_convergence();
  site.commit_entries(1);
  const Term term = site.get_status(1).term;
  site.get_process(1).log->end_term();
  site.run_for(200ms);
  EXPECT_EQ(site.get_status(1).term, term + 1);
  site.commit_entries(1);
  EXPECT_EQ(site.get_process(1).get_applied_count(), 2);
}

TEST(Election, FailedTransferIsAbandoned) {
  TestSite site(3);
  site.wait_for_convergence();
  site.filter = [](const Envelope& envelope) { return !envelope.message.has_timeout_now(); };
  ASSERT_TRUE(site.get_process(1).log->transfer_leadership());
  EXPECT_FALSE(site.get_process(2).log->transfer_leadership());
  site.commit_entries(1);
  EXPECT_EQ(site.find_leader(), 1);
}

}  // namespace
}  // namespace interlock::raft

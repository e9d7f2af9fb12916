#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/queue_delay_meter.h"
#include "txn/admission/gateway_admission.h"

namespace interlock::txn {
namespace {

using testing::ElementsAre;

class AdmissionTest : public testing::Test {
 protected:
  // Returns true if the transaction starts at once. Otherwise `outcomes` gets its result later.
  bool start_transaction(std::uint32_t session_id, Duration timeout = 25s) {
    auto& ticket = tickets
                       .emplace(std::piecewise_construct, std::tuple(session_id),
                                std::tie(admission, session_id))
                       ->second;
    if (ticket.try_admit(now)) return true;
    ticket.wait_for_turn(now, now + timeout, [this, session_id](const std::optional<Error>& error) {
      outcomes.push_back(fmt::format("{} {}", session_id, error ? error->message : "started"));
    });
    return false;
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 10ms) {
      if (now >= admission.get_next_deadline()) admission.run_timers(now);
    }
  }

  // Sessions 1 to `min_limit` run, and there is no free slot.
  void saturate_site() {
    thread_delay = 100ms;
    for (std::uint32_t id = 1; id <= 40; ++id) ASSERT_TRUE(start_transaction(id));
    for (std::uint32_t id = 41; start_transaction(id); ++id) advance_time(admission_interval);
    tickets.erase(tickets.upper_bound(AdmissionQueue::min_limit), tickets.end());
    advance_time(500ms);
  }

  TimePoint now{1h};
  Duration thread_delay{};
  GatewayAdmission admission{1, [this] { return thread_delay; }};
  std::multimap<std::uint32_t, GatewayAdmission::Ticket> tickets;
  std::vector<std::string> outcomes;
};

TEST_F(AdmissionTest, SiteWithoutAQueueAdmitsAnyNumberAtOnce) {
  thread_delay = target_queue_delay;
  for (std::uint32_t id = 1; id <= 5000; ++id) {
    ASSERT_TRUE(start_transaction(id));
    advance_time(10ms);
  }
}

TEST_F(AdmissionTest, FewTransactionsRunAtAnyDelay) {
  thread_delay = 1s;
  for (std::uint32_t id = 1; id <= AdmissionQueue::min_limit; ++id) {
    ASSERT_TRUE(start_transaction(id));
    advance_time(100ms);
  }
}

TEST_F(AdmissionTest, RetryPrecedesYoungerWaiters) {
  saturate_site();
  ASSERT_FALSE(start_transaction(100));
  ASSERT_FALSE(start_transaction(101));
  admission.expect_retry(1, now);
  tickets.erase(1);
  ASSERT_FALSE(start_transaction(1));
  tickets.erase(2);
  ASSERT_FALSE(start_transaction(2));
  advance_time(10ms);
  EXPECT_THAT(outcomes, ElementsAre("1 started", "100 started"));
}

TEST_F(AdmissionTest, RunningSessionAndTheNodeItselfNeverWait) {
  saturate_site();
  ASSERT_FALSE(start_transaction(100));
  EXPECT_TRUE(start_transaction(1));
  EXPECT_TRUE(start_transaction(0));
}

TEST_F(AdmissionTest, RefusedTransactionKeepsItsTurn) {
  saturate_site();
  ASSERT_FALSE(start_transaction(100, 1s));
  advance_time(400ms);
  ASSERT_FALSE(start_transaction(101));
  advance_time(300ms);
  EXPECT_EQ(admission.take_refusal_count(), 1);
  tickets.erase(100);
  ASSERT_FALSE(start_transaction(100));
  tickets.erase(1);
  advance_time(10ms);
  EXPECT_THAT(outcomes, ElementsAre("100 site 1 is overloaded", "100 started"));
}

TEST_F(AdmissionTest, QueueThatDoesNotAdvanceIsRefusedLongBeforeTheDeadline) {
  saturate_site();
  advance_time(20s);
  for (std::uint32_t id = 100; id < 200; ++id) ASSERT_FALSE(start_transaction(id));
  advance_time(900ms);
  EXPECT_EQ(outcomes.size(), 0);
  advance_time(300ms);
  EXPECT_GT(outcomes.size(), 90);
}

TEST_F(AdmissionTest, IdleTransactionsDoNotKeepTheSlots) {
  saturate_site();
  for (std::uint32_t id = 100; id < 200; ++id) ASSERT_FALSE(start_transaction(id));
  thread_delay = {};
  advance_time(1500ms);
  EXPECT_EQ(admission.get_waiting_count(), 0);
  EXPECT_EQ(admission.take_refusal_count(), 0);
  advance_time(1100ms);
  EXPECT_EQ(admission.get_next_deadline(), TimePoint::max());
}

TEST_F(AdmissionTest, ConflictsKeepALimitOnlyOnABusyProcessor) {
  saturate_site();
  for (std::uint32_t id = 100; id < 200; ++id) ASSERT_FALSE(start_transaction(id));
  for (const Duration delay : {target_queue_delay / 2, 0us}) {
    thread_delay = delay;
    for (int step = 0; step < 200; ++step) {
      admission.record_conflict();
      advance_time(10ms);
    }
    const auto started_count = std::ranges::count_if(
        outcomes, [](const std::string& text) { return text.ends_with("started"); });
    EXPECT_EQ(started_count > 0, delay == 0us);
  }
}

TEST_F(AdmissionTest, WaiterCanBeCanceled) {
  saturate_site();
  ASSERT_FALSE(start_transaction(100));
  EXPECT_FALSE(tickets.find(1)->second.cancel_wait());
  EXPECT_TRUE(tickets.find(100)->second.cancel_wait());
  tickets.erase(1);
  advance_time(10ms);
  EXPECT_THAT(outcomes, ElementsAre("100 canceling statement due to user request"));
}

TEST(QueueDelayMeterTest, CountsOnlyWorkThatEventsWaitFor) {
  QueueDelayMeter meter;
  TimePoint now{1h};
  for (; now < TimePoint(1h + 1s); now += 1ms) meter.record_turn(now, now + 1ms, true);
  EXPECT_LE(meter.get_delay(now), 1ms);
  for (; now < TimePoint(1h + 2s); now += 1ms) meter.record_turn(now, now + 1ms, false);
  EXPECT_GT(meter.get_delay(now), 150ms);
  EXPECT_EQ(meter.get_delay(now + QueueDelayMeter::window), 0ms);
}

}  // namespace
}  // namespace interlock::txn

#include "txn/router/router.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <list>
#include <memory>

#include "sql/execute/operation_executor.h"

namespace interlock::txn {
namespace {

constexpr std::uint64_t booking_program = 1;
constexpr std::uint64_t other_program = 2;
constexpr TimePoint tick_time = TimePoint() + 8s;

// The leader's ticks are 4 ms apart, and the last position was requested at one of them.
class PositionBatchingTest : public testing::Test, private RouterEnvironment {
 protected:
  PositionBatchingTest() {
    start_transaction(booking_program);
    answer_request();
  }

  void start_transaction(std::uint64_t program_hash) {
    waiters.emplace_back(router.confirm_first_position(program_hash)).start();
    router.run_timers();
  }

  void record_commits(int commit_count, bool is_cross_site) {
    for (int index = 0; index < commit_count; ++index)
      router.record_commit(booking_program, is_cross_site);
  }

  void answer_request() {
    proto::ReadPosition position;
    position.set_request_number(request_count);
    position.set_tick_interval_us(4000);
    router.receive_position(position);
  }

  TimePoint now = tick_time;
  std::uint64_t request_count = 0;
  mirror::MirrorSet mirrors{1, SiteSet::from_count(2)};
  std::unique_ptr<kv::OperationExecutor> executor = sql::create_operation_executor();
  StatementHistory history;
  Router router{1, mirrors, *executor, history, *this};
  std::list<Task<LocalCopies::Position>> waiters;

 private:
  TimePoint get_time() const override { return now; }
  void request_position(std::uint64_t request_number) override { request_count = request_number; }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }
  std::unique_ptr<LockingAttempt> begin_attempt(std::uint32_t, TimePoint) override { std::abort(); }
  GatewayAdmission& get_admission() override { std::abort(); }
  void send_snapshot_request(proto::SnapshotRequest) override {}
  void record_uncoordinated_commit() override {}
  void run_in_background(std::function<void()>, std::function<void()>) override {}
  void post_task(std::function<void()>) override {}
};

TEST_F(PositionBatchingTest, CrossSiteTransactionsShareOneRequestBetweenTwoTicks) {
  record_commits(4, true);
  start_transaction(booking_program);
  now += 1ms;
  start_transaction(booking_program);
  EXPECT_EQ(request_count, 1);
  ASSERT_EQ(router.get_next_deadline(), tick_time + 2ms);
  now += 1ms;
  router.run_timers();
  EXPECT_EQ(request_count, 2);
  answer_request();
  EXPECT_TRUE(std::ranges::all_of(waiters, &Task<LocalCopies::Position>::is_done));
  start_transaction(booking_program);
  EXPECT_EQ(router.get_next_deadline(), tick_time + 6ms);
}

TEST_F(PositionBatchingTest, TransactionAfterAnIdleTickDoesNotWait) {
  record_commits(4, true);
  now += 5ms;
  start_transaction(booking_program);
  EXPECT_EQ(request_count, 2);
}

TEST_F(PositionBatchingTest, OtherTransactionDoesNotWait) {
  record_commits(4, true);
  start_transaction(booking_program);
  start_transaction(other_program);
  EXPECT_EQ(request_count, 2);
}

TEST_F(PositionBatchingTest, ThreeHomeCommitsEndTheBatching) {
  record_commits(1000, true);
  record_commits(3, false);
  start_transaction(booking_program);
  EXPECT_EQ(request_count, 2);
}

}  // namespace
}  // namespace interlock::txn

#include "sql/session/bulk_work_queue.h"

#include <gtest/gtest.h>

#include <vector>

namespace interlock::sql {
namespace {

class BulkWorkQueueTest : public testing::Test {
 protected:
  // Each takes 10 ms.
  void add_slice(int id) {
    queue.add_slice([this, id] {
      finished_ids.push_back(id);
      now += 10ms;
    });
  }

  void run_turn() { timers.run_timers(now += 1ms); }

  TimePoint now;
  TimerQueue timers;
  BulkWorkQueue queue{timers, [this] { return now; }};
  std::vector<int> finished_ids;
};

TEST_F(BulkWorkQueueTest, EachTurnRunsOneSliceInOrder) {
  queue.add_slice([this] { add_slice(3); });
  add_slice(1);
  add_slice(2);
  for (std::size_t slice_count = 0; slice_count <= 3; ++slice_count) {
    run_turn();
    EXPECT_EQ(finished_ids.size(), slice_count);
  }
  EXPECT_EQ(finished_ids, std::vector({1, 2, 3}));
  EXPECT_EQ(timers.get_next_deadline(), TimePoint::max());
}

TEST_F(BulkWorkQueueTest, PausesOnlyBesideOtherStatements) {
  for (int id = 0; id < 3; ++id) add_slice(id);
  for (int index = 0; index < 20; ++index) queue.record_statement();
  run_turn();
  EXPECT_EQ(timers.get_next_deadline(), now + 10ms);
  now += 10ms;
  run_turn();
  run_turn();
  EXPECT_EQ(finished_ids.size(), 3U);
}

}  // namespace
}  // namespace interlock::sql

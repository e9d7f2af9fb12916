#include "node/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "kv/worker_task.h"

namespace interlock::node {
namespace {

class WorkerPoolTest : public testing::TestWithParam<int> {};

// The long tasks end only after the last short one, which was queued behind all of them.
TEST_P(WorkerPoolTest, ShortTasksPassLongOnesWithinTheSlotLimit) {
  constexpr int long_task_count = 8;
  constexpr int short_task_count = 100;
  std::atomic<int> running_count = 0;
  std::latch short_tasks(short_task_count);
  std::latch long_tasks(long_task_count);
  const auto check_slot = [&] {
    EXPECT_LE(++running_count, GetParam());
    std::this_thread::sleep_for(std::chrono::microseconds(100));
    --running_count;
  };
  WorkerPool pool(GetParam());
  for (int index = 0; index < long_task_count; ++index) {
    pool.add_task([&] {
      for (; !short_tasks.try_wait(); WorkerPool::yield_slot()) check_slot();
      long_tasks.count_down();
    });
  }
  pool.start_tasks();
  for (int index = 0; index < short_task_count; ++index) {
    pool.post_task([&] {
      check_slot();
      short_tasks.count_down();
    });
  }
  long_tasks.wait();
  pool.stop();
  pool.post_task([] { ADD_FAILURE() << "a task ran after stop()"; });
}

// No task ends before all have started.
TEST_P(WorkerPoolTest, TasksThatWaitForTheDiskHoldNoSlot) {
  constexpr int task_count = 40;
  std::latch waiting_tasks(task_count);
  std::latch ended_tasks(task_count);
  WorkerPool pool(GetParam());
  for (int index = 0; index < task_count; ++index) {
    pool.post_task([&] {
      kv::WorkerTask& task = *kv::WorkerTask::get_current();
      task.begin_disk_wait();
      waiting_tasks.arrive_and_wait();
      task.end_disk_wait();
      ++task.cached_byte_count;
      ended_tasks.count_down();
    });
  }
  ended_tasks.wait();

  std::atomic<int> running_count = 0;
  std::latch later_tasks(task_count);
  for (int index = 0; index < task_count; ++index) {
    pool.post_task([&] {
      EXPECT_EQ(kv::WorkerTask::get_current()->cached_byte_count, 0);
      EXPECT_LE(++running_count, GetParam());
      std::this_thread::sleep_for(std::chrono::microseconds(100));
      --running_count;
      later_tasks.count_down();
    });
  }
  later_tasks.wait();
  pool.stop();
}

INSTANTIATE_TEST_SUITE_P(SlotCounts, WorkerPoolTest, testing::Values(1, 2, 4));

}  // namespace
}  // namespace interlock::node

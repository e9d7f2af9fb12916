#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

namespace interlock::node {

// Runs tasks on threads, of which a fixed number hold a *slot* and may use a processor.
//
// A long task calls yield_slot() now and then. After a time slice it hands its slot to a waiting
// task, and its thread sleeps until its next turn. So any number of long tasks delay a short one by
// at most one slice. New tasks go first, except that long ones may keep half of the slots.
// A task also gives up its slot while it waits for the disk; see kv::WorkerTask.
//
// add_task() and start_tasks() belong to one thread.
class WorkerPool {
 public:
  // `background` is for scans, builds and imports, which get the processor time that is left. Its
  // threads have a low priority, and it has no more slots than the process has cores, but at
  // least 2.
  enum class Priority { normal, background };

  explicit WorkerPool(std::size_t slot_count, Priority priority = Priority::normal);
  ~WorkerPool() { stop(); }

  void add_task(std::function<void()> task) { added_tasks_.push_back(std::move(task)); }
  // Starts the added tasks with one wake-up. Each worker wakes the next while tasks remain.
  void start_tasks();
  void post_task(std::function<void()> task);  // Thread-safe.
  // Waits for the started tasks, and discards all others, also later ones.
  void stop();

  // For a task, which must hold no mutex. Does nothing on a thread that belongs to no pool.
  static void yield_slot();
  static void pause_task();  // Sleeps for a millisecond first.

 private:
  struct Worker;

  void run_worker();
  void wait_for_turn(Worker& worker);
  // These require mutex_.
  void release_slot(Worker& worker);
  [[nodiscard]] bool assign_slots();

  const std::size_t slot_count_;
  const Priority priority_;
  std::vector<std::function<void()>> added_tasks_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_new_task_;
  std::deque<std::function<void()>> new_tasks_;
  std::deque<Worker*> yielded_workers_;
  std::size_t used_slot_count_ = 0;
  std::size_t resumed_count_ = 0;  // The slots of tasks that have yielded before.
  std::size_t disk_wait_count_ = 0;
  std::size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace interlock::node

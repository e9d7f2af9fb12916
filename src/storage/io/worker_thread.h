#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace interlock::storage {

// Runs tasks in order on one thread. An exception from a task stops the process. The destructor
// waits for the running task and drops the others. Thread-safe.
class WorkerThread {
 public:
  // `name` has at most 15 characters.
  explicit WorkerThread(const char* name);

  void add_task(std::function<void()> task);

 private:
  void run_tasks(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<std::function<void()>> tasks_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace interlock::storage

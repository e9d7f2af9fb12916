#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "storage/io/failure.h"

namespace interlock::storage {

// Runs tasks in order on one thread. An exception from a task goes to `on_failure`, and no
// later task runs. The destructor waits for the running task and drops the others. Thread-safe.
class WorkerThread {
 public:
  // Background threads yield the processor, and at most two of a process run tasks at a time.
  enum class Priority { normal, background };

  // `name` has at most 15 characters.
  explicit WorkerThread(const char* name, FailureHandler on_failure = stop_process,
                        Priority priority = Priority::normal);

  void add_task(std::function<void()> task);

 private:
  void run_tasks(const std::stop_token& stop_token);

  const FailureHandler on_failure_;
  const Priority priority_;
  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<std::function<void()>> tasks_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace interlock::storage

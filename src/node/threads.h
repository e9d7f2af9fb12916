#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <thread>
#include <utility>
#include <vector>

namespace boost::asio {
class thread_pool;  // NOLINT(readability-identifier-naming)
}

namespace interlock::node {

// Starts a thread whose `name` appears in top and in profiles. An exception that leaves `body` is
// logged and aborts the process.
std::jthread start_thread(const char* name, std::function<void()> body);

// Makes the calling thread yield the processor to those that serve short transactions.
void lower_thread_priority();

// Returns a seed from a secure source. Thread-safe.
std::uint64_t generate_seed();

// Runs functions on a fixed number of threads. Its methods belong to one thread. The destructor
// waits for the running functions and discards the queued ones.
class WorkerPool {
 public:
  explicit WorkerPool(std::size_t thread_count);
  ~WorkerPool();

  void add_task(std::function<void()> task) { added_tasks_.push_back(std::move(task)); }
  // Starts the added tasks with one wake-up. Each worker wakes the next while tasks remain.
  void start_tasks();
  // Waits for the running tasks. No other task starts afterwards.
  void stop();
  // Thread-safe. Starts `task` at once.
  void post_task(std::function<void()> task);

 private:
  std::unique_ptr<boost::asio::thread_pool> pool_;
  std::vector<std::function<void()>> added_tasks_;
};

}  // namespace interlock::node

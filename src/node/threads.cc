#include "node/threads.h"

#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <boost/asio/defer.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstring>

#include "net/secrets.h"

namespace interlock::node {

std::jthread start_thread(const char* name, std::function<void()> body) {
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    try {
      body();
    } catch (const std::exception& error) {
      spdlog::critical("the {} thread failed: {}", name, error.what());
      std::abort();
    }
  });
}

void lower_thread_priority() {
  constexpr int niceness = 5;  // A third of another thread's share, so that it still progresses.
  thread_local bool is_lowered = false;
  if (!std::exchange(is_lowered, true)) setpriority(PRIO_PROCESS, gettid(), niceness);
}

std::uint64_t generate_seed() {
  std::uint64_t seed = 0;
  std::memcpy(&seed, net::generate_random_bytes(sizeof(seed)).data(), sizeof(seed));
  return seed;
}

WorkerPool::WorkerPool(std::size_t thread_count)
    : pool_(std::make_unique<boost::asio::thread_pool>(thread_count)) {}

WorkerPool::~WorkerPool() = default;

void WorkerPool::stop() {
  pool_->stop();
  pool_->join();
}

void WorkerPool::post_task(std::function<void()> task) {
  boost::asio::post(*pool_, std::move(task));
}

void WorkerPool::start_tasks() {
  if (added_tasks_.empty()) return;
  boost::asio::post(*pool_, [&pool = *pool_, tasks = std::exchange(added_tasks_, {})]() mutable {
    for (std::function<void()>& task : tasks) boost::asio::defer(pool, std::move(task));
  });
}

}  // namespace interlock::node

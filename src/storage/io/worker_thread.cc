#include "storage/io/worker_thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

constexpr int background_niceness = 10;

// The right to run one background task. Threads get it in the order in which they ask.
class BackgroundPermit {
 public:
  BackgroundPermit() {
    std::unique_lock lock(state_.mutex);
    const std::uint64_t ticket = state_.requested_count++;
    state_.has_released.wait(lock, [&] { return ticket < state_.released_count + permit_count; });
  }
  BackgroundPermit(const BackgroundPermit&) = delete;
  BackgroundPermit& operator=(const BackgroundPermit&) = delete;
  ~BackgroundPermit() {
    const std::lock_guard lock(state_.mutex);
    ++state_.released_count;
    state_.has_released.notify_all();
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable has_released;
    std::uint64_t requested_count = 0;
    std::uint64_t released_count = 0;
  };

  static constexpr std::uint64_t permit_count = 2;

  static State& get_state() {
    static State state;
    return state;
  }

  State& state_ = get_state();
};

}  // namespace

WorkerThread::WorkerThread(const char* name, FailureHandler on_failure, Priority priority)
    : on_failure_(std::move(on_failure)),
      priority_(priority),
      thread_([this](const std::stop_token& stop_token) { run_tasks(stop_token); }) {
  pthread_setname_np(thread_.native_handle(), name);
}

void WorkerThread::add_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  has_task_.notify_one();
}

void WorkerThread::run_tasks(const std::stop_token& stop_token) {
  if (priority_ == Priority::background) setpriority(PRIO_PROCESS, gettid(), background_niceness);
  while (true) {
    std::unique_lock lock(mutex_);
    has_task_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
    if (stop_token.stop_requested()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    try {
      std::optional<BackgroundPermit> permit;
      if (priority_ == Priority::background) permit.emplace();
      task();
    } catch (const std::exception& failure) {
      return on_failure_(failure);
    }
  }
}

}  // namespace interlock::storage

#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>

#include "storage/io/post_function.h"

namespace interlock::storage {

// Lets a thread without an event loop stand in for the replica thread. It must outlive the stores
// that post to it.
class CallbackQueue {
 public:
  PostFunction get_post_function() {
    return [this](std::function<void()> callback) {
      const std::lock_guard lock(mutex_);
      callbacks_.push_back(std::move(callback));
      has_callback_.notify_one();
    };
  }

  // Calls `start` with a callback, and runs posted callbacks until that one has run.
  void wait_for_callback(const std::function<void(std::function<void()>)>& start) {
    bool is_done = false;
    start([&] { is_done = true; });
    while (!is_done) {
      std::unique_lock lock(mutex_);
      has_callback_.wait(lock, [this] { return !callbacks_.empty(); });
      const std::function<void()> callback = std::move(callbacks_.front());
      callbacks_.pop_front();
      lock.unlock();
      callback();
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_callback_;
  std::deque<std::function<void()>> callbacks_;  // Guarded by mutex_.
};

}  // namespace interlock::storage

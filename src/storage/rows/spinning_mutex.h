#pragma once

#include <pthread.h>

#include <atomic>
#include <thread>

namespace interlock::storage {

// A shared mutex that spins briefly before it sleeps. For critical sections that are much shorter
// than the wake-up that a sleeping waiter would cost their owner.
class SpinningMutex {
 public:
  SpinningMutex() = default;
  SpinningMutex(const SpinningMutex&) = delete;
  SpinningMutex& operator=(const SpinningMutex&) = delete;

  // No reader can enter while this waits for the earlier ones.
  void lock() {
    pthread_mutex_lock(&mutex_);
    for (int spin_count = 0; reader_count_ != 0;) {
      if (++spin_count > max_spin_count) std::this_thread::yield();
    }
  }
  void unlock() { pthread_mutex_unlock(&mutex_); }

  void lock_shared() {
    pthread_mutex_lock(&mutex_);
    ++reader_count_;
    pthread_mutex_unlock(&mutex_);
  }
  void unlock_shared() { --reader_count_; }

 private:
  static constexpr int max_spin_count = 20'000;  // About 10 us.

  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
  std::atomic<int> reader_count_ = 0;
};

}  // namespace interlock::storage

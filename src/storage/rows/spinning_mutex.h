#pragma once

#include <pthread.h>

namespace interlock::storage {

// A mutex that spins briefly before it sleeps. For critical sections that are much shorter than the
// wake-up that a sleeping waiter would cost their owner.
class SpinningMutex {
 public:
  SpinningMutex() = default;
  SpinningMutex(const SpinningMutex&) = delete;
  SpinningMutex& operator=(const SpinningMutex&) = delete;

  void lock() { pthread_mutex_lock(&mutex_); }
  void unlock() { pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_ = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
};

}  // namespace interlock::storage

#pragma once

#include <sys/resource.h>
#include <unistd.h>

namespace interlock::storage {

// The values are niceness, relative to the process's. None is so low that a thread stops on a busy
// machine.
enum class ThreadPriority {
  normal = 0,
  long_statement = 5,  // A third of a normal thread's share.
  background = 10,     // A ninth.
};

// Makes the calling thread yield the processor to those that serve short transactions. Without
// privileges, this cannot be undone.
inline void lower_thread_priority(ThreadPriority priority) {
  thread_local ThreadPriority current_priority = ThreadPriority::normal;
  if (priority <= current_priority) return;
  current_priority = priority;
  setpriority(PRIO_PROCESS, gettid(),
              getpriority(PRIO_PROCESS, getpid()) + static_cast<int>(priority));
}

}  // namespace interlock::storage

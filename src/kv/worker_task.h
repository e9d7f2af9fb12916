#pragma once

#include <cstddef>

namespace interlock::kv {

// What a store tells the pool about the task that runs on the calling thread.
class WorkerTask {
 public:
  // Returns null on a thread that belongs to no pool.
  static WorkerTask* get_current() { return current_task; }

  // Between these calls the task needs no processor, so its pool may start another. They do not
  // block, and do not nest.
  virtual void begin_disk_wait() = 0;
  virtual void end_disk_wait() = 0;

  // What the task has added to row caches.
  std::size_t cached_byte_count = 0;

 protected:
  ~WorkerTask() = default;

  static inline constinit thread_local WorkerTask* current_task = nullptr;
};

}  // namespace interlock::kv

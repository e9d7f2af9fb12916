#pragma once

#include <chrono>

namespace interlock::kv {

// An estimate of CPU time. It is computed from sizes, not read from a clock, so runs reproduce.
using Work = std::chrono::nanoseconds;

// Lets the thread that runs an operation interrupt it.
class WorkMeter {
 public:
  virtual ~WorkMeter() = default;

  // Reports work that is about to be done, or a small amount that was done. Throws Error to end the
  // run. The visitors of scan_partitions() may call it concurrently.
  virtual void charge_work(Work work) = 0;
};

}  // namespace interlock::kv

#include "node/thread_monitor.h"

#include <jemalloc/jemalloc.h>

#include <ctime>

#include "base/check.h"
#include "kv/query_meter.h"
#include "node/worker_pool.h"

namespace interlock::node {
namespace {

constexpr kv::Work max_sample_age = std::chrono::microseconds(500);

const std::uint64_t* get_thread_counter([[maybe_unused]] const char* name) {
  static constexpr std::uint64_t zero = 0;
  const std::uint64_t* counter = &zero;
#ifdef INTERLOCK_HAS_JEMALLOC  // A sanitizer's allocator has no counters.
  std::size_t size = sizeof(counter);
  CHECK(mallctl(name, static_cast<void*>(&counter), &size, nullptr, 0) == 0);
#endif
  return counter;
}

kv::Work read_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

class ProcessThreadMonitor final : public kv::ThreadMonitor {
 public:
  AllocationCounters get_allocation_counters() const override {
    return {get_thread_counter("thread.allocatedp"), get_thread_counter("thread.deallocatedp")};
  }
  kv::Work read_wall_time() const override { return read_time(CLOCK_MONOTONIC); }
  // The system call costs a short statement 2% of its time, so those share one.
  kv::Work read_cpu_time() const override {
    thread_local kv::Work sample_time = -max_sample_age;
    thread_local kv::Work sampled_cpu_time{};
    const kv::Work now = read_wall_time();
    if (now - sample_time < max_sample_age) return sampled_cpu_time + (now - sample_time);
    sample_time = now;
    return sampled_cpu_time = read_time(CLOCK_THREAD_CPUTIME_ID);
  }
  void yield_worker() const override { WorkerPool::yield_slot(); }
  void pause_worker() const override { WorkerPool::pause_task(); }
};

}  // namespace

void install_thread_monitor() {
  static const ProcessThreadMonitor monitor;
  kv::set_thread_monitor(&monitor);
}

}  // namespace interlock::node

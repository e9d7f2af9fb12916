#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "base/memory_budget.h"
#include "kv/work_meter.h"

namespace interlock::kv {

// What a process can tell about the calling thread. A simulation has none, so there a query has
// only its estimates, and runs reproduce. Thread-safe.
class ThreadMonitor {
 public:
  // The allocator's running totals for one thread.
  struct AllocationCounters {
    const std::uint64_t* allocated_bytes;
    const std::uint64_t* freed_bytes;
  };

  virtual ~ThreadMonitor() = default;
  virtual AllocationCounters get_allocation_counters() const = 0;
  virtual Work read_wall_time() const = 0;
  virtual Work read_cpu_time() const = 0;  // May cost a system call.
  // Blocks while other tasks take their turn, if this is a worker that has used up its time slice.
  virtual void yield_worker() const = 0;
  // As yield_worker(), after sleeping for a moment if this is a worker.
  virtual void pause_worker() const = 0;
};

// Call it before any query runs. `monitor` outlives them all.
void set_thread_monitor(const ThreadMonitor* monitor);

// Measures what one execution of a plan really uses, so that no function or operator can escape the
// limits by a missing or wrong estimate.
//
// Memory is what the allocator has handed to the thread, less what it got back, while the meter was
// active there. Work is the thread's CPU time beyond the estimates that were charged. Both are
// enforced at checkpoints: wherever a value is built, copied, compared or encoded, and wherever an
// estimate is charged. The allocator itself never fails, because libraries are not exception-safe.
//
// One thread at a time may use a meter.
class QueryMeter {
 public:
  // Makes `meter` the calling thread's active one until the end of the scope. Null excludes memory
  // that outlives the query, such as a cache's. A fiber must not suspend inside a scope of its own.
  class [[nodiscard]] Scope {
   public:
    explicit Scope(QueryMeter* meter) : previous_(activate_meter(meter)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { activate_meter(previous_); }

   private:
    QueryMeter* previous_;
  };

  // Both arguments outlive the meter.
  QueryMeter(MemoryBudget& budget, WorkMeter& work_meter)
      : budget_(budget), reservation_(budget), work_meter_(work_meter) {}
  ~QueryMeter() {
    if (had_growth_lease_) release_growth_lease();
  }

  // The checkpoints, for the calling thread's active meter. They throw Error, and call
  // WorkMeter::charge_work(), which may move a fiber to another thread.
  static void count_value(std::size_t heap_bytes = 0);
  static void count_estimated_work(Work work);

  // These correct for memory that another thread allocated, or will free. The meter must be active.
  void adopt_bytes(std::size_t byte_count);
  void disown_bytes(std::size_t byte_count);
  // Runs `work`, and returns the size of the memory that it leaves allocated. On a fiber, the same
  // meter must be active throughout.
  static std::size_t measure_retained_bytes(absl::FunctionRef<void()> work);
  static std::size_t get_allocated_bytes(const std::string& text);

  std::size_t get_byte_count() const { return byte_count_ > 0 ? byte_count_ : 0; }
  bool is_active() const;  // On the calling thread.
  // Call it when the execution continues after a pause, or on another thread.
  void restart_clock() { sample_.reset(); }
  // Leaves the memory out of the budget until the next checkpoint.
  void release_reservation() { reservation_.resize(0); }
  void set_may_fail(bool may_fail) { may_fail_ = may_fail; }

 private:
  struct ThreadState {
    QueryMeter* meter = nullptr;
    ThreadMonitor::AllocationCounters counters{};  // Null until the thread's first scope.
    std::uint64_t settled_bytes = 0;  // Their difference when a meter last changed or settled.
    std::int64_t bytes_until_check = 0;
  };
  struct TimeSample {
    Work wall_time;
    Work cpu_time;
    Work estimated_work{};  // Charged since then.
  };

  // Attributes the thread's allocations so far to the previous meter, and returns that.
  static QueryMeter* activate_meter(QueryMeter* meter) {
    ThreadState& state = thread_state;
    if (state.counters.allocated_bytes == nullptr) [[unlikely]]
      state.counters = find_counters();
    const std::uint64_t bytes = *state.counters.allocated_bytes - *state.counters.freed_bytes;
    const auto added_bytes = static_cast<std::int64_t>(bytes - state.settled_bytes);
    state.settled_bytes = bytes;
    if (state.meter != nullptr) state.meter->byte_count_ += added_bytes;
    return std::exchange(state.meter, meter);
  }
  static ThreadMonitor::AllocationCounters find_counters();
  static std::int64_t read_byte_count();

  void check_limits(Work estimated_work);
  void reserve_memory();
  bool wait_for_growth(std::size_t size);
  bool renew_growth_lease(Work deadline);
  void release_growth_lease();
  Work measure_uncharged_work(Work estimated_work);

  static constinit thread_local ThreadState thread_state;

  MemoryBudget& budget_;
  MemoryReservation reservation_;
  WorkMeter& work_meter_;
  std::int64_t byte_count_ = 0;
  std::optional<TimeSample> sample_;
  bool may_fail_ = true;
  bool had_growth_lease_ = false;  // It may have expired.
};

}  // namespace interlock::kv

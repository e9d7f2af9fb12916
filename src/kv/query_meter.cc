#include "kv/query_meter.h"

#include <malloc.h>

#include <algorithm>
#include <exception>
#include <mutex>

#include "base/error.h"

namespace interlock::kv {
namespace {

// A check follows every 256 KiB of values, and every 1,024 values.
constexpr std::int64_t check_interval_bytes = std::int64_t{256} << 10;
constexpr std::int64_t min_value_bytes = 256;
// Reservations are rounded down to this, so a small statement never fails or touches the budget.
constexpr std::size_t reservation_unit_bytes = std::size_t{1} << 20;
constexpr Work cpu_sample_interval = std::chrono::milliseconds(1);

// Once a third of the budget is used, only one statement at a time may grow beyond this. Otherwise
// many that would each fit could all fail.
constexpr std::size_t max_unleased_bytes = std::size_t{16} << 20;
// Growing renews the lease. A statement takes it over after `growth_timeout`.
constexpr Work growth_lease_duration = std::chrono::milliseconds(500);
constexpr Work growth_timeout = std::chrono::seconds(5);

struct GrowthLease {
  std::mutex mutex;
  const QueryMeter* owner = nullptr;
  Work expiry{};
} growth_lease;

const ThreadMonitor* thread_monitor = nullptr;

}  // namespace

constinit thread_local QueryMeter::ThreadState QueryMeter::thread_state;

void set_thread_monitor(const ThreadMonitor* monitor) { thread_monitor = monitor; }

ThreadMonitor::AllocationCounters QueryMeter::find_counters() {
  static constexpr std::uint64_t zero = 0;
  if (thread_monitor == nullptr) return {&zero, &zero};
  return thread_monitor->get_allocation_counters();
}

// The checkpoints are not inline: a caller on a fiber could keep the address of `thread_state`
// across a change of threads.
[[gnu::noinline]] void QueryMeter::count_value(std::size_t heap_bytes) {
  thread_state.bytes_until_check -= min_value_bytes + static_cast<std::int64_t>(heap_bytes);
  if (thread_state.bytes_until_check < 0) [[unlikely]]
    count_estimated_work({});
}

[[gnu::noinline]] void QueryMeter::count_estimated_work(Work work) {
  thread_state.bytes_until_check = check_interval_bytes;
  if (thread_state.meter != nullptr && thread_monitor != nullptr) {
    thread_state.meter->check_limits(work);
  }
}

[[gnu::noinline]] bool QueryMeter::is_active() const { return thread_state.meter == this; }

// Returns that of the active meter, or else of the thread.
[[gnu::noinline]] std::int64_t QueryMeter::read_byte_count() {
  const QueryMeter* meter = activate_meter(thread_state.meter);
  return meter != nullptr ? meter->byte_count_
                          : static_cast<std::int64_t>(thread_state.settled_bytes);
}

std::size_t QueryMeter::measure_retained_bytes(absl::FunctionRef<void()> work) {
  const std::int64_t initial_count = read_byte_count();
  work();
  return std::max<std::int64_t>(read_byte_count() - initial_count, 0);
}

void QueryMeter::check_limits(Work estimated_work) {
  activate_meter(this);
  reserve_memory();
  const Work work = measure_uncharged_work(estimated_work);
  // The state of a catch block belongs to its thread.
  if (work > Work::zero() && !std::current_exception()) work_meter_.charge_work(work);
}

void QueryMeter::reserve_memory() {
  byte_count_ = std::max<std::int64_t>(byte_count_, 0);
  const std::size_t size = get_byte_count() / reservation_unit_bytes * reservation_unit_bytes;
  if (had_growth_lease_ && size <= max_unleased_bytes) release_growth_lease();
  if (size > reservation_.get_size() && may_fail_ && !wait_for_growth(size)) {
    Error error(error_code::out_of_memory,
                fmt::format("out of memory: the statement needs more than {} MiB, and all "
                            "statements of the node share {} MiB",
                            size >> 20, budget_.get_limit() >> 20));
    error.hint = "Use smaller values, or raise node.query_memory_mib.";
    throw std::move(error);
  }
  reservation_.resize(size);
}

// Returns false if the statement cannot have `size` bytes, which it has already allocated.
bool QueryMeter::wait_for_growth(std::size_t size) {
  const std::size_t allowed_size = reservation_.get_size();
  MemoryReservation excess(budget_);
  excess.resize(size - allowed_size);
  const Work deadline = thread_monitor->read_wall_time() + growth_timeout;
  while (size > max_unleased_bytes && budget_.get_used_bytes() > budget_.get_limit() / 3 &&
         !std::current_exception() && !renew_growth_lease(deadline)) {
    // This leaves a gateway's or the replica's thread, and notices a cancel.
    work_meter_.charge_work(std::chrono::milliseconds(10));
    thread_monitor->pause_worker();
  }
  // A statement must leave its own size free, so the largest one fails first.
  return budget_.get_used_bytes() + size <= budget_.get_limit();
}

// Returns false if another statement has it.
bool QueryMeter::renew_growth_lease(Work deadline) {
  const Work now = thread_monitor->read_wall_time();
  const std::lock_guard lock(growth_lease.mutex);
  if (growth_lease.owner != this && now < std::min(growth_lease.expiry, deadline)) return false;
  growth_lease.owner = this;
  growth_lease.expiry = now + growth_lease_duration;
  return had_growth_lease_ = true;
}

void QueryMeter::release_growth_lease() {
  had_growth_lease_ = false;
  const std::lock_guard lock(growth_lease.mutex);
  if (growth_lease.owner == this) growth_lease.expiry = {};
}

Work QueryMeter::measure_uncharged_work(Work estimated_work) {
  const Work wall_time = thread_monitor->read_wall_time();
  if (sample_) sample_->estimated_work += estimated_work;
  if (sample_ && wall_time - sample_->wall_time < cpu_sample_interval) return {};
  const auto previous =
      std::exchange(sample_, TimeSample{wall_time, thread_monitor->read_cpu_time()});
  if (!previous) return {};
  // While memory is short, a query that holds some finishes before further ones start.
  if (reservation_.get_size() == 0 || budget_.get_used_bytes() < budget_.get_limit() / 3) {
    thread_monitor->yield_worker();
  }
  return std::min(sample_->cpu_time - previous->cpu_time, wall_time - previous->wall_time) -
         previous->estimated_work;
}

void QueryMeter::adopt_bytes(std::size_t byte_count) {
  // Without counters, the release of these bytes would go unnoticed.
  if (*thread_state.counters.allocated_bytes != 0)
    byte_count_ += static_cast<std::int64_t>(byte_count);
}

void QueryMeter::disown_bytes(std::size_t byte_count) {
  byte_count_ -= static_cast<std::int64_t>(byte_count);
  // A wait follows, during which other statements should have the memory.
  activate_meter(this);
  if (get_byte_count() < reservation_.get_size()) reserve_memory();
}

std::size_t QueryMeter::get_allocated_bytes(const std::string& text) {
  // The allocator rounds a size up by as much as a quarter, which matters only for large blocks.
  if (text.capacity() < 1024) return text.capacity();
  return malloc_usable_size(const_cast<char*>(text.data()));
}

}  // namespace interlock::kv

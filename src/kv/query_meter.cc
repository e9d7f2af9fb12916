#include "kv/query_meter.h"

#include <malloc.h>

#include <algorithm>
#include <exception>

#include "base/error.h"

namespace interlock::kv {
namespace {

// A check follows every 256 KiB of values, and every 1,024 values.
constexpr std::int64_t check_interval_bytes = std::int64_t{256} << 10;
constexpr std::int64_t min_value_bytes = 256;
// Reservations are rounded down to this, so a small statement never fails or touches the budget.
constexpr std::size_t reservation_unit_bytes = std::size_t{1} << 20;
constexpr Work cpu_sample_interval = std::chrono::milliseconds(1);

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
  // A statement must leave half of its own size free, so the largest one fails first.
  if (size > reservation_.get_size() && may_fail_ &&
      budget_.get_used_bytes() - reservation_.get_size() + size + size / 2 > budget_.get_limit()) {
    Error error(error_code::out_of_memory,
                fmt::format("out of memory: the statement needs more than {} MiB, and all "
                            "statements of the node share {} MiB",
                            size >> 20, budget_.get_limit() >> 20));
    error.hint = "Use smaller values, or raise node.query_memory_mib.";
    throw std::move(error);
  }
  reservation_.resize(size);
}

Work QueryMeter::measure_uncharged_work(Work estimated_work) {
  const Work wall_time = thread_monitor->read_wall_time();
  if (sample_) sample_->estimated_work += estimated_work;
  if (sample_ && wall_time - sample_->wall_time < cpu_sample_interval) return {};
  const auto previous =
      std::exchange(sample_, TimeSample{wall_time, thread_monitor->read_cpu_time()});
  if (!previous) return {};
  // While memory is short, a query that holds some finishes before further ones start.
  if (reservation_.get_size() == 0 || budget_.get_used_bytes() < budget_.get_limit() / 2) {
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
}

std::size_t QueryMeter::get_allocated_bytes(const std::string& text) {
  // The allocator rounds a size up by as much as a quarter, which matters only for large blocks.
  if (text.capacity() < 1024) return text.capacity();
  return malloc_usable_size(const_cast<char*>(text.data()));
}

}  // namespace interlock::kv

#include "storage/rows/tombstone_compactor.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <utility>

#include "base/time.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

constexpr Duration tick_interval = 1s;
// After a compaction it waits this many times as long, which bounds its share of a core and disk.
constexpr int idle_factor = 3;

}  // namespace

TombstoneCompactor::TombstoneCompactor(Hooks hooks)
    : hooks_(std::move(hooks)), thread_(std::bind_front(&TombstoneCompactor::run_hooks, this)) {}

void TombstoneCompactor::run_hooks(const std::stop_token& stop_token) const try {
  pthread_setname_np(pthread_self(), "row-compact");
  using Clock = std::chrono::steady_clock;
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never_notified;
  Clock::time_point next_tick_time = Clock::now() + tick_interval;
  for (Clock::duration delay = tick_interval;;) {
    never_notified.wait_for(lock, stop_token, delay, [] { return false; });
    if (stop_token.stop_requested()) return;
    const Clock::time_point start_time = Clock::now();
    if (start_time >= next_tick_time) {
      next_tick_time = start_time + tick_interval;
      hooks_.on_tick();
    }
    const bool has_compacted = hooks_.compact_range(stop_token);
    delay = has_compacted ? idle_factor * (Clock::now() - start_time) : tick_interval;
  }
} catch (const std::exception& failure) {
  stop_process(failure);
}

}  // namespace interlock::storage

#include "node/participant_thread.h"

#include <ctime>
#include <utility>

namespace interlock::node {
namespace {

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_nsec / 1000);
}

}  // namespace

void ParticipantModePolicy::update_mode(TimePoint now, Duration replica_time,
                                        Duration participant_time) {
  using enum site::ParticipantMode;
  const Duration window = now - std::exchange(window_start_, now);
  const Duration replica_load = replica_time - std::exchange(replica_time_, replica_time);
  const Duration participant_load =
      participant_time - std::exchange(participant_time_, participant_time);
  const auto is_busy = [&](Duration load, int percent) {
    return threshold_percent_ < 100 && 100 * load >= percent * window;
  };
  // Precomputing lowers the load that calls for it, so it ends at a lower limit. The participant's
  // thread needs none: its hand-overs raise the sum of both loads.
  if (is_busy(participant_load,
              mode_ == precomputing ? threshold_percent_ * 3 / 4 : threshold_percent_)) {
    mode_ = precomputing;
  } else {
    mode_ =
        is_busy(replica_load + participant_load, threshold_percent_) ? own_thread : replica_thread;
  }
}

void ParticipantThread::add_task(std::function<void()> task) {
  thread_.add_task([this, task = std::move(task)] {
    task();
    cpu_time_ = read_thread_cpu_time();
  });
}

site::ParticipantMode ParticipantThread::update_mode(TimePoint now) {
  if (policy_.is_update_due(now)) policy_.update_mode(now, read_thread_cpu_time(), cpu_time_);
  return policy_.get_mode();
}

}  // namespace interlock::node

#pragma once

#include <atomic>
#include <functional>

#include "base/time.h"
#include "site/replica.h"
#include "storage/io/worker_thread.h"

namespace interlock::node {

// Chooses the site::ParticipantMode. Each further thread costs CPU time and latency, so it is used
// only while the previous one would be busy. Not thread-safe. Reads no clock.
class ParticipantModePolicy {
 public:
  static constexpr Duration window_duration = 100ms;

  // A thread is busy from a load of `threshold_percent` of one core: always at 0, never at 100.
  explicit ParticipantModePolicy(int threshold_percent) : threshold_percent_(threshold_percent) {}

  bool is_update_due(TimePoint now) const { return now - window_start_ >= window_duration; }
  // Takes the CPU time of each thread since its start.
  void update_mode(TimePoint now, Duration replica_time, Duration participant_time);
  site::ParticipantMode get_mode() const { return mode_; }

 private:
  int threshold_percent_;
  site::ParticipantMode mode_ = site::ParticipantMode::replica_thread;
  TimePoint window_start_;
  Duration replica_time_{};  // These two are as of `window_start_`.
  Duration participant_time_{};
};

// Runs the batches of site::ParticipantStage. Its methods belong to the replica thread.
class ParticipantThread {
 public:
  explicit ParticipantThread(int threshold_percent) : policy_(threshold_percent) {}

  void add_task(std::function<void()> task);
  // Returns the mode for the next turn.
  site::ParticipantMode update_mode(TimePoint now);

 private:
  ParticipantModePolicy policy_;
  std::atomic<Duration> cpu_time_{};  // Of `thread_`, as of its last task.
  storage::WorkerThread thread_{"participant"};
};

}  // namespace interlock::node

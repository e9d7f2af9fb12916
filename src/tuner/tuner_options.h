#pragma once

#include <optional>

namespace interlock::tuner {

enum class TunerMode {
  cooperative,  // Scores each change on every site's throughput.
  selfish,      // Scores on this site's throughput alone. A control for experiments.
  off,          // Keeps the starting table.
};

struct TunerOptions {
  TunerMode mode = TunerMode::cooperative;
  // tuner.initial_timeout_ms: a flat starting table, instead of the default table.
  std::optional<double> initial_timeout_ms;
  // tuner.joint_trials: if false, the site tries only its own changes. A control for experiments.
  bool joint_trials = true;
  // retry_backoff.enabled: if false, Tuner::get_retry_backoff() is zero.
  bool retry_backoff_enabled = true;
};

}  // namespace interlock::tuner

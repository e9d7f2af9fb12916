#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/ids.h"
#include "base/time.h"
#include "proto/operation.pb.h"
#include "proto/tuner.pb.h"
#include "tuner/timeout_table.h"
#include "tuner/tuner_options.h"

namespace interlock::tuner {

enum class AttemptOutcome {
  committed,
  lock_timeout,  // 40P01.
  other_abort,   // Rollback, constraint error, unreachable site, deadline.
};

struct TunerOutput {
  // To send to the leader of every other site, best effort.
  std::optional<proto::TunerMessage> broadcast;
  // To log through Raft. Nothing waits for it to be durable.
  std::optional<proto::TunerState> state;
};

// Learns the timeouts of the transactions whose home is one site. It lives on the site's leader for
// one term. Not thread-safe. Performs no I/O; `now` never decreases between calls.
class Tuner {
 public:
  // `state` is the last logged TunerOutput::state, or empty.
  Tuner(const TunerOptions& options, SiteId site, SiteId site_count, const proto::TunerState& state,
        std::uint64_t seed, TimePoint now);

  // Call when an attempt's first round reaches the coordinator, before it waits for admission.
  // `retry_count` is the number of consecutive retryable aborts before it on its connection.
  void record_attempt_start(TimePoint now, std::uint32_t retry_count);
  // Call exactly once for each record_attempt_start().
  void record_attempt_end(TimePoint now, AttemptOutcome outcome);

  void receive_message(TimePoint now, SiteId source, const proto::TunerMessage& message);
  // Every site starts as reachable. Repeating the current value is harmless.
  void set_site_reachable(SiteId site, bool is_reachable);

  // Does the work that is due. Call it at get_next_deadline(); an earlier call is cheap.
  [[nodiscard]] TunerOutput advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // Returns the table that a round of an attempt carries.
  TimeoutTable get_timeouts(std::uint32_t retry_count) const;
  // Returns the mean delay before the next attempt of a connection after a retryable abort. The
  // gateway draws the delay uniformly from zero to twice this value.
  Duration get_retry_backoff() const;
  // Returns how many attempts may run at once. Further attempts wait in FIFO order, holding no
  // locks. SIZE_MAX means no limit.
  std::size_t get_admission_limit() const;

  // Operator commands. pin_timeouts() fixes the table at `timeouts_ms` (the last value repeats; if
  // empty, the current table) until resume_tuning(). reset_timeouts() restores the starting table.
  [[nodiscard]] std::optional<Error> pin_timeouts(std::span<const double> timeouts_ms);
  void reset_timeouts();
  void resume_tuning();

  // Return the rows of the views interlock_timeouts and interlock_trials, site column included.
  proto::TextTable get_timeout_rows() const;
  proto::TextTable get_trial_rows() const;

 private:
  TunerOptions options_;
  SiteId site_;
  TimeoutTable table_;
  bool is_pinned_ = false;
  bool is_state_dirty_ = false;
};

}  // namespace interlock::tuner

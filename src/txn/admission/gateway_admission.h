#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <optional>

#include "txn/admission/admission_queue.h"

namespace interlock::txn {

// Decides when the transactions of one gateway start, by the queue delays of its own thread and of
// its site's leader. A waiting transaction has neither locks nor speculative results. Not
// thread-safe. Performs no I/O.
class GatewayAdmission {
 public:
  // One transaction's permission to run, which lasts until the ticket is destroyed.
  class Ticket {
   public:
    // `session_id` is 0 for the node's own transactions, which never wait.
    Ticket(GatewayAdmission& admission, std::uint32_t session_id)
        : admission_(admission), session_id_(session_id) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket();

    // Returns true if the transaction may run a round. Otherwise it must call wait_for_turn().
    bool try_admit(TimePoint now) {
      return is_admitted_ || session_id_ == 0 || admission_.try_admit(*this, now);
    }
    // `on_done` runs in run_timers(), without an error once the transaction is admitted. It may
    // destroy the ticket. `deadline` is that of the transaction.
    void wait_for_turn(TimePoint now, TimePoint deadline,
                       std::function<void(std::optional<Error>)> on_done);
    // Returns false unless it waits. Otherwise `on_done` gets 57014.
    bool cancel_wait();
    // For an attempt that repeats the one of `earlier`, and so takes its turn.
    void inherit_age(const Ticket& earlier) { first_start_time_ = earlier.first_start_time_; }

   private:
    friend class GatewayAdmission;

    GatewayAdmission& admission_;
    const std::uint32_t session_id_;
    bool is_admitted_ = false;
    TimePoint first_start_time_ = TimePoint::max();
    std::uint64_t wait_id_ = 0;  // 0 unless it waits.
    std::function<void(std::optional<Error>)> on_done_;
  };

  GatewayAdmission(SiteId site, std::function<Duration()> get_thread_delay)
      : site_(site), get_thread_delay_(std::move(get_thread_delay)) {}

  void record_leader_delay(Duration delay, TimePoint now);
  bool is_thread_overloaded() const { return get_thread_delay_() > target_queue_delay; }
  // The session's transaction has a retryable error, so its next one keeps the age.
  void expect_retry(std::uint32_t session_id, TimePoint now);
  void record_conflict() { queue_.record_conflict(); }

  void run_timers(TimePoint now);
  TimePoint get_next_deadline() const;

  std::size_t get_waiting_count() const { return queue_.get_waiting_count(); }
  // Returns the number of refusals since the last call.
  std::uint64_t take_refusal_count() { return std::exchange(refusal_count_, 0); }
  bool has_activity() const { return !waiters_.empty() || refusal_count_ != 0; }

 private:
  struct Session {
    std::uint32_t running_count = 0;
    TimePoint first_start_time;
    std::optional<TimePoint> retry_deadline;  // Set while a retry is expected.
  };

  bool try_admit(Ticket& ticket, TimePoint now);
  void admit_ticket(Ticket& ticket);
  void release_ticket(Ticket& ticket);
  void end_wait(std::uint64_t wait_id, std::optional<Error> error, TimePoint now);
  void update_limit(TimePoint now);

  const SiteId site_;
  const std::function<Duration()> get_thread_delay_;
  AdmissionQueue queue_{target_queue_delay};
  Duration leader_delay_{};
  TimePoint leader_delay_expiry_;
  absl::flat_hash_map<std::uint32_t, Session> sessions_;  // That run, or are expected to retry.
  TimePoint next_session_sweep_time_;
  absl::flat_hash_map<std::uint64_t, Ticket*> waiters_;  // By wait id.
  std::vector<std::uint64_t> canceled_ids_;
  std::uint64_t last_wait_id_ = 0;
  std::uint64_t refusal_count_ = 0;
};

}  // namespace interlock::txn

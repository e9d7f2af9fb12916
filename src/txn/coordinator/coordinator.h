#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/id_map.h"
#include "proto/gateway.pb.h"
#include "proto/site.pb.h"
#include "tuner/tuner.h"
#include "txn/admission/remote_admission.h"
#include "txn/coordinator/assigner_clocks.h"
#include "txn/coordinator/commit_delivery.h"
#include "txn/coordinator/id_allocator.h"
#include "txn/coordinator/latency_window.h"
#include "txn/coordinator/operation_batcher.h"
#include "txn/coordinator/retry_tracker.h"
#include "txn/leader_context.h"
#include "txn/participant/participant.h"
#include "txn/rank.h"
#include "txn/waiting_results.h"

namespace interlock::txn {

using GatewaySender = std::function<void(const proto::GatewayAddress&, proto::GatewayReply)>;

proto::Record make_intent_withdrawal(TransactionId id);

// Counts since the start of the term.
struct CoordinatorStatistics {
  std::uint64_t commit_count = 0;
  std::uint64_t lock_timeout_count = 0;
  std::uint64_t other_abort_count = 0;
  std::uint64_t read_only_commit_count = 0;  // Part of commit_count.
  std::uint64_t validated_count = 0;  // Transactions that sent results for their sites to compare.
  std::uint64_t failed_validation_count = 0;
  std::uint64_t refusal_count = 0;  // By admission, here or at a gateway.
  // From the first attempt to the commit.
  LatencyWindow write_latencies;
  LatencyWindow read_latencies;
};

// Runs the rounds of the transactions whose home is this site, and decides their outcome. See
// docs/architecture.md. Not thread-safe. Performs no I/O.
//
// The reply to a logged commit is sent by whoever applies its record, not by this class.
class Coordinator {
 public:
  Coordinator(LeaderContext& context, Participant& home_participant, CommitDelivery& delivery,
              tuner::Tuner& tuner, GatewaySender send_to_gateway);

  // Handles every body but a call.
  void receive_gateway_request(proto::GatewayRequest request);
  // Serves kv::site_call::run_batched_operation.
  void receive_batched_call(const proto::SiteCall& call, OperationBatcher::Callback on_result) {
    batcher_.add_call(call, std::move(on_result));
  }
  // Loads what the replies of `message` will need; see base/prefetch.h.
  void prefetch_replies(const proto::SiteMessage& message) const;
  void receive_execute_reply(SiteId source, proto::ExecuteReply& reply);
  void receive_lease_reply(SiteId source, const proto::LeaseReply& reply);
  // Allows time for the large prepares that `message` announces. Call it when the message arrives:
  // it may then wait for those very records.
  void extend_progress_deadlines(SiteId source, const proto::SiteMessage& message);
  // Call it for each message from another site, after its bodies.
  void receive_clock(SiteId source, const proto::SiteMessage& message);

  // Reports the final or pending status of `id`, a transaction of this site, once this leadership
  // is confirmed and any commit record of `id` is applied. An id that has not started never will.
  void resolve_status(TransactionId id, std::function<void(proto::TransactionStatus)> on_status);

  // Aborts `id`, which blocks another transaction, if it waits for a reply from a suspected site.
  void abort_if_stalled(TransactionId id);
  void receive_preemption(const proto::Preemption& preemption);

  // Makes the next sweep abort the transactions of the gateways of `node`.
  void forget_gateways(NodeId node);

  // Starts the queued transactions whose backoff has passed, unless admission is stopped. Those
  // that need a suspected site wait for the next sweep, without locks.
  void admit_transactions();
  // Tells the gateways how long events wait for this thread.
  void report_queue_delay(Duration delay);
  // Starts the home parts that were deferred until now. Call it at get_next_deadline().
  void start_due_home_parts();
  TimePoint get_next_deadline() const;
  // Prepares a handover: admits no more transactions, and aborts those that outlast `deadline`.
  void stop_admission(TimePoint deadline) { stop_deadline_ = deadline; }
  // Enforces deadlines and renews leases. Call it every sweep_interval, and when a site's leader
  // has changed.
  void sweep_timeouts();

  // Aborts the process if an invariant is broken. Call it between events.
  void check_invariants() const;

  std::uint64_t get_watermark() const;
  std::size_t get_running_count() const { return running_serials_.size(); }
  std::size_t count_admission_waiters() const;  // Here and at the gateways.
  bool needs_new_term() const { return ids_.is_nearly_exhausted(); }
  const CoordinatorStatistics& get_statistics() const { return statistics_; }
  proto::TextTable get_speculation_rows() const;
  RetrySummary get_retry_summary() const { return retries_.get_summary(context_.now); }

 private:
  // A transaction's state at one participant.
  struct SiteState {
    SiteId site = 0;
    Term term = 0;
    std::uint32_t round_number = 0;
    Rank rank = lowest_rank;  // The last that it was sent.
    bool is_reply_pending = false;
    int part_index = -1;  // In the current round; -1 if it only prepares.
    LogicalTime lease = 0;
    std::uint32_t lock_count = 0;
    bool has_writes = false;
    TimePoint request_arrival_time;  // Until then, a probe may overtake the request.
    TimePoint next_probe_time;
    TimePoint progress_deadline;
    LogicalTime vote_time = 0;
    LogicalTime logged_lease = 0;
    std::string lock_report;          // The last proto::LockReport, for a retry.
    bool is_lock_report_new = false;  // The gateway does not have it.
    std::string predicted_locks;      // A proto::Part that this round must send, or empty.
  };

  enum class Phase {
    queued,      // The first round waits for admission.
    executing,   // The round waits for replies or leases.
    confirming,  // The result waits for a confirmation of leadership.
    idle,
    // The remaining phases have their outcome.
    withdrawing,  // It aborts once the withdrawal of its intent is witnessed.
    witnessing,   // It commits once its intent is applied, and in some cases witnessed.
    committing,   // The commit record is proposed.
    provisional,  // That record is applied. The client waits until the intent is witnessed.
  };

  // As in proto::Intent.
  struct Intent {
    LogicalTime min_timestamp = 0;
    LogicalTime max_timestamp = 0;
    SiteMask prepared_sites = 0;
    std::uint64_t record_number = 0;
    LogIndex index = 0;         // 0 until it is applied.
    bool is_withdrawn = false;  // That record may not be witnessed yet.
  };

  struct Transaction {
    TransactionId id{};
    std::uint64_t serial = 0;  // 0 until it is admitted.
    proto::GatewayAddress gateway;
    bool is_maintenance = false;  // As in proto::GatewayRequest.
    bool is_batch = false;        // It is one of `batcher_`, and has no gateway.
    Phase phase = Phase::queued;
    Attempt attempt;
    Rank rank = lowest_rank;
    TimePoint priority_start_time = TimePoint::max();  // Of the attempt that gave it its priority.
    bool expects_retry = false;
    bool awaits_clock_bound = false;  // Its timestamp was above the logged bound.
    // The running round is not `request`, but one that must precede it and has no results.
    bool is_preliminary_round = false;
    TimePoint deadline;
    proto::RoundRequest request;
    EncodedResults results;
    WaitingResults waiting_results;
    bool has_failed = false;  // An operation of the round has an error.
    LogicalTime timestamp = 0;
    AssignerClocks::Requirements required_clocks;
    std::uint32_t lock_count = 0;  // Held at, or requested in the current round from, any site.
    std::uint32_t remote_round_count = 0;
    absl::InlinedVector<SiteState, 4> sites;
    bool is_validated = false;    // As in CoordinatorStatistics.
    SiteMask admitted_sites = 0;  // Those for which RemoteAdmission counts it.
    std::optional<Intent> intent;
    // A remote site has ended the last round without a lease in its log, so an intent cannot
    // commit.
    bool lacks_vote = false;

    bool has_outcome() const { return phase >= Phase::withdrawing; }
    SiteState* find_site(SiteId site);
  };

  using GatewayKey = std::tuple<NodeId, std::uint32_t, std::uint32_t>;

  Transaction* find_transaction(TransactionId id) const;
  void receive_round(const proto::GatewayAddress& gateway, proto::RoundRequest request,
                     bool is_maintenance);
  void receive_status_request(const proto::GatewayAddress& gateway,
                              const proto::StatusRequest& request);
  void abandon_transaction(TransactionId id, bool expects_retry);

  void try_admit(Transaction& transaction);
  bool needs_suspected_site(const Transaction& transaction) const;
  void start_round(Transaction& transaction);
  void update_rank(Transaction& transaction);
  bool request_stalled_lock(Transaction& transaction);
  SiteState& enlist_site(Transaction& transaction, SiteId site_id);
  std::optional<Error> enlist_sites(Transaction& transaction);
  void request_locks(Transaction& transaction, const proto::EncodedPart& locks);
  static bool needs_request(const Transaction& transaction, const SiteState& site);
  void send_requests(Transaction& transaction);
  void send_rank_notices(Transaction& transaction);
  void schedule_home_part(Transaction& transaction, Duration longest_round_trip);
  void send_execute(Transaction& transaction, SiteState& site);
  void interrupt_round(Transaction& transaction);
  proto::LeaseRequest& add_lease_request(const Transaction& transaction, const SiteState& site);
  void send_lease_request(const Transaction& transaction, SiteState& site);
  void try_finish_round(Transaction& transaction);
  void try_finish_rounds(const std::vector<TransactionId>& ids);
  bool check_catalog_version(const Transaction& transaction);
  bool check_leases(Transaction& transaction);
  SiteMask get_prepared_sites(const Transaction& transaction) const;
  void propose_commit(Transaction& transaction);
  void describe_locks(Transaction& transaction, proto::RoundReply& reply) const;
  void send_result(Transaction& transaction);

  // intents.cc. The two with a result return false, and do nothing, if they do not apply.
  Duration choose_intent_delay(Duration longest_round_trip) const;
  void log_intent(Transaction& transaction);
  void append_intent(Transaction& transaction, proto::Intent intent);
  void commit_after_intent(Transaction& transaction);
  void withdraw_open_intents();
  bool try_commit_implicitly(Transaction& transaction);
  void log_final_intent(Transaction& transaction);
  bool try_withdraw_intent(Transaction& transaction, std::function<void()> on_witnessed);

  // batches.cc.
  std::optional<TransactionId> allocate_batch_id();
  void start_batches();
  void finish_batch(const Transaction& transaction, const Result<std::string>& result);

  std::optional<Error> find_abort_cause(const Transaction& transaction) const;
  enum class AbortCause { rollback, lock_timeout, local_deadlock, failed_validation, failure };
  void abort_transaction(Transaction& transaction, const proto::Error& error,
                         AbortCause cause = AbortCause::failure,
                         const proto::RoundReply& details = {});
  Backoff draw_backoff(const Transaction& transaction, AbortCause cause);
  void expect_retry(const Transaction& transaction, AbortCause cause);
  void send_abort_reply(const proto::GatewayAddress& gateway, TransactionId id,
                        const proto::Error& error, const proto::RoundReply& details = {});
  void release_sites(const Transaction& transaction, bool is_committed);
  void end_transaction(Transaction& transaction, tuner::AttemptOutcome outcome);

  LeaderContext& context_;
  Participant& home_participant_;
  CommitDelivery& delivery_;
  tuner::Tuner& tuner_;
  GatewaySender send_to_gateway_;

  IdAllocator ids_;
  AssignerClocks assigner_clocks_{context_};
  IdMap<std::unique_ptr<Transaction>> transactions_;
  RetryTracker retries_;
  // By session hash. A retry's operations differ once one of its tables has changed, so retries_
  // does not recognize it beside other schema changes.
  struct AbortedChange {
    Rank rank = lowest_rank;
    TimePoint abort_time;
  };
  absl::btree_map<std::uint64_t, AbortedChange> aborted_changes_;
  BackoffQueue backoff_queue_;
  std::deque<TransactionId> admission_queue_;
  std::vector<TransactionId> postponed_ids_;  // They need a suspected site.
  RemoteAdmission remote_admission_;
  std::optional<TimePoint> stop_deadline_;
  absl::btree_set<std::pair<TimePoint, TransactionId>> deferred_home_parts_;  // By start time.
  std::uint64_t next_serial_ = 1;
  absl::btree_set<std::uint64_t> running_serials_;
  struct GatewayState {
    TimePoint heard_time;
    std::size_t waiting_count = 0;  // As in proto::GatewayRequest.
  };
  absl::btree_map<GatewayKey, GatewayState> gateways_;
  OperationBatcher batcher_;
  absl::btree_map<TransactionId, std::string> batch_queue_names_;
  std::uint64_t next_batch_id_ = 0;
  TimePoint batch_id_expiry_;
  CoordinatorStatistics statistics_;
};

}  // namespace interlock::txn

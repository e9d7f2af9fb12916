#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "kv/round_trips.h"
#include "txn/router/router.h"
#include "txn/speculation/speculation.h"

namespace interlock::txn {

// Runs the rounds of one transaction on current rows: at this node if their results are certain,
// and otherwise under locks at their sites, together with the operations that those have not seen
// yet. One task at a time. Tasks throw Error, after which only abort_attempt() may be called. Their
// arguments outlive them, and they may take the operations out of a round.
class CurrentRounds {
 public:
  // `start_time` may change until the first round.
  CurrentRounds(Router& router, std::uint32_t session_id, const TimePoint& start_time,
                kv::RoundTripCounts& round_trips)
      : router_(router),
        session_id_(session_id),
        start_time_(start_time),
        round_trips_(round_trips) {}

  // Sends a transaction that is one batch, which needs no list and no coroutine. Returns false, and
  // does nothing, if run_round() must report an error instead.
  bool start_only_round(const kv::Round& round,
                        std::function<void(Result<proto::RoundResult>)>& on_result);

  // Call it for each round of the client, wherever that runs.
  void record_client_round(const Fingerprints& fingerprints, bool is_commit) {
    signature_.add_round(fingerprints, is_commit);
  }
  Task<proto::RoundResult> run_round(kv::Round& round, std::span<const Fingerprint> fingerprints);
  // As run_round(), if this node can answer it at once: see kv::Transaction::try_inline_round().
  // answer_inline() requires can_answer_inline().
  bool can_answer_inline(const kv::Round& round) const {
    return first_position_ && speculation_ && !round.commit && !round.is_schema_change;
  }
  proto::RoundResult* answer_inline(kv::Round& round, std::span<const Fingerprint> fingerprints,
                                    TimePoint now);
  // As run_round() for a read, but never commits. Returns nullopt if the read needs a lock and
  // `may_lock` is false, or if a site finds it large or would have to wait.
  Task<std::optional<proto::RoundResult>> run_small_read(kv::Round& round,
                                                         std::span<const Fingerprint> fingerprints,
                                                         bool may_lock);
  void inherit_failures(const ValidationFailures& failures) { failures_ = failures; }
  void forbid_speculation() { failures_.forbid_speculation(); }
  const OperationHashes& get_operation_hashes() const { return signature_.get_operation_hashes(); }
  const ValidationFailures& get_failures() const { return failures_; }

  // These serve a transaction that has only read, and moves to a snapshot. Its reads stay listed,
  // so that a later write can validate them.
  Task<> lock_all_results();
  Task<> release_locks(LogicalTime timestamp);
  void record_snapshot_reads(kv::Round& round, const proto::RoundResult& result,
                             LogicalTime timestamp);
  // Frees the reads that only a write after a snapshot would need.
  void discard_reads();
  void check_reads_can_be_validated() const;

  bool has_locks() const { return attempt_ != nullptr; }
  bool has_unlocked_results() const {
    return find_sites(&OperationList::has_unlocked_results) != 0;
  }
  // True if a coordinator was asked to commit, which includes release_locks().
  bool has_sent_commit() const { return has_sent_commit_; }
  bool has_used_snapshot() const { return has_used_snapshot_; }
  bool has_failed_validation() const { return has_failed_validation_; }
  TransactionId get_id() const { return attempt_ ? attempt_->get_id() : TransactionId{}; }

  // True while the coordinator has a round. Its task then ends by itself, also after
  // cancel_round().
  bool is_round_outstanding() const { return is_round_outstanding_; }
  void cancel_round(bool expects_retry);
  // Makes the parts of the client's round fail with 57014, unless they succeed first.
  void interrupt_round();
  bool take_interruption() { return std::exchange(is_interrupted_, false); }
  void abort_attempt(bool expects_retry);
  // As in kv::Transaction.
  void set_catalog_listener(std::function<void()> listener) {
    catalog_listener_ = std::move(listener);
  }
  void accept_catalog(std::uint64_t version) {
    if (attempt_) attempt_->accept_catalog(version);
  }

 private:
  Speculation& get_speculation();
  SiteMask find_sites(bool (OperationList::*predicate)() const) const {
    return speculation_ ? speculation_->find_sites(predicate) : 0;
  }

  std::optional<kv::RoundTripCause> find_obstacle(const kv::Round& round,
                                                  std::span<const Fingerprint> fingerprints,
                                                  TimePoint now);
  Task<LocalAnswer> try_locally(kv::Round& round, std::span<const Fingerprint> fingerprints,
                                proto::RoundResult& result);
  proto::CatalogStatus get_local_catalog_status(const kv::Round& round,
                                                const proto::RoundResult& result,
                                                bool is_position_new) const;
  Task<LocalAnswer> search_timestamp(kv::Round& round, proto::RoundResult& result);
  Task<LocalAnswer> search_on_worker(kv::Round& round, LocalCopies copies,
                                     proto::RoundResult& result);

  Task<proto::RoundResult> run_under_locks(const kv::Round& round, SiteMask other_sites,
                                           kv::RoundTripCause cause);
  proto::RoundRequest make_request(const kv::Round& round, SiteMask other_sites,
                                   kv::RoundTripCause cause);
  void record_lockers(const kv::Round& round, std::span<const SiteId> sites);
  void record_locked_results(kv::Round& round, const proto::RoundResult& result,
                             kv::RoundTripCause cause);
  Task<> validate_sites(SiteMask sites, kv::RoundTripCause cause);
  Task<> prove_earlier_results(const kv::Round& round, const proto::RoundResult& result);
  void record_failed_validation(SiteId site, const kv::Operation& operation);

  Router& router_;
  const std::uint32_t session_id_;
  const TimePoint& start_time_;
  kv::RoundTripCounts& round_trips_;

  std::shared_ptr<Speculation> speculation_;  // Shared with a worker. Null until it is needed.
  LocalCopies::Position first_position_;      // Null until a round tries to speculate.
  std::uint64_t first_program_hash_ = 0;      // Of that round.
  bool has_changed_schema_ = false;
  bool has_snapshot_reads_ = false;  // They are listed, and have not been sent since.
  bool has_sent_commit_ = false;
  bool has_used_snapshot_ = false;
  bool has_discarded_reads_ = false;
  std::size_t read_byte_count_ = 0;
  ValidationFailures failures_;  // With those of the attempts that it repeats.
  bool has_failed_validation_ = false;

  std::unique_ptr<LockingAttempt> attempt_;     // Null until a round needs the coordinator.
  std::vector<std::shared_ptr<void>> lockers_;  // From StatementHistory::record_locker().
  std::function<void()> catalog_listener_;
  RetrySignature signature_;
  std::uint64_t lock_timeout_us_ = 0;  // Of the client's last round.
  bool has_remote_writes_ = false;
  bool is_round_outstanding_ = false;
  bool is_interruptible_ = false;  // The outstanding round has the client's parts.
  bool is_interrupted_ = false;
};

bool has_part_error(const proto::RoundResult& result);
proto::RoundResult make_part_errors(const kv::Round& round, const Error& error);

}  // namespace interlock::txn

#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "kv/operation_executor.h"
#include "kv/row_store.h"
#include "lock/lock_table.h"
#include "proto/records.pb.h"
#include "proto/site.pb.h"
#include "txn/leader_context.h"
#include "txn/participant/assigner_tracker.h"
#include "txn/participant/branch.h"
#include "txn/participant/committed_rows.h"
#include "txn/participant/duplicate_filter.h"
#include "txn/participant/round_executor.h"

namespace interlock::txn {

// The side of the commit protocol that owns a site's rows and locks: votes, leases, decisions and
// in-doubt transactions. See docs/architecture.md. Not thread-safe. Performs no I/O.
class Participant final : private RoundExecutor::Listener {
 public:
  Participant(LeaderContext& context, const kv::RowReader& store, kv::OperationExecutor& executor);

  // Reinstates the locks of the transactions that earlier leaders prepared.
  void restore_prepared(const std::vector<TransactionId>& ids);

  // Loads what the decisions of `message` will need; see base/prefetch.h.
  void prefetch_decisions(const proto::SiteMessage& message) const;
  // As RowPrefetcher::add_future_part().
  void load_rows(std::string_view encoded_part, TimePoint start_time) {
    rounds_.get_prefetcher().add_future_part(encoded_part, start_time);
  }

  // Call for each message, before its bodies.
  void receive_watermark(SiteId source, Term term, std::uint64_t watermark);
  void receive_execute(proto::Execute request);
  void receive_lease_request(const proto::LeaseRequest& request);
  void receive_timeout_notice(const proto::TimeoutNotice& notice) {
    rounds_.get_waits().receive_timeout_notice(notice);
  }
  void receive_rank_notice(const proto::RankNotice& notice) {
    rounds_.get_waits().receive_rank_notice(notice);
  }
  void receive_decision(const proto::Decision& decision);
  // Aborts the undecided transactions of `home_site` from before `term`, right after a message with
  // all of their commits. That saves the round trip of an inquiry after a failover.
  void abort_earlier_terms(SiteId home_site, Term term);
  // `home_site` may have lost its records from before `term`. Returns false if that was known.
  bool set_recovery_term(SiteId home_site, Term term);
  bool precedes_recovery(TransactionId id) const {
    return get_home_term(id) < recovery_terms_[get_home_site(id)];
  }
  // Returns the decision on a transaction that was prepared here, if it is recent.
  std::optional<proto::Decision> find_decision(TransactionId id) const;

  // Returns the writes of a transaction of this site, which must go into the next record, its
  // commit record. If they are prepared, it appends their decision and returns none.
  // `intent_index` is as in proto::CommitRecord.
  std::string begin_home_commit(TransactionId id, LogicalTime timestamp, LogIndex intent_index);
  // For a transaction of this site whose intent is applied.
  bool allows_provisional_commit(TransactionId id) const;
  // Returns the index that must be final before a client of this site gets the results of `id`.
  LogIndex get_required_index(TransactionId id) const;
  // The row store now holds the writes of the records through `record_number`.
  void on_records_applied(std::uint64_t record_number) {
    rows_.remove_applied_writes(record_number);
  }

  void run_pending_work() { rounds_.run_pending_work(); }
  TimePoint get_next_deadline() const { return rounds_.get_next_deadline(); }
  // Interrupts the operations on worker threads, when the term ends.
  void cancel_operations();
  // Expires leases and inquires about overdue decisions. Call it every sweep_interval.
  void sweep_timeouts();
  // Makes the inquiries about the transactions of `home_site` due.
  void schedule_inquiries(SiteId home_site);

  // Aborts the process if an invariant is broken. Call it between events.
  void check_invariants() const;

  const RoundExecutor& get_round_executor() const { return rounds_; }
  std::size_t get_lock_count() const { return lock_table_.get_total_lock_count(); }
  bool has_branch(TransactionId id) const { return branches_.contains(id); }
  std::vector<TransactionId> get_transaction_ids() const;  // In ascending order.
  std::size_t get_prepared_count() const;
  proto::TextTable get_in_doubt_rows() const;

 private:
  void on_round_finished(Branch& branch) override;
  void on_round_aborted(Branch& branch, const Error& error) override;

  std::optional<std::int64_t> read_counter(std::string_view key, std::uint32_t column);
  void prefetch_commits(std::span<const TransactionId> ids) const;
  void restore_branch(TransactionId id, std::size_t max_lock_count);
  kv::SealedWrites seal_writes(Branch& branch);
  void prepare_branch(Branch& branch);
  void send_round_reply(TransactionId id);
  proto::ExecuteReply& send_abort_reply(TransactionId id, std::uint32_t round_number,
                                        const Error& error);
  void send_abort_to_participants(const Branch& branch);
  void send_lease_reply(const proto::LeaseRequest& request);
  LogicalTime extend_lease(Branch& branch);

  void decide_prepared(Branch& branch, bool is_committed, LogicalTime timestamp,
                       LogIndex intent_index = 0);
  void release_provisionally(Branch& branch, LogIndex intent_index);
  void acknowledge_commit(TransactionId id);
  const std::string& commit_updates(const Branch& branch, const kv::SealedWrites& sealed,
                                    LogicalTime timestamp);
  void end_branch(Branch& branch);

  void downgrade_additive_locks(Branch& branch);
  void expire_lease(Branch& branch);
  void send_inquiry(Branch& branch);

  LeaderContext& context_;
  kv::OperationExecutor& executor_;
  CommittedRows rows_;
  lock::LockTable lock_table_;
  BranchMap branches_;
  ProvisionalWrites provisional_writes_;
  RoundExecutor rounds_;
  AssignerTracker assigners_;
  std::string scratch_row_;
  std::string scratch_updated_row_;
  std::string scratch_batch_;
  // Until the next sweep it takes no reservation, which only costs an exclusive lock.
  std::optional<std::string> oversized_row_key_;
  std::vector<DuplicateFilter> duplicate_filters_;  // By home site.
  std::vector<Term> recovery_terms_;                // By home site.
  struct RecentDecision {
    TransactionId id;
    bool is_committed;
    LogicalTime timestamp;
  };
  std::vector<std::deque<RecentDecision>> recent_decisions_;  // By home site.
};

}  // namespace interlock::txn

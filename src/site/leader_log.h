#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "kv/row_store.h"
#include "raft/replicated_log.h"
#include "site/lineage_guard.h"
#include "site/replica.h"
#include "site/replicated_state.h"
#include "site/standby/log_streamer.h"
#include "site/standby/takeover_candidate.h"
#include "site/tick_schedule.h"
#include "txn/site_log.h"

namespace interlock::site {

// Implements txn::SiteLog for one term. The records of one event-loop turn form one Raft entry,
// unless all belong to cross-site transactions: those wait for the TickSchedule.
class LeaderLog final : public txn::SiteLog {
 public:
  LeaderLog(raft::ReplicatedLog& raft_log, const ReplicatedState& state,
            const kv::RowStore& row_store, const ReplicaEnvironment& environment,
            LineageGuard& lineage_guard, TickSchedule& ticks)
      : raft_log_(raft_log),
        state_(state),
        row_store_(row_store),
        environment_(environment),
        lineage_guard_(lineage_guard),
        ticks_(ticks),
        cluster_version_(state.get_cluster_version()) {}

  void append_record(proto::Record record, std::function<void()> on_applied) override;
  bool needs_witness() const override { return stream_role_ != StreamRole::none; }
  void append_witnessed_record(proto::Record record, std::function<void()> on_witnessed) override;
  LogIndex get_final_index() const override;
  void run_when_final(LogIndex index, std::function<void()> on_final) override;
  LogIndex get_applied_index() const override { return applied_index_; }
  bool has_intent(TransactionId id) const override {
    return state_.get_standby().get_intents().contains(id);
  }
  std::uint64_t get_next_record_number() const override {
    return applied_count_ + apply_callbacks_.size() + 1;
  }
  void append_acknowledgement(TransactionId id) override {
    entry_.add_acknowledged_ids(to_integer(id));
  }
  void confirm_leadership(std::function<void()> on_confirmed) override;
  bool is_overloaded() const override {
    return raft_log_.is_overloaded() || row_store_.is_overloaded();
  }
  bool admit_write(std::size_t byte_count) override {
    return streamer_ == nullptr || streamer_->admit_write(byte_count, unapplied_bytes_);
  }
  std::size_t get_unapplied_bytes() const override { return unapplied_bytes_; }
  ClusterVersion get_cluster_version() const override { return cluster_version_; }
  txn::LogicalTime get_clock_bound() const override;
  bool has_unapplied_commit(LogicalTime timestamp) const override {
    return !unapplied_commits_.empty() && unapplied_commits_.front().second <= timestamp;
  }
  void append_held_timestamp(LogicalTime timestamp) override {
    entry_.add_held_timestamps(timestamp);
  }
  const kv::SealedWrites* find_prepared_writes(TransactionId id) const override {
    return state_.find_prepared_writes(id);
  }
  proto::TransactionStatus get_logged_status(TransactionId id) const override;
  // The log may have lost commit records of the terms before `recovery_term`.
  void set_recovery(Term recovery_term, bool is_resolved) {
    recovery_term_ = recovery_term;
    is_recovery_resolved_ = is_resolved;
  }

  // Call it first. A primary has a `streamer`, which must outlive this log.
  void set_stream(StreamRole role, LogStreamer* streamer) {
    stream_role_ = role;
    streamer_ = streamer;
  }
  // False while another region may be taking the site over.
  bool has_region_lease() const { return streamer_ ? streamer_->has_lease() : !needs_witness(); }
  // These run their callback in this call, if they can. The first waits for the applied entries.
  void run_when_witnessed(std::function<void()> on_witnessed);
  void run_with_region_lease(std::function<void()> on_lease);
  // Call it when the region lease may have been renewed.
  void run_lease_waiters();
  // Tells the replicas which provisional commits have become final. Call it after a receipt.
  void confirm_provisional_commits();
  // Returns the index of the last intent whose commit is applied and may be provisional, or 0.
  LogIndex get_provisional_index() const {
    return applied_intent_index_ > get_final_index() ? applied_intent_index_ : LogIndex();
  }
  // `entries` are those of the record's segment.
  void append_witness_record(proto::Record record, std::string entries,
                             std::function<void()> on_applied);

  // Does nothing unless `version` is newer than the current one. Every node must support it.
  void activate_cluster_version(ClusterVersion version);

  // Returns when to call propose_records(), or TimePoint::max() without unproposed records.
  TimePoint get_proposal_time() const;
  bool has_unapplied_records() const { return !apply_callbacks_.empty(); }
  bool has_unapplied_transaction_records() const;
  // Returns a clock bound that shows how recently this leader was current. It may be unwitnessed.
  LogicalTime get_recent_clock_bound() const;
  // Returns an index that every witness gets. No later applied entry has a vote or a commit.
  LogIndex get_streamed_index() const {
    return std::max(get_witnessed_index(), last_transaction_index_);
  }
  // Returns the index of the last applied entry that may have a vote or a commit.
  LogIndex get_last_transaction_index() const { return last_transaction_index_; }
  // It is at most the applied index.
  LogIndex get_witnessed_index() const {
    return streamer_ != nullptr ? streamer_->get_witnessed_index()
                                : raft_log_.get_status().applied_index;
  }
  // No record that is appended after this call may have a vote or a commit up to
  // `closed_timestamp`.
  void propose_records(LogicalTime closed_timestamp = 0);

  std::uint64_t get_applied_count() const { return applied_count_; }
  // Run the callbacks of an entry's records, and of the requests through `sequence`.
  void complete_entry(LogIndex index, std::size_t record_count);
  void complete_confirmations(std::uint64_t sequence);

 private:
  struct EntrySummary {
    std::size_t byte_count = 0;
    bool has_cross_site_record = false;
    bool has_urgent_record = false;
    bool has_own_record = false;  // One that is no witness record.
    bool has_transaction_record = false;
    LogIndex intent_index = 0;  // The highest of its provisional commits.
  };

  raft::ReplicatedLog& raft_log_;
  const ReplicatedState& state_;
  const kv::RowStore& row_store_;
  const ReplicaEnvironment& environment_;
  LineageGuard& lineage_guard_;
  TickSchedule& ticks_;
  ClusterVersion cluster_version_;
  StreamRole stream_role_ = StreamRole::none;
  LogStreamer* streamer_ = nullptr;
  std::vector<std::function<void()>> lease_waiters_;
  Term recovery_term_;
  bool is_recovery_resolved_ = true;
  proto::EntryPayload entry_;
  EntrySummary entry_summary_;
  std::deque<EntrySummary> unapplied_entries_;  // Those that are proposed.
  std::size_t unapplied_bytes_ = 0;
  std::uint64_t applied_count_ = 0;
  LogIndex applied_index_ = 0;
  LogIndex last_transaction_index_ = raft_log_.get_status().applied_index;
  // The highest of the provisional commits. Those of earlier terms may have any applied index.
  LogIndex proposed_intent_index_ = raft_log_.get_status().applied_index;
  LogIndex applied_intent_index_ = proposed_intent_index_;
  LogIndex confirmed_index_ = 0;  // In the last record of confirm_provisional_commits().
  std::deque<std::function<void()>> apply_callbacks_;  // One for each unapplied record.
  std::deque<std::pair<std::uint64_t, LogicalTime>> unapplied_commits_;  // With record numbers.
  std::deque<std::pair<std::uint64_t, std::function<void()>>> confirmation_callbacks_;
};

}  // namespace interlock::site

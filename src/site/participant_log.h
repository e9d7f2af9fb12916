#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "base/id_map.h"
#include "site/leader_log.h"
#include "txn/participant/participant.h"
#include "txn/site_log.h"

namespace interlock::site {

// The log as the participant sees it on its own thread. It collects requests for the LeaderLog, and
// learns later which records have been applied. Record numbers count only the participant's
// records. Not thread-safe.
class ParticipantLog final : public txn::SiteLog {
 public:
  using SharedWrites = std::shared_ptr<const kv::SealedWrites>;

  // The answers of the LeaderLog when a batch was submitted.
  struct Status {
    ClusterVersion cluster_version = ClusterVersion::v1;
    LogicalTime clock_bound = 0;
    std::size_t unapplied_bytes = 0;
    bool is_overloaded = false;
  };
  struct Requests {
    std::vector<LeaderLog::PendingRecord> records;
    std::vector<std::function<void()>> confirmation_callbacks;
  };

  void set_status(const Status& status) { status_ = status; }
  // Exchanges the requests so far with `requests`, which must be empty.
  void swap_requests(Requests& requests) { std::swap(requests_, requests); }
  void restore_prepare(TransactionId id, SharedWrites writes) { prepares_[id] = std::move(writes); }
  // Appends a commit record, whose `on_applied` runs on the replica thread.
  void append_commit(LeaderLog::PendingRecord commit);
  // Reports the oldest unapplied records to `participant`, one for each element of
  // `applied_writes`. An element is null unless its record is a prepare that its own entry has left
  // undecided.
  void complete_records(std::span<SharedWrites> applied_writes, txn::Participant& participant);

  void append_record(proto::Record record, std::function<void()> on_applied) override;
  std::uint64_t get_next_record_number() const override {
    return applied_count_ + unapplied_records_.size() + 1;
  }
  void confirm_leadership(std::function<void()> on_confirmed) override {
    requests_.confirmation_callbacks.push_back(std::move(on_confirmed));
  }
  bool is_overloaded() const override { return status_.is_overloaded; }
  std::size_t get_unapplied_bytes() const override { return status_.unapplied_bytes; }
  ClusterVersion get_cluster_version() const override { return status_.cluster_version; }
  LogicalTime get_clock_bound() const override { return status_.clock_bound; }
  const kv::SealedWrites* find_prepared_writes(TransactionId id) const override;
  void prefetch_prepare(TransactionId id, int depth) const override;

  // These are for the coordinator and for snapshots. A call aborts the process.
  void append_acknowledgement(TransactionId id) override;
  bool has_unapplied_commit(LogicalTime timestamp) const override;
  void append_held_timestamp(LogicalTime timestamp) override;
  proto::TransactionStatus get_logged_status(TransactionId id) const override;

 private:
  struct UnappliedRecord {
    proto::Record::BodyCase kind;
    TransactionId id{};  // Of a prepare or a decision.
    std::function<void()> on_applied;
  };

  Status status_;
  Requests requests_;
  std::uint64_t applied_count_ = 0;
  std::deque<UnappliedRecord> unapplied_records_;
  IdMap<SharedWrites> prepares_;  // As of applied_count_.
};

}  // namespace interlock::site

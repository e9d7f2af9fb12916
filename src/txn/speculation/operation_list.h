#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "proto/lock_report.pb.h"
#include "txn/speculation/list_replay.h"
#include "txn/speculation/local_copies.h"

namespace interlock::txn {

// A timestamp at which all of a transaction's results might be true.
struct Candidate {
  // True if a lock that was granted by `lock_timestamp`, which may be 0 for none, is held then.
  bool is_locked_since(LogicalTime lock_timestamp) const {
    return lock_timestamp != 0 && lock_timestamp <= timestamp && timestamp <= locked_timestamp;
  }

  LogicalTime timestamp = 0;
  LogicalTime locked_timestamp = 0;  // That of the last RoundReply.
};

// One transaction's operations at one site, in statement order. The leading ones have been *sent*:
// they have run there under locks. The others were answered by the gateway, and travel with the
// next request to the site, which compares their results.
class OperationList {
 public:
  explicit OperationList(SiteId site) : site_(site) {}

  SiteId get_site() const { return site_; }
  std::size_t get_byte_count() const { return byte_count_; }
  std::span<const ListedOperation> get_unsent_operations() const {
    return std::span(operations_).subspan(sent_count_);
  }
  bool has_unsent_operations() const { return sent_count_ < operations_.size(); }
  // `number` is an ExecuteReply.differing_result_number.
  const kv::Operation& get_unsent_operation(std::uint32_t number) const;
  bool has_locks() const { return report_timestamp_ != 0; }
  // True if no lock protects one of the results.
  bool has_unlocked_results() const;
  // True if the site must get the unsent operations before the transaction commits.
  bool needs_request() const;
  // True if an unsent operation failed, which a site cannot compare.
  bool has_unsent_error() const;

  // Appends the operations of `part` that have an outcome in `result`, which it takes from `part`.
  // `prototype` has their flags and their lock_timestamp.
  void append_part(kv::Part& part, const proto::PartResult& result,
                   const ListedOperation& prototype);
  // Every operation has now run at the site.
  void mark_sent(LogicalTime lock_timestamp);
  // `encoded_report` is a proto::LockReport from after the sent operations.
  void set_report(LogicalTime lock_timestamp, const std::string& encoded_report);
  // As append_part(), for the part of the last mark_sent(). Unless `is_needed`, it is dropped at
  // once.
  void append_sent_part(kv::Part& part, const proto::PartResult& result, ListedOperation prototype,
                        bool is_needed);
  // The locks are released, and all results are true at `timestamp`.
  void mark_unsent(LogicalTime timestamp);
  // Frees the sent operations. Their results are then known to be true only under their locks.
  void drop_sent_operations();

  // True if all results are known to be true at `candidate`.
  bool is_proven(const Candidate& candidate) const;
  // False if one of them could not be compared there.
  bool is_provable(const Candidate& candidate) const;
  void mark_proven(LogicalTime timestamp);

  struct Replayed {
    ListReplay* replay = nullptr;  // Null if the list could not be replayed or proven.
    RowSource source;
    const ListedOperation* differing_operation = nullptr;
  };
  // Returns the own writes over `snapshot`, which is at `candidate`, and proves all results there.
  Replayed replay_on_snapshot(const Candidate& candidate, RowSource snapshot, RunContext& context);
  // Returns the own writes over the rows that the site reported as locked, for a part with
  // `rollback_savepoint`.
  Replayed replay_on_locked_rows(const Candidate& candidate, std::uint64_t rollback_savepoint,
                                 RunContext& context);
  LogicalTime get_report_timestamp() const { return report_timestamp_; }

 private:
  bool is_operation_proven(std::size_t index, const Candidate& candidate) const;
  std::size_t count_proven_operations(const Candidate& candidate) const {
    return candidate.timestamp == proven_timestamp_ ? proven_count_ : 0;
  }

  SiteId site_;
  std::vector<ListedOperation> operations_;
  std::size_t sent_count_ = 0;
  std::size_t byte_count_ = 0;
  // That many leading results are true at that timestamp.
  std::size_t proven_count_ = 0;
  LogicalTime proven_timestamp_ = 0;

  // Of the dropped operations.
  TableSet dropped_written_tables_;
  LogicalTime dropped_lock_timestamp_ = 0;

  std::optional<ListReplay> snapshot_replay_;
  LogicalTime replay_timestamp_ = 0;

  proto::LockReport report_;  // Its rows include the writes of the sent operations.
  LogicalTime report_timestamp_ = 0;
  std::uint64_t report_savepoint_ = 0;      // That of the last sent operation.
  std::uint64_t max_statement_number_ = 0;  // Of the sent operations.
  std::optional<ListReplay> report_replay_;
};

}  // namespace interlock::txn

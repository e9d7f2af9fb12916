#pragma once

#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "kv/round.h"
#include "txn/speculation/local_run.h"

namespace interlock::txn {

// An operation whose outcome the SQL layer has been given.
struct ListedOperation {
  kv::Operation operation;
  std::string expected_result;  // See encode_expected_result().
  std::string error_code;       // Empty unless the operation failed.
  // As in its kv::Part. Only a part's first operation has the second.
  std::uint64_t savepoint = 0;
  std::uint64_t rollback_savepoint = 0;
  // If not 0, the transaction's locks keep the outcome true from this timestamp on.
  LogicalTime lock_timestamp = 0;
  bool may_write = false;
  bool has_run_at_site = false;
  bool is_replayable = true;
  bool depends_on_rows = true;  // False for a blind write, and for a canceled operation.
  std::unique_ptr<const proto::LockReport> exact_locks;  // See RunOptions.
};

// The keys of operations' version checks, which stand for the tables that they use.
using TableSet = absl::btree_set<std::string, std::less<>>;
void add_tables(const kv::Operation& operation, TableSet& tables);

// A transaction's own writes at one site, derived by running its operations in order on one source.
// Writes that were computed at another timestamp are never laid over a snapshot: their inputs may
// differ there.
class ListReplay {
 public:
  enum class Verdict { same, different, unknown };

  // Earlier operations, which cannot be run, may have written `unknown_tables`.
  ListReplay(std::size_t next_index, TableSet unknown_tables)
      : next_index_(next_index), unknown_tables_(std::move(unknown_tables)) {}

  // The index in the list of the operation to replay next.
  std::size_t get_next_index() const { return next_index_; }
  // Adds the writes of the next operation. If `must_compare`, tells whether it has its outcome at
  // the timestamp of `source`.
  Verdict replay_operation(const ListedOperation& listed, bool must_compare,
                           const RowSource& source, RunContext& context);

  // Runs the operations of a new part. Returns why they must run at their site, if they must.
  // Either way, keep_part() or discard_part() follows.
  std::optional<kv::RoundTripCause> run_part(const kv::Part& part, const RowSource& source,
                                             RunContext& context, proto::PartResult& result);
  // Returns whether the part, which now follows in the list, has written anything.
  bool keep_part(const kv::Part& part);
  // The part's rollback remains, as it will when the part has run at its site.
  void discard_part() { writes_.undo_changes(part_mark_); }

 private:
  void apply_savepoints(std::uint64_t rollback_savepoint, std::uint64_t savepoint);
  bool uses_unknown_table(const kv::OperationView& operation) const;

  std::size_t next_index_;
  OwnWrites writes_;
  TableSet unknown_tables_;
  // As in UndoLog: each savepoint in ascending order, and the mark before its first operation.
  std::vector<std::pair<std::uint64_t, std::size_t>> savepoint_marks_;
  std::size_t part_mark_ = 0;
};

}  // namespace interlock::txn

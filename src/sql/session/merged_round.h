#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "kv/transaction_service.h"
#include "proto/operation.pb.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

// Groups the operations of consecutive statements by site, and splits the round's result by
// statement again.
class MergedRound {
 public:
  // The operations of one statement, counted in the order in which they were added.
  struct Range {
    std::size_t begin = 0;
    std::size_t end = 0;
  };

  bool is_empty() const { return positions_.empty(); }
  Range add_operations(std::span<SiteOperation> operations);  // Moves from them.
  // Sets kv::Part::write_statement_numbers for the operations of `range`.
  void mark_write_statement(Range range);
  // True if a read may stop early, and so need another round.
  bool is_paged() const { return is_paged_; }
  void disable_paging();
  bool samples_clock() const { return samples_clock_; }  // One of its operations does.
  kv::Round& get_round() { return round_; }
  kv::Round take_round() { return std::move(round_); }
  void clear();  // Keeps the memory of the parts.
  // Returns the sum of the row counts of `range`, without its last `ignored_count` operations, or
  // nullopt if one has failed.
  std::optional<std::uint64_t> count_rows(Range range, std::size_t ignored_count,
                                          const proto::RoundResult& result) const;
  // Moves the data of the operation at `index`, which has succeeded, out of `result`.
  std::string take_data(std::size_t index, proto::RoundResult& result) const;

  // Moves the results of `range` out of `result`, or returns the first error among them. Every
  // earlier range must have succeeded.
  Result<OperationResults> take_results(Range range, proto::RoundResult& result) const;

 private:
  struct Position {
    int part_index;
    int operation_index;
  };

  kv::Round round_;
  absl::InlinedVector<Position, 12> positions_;
  bool is_paged_ = false;
  bool samples_clock_ = false;
  std::uint32_t write_statement_count_ = 0;
};

// Runs `round` as the whole of `transaction`, and commits it. A schema change commits in a further
// round: statements wait for a prepared one, so no site may prepare while another waits for a lock.
// That round has no catalog_version and no rollbacks, so a session's attempt must not use this.
void send_round(kv::Transaction& transaction, kv::Round round,
                std::function<void(Result<proto::RoundResult>)> on_result);

}  // namespace interlock::sql

#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/error.h"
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
  Range add_operations(SiteOperations operations);
  // Sets proto::Part::write_statement_numbers for the operations of `range`.
  void mark_write_statement(Range range);
  // True if a read may stop early, and so need another round.
  bool is_paged() const { return is_paged_; }
  void disable_paging();
  proto::Round take_round() { return std::move(round_); }

  // Moves the results of `range` out of `result`, or returns the first error among them. Every
  // earlier range must have succeeded.
  Result<OperationResults> take_results(Range range, proto::RoundResult& result) const;

 private:
  struct Position {
    int part_index;
    int operation_index;
  };

  proto::Round round_;
  std::vector<Position> positions_;
  bool is_paged_ = false;
  std::uint32_t write_statement_count_ = 0;
};

}  // namespace interlock::sql

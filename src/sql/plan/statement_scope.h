#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/logical/logical_plan.h"

namespace interlock::sql {

// A statement whose end (write_completion.h) cannot directly follow one write.
struct StatementScope {
  // Returns the indexes in which another write looks for the rows of `write` (written_keys.h).
  std::vector<std::uint32_t> list_recorded_indexes(const LogicalNode& write) const;
  // Returns the other writes of the table of `write`.
  std::vector<const LogicalNode*> list_other_writes(const LogicalNode& write) const;

  std::vector<const LogicalNode*> writes;
  // If not null, the main query, whose rows must be computed before the end. They also precede the
  // WITH queries that nothing reads.
  const LogicalNode* materialized_query = nullptr;
  bool has_routine_write = false;  // A routine may write between one of its writes and the end.
  bool has_row_by_row_write = false;
};

// Returns nullopt if `statement` has no write, or can end as soon as its only write is queued.
std::optional<StatementScope> find_statement_scope(const LogicalPlan& plan,
                                                   const LogicalNode& statement);

}  // namespace interlock::sql

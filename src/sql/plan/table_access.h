#pragma once

#include <span>

#include "sql/bind/bound_statement.h"
#include "sql/plan/access_path.h"
#include "sql/plan/plan_node.h"

namespace interlock::sql {

// Runs a select, an update or a delete at the sites of an access path, in one round. Returns the
// rows of all those sites, in site order.
class TableAccess final : public PlanNode {
 public:
  // `definition` lacks only what `path` provides. Each site returns at most the rows that `limit`
  // keeps or skips.
  TableAccess(AccessPath path, ProgramDefinition definition, RowLimit limit = {});

  Task<StatementResult> run(Execution execution, Continuation continuation) const override;
  SiteOperations build_single_round(const Execution& execution) const override;
  // Reads the rows that match any of `outer_rows`, which must outlive the task.
  Task<StatementResult> run_lookup(Execution execution, std::span<const Row> outer_rows,
                                   Continuation continuation) const;

 private:
  SiteOperations build_operations(const Execution& execution,
                                  std::span<const Row> outer_rows) const;

  AccessPath path_;
  Program program_;
  RowLimit limit_;
};

// Returns the rows and the sum of the row counts of `results`.
StatementResult combine_results(const OperationResults& results);

}  // namespace interlock::sql

#include "sql/rewrite/rewrite.h"

#include "sql/rewrite/inlining.h"
#include "sql/rewrite/pushdown.h"
#include "sql/rewrite/statement_visibility.h"

namespace interlock::sql {

void rewrite_plan(LogicalPlan& plan) {
  infer_volatility(plan);
  inline_routines(plan);
  inline_common_tables(plan);
  push_conditions_and_limits(plan);
  hoist_reads_before_writes(plan);
}

}  // namespace interlock::sql

#include "sql/plan/planner.h"

#include "sql/plan/insert_planner.h"
#include "sql/plan/modification_planner.h"
#include "sql/plan/routine_planner.h"
#include "sql/plan/row_sources.h"
#include "sql/plan/select_planner.h"
#include "sql/plan/subquery_planner.h"

namespace interlock::sql {
namespace {

struct BodyPlanner {
  PlanPointer operator()(BoundSelect& select) const {
    return plan_select(std::move(select), column_count);
  }
  PlanPointer operator()(BoundValues& values) const { return plan_values(std::move(values)); }
  PlanPointer operator()(BoundArrayElements& elements) const {
    return plan_array_elements(std::move(elements));
  }
  PlanPointer operator()(BoundInsert& insert) const { return plan_insert(std::move(insert)); }
  PlanPointer operator()(BoundModification& write) const {
    return plan_modification(std::move(write));
  }
  PlanPointer operator()(BoundSessionCall& call) const {
    return plan_session_call(std::move(call));
  }
  PlanPointer operator()(BoundRoutineCall& call) const {
    return plan_routine_call(std::move(call));
  }

  std::size_t column_count;
};

}  // namespace

PlanPointer plan_statement(BoundStatement statement) {
  if (!statement.subqueries.empty()) return plan_with_subqueries(std::move(statement));
  return std::visit(BodyPlanner{statement.columns.size()}, statement.body);
}

}  // namespace interlock::sql

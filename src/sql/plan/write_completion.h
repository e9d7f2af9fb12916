#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "sql/execute/changed_rows.h"
#include "sql/operators/operator.h"
#include "sql/plan/foreign_key_plan.h"
#include "sql/plan/global_key_plan.h"
#include "sql/plan/shadow_plan.h"
#include "sql/plan/written_keys.h"

namespace interlock::sql {

// What a statement does about the rows that it has changed (sql/execute/changed_rows.h), in the
// order of PostgreSQL:
//
// 1. After each write it inserts moved rows at their new sites and writes the entries of global
// keys.
//    So whatever runs next finds every row.
// 2. At its end it runs the actions of foreign keys, whose changes it completes in turn, checks the
//    foreign keys, and fires its AFTER triggers.
//
// A statement includes its WITH queries. Each statement of a routine has its own end. The class is
// immutable once the plan is compiled.
class WriteCompletion {
 public:
  struct TablePlan {
    std::shared_ptr<const Table> table;
    std::vector<const ForeignKeyPlan*> own_keys;
    std::vector<const ForeignKeyPlan*> referencing_keys;
    // The ids of the tables in which one key's ON DELETE SET DEFAULT can cause a conflict that
    // another key's action removes. As in PostgreSQL, each deleted row runs both before the next.
    std::set<std::uint64_t> row_ordered_children;
    // Each of `referencing_keys` that has a check, with each later one of its child that has an
    // action. See ActionPreconditions.
    std::vector<std::pair<const ForeignKeyPlan*, const ForeignKeyPlan*>> ordered_keys;
    std::list<GlobalKeyPlan> global_keys;
    std::optional<ShadowPlan> shadow;
    std::optional<Program> insert_program;  // For the rows that move.
  };

  // Prepares for the changes of `table`. Without `may_remove_keys`, they are only insertions.
  const TablePlan& add_table(const LogicalPlan& logical, const std::shared_ptr<const Table>& table,
                             bool may_remove_keys);

  const TablePlan& get_table_plan(std::uint64_t table_id) const { return tables_.at(table_id); }

 private:
  std::map<std::uint64_t, TablePlan> tables_;
  std::map<std::uint64_t, ForeignKeyPlan> foreign_keys_;
};

// Completes a plain insert of `row` without an Execution, by appending to its `operations`. No
// foreign key of the table may be deferrable. Throws Error.
void complete_counted_insert(const WriteCompletion::TablePlan& plan, const Row& row,
                             Environment& environment, SiteId home_site, const SiteReader& sites,
                             SiteOperations& operations);

// Does step 1 for Execution::changed_rows, without waiting for the operations that it queues.
// `awaits_reports` is true if a queued operation may report more changes. Throws Error.
void complete_write(Execution& execution, bool awaits_reports);

// Returns those of the innermost statement that has a completion.
WrittenKeys& get_written_keys(const Execution& execution);

// The inputs of the next two functions must queue all of their writes when they start.

// Calls complete_write() once `write` has started.
OperatorPointer add_write_completion(OperatorPointer write, bool awaits_reports);
// Does step 2 once `statement` has started. It does not wait for its last operations.
// `has_routine_write` is true if a routine may write between one of its writes and that step.
OperatorPointer add_statement_completion(OperatorPointer statement,
                                         std::shared_ptr<const WriteCompletion> completion,
                                         bool has_routine_write = false);

struct CompiledTrigger : logical::TriggerCall {
  OperatorPointer call;
};

// Runs a logical::Triggers. It keeps `columns` of each row that `write` produces for step 2.
OperatorPointer add_trigger_calls(OperatorPointer write, ColumnIds columns,
                                  std::vector<CompiledTrigger> triggers);

}  // namespace interlock::sql

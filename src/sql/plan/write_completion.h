#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/execute/changed_rows.h"
#include "sql/operators/operator.h"
#include "sql/plan/foreign_key_plan.h"
#include "sql/plan/global_key_plan.h"

namespace interlock::sql {

// What a statement does about the rows that it has changed (sql/execute/changed_rows.h), in two
// steps. *Publishing* inserts moved rows at their new sites and writes the entries of global keys,
// and precedes whatever must see the rows. At the end of the statement it runs the actions of
// foreign keys, whose changes it completes in turn, and then checks the foreign keys. Immutable
// once the plan is compiled.
class WriteCompletion {
 public:
  struct TablePlan {
    std::shared_ptr<const Table> table;
    std::vector<const ForeignKeyPlan*> own_keys;
    std::vector<const ForeignKeyPlan*> referencing_keys;
    std::list<GlobalKeyPlan> global_keys;
    const WriteCompletion* completion = nullptr;
    std::optional<Program> insert_program;  // For the rows that move.
  };

  // Prepares for the changes of `table`. Without `may_remove_keys`, they are only insertions.
  const TablePlan& add_table(const Catalog& catalog, const std::shared_ptr<const Table>& table,
                             bool may_remove_keys);

  // These do not wait for their last operations, and throw Error.

  // Moves Execution::changed_rows to the end of Execution::unchecked_rows.
  void publish_changes(Execution& execution) const;
  // Consumes Execution::changed_rows, and Execution::unchecked_rows from `offset`.
  void complete_statement(Execution& execution, std::size_t offset) const;

 private:
  void visit_changes(Execution& execution, std::string_view changes,
                     absl::FunctionRef<void(const TablePlan&, const ChangedRow&)> visitor) const;

  std::map<std::uint64_t, TablePlan> tables_;
  std::map<std::uint64_t, ForeignKeyPlan> foreign_keys_;
};

// Completes a plain insert of `row` without an Execution, by appending to its `operations`. No
// foreign key of the table may be deferrable. Throws Error.
void complete_counted_insert(const WriteCompletion::TablePlan& plan, const Row& row,
                             Environment& environment, SiteId home_site, const SiteMap& sites,
                             SiteOperations& operations);

// For INSERT ... ON CONFLICT on the index at `arbiter_position`, or on any. A site sees only
// conflicts with its own rows, so a row must be proposed to the site that has its global key.
// Returns that site, or else its own, for each of the leading `rows`. It ends before a row whose
// site depends on whether an earlier one is inserted. Throws Error.
std::vector<SiteId> find_conflict_sites(Execution& execution,
                                        const WriteCompletion::TablePlan& plan,
                                        std::optional<std::uint32_t> arbiter_position,
                                        std::span<const Row> rows);

enum class CompletionPoint {
  later,             // The input is a write in a WITH query.
  later_with_moves,  // As `later`, but it may move rows, which the next write must find.
  after_input,       // The input is the statement's last write.
  before_input,      // The input is the query that follows the statement's writes.
};

// Selects the changes that one statement completes.
struct CompletionScope {
  void complete_statement(Execution& execution) const;

  std::shared_ptr<const WriteCompletion> completion;
  // In a routine, this column has the size of its callers' part of Execution::unchecked_rows.
  std::optional<ColumnId> outer_changes_column;
};

// Before `call` starts, publishes the changes of its callers, so that it sees them. Its own
// statements, which have `scope`, then neither check them nor lose them in a rollback.
OperatorPointer add_routine_entry(OperatorPointer call, CompletionScope scope);

// `awaits_reports` is true if `input` is a write whose sites report its changes.
OperatorPointer add_completion(OperatorPointer input, CompletionScope scope, CompletionPoint point,
                               bool awaits_reports);

// For `input`, a join that writes one row at a time (rewrite/row_by_row_writes.h). Unless `point`
// is `later`, it completes the statement after the last row. Unless `upsert_key` is empty, it
// throws Error if two written rows are equal in those columns.
OperatorPointer add_row_by_row_checks(OperatorPointer input, CompletionScope scope,
                                      CompletionPoint point, ColumnIds upsert_key);

}  // namespace interlock::sql

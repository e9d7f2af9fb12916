#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "sql/execute/changed_rows.h"
#include "sql/operators/operator.h"
#include "sql/plan/foreign_key_plan.h"
#include "sql/plan/global_key_plan.h"

namespace interlock::sql {

// What a statement does at its end about the rows that it has changed (sql/execute/changed_rows.h):
// it inserts moved rows at their new sites, writes the entries of global keys, runs the actions of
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

  // Consumes Execution::changed_rows. It does not wait for its last operations. Throws Error.
  void complete_statement(Execution& execution) const;

 private:
  std::map<std::uint64_t, TablePlan> tables_;
  std::map<std::uint64_t, ForeignKeyPlan> foreign_keys_;
};

// Completes a plain insert of `row` without an Execution, by appending to its `operations`. No
// foreign key of the table may be deferrable. Throws Error.
void complete_counted_insert(const WriteCompletion::TablePlan& plan, const Row& row,
                             Environment& environment, SiteId home_site, SiteId site_count,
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
  later,         // The input is a write in a WITH query.
  after_input,   // The input is the statement's last write.
  before_input,  // The input is the query that follows the statement's writes.
};

// `awaits_reports` is true if `input` is a write whose sites report its changes.
OperatorPointer add_completion(OperatorPointer input,
                               std::shared_ptr<const WriteCompletion> completion,
                               CompletionPoint point, bool awaits_reports);

}  // namespace interlock::sql

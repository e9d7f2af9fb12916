#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/execute/access_path.h"
#include "sql/execute/fragment.h"
#include "sql/execute/program.h"
#include "sql/operators/join.h"
#include "sql/plan/statement_context.h"

// The operators that send a program or a fragment to sites, and return the rows of its results.
namespace interlock::sql {

// An operator that needs no state while its round runs. See Statement::build_single_round().
class SingleRoundOperator {
 public:
  virtual ~SingleRoundOperator() = default;

  // Adds all of its operations to the empty `operations`, or none if it needs an Execution.
  // `context` has only the client's parameters. Throws Error.
  virtual void build_operations(const EvaluationContext& context, SiteId home_site,
                                const SiteReader& site_reader,
                                SiteOperations& operations) const = 0;
  // Returns the columns of the row in the data of its first operation, or null if it may have more
  // than one row.
  virtual const ColumnIds* get_row_columns() const = 0;
};

// As SingleRoundOperator, for a query with a LIMIT whose rows one site may compute alone.
class BoundedQuery {
 public:
  // A site returns fewer rows than this in one page, so that COMMIT can join its round.
  static constexpr std::uint64_t min_paged_row_count = 1000;

  // `fragment` returns the query's columns. The other arguments are as for make_fragment_read().
  BoundedQuery(const Fragment& fragment, AccessPath path, std::vector<Expression> required_sites)
      : program_(fragment), path_(std::move(path)), required_sites_(std::move(required_sites)) {}

  void build_operations(const EvaluationContext& context, std::uint64_t limit, SiteId home_site,
                        const SiteReader& site_reader, SiteOperations& operations) const;

 private:
  FragmentProgram program_;
  AccessPath path_;
  std::vector<Expression> required_sites_;
};

struct SiteReadPlan {
  AccessPath path;
  ColumnIds columns;  // The values of a result row go there.
  std::optional<ColumnId> row_bound;
  bool may_stop_early = false;
  bool allows_paging = false;
  // If not empty, each site returns its rows in this order, and so does the operator.
  std::vector<SortKey> merge_keys;
  std::shared_ptr<const KeyLookup> lookup;
  std::optional<std::uint32_t> statement_index;  // As in logical::Scan.
  // Its rows are exactly the statement's result, so they need not be decoded.
  bool is_result = false;
};

// Runs a select, an update or a delete of one table. `definition` lacks what `plan.path` provides.
// A write without outputs returns an empty row for each row that it wrote.
OperatorPointer make_program_read(SiteReadPlan plan, ProgramDefinition definition);

// Runs `fragment`, whose first scan `plan.path` describes, if each of `required_sites` is the only
// site of that scan. Otherwise it runs `alternative`. `add_last_step` completes the fragment's
// rows. The path has all of the scan's conditions if `knows_spans`.
OperatorPointer make_fragment_read(
    SiteReadPlan plan, const Fragment& fragment, bool knows_spans,
    std::vector<Expression> required_sites,
    absl::FunctionRef<OperatorPointer(OperatorPointer)> add_last_step, OperatorPointer alternative);

// Sets `columns` from the start of `data`, the rows of a result, and removes that row.
void consume_result_row(Frame& frame, const ColumnIds& columns, std::string_view& data);

}  // namespace interlock::sql

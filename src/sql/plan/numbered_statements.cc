#include "sql/plan/numbered_statements.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "sql/parse/nodes.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

Task<std::uint64_t> allocate_number(StatementContext& context, bool is_cursor) {
  co_return context.allocate_statement_number(is_cursor);
}

// After an error the statement does not end, which only makes the sites keep more states.
class NumberedStatement final : public UnaryOperator {
 public:
  NumberedStatement(OperatorPointer statement, std::uint32_t index)
      : UnaryOperator(std::move(statement), Continuation::cannot_fail), index_(index) {}

  void discard_rows(Frame& frame) const override {
    input_->discard_rows(frame);
    Execution::from(frame).numbered_statements.end_statement(index_);
  }

 private:
  Continuation start_inputs(Frame& frame) const override {
    Execution& execution = Execution::from(frame);
    execution.numbered_statements.begin_statement(execution, index_);
    return input_->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const bool needs_rows = input_->run(frame, consumer);
    Execution::from(frame).numbered_statements.end_statement(index_);
    return needs_rows;
  }

  std::uint32_t index_;
};

}  // namespace

void NumberedStatements::begin_statement(Execution& execution, std::uint32_t index) {
  const auto number = execution.get_from_context<std::uint64_t>(
      [&](StatementContext& context) { return allocate_number(context, is_cursor_); });
  statements_.resize(std::max<std::size_t>(statements_.size(), index + 1));
  statements_[index] = {number, execution.get_write_count(), !is_cursor_};
}

void NumberedStatements::begin_cursor(Execution& execution) {
  is_cursor_ = true;
  begin_statement(execution, 0);
}

void NumberedStatements::visit_entries(absl::FunctionRef<void(const Entry&)> visitor) const {
  std::ranges::for_each(statements_, visitor);
  for (const std::vector<Entry>* entries : other_entries_) std::ranges::for_each(*entries, visitor);
}

bool NumberedStatements::has_reader() const {
  bool is_found = false;
  visit_entries([&](const Entry& statement) { is_found |= statement.may_read; });
  return is_found;
}

void NumberedStatements::annotate_writes(SiteOperations& operations) const {
  if (statements_.empty() && other_entries_.empty()) return;
  std::uint64_t last_number = 0;
  std::uint64_t min_number = UINT64_MAX;
  std::uint64_t max_number = 0;
  visit_entries([&](const Entry& statement) {
    last_number = std::max(last_number, statement.number);
    if (!statement.may_read) return;
    min_number = std::min(min_number, statement.number);
    max_number = std::max(max_number, statement.number);
  });
  if (last_number == 0) return;
  min_number = std::min(min_number, last_number + 1);
  for (SiteOperation& added : operations) {
    added.operation.statement_number = max_number;
    added.operation.min_read_statement_number = min_number;
  }
}

std::uint64_t NumberedStatements::get_read_number(const Execution& execution,
                                                  std::optional<std::uint32_t> index) const {
  if (!index || *index >= statements_.size()) return 0;
  const Entry& statement = statements_[*index];
  if (execution.cluster_version >= ClusterVersion::v5 || statement.number == 0 ||
      execution.is_dry_run) {
    return statement.number;
  }
  refuse_if(statement.initial_write_count != execution.get_write_count(),
            "until every node is upgraded, a read after a write of the same statement, or of a "
            "cursor's transaction,");
  return 0;
}

OperatorPointer add_statement_number(OperatorPointer statement, std::uint32_t index) {
  return std::make_unique<NumberedStatement>(std::move(statement), index);
}

}  // namespace interlock::sql

#include "sql/plan/remote_claim.h"

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "sql/execute/program.h"
#include "sql/execute/row_codec.h"
#include "sql/expression/expression_builder.h"
#include "sql/plan/execution.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

constexpr std::int64_t max_claim_count_per_round = 4096;

Program make_claim_program(const logical::Scan& scan) {
  ProgramDefinition definition{.is_for_update = scan.is_for_update,
                               .is_for_share = scan.is_for_share,
                               .lock_wait = LockWait::skip};
  for (const Column& column : scan.table->columns) {
    definition.outputs.push_back(make_column(definition.outputs.size(), column.type));
  }
  return {scan.table, std::move(definition)};
}

class RemoteClaim final : public UnaryOperator {
 public:
  RemoteClaim(OperatorPointer input, const logical::Scan& scan, ColumnIds columns,
              std::optional<ColumnId> row_bound, bool is_limited)
      : UnaryOperator(std::move(input), Continuation::more_rounds),
        program_(make_claim_program(scan)),
        first_column_(scan.first_column),
        statement_index_(scan.statement_index),
        columns_(std::move(columns)),
        row_bound_(row_bound),
        is_limited_(is_limited) {}

 private:
  struct Candidate {
    RequestPointer claim;
    std::string peeked_row;  // As the claim returns it if it is unchanged.
    std::string input_row;
  };

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    Execution& execution = Execution::from(frame);
    // A claim takes a lock and has no ReadMemo entry, so each probe would submit it again.
    if (execution.is_probing) throw ProbeInterruption();
    std::int64_t missing_count = is_limited_ ? 1 : INT64_MAX;
    if (row_bound_) {
      const Value& bound = frame.values[*row_bound_];
      missing_count = bound.is_null() ? INT64_MAX : bound.get_integer();
    }
    std::vector<Candidate> candidates;
    // It ends with the last candidate's columns loaded, as the input left them.
    const auto produce_claimed_rows = [&] {
      return std::ranges::all_of(std::exchange(candidates, {}), [&](const Candidate& candidate) {
        const bool is_claimed =
            execution.wait_for(*candidate.claim).front().data() == candidate.peeked_row;
        frame.load_columns(columns_, candidate.input_row);
        missing_count -= static_cast<int>(is_claimed);
        return !(is_claimed || execution.is_dry_run) || consumer();
      });
    };
    const auto add_candidate = [&] {
      candidates.push_back(submit_claim(execution));
      return std::ssize(candidates) < std::min(missing_count, max_claim_count_per_round) ||
             produce_claimed_rows();
    };
    return input_->run(frame, add_candidate) && produce_claimed_rows();
  }

  Candidate submit_claim(Execution& execution) const {
    const Table& table = program_.get_table();
    const auto row = std::span(execution.values).subspan(first_column_, table.columns.size());
    SiteOperations operations(1);
    SiteId& site = operations.front().site = table.get_only_site(execution.home_site);
    KeySpan span;
    // A key is NULL only in the dry run of EXPLAIN.
    const bool has_key = encode_key(table.get_primary_key(), row, span.begin);
    if (site == 0) {
      const Value& site_value = row[table.get_primary_key().columns.front()];
      site = has_key ? static_cast<SiteId>(site_value.get_integer()) : execution.home_site;
    }
    program_.build_operation({.spans = {&span, 1}}, execution.get_context().environment,
                             operations.front().operation);
    operations.front().operation.set_read_statement_number(
        execution.numbered_statements.get_read_number(execution, statement_index_));
    std::optional<PlanTrace::Step> step;
    if (execution.trace) {
      step = describe_program(program_);
      step->owner = this;
      step->add_spans(site, {&span, 1});
    }
    Candidate candidate{execution.submit(std::move(operations), std::move(step))};
    append_row(candidate.peeked_row, row);
    execution.save_columns(columns_, candidate.input_row);
    return candidate;
  }

  Program program_;
  ColumnId first_column_;
  std::optional<std::uint32_t> statement_index_;
  ColumnIds columns_;
  std::optional<ColumnId> row_bound_;
  bool is_limited_;
};

}  // namespace

OperatorPointer make_remote_claim(OperatorPointer input, const logical::Scan& scan,
                                  ColumnIds columns, std::optional<ColumnId> row_bound,
                                  bool is_limited) {
  return std::make_unique<RemoteClaim>(std::move(input), scan, std::move(columns), row_bound,
                                       is_limited);
}

}  // namespace interlock::sql

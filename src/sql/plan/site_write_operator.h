#pragma once

#include "sql/plan/execution.h"
#include "sql/plan/site_read.h"
#include "sql/plan/site_write.h"

// The base classes of the operators of site_write.h.
namespace interlock::sql {

inline std::uint32_t get_site_column(const Table& table) {
  return table.get_primary_key().columns.front();
}

class SiteWrite : public Operator {
 public:
  void discard_rows(Frame& frame) const final {
    if (mode_ == logical::WriteMode::streaming) Operator::discard_rows(frame);
  }

 protected:
  struct Submission {
    RequestPointer request;
    // If not empty, the operation of each row, in the order in which the rows should be returned.
    std::vector<std::uint32_t> row_operations;
    std::string input_row;
  };
  using Submissions = std::vector<Submission>;

  using RowCallback = absl::FunctionRef<void()>;

  SiteWrite(ColumnIds columns, ColumnIds input_columns,
            logical::WriteMode mode = logical::WriteMode::batch)
      : columns_(std::move(columns)), input_columns_(std::move(input_columns)), mode_(mode) {}

  // Except in logical::WriteMode::batch, it calls `end_row` after it has submitted each row.
  virtual void submit_writes(Execution& execution, Submissions& submissions,
                             RowCallback end_row) const = 0;

  const ColumnIds columns_;
  const ColumnIds input_columns_;
  const logical::WriteMode mode_;

 private:
  Continuation start_inputs(Frame& frame) const final {
    if (mode_ == logical::WriteMode::streaming) return Continuation::more_rounds;
    Submissions submissions;
    submit_writes(Execution::from(frame), submissions, [] {});
    if (submissions.empty()) Execution::from(frame).mark_empty_write();
    Execution::from(frame).forget_reads();
    frame.get_state<Submissions>(this) = std::move(submissions);
    return Continuation::cannot_fail;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const final {
    Submissions submissions = std::exchange(frame.get_state<Submissions>(this), {});
    if (mode_ != logical::WriteMode::streaming)
      return produce_submissions(frame, submissions, consumer);
    bool needs_rows = true;
    submit_writes(Execution::from(frame), submissions, [&] {
      std::string input_values;  // An UPDATE returns its rows in the columns of its input.
      frame.save_columns(columns_, input_values);
      needs_rows = needs_rows && produce_submissions(frame, submissions, consumer);
      frame.load_columns(columns_, input_values);
      submissions.clear();
    });
    return needs_rows;
  }

  bool produce_submissions(Frame& frame, const Submissions& submissions,
                           RowConsumer consumer) const {
    return std::ranges::all_of(submissions, [&](const Submission& submission) {
      const OperationResults& results = Execution::from(frame).wait_for(*submission.request);
      frame.load_columns(input_columns_, submission.input_row);
      return produce_results(frame, results, submission.row_operations, consumer);
    });
  }

  bool produce_results(Frame& frame, const OperationResults& results,
                       std::span<const std::uint32_t> row_operations, RowConsumer consumer) const {
    absl::InlinedVector<std::string_view, 8> unread;
    std::uint64_t row_count = 0;
    for (const proto::OperationResult& result : results) {
      unread.push_back(result.data());
      row_count += result.row_count();
    }
    const auto produce_row = [&](std::size_t operation) {
      consume_result_row(frame, columns_, unread[operation]);
      return consumer();
    };
    if (row_count == row_operations.size()) return std::ranges::all_of(row_operations, produce_row);
    for (std::size_t operation = 0; operation < results.size(); ++operation) {
      for (std::uint64_t count = results[operation].row_count(); count > 0; --count) {
        if (!produce_row(operation)) return false;
      }
    }
    return true;
  }
};

class ProgramWrite : public SiteWrite {
 protected:
  ProgramWrite(Program program, ColumnIds columns, ColumnIds input_columns = {},
               logical::WriteMode mode = logical::WriteMode::batch)
      : SiteWrite(std::move(columns), std::move(input_columns), mode),
        program_(std::move(program)),
        table_(program_.get_table()),
        reporter_(table_, program_.get_definition()) {}

  // Lets whatever runs next see the rows that are submitted so far.
  void complete_rows(Execution& execution) const {
    execution.forget_reads();
    if (reporter_.is_needed()) complete_write(execution, reporter_.runs_at_site());
  }

  void add_operation(const EvaluationContext& context, SiteId site, Arguments arguments,
                     SiteOperations& operations) const {
    arguments.parameters = context.parameters;
    operations.push_back({site});
    program_.build_operation(arguments, context.environment, operations.back().operation);
  }

  std::optional<PlanTrace::Step> begin_step(const Execution& execution) const {
    if (!execution.trace) return std::nullopt;
    PlanTrace::Step step = describe_program(program_);
    step.owner = this;
    step.fixed_site = table_.get_only_site(execution.home_site);
    return step;
  }

  const Program program_;
  const Table& table_;
  const ChangeReporter reporter_;
};

}  // namespace interlock::sql

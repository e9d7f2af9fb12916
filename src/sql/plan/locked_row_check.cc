#include "sql/plan/locked_row_check.h"

#include "sql/execute/row_codec.h"
#include "sql/expression/expression_builder.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/spool.h"
#include "sql/plan/site_write.h"

namespace interlock::sql {
namespace {

class UnchangedRowFilter final : public UnaryOperator {
 public:
  UnchangedRowFilter(OperatorPointer input, std::function<bool(Frame&)> is_unchanged)
      : UnaryOperator(std::move(input), Continuation::more_rounds),
        is_unchanged_(std::move(is_unchanged)) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return input_->run(frame, [&] { return !is_unchanged_(frame) || consumer(); });
  }

  std::function<bool(Frame&)> is_unchanged_;
};

// Returns the rows within the bound that no run since forget_rows() has returned.
class UnseenRows final : public UnaryOperator {
 public:
  UnseenRows(OperatorPointer input, ColumnIds columns, ColumnId bound_column)
      : UnaryOperator(std::move(input), Continuation::cannot_fail),
        columns_(std::move(columns)),
        bound_column_(bound_column) {}

  void forget_rows(Frame& frame) const {
    get_state(frame).rows.clear();
    get_state(frame).seen_counts.clear();
  }
  bool has_reached_bound(Frame& frame) const { return get_state(frame).has_reached_bound; }

 private:
  struct State {
    explicit State(Frame& frame) : rows(frame) {}

    Spool rows;                                                   // Of the last run.
    absl::flat_hash_map<std::string, std::uint64_t> seen_counts;  // Of the earlier runs' records.
    bool has_reached_bound = false;
  };

  State& get_state(Frame& frame) const { return frame.get_state<State>(this, frame); }

  Continuation start_inputs(Frame& frame) const override {
    State& state = get_state(frame);
    Spool::Reader reader(state.rows);
    for (std::string_view record; reader.read_record(record);)
      ++state.seen_counts[std::string(record)];
    state.rows.clear();
    auto skipped_counts = state.seen_counts;
    std::uint64_t remaining_count = get_row_bound(frame, bound_column_);
    std::string record;
    input_->start_and_run(frame, [&] {
      record.clear();
      frame.save_columns(columns_, record);
      if (const auto seen = skipped_counts.find(record);
          seen != skipped_counts.end() && seen->second > 0) {
        --seen->second;
      } else {
        state.rows.add_record(record);
      }
      return --remaining_count > 0;
    });
    state.has_reached_bound = remaining_count == 0;
    return Continuation::cannot_fail;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return get_state(frame).rows.replay_rows(columns_, consumer);
  }

  ColumnIds columns_;
  ColumnId bound_column_;
};

class LimitedLockedRows final : public UnaryOperator {
 public:
  // `source` is a descendant of `input`.
  LimitedLockedRows(OperatorPointer input, const UnseenRows& source, ColumnId bound_column)
      : UnaryOperator(std::move(input), Continuation::more_rounds),
        source_(source),
        bound_column_(bound_column) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    source_.forget_rows(frame);
    return input_->start(frame);
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    const std::uint64_t limit = get_row_bound(frame, bound_column_);
    std::uint64_t missing_count = limit;
    const auto count_row = [&] {
      --missing_count;
      return consumer();
    };
    for (std::uint64_t extra_count = 0; input_->run(frame, count_row); input_->start(frame)) {
      if (!source_.has_reached_bound(frame)) return true;
      extra_count += std::max(missing_count, extra_count);  // So the total work is linear.
      frame.values[bound_column_] = Value(limit + extra_count);
    }
    return false;
  }

  const UnseenRows& source_;
  ColumnId bound_column_;
};

}  // namespace

std::vector<const logical::Scan*> list_locked_scans(const LogicalNode& node, bool enters_limits) {
  if (const auto* scan = node.get_if<logical::Scan>()) {
    if (scan->is_for_update || scan->is_for_share) return {scan};
    return {};
  }
  const auto* join = node.get_if<logical::Join>();
  const bool passes_rows = join != nullptr || node.get_if<logical::Filter>() != nullptr ||
                           node.get_if<logical::Project>() != nullptr ||
                           node.get_if<logical::Sort>() != nullptr ||
                           (enters_limits && node.get_if<logical::Limit>() != nullptr);
  if (!passes_rows) return {};
  std::vector<const logical::Scan*> scans = list_locked_scans(node.inputs[0], enters_limits);
  if (join != nullptr && join->kind < logical::JoinKind::semi)
    std::ranges::copy(list_locked_scans(node.inputs[1], enters_limits), std::back_inserter(scans));
  return scans;
}

const LogicalNode* find_locked_rows(const LogicalNode& query) {
  if (query.get_if<logical::Project>() != nullptr || query.get_if<logical::With>() != nullptr ||
      query.get_if<logical::Limit>() != nullptr)
    return find_locked_rows(query.inputs.back());
  return list_locked_scans(query, /*enters_limits=*/true).empty() ? nullptr : &query;
}

LockedRowCheck::LockedRowCheck(std::span<const logical::Scan* const> scans,
                               std::uint32_t statement_index)
    : statement_index_(statement_index) {
  for (const logical::Scan* scan : scans) {
    ProgramDefinition definition;
    for (const Column& column : scan->table->columns)
      definition.outputs.push_back(make_column(definition.outputs.size(), column.type));
    tables_.push_back({scan->first_column, Program(scan->table, std::move(definition))});
    for (const std::uint32_t position : scan->table->get_primary_key().columns)
      key_columns_.push_back(scan->first_column + position);
  }
}

LockedRowCheck::Reads LockedRowCheck::submit_reads(Execution& execution) const {
  Reads reads;
  if (execution.is_dry_run) return reads;
  const std::uint64_t number = execution.numbered_statements.get_number(statement_index_);
  KeySpan span;
  for (const LockedTable& locked : tables_) {
    const Table& table = locked.read_row.get_table();
    encode_key(table.get_primary_key(), std::span(execution.values).subspan(locked.first_column),
               span.begin);
    if (execution.write_footprint->may_have_changed(table.id, span.begin, number))
      reads.push_back(submit_read(execution, locked, span));
  }
  return reads;
}

RequestPointer LockedRowCheck::submit_read(Execution& execution, const LockedTable& locked,
                                           const KeySpan& span) const {
  const Table& table = locked.read_row.get_table();
  const SiteId site = get_row_site(
      table, execution.values[locked.first_column + table.get_primary_key().columns.front()],
      execution.home_site, execution.sites);
  std::string memo_key;
  append_varint(memo_key, reinterpret_cast<std::uintptr_t>(&locked));
  memo_key += span.begin;
  if (RequestPointer request = execution.find_read(memo_key)) return request;

  SiteOperations operations;
  for (const std::uint64_t read_number :
       {execution.numbered_statements.get_read_number(execution, statement_index_),
        std::uint64_t{0}}) {
    kv::Operation& operation = operations.emplace_back(site).operation;
    locked.read_row.build_operation({.spans = {&span, 1}}, execution.get_context().environment,
                                    operation);
    operation.set_read_statement_number(read_number);
  }
  execution.charge_row(4000);
  RequestPointer request = execution.submit_secondary(std::move(operations));
  if (execution.is_probing) execution.probe_memo->requests.emplace(memo_key, request);
  return request;
}

bool LockedRowCheck::are_rows_unchanged(Execution& execution, const Reads& reads) {
  return std::ranges::all_of(reads, [&](const RequestPointer& read) {
    const OperationResults& states = execution.wait_for(*read);
    return states.front().data() == states.back().data();
  });
}

OperatorPointer add_unchanged_row_filter(OperatorPointer input,
                                         std::function<bool(Frame&)> is_unchanged) {
  return std::make_unique<UnchangedRowFilter>(std::move(input), std::move(is_unchanged));
}

OperatorPointer make_limited_locked_rows(
    OperatorPointer input, ColumnIds columns, ColumnId bound_column,
    absl::FunctionRef<OperatorPointer(OperatorPointer)> add_check) {
  auto rows = std::make_unique<UnseenRows>(std::move(input), std::move(columns), bound_column);
  const UnseenRows& source = *rows;
  return std::make_unique<LimitedLockedRows>(add_check(std::move(rows)), source, bound_column);
}

}  // namespace interlock::sql

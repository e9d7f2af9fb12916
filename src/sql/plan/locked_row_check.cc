#include "sql/plan/locked_row_check.h"

#include "sql/execute/row_codec.h"
#include "sql/expression/expression_builder.h"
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
  if (query.get_if<logical::Project>() != nullptr || query.get_if<logical::With>() != nullptr)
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

}  // namespace interlock::sql

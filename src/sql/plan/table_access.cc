#include "sql/plan/table_access.h"

#include "sql/plan/row_stages.h"

namespace interlock::sql {
namespace {

ProgramDefinition apply_path(ProgramDefinition definition, AccessPath& path) {
  definition.index_position = path.index_position;
  definition.filter = std::move(path.filter);
  return definition;
}

}  // namespace

TableAccess::TableAccess(AccessPath path, ProgramDefinition definition, RowLimit limit)
    : path_(std::move(path)),
      program_(path_.table, apply_path(std::move(definition), path_)),
      limit_(std::move(limit)) {}

Task<StatementResult> TableAccess::run(Execution execution, Continuation continuation) const {
  static const Row empty_row;
  return run_lookup(execution, {&empty_row, 1}, continuation);
}

SiteOperations TableAccess::build_single_round(const Execution& execution) const {
  const Row empty_row;
  return build_operations(execution, {&empty_row, 1});
}

Task<StatementResult> TableAccess::run_lookup(Execution execution, std::span<const Row> outer_rows,
                                              Continuation continuation) const {
  SiteOperations operations = build_operations(execution, outer_rows);
  const OperationResults results =
      co_await execution.context.run_operations(std::move(operations), continuation);
  co_return combine_results(results);
}

SiteOperations TableAccess::build_operations(const Execution& execution,
                                             std::span<const Row> outer_rows) const {
  Arguments arguments{.allows_reservation = true};
  if (limit_.count) arguments.limit = evaluate_limit(limit_, execution).end;
  SiteOperations operations;
  const SpansBySite sites = path_.compute_spans(execution, outer_rows);
  operations.reserve(sites.size());
  for (const SiteSpans& site : sites) {
    arguments.spans = site.spans;
    execution.add_operation(program_, site.site, arguments, operations);
  }
  // An empty result is right only if the table is unchanged, so its version is still checked.
  if (sites.empty()) {
    execution.add_operation(program_, execution.context.get_home_site(), arguments, operations);
  }
  return operations;
}

StatementResult combine_results(const OperationResults& results) {
  StatementResult combined;
  for (const proto::OperationResult& result : results) {
    combined.row_count += result.row_count();
    decode_result_rows(result, combined.rows);
  }
  return combined;
}

}  // namespace interlock::sql

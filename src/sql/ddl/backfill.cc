#include "sql/ddl/backfill.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"

namespace interlock::sql {

std::vector<SiteSpan> get_row_spans(const Table& table, const SiteMap& sites) {
  std::vector<SiteSpan> spans;
  for (const SiteId site : sites.get_table_sites(table)) {
    spans.push_back({site, *make_key_span(table.get_primary_key(), {})});
  }
  return spans;
}

std::uint32_t find_index_position(const Table& table, KeySpace key_space) {
  return std::ranges::find(table.indexes, key_space, &Index::key_space) - table.indexes.begin();
}

SiteOperations build_validation_operations(const std::shared_ptr<const Table>& table,
                                           const RowValidation& validation, const SiteMap& sites,
                                           Environment& environment) {
  const Program program(table, {.filter = validation.violation,
                                .outputs = {make_constant(Value(true), TypeId::boolean)}});
  SiteOperations operations;
  for (const SiteSpan& span : get_row_spans(*table, sites)) {
    operations.push_back({span.site});
    program.build_operation({.spans = {&span.span, 1}, .limit = 1}, environment,
                            operations.back().operation);
  }
  return operations;
}

void check_validation_results(const RowValidation& validation,
                              std::span<const proto::OperationResult> results) {
  std::vector<Row> rows;
  for (const proto::OperationResult& result : results) decode_result_rows(result, rows);
  if (!rows.empty()) throw Error(validation.error);
}

Program make_backfill_program(const std::shared_ptr<const Table>& table, KeySpace key_space) {
  return {
      table,
      {.kind = ProgramKind::backfill, .index_position = find_index_position(*table, key_space)}};
}

void append_remainders(std::span<const SiteSpan> spans, const OperationResults& results,
                       std::vector<SiteSpan>& remainders) {
  for (std::size_t index = 0; index < spans.size(); ++index) {
    const SiteSpan& visited = spans[index];
    for (KeySpan& span : get_backfill_remainders(visited.span, results[index])) {
      const bool is_chunk = visited.is_chunk || span.end != visited.span.end;
      remainders.push_back({visited.site, std::move(span), is_chunk});
    }
  }
}

}  // namespace interlock::sql

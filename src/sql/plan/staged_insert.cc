#include "sql/plan/staged_insert.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "sql/execute/program.h"
#include "sql/execute/row_codec.h"
#include "sql/expression/evaluator.h"
#include "sql/logical/tree_summary.h"
#include "sql/plan/execution.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_staged_chunk_bytes = std::size_t{1} << 20;

constexpr auto stageable_function_names = std::to_array<std::string_view>(
    {"current_database", "current_setting", "current_user", "nextval", "session_user"});

Task<> read_step_row_count(const StatementContext& context, std::size_t& row_count) {
  row_count = context.get_job_step_row_count();
  co_return;
}

}  // namespace

std::shared_ptr<const StagedInsert> describe_staged_insert(const LogicalPlan& plan) {
  StagedInsert result;
  bool can_stage = plan.result_columns.empty() && !plan.scope_changes;
  const auto add_node = [&](const LogicalNode& node) {
    const auto* external_scan = node.get_if<logical::ExternalScan>();
    can_stage &= node.get_if<logical::Modify>() == nullptr &&
                 (external_scan == nullptr || external_scan->table == nullptr);
    if (const auto* insert = node.get_if<logical::Insert>()) {
      can_stage &= !result.target && !node.inputs.empty() &&
                   insert->conflict_action == ConflictAction::fail &&
                   insert->mode == logical::WriteMode::batch;
      result.target = insert->table;
      result.uses_session |= !insert->templates.front().identity_columns.empty();
    }
    result.uses_session |= node.get_if<logical::Call>() != nullptr;
  };
  visit_tree(plan.root, add_node);
  const TreeSummary summary = summarize_tree(plan, plan.root);
  for (const std::uint32_t index : summary.subqueries) {
    const Subquery& subquery = plan.subqueries[index];
    visit_tree(subquery.query, add_node);
    result.uses_session |= subquery.function != nullptr;
    can_stage &= subquery.function == nullptr ||
                 std::ranges::count(stageable_function_names, subquery.function->name) != 0;
  }
  if (!can_stage || !result.target ||
      std::ranges::any_of(result.target->triggers, &Trigger::needs_all_inserted_rows)) {
    return nullptr;
  }
  for (const logical::Scan* scan : summary.scans) {
    if (scan->is_for_update || scan->is_for_share || scan->table->id == result.target->id)
      return nullptr;
    if (std::ranges::count(result.sources, scan->table->id, &Table::id) == 0)
      result.sources.push_back(scan->table);
  }
  return std::make_shared<const StagedInsert>(std::move(result));
}

ChunkBuilder::ChunkBuilder(Execution& execution, const Table& table)
    : execution_(execution),
      table_(table),
      has_global_key_(std::ranges::any_of(table.indexes, &Index::is_global)) {
  execution.use_context(
      [&](StatementContext& context) { return read_step_row_count(context, max_row_count_); });
}

void ChunkBuilder::add_row(std::span<const Value> row) {
  const Value& site = row[table_.get_primary_key().columns.front()];
  // The insert reports a value that is no site.
  Chunk& chunk = chunks_[table_.fixed_site != 0 || site.is_null()
                             ? 0
                             : std::clamp<std::int64_t>(site.get_integer(), 0, max_site_count)];
  encode_key(table_.get_primary_key(), row, key_);
  if (key_ <= chunk.last_key || has_global_key_) {
    if (chunk.rows.size() >= max_point_insert_count) stage_chunk(chunk);
    chunk.is_ascending = false;
  }
  chunk.last_key.swap(key_);
  chunk.rows.add_row(row);
  // The site computes these values, which can be far larger than the rest of the row.
  for (const Column& column : table_.columns) {
    if (!column.generated_value || get_type_info(column.type.id).size > 0) continue;
    const Value value = evaluate_expression(*column.generated_value,
                                            {row, {}, execution_.get_context().environment});
    chunk.generated_bytes += estimate_row_bytes({&value, 1});
  }
  if (chunk.rows.size() >= max_row_count_ ||
      (!chunk.is_ascending && chunk.rows.size() >= max_point_insert_count) ||
      chunk.rows.get_bytes().size() + chunk.generated_bytes >= max_staged_chunk_bytes) {
    stage_chunk(chunk);
  }
}

void ChunkBuilder::stage_remaining_rows() {
  for (auto& [site, chunk] : chunks_) {
    if (!chunk.rows.empty()) stage_chunk(chunk);
  }
}

void ChunkBuilder::stage_chunk(Chunk& chunk) {
  execution_.use_context([&](StatementContext& context) { return context.stage_rows(chunk.rows); });
  chunk.rows = {};
  chunk.generated_bytes = 0;
  chunk.is_ascending = true;
}

}  // namespace interlock::sql

#include "sql/execute/program_definition.h"

#include <absl/container/btree_set.h>

#include "proto/program.pb.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

// True if the result of `node` depends on the order of its arguments' values.
bool is_order_dependent(const Expression& node) {
  static constexpr auto names = std::to_array<std::string_view>({"-", "age", "greatest", "least"});
  if (node.kind == ExpressionKind::call) return std::ranges::count(names, node.function->name) != 0;
  return node.kind >= ExpressionKind::in_list && node.kind <= ExpressionKind::is_distinct;
}

}  // namespace

bool compares_clock_with_column(const Expression& value) {
  bool is_found = false;
  visit_nodes(value, [&](const Expression& node) {
    is_found = is_found || (is_order_dependent(node) && reads_clock(node) &&
                            contains_kind(node, ExpressionKind::column));
  });
  return is_found;
}

bool must_sample_clock(const ProgramDefinition& definition) {
  return (definition.filter && reads_clock(*definition.filter)) ||
         std::ranges::any_of(definition.assignments, compares_clock_with_column,
                             &Assignment::value);
}

void visit_expressions(ProgramDefinition& definition,
                       absl::FunctionRef<void(Expression&)> visitor) {
  if (definition.filter) visitor(*definition.filter);
  for (Expression& output : definition.outputs) visitor(output);
  for (Aggregate& aggregate : definition.aggregates) visitor(aggregate.argument);
  for (Assignment& assignment : definition.assignments) visitor(assignment.value);
  for (Expression& column : definition.series_columns) visitor(column);
}

std::vector<std::uint32_t> find_used_parameters(ProgramDefinition& definition) {
  absl::btree_set<std::uint32_t> indexes;
  visit_expressions(definition, [&](const Expression& expression) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind == ExpressionKind::parameter) indexes.insert(node.index);
    });
  });
  return {indexes.begin(), indexes.end()};
}

void encode_definition(const ProgramDefinition& definition, proto::Program& encoded) {
  encoded.set_kind(static_cast<std::uint32_t>(definition.kind));
  encoded.set_index_position(definition.index_position);
  encoded.set_is_descending(definition.is_descending);
  encoded.set_is_for_update(definition.is_for_update);
  encoded.set_is_for_share(definition.is_for_share);
  encoded.set_lock_wait(static_cast<std::uint32_t>(definition.lock_wait));
  if (definition.filter) encode_expression(*definition.filter, *encoded.mutable_filter());
  for (const auto& output : definition.outputs) encode_expression(output, *encoded.add_outputs());
  encoded.set_is_aggregate(definition.is_aggregate);
  for (const Aggregate& aggregate : definition.aggregates) {
    proto::Aggregate& encoded_aggregate = *encoded.add_aggregates();
    encoded_aggregate.set_kind(static_cast<std::uint32_t>(aggregate.kind));
    encode_expression(aggregate.argument, *encoded_aggregate.mutable_argument());
    encode_type(aggregate.type, *encoded_aggregate.mutable_type());
  }
  for (const SortKey& key : definition.sort_keys) {
    proto::SortKey& encoded_key = *encoded.add_sort_keys();
    encoded_key.set_column(key.column);
    encoded_key.set_is_descending(key.is_descending);
    encoded_key.set_is_nulls_first(key.is_nulls_first);
  }
  for (const Assignment& assignment : definition.assignments) {
    proto::Assignment& encoded_assignment = *encoded.add_assignments();
    encoded_assignment.set_column(assignment.column);
    encode_expression(assignment.value, *encoded_assignment.mutable_value());
  }
  encoded.set_conflict_action(static_cast<std::uint32_t>(definition.conflict_action));
  encoded.set_moves_conflicting_rows(definition.moves_conflicting_rows);
  encoded.set_reports_rejected_rows(definition.reports_rejected_rows);
  encoded.set_reports_old_keys(definition.reports_old_keys);
  encoded.set_reports_whole_rows(definition.reports_whole_rows);
  encoded.set_advances_clock(definition.advances_clock);
  if (const auto& positions = definition.conflict_index_positions; !positions.empty()) {
    encoded.set_conflict_index_position(positions.front());
    encoded.mutable_other_conflict_index_positions()->Add(positions.begin() + 1, positions.end());
  }
  for (const Expression& column : definition.series_columns) {
    encode_expression(column, *encoded.add_series_columns());
  }
}

ProgramDefinition decode_definition(const proto::Program& encoded) {
  ProgramDefinition definition{
      .kind = static_cast<ProgramKind>(encoded.kind()),
      .index_position = encoded.index_position(),
      .is_descending = encoded.is_descending(),
      .is_for_update = encoded.is_for_update(),
      .is_for_share = encoded.is_for_share(),
      .lock_wait = static_cast<LockWait>(encoded.lock_wait()),
      .is_aggregate = encoded.is_aggregate(),
      .conflict_action = static_cast<ConflictAction>(encoded.conflict_action()),
      .moves_conflicting_rows = encoded.moves_conflicting_rows(),
      .reports_rejected_rows = encoded.reports_rejected_rows(),
      .reports_old_keys = encoded.reports_old_keys(),
      .advances_clock = encoded.advances_clock(),
      .reports_whole_rows = encoded.reports_whole_rows()};
  if (encoded.has_filter()) definition.filter = decode_expression(encoded.filter());
  for (const auto& output : encoded.outputs()) {
    definition.outputs.push_back(decode_expression(output));
  }
  for (const auto& aggregate : encoded.aggregates()) {
    definition.aggregates.push_back({static_cast<AggregateKind>(aggregate.kind()),
                                     decode_expression(aggregate.argument()),
                                     decode_type(aggregate.type())});
  }
  for (const auto& key : encoded.sort_keys()) {
    definition.sort_keys.push_back({key.column(), key.is_descending(), key.is_nulls_first()});
  }
  for (const auto& assignment : encoded.assignments()) {
    definition.assignments.push_back({assignment.column(), decode_expression(assignment.value())});
  }
  if (encoded.has_conflict_index_position()) {
    definition.conflict_index_positions = {encoded.conflict_index_position()};
    for (const std::uint32_t position : encoded.other_conflict_index_positions())
      definition.conflict_index_positions.push_back(position);
  }
  for (const auto& column : encoded.series_columns()) {
    definition.series_columns.push_back(decode_expression(column));
  }
  return definition;
}

}  // namespace interlock::sql

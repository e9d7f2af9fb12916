#include "sql/rewrite/estimation.h"

#include <algorithm>
#include <cmath>

namespace interlock::sql {
namespace {

using ConditionPointers = std::vector<const Expression*>;

constexpr double default_array_size = 10;
constexpr double site_selectivity = 0.25;
constexpr double range_selectivity = 0.25;
constexpr double other_selectivity = 0.5;

// What conditions say about the columns of one table, by position.
struct Restrictions {
  absl::flat_hash_map<std::uint32_t, double> value_counts;  // From = and IN.
  ColumnSet ranges;
  int other_count = 0;
};

bool uses_table(const Expression& expression, const TableColumns& table) {
  if (expression.kind == ExpressionKind::column) return table.contains(expression.index);
  return std::ranges::any_of(expression.arguments,
                             [&](const Expression& operand) { return uses_table(operand, table); });
}

// Returns the position of the column that `comparison` compares with known values.
std::optional<std::uint32_t> find_compared_column(const Expression& comparison,
                                                  const TableColumns& table) {
  const auto uses = [&](const Expression& operand) { return uses_table(operand, table); };
  if (std::ranges::count_if(comparison.arguments, uses) != 1) return std::nullopt;
  const Expression* operand = &*std::ranges::find_if(comparison.arguments, uses);
  if (operand->kind == ExpressionKind::cast) operand = &operand->arguments.front();
  if (operand->kind != ExpressionKind::column) return std::nullopt;
  return operand->index - table.first_column;
}

void add_restriction(const Expression& condition, const TableColumns& table,
                     Restrictions& restrictions);

// A column is restricted by an OR if each alternative restricts it, as in (a, b) IN (...).
void add_disjunction(const Expression& condition, const TableColumns& table,
                     Restrictions& restrictions) {
  std::optional<Restrictions> common;
  for (const Expression& alternative : condition.arguments) {
    Restrictions own;
    for (const Expression* conjunct : split_conjuncts(alternative)) {
      add_restriction(*conjunct, table, own);
    }
    if (!common) common = own;
    absl::erase_if(common->value_counts,
                   [&](const auto& entry) { return !own.value_counts.contains(entry.first); });
  }
  if (!common || common->value_counts.empty()) {
    ++restrictions.other_count;
    return;
  }
  const double count =
      std::pow(condition.arguments.size(), 1 / static_cast<double>(common->value_counts.size()));
  for (const auto& entry : common->value_counts) {
    restrictions.value_counts.try_emplace(entry.first, count);
  }
}

void add_restriction(const Expression& condition, const TableColumns& table,
                     Restrictions& restrictions) {
  const ExpressionKind kind = condition.kind;
  if (kind == ExpressionKind::logical_or) return add_disjunction(condition, table, restrictions);
  const std::optional<std::uint32_t> position = find_compared_column(condition, table);
  if (position && (kind == ExpressionKind::equal || kind == ExpressionKind::in_list)) {
    restrictions.value_counts.try_emplace(*position, condition.arguments.size() - 1);
  } else if (position && kind == ExpressionKind::in_array) {
    restrictions.value_counts.try_emplace(*position, default_array_size);
  } else if (position && kind >= ExpressionKind::less && kind <= ExpressionKind::greater_or_equal) {
    restrictions.ranges.insert(*position);
  } else {
    ++restrictions.other_count;
  }
}

// Returns the number of rows that a search of `index` reads, and removes the restrictions that it
// uses. Each column of a unique index is assumed to contribute equally to its uniqueness.
double estimate_search(const Table& table, const Index& index, double row_count,
                       Restrictions& restrictions) {
  std::vector<std::uint32_t> columns = index.columns;
  if (table.fixed_site == SiteId{}) std::erase(columns, table.get_primary_key().columns.front());
  double key_count = 1;
  std::size_t matched_count = 0;
  for (const std::uint32_t position : columns) {
    const auto entry = restrictions.value_counts.extract(position);
    if (!entry) {
      if (restrictions.ranges.erase(position) != 0) key_count *= range_selectivity;
      break;
    }
    key_count *= entry.mapped();
    ++matched_count;
  }
  const auto part_count = static_cast<double>(columns.size() + (index.is_unique ? 0 : 1));
  const double exponent = 1 - static_cast<double>(matched_count) / std::max(part_count, 1.0);
  return std::min(row_count, key_count * std::pow(row_count, exponent));
}

Estimate estimate_scan(const logical::Scan& scan, const ConditionPointers& conditions) {
  const Table& table = *scan.table;
  Restrictions restrictions;
  for (const Expression* condition : conditions) add_restriction(*condition, scan, restrictions);
  double row_count = scan.row_count;
  if (table.fixed_site == SiteId{} &&
      restrictions.value_counts.erase(table.get_primary_key().columns.front()) != 0) {
    row_count *= site_selectivity;
  }
  double read_count = row_count;
  Restrictions remainder = restrictions;
  for (const Index& index : table.indexes) {
    if (index.state == IndexState::building) continue;
    Restrictions unused = restrictions;
    const double count = estimate_search(table, index, row_count, unused);
    if (count >= read_count) continue;
    read_count = count;
    remainder = std::move(unused);
  }
  double result_count = read_count;
  for (const auto& entry : remainder.value_counts) {
    result_count =
        std::min(result_count * other_selectivity, entry.second * std::sqrt(result_count));
  }
  result_count *= std::pow(range_selectivity, remainder.ranges.size()) *
                  std::pow(other_selectivity, remainder.other_count);
  return {std::max(result_count, other_selectivity), read_count};
}

void append_pointers(const Conditions& conditions, ConditionPointers& pointers) {
  for (const Expression& condition : conditions) pointers.push_back(&condition);
}

Estimate estimate_join(const LogicalNode& node, const logical::Join& join) {
  const Estimate left = estimate_node(node.inputs[0]);
  ConditionPointers conditions;
  append_pointers(join.conditions, conditions);
  const Estimate right = estimate_node(node.inputs[1], conditions);
  double match_count = right.row_count;
  if (join.kind != logical::JoinKind::inner) match_count = std::max(match_count, 1.0);
  if (join.kind >= logical::JoinKind::semi) match_count = other_selectivity;
  return {left.row_count * match_count, left.cost + right.cost + left.row_count * match_count};
}

// Ignores any conditions above `node`.
Estimate estimate_operation(const LogicalNode& node) {
  if (const auto* join = node.get_if<logical::Join>()) return estimate_join(node, *join);
  if (node.get_if<logical::With>() != nullptr) return estimate_node(node.inputs[1]);
  if (const auto* values = node.get_if<logical::Values>()) {
    return {static_cast<double>(values->rows.size())};
  }
  if (const auto* call = node.get_if<logical::Call>(); call != nullptr && !call->returns_set) {
    return {};
  }
  if (node.inputs.empty()) return {default_array_size, default_array_size};

  Estimate estimate{0, 0};
  for (const LogicalNode& input : node.inputs) {
    const Estimate input_estimate = estimate_node(input);
    estimate.row_count += input_estimate.row_count;
    estimate.cost += input_estimate.cost;
  }
  if (const auto* group = node.get_if<logical::Group>()) {
    estimate.row_count =
        group->keys.empty() ? 1 : std::ceil(estimate.row_count * other_selectivity);
  } else if (const auto* limit = node.get_if<logical::Limit>(); limit != nullptr && limit->count) {
    // The count is usually a parameter.
    estimate.row_count = std::min(estimate.row_count, default_array_size);
  }
  return estimate;
}

}  // namespace

Estimate estimate_node(const LogicalNode& node, std::span<const Expression* const> conditions) {
  ConditionPointers pointers(conditions.begin(), conditions.end());
  const LogicalNode* source = &node;
  for (; source->get_if<logical::Filter>() != nullptr ||
         source->get_if<logical::Project>() != nullptr;
       source = &source->inputs.front()) {
    if (const auto* filter = source->get_if<logical::Filter>()) {
      append_pointers(filter->conditions, pointers);
    }
  }
  if (const auto* scan = source->get_if<logical::Scan>()) return estimate_scan(*scan, pointers);
  Estimate estimate = estimate_operation(*source);
  for (const Expression* condition : pointers) {
    estimate.row_count = condition->kind == ExpressionKind::equal
                             ? std::min(estimate.row_count, std::cbrt(estimate.row_count))
                             : estimate.row_count * other_selectivity;
  }
  return estimate;
}

const logical::Scan* find_scan(const LogicalNode& node) {
  if (node.get_if<logical::Filter>() != nullptr || node.get_if<logical::Project>() != nullptr) {
    return find_scan(node.inputs.front());
  }
  return node.get_if<logical::Scan>();
}

}  // namespace interlock::sql

#include "sql/execute/bounded_filter.h"

#include <algorithm>

#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_bounded_row_count = 32;

}  // namespace

std::optional<BoundedFilter> BoundedFilter::create(const Table& table,
                                                   std::span<const Expression> conditions,
                                                   kv::ColumnMask used_columns) {
  BoundedFilter filter{ReservationRule(table, {})};
  kv::ColumnMask condition_columns;
  for (const Expression& condition : conditions) {
    // A subquery uses columns that its expression does not name. A refusal repeats the evaluation.
    if (contains_kind(condition, ExpressionKind::subquery) || is_volatile(condition)) {
      return std::nullopt;
    }
    condition_columns |= find_column_mask(condition);
    for (const Expression* conjunct : split_conjuncts(condition)) {
      // Any delta would break an equality, so a bound would gain nothing.
      if (conjunct->kind == ExpressionKind::equal ||
          !filter.rule.add_condition(*conjunct, /*is_check=*/false)) {
        used_columns |= find_column_mask(filter.other_conditions.emplace_back(*conjunct));
      }
    }
  }
  filter.rule.visit_factors(
      [&](const Expression& factor) { used_columns |= find_column_mask(factor); });
  if (used_columns.contains(condition_columns)) return std::nullopt;
  filter.access = kv::Access::read_columns(used_columns);
  return filter;
}

bool BoundedFilter::is_suitable_for(std::span<const KeySpan> spans) {
  return spans.size() <= max_bounded_row_count && std::ranges::all_of(spans, &KeySpan::is_point);
}

}  // namespace interlock::sql

#include "sql/execute/reservation_rule.h"

#include <algorithm>
#include <optional>

#include "base/error.h"
#include "sql/execute/row_codec.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

constexpr int max_counter_precision = 18;

bool is_exact(Type type) { return type.is_integer() || type.id == TypeId::numeric; }

bool fits_counter(Type type) {
  return type.is_integer() ||
         (type.id == TypeId::numeric && type.has_modifier() &&
          type.get_precision() <= max_counter_precision && type.get_scale() >= 0);
}

int get_counter_scale(Type type) { return type.is_integer() ? 0 : type.get_scale(); }

bool is_column(const Expression& expression, std::uint32_t column) {
  return expression.kind == ExpressionKind::column && expression.index == column;
}

bool is_exact_row_constant(const Expression& expression) {
  return is_exact(expression.type) && !contains_kind(expression, ExpressionKind::column) &&
         !is_volatile(expression);
}

bool is_indexed(const Table& table, std::uint32_t column) {
  return std::ranges::any_of(table.indexes, [&](const Index& index) {
    return std::ranges::count(index.columns, column) > 0;
  });
}

IntegerRange get_counter_range(Type type) {
  if (type.is_integer()) return get_integer_range(type.id);
  std::int64_t limit = 1;
  for (int digit = 0; digit < type.get_precision(); ++digit) limit *= 10;
  return {1 - limit, limit - 1};
}

// Returns `value` in units of the counter's last digit, or nullopt if it is NULL or too large.
std::optional<std::int64_t> to_counter_units(const Value& value, Type type, Rounding rounding) {
  if (value.is_null()) return std::nullopt;
  const int scale = get_counter_scale(type);
  if (value.get_kind() == ValueKind::numeric) {
    return value.get_numeric().rescale(scale, rounding).get_coefficient();
  }
  if (scale == 0) return value.get_integer();
  return Numeric(value.get_integer()).rescale(scale).get_coefficient();
}

}  // namespace

std::unique_ptr<ReservationRule> ReservationRule::derive_rule(const Table& table,
                                                              const ProgramDefinition& definition) {
  if (definition.kind != ProgramKind::update || definition.index_position != 0 ||
      !definition.outputs.empty() || definition.assignments.empty()) {
    return nullptr;
  }
  auto rule = std::make_unique<ReservationRule>();
  for (const Assignment& assignment : definition.assignments) {
    if (!rule->add_counter(table, assignment)) return nullptr;
  }
  for (const CheckConstraint& check : table.checks) {
    for (const Expression* conjunct : split_conjuncts(check.condition)) {
      // The stored row satisfies any other conjunct, unless its value can change by itself.
      const bool needs_check = rule->mentions_counter(*conjunct) || uses_environment(*conjunct);
      if (needs_check && !rule->add_bound(*conjunct, true)) return nullptr;
    }
  }
  if (definition.filter) {
    for (const Expression* conjunct : split_conjuncts(*definition.filter)) {
      if (!rule->add_bound(*conjunct, false)) return nullptr;
    }
  }
  return rule;
}

bool ReservationRule::add_counter(const Table& table, const Assignment& assignment) {
  const std::uint32_t column = assignment.column;
  const Type type = table.columns[column].type;
  if (!fits_counter(type) || is_indexed(table, column)) return false;

  // The cast to the column's type only checks the range, given an amount of the column's scale.
  const bool is_cast =
      assignment.value.kind == ExpressionKind::cast && assignment.value.type == type;
  const Expression& sum = is_cast ? assignment.value.arguments[0] : assignment.value;
  if (sum.kind != ExpressionKind::call || sum.arguments.size() != 2) return false;
  const std::string_view name = sum.function->name;
  const bool is_commuted = name == "+" && is_column(sum.arguments[1], column);
  const Expression& amount = sum.arguments[is_commuted ? 0 : 1];
  if ((name != "+" && name != "-") || !is_column(sum.arguments[is_commuted ? 1 : 0], column) ||
      !is_exact_row_constant(amount)) {
    return false;
  }
  counters_.push_back({column, type, {{amount, name == "-"}}, {}});
  return true;
}

bool ReservationRule::add_bound(const Expression& conjunct, bool is_check) {
  if (conjunct.kind < ExpressionKind::equal || conjunct.kind > ExpressionKind::greater_or_equal ||
      conjunct.kind == ExpressionKind::not_equal) {
    return false;
  }
  for (Counter& counter : counters_) {
    for (const int side : {0, 1}) {
      const Expression& limit = conjunct.arguments[1 - side];
      if (is_column(conjunct.arguments[side], counter.column) && is_exact_row_constant(limit)) {
        counter.bounds.push_back(
            {side == 0 ? conjunct.kind : commute_comparison(conjunct.kind), limit, is_check});
        return true;
      }
    }
  }
  return add_difference_bound(conjunct, is_check);
}

bool ReservationRule::add_difference_bound(const Expression& comparison, bool is_check) {
  const bool is_commuted = comparison.arguments[0].index > comparison.arguments[1].index;
  const Expression& minuend = comparison.arguments[is_commuted ? 1 : 0];
  const Expression& subtrahend = comparison.arguments[is_commuted ? 0 : 1];
  if (minuend.kind != ExpressionKind::column || subtrahend.kind != ExpressionKind::column ||
      minuend.index == subtrahend.index || !fits_counter(minuend.type) ||
      !fits_counter(subtrahend.type) ||
      get_counter_scale(minuend.type) != get_counter_scale(subtrahend.type)) {
    return false;
  }
  const std::uint32_t column = make_difference_counter(minuend.index, subtrahend.index);
  auto difference = std::ranges::find(counters_, column, &Counter::column);
  if (difference == counters_.end()) {
    if (!is_check) return false;
    std::vector<Term> terms;
    for (const Counter& counter : counters_) {
      if (counter.column != minuend.index && counter.column != subtrahend.index) continue;
      const Term& term = counter.terms.front();
      terms.push_back({term.amount, term.is_subtracted != (counter.column == subtrahend.index)});
    }
    difference = counters_.insert(counters_.end(), {column, minuend.type, std::move(terms), {}});
  }
  difference->bounds.push_back({is_commuted ? commute_comparison(comparison.kind) : comparison.kind,
                                {.type = TypeId::integer, .value = Value(0)},
                                is_check});
  return true;
}

bool ReservationRule::mentions_counter(const Expression& expression) const {
  bool is_mentioned = false;
  visit_nodes(expression, [&](const Expression& node) {
    for (const Counter& counter : counters_) is_mentioned |= is_column(node, counter.column);
  });
  return is_mentioned;
}

bool ReservationRule::add_changes(const EvaluationContext& context,
                                  proto::Reservation& reservation) const {
  try {
    return std::ranges::all_of(counters_, [&](const Counter& counter) {
      return compute_change(counter, context, *reservation.add_changes());
    });
  } catch (const Error&) {
    return false;  // The UPDATE reports it, if the row exists.
  }
}

bool ReservationRule::compute_change(const Counter& counter, const EvaluationContext& context,
                                     proto::CounterChange& change) {
  const bool is_difference = is_difference_counter(counter.column);
  __int128 delta = 0;
  for (const Term& term : counter.terms) {
    const Value amount_value = evaluate_expression(term.amount, context);
    const auto amount = to_counter_units(amount_value, counter.type, Rounding::floor);
    if (!amount || amount != to_counter_units(amount_value, counter.type, Rounding::ceiling)) {
      return false;
    }
    delta += term.is_subtracted ? -__int128{*amount} : *amount;
  }
  const IntegerRange range = get_counter_range(is_difference ? TypeId::bigint : counter.type);
  __int128 min = std::max<__int128>(range.min, range.min - delta);
  __int128 max = std::min<__int128>(range.max, range.max - delta);

  for (const Bound& bound : counter.bounds) {
    const Value limit = evaluate_expression(bound.limit, context);
    const auto floor = to_counter_units(limit, counter.type, Rounding::floor);
    const auto ceiling = to_counter_units(limit, counter.type, Rounding::ceiling);
    if (!floor || !ceiling) return false;
    const __int128 offset = bound.is_after_change ? delta : 0;
    using enum ExpressionKind;
    const ExpressionKind kind = bound.comparison;
    if (kind == greater) min = std::max(min, *floor - offset + 1);
    if (kind == less) max = std::min(max, *ceiling - offset - 1);
    if (kind == greater_or_equal || kind == equal) min = std::max(min, *ceiling - offset);
    if (kind == less_or_equal || kind == equal) max = std::min(max, *floor - offset);
  }
  if (min > max || delta != static_cast<std::int64_t>(delta)) return false;

  change.set_column(counter.column);
  change.set_delta(static_cast<std::int64_t>(delta));
  change.set_min_value(static_cast<std::int64_t>(min));
  change.set_max_value(static_cast<std::int64_t>(max));
  return true;
}

}  // namespace interlock::sql

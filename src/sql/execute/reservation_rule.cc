#include "sql/execute/reservation_rule.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/error.h"
#include "kv/wire_format.h"
#include "proto/operation.pb.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

using kv::CounterSum;

constexpr int max_counter_precision = 18;

bool is_exact(Type type) { return type.is_integer() || type.id == TypeId::numeric; }

bool fits_counter(Type type) {
  return type.is_integer() ||
         (type.id == TypeId::numeric && type.has_modifier() &&
          type.get_precision() <= max_counter_precision && type.get_scale() >= 0);
}

IntegerRange get_counter_range(Type type) {
  if (type.is_integer()) return get_integer_range(type.id);
  std::int64_t limit = 1;
  for (int digit = 0; digit < type.get_precision(); ++digit) limit *= 10;
  return {1 - limit, limit - 1};
}

// The number units * 10^-scale. Unlike Numeric it never allocates. Its methods throw Error if a
// result is so large that adding a reservation's deltas to it could overflow.
struct Decimal {
  static CounterSum check_units(bool has_overflowed, const CounterSum& units) {
    constexpr CounterSum limit = CounterSum{1} << 120;
    if (has_overflowed || units > limit || units < -limit) throw_numeric_overflow();
    return units;
  }

  Decimal operator*(const Decimal& other) const {
    CounterSum product = 0;
    return {check_units(__builtin_mul_overflow(units, other.units, &product), product),
            scale + other.scale};
  }
  Decimal operator+(const Decimal& other) const {
    const int sum_scale = std::max(scale, other.scale);
    return {check_units(false, round_down(sum_scale) + other.round_down(sum_scale)), sum_scale};
  }
  Decimal operator-() const { return {-units, scale}; }

  // Return the number in units of 10^-new_scale.
  CounterSum round_down(int new_scale) const {
    CounterSum result = units;
    for (int digit = scale; digit < new_scale; ++digit) result = check_units(false, result * 10);
    for (int digit = new_scale; digit < scale; ++digit) {
      result = (result < 0 ? result - 9 : result) / 10;
    }
    return result;
  }
  CounterSum round_up(int new_scale) const { return -(-*this).round_down(new_scale); }

  CounterSum units = 0;
  int scale = 0;
};

// Returns nullopt if a factor is NULL, is not finite, or exceeds 64 bits. Throws Error.
std::optional<Decimal> multiply_factors(const std::vector<Expression>& factors, bool is_negated,
                                        const EvaluationContext& context) {
  Decimal product{is_negated ? -1 : 1};
  for (const Expression& factor : factors) {
    const Value value = evaluate_expression(factor, context);
    if (value.is_null()) return std::nullopt;
    if (value.get_kind() == ValueKind::integer) {
      product = product * Decimal{value.get_integer()};
    } else if (const auto coefficient = value.get_numeric().get_coefficient()) {
      product = product * Decimal{*coefficient, value.get_numeric().get_scale()};
    } else {
      return std::nullopt;
    }
  }
  return product;
}

// Narrows the bound on `expression` to [min, max]. Returns false if that leaves no value.
bool narrow_bound(const kv::LinearExpression& expression, CounterSum min, CounterSum max,
                  kv::Reservation& reservation) {
  auto* bound = std::ranges::find(reservation.bounds, expression, &kv::CounterBound::expression);
  if (bound == reservation.bounds.end()) {
    bound = &reservation.bounds.emplace_back(kv::CounterBound{expression});
  }
  min = std::max<CounterSum>(min, bound->min_value);
  max = std::min<CounterSum>(max, bound->max_value);
  bound->min_value = static_cast<std::int64_t>(min);
  bound->max_value = static_cast<std::int64_t>(max);
  return min <= max;
}

}  // namespace

ReservationRule::ReservationRule(const Table& table, const std::vector<Assignment>& assignments) {
  for (const Column& column : table.columns) {
    const bool fits = fits_counter(column.type);
    roles_.push_back(fits ? Role::term : Role::factor);
    scales_.push_back(fits && !column.type.is_integer() ? column.type.get_scale() : 0);
  }
  // A row does not store these.
  for (const std::uint32_t column : table.get_primary_key().columns) roles_[column] = Role::factor;
  const std::vector<Role> unassigned_roles = roles_;
  for (const Assignment& assignment : assignments) {
    if (unassigned_roles.at(assignment.column) == Role::term) {
      roles_[assignment.column] = Role::counter;
      std::vector<Constraint> ranges;
      if (auto counter = make_counter(assignment, table.columns[assignment.column].type, ranges)) {
        counters_.push_back(std::move(*counter));
        std::ranges::move(ranges, std::back_inserter(constraints_));
        continue;
      }
    }
    roles_[assignment.column] = Role::assigned;
  }
}

std::optional<ReservationRule::Counter> ReservationRule::make_counter(
    const Assignment& assignment, Type type, std::vector<Constraint>& ranges) const {
  // The cast to the column's type only checks the range, given an amount of the column's scale.
  const Expression& value = assignment.value;
  const bool is_cast = value.kind == ExpressionKind::cast && value.type == type;
  const Expression& result = is_cast ? value.arguments[0] : value;
  std::optional<Sum> sum = linearize(result, Role::counter, ranges);
  if (!sum) return std::nullopt;
  const auto is_old_value = [&](const Term& term) {
    return term.column == assignment.column && !term.is_negated && term.factors.empty();
  };
  // "SET x = x" is an idiom for locking a row, so it has no counter.
  if (std::erase_if(*sum, is_old_value) != 1 || sum->empty() ||
      std::ranges::any_of(*sum, [](const Term& term) { return term.column.has_value(); })) {
    return std::nullopt;
  }
  const IntegerRange range = get_counter_range(type);
  if (type.is_integer() && result.type.is_integer() && *ranges.back().max >= range.max) {
    ranges.pop_back();
  }
  return Counter{assignment.column, std::move(*sum), range.min, range.max};
}

bool ReservationRule::is_counter(std::uint32_t column) const {
  return roles_[column] == Role::counter;
}

bool ReservationRule::mentions_counter(const Expression& expression) const {
  return mentions_role(expression, Role::counter);
}

bool ReservationRule::mentions_role(const Expression& expression, Role role) const {
  bool is_mentioned = false;
  visit_nodes(expression, [&](const Expression& node) {
    is_mentioned |= node.kind == ExpressionKind::column && node.index < roles_.size() &&
                    roles_[node.index] == role;
  });
  return is_mentioned;
}

std::optional<ReservationRule::Sum> ReservationRule::linearize(
    const Expression& expression, Role min_role, std::vector<Constraint>& ranges) const {
  if (!is_exact(expression.type)) return std::nullopt;
  const bool has_counter = mentions_counter(expression);
  if (has_counter || mentions_role(expression, min_role)) {
    if (expression.kind == ExpressionKind::column) return Sum{{expression.index}};
    const std::size_t range_count = ranges.size();
    std::optional<Sum> sum = linearize_operator(expression, min_role, ranges);
    if (sum && expression.type.is_integer()) {
      const IntegerRange range = get_integer_range(expression.type.id);
      ranges.push_back({*sum, range.min, range.max});
    }
    if (sum || has_counter) return sum;
    ranges.resize(range_count);
  }
  if (is_volatile(expression)) return std::nullopt;
  return Sum{{.factors = {expression}}};
}

std::optional<ReservationRule::Sum> ReservationRule::linearize_operator(
    const Expression& expression, Role min_role, std::vector<Constraint>& ranges) const {
  const std::vector<Expression>& operands = expression.arguments;
  if (expression.kind == ExpressionKind::cast) {
    const bool keeps_value = expression.type.is_integer() ? operands[0].type.is_integer()
                                                          : !expression.type.has_modifier();
    return keeps_value ? linearize(operands[0], min_role, ranges) : std::nullopt;
  }
  if (expression.kind != ExpressionKind::call) return std::nullopt;
  const std::string_view name = expression.function->name;
  if (name == "*" && operands.size() == 2 && mentions_counter(expression)) {
    const bool is_commuted = mentions_counter(operands[1]);
    const Expression& factor = operands[is_commuted ? 0 : 1];
    std::optional<Sum> sum = linearize(operands[is_commuted ? 1 : 0], min_role, ranges);
    if (!sum || mentions_counter(factor) || !is_exact(factor.type) || is_volatile(factor)) {
      return std::nullopt;
    }
    for (Term& term : *sum) term.factors.push_back(factor);
    return sum;
  }
  if (name != "+" && name != "-") return std::nullopt;
  Sum sum;
  for (const Expression& operand : operands) {
    std::optional<Sum> terms = linearize(operand, min_role, ranges);
    if (!terms) return std::nullopt;
    for (Term& term : *terms) {
      term.is_negated ^= name == "-" && &operand == &operands.back();
      sum.push_back(std::move(term));
    }
  }
  return sum;
}

bool ReservationRule::add_condition(const Expression& conjunct, bool is_check) {
  using enum ExpressionKind;
  const ExpressionKind kind = conjunct.kind;
  // Factors are evaluated on the old row.
  if (kind < equal || kind > greater_or_equal || kind == not_equal ||
      (is_check && mentions_role(conjunct, Role::assigned))) {
    return false;
  }
  std::vector<Constraint> added;
  std::optional<Sum> difference = linearize(conjunct.arguments[0], Role::term, added);
  std::optional<Sum> subtrahend = linearize(conjunct.arguments[1], Role::term, added);
  if (!difference || !subtrahend) return false;
  for (Term& term : *subtrahend) difference->emplace_back(std::move(term)).is_negated ^= true;
  Constraint& comparison = added.emplace_back(Constraint{std::move(*difference)});
  if (kind != less && kind != less_or_equal) comparison.min = 0;
  if (kind != greater && kind != greater_or_equal) comparison.max = 0;
  comparison.is_strict = kind == less || kind == greater;
  for (Constraint& constraint : added) {
    constraints_.emplace_back(std::move(constraint)).is_after_change = is_check;
  }
  return true;
}

void ReservationRule::visit_factors(absl::FunctionRef<void(const Expression&)> visitor) const {
  const auto visit_sum = [&](const Sum& sum) {
    for (const Term& term : sum) std::ranges::for_each(term.factors, visitor);
  };
  for (const Counter& counter : counters_) visit_sum(counter.amount);
  for (const Constraint& constraint : constraints_) visit_sum(constraint.sum);
}

std::optional<kv::Reservation> ReservationRule::compute_reservation(
    const EvaluationContext& context) const {
  try {
    kv::Reservation reservation;
    for (const auto& [column, terms, min_units, max_units] : counters_) {
      Decimal amount;
      for (const Term& term : terms) {
        const auto product = multiply_factors(term.factors, term.is_negated, context);
        if (!product) return std::nullopt;
        amount = amount + *product;
      }
      const CounterSum delta = amount.round_down(scales_[column]);
      if (delta != amount.round_up(scales_[column]) || delta < -INT64_MAX || delta > INT64_MAX ||
          !narrow_bound({{column}}, min_units - std::min<CounterSum>(delta, 0),
                        max_units - std::max<CounterSum>(delta, 0), reservation)) {
        return std::nullopt;
      }
      reservation.deltas.push_back({column, static_cast<std::int64_t>(delta)});
    }
    for (const Constraint& constraint : constraints_) {
      if (!add_bound(constraint, context, reservation)) return std::nullopt;
    }
    return reservation;
  } catch (const Error&) {
    return std::nullopt;  // The UPDATE reports it, if it reaches that expression.
  }
}

bool ReservationRule::add_bound(const Constraint& constraint, const EvaluationContext& context,
                                kv::Reservation& reservation) const {
  using Coefficient = std::pair<std::uint32_t, Decimal>;  // Of one unit of a column.
  absl::InlinedVector<Coefficient, 2> coefficients;
  Decimal constant;
  int scale = 0;
  for (const Term& term : constraint.sum) {
    std::optional<Decimal> product = multiply_factors(term.factors, term.is_negated, context);
    if (!product) return false;
    if (!term.column) {
      constant = constant + *product;
      continue;
    }
    product->scale += scales_[*term.column];
    scale = std::max(scale, product->scale);
    auto* entry = std::ranges::lower_bound(coefficients, *term.column, {}, &Coefficient::first);
    if (entry == coefficients.end() || entry->first != *term.column) {
      entry = coefficients.insert(entry, {*term.column, {}});
    }
    entry->second = entry->second + *product;
  }
  kv::LinearExpression expression;
  for (const auto& [column, coefficient] : coefficients) {
    const CounterSum units = coefficient.round_down(scale);
    if (units < -INT32_MAX || units > INT32_MAX) return false;
    expression.push_back({column, static_cast<std::int32_t>(units)});
  }

  const CounterSum change =
      constraint.is_after_change ? kv::compute_change(expression, reservation.deltas) : 0;
  CounterSum min = -CounterSum{UINT64_MAX};
  CounterSum max = UINT64_MAX;
  if (constraint.min) {
    const Decimal limit = Decimal{*constraint.min} + -constant;
    min = (constraint.is_strict ? limit.round_down(scale) + 1 : limit.round_up(scale)) - change;
  }
  if (constraint.max) {
    const Decimal limit = Decimal{*constraint.max} + -constant;
    max = (constraint.is_strict ? limit.round_up(scale) - 1 : limit.round_down(scale)) - change;
  }
  if (expression.empty()) return min <= 0 && max >= 0;
  if (expression.front().coefficient >= 0) return narrow_bound(expression, min, max, reservation);
  for (kv::LinearTerm& term : expression) term.coefficient = -term.coefficient;
  return narrow_bound(expression, -max, -min, reservation);
}

bool ReservationRule::encode_reservation(const kv::Reservation& reservation,
                                         std::string& encoded) const {
  const auto is_filter_on_several_columns = [](const Constraint& constraint) {
    const auto has_column = [](const Term& term) { return term.column.has_value(); };
    return !constraint.is_after_change && std::ranges::count_if(constraint.sum, has_column) > 1;
  };
  for (const auto& [expression, min_value, max_value] : reservation.bounds) {
    if (expression.size() > 2 || expression[0].coefficient != 1) return false;
    std::uint32_t column = expression[0].column;
    if (expression.size() == 2) {
      // Before cluster version 3 a site tracks a difference only through the reservations that name
      // it. A CHECK makes all of them do so.
      if (expression[1].coefficient != -1 ||
          std::ranges::any_of(constraints_, is_filter_on_several_columns)) {
        return false;
      }
      column |= expression[1].column << 16;
    }
    const CounterSum delta = kv::compute_change(expression, reservation.deltas);
    if (delta != static_cast<std::int64_t>(delta)) return false;
    using proto::CounterChange;
    kv::NestedField change(encoded, proto::Reservation::kChangesFieldNumber);
    kv::append_varint_field(encoded, CounterChange::kColumnFieldNumber, column);
    kv::append_signed_field(encoded, CounterChange::kDeltaFieldNumber,
                            static_cast<std::int64_t>(delta));
    kv::append_signed_field(encoded, CounterChange::kMinValueFieldNumber, min_value);
    kv::append_signed_field(encoded, CounterChange::kMaxValueFieldNumber, max_value);
    change.finish_field();
  }
  return true;
}

}  // namespace interlock::sql

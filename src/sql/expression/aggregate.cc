#include "sql/expression/aggregate.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/types/datetime.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

constexpr auto aggregate_kinds = std::to_array<std::pair<std::string_view, AggregateKind>>({
    {"count", AggregateKind::count},
    {"sum", AggregateKind::sum},
    {"avg", AggregateKind::avg},
    {"min", AggregateKind::min},
    {"max", AggregateKind::max},
    {"bool_and", AggregateKind::min},
    {"every", AggregateKind::min},
    {"bool_or", AggregateKind::max},
});

std::optional<AggregateKind> find_aggregate_kind(std::string_view name) {
  for (const auto& [aggregate_name, kind] : aggregate_kinds) {
    if (name == aggregate_name) return kind;
  }
  return std::nullopt;
}

std::optional<Type> find_result_type(std::string_view name, AggregateKind kind, Type argument) {
  if (kind == AggregateKind::count) return TypeId::bigint;
  if (kind == AggregateKind::min || kind == AggregateKind::max) {
    const bool expects_boolean = name != "min" && name != "max";
    if (expects_boolean != (argument.id == TypeId::boolean)) return std::nullopt;
    if (argument.id == TypeId::varchar) return TypeId::text;
    // The modifier of a char(n) restores its trailing spaces.
    return argument.id == TypeId::character ? argument : argument.id;
  }
  if (argument.is_integer()) {
    const bool is_small_sum = kind == AggregateKind::sum && argument.id != TypeId::bigint;
    return is_small_sum ? TypeId::bigint : TypeId::numeric;
  }
  if (argument.id == TypeId::real)
    return kind == AggregateKind::sum ? TypeId::real : TypeId::double_precision;
  const bool is_summable = argument.id == TypeId::numeric || argument.id == TypeId::interval ||
                           argument.id == TypeId::double_precision;
  return is_summable ? std::optional<Type>(argument.id) : std::nullopt;
}

// `sum` may be NULL. Neither is an integer.
Value add_to_sum(const Value& sum, const Value& addend) {
  switch (sum.get_kind()) {
    case ValueKind::numeric:
      return Value(sum.get_numeric() + addend.get_numeric());
    case ValueKind::interval:
      return Value(add_intervals(sum.get_interval(), addend.get_interval()));
    case ValueKind::floating: {
      const double result = sum.get_double() + addend.get_double();
      if (std::isinf(result) && std::isfinite(sum.get_double()) &&
          std::isfinite(addend.get_double())) {
        throw Error(error_code::numeric_value_out_of_range, "value out of range: overflow");
      }
      return Value(result);
    }
    default:
      return addend;
  }
}

Value divide_sum(const Value& sum, std::int64_t count) {
  switch (sum.get_kind()) {
    case ValueKind::numeric:
      return Value(sum.get_numeric() / Numeric(count));
    case ValueKind::interval:
      return Value(scale_interval(sum.get_interval(), 1, static_cast<double>(count)));
    default:
      return Value(sum.get_double() / static_cast<double>(count));
  }
}

}  // namespace

bool is_aggregate_function(std::string_view name) { return find_aggregate_kind(name).has_value(); }

Aggregate make_aggregate(std::string_view name, std::vector<Expression> arguments,
                         bool is_distinct) {
  const std::optional<AggregateKind> kind = find_aggregate_kind(name);
  if (kind == AggregateKind::count && arguments.empty()) {
    arguments.push_back(make_constant(Value(true), TypeId::boolean));
  }
  std::vector<TypeId> argument_types;
  argument_types.reserve(arguments.size());
  for (const Expression& argument : arguments) argument_types.push_back(argument.type.id);
  if (!kind || arguments.size() != 1) throw_undefined_function(name, argument_types);

  Expression& argument = arguments.front();
  if (argument.type.id == TypeId::unknown) {
    const bool accepts_text = find_result_type(name, *kind, TypeId::text).has_value();
    argument = make_cast(std::move(argument), accepts_text ? TypeId::text : TypeId::boolean,
                         CastContext::implicit);
  }
  const std::optional<Type> type = find_result_type(name, *kind, argument.type);
  if (!type) throw_undefined_function(name, argument_types);
  return {*kind, std::move(argument), *type, is_distinct};
}

void Aggregator::State::add_value(AggregateKind kind, const Value& input) {
  if (kind == AggregateKind::count) return;
  if (kind == AggregateKind::min || kind == AggregateKind::max) {
    const int order = compare_values(input, value);
    if (value.is_null() || (kind == AggregateKind::min ? order <= 0 : order >= 0)) value = input;
  } else if (input.get_kind() != ValueKind::integer) {
    value = add_to_sum(value, input);
  } else if (std::int64_t sum = 0;
             !value.is_null() && !__builtin_add_overflow(integer_sum, input.get_integer(), &sum)) {
    integer_sum = sum;
  } else {
    value = add_to_sum(value, Value(Numeric(std::exchange(integer_sum, input.get_integer()))));
  }
}

Value Aggregator::State::get_partial_value() const {
  return integer_sum == 0 ? value : add_to_sum(value, Value(Numeric(integer_sum)));
}

Value Aggregator::State::get_result(const Aggregate& aggregate) const {
  if (aggregate.kind == AggregateKind::count) return Value(count);
  if (count == 0) return {};
  Value result = get_partial_value();
  if (aggregate.kind == AggregateKind::avg) return divide_sum(result, count);
  if (aggregate.kind == AggregateKind::sum && aggregate.type.is_integer()) {
    return cast_value(result, TypeId::numeric, aggregate.type, CastContext::assignment, {});
  }
  return aggregate.type.id == TypeId::real ? Value(round_to_real(result.get_double())) : result;
}

Aggregator::Aggregator(std::span<const Expression> group_keys,
                       std::span<const Aggregate> aggregates)
    : group_keys_(group_keys), aggregates_(aggregates), key_values_(group_keys.size()) {
  if (group_keys.empty()) find_group({});
}

Aggregator::Group& Aggregator::find_group(std::span<const Value> keys) {
  if (keys.empty() && !groups_.empty()) return groups_.begin()->second;
  encoded_key_.clear();
  for (const Value& key : keys) append_key_value(encoded_key_, key);
  const auto [entry, is_new] = groups_.try_emplace(encoded_key_);
  Group& group = entry->second;
  if (is_new) {
    group.keys.assign(keys.begin(), keys.end());
    group.states.resize(aggregates_.size());
    byte_count_ += sizeof(*entry) + 2 * encoded_key_.size() + keys.size() * sizeof(Value) +
                   aggregates_.size() * sizeof(State);
  }
  return group;
}

void Aggregator::add_row(const EvaluationContext& context) {
  for (std::size_t index = 0; index < group_keys_.size(); ++index) {
    key_values_[index] = evaluate_expression(group_keys_[index], context);
  }
  Group& group = find_group(key_values_);
  for (std::size_t index = 0; index < aggregates_.size(); ++index) {
    const Aggregate& aggregate = aggregates_[index];
    const Operand operand(aggregate.argument, context);
    const Value& input = *operand;
    if (input.is_null()) continue;
    State& state = group.states[index];
    if (aggregate.is_distinct) {
      if (!state.distinct_keys) {
        state.distinct_keys = std::make_unique<absl::flat_hash_set<std::string>>();
      }
      encoded_key_.clear();
      append_key_value(encoded_key_, input);
      if (!state.distinct_keys->insert(encoded_key_).second) continue;
      byte_count_ += sizeof(std::string) + encoded_key_.size();
    }
    ++state.count;
    state.add_value(aggregate.kind, input);
  }
}

void Aggregator::merge_partial_row(std::span<const Value> partial_row) {
  Group& group = find_group(partial_row.first(group_keys_.size()));
  for (std::size_t index = 0; index < aggregates_.size(); ++index) {
    const auto partial_state = partial_row.subspan(group_keys_.size() + 2 * index, 2);
    State& state = group.states[index];
    state.count += partial_state[0].get_integer();
    if (!partial_state[1].is_null()) state.add_value(aggregates_[index].kind, partial_state[1]);
  }
}

std::vector<std::pair<std::string_view, const Aggregator::Group*>> Aggregator::sort_groups() const {
  std::vector<std::pair<std::string_view, const Group*>> groups;
  groups.reserve(groups_.size());
  for (const auto& [key, group] : groups_) groups.emplace_back(key, &group);
  std::ranges::sort(groups);
  return groups;
}

std::vector<Row> Aggregator::get_partial_rows() const {
  std::vector<Row> rows;
  for (const auto& [key, group] : sort_groups()) {
    Row& row = rows.emplace_back(group->keys);
    for (const State& state : group->states) {
      row.emplace_back(state.count);
      row.push_back(state.get_partial_value());
    }
  }
  return rows;
}

std::vector<Row> Aggregator::get_final_rows() const {
  std::vector<Row> rows;
  for (const auto& [key, group] : sort_groups()) {
    Row& row = rows.emplace_back(group->keys);
    for (std::size_t index = 0; index < aggregates_.size(); ++index) {
      row.push_back(group->states[index].get_result(aggregates_[index]));
    }
  }
  return rows;
}

}  // namespace interlock::sql

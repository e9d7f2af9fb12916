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

constexpr std::size_t max_collected_bytes = std::size_t{32} << 20;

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
    if (expects_boolean != (argument.id == TypeId::boolean) || argument.id == TypeId::json ||
        argument.id == TypeId::jsonb || argument.id == TypeId::xid ||
        argument.id == TypeId::void_type || argument.is_range() || argument.is_bit_string())
      return std::nullopt;
    if (argument.id == TypeId::varchar || argument.id == TypeId::name) return TypeId::text;
    if (argument.id == TypeId::cidr) return TypeId::inet;
    // The modifier of a char(n) restores its trailing spaces.
    const Type scalar = argument.is_array() ? argument.get_element() : argument;
    return scalar.id == TypeId::character ? argument : argument.id;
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
    case ValueKind::array: {
      Row sums = sum.get_array().elements;
      for (std::size_t index = 0; index < sums.size(); ++index)
        sums[index] = add_to_sum(sums[index], addend.get_array().elements.at(index));
      return make_array(std::move(sums));
    }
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

bool is_primitive_aggregate(std::string_view name) { return find_aggregate_kind(name).has_value(); }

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

void AggregateState::add_value(AggregateKind kind, const Value& input) {
  if (kind == AggregateKind::min || kind == AggregateKind::max) {
    const int order = compare_values(input, value_);
    if (value_.is_null() || (kind == AggregateKind::min ? order <= 0 : order >= 0)) value_ = input;
  } else if (value_.get_kind() == ValueKind::string) {
    if (value_.get_string().size() + input.get_string().size() > max_collected_bytes) {
      throw_error(error_code::program_limit_exceeded,
                  "the inputs of an aggregate exceed the limit of {} bytes", max_collected_bytes);
    }
    value_.append_string(input.get_string());
  } else if (input.get_kind() != ValueKind::integer) {
    value_ = add_to_sum(value_, input);
  } else if (std::int64_t sum = 0;
             !value_.is_null() &&
             !__builtin_add_overflow(integer_sum_, input.get_integer(), &sum)) {
    integer_sum_ = sum;
  } else {
    value_ = add_to_sum(value_, Value(Numeric(std::exchange(integer_sum_, input.get_integer()))));
  }
}

Value AggregateState::get_partial_value() const {
  return integer_sum_ == 0 ? value_ : add_to_sum(value_, Value(Numeric(integer_sum_)));
}

Value AggregateState::get_result(const Aggregate& aggregate) const {
  if (aggregate.kind == AggregateKind::count) return Value(count_);
  if (count_ == 0) return {};
  Value result = get_partial_value();
  if (aggregate.kind == AggregateKind::avg) return divide_sum(result, count_);
  if (aggregate.kind == AggregateKind::sum && aggregate.type.is_integer()) {
    return cast_value(result, TypeId::numeric, aggregate.type, CastContext::assignment, {});
  }
  return aggregate.type.id == TypeId::real ? Value(round_to_real(result.get_double())) : result;
}

void AggregateState::merge_partial(const Aggregate& aggregate, const Value& count,
                                   const Value& partial_value) {
  count_ += count.get_integer();
  if (!partial_value.is_null()) add_value(aggregate.kind, partial_value);
}

}  // namespace interlock::sql

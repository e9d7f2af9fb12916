#include "sql/expression/compound_aggregate.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using enum TypeId;

enum class Form { list, ordered_set, moments };

struct CompoundAggregate {
  std::string_view name;
  Form form;
  std::size_t argument_count;  // Without the one in WITHIN GROUP.
};

// The final function of each is the built-in function "finish_" + name.
constexpr auto compound_aggregates = std::to_array<CompoundAggregate>({
    {"array_agg", Form::list, 1},
    {"string_agg", Form::list, 2},
    {"json_agg", Form::list, 1},
    {"jsonb_agg", Form::list, 1},
    {"json_object_agg", Form::list, 2},
    {"jsonb_object_agg", Form::list, 2},
    {"bit_and", Form::list, 1},
    {"bit_or", Form::list, 1},
    {"bit_xor", Form::list, 1},
    {"mode", Form::ordered_set, 0},
    {"percentile_cont", Form::ordered_set, 1},
    {"percentile_disc", Form::ordered_set, 1},
    {"variance", Form::moments, 1},
    {"var_samp", Form::moments, 1},
    {"var_pop", Form::moments, 1},
    {"stddev", Form::moments, 1},
    {"stddev_samp", Form::moments, 1},
    {"stddev_pop", Form::moments, 1},
    {"corr", Form::moments, 2},
    {"covar_samp", Form::moments, 2},
    {"covar_pop", Form::moments, 2},
    {"regr_slope", Form::moments, 2},
    {"regr_intercept", Form::moments, 2},
});

const CompoundAggregate* find_compound_aggregate(std::string_view name) {
  const auto* found = std::ranges::find(compound_aggregates, name, &CompoundAggregate::name);
  return found == compound_aggregates.end() ? nullptr : found;
}

// Resolves the final function with a NULL of each input's type, and converts `inputs` as it did
// those. The NULLs stay in the call, to tell the function the types.
Expression make_final_call(const AggregateCall& call, Type state_type,
                           std::vector<Expression>& inputs,
                           std::span<const Expression> direct_arguments) {
  std::vector<Expression> arguments = {make_constant({}, state_type)};
  std::vector<TypeId> types;
  for (const Expression& input : inputs) {
    arguments.push_back(make_constant({}, input.type));
    types.push_back(input.type.id);
  }
  arguments.insert(arguments.end(), direct_arguments.begin(), direct_arguments.end());
  try {
    Expression final_call = make_call(fmt::format("finish_{}", call.name), std::move(arguments));
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      inputs[index] = make_cast(std::move(inputs[index]), final_call.arguments[index + 1].type,
                                CastContext::implicit);
    }
    return final_call;
  } catch (const Error& error) {
    if (error.code != error_code::undefined_function) throw;
    throw_undefined_function(call.name, types);
  }
}

AggregatePlan plan_moments(AggregateCall call) {
  Expression final_call = make_final_call(call, numeric_array, call.arguments, {});
  return {{AggregateKind::sum, make_call(moments_function_name, std::move(call.arguments)),
           numeric_array, call.is_distinct},
          std::move(final_call)};
}

// The first argument of collect_function_name describes the others; see there.
AggregatePlan plan_collection(AggregateCall call) {
  std::vector<Expression> inputs = call.is_within_group ? call.order_values : call.arguments;
  const std::vector<Expression> original_inputs = inputs;
  const bool has_row_input =
      inputs.front().function != nullptr && inputs.front().function->name == json_row_function_name;
  std::vector<Expression> direct_arguments;
  if (call.is_within_group) direct_arguments = call.arguments;
  if (call.name == "json_agg")
    direct_arguments = {
        make_constant(Value(has_row_input || inputs.front().type.is_array()), boolean)};
  Expression final_call = make_final_call(call, bytea, inputs, direct_arguments);

  Row layout = {Value(inputs.size()), Value(call.is_distinct)};
  const auto add_key = [&](std::size_t index, SortKey key) {
    layout.insert(layout.end(),
                  {Value(index), Value(key.is_descending), Value(key.is_nulls_first)});
  };
  for (const SortKey& key : call.order) {
    std::size_t index =
        std::ranges::find(original_inputs, call.order_values[key.column]) - original_inputs.begin();
    if (index == original_inputs.size()) {
      if (call.is_distinct) {
        throw Error(
            error_code::invalid_column_reference,
            "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
      }
      index = inputs.size();
      inputs.push_back(call.order_values[key.column]);
    }
    add_key(index, key);
  }
  for (std::size_t index = 0; call.is_distinct && index < inputs.size(); ++index)
    add_key(index, {});
  inputs.insert(inputs.begin(), make_constant(make_array(std::move(layout)), integer_array));
  return {{AggregateKind::sum, make_call(collect_function_name, std::move(inputs)), bytea},
          std::move(final_call)};
}

}  // namespace

Expression AggregatePlan::make_result(Expression aggregate_result) const {
  if (!final_call) return aggregate_result;
  Expression result = *final_call;
  result.arguments.front() = std::move(aggregate_result);
  return result;
}

bool is_aggregate_function(std::string_view name) {
  return is_primitive_aggregate(name) || find_compound_aggregate(name) != nullptr;
}

AggregatePlan plan_aggregate(AggregateCall call) {
  const CompoundAggregate* compound = find_compound_aggregate(call.name);
  if (compound != nullptr && !call.is_within_group && compound->form == Form::ordered_set) {
    throw_error(error_code::undefined_function, "function {}() without WITHIN GROUP does not exist",
                call.name);
  }
  if (call.is_within_group && (compound == nullptr || compound->form != Form::ordered_set)) {
    throw_error(error_code::wrong_object_type, "{}() cannot have WITHIN GROUP", call.name);
  }
  if (compound == nullptr)
    return {make_aggregate(call.name, std::move(call.arguments), call.is_distinct)};
  if (call.arguments.size() != compound->argument_count ||
      (call.is_within_group && call.order.size() != 1)) {
    throw_error(error_code::undefined_function, "function {}() with {} arguments does not exist",
                call.name, call.arguments.size());
  }
  return compound->form == Form::moments ? plan_moments(std::move(call))
                                         : plan_collection(std::move(call));
}

}  // namespace interlock::sql

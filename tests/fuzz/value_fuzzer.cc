// The input formats of SQL values, and every built-in function on the values that they accept.

#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/types/binary_format.h"
#include "sql/types/cast.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

Value consume_input_value(FuzzedDataProvider& input, TypeId type, const Environment& environment) {
  if (!input.ConsumeBool()) return parse_text(input.ConsumeRandomLengthString(), type, environment);
  const std::int16_t size = get_type_info(type).size;
  return parse_binary(
      size > 0 ? input.ConsumeBytesAsString(size) : input.ConsumeRandomLengthString(), type);
}

void check_output(const Value& value, TypeId type, const Environment& environment) {
  if (value.is_null()) return;
  format_text(value, type, environment.time_zone);
  std::string bytes;
  append_binary(bytes, value, type);
  CHECK(compare_values(parse_binary(bytes, type), value) == 0);
}

template <typename Range>
const auto& pick_element(FuzzedDataProvider& input, const Range& range) {
  return range[input.ConsumeIntegralInRange<std::size_t>(0, range.size() - 1)];
}

void check_cast(FuzzedDataProvider& input, const Environment& environment) {
  const TypeId from = pick_element(input, get_type_infos()).id;
  const TypeId to = pick_element(input, get_type_infos()).id;
  if (!can_cast(from, to, CastContext::explicit_cast)) return;
  const Value value = consume_input_value(input, from, environment);
  check_output(cast_value(value, from, to, CastContext::explicit_cast, environment), to,
               environment);
}

void check_call(FuzzedDataProvider& input, Environment& environment) {
  static const std::array groups = {get_array_functions(),
                                    get_binary_functions(),
                                    get_datetime_functions(),
                                    get_formatting_functions(),
                                    get_json_construction_functions(),
                                    get_json_query_functions(),
                                    get_math_functions(),
                                    get_regex_functions(),
                                    get_string_functions()};
  const BuiltinFunction& function = pick_element(input, pick_element(input, groups));
  std::vector<Expression> arguments;
  for (TypeId type : function.parameter_types) {
    if (type == TypeId::unknown || type == TypeId::any || type == TypeId::any_array ||
        type == TypeId::any_element) {
      type = pick_element(input, get_type_infos()).id;
    }
    arguments.push_back(make_constant(consume_input_value(input, type, environment), type));
  }
  const Expression call = make_call(function.name, std::move(arguments));
  const bool returns_set = is_set_returning(call) && !list_set_columns(call).empty();
  const Value result = evaluate_expression(call, {{}, {}, environment});
  if (!returns_set) check_output(result, call.type.id, environment);
}

// Ends a costly call, as statement_timeout does.
class WorkLimit final : public kv::WorkMeter {
 public:
  void charge_work(kv::Work work) override {
    remaining_work_ -= work;
    if (remaining_work_ < kv::Work::zero()) throw Error(error_code::query_canceled, "timeout");
  }

 private:
  kv::Work remaining_work_ = std::chrono::milliseconds(5);
};

}  // namespace
}  // namespace interlock::sql

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace interlock::sql;
  FuzzedDataProvider input(data, size);
  Environment environment{*find_time_zone(input.ConsumeBool() ? "UTC" : "America/St_Johns")};
  WorkLimit work_limit;
  environment.work_meter = &work_limit;
  try {
    if (input.ConsumeBool()) {
      check_cast(input, environment);
    } else {
      check_call(input, environment);
    }
  } catch (const interlock::Error&) {
    return 0;
  }
  return 0;
}

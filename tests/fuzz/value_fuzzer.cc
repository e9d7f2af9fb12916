// The input formats of SQL values, and every built-in function on the values that they accept.

#include <fuzzer/FuzzedDataProvider.h>

#include <array>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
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
  if (value.is_null() || Type(type).is_array()) return;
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
  static const std::array groups = {get_datetime_functions(), get_math_functions(),
                                    get_string_functions()};
  const BuiltinFunction& function = pick_element(input, pick_element(input, groups));
  Row values(function.parameter_types.size());
  std::vector<const Value*> arguments;
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = consume_input_value(input, function.parameter_types[index], environment);
    arguments.push_back(&values[index]);
  }
  check_output(function.implementation({arguments, function.result_type, environment}),
               function.result_type, environment);
}

}  // namespace
}  // namespace interlock::sql

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace interlock::sql;
  FuzzedDataProvider input(data, size);
  Environment environment{*find_time_zone(input.ConsumeBool() ? "UTC" : "America/St_Johns")};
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

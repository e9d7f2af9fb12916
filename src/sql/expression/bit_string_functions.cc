// The functions and operators of bit and varbit.

#include <algorithm>
#include <functional>
#include <string>

#include "base/error.h"
#include "sql/expression/builtin_function.h"

namespace interlock::sql {
namespace {

using enum TypeId;

template <typename Operation>
Value combine_bit_strings(const Call& call) {
  std::string digits(call.get_string(0));
  const std::string_view other = call.get_string(1);
  if (digits.size() != other.size())
    throw Error(error_code::string_data_length_mismatch,
                "cannot combine bit strings of different sizes");
  for (std::size_t index = 0; index < digits.size(); ++index)
    digits[index] = Operation()(digits[index] == '1', other[index] == '1') ? '1' : '0';
  return Value(std::move(digits));
}

Value invert_bit_string(const Call& call) {
  std::string digits(call.get_string(0));
  for (char& digit : digits) digit = digit == '1' ? '0' : '1';
  return Value(std::move(digits));
}

template <bool is_left>
Value shift_bit_string(const Call& call) {
  const std::string_view digits = call.get_string(0);
  const std::size_t count = std::min<std::size_t>(std::abs(call.get_integer(1)), digits.size());
  const std::string zeros(count, '0');
  if (is_left == (call.get_integer(1) >= 0))
    return Value(std::string(digits.substr(count)) + zeros);
  return Value(zeros + std::string(digits.substr(0, digits.size() - count)));
}

std::size_t get_bit_index(const Call& call) {
  const std::int64_t index = call.get_integer(1);
  const std::int64_t length = std::ssize(call.get_string(0));
  if (index < 0 || index >= length)
    throw_error(error_code::array_subscript_error, "bit index {} out of valid range (0..{})", index,
                length - 1);
  return index;
}

Value set_string_bit(const Call& call) {
  std::string digits(call.get_string(0));
  const std::size_t index = get_bit_index(call);
  if (call.get_integer(2) != 0 && call.get_integer(2) != 1)
    throw Error(error_code::invalid_parameter_value, "new bit must be 0 or 1");
  digits[index] = call.get_integer(2) == 1 ? '1' : '0';
  return Value(std::move(digits));
}

// Calls the function `name` of bytea, whose bytes are the digits.
Value call_for_bytes(std::string_view name, const Call& call) {
  for (const BuiltinFunction& function : get_overloads(name)) {
    if (function.parameter_types.front() == bytea &&
        function.parameter_types.size() == call.arguments.size())
      return function.implementation(call);
  }
  throw_error(error_code::internal_error, "bytea has no function {}", name);
}

Value count_string_bits(const Call& call) { return Value(call.get_string(0).size()); }

}  // namespace

std::vector<BuiltinFunction> get_bit_string_functions() {
  const auto get_bit_range = [](const Call& call) { return call_for_bytes("substring", call); };
  std::vector<BuiltinFunction> functions = {
      {"&", {bit, bit}, bit, combine_bit_strings<std::logical_and<>>},
      {"|", {bit, bit}, bit, combine_bit_strings<std::logical_or<>>},
      {"#", {bit, bit}, bit, combine_bit_strings<std::not_equal_to<>>},
      {"~", {bit}, bit, invert_bit_string},
      {"<<", {bit, integer}, bit, shift_bit_string<true>},
      {">>", {bit, integer}, bit, shift_bit_string<false>},
      {"||", {varbit, varbit}, varbit, [](const Call& call) { return call_for_bytes("||", call); }},
      {"substring", {bit, integer}, bit, get_bit_range},
      {"substring", {bit, integer, integer}, bit, get_bit_range},
      {"length", {bit}, integer, count_string_bits},
      {"bit_length", {bit}, integer, count_string_bits},
      {"octet_length",
       {bit},
       integer,
       [](const Call& call) { return Value((call.get_string(0).size() + 7) / 8); }},
      {"bit_count",
       {bit},
       bigint,
       [](const Call& call) { return Value(std::ranges::count(call.get_string(0), '1')); }},
      {"get_bit",
       {bit, integer},
       integer,
       [](const Call& call) { return Value(call.get_string(0)[get_bit_index(call)] - '0'); }},
      {"set_bit", {bit, integer, integer}, bit, set_string_bit},
  };
  for (BuiltinFunction& function : functions) function.needs_version_5 = true;
  return functions;
}

}  // namespace interlock::sql

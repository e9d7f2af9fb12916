#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// The table of built-in functions and operators.
namespace interlock::sql {

inline constexpr kv::Work string_work_per_byte{4};

// Converts a char without a length to text, with its trailing spaces.
inline constexpr std::string_view padded_text_function_name = "padded_text";

// The evaluated arguments of a call.
struct Call {
  const Value& get_value(std::size_t index) const { return *arguments[index]; }
  std::int64_t get_integer(std::size_t index) const { return arguments[index]->get_integer(); }
  double get_double(std::size_t index) const { return arguments[index]->get_double(); }
  const Numeric& get_numeric(std::size_t index) const { return arguments[index]->get_numeric(); }
  std::string_view get_string(std::size_t index) const { return arguments[index]->get_string(); }
  const Interval& get_interval(std::size_t index) const { return arguments[index]->get_interval(); }

  std::span<const Value* const> arguments;
  TypeId result_type;
  Environment& environment;
};

enum class Volatility {
  immutable,
  stable,    // Reads the Environment.
  per_call,  // Changes the Environment.
};

struct BuiltinFunction {
  // Identifies the function in stored expressions, such as "+(int4,int4)".
  std::string get_signature() const;

  std::string_view name;
  // At most 4. `unknown` stands for the common type of the arguments, here and in `result_type`.
  std::vector<TypeId> parameter_types;
  TypeId result_type;
  Value (*implementation)(const Call&);
  Volatility volatility = Volatility::immutable;
  bool is_strict = true;  // A NULL argument gives NULL, without a call.
};

// Returns no overloads for an unknown name.
std::span<const BuiltinFunction> get_overloads(std::string_view name);
const BuiltinFunction* find_function_by_signature(std::string_view signature);

// Chooses the overload as PostgreSQL does. Throws Error if there is none, or no single best.
const BuiltinFunction& resolve_function(std::string_view name,
                                        std::span<const TypeId> argument_types);
[[noreturn]] void throw_undefined_function(std::string_view name,
                                           std::span<const TypeId> argument_types);

// Throws Error if a computed string of `byte_count` would exceed the limit.
void check_string_size(std::size_t byte_count);

// The parts of the table.
std::vector<BuiltinFunction> get_datetime_functions();
std::vector<BuiltinFunction> get_math_functions();
std::vector<BuiltinFunction> get_regex_functions();
std::vector<BuiltinFunction> get_string_functions();
std::vector<BuiltinFunction> get_utility_functions();

}  // namespace interlock::sql

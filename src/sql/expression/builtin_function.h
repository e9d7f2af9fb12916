#pragma once

#include <algorithm>
#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"
#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// The table of built-in functions and operators.
namespace interlock::sql {

inline constexpr kv::Work string_work_per_byte{4};

// Converts a char without a length to text, with its trailing spaces.
inline constexpr std::string_view padded_text_function_name = "padded_text";

// The functions behind ARRAY[...], a[i] and a[i:j], and their assignment in UPDATE.
inline constexpr std::string_view array_constructor_name = "array_construct";
inline constexpr std::string_view array_subscript_name = "array_subscript";
inline constexpr std::string_view array_slice_name = "array_slice";
inline constexpr std::string_view array_assignment_name = "array_assign";
// Converts a row, given as names and values in turn, as row_to_json() does.
inline constexpr std::string_view json_row_function_name = "json_build_row";
// Formats its arguments as the fields of a composite value.
inline constexpr std::string_view record_text_function_name = "format_record";
// These compute the inputs of compound aggregates; see aggregate_functions.cc.
inline constexpr std::string_view collect_function_name = "aggregate_record";
inline constexpr std::string_view moments_function_name = "aggregate_moments";

// The evaluated arguments of a call.
struct Call {
  const Value& get_value(std::size_t index) const { return *arguments[index]; }
  std::int64_t get_integer(std::size_t index) const { return arguments[index]->get_integer(); }
  double get_double(std::size_t index) const { return arguments[index]->get_double(); }
  const Numeric& get_numeric(std::size_t index) const { return arguments[index]->get_numeric(); }
  std::string_view get_string(std::size_t index) const { return arguments[index]->get_string(); }
  const Interval& get_interval(std::size_t index) const { return arguments[index]->get_interval(); }
  const Array& get_array(std::size_t index) const { return arguments[index]->get_array(); }
  Type get_type(std::size_t index) const { return argument_expressions[index].type; }
  bool is_null(std::size_t index) const { return arguments[index]->is_null(); }
  // Returns the argument in the output format of its type.
  std::string format_argument(std::size_t index) const;
  // Call it before a function produces far more bytes than its arguments have.
  void charge_bytes(std::size_t byte_count) const {
    environment.charge_work(string_work_per_byte * byte_count);
  }

  std::span<const Value* const> arguments;
  std::span<const Expression> argument_expressions;
  TypeId result_type;
  Environment& environment;
};

enum class Volatility {
  immutable,
  stable,  // Reads the Environment.
  // Planned as `stable`, so that it can bound a key range, but a routine that calls it is not
  // memoized.
  clock,
  per_call,  // Changes the Environment.
};

struct SetColumn {
  std::string_view name;
  TypeId type;
};

// Its argument is a SQLSTATE followed by a message. It raises that error, unless that is NULL.
inline constexpr std::string_view raise_error_function_name = "interlock_raise_error";

struct BuiltinFunction {
  // Identifies the function in stored expressions, such as "+(int4,int4)".
  std::string get_signature() const;
  bool accepts_argument_count(std::size_t count) const {
    return count == parameter_types.size() || (is_variadic && count > parameter_types.size());
  }
  TypeId get_parameter_type(std::size_t index) const {
    return parameter_types[std::min(index, parameter_types.size() - 1)];
  }

  std::string_view name;
  // `unknown` stands for the common type of the arguments, here and in `result_type`.
  std::vector<TypeId> parameter_types;
  TypeId result_type;
  Value (*implementation)(const Call&);
  Volatility volatility = Volatility::immutable;
  bool is_strict = true;     // A NULL argument gives NULL, without a call.
  bool is_variadic = false;  // The last parameter may be repeated.
  // Not empty if the function returns a set. Its value is then an array of all cells, row by row.
  std::vector<SetColumn> set_columns;
  // False if its cost does not grow with the sizes of its arguments, or it charges for them itself.
  bool has_size_charge = true;
  bool needs_version_5 = false;  // The nodes of cluster version 4 lack it.
  std::string_view extension;    // If not empty, a call needs this extension, and is in its schema.
};

// Returns `function` with is_strict=false, and with is_variadic=true too.
BuiltinFunction accept_nulls(BuiltinFunction function);
BuiltinFunction accept_any_count(BuiltinFunction function);
BuiltinFunction skip_size_charge(BuiltinFunction function);
BuiltinFunction return_set(BuiltinFunction function, std::vector<SetColumn> columns);

// Returns no overloads for an unknown name.
std::span<const BuiltinFunction> get_overloads(std::string_view name);
// Returns the extension that has the function `name`, or an empty string.
std::string_view find_function_extension(std::string_view name);
const BuiltinFunction* find_function_by_signature(std::string_view signature);

// Returns those of `overloads` that match best, by PostgreSQL's rules. Several mean an ambiguous
// call.
std::vector<const BuiltinFunction*> select_overloads(std::span<const BuiltinFunction> overloads,
                                                     std::span<const TypeId> argument_types);
// Chooses the overload as PostgreSQL does. Throws Error if there is none, or no single best.
const BuiltinFunction& resolve_function(std::string_view name,
                                        std::span<const TypeId> argument_types);
[[noreturn]] void throw_undefined_function(std::string_view name,
                                           std::span<const TypeId> argument_types);

[[noreturn]] void throw_repeated_upsert();

// Throws Error if a computed string of `byte_count` would exceed the limit.
void check_string_size(std::size_t byte_count);

// The parts of the table.
std::vector<BuiltinFunction> get_aggregate_functions();
std::vector<BuiltinFunction> get_array_functions();
std::vector<BuiltinFunction> get_binary_functions();
std::vector<BuiltinFunction> get_bit_string_functions();
std::vector<BuiltinFunction> get_datetime_functions();
std::vector<BuiltinFunction> get_extension_functions();
std::vector<BuiltinFunction> get_formatting_functions();
std::vector<BuiltinFunction> get_json_construction_functions();
std::vector<BuiltinFunction> get_json_query_functions();
std::vector<BuiltinFunction> get_math_functions();
std::vector<BuiltinFunction> get_network_functions();
std::vector<BuiltinFunction> get_range_functions();
std::vector<BuiltinFunction> get_regex_functions();
std::vector<BuiltinFunction> get_string_functions();
std::vector<BuiltinFunction> get_utility_functions();

}  // namespace interlock::sql

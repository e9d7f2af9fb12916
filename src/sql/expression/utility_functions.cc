#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/big_endian.h"
#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/key_site.h"
#include "sql/expression/row_id.h"
#include "sql/parse/quoting.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

using enum TypeId;

// Ignores NULL.
template <int sign>
Value choose_extreme(const Call& call) {
  const Value& left = call.get_value(0);
  const Value& right = call.get_value(1);
  if (left.is_null() || right.is_null()) return left.is_null() ? right : left;
  const int order = compare_values(right, left);
  return (sign > 0 ? order > 0 : order < 0) ? right : left;
}

Value replace_with_null_if_equal(const Call& call) {
  return compare_values(call.get_value(0), call.get_value(1)) == 0 ? Value() : call.get_value(0);
}

template <bool counts_nulls>
Value count_arguments(const Call& call) {
  return Value(std::ranges::count(call.arguments, counts_nulls, &Value::is_null));
}

// Returns the name and the value of each "name=value".
Value split_options(const Call& call) {
  Row cells;
  for (const Value& option : call.get_array(0).elements) {
    if (option.is_null()) continue;
    const std::string& text = option.get_string();
    const std::size_t separator = text.find('=');
    cells.emplace_back(text.substr(0, separator));
    cells.push_back(separator == std::string::npos ? Value() : Value(text.substr(separator + 1)));
  }
  return make_array(std::move(cells));
}

Value make_keyword_rows(const Call&) {
  static const auto keywords = list_keywords();
  Row cells;
  for (const auto& [word, category] : keywords) {
    cells.emplace_back(word);
    cells.emplace_back(std::string(1, category));
  }
  return make_array(std::move(cells));
}

// Returns each element with its number.
Value expand_array(const Call& call) {
  Row cells;
  for (const Value& element : call.get_array(0).elements) {
    cells.push_back(make_array({element, Value(cells.size() + 1)}));
  }
  return make_array(std::move(cells));
}

Value raise_error(const Call& call) {
  constexpr std::size_t code_size = 5;
  const std::string_view text = call.get_string(0);
  if (text.size() < code_size ||
      !std::ranges::all_of(text.substr(0, code_size), absl::ascii_isalnum))
    throw Error(error_code::invalid_parameter_value, "the argument must start with a SQLSTATE");
  Error error(text.substr(0, code_size), std::string(text.substr(code_size)));
  // The argument has no field for the name, because sites of earlier releases evaluate it too.
  constexpr std::string_view name_prefix = "violates check constraint \"";
  if (const std::size_t index = text.find(name_prefix);
      error.code == error_code::check_violation && index != text.npos) {
    const std::string_view name = text.substr(index + name_prefix.size());
    error.constraint_name = name.substr(0, name.rfind('"'));
  }
  throw std::move(error);
}

Value find_key_site(const Call& call) {
  if (std::ranges::any_of(call.arguments, &Value::is_null) || call.get_integer(0) < 1) return {};
  Row key;
  for (const Value* value : call.arguments.subspan(1)) key.push_back(*value);
  return Value(compute_key_site(key, call.get_integer(0)));
}

Value draw_fraction(const Call& call) {
  return Value(static_cast<double>(call.environment.draw_random_bits() >> 11) * 0x1p-53);
}

// Version 4, variant 1.
Value generate_random_uuid(const Call& call) {
  const auto [high, low] = call.environment.draw_secret_bits();
  std::string bytes;
  append_big_endian(bytes, (high & ~0xf000ULL) | 0x4000, 8);
  append_big_endian(bytes, (low >> 2) | (1ULL << 63), 8);
  return Value(std::move(bytes));
}

// As in PostgreSQL, a unit is used up to 10,240, and halves are rounded away from zero.
Value format_byte_count(std::int64_t byte_count) {
  constexpr std::int64_t limit = 10240;
  if (byte_count > -limit && byte_count < limit) return Value(fmt::format("{} bytes", byte_count));
  std::int64_t halves = byte_count / 512;
  std::string_view prefixes = "kMGTP";
  for (; prefixes.size() > 1 && std::abs(halves) >= 2 * limit - 1; prefixes.remove_prefix(1))
    halves /= 1024;
  return Value(fmt::format("{} {}B", (halves + (halves < 0 ? -1 : 1)) / 2, prefixes.front()));
}

}  // namespace

void throw_repeated_upsert() {
  Error error(error_code::cardinality_violation,
              "ON CONFLICT DO UPDATE command cannot affect row a second time");
  error.hint =
      "Ensure that no rows proposed for insertion within the same command have duplicate "
      "constrained values.";
  throw std::move(error);
}

std::vector<BuiltinFunction> get_utility_functions() {
  constexpr bool is_strict = false;
  return {
      {"greatest", {unknown, unknown}, unknown, choose_extreme<1>, {}, is_strict},
      {"least", {unknown, unknown}, unknown, choose_extreme<-1>, {}, is_strict},
      {"nullif", {unknown, unknown}, unknown, replace_with_null_if_equal, {}, is_strict},
      accept_any_count({"num_nulls", {any}, integer, count_arguments<true>}),
      accept_any_count({"num_nonnulls", {any}, integer, count_arguments<false>}),
      {"pg_size_pretty",
       {bigint},
       text,
       [](const Call& call) { return format_byte_count(call.get_value(0).get_integer()); }},
      {"pg_size_pretty",
       {numeric},
       text,
       [](const Call& call) {
         return format_byte_count(cast_value(call.get_value(0), numeric, bigint,
                                             CastContext::assignment, call.environment)
                                      .get_integer());
       }},
      // No table has partitions.
      return_set(
          {"pg_partition_ancestors", {oid}, regclass_array, [](const Call&) { return Value(); }},
          {{"relid", regclass}}),
      return_set({"pg_options_to_table", {text_array}, text_array, split_options},
                 {{"option_name", text}, {"option_value", text}}),
      return_set({"pg_get_keywords", {}, text_array, make_keyword_rows},
                 {{"word", text}, {"catcode", text}}),
      return_set({"_pg_expandarray", {integer_array}, integer_array, expand_array},
                 {{"_pg_expandarray", numbered_element}}),
      accept_any_count({key_site_function_name, {integer, any}, integer, find_key_site}),
      {raise_error_function_name, {text}, boolean, raise_error},
      {"random", {}, double_precision, draw_fraction, Volatility::per_call},
      {"gen_random_uuid", {}, uuid, generate_random_uuid, Volatility::per_call},
      {row_id_function_name,
       {},
       uuid,
       [](const Call& call) { return generate_row_id(call.environment); },
       Volatility::per_call},
  };
}

}  // namespace interlock::sql

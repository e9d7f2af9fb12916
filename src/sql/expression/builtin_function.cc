#include "sql/expression/builtin_function.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "sql/types/cast.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

using FunctionTable = absl::flat_hash_map<std::string_view, std::vector<BuiltinFunction>>;
using Candidates = std::vector<const BuiltinFunction*>;

FunctionTable build_function_table() {
  FunctionTable table;
  for (const auto get_functions :
       {get_aggregate_functions, get_array_functions, get_binary_functions,
        get_bit_string_functions, get_datetime_functions, get_extension_functions,
        get_formatting_functions, get_json_construction_functions, get_json_query_functions,
        get_math_functions, get_network_functions, get_range_functions, get_regex_functions,
        get_string_functions, get_utility_functions}) {
    for (const BuiltinFunction& function : get_functions())
      table[function.name].push_back(function);
  }
  return table;
}

bool is_operator(std::string_view name) {
  return !name.empty() && absl::ascii_ispunct(name.front()) && name.front() != '_';
}

bool is_preferred(TypeId id) {
  return id == TypeId::double_precision || id == TypeId::text || id == TypeId::timestamptz ||
         id == TypeId::boolean || id == TypeId::interval || id == TypeId::inet ||
         id == TypeId::varbit;
}

TypeCategory get_category(TypeId id) { return get_type_info(id).category; }

std::string describe_call(std::string_view name, std::span<const TypeId> argument_types) {
  std::vector<std::string> names;
  for (const TypeId type : argument_types) names.push_back(format_type(type));
  if (!is_operator(name) || names.empty()) {
    return fmt::format("{}({})", name, fmt::join(names, ", "));
  }
  names.insert(names.end() - 1, std::string(name));
  return fmt::to_string(fmt::join(names, " "));
}

// Returns the number of positions at which is_match(argument type, parameter type) holds.
template <typename Predicate>
std::size_t count_matches(const BuiltinFunction& function, std::span<const TypeId> argument_types,
                          Predicate is_match) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < argument_types.size(); ++index) {
    count += is_match(argument_types[index], function.get_parameter_type(index)) ? 1 : 0;
  }
  return count;
}

template <typename Predicate>
void keep_most_matches(Candidates& candidates, std::span<const TypeId> argument_types,
                       Predicate is_match) {
  std::size_t best_count = 0;
  for (const BuiltinFunction* function : candidates) {
    best_count = std::max(best_count, count_matches(*function, argument_types, is_match));
  }
  std::erase_if(candidates, [&](const BuiltinFunction* function) {
    return count_matches(*function, argument_types, is_match) < best_count;
  });
}

// An unknown argument is a string if any candidate takes one. Otherwise, if all take one category,
// it is that category's preferred type.
void narrow_by_unknown_argument(Candidates& candidates, std::size_t index) {
  const auto get_type = [&](const BuiltinFunction* function) {
    return function->get_parameter_type(index);
  };
  const auto keep_if_any = [&](auto predicate) {
    if (std::ranges::none_of(candidates, predicate, get_type)) return;
    std::erase_if(candidates, [&](const auto* function) { return !predicate(get_type(function)); });
  };
  keep_if_any([](TypeId type) { return get_category(type) == TypeCategory::string; });
  const TypeCategory category = get_category(get_type(candidates.front()));
  const auto has_category = [&](TypeId type) { return get_category(type) == category; };
  if (std::ranges::all_of(candidates, has_category, get_type)) keep_if_any(is_preferred);
}

// A binary operator's unknown argument is first assumed to have the type of the other.
const BuiltinFunction* find_exact_match(std::string_view name, std::vector<TypeId> types) {
  if (is_operator(name) && types.size() == 2) {
    std::ranges::replace(types, TypeId::unknown, TypeId{types[types[0] == TypeId::unknown]});
  }
  for (const BuiltinFunction& function : get_overloads(name)) {
    if (function.parameter_types == types) return &function;
  }
  return nullptr;
}

}  // namespace

std::string BuiltinFunction::get_signature() const {
  std::vector<std::string_view> names;
  names.reserve(parameter_types.size());
  for (const TypeId type : parameter_types) names.push_back(get_type_info(type).catalog_name);
  return fmt::format("{}({})", name, fmt::join(names, ","));
}

std::string Call::format_argument(std::size_t index) const {
  return format_session_text(get_value(index), get_type(index), environment);
}

BuiltinFunction accept_nulls(BuiltinFunction function) {
  function.is_strict = false;
  return function;
}

BuiltinFunction accept_any_count(BuiltinFunction function) {
  function.is_variadic = true;
  return accept_nulls(std::move(function));
}

BuiltinFunction skip_size_charge(BuiltinFunction function) {
  function.has_size_charge = false;
  return function;
}

BuiltinFunction return_set(BuiltinFunction function, std::vector<SetColumn> columns) {
  function.set_columns = std::move(columns);
  return function;
}

std::span<const BuiltinFunction> get_overloads(std::string_view name) {
  static const FunctionTable table = build_function_table();
  const auto entry = table.find(name);
  if (entry == table.end()) return {};
  return entry->second;
}

std::string_view find_function_extension(std::string_view name) {
  const std::span<const BuiltinFunction> overloads = get_overloads(name);
  return overloads.empty() ? "" : overloads.front().extension;
}

const BuiltinFunction* find_function_by_signature(std::string_view signature) {
  for (const BuiltinFunction& function : get_overloads(signature.substr(0, signature.find('(')))) {
    if (function.get_signature() == signature) return &function;
  }
  return nullptr;
}

std::vector<const BuiltinFunction*> select_overloads(std::span<const BuiltinFunction> overloads,
                                                     std::span<const TypeId> argument_types) {
  const auto is_convertible = [](TypeId argument, TypeId parameter) {
    if (parameter == TypeId::any || parameter == TypeId::any_element) return true;
    if (parameter == TypeId::any_array)
      return argument == TypeId::unknown || Type(argument).is_array();
    return can_cast(argument, parameter, CastContext::implicit);
  };
  Candidates candidates;
  for (const BuiltinFunction& function : overloads) {
    if (function.accepts_argument_count(argument_types.size()) &&
        count_matches(function, argument_types, is_convertible) == argument_types.size()) {
      candidates.push_back(&function);
    }
  }
  if (candidates.empty()) return candidates;

  keep_most_matches(candidates, argument_types, std::equal_to());
  keep_most_matches(candidates, argument_types, [](TypeId argument, TypeId parameter) {
    return argument == parameter || (argument != TypeId::unknown && is_preferred(parameter) &&
                                     get_category(argument) == get_category(parameter));
  });
  for (std::size_t index = 0; index < argument_types.size(); ++index) {
    if (argument_types[index] == TypeId::unknown) narrow_by_unknown_argument(candidates, index);
  }
  if (candidates.size() == 1) return candidates;

  // Last, if the known arguments have one type, the unknown ones are assumed to have it too.
  std::vector<TypeId> known_types(argument_types.begin(), argument_types.end());
  std::erase(known_types, TypeId::unknown);
  if (!known_types.empty() &&
      std::ranges::count(known_types, known_types.front()) == std::ssize(known_types)) {
    known_types.resize(argument_types.size(), known_types.front());
    const auto is_match = [&](const BuiltinFunction* function) {
      return count_matches(*function, known_types, is_convertible) == known_types.size();
    };
    if (std::ranges::count_if(candidates, is_match) == 1)
      return {*std::ranges::find_if(candidates, is_match)};
  }
  return candidates;
}

const BuiltinFunction& resolve_function(std::string_view name,
                                        std::span<const TypeId> argument_types) {
  if (const auto* match = find_exact_match(name, {argument_types.begin(), argument_types.end()})) {
    return *match;
  }
  const Candidates candidates = select_overloads(get_overloads(name), argument_types);
  if (candidates.empty()) throw_undefined_function(name, argument_types);
  if (candidates.size() == 1) return *candidates.front();
  const std::string call = describe_call(name, argument_types);
  Error error(error_code::ambiguous_function, is_operator(name)
                                                  ? "operator is not unique: " + call
                                                  : fmt::format("function {} is not unique", call));
  error.hint = "You might need to add explicit type casts.";
  throw std::move(error);
}

void check_string_size(std::size_t byte_count) {
  constexpr std::size_t max_byte_count = std::size_t{16} << 20;
  if (byte_count > max_byte_count) {
    throw_error(error_code::program_limit_exceeded, "string of {} bytes exceeds the limit of {}",
                byte_count, max_byte_count);
  }
}

void throw_undefined_function(std::string_view name, std::span<const TypeId> argument_types) {
  const std::string call = describe_call(name, argument_types);
  Error error(error_code::undefined_function,
              is_operator(name) ? "operator does not exist: " + call
                                : fmt::format("function {} does not exist", call));
  error.hint = fmt::format(
      "No {} matches the given name and argument types. You might need to add explicit type casts.",
      is_operator(name) ? "operator" : "function");
  throw std::move(error);
}

}  // namespace interlock::sql

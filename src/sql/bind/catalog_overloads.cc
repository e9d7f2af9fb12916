#include "sql/bind/catalog_overloads.h"

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <optional>
#include <string>
#include <vector>

#include "sql/expression/builtin_function.h"
#include "sql/types/cast.h"

namespace interlock::sql {
namespace {

struct CatalogEntry {
  std::string_view name;
  // Separated by "|". Each is `cast_signature`, or parameters separated by spaces. A parameter is
  // "[name=]type", with "*" if it is variadic and then "?" if it has a default.
  std::string_view signatures;
};

constexpr std::string_view cast_signature = "::";  // The name is that of a type.
constexpr std::string_view unimplemented_function_detail =
    "It exists in PostgreSQL, but not in Interlock.";

// Sorted by name.
// NOLINTNEXTLINE(modernize-avoid-c-arrays): the length is that of the included list.
constexpr CatalogEntry catalog_entries[] = {
#include "sql/bind/catalog_signatures.inc"
};

using TypeNames = std::vector<std::string_view>;

std::vector<std::string_view> split_text(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  for (std::size_t end = 0; end != text.npos; text.remove_prefix(end + 1)) {
    end = text.find(separator);
    parts.push_back(text.substr(0, end));
  }
  return parts;
}

std::vector<std::string_view> list_signatures(std::string_view name) {
  const auto* entry = std::ranges::lower_bound(catalog_entries, name, {}, &CatalogEntry::name);
  if (entry == std::end(catalog_entries) || entry->name != name) return {};
  return split_text(entry->signatures, '|');
}

bool is_named(const Node& argument) {
  return argument.node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
}

// Returns the parameter's type for each argument of `call`, or nullopt if their number or their
// names do not fit `signature`.
std::optional<TypeNames> match_signature(std::string_view signature,
                                         const PgQuery__FuncCall& call) {
  if (signature == cast_signature) return std::nullopt;
  const TypeNames parameters = signature.empty() ? TypeNames() : split_text(signature, ' ');
  std::vector<bool> is_given(parameters.size());
  TypeNames types;
  for (const Node* argument : NodeList(call.args, call.n_args)) {
    std::size_t index = types.size();
    if (is_named(*argument)) {
      const std::string prefix = std::string(argument->named_arg_expr->name) + "=";
      index = std::ranges::find_if(
                  parameters, [&](std::string_view text) { return text.starts_with(prefix); }) -
              parameters.begin();
    } else if (signature.find('*') != signature.npos) {
      index = std::min(index, parameters.size() - 1);
    }
    if (index >= parameters.size()) return std::nullopt;
    is_given[index] = true;
    const std::string_view type = parameters[index].substr(parameters[index].find('=') + 1);
    types.push_back(type.substr(0, type.find_first_of("*?")));
  }
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    if (!is_given[index] && !parameters[index].ends_with('?')) return std::nullopt;
  }
  return types;
}

// Returns the type that stands for PostgreSQL's `type_name` in the choice of an overload, or
// nullopt if `argument` has no implicit cast to it. TypeId::any stands for one that does not exist
// here.
std::optional<TypeId> match_parameter(std::string_view type_name, Type argument) {
  const std::optional<TypeId> type = find_type_by_name(type_name);
  const bool is_match =
      argument.id == TypeId::unknown ||
      (type && can_cast(argument.id, *type, CastContext::implicit)) || type_name == "any" ||
      type_name == "anyelement" || type_name == "anycompatible" ||
      (type_name.starts_with("any") && type_name.ends_with("array") &&
       type_name.ends_with("nonarray") != argument.is_array()) ||
      (type_name == "anyenum" && argument.is_enum()) ||
      (type_name == "timetz" && argument.id == TypeId::time) ||
      (type_name.starts_with("reg") && can_cast(argument.id, TypeId::oid, CastContext::implicit)) ||
      (type == TypeId::regclass && (argument.id == TypeId::text || argument.id == TypeId::varchar));
  return is_match ? std::optional(type.value_or(TypeId::any)) : std::nullopt;
}

bool has_cast_syntax(std::string_view name, const PgQuery__FuncCall& call) {
  return call.n_args == 1 && !is_named(*call.args[0]) &&
         (find_type_by_name(name) ||
          std::ranges::count(list_signatures(name), cast_signature) != 0);
}

bool is_cast(std::string_view name, TypeId argument) {
  if (const std::optional<TypeId> type = find_type_by_name(name))
    return can_cast(argument, *type, CastContext::explicit_cast);
  return argument == TypeId::unknown || get_type_info(argument).category == TypeCategory::string;
}

}  // namespace

bool is_catalog_name(std::string_view name) {
  return !list_signatures(name).empty() || find_type_by_name(name);
}

bool may_be_catalog_call(std::string_view name, const PgQuery__FuncCall& call) {
  return has_cast_syntax(name, call) ||
         std::ranges::any_of(list_signatures(name), [&](std::string_view signature) {
           return match_signature(signature, call).has_value();
         });
}

bool is_catalog_call(std::string_view name, const PgQuery__FuncCall& call,
                     std::span<const TypeId> argument_types,
                     std::span<const TypeId> parameter_types) {
  // An exact match precedes a cast, which precedes any other match.
  if (has_cast_syntax(name, call) && is_cast(name, argument_types[0]) &&
      !std::ranges::equal(argument_types, parameter_types)) {
    return true;
  }
  std::vector<BuiltinFunction> candidates;
  for (const std::string_view signature : list_signatures(name)) {
    const std::optional<TypeNames> type_names = match_signature(signature, call);
    if (!type_names) continue;
    std::vector<TypeId> types;
    for (std::size_t index = 0; index < argument_types.size(); ++index) {
      if (const auto type = match_parameter((*type_names)[index], argument_types[index]))
        types.push_back(*type);
    }
    if (types.size() == argument_types.size()) candidates.push_back({name, std::move(types)});
  }
  if (candidates.empty()) return false;
  if (parameter_types.empty()) return true;
  candidates.push_back({name, {parameter_types.begin(), parameter_types.end()}});
  return select_overloads(candidates, argument_types) !=
         std::vector<const BuiltinFunction*>{&candidates.back()};
}

void throw_unimplemented_function(std::string_view name) {
  Error error(error_code::feature_not_supported,
              fmt::format("function {}() is not supported", name));
  error.detail = unimplemented_function_detail;
  throw std::move(error);
}

bool is_missing_function_error(const Error& error) {
  return error.code == error_code::undefined_function ||
         error.detail == unimplemented_function_detail;
}

}  // namespace interlock::sql

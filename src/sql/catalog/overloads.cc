#include "sql/catalog/overloads.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace interlock::sql {

Overloads list_overloads(const Catalog& catalog, std::string_view shared_name) {
  Overloads overloads;
  if (auto routine = catalog.find_routine(shared_name)) overloads.push_back(std::move(routine));
  const std::string prefix = std::string(shared_name) + overload_separator;
  for (auto entry = catalog.get_routines().lower_bound(prefix);
       entry != catalog.get_routines().end() && entry->first.starts_with(prefix); ++entry) {
    overloads.push_back(entry->second);
  }
  return overloads;
}

Overloads list_bound_overloads(const Catalog& catalog, std::string_view shared_name,
                               const NameBindings& bindings) {
  Overloads overloads = list_overloads(catalog, shared_name);
  std::erase_if(overloads,
                [&](const auto& routine) { return !bindings.routines.contains(routine->name); });
  return overloads;
}

// Error messages show the types. Nothing reads them, so they need not follow a renaming.
std::string make_overload_name(const Catalog& catalog, const Routine& routine) {
  for (const auto& other : list_overloads(catalog, routine.name)) {
    if (std::ranges::equal(other->parameters, routine.parameters, {}, &RoutineParameter::type,
                           &RoutineParameter::type))
      return other->name;
  }
  if (catalog.find_routine(routine.name) == nullptr) return routine.name;
  std::vector<std::string> types;
  for (const RoutineParameter& parameter : routine.parameters)
    std::ranges::replace(types.emplace_back(format_type(parameter.type.id)), '.', '_');
  std::string name =
      fmt::format("{}{}({})", routine.name, overload_separator, fmt::join(types, ", "));
  while (catalog.find_routine(name) != nullptr) name += overload_separator;
  return name;
}

}  // namespace interlock::sql

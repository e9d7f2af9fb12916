#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

// Routines of one schema can share a name. Catalog::resolve_name() returns that *shared name*. It
// is the stored name of at most one of them. Each other has a suffix, which split_name() removes.
namespace interlock::sql {

// It starts the suffix. No new object's name may contain it.
inline constexpr char overload_separator = '\x1f';

inline std::string_view get_shared_name(std::string_view stored_name) {
  return stored_name.substr(0, stored_name.find(overload_separator));
}

using Overloads = std::vector<std::shared_ptr<const Routine>>;

Overloads list_overloads(const Catalog& catalog, std::string_view shared_name);
// Returns those that stored text with `bindings` uses.
Overloads list_bound_overloads(const Catalog& catalog, std::string_view shared_name,
                               const NameBindings& bindings);

// The name of `routine` is a shared one. Returns the stored name of the overload with its parameter
// types, or else an unused one.
std::string make_overload_name(const Catalog& catalog, const Routine& routine);

}  // namespace interlock::sql

#pragma once

#include <functional>
#include <span>
#include <vector>

#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

// A function of pg_catalog whose result depends only on the catalog, such as pg_get_indexdef().
struct SystemFunction : SessionFunction {
  std::function<Value(const CatalogSnapshot& snapshot, const Row& arguments)>
      call;  // Throws Error.
  bool is_strict = true;
  // If set, `arguments` end with an added one, which is true under IntervalStyle=iso_8601.
  bool takes_interval_style = false;
};

std::span<const SystemFunction> get_system_functions();

// In reference_functions.cc: regclass(text), to_regclass(text) and the like.
std::vector<SystemFunction> define_reference_functions();

}  // namespace interlock::sql

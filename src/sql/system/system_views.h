#pragma once

#include <span>
#include <string_view>

namespace interlock::sql {

// A view of pg_catalog or information_schema over the system tables.
struct SystemView {
  std::string_view schema;
  std::string_view name;
  std::string_view query;
};

std::span<const SystemView> get_system_views();

}  // namespace interlock::sql

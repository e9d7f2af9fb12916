#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

// One look-up of a name, whether or not it found an object.
struct NameRead {
  auto operator<=>(const NameRead&) const = default;

  NameKind kind = NameKind::relation;
  std::string schema;  // Empty if the search path chooses it.
  std::string name;
  // Those of an enclosing routine, which replace the session's.
  std::optional<std::string> search_path;
  std::optional<std::string> definer_role;
  // The statement changes its search path, so the name may be looked up in any schema.
  bool has_dynamic_path = false;
};

// The look-ups of one plan, with those of its views and routines.
struct PlanNames {
  void add_read(NameRead read);

  std::uint64_t catalog_version = 0;
  std::vector<NameRead> reads;
};

// How the object of a name differs between two catalogs, in ascending order.
enum class NameChange {
  none,
  table_definition,  // The same table, whose columns have kept their names and types.
  table_columns,     // The same table.
  meaning,           // Another object or none, or another definition of anything but a table.
};

// What a session adds to a look-up.
struct SessionPath {
  bool operator==(const SessionPath&) const = default;

  std::string setting;  // Of search_path.
  std::string role_name;
  std::string administrator_name;
};

// `name` is a stored name.
NameChange compare_object(NameKind kind, std::string_view name, const Catalog& before,
                          const Catalog& after);
NameChange compare_name(const NameRead& read, const SessionPath& path, const Catalog& before,
                        const Catalog& after);

// True if `text`, a statement, may name an object, a schema or a role that differs between the
// catalogs. The answer is true for an object of that name in any schema.
bool mentions_changed_name(std::string_view text, const Catalog& before, const Catalog& after);

}  // namespace interlock::sql

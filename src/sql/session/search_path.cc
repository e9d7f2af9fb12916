#include "sql/session/search_path.h"

#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "sql/catalog/role_privileges.h"

namespace interlock::sql {

std::shared_ptr<const Catalog> SearchPathCache::apply_search_path(
    const std::shared_ptr<const Catalog>& catalog, std::string_view setting,
    RoleSchemas role_schemas) {
  const std::string role(role_schemas.current_role == role_schemas.administrator
                             ? bootstrap_role
                             : role_schemas.current_role);
  for (std::string* schema : {&role_schemas.current_role, &role_schemas.administrator}) {
    if (!catalog->has_schema(*schema)) schema->clear();
  }
  SearchPath path = catalog->resolve_search_path(setting, role_schemas.current_role);
  // As in PostgreSQL, the path skips a schema without USAGE. A long read may predate the role.
  if (find_role(*catalog, role)) {
    const RolePrivileges privileges(*catalog, role);
    role_schemas.unfiltered_path = path;
    std::erase_if(path, [&](const std::string& schema) {
      return catalog->has_schema(schema) &&
             !privileges.has_privilege({identify_schema(schema), privilege::usage});
    });
    if (role_schemas.unfiltered_path == path) role_schemas.unfiltered_path.clear();
  }
  if (path == catalog->get_search_path() && role_schemas == catalog->get_role_schemas())
    return catalog;

  std::erase_if(copies_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Catalog>& cached =
      copies_[{catalog->get_version(), catalog->get_in_doubt_version(), path, role_schemas}];
  if (auto copy = cached.lock()) return copy;
  const auto copy = std::make_shared<Catalog>(*catalog);
  copy->set_search_path(std::move(path));
  copy->set_role_schemas(std::move(role_schemas));
  cached = copy;
  return copy;
}

}  // namespace interlock::sql

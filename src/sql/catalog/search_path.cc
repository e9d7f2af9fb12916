#include "sql/catalog/search_path.h"

#include <algorithm>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/ascii.h"
#include "sql/catalog/role_privileges.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {

// Returns false only if no routine of `catalog` can set a search path.
bool SearchPathCache::has_routine_path(const Catalog& catalog) {
  const std::pair identity(catalog.get_version(), catalog.get_database_id());
  if (std::exchange(scanned_identity_, identity) != identity) {
    has_routine_path_ = std::ranges::any_of(catalog.get_routines(), [](const auto& entry) {
      return to_lower_case(entry.second->definition).find("search_path") != std::string::npos;
    });
  }
  return has_routine_path_;
}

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
  role_schemas.unfiltered_path = path;
  remove_unusable_schemas(*catalog, role, path);
  if (role_schemas.unfiltered_path == path) role_schemas.unfiltered_path.clear();
  SearchPath declared_path = parse_identifier_list(setting).value_or(SearchPath());
  if (std::ranges::any_of(
          declared_path, [&](const std::string& name) { return catalog->is_missing_schema(name); }))
    role_schemas.declared_path = std::move(declared_path);
  if (has_routine_path(*catalog))
    role_schemas.unusable_schemas = list_unusable_schemas(*catalog, role);
  if (path == catalog->get_search_path() && role_schemas == catalog->get_role_schemas())
    return catalog;

  std::erase_if(copies_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Catalog>& cached =
      copies_[{catalog->get_version(), catalog->get_database_id(), path, role_schemas}];
  if (auto copy = cached.lock()) return copy;
  const auto copy = std::make_shared<Catalog>(*catalog);
  copy->set_search_path(std::move(path));
  copy->set_role_schemas(std::move(role_schemas));
  cached = copy;
  return copy;
}

}  // namespace interlock::sql

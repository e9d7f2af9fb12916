#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <tuple>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

inline constexpr std::string_view default_search_path = "\"$user\", public";

// Gives catalogs the search paths of sessions. Sessions with equal paths get the same copy, so they
// share their plans. Not thread-safe.
class SearchPathCache {
 public:
  // `setting` is a valid value of search_path. Returns `catalog` itself if it has that path.
  // `role_schemas` need not exist.
  std::shared_ptr<const Catalog> apply_search_path(const std::shared_ptr<const Catalog>& catalog,
                                                   std::string_view setting,
                                                   RoleSchemas role_schemas);

 private:
  bool has_routine_path(const Catalog& catalog);

  // Of the catalog that has_routine_path_ describes.
  std::pair<std::uint64_t, DatabaseId> scanned_identity_;
  bool has_routine_path_ = false;
  // By the catalog's version and database, the path and the roles' schemas.
  std::map<std::tuple<std::uint64_t, DatabaseId, SearchPath, RoleSchemas>,
           std::weak_ptr<const Catalog>>
      copies_;
};

}  // namespace interlock::sql

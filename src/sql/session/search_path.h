#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string_view>
#include <utility>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

// Gives catalogs the search paths of sessions. Sessions with equal paths get the same copy, so they
// share their plans. Not thread-safe.
class SearchPathCache {
 public:
  // `setting` is a valid value of search_path. Returns `catalog` itself if it has that path.
  std::shared_ptr<const Catalog> apply_search_path(const std::shared_ptr<const Catalog>& catalog,
                                                   std::string_view setting,
                                                   std::string_view user_name);

 private:
  // By the catalog's version and the path.
  std::map<std::pair<std::uint64_t, SearchPath>, std::weak_ptr<const Catalog>> copies_;
};

}  // namespace interlock::sql

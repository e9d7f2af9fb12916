#include "sql/session/search_path.h"

#include <algorithm>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

namespace interlock::sql {

std::shared_ptr<const Catalog> SearchPathCache::apply_search_path(
    const std::shared_ptr<const Catalog>& catalog, std::string_view setting,
    std::string_view user_name) {
  SearchPath path;
  for (std::string& schema : parse_identifier_list(setting).value_or(SearchPath())) {
    if (schema == "$user") schema = user_name;
    if (catalog->has_schema(schema) && std::ranges::count(path, schema) == 0)
      path.push_back(std::move(schema));
  }
  if (path == catalog->get_search_path()) return catalog;

  std::erase_if(copies_, [](const auto& entry) { return entry.second.expired(); });
  std::weak_ptr<const Catalog>& cached = copies_[{catalog->get_version(), path}];
  if (auto copy = cached.lock()) return copy;
  const auto copy = std::make_shared<Catalog>(*catalog);
  copy->set_search_path(std::move(path));
  cached = copy;
  return copy;
}

}  // namespace interlock::sql

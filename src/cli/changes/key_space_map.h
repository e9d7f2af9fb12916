#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string_view>
#include <utility>

#include "base/ids.h"
#include "kv/key_space_set.h"
#include "sql/catalog/catalog.h"

namespace interlock::cli {

// Has a value for each index, and finds it by a key and the site that stores that key. The key
// space alone is ambiguous: the tables recovered_* of several sites share that of their original.
template <typename T>
class KeySpaceMap {
 public:
  void clear() { values_.clear(); }

  void put_value(const sql::Table& table, const sql::Index& index, T value) {
    const SiteId site = table.is_replicated ? all_sites : table.fixed_site;
    values_[{static_cast<std::uint64_t>(index.key_space), site}] = std::move(value);
  }

  // Returns null if no index has `key` at `site`.
  const T* find_value(SiteId site, std::string_view key) const {
    const std::uint64_t key_space = kv::get_key_space(key);
    auto found = values_.find({key_space, all_sites});
    if (found == values_.end()) found = values_.find({key_space, site});
    return found == values_.end() ? nullptr : &found->second;
  }

 private:
  static constexpr SiteId all_sites = 0;

  absl::flat_hash_map<std::pair<std::uint64_t, SiteId>, T> values_;
};

}  // namespace interlock::cli

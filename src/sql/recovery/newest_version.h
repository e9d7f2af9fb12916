#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>
#include <tuple>

#include "base/id_set.h"
#include "sql/catalog/catalog.h"

namespace interlock::sql {

// Returns the newest of the sites' catalog `versions`. `source_sites` have the most complete logs.
//
// Release 0.2.0 drew unordered versions, so only a short distance proves an order. Beyond that
// distance the logs decide. Between equal logs the count of changes decides if `are_ordered`, and
// otherwise the most common version wins.
inline std::uint64_t choose_newest_version(const std::map<SiteId, std::uint64_t>& versions,
                                           SiteSet source_sites, bool are_ordered) {
  const auto get_rank = [&](const auto& candidate) {
    const std::uint64_t version = candidate.second;
    const auto is_successor = [&](std::uint64_t other) {
      return Catalog::is_later_version(other, version);
    };
    const auto is_same_or_ancestor = [&](std::uint64_t other) {
      return other == version || Catalog::is_later_version(version, other) ||
             (are_ordered && static_cast<std::int32_t>((version >> 32) - (other >> 32)) > 0);
    };
    const auto others = std::views::values(versions);
    return std::tuple(std::ranges::none_of(others, is_successor),
                      source_sites.contains(candidate.first),
                      std::ranges::count_if(others, is_same_or_ancestor));
  };
  return std::ranges::max_element(versions, {}, get_rank)->second;
}

}  // namespace interlock::sql

#pragma once

#include <cstdint>

#include "base/id_set.h"
#include "proto/lineage.pb.h"

namespace interlock::kv {

// Marks the fence of a site that is being removed by force. The nonce of a leader is odd.
inline constexpr std::uint64_t lost_site_nonce = 2;

// Returns the sites for which the owner of `lineage` has logged such a fence.
inline SiteSet get_fenced_lost_sites(const proto::SiteLineage& lineage) {
  SiteSet sites;
  for (int index = 0; index < lineage.sites_size(); ++index) {
    if (lineage.sites(index).leader_nonce() == lost_site_nonce) sites.insert(index + 1);
  }
  return sites;
}

}  // namespace interlock::kv

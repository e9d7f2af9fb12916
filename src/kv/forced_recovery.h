#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "proto/lineage.pb.h"

// What the layers that take part in the recovery from the loss of a site's log share.
namespace interlock::kv {

// Requests wait this long after an election for the recovery. Later ones are refused.
inline constexpr Duration recovery_wait_timeout = 5s;

// The recovery term of a site that was restored from the data of a release which logs no forced
// recovery. It may have been between a loss and its repair.
inline constexpr std::uint64_t unknown_recovery_term = UINT64_MAX;

// True if the log of the leader that began at `term_start` lacks `known`, a position of its site.
inline bool lacks_position(const proto::SitePosition& term_start,
                           const proto::SitePosition& known) {
  return term_start.term() == known.term()
             ? term_start.leader_nonce() != known.leader_nonce()
             : term_start.term() > known.term() &&
                   term_start.applied_index() <= known.applied_index();
}

// Returns the last position of `site` that the owner of `lineage` logged before the forced recovery
// of `site` in `recovery_term`. Its term is 0 if there is none.
inline proto::SitePosition get_pre_recovery_position(const proto::SiteLineage& lineage, SiteId site,
                                                     std::uint64_t recovery_term) {
  const int index = static_cast<int>(site - 1);
  if (index < lineage.sites_size() && lineage.sites(index).term() < recovery_term)
    return lineage.sites(index);
  return index < lineage.pre_recovery_sites_size() ? lineage.pre_recovery_sites(index)
                                                   : proto::SitePosition();
}

}  // namespace interlock::kv

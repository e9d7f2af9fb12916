#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "proto/site_loss.pb.h"
#include "raft/log_store.h"

// The steps of restoring some sites while the others run, without their I/O. In order:
// choose_restore_term(), add_fence() for each lost site, the site call fence_site at every
// surviving site, add_fence_clock() with each result, and then the initial state of each node.
namespace interlock::site {

// Sets the restore term of `plan`, whose `sites` are complete, and adds the fences of earlier
// restores. `survivors` has the history of every site that is not restored.
void choose_restore_term(proto::RestorePlan& plan, std::span<const proto::SiteHistory> survivors);
// Returns the argument of fence_site. `nonce` is random.
proto::HeardPosition add_fence(proto::RestorePlan& plan, SiteId site, std::uint64_t site_id,
                               std::uint64_t nonce);
void add_fence_clock(proto::RestorePlan& plan, LogicalTime clock);

// Throws Error if `plan` does not restore `site`.
const proto::RestorePlan::Site& get_planned_site(const proto::RestorePlan& plan, SiteId site);
// `state` is the checkpoint state after the last planned entry of `site`. Throws Error.
std::string make_restored_state(std::string_view state, const proto::RestorePlan& plan,
                                SiteId site);
// To Raft, to mirrors and to the recovery job, a restore is a forced recovery.
raft::HardState make_restored_hard_state(const proto::RestorePlan& plan);

}  // namespace interlock::site

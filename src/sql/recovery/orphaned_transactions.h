#pragma once

#include "sql/recovery/known_topology.h"

namespace interlock::sql {

// Decides the prepared transactions whose home sites are refused. One commits if any remaining
// site has committed it. Returns false while a site has not applied `topology`. The sites start to
// refuse `fenced_site`, if given, although `topology` still has it. Throws Error.
Task<bool> resolve_orphaned_transactions(SiteCaller call_site, const kv::Topology& topology,
                                         SiteId fenced_site = {});

}  // namespace interlock::sql

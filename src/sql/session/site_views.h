#pragma once

#include <vector>

#include "base/task.h"
#include "proto/operation.pb.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

// Runs `call` at its site. Throws Error.
Task<proto::TextTable> call_site(Session& session, proto::SiteCall call);

// Runs `call` at every site at once, and returns the answers in site order. A site that fails is
// left out with a warning.
Task<std::vector<proto::TextTable>> call_all_sites(Session& session, proto::SiteCall call);

// Returns a table for each of kv::get_system_views().
std::vector<VirtualTableDefinition> define_site_views();

}  // namespace interlock::sql

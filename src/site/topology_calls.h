#pragma once

#include <string>

#include "site/site_call_handler.h"

// A leader's part in adding and removing sites.
namespace interlock::site {

// Returns what must happen before the site can leave its state, or nothing.
std::string describe_site_wait(const SiteCallHandler& handler);

// As SiteCallHandler::run_call(), but returns false if `call` does not concern the topology.
bool run_topology_call(const SiteCallHandler& handler, const proto::SiteCall& call,
                       const SiteCallHandler::Callback& on_result);

}  // namespace interlock::site

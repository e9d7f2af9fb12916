#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "kv/topology.h"
#include "sql/ddl/topology_context.h"

// One step of a change of the topology is one transaction on the catalog. It commits only if every
// site still has the catalog that it was derived from, so concurrent drivers and cancellations are
// safe. The tasks throw Error.
namespace interlock::sql {

// A row of the view interlock_members.
struct MemberStatus {
  std::uint64_t epoch = 0;
  std::string waiting_for;
};

// Returns the sites that take part in the step from `current` to `next`.
SiteSet get_step_sites(const kv::Topology& current, const kv::Topology& next);

// Fails with 40001 if one of `sites` does not answer. Call it before a step, which would otherwise
// hold its locks at the other sites while it waits for that one.
Task<std::map<SiteId, MemberStatus>> probe_sites(TopologyContext& context, SiteSet sites);

// Replaces the topology of `catalog` by `next`. Fails with stale_catalog if `catalog` is outdated.
//  - A site that becomes `copying` gets the whole catalog, and must have no data.
//  - A site that becomes `draining` must have no rows, no fixed table and no index job.
Task<> commit_topology(TopologyContext& context, const Catalog& catalog, const kv::Topology& next);

// Returns the delay after `failure_count` failures of commit_topology(). An attempt that times out
// behind a long transaction has blocked the other clients, which then need time to catch up.
Duration get_step_backoff(std::uint32_t failure_count);

// Returns the log message for a committed step, which has changed `site`.
std::string describe_step(const kv::Topology& topology, SiteId site);

// Fails with stale_catalog unless the site has `topology`, whose epoch is not 0.
proto::Operation make_topology_check_operation(const kv::Topology& topology);

}  // namespace interlock::sql

#pragma once

#include <cstdint>
#include <string>

#include "kv/topology.h"
#include "sql/jobs/job_context.h"
#include "sql/recovery/known_topology.h"

// One step of a change of the topology is one transaction on the catalog. It locks no table, and
// commits only if every site still has the catalog that it was derived from. So concurrent drivers
// and cancellations are safe. The tasks throw Error.
namespace interlock::sql {

struct CurrentTopology {
  kv::Topology topology;
  // False if it comes from the cluster file, because the catalog row is absent, older, or from the
  // source of a restored backup.
  bool is_stored = false;
  std::uint64_t origin = 0;
  Catalog version_catalog;  // It has only the version.
};

// A step needs a locked read, which fails before cluster version 5. An unlocked read does not wait
// for a step that is in doubt, and may lack it.
enum class TopologyRead : std::uint8_t { locked, unlocked };

Task<CurrentTopology> read_topology(JobContext& context, SiteCaller call_site, TopologyRead mode);

void put_topology(CatalogChange& change, const kv::Topology& topology, std::uint64_t origin);

// Returns the operations that store `next` at those sites. They fail with stale_catalog if the
// catalog has changed since `current` was read.
SiteOperations make_topology_step(JobContext& context, const CurrentTopology& current,
                                  const kv::Topology& next);

// A row of the view interlock_members.
struct MemberStatus {
  std::uint64_t epoch = 0;
  std::string state;
  std::string waiting_for;
};

Task<MemberStatus> read_member_status(SiteCaller call_site, SiteId site);

// Returns the log message for a committed step, which has changed `site`.
std::string describe_topology_step(const kv::Topology& topology, SiteId site);

}  // namespace interlock::sql

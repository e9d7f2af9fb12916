#pragma once

#include <cstdint>

#include "sql/ddl/entry_copy.h"
#include "sql/ddl/topology_context.h"

// How tables, sequences, global keys and advisory locks follow a change of the sites. The tasks
// throw Error, and may then be repeated. See journal/sites-in-plans.md.
namespace interlock::sql {

// Adds the step from the topology of `catalog` to `next` to `change`. Each table whose sites differ
// gets a new version, which invalidates its plans. May run a round of `transaction`. Returns
// operations that must commit together with `change`, which must check the version of `catalog`.
Task<SiteOperations> change_topology(JobTransaction& transaction, const Catalog& catalog,
                                     const kv::Topology& next, Environment& environment,
                                     CatalogChange& change);

// Moves the sequence counters and global key entries of a draining site to its successor. One
// object serves one epoch.
class SiteDrain {
 public:
  SiteDrain(TopologyContext& context, std::uint64_t chunk_row_count)
      : context_(context), entry_copy_(context, chunk_row_count) {}

  // Runs at most one transaction. Returns true if the site can be closed. After an error, pass a
  // newer `catalog`.
  Task<bool> run_step(const Catalog& catalog);

 private:
  TopologyContext& context_;
  EntryCopy entry_copy_;
};

// Gives the home site, if it is active, its own counters of the sequences, and erases the entries
// that a canceled drain has left there. No result of a statement depends on either.
Task<> settle_site(TopologyContext& context, std::uint64_t chunk_row_count);

}  // namespace interlock::sql

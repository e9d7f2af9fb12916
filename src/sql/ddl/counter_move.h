#pragma once

#include "sql/ddl/topology_context.h"

namespace interlock::sql {

// Runs one transaction that gives the active `site` counters of sequences that lack one there, or
// moves counters away from the draining `site`. Returns false if no sequence of `catalog` needs
// that. Throws Error.
//
// As after ALTER SEQUENCE, all counters of such a sequence are replaced, and continue beyond its
// last value. This is not part of a step of the topology, which locks the tables: a client that has
// locked a table may wait for a counter in another transaction, which deadlock detection does not
// see. Until a site has a counter, it uses that of another site.
Task<bool> move_counters(TopologyContext& context, const Catalog& catalog, SiteId site);

}  // namespace interlock::sql

#pragma once

#include <span>

#include "kv/row_store.h"
#include "kv/topology.h"

// A restored cluster has the sites of its `source`, because keys and counters depend on their
// numbers and successors, and the nodes of its own cluster file. Failures are thrown as Error.
namespace interlock::cli {

// Returns the sites that are restored. A running addition or drain is canceled, and a closed site
// is retired.
SiteSet get_restored_sites(const kv::Topology& source);

// Returns the topology for a cluster file. The restored sites get the nodes of `sites`, in order.
kv::Topology make_restored_topology(const kv::Topology& source,
                                    std::span<const kv::Topology::Site> sites);

// Returns the topology that a cluster with the file's topology `configured` must store. Throws if
// that does not fit `source`.
kv::Topology make_stored_topology(const kv::Topology& source, const kv::Topology& configured);

// Replaces the topology in `rows`, and in each prepared transaction of `checkpoint`.
void store_topology(const kv::Topology& topology, kv::RowStore& rows, kv::Checkpoint& checkpoint);

}  // namespace interlock::cli

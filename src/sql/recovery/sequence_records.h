#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "proto/operation.pb.h"
#include "sql/catalog/sequence.h"

namespace interlock::sql {

// What the sites have recorded of one sequence, from which a lost counter is estimated.
struct SequenceRecords {
  // Returns the operation whose result at each site add_site() takes as `skip_scan`.
  proto::Operation make_skip_scan() const;
  // Throws Error.
  void add_site(SiteId site, proto::CounterState counter, const proto::OperationResult& skip_scan);

  Sequence sequence;
  // Every state has its origin. The row of a site without a counter of its own is a copy of that of
  // get_counter_site().
  std::map<SiteId, proto::CounterState> counters;
  std::vector<SiteId> sites_with_origin;  // Those at which a setval() has replaced the first.
  // The positions to which earlier recoveries have moved each site's counter.
  std::multimap<SiteId, proto::CounterState> skips;
};

// Returns a position past all that `site` may have handed out, or suspended_position. `counter` has
// the current origin, and the last known position of that site's own counter.
std::uint64_t find_unused_position(const SequenceRecords& records, SiteId site,
                                   proto::CounterState counter);

}  // namespace interlock::sql

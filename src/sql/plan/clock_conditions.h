#pragma once

#include "base/cluster_version.h"
#include "sql/logical/node_builder.h"

namespace interlock::sql {

// Decides which conditions with clock_timestamp() the gateway tests.
//
// A site scans a page of rows before the gateway takes the first. That is a valid result for a
// deadline such as `expires_at < clock_timestamp()`, and saves sending every row. It is none if the
// condition can measure the scan, or if a call can delay the next row.
//
// A site before cluster version 5 has the time at which the operation was built, which can precede
// the commit of a row. So the gateway then tests deadlines too.
class ClockConditions {
 public:
  ClockConditions(const LogicalPlan& plan, ClusterVersion version);

  // True if `condition` is not valid at a site, given that `scan` has several rows.
  bool needs_running_clock(const logical::Scan& scan, const Expression& condition) const;
  // True if the gateway tests `condition`, given that `scan` has several rows.
  bool is_gateway_condition(const logical::Scan& scan, const Expression& condition) const;
  // True if the gateway must test one of `conditions`, which are all those of `scan`.
  bool needs_gateway(const logical::Scan& scan, const Conditions& conditions) const;

 private:
  void add_query(const LogicalNode& query);

  // The gateway could starve if it tested the rows of SKIP LOCKED before it claimed them.
  bool has_site_clock(const logical::Scan& scan) const {
    return version_ >= ClusterVersion::v5 || scan.lock_wait == LockWait::skip;
  }

  ClusterVersion version_;
  ColumnSet delayed_scans_;  // The first column of each Scan whose query has a volatile call.
};

}  // namespace interlock::sql

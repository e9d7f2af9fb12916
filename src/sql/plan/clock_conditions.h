#pragma once

#include "sql/logical/node_builder.h"

namespace interlock::sql {

// Decides which conditions with clock_timestamp() the gateway tests.
//
// A site has one value of the clock for a scan (clock_wait.h), as if the scan took no time. That is
// a valid result for a deadline such as `expires_at < clock_timestamp()`, and saves sending every
// row. It is none if the condition can measure the scan, or if a call can delay the next row.
class ClockConditions {
 public:
  explicit ClockConditions(const LogicalPlan& plan);

  // True if `condition` is not valid at a site, given that `scan` has several rows.
  bool needs_running_clock(const logical::Scan& scan, const Expression& condition) const;
  // True if the gateway must test one of `conditions`, which are all those of `scan`.
  bool needs_gateway(const logical::Scan& scan, const Conditions& conditions) const;

 private:
  void add_query(const LogicalNode& query);

  ColumnSet delayed_scans_;  // The first column of each Scan whose query has a volatile call.
};

}  // namespace interlock::sql

#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "simulation/recovery_client.h"

namespace interlock::simulation {

// Checks what must hold after the recoveries of a run. It throws Violation.
class RecoveryChecker {
 public:
  RecoveryChecker(Context& context, const Scenario& scenario, Cluster& cluster)
      : context_(context),
        scenario_(scenario),
        cluster_(cluster),
        client_(context, cluster, 1, "recovery checker") {}

  // Records the tokens that each site's leader stores, until `end_time`.
  Task<> observe_tokens(TimePoint end_time);
  // The site's tokens so far may be lost.
  void forget_tokens(SiteId site) { observed_tokens_.erase(site); }

  // True if no site is recovering, and none has an unfinished job or a prepared transaction.
  Task<bool> is_cluster_idle();
  // Compares the leaders' stores: catalogs, copies, indexes, constraints and tokens. No row of
  // `intact_site` may have left its table.
  void check_stores(std::optional<SiteId> intact_site);
  // Compares the constraints' states and the report with the rows. Then it does what the report
  // asks of the operator, after which the constraints must be valid.
  Task<> check_and_restore_constraints();

  // Repeats `text` after an abort.
  Task<std::vector<Row>> query_rows(std::string text);

 private:
  Task<bool> query_condition(std::string text);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  SqlClient client_;
  std::map<SiteId, std::set<std::string>> observed_tokens_;
};

}  // namespace interlock::simulation

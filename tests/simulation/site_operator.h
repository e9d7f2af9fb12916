#pragma once

#include <string>
#include <utility>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Adds sites, retires them, cancels changes, and removes destroyed sites by force. Throws
// Violation.
class SiteOperator {
 public:
  // Unless `retires_founding_sites`, the other clients of the simulation can run beside it.
  SiteOperator(Context& context, const Scenario& scenario, Cluster& cluster,
               bool retires_founding_sites);

  // The tasks end after `end_time`, once no change can start and every added node has started.
  std::vector<Task<>> create_tasks(TimePoint end_time);

  // Returns the sites that may be destroyed, even before they exist. They get no checked rows.
  SiteSet get_expendable_sites() const { return expendable_sites_; }
  // A site's last transaction before its destruction is one of these, if it can commit.
  void set_last_statements(std::vector<std::string> statements) {
    last_statements_ = std::move(statements);
  }
  // Connects `client` to a running node of one of `sites` that is active or draining.
  Task<> connect_client(SqlClient& client, SiteSet sites);

 private:
  Task<> change_sites(TimePoint end_time);
  Task<> start_change();
  Task<> destroy_site(SiteId site);
  // Restarts the nodes of `site` that wait for acceptance, which no other site is left to give.
  void accept_rebooted_site(SiteId site);
  // Commits a transaction at `site`, whose decision reaches only some of the other sites.
  Task<> lose_last_decision(SiteId site);
  Task<> supervise_change(TimePoint end_time);
  // Calls `function` with the current epoch, and then `arguments`. Returns true if it succeeded.
  Task<bool> call_function(std::string_view function, std::string arguments);
  Task<> start_added_nodes();

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  const bool retires_founding_sites_;
  const double cancel_probability_;
  SiteSet expendable_sites_;
  SqlClient client_;
  std::vector<std::string> last_statements_;
  bool is_changing_sites_ = true;
};

}  // namespace interlock::simulation

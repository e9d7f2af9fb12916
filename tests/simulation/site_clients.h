#pragma once

#include <deque>
#include <set>
#include <string>
#include <vector>

#include "simulation/site_operator.h"

namespace interlock::simulation {

// Clients whose rows follow the sites that SiteOperator adds and retires. They check that no row,
// global key, sequence value or replicated row is lost or duplicated. Throws Violation.
class SiteClients {
 public:
  SiteClients(Context& context, const Scenario& scenario, Cluster& cluster,
              SiteOperator& site_operator);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);
  Task<> check_final_state();

 private:
  Task<> run_client(SqlClient& client, TimePoint end_time);
  Task<> transfer_amount(SqlClient& client);
  Task<> relocate_purse(SqlClient& client);
  Task<> insert_receipt(SqlClient& client);
  Task<> insert_duplicate(SqlClient& client);
  Task<> raise_fare(SqlClient& client);
  Task<> read_fares(SqlClient& client);
  Task<> change_schema(SqlClient& client);
  // Returns false if the transaction has aborted.
  Task<bool> audit_rows(SqlClient& client, bool is_stale);

  // Runs `statements` as one transaction. Throws unless its error is transient or `expected_code`.
  Task<Response> run_statements(SqlClient& client, std::vector<std::string> statements,
                                std::string_view expected_code = "");
  // The commits of a site that is destroyed may be lost, even at the other sites.
  bool is_durable(const SqlClient& client) const;
  // Returns a site that is not expendable. It need not be active.
  SiteId draw_durable_site();
  std::uint64_t draw_purse() { return 1 + context_.random.draw_below(purse_count_); }

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  SiteOperator& operator_;
  const std::uint64_t purse_count_;
  std::deque<SqlClient> clients_;
  std::set<std::string> receipt_ids_;  // Acknowledged.
  std::uint64_t fare_total_ = 0;       // The acknowledged increments.
  std::uint64_t log_row_count_ = 0;    // Acknowledged.
  std::uint64_t schema_change_count_ = 0;
};

}  // namespace interlock::simulation

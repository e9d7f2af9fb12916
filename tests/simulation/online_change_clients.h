#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Changes the table `shipments` online, in every way, while other clients write to it and cancel
// the jobs. Each write is repeated on `shipment_ledger`, which never changes its definition, so
// both always have the same rows. Another client runs partitioned updates. Throws Violation.
class OnlineChangeClients {
 public:
  OnlineChangeClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);

  // Call it after all faults and jobs.
  Task<> check_final_rows();

 private:
  struct Constraint;

  SqlClient& add_client(SiteId site, std::string_view role);
  Task<> change_table(SqlClient& client, TimePoint end_time);
  Task<> rewrite_table(SqlClient& client);
  Task<> add_constraint(SqlClient& client, const Constraint& constraint);
  // Returns the response to ALTER TABLE with `actions`.
  Task<Response> alter_table(SqlClient& client, std::string actions);
  Task<> run_partitioned_writes(SqlClient& client, TimePoint end_time);
  Task<> interrupt_changes(TimePoint end_time);
  Task<> write_rows(SqlClient& client, TimePoint end_time);
  // Runs `pattern` on both tables in one transaction.
  Task<> write_both_tables(SqlClient& client, std::string pattern);
  std::string draw_write();
  Task<> audit_rows(SqlClient& client, TimePoint end_time);
  // Returns false if the query was aborted.
  Task<bool> expect_no_row(SqlClient& client, std::string query, std::string_view violation);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  std::deque<SqlClient> clients_;
  std::vector<SqlClient*> changers_;
  // How many rows each statement has changed, if its client knows.
  std::vector<std::optional<std::uint64_t>> partitioned_row_counts_;
  std::uint64_t next_code_ = 10'000;
  std::uint64_t marker_count_ = 0;
};

}  // namespace interlock::simulation

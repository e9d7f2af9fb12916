#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Runs staged loads of every kind into the table `cargo`, while other clients cancel them and write
// to the target, the source and the parent. Further clients call a procedure that commits, and
// renew rows that are about to expire. Throws Violation.
class LoadClients {
 public:
  LoadClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Call it after all faults and jobs.
  Task<> check_final_rows();

 private:
  SqlClient& add_client(SiteId site, std::string_view role);
  std::uint64_t draw_site() const;
  std::uint64_t get_batch_size() const;

  // Only one client `removes_rows`, so it knows which batches the table must have.
  Task<> load_batches(SqlClient& client, bool removes_rows, TimePoint end_time);
  // These load the rows of `batch`, and return the response that decides the outcome.
  Task<Response> copy_batch(SqlClient& client, std::uint64_t batch, bool has_duplicate);
  Task<Response> replace_rows(SqlClient& client, std::uint64_t batch);
  Task<> create_copy(SqlClient& client, std::uint64_t batch);
  Task<> interrupt_loads(TimePoint end_time);
  Task<> write_rows(SqlClient& client, TimePoint end_time);
  Task<> call_procedures(SqlClient& client, TimePoint end_time);
  Task<> renew_holds(SqlClient& client, TimePoint end_time);

  Task<> audit_rows(SqlClient& client, TimePoint end_time);
  Task<> check_invariants(SqlClient& client);
  // Repeats `query` after an abort.
  Task<> expect_no_row(SqlClient& client, std::string query, std::string_view violation);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  std::deque<SqlClient> clients_;
  std::vector<SqlClient*> loaders_;
  std::uint64_t next_batch_ = 1;
  std::vector<std::uint64_t> failed_batches_ = {0};
  std::uint64_t depot_id_ = 1;  // The last that is known to have existed.
  std::vector<std::uint64_t> renewed_hold_ids_;
};

}  // namespace interlock::simulation

#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/counting_job.h"
#include "simulation/history.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// Builds indexes and runs CountingJobs on the table `parcels`, while other clients write to it,
// cancel the jobs and drop the indexes. Throws Violation.
class JobClients {
 public:
  JobClients(Context& context, const Scenario& scenario, Cluster& cluster,
             CountingJobs& counting_jobs);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);

  // Call these in order, after all faults.
  Task<> wait_for_jobs();
  Task<> check_outcomes();
  // Requires that the replicas have converged.
  void check_stored_rows() const;

 private:
  SqlClient& add_client(SiteId site, std::string_view role);
  Task<> build_indexes(SqlClient& client, TimePoint end_time);
  Task<> interrupt_builds(TimePoint end_time);
  Task<> write_rows(SqlClient& client, TimePoint end_time);
  Task<> cancel_jobs(SqlClient& client, TimePoint end_time);
  Task<> drop_indexes(SqlClient& client, TimePoint end_time);
  Task<std::vector<Row>> query_rows(std::string query);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  CountingJobs& counting_jobs_;
  std::deque<SqlClient> clients_;
  std::vector<SqlClient*> builders_;
  std::map<std::string, Outcome> index_outcomes_;  // By name. What CREATE INDEX has reported.
  std::set<std::string> dropped_index_names_;      // Their DROP INDEX may have committed.
  std::set<std::string> canceled_job_ids_;         // interlock_cancel_job() has returned true.
  std::vector<Row> final_jobs_;                    // job_id, description, state.
};

}  // namespace interlock::simulation

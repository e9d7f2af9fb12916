#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks that a transaction's reads of the catalog are serializable with its rows, and that an
// acknowledged REVOKE applies to the next statement. Throws Violation.
//
// One client runs numbered migrations. Each sets the rows of `epochs` to its number, and creates a
// table, hides one in the search path, or changes a privilege. The others combine look-ups of those
// names with reads of `epochs`, and with writes that the migration would have copied.
class CatalogClients {
 public:
  CatalogClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Call it after all faults.
  Task<> check_copies();

 private:
  enum class MigrationKind { create_table, hide_table, change_privilege };

  struct Step {
    enum class Kind { read_epoch, find_name, skip_drop, read_absent_table, read_secret, other };

    Kind kind;
    std::string text;
    int number = 0;  // Of the migration that creates its name.
  };

  // What one transaction has seen: the catalog and the rows follow `first`, and precede `end`.
  struct EpochRange {
    int first = 0;
    int end = INT32_MAX;
  };
  struct Observations {
    int acknowledged_number = 0;  // When the transaction began.
    EpochRange names;
    EpochRange rows;
  };

  Task<> run_migrations(TimePoint end_time);
  Task<> run_unrelated_changes(TimePoint end_time);
  // With `is_stale`, each transaction is one batch of stale reads.
  Task<> run_transactions(SqlClient& client, TimePoint end_time, bool is_stale);
  Task<> run_transaction(SqlClient& client, bool is_stale);
  std::vector<std::string> list_migration_statements(int number) const;
  void add_steps(SiteId home_site, bool is_read_only, std::vector<Step>& steps);
  // `result` is null for `error_code`.
  void check_step(const Step& step, const StatementResult* result, std::string_view error_code,
                  int acknowledged_number, bool may_rely_on_lease, Observations& observations);
  void check_observations(const Observations& observations, bool may_have_old_rows) const;
  bool is_secret_granted(int number) const;
  SqlClient& draw_administrator();
  Task<Response> execute_with_retries(std::string text);

  Context& context_;
  const Scenario& scenario_;
  std::deque<SqlClient> administrators_;  // One for each site.
  SqlClient other_administrator_;
  std::deque<SqlClient> clerks_;
  std::deque<SqlClient> stale_clerks_;
  std::vector<MigrationKind> kinds_;  // By number, from 1.
  int started_number_ = 0;
  int acknowledged_number_ = 0;
  std::uint64_t next_row_id_ = 1;
};

}  // namespace interlock::simulation

#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks the data that a topology change copies or reassigns. Clients at any site insert, delete
// and read rows of `tickets`, which has global keys and each kind of sequence, of the replicated
// `notices`, and in some seeds of `depots`, which is fixed at one site. Each write is its own
// transaction, and a key has one writer at a time, so its state is known between writes. Throws
// Violation.
class TicketClients {
 public:
  TicketClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  // Call it before any fault.
  Task<> insert_initial_rows();
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Reads every table at every site, and rewrites every key. Call it after all faults.
  Task<> check_final_state();

 private:
  struct KeyState {
    Row row;  // Without the site column. Empty if the key is absent.
    // When the last write ended. The maximum while it runs, or if its outcome is unknown.
    TimePoint write_end_time;
  };

  struct Table {
    std::string name;
    std::string sequence_columns;  // The first is `id`.
    std::vector<KeyState> keys;    // By the value of the column `request`.
    std::map<std::size_t, std::set<std::string>> sequence_values;  // By column index.
  };

  Task<> run_client(SqlClient& client, TimePoint end_time);
  // Reads `notices` at each site, just as it becomes active.
  Task<> read_new_copies(TimePoint end_time);
  // These return false if their statement did not reach a definite result.
  Task<bool> insert_row(SqlClient& client, Table& table, std::size_t request);
  Task<bool> delete_row(SqlClient& client, Table& table, std::size_t request);
  // Reads the keys from `first_request` to `last_request`, which are one key or all.
  Task<bool> check_rows(SqlClient& client, const Table& table, std::size_t first_request,
                        std::size_t last_request);
  Task<Response> execute_write(SqlClient& client, KeyState& key, std::string statement);
  static void record_insert(Table& table, const Row& row);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  std::deque<SqlClient> clients_;
  SqlClient new_site_client_;
  std::vector<Table> tables_;
};

}  // namespace interlock::simulation

#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "kv/column_update.h"
#include "proto/records.pb.h"
#include "simulation/column_model.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// Clients that read, assign and reserve the columns of a few rows. A blind assignment reveals
// nothing about what preceded it, so the checks take each commit's stamp from its log record, and
// compare all that clients have seen with a replay of the commits in that order. Throws Violation.
class ColumnClients {
 public:
  struct Mix {
    std::vector<columns::Kind> kinds;
    std::vector<columns::Column> read_and_assigned_columns;
    double scan_probability = 0;
    double large_row_probability = 0;
    double savepoint_probability = 0.25;
  };

  ColumnClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);
  // Call it once no transaction is in doubt.
  Task<> read_final_state();
  void check_history() const;

 private:
  struct Transaction {
    std::size_t number = 0;
    std::vector<columns::Operation> operations;
    std::vector<std::string> results;  // Those that the client has received.
    TimePoint start_time;
    TimePoint acknowledgement_time = TimePoint::max();
    bool is_aborted = false;  // The client has been told so.
    std::optional<kv::CommitStamp> stamp;
    std::optional<kv::CommitStamp> provisional_stamp;  // A takeover may lose that commit.
  };

  struct TableRead {
    TimePoint start_time;
    columns::State state;
  };

  // The commits in the order of their stamps. `states` also has the initial state.
  struct Replay {
    std::vector<const Transaction*> commits;
    std::vector<columns::Writes> writes;
    std::vector<columns::State> states;
  };

  columns::Operation draw_operation(columns::Key key);
  std::vector<columns::Operation> draw_operations();
  Task<> run_transactions(SqlClient& client, SqlClient& follow_up_client, TimePoint end_time);
  // Returns true if it was acknowledged.
  Task<bool> run_transaction(SqlClient& client, std::vector<columns::Operation> operations);
  Task<> read_snapshots(SqlClient& client, TimePoint end_time);
  Task<bool> read_table(SqlClient& client, bool allows_staleness);
  Transaction* find_labeled_transaction(const std::string& bytes);
  void record_commit(const proto::CommitRecord& commit);
  static void record_stamp(Transaction& transaction, kv::CommitStamp stamp);
  void resolve_provisional_commits();

  Replay replay_commits() const;
  static void check_real_time_order(const Replay& replay);
  void check_reads(const Replay& replay) const;
  static std::string describe_transaction(const Transaction& transaction);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  Mix mix_;
  std::vector<columns::Key> keys_;
  columns::State initial_state_;
  std::deque<SqlClient> clients_;
  std::deque<SqlClient> follow_up_clients_;
  std::deque<SqlClient> readers_;
  std::deque<Transaction> transactions_;
  std::vector<TableRead> table_reads_;
};

}  // namespace interlock::simulation

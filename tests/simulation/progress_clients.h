#pragma once

#include <cstddef>
#include <deque>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks that a client that keeps retrying commits. Clients transfer amounts between a few rows of
// `ledgers`, one statement at a time and in any order. Most need two rows. One at each site needs
// all of them, and would starve without priority. It also checks that they sum to 0, which a wrong
// answer from the home site's row cache would break. Throws Violation.
class ProgressClients {
 public:
  ProgressClients(Context& context, const Scenario& scenario, Cluster& cluster)
      : context_(context), scenario_(scenario), cluster_(cluster) {}

  std::vector<std::string> get_setup_statements() const;

  // The clients keep competing until every transfer that began before `end_time` has committed.
  std::vector<Task<>> create_tasks(TimePoint end_time);

 private:
  // What an attempt does before it reads its first row.
  enum class Prefix {
    none,
    transaction_id,  // It calls pg_current_xact_id(), and then does as `generated_key`.
    generated_key,   // It inserts a row with a new key.
    varying,         // Each attempt draws its own statements, with new keys.
  };

  struct Transfer {
    std::vector<std::string> row_conditions;  // In the order of reading.
    bool is_for_update = false;
    bool has_search = false;  // Another transaction precedes each attempt.
    bool retries_on_another_connection = false;
    Prefix prefix = Prefix::none;
  };

  Task<> run_client(SiteId site, bool needs_all_rows, TimePoint end_time);
  Transfer draw_transfer(bool needs_all_rows);
  std::vector<std::string> draw_prefix_statements(Prefix prefix, SiteId site);
  // Returns false after a retryable abort, or if the outcome is unknown.
  Task<bool> run_attempt(SqlClient& client, const Transfer& transfer);
  void check_progress(const SqlClient& client, TimePoint first_start_time) const;

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  std::deque<SqlClient> clients_;
  std::size_t awaited_transfer_count_ = 0;
  // These differ between seeds. The probabilities are those of a transfer.
  double reconnect_probability_ = 0;
  double prefix_probability_ = 0;
  Duration max_client_backoff_{};
  std::size_t next_receipt_id_ = 0;
};

}  // namespace interlock::simulation

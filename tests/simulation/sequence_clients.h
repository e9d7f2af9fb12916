#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Takes values and reserves ranges of a few sequences at every site, beside calls that move them
// forward on PostgreSQL. No value may get two owners, each must follow the calls of setval() that
// were acknowledged before, and no sequence may run out. Throws Violation.
class SequenceClients {
 public:
  SequenceClients(Context& context, const Scenario& scenario, Cluster& cluster);

  std::vector<std::string> get_setup_statements() const;
  std::vector<Task<>> create_tasks(TimePoint end_time);

 private:
  // An *ordinal* is a value divided by the increment, so it rises in either direction.
  struct Model {
    std::string name;
    std::string options;
    std::int64_t increment = 1;
    std::map<std::int64_t, std::string> owners;  // The statement that took each ordinal.
    std::int64_t last_set_ordinal = 0;           // The furthest of an acknowledged move.
    std::size_t running_call_count = 0;
    // A call that would race with others on PostgreSQL too runs alone. If it may take effect after
    // its answer, the sequence is not used again.
    bool is_exclusive = false;
  };

  Task<> run_calls(SqlClient& client, TimePoint end_time);
  Task<> run_concurrent_call(SqlClient& client, Model& model);
  Task<> run_exclusive_call(SqlClient& client, Model& model);
  Task<> reserve_in_transaction(SqlClient& client, Model& model, std::int64_t extent);
  // Runs `query`, which returns the last of `count` consecutive values that it has taken.
  Task<std::optional<std::int64_t>> take_values(SqlClient& client, Model& model, std::string query,
                                                std::int64_t count);
  // Returns the ordinal in the last result, or 0 if that has no rows, or nullopt after a failure.
  Task<std::optional<std::int64_t>> execute_query(SqlClient& client, const Model& model,
                                                  std::string query);
  void record_owner(Model& model, std::int64_t ordinal, const std::string& owner);

  Context& context_;
  const Scenario& scenario_;
  std::deque<SqlClient> clients_;
  std::vector<Model> models_;
};

}  // namespace interlock::simulation

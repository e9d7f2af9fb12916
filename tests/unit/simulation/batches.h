#pragma once

#include <utility>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Sends `statements` together, or one at a time. After an error, rolls back and returns false.
inline Task<bool> run_in_batches(SqlClient& client, std::vector<Statement> statements,
                                 bool is_one_batch) {
  const std::ptrdiff_t batch_size = is_one_batch ? std::ssize(statements) : 1;
  for (auto next = statements.begin(); next != statements.end(); next += batch_size) {
    std::vector<Statement> batch(next, next + batch_size);
    const Response response = co_await client.execute_batch(std::move(batch));
    if (response.is_success()) continue;
    co_await client.execute_query("ROLLBACK");
    co_return false;
  }
  co_return true;
}

}  // namespace interlock::simulation

#include "simulation/advisory_lock_clients.h"

#include <algorithm>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t client_count = 4;
constexpr std::uint64_t key_count = 3;
constexpr Duration max_hold_duration = 5s;
// A session may lose a lock that its node has not renewed for this long.
constexpr Duration renewal_timeout = 25s;

// Returns false if `function` returned false or failed.
Task<bool> call_lock_function(SqlClient& client, std::string_view function, std::uint64_t key) {
  const std::string query = fmt::format("SELECT {}({})", function, key);
  std::vector<Statement> statements = {{query}};
  const Response response = co_await client.execute_batch(std::move(statements));
  check_error(response, query);
  if (!response.is_success()) client.disconnect();
  co_return response.is_success() && response.results.at(0).rows.at(0).at(0) == "t";
}

}  // namespace

AdvisoryLockClients::AdvisoryLockClients(Context& context, Cluster& cluster)
    : context_(context), first_key_(context.random.draw_below(1000)) {
  for (std::size_t index = 1; index <= client_count; ++index) {
    clients_.emplace_back(context, cluster, 1, fmt::format("advisory lock client {}", index));
  }
}

std::vector<Task<>> AdvisoryLockClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(clients_.size());
  for (SqlClient& client : clients_) tasks.push_back(run_client(client, end_time));
  return tasks;
}

Task<> AdvisoryLockClients::run_client(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(300ms));
    co_await client.connect();
    const std::uint64_t key = first_key_ + context_.random.draw_below(key_count);
    const TimePoint expiry_time = context_.get_time() + renewal_timeout;
    const bool is_granted = co_await call_lock_function(client, "pg_try_advisory_lock", key);
    if (!is_granted) continue;
    const TimePoint start_time = context_.get_time();
    co_await context_.sleep_for(context_.draw_duration(100ms, max_hold_duration));
    const TimePoint release_time = std::min(context_.get_time(), expiry_time);
    // Only the answer shows that the session still existed.
    const bool is_released = co_await call_lock_function(client, "pg_advisory_unlock", key);
    if (is_released) record_interval({key, start_time, release_time});
  }
}

void AdvisoryLockClients::record_interval(const HoldInterval& interval) {
  for (const HoldInterval& other : intervals_) {
    const TimePoint start_time = std::max(interval.start_time, other.start_time);
    if (other.key == interval.key && start_time < std::min(interval.end_time, other.end_time)) {
      throw Violation("two holders: two sessions held advisory lock key={} at {} ms", interval.key,
                      to_milliseconds(start_time.time_since_epoch()));
    }
  }
  intervals_.push_back(interval);
  ++context_.statistics["advisory locks held"];
}

}  // namespace interlock::simulation

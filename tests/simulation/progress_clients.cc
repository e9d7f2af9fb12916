#include "simulation/progress_clients.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <optional>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t rows_per_site = 2;
constexpr std::size_t short_clients_per_site = 3;

// Returns nullopt after a retryable abort or a lost connection.
Task<std::optional<StatementResult>> run_statement(SqlClient& client, std::string text,
                                                   std::string parameter = {}) {
  std::vector<Statement> statements = {{text}};
  if (!parameter.empty()) statements.front().parameters.push_back(std::move(parameter));
  Response response = co_await client.execute_batch(std::move(statements));
  if (response.is_success()) co_return std::move(response.results.at(0));
  if (!is_retryable_abort(response) && !is_unknown_outcome(response)) {
    throw Violation("unexpected error: \"{}\" received {} {}", text, response.error_code,
                    response.error_message);
  }
  if (is_unknown_outcome(response)) {
    client.disconnect();
  } else if (response.is_in_transaction) {
    std::vector<Statement> rollback = {{"ROLLBACK"}};
    response = co_await client.execute_batch(std::move(rollback));
    if (!response.is_success()) client.disconnect();
  }
  co_return std::nullopt;
}

}  // namespace

std::vector<std::string> ProgressClients::get_setup_statements() const {
  return {
      "CREATE TABLE ledgers (site integer, id integer, amount bigint NOT NULL, PRIMARY KEY (site, "
      "id)) WITH (site_column = 'site')",
      "CREATE TABLE receipts (site integer, id integer, PRIMARY KEY (site, id)) WITH (site_column "
      "= 'site')",
      fmt::format("INSERT INTO ledgers SELECT n / {0} + 1, n % {0}, 0 FROM generate_series(0, {1}) "
                  "AS n",
                  rows_per_site, scenario_.node_counts.size() * rows_per_site - 1)};
}

std::vector<Task<>> ProgressClients::create_tasks(TimePoint end_time) {
  reconnect_probability_ = context_.random.draw_chance(0.5) ? 0.3 : 1;
  prefix_probability_ = context_.random.draw_chance(0.5) ? 0 : 0.5;
  max_client_backoff_ = context_.random.draw_chance(0.5) ? 0ms : 100ms;
  std::vector<Task<>> tasks;
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
    for (std::size_t index = 0; index <= short_clients_per_site; ++index) {
      tasks.push_back(run_client(site, /*needs_all_rows=*/index == 0, end_time));
    }
  }
  return tasks;
}

Task<> ProgressClients::run_client(SiteId site, bool needs_all_rows, TimePoint end_time) {
  SqlClient& client = clients_.emplace_back(context_, cluster_, site,
                                            fmt::format("progress client {}", clients_.size() + 1));
  while (context_.get_time() < end_time || awaited_transfer_count_ > 0) {
    const Transfer transfer = draw_transfer(needs_all_rows);
    const TimePoint first_start_time = context_.get_time();
    const std::size_t awaited_count = first_start_time < end_time ? 1 : 0;
    awaited_transfer_count_ += awaited_count;
    for (int attempt_count = 1;; ++attempt_count) {
      const bool is_committed = co_await run_attempt(client, transfer);
      check_progress(client, first_start_time);
      if (is_committed) break;
      ++context_.statistics["transfers retried"];
      // SqlClient prepares a statement again after each failure, and a connection has a limit.
      if (transfer.retries_on_another_connection || attempt_count % 1000 == 0) client.disconnect();
      if (max_client_backoff_ > 0ms) {
        co_await context_.sleep_for(context_.draw_duration(1ms, max_client_backoff_));
      }
    }
    ++context_.statistics["transfers committed"];
    awaited_transfer_count_ -= awaited_count;
    co_await context_.sleep_for(context_.draw_exponential(needs_all_rows ? 2s : 50ms));
  }
}

ProgressClients::Transfer ProgressClients::draw_transfer(bool needs_all_rows) {
  Random& random = context_.random;
  Transfer transfer{.is_for_update = random.draw_chance(0.5),
                    .has_search = random.draw_chance(0.3),
                    .retries_on_another_connection = random.draw_chance(reconnect_probability_)};
  if (random.draw_chance(prefix_probability_)) {
    transfer.prefix = static_cast<Prefix>(1 + random.draw_below(3));
  }
  std::vector<std::string>& conditions = transfer.row_conditions;
  for (std::size_t index = 0; index < scenario_.node_counts.size() * rows_per_site; ++index) {
    conditions.insert(
        conditions.begin() + static_cast<std::ptrdiff_t>(random.draw_below(index + 1)),
        fmt::format("site = {} AND id = {}", index / rows_per_site + 1, index % rows_per_site));
  }
  if (!needs_all_rows) conditions.resize(2);
  return transfer;
}

std::vector<std::string> ProgressClients::draw_prefix_statements(Prefix prefix, SiteId site) {
  std::vector<std::string> statements;
  const auto is_drawn = [&] {
    return prefix == Prefix::varying && context_.random.draw_chance(0.5);
  };
  if (prefix == Prefix::transaction_id) statements.emplace_back("SELECT pg_current_xact_id()");
  if (is_drawn()) {
    statements.push_back(
        fmt::format("DELETE FROM receipts WHERE site = {} AND id = {}", site, next_receipt_id_++));
  }
  if (prefix != Prefix::none && !is_drawn()) {
    statements.push_back(
        fmt::format("INSERT INTO receipts VALUES ({}, {})", site, next_receipt_id_++));
  }
  return statements;
}

Task<bool> ProgressClients::run_attempt(SqlClient& client, const Transfer& transfer) {
  co_await client.connect();
  std::vector<std::string> statements;
  if (transfer.has_search) {
    statements.push_back(
        fmt::format("SELECT count(*) FROM ledgers WHERE site = {} AND id = -1", client.get_site()));
  }
  statements.emplace_back("BEGIN");
  std::ranges::move(draw_prefix_statements(transfer.prefix, client.get_site()),
                    std::back_inserter(statements));
  for (const std::string& statement : statements) {
    const auto result = co_await run_statement(client, statement);
    if (!result) co_return false;
  }
  std::vector<std::int64_t> amounts;
  for (const std::string& condition : transfer.row_conditions) {
    std::string query = "SELECT amount FROM ledgers WHERE " + condition;
    if (transfer.is_for_update) query += " FOR UPDATE";
    const auto result = co_await run_statement(client, query);
    if (!result) co_return false;
    amounts.push_back(std::stoll(result->rows.at(0).at(0)));
  }
  const std::int64_t sum = std::reduce(amounts.begin(), amounts.end());
  if (amounts.size() == scenario_.node_counts.size() * rows_per_site && sum != 0) {
    throw Violation("wrong sum: {} read ledgers that sum to {}", client.get_name(), sum);
  }
  for (const std::size_t index : {0, 1}) {
    const std::string& condition = transfer.row_conditions[index];
    const std::string expected = std::to_string(amounts[index] + (index == 0 ? 1 : -1));
    std::string update = "UPDATE ledgers SET amount = $1 WHERE " + condition;
    auto result = co_await run_statement(client, update, expected);
    if (!result) co_return false;
    std::string query = "SELECT amount FROM ledgers WHERE " + condition;
    result = co_await run_statement(client, query);
    if (!result) co_return false;
    if (result->rows.at(0).at(0) != expected) {
      throw Violation("own write: {} wrote {} and read {}", client.get_name(), expected,
                      result->rows.at(0).at(0));
    }
  }
  std::string commit = "COMMIT";
  const auto result = co_await run_statement(client, commit);
  co_return result.has_value();
}

// At worst every other client has an older transfer, which needs a round for each row, and first
// waits out a deadlock.
void ProgressClients::check_progress(const SqlClient& client, TimePoint first_start_time) const {
  // With survival a round also crosses the WAN to the leader and to two sets of voters. So do the
  // statements that use only locked rows, and the commit.
  const Duration round_time = (scenario_.has_survival() ? 4 : 1) * scenario_.max_round_trip +
                              2 * scenario_.max_disk_latency;
  const std::size_t round_count =
      scenario_.node_counts.size() * rows_per_site + (scenario_.has_survival() ? 5 : 0);
  const Duration transfer_time =
      round_time * static_cast<int>(round_count) +
      from_milliseconds(scenario_.tuner.initial_timeout_ms.value_or(400));
  const Duration queue_time = 5s + transfer_time * static_cast<int>(clients_.size());
  // Transfers that differ only in generated keys share an age, so one may wait for the queue again.
  const Duration max_wait = prefix_probability_ > 0 ? 2 * queue_time : queue_time;
  const TimePoint start_time = context_.get_time() - max_wait;
  if (first_start_time > start_time) return;
  for (SiteId first = 1; first <= scenario_.get_site_count(); ++first) {
    for (SiteId second = first; second <= scenario_.get_site_count(); ++second) {
      if (!cluster_.is_undisturbed_since(first, second, start_time)) return;
    }
  }
  throw Violation("starvation: {} retried a transfer for {} ms without a fault", client.get_name(),
                  to_milliseconds(max_wait));
}

}  // namespace interlock::simulation

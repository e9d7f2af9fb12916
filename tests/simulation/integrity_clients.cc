#include "simulation/integrity_clients.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>

#include "base/error_codes.h"
#include "simulation/integrity_audit.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t integrity_clients_per_site = 2;

}  // namespace

IntegrityClients::IntegrityClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      mean_think_time_(scenario.load_duration / draw_choice(context.random, {20, 60, 200})) {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    schema_clients_.emplace_back(context, cluster, site, fmt::format("integrity schema {}", site));
    for (std::size_t index = 1; index <= integrity_clients_per_site; ++index)
      clients_.emplace_back(context, cluster, site, fmt::format("integrity {}.{}", site, index));
  }
}

std::vector<std::string> IntegrityClients::draw_setup_statements() {
  return draw_integrity_schema(context_.random);
}

std::vector<Task<>> IntegrityClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(clients_.size() + schema_clients_.size());
  for (SqlClient& client : clients_) tasks.push_back(run_client(client, end_time));
  for (SqlClient& client : schema_clients_) {
    if (context_.random.draw_chance(0.4)) tasks.push_back(change_schema(client, end_time));
  }
  return tasks;
}

Task<> IntegrityClients::run_client(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    const double choice = context_.random.draw_uniform();
    if (choice < 0.7) {
      co_await run_writes(client);
    } else if (choice < 0.85) {
      co_await move_wagon(client);
    } else {
      std::vector<std::uint64_t> keys(1, context_.random.draw_below(integrity_key_count));
      co_await run_audit(client, std::move(keys));
    }
    co_await context_.sleep_for(
        std::min(context_.draw_exponential(mean_think_time_), 2 * mean_think_time_));
  }
}

Task<> IntegrityClients::change_schema(SqlClient& client, TimePoint end_time) {
  Random& random = context_.random;
  while (true) {
    const Duration interval = context_.draw_exponential(scenario_.load_duration / 15);
    if (context_.get_time() + interval >= end_time) co_return;
    co_await context_.sleep_for(interval);
    IntegritySchemaChange change = draw_integrity_schema_change(random, scenario_);
    std::vector<Statement>& statements = change.statements;
    const bool is_rolled_back = random.draw_chance(0.1);
    if (is_rolled_back) {
      statements.insert(statements.begin(), {"SAVEPOINT s"});
      statements.push_back(draw_integrity_write(random, scenario_.get_site_count()));
      statements.push_back({"ROLLBACK TO SAVEPOINT s"});
    }
    // Between the statements of a trigger's change, `settings` does not describe the trigger.
    while (random.draw_chance(0.35)) {
      statements.insert(random.draw_chance(0.5) ? statements.begin() : statements.end(),
                        draw_integrity_write(random, scenario_.get_site_count()));
    }
    ErrorCodes expected_errors = {error_code::unique_violation, error_code::foreign_key_violation,
                                  error_code::duplicate_object, error_code::duplicate_table,
                                  error_code::object_in_use};
    const Response response =
        co_await run_changes(client, std::move(statements), std::move(expected_errors));
    if (response.is_success())
      ++context_.statistics[is_rolled_back ? "schema changes rolled back" : change.kind];
  }
}

Task<> IntegrityClients::run_writes(SqlClient& client) {
  Random& random = context_.random;
  std::vector<Statement> statements;
  for (int count = draw_choice(random, {1, 1, 1, 2, 3}); count > 0; --count)
    statements.push_back(draw_integrity_write(random, scenario_.get_site_count()));
  if (statements.size() > 1 && random.draw_chance(0.3)) {
    const auto index = std::ptrdiff_t(random.draw_below(statements.size()));
    statements.insert(statements.begin() + index + 1, {"ROLLBACK TO SAVEPOINT s"});
    statements.insert(statements.begin() + index, {"SAVEPOINT s"});
  }
  ErrorCodes expected_errors = {error_code::unique_violation, error_code::foreign_key_violation};
  const Response response =
      co_await run_changes(client, std::move(statements), std::move(expected_errors));
  if (response.is_success()) ++context_.statistics["constrained writes committed"];
  if (response.error_code.starts_with("23")) ++context_.statistics["constraint violations"];
}

Task<Response> IntegrityClients::run_changes(SqlClient& client, std::vector<Statement> statements,
                                             ErrorCodes expected_errors) {
  Random& random = context_.random;
  std::optional<IntegrityAudit> audit;
  if (random.draw_chance(0.08)) {
    audit.emplace(std::vector<std::uint64_t>(1, random.draw_below(integrity_key_count)));
    statements.push_back({"SET CONSTRAINTS ALL IMMEDIATE"});
  }
  const std::size_t first_audit_index = statements.size();
  if (audit) std::ranges::move(audit->list_statements(), std::back_inserter(statements));
  std::string begin_statement = statements.size() > 1 || random.draw_chance(0.4) ? "BEGIN" : "";
  Response response = co_await run_transaction(client, std::move(begin_statement),
                                               std::move(statements), std::move(expected_errors));
  if (audit && response.is_success()) {
    audit->check_results(std::span(response.results).subspan(first_audit_index));
    ++context_.statistics["integrity audits of own writes"];
  }
  co_return response;
}

Task<> IntegrityClients::move_wagon(SqlClient& client) {
  const std::uint64_t id = context_.random.draw_below(integrity_wagon_count);
  std::vector<Statement> statements(
      1, draw_wagon_move(context_.random, scenario_.get_site_count(), id));
  std::string begin_statement = context_.random.draw_chance(0.5) ? "BEGIN" : "";
  MoveCounts& counts = move_counts_.at(id);
  ++counts.not_aborted;
  const Response response = co_await run_transaction(client, std::move(begin_statement),
                                                     std::move(statements), ErrorCodes());
  if (is_retryable_abort(response)) --counts.not_aborted;
  if (!response.is_success()) co_return;
  if (response.results.at(0).command_tag != "UPDATE 1")
    throw Violation("lost row: moving wagon {} returned {}", id, response.results[0].command_tag);
  ++counts.acknowledged;
  ++context_.statistics["wagons moved"];
}

Task<std::optional<std::vector<StatementResult>>> IntegrityClients::run_audit(
    SqlClient& client, std::vector<std::uint64_t> keys) {
  const IntegrityAudit audit(std::move(keys));
  const std::array<MoveCounts, integrity_wagon_count> earlier_counts = move_counts_;
  auto begin_statement = draw_choice<std::string>(
      context_.random, {"", "BEGIN", "BEGIN READ ONLY", "BEGIN READ ONLY, DEFERRABLE"});
  Response response = co_await run_transaction(client, std::move(begin_statement),
                                               audit.list_statements(), ErrorCodes());
  if (!response.is_success()) co_return std::nullopt;
  audit.check_results(response.results);
  for (std::size_t id = 0; id < integrity_wagon_count; ++id) {
    const std::int64_t move_count = IntegrityAudit::get_move_count(response.results, id);
    if (move_count < earlier_counts[id].acknowledged || move_count > move_counts_[id].not_aborted) {
      throw Violation("wrong move count: wagon {} has {}, expected {} to {}", id, move_count,
                      earlier_counts[id].acknowledged, move_counts_[id].not_aborted);
    }
  }
  ++context_.statistics["integrity audits"];
  co_return std::move(response.results);
}

Task<> IntegrityClients::check_final_state() {
  std::vector<std::uint64_t> keys(integrity_wagon_count * seats_per_wagon);
  std::iota(keys.begin(), keys.end(), 0);
  std::vector<StatementResult> first_results;
  for (SqlClient& client : schema_clients_) {
    std::optional<std::vector<StatementResult>> results;
    while (!results) results = co_await run_audit(client, keys);
    if (first_results.empty()) first_results = *results;
    if (!std::ranges::equal(*results, first_results, {}, &StatementResult::rows,
                            &StatementResult::rows))
      throw Violation("diverged copy: sites 1 and {} read different rows", client.get_site());
  }
  // An entry of a global key that has no row would refuse its value, and no lookup shows it.
  const std::string series = fmt::format("FROM generate_series(0, {}) id", integrity_key_count - 1);
  const std::vector<Statement> statements = {{"DELETE FROM items"},
                                             {"DELETE FROM orders"},
                                             {"DELETE FROM owners"},
                                             {"INSERT INTO owners SELECT 1, id " + series},
                                             {"INSERT INTO orders SELECT id, 1, id " + series}};
  while (true) {
    ErrorCodes expected_errors = {error_code::unique_violation};
    const Response response =
        co_await run_transaction(clients_.front(), "BEGIN", statements, std::move(expected_errors));
    if (response.is_success()) co_return;
    if (response.error_code == error_code::unique_violation)
      throw Violation("false duplicate: the table is empty: {}", response.error_message);
  }
}

Task<Response> IntegrityClients::run_transaction(SqlClient& client, std::string begin_statement,
                                                 std::vector<Statement> statements,
                                                 ErrorCodes expected_errors) {
  co_await client.connect();
  const bool is_block = !begin_statement.empty();
  // A transaction has a few batches, however many statements it has.
  const double split_probability =
      is_block ? draw_choice(context_.random, {0.0, 1.0, 4.0}) / double(statements.size() + 1) : 0;
  if (is_block) {
    statements.insert(statements.begin(), {std::move(begin_statement)});
    statements.push_back({"COMMIT"});
  }
  std::vector<std::vector<Statement>> batches;
  for (const Statement& statement : statements) {
    if (batches.empty() || context_.random.draw_chance(split_probability)) batches.emplace_back();
    batches.back().push_back(statement);
  }
  std::vector<StatementResult> results;
  for (std::vector<Statement>& batch : batches) {
    Response response = co_await client.execute_batch(std::move(batch));
    results.insert(results.end(), response.results.begin(), response.results.end());
    if (response.is_success()) continue;
    if (!is_retryable_abort(response) && !is_unknown_outcome(response) &&
        std::ranges::count(expected_errors, response.error_code) == 0) {
      throw Violation("unexpected error: \"{}\" received {} {}",
                      statements.at(std::min(results.size(), statements.size() - 1)).text,
                      response.error_code, response.error_message);
    }
    if (is_unknown_outcome(response)) {
      client.disconnect();
    } else if (response.is_in_transaction) {
      std::vector<Statement> rollback = {{"ROLLBACK"}};
      const Response rollback_response = co_await client.execute_batch(std::move(rollback));
      if (!rollback_response.is_success()) client.disconnect();
    }
    co_return response;
  }
  if (is_block) results = {results.begin() + 1, results.end() - 1};
  co_return Response{.results = std::move(results)};
}

}  // namespace interlock::simulation

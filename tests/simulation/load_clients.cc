#include "simulation/load_clients.h"

#include <fmt/ranges.h>

#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

// With interlock.job_step_rows = 1, a COPY of 40 rows is staged.
constexpr std::uint64_t min_batch_size = 42;
constexpr std::string_view cargo_columns = "cargo (site, id, batch, code, depot, source, amount)";

bool is_interrupted(const Response& response) {
  return is_retryable_abort(response) || is_unknown_outcome(response) ||
         response.error_code == error_code::query_canceled;
}

void check_load_error(const Response& response, std::string_view statement) {
  if (response.is_success() || is_interrupted(response)) return;
  throw Violation("unexpected error: \"{}\" received {} {}", statement.substr(0, 100),
                  response.error_code, response.error_message);
}

}  // namespace

LoadClients::LoadClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context), scenario_(scenario), cluster_(cluster) {}

std::uint64_t LoadClients::draw_site() const {
  return 1 + context_.random.draw_below(scenario_.get_site_count());
}

std::uint64_t LoadClients::get_batch_size() const {
  return min_batch_size + scenario_.get_site_count().get_value();
}

std::vector<std::string> LoadClients::get_setup_statements() const {
  const auto create_table = [&](std::string_view name, std::string_view columns) {
    return fmt::format(
        "CREATE TABLE {} (site integer, id integer, {}, PRIMARY KEY (site, id)) "
        "WITH (site_column = 'site')",
        name, columns);
  };
  return {"CREATE TABLE cargo_depots (id integer PRIMARY KEY)",
          "INSERT INTO cargo_depots VALUES (1)",
          create_table("cargo",
                       "batch integer, code integer UNIQUE, source integer, amount "
                       "integer, depot integer REFERENCES cargo_depots ON DELETE SET NULL"),
          "CREATE INDEX ON cargo (batch)",
          "CREATE TABLE cargo_ledger (id integer PRIMARY KEY)",
          create_table("cargo_sources", "amount integer"),
          fmt::format("INSERT INTO cargo_sources SELECT 1 + id % {}, id, 0 "
                      "FROM generate_series(1, {}) id",
                      scenario_.get_site_count(), get_batch_size()),
          create_table("cargo_steps", "step integer"),
          create_table("cargo_holds", "end_time timestamptz"),
          "ALTER TABLE cargo_holds SET (ttl_expression = 'end_time')"};
}

std::vector<Task<>> LoadClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  for (const bool removes_rows : {true, false}) {
    loaders_.push_back(&add_client(draw_site(), fmt::format("loader {}", loaders_.size())));
    tasks.push_back(load_batches(*loaders_.back(), removes_rows, end_time));
  }
  tasks.push_back(interrupt_loads(end_time));
  tasks.push_back(write_rows(add_client(draw_site(), "cargo writer"), end_time));
  tasks.push_back(call_procedures(add_client(draw_site(), "procedure caller"), end_time));
  tasks.push_back(renew_holds(add_client(draw_site(), "hold renewer"), end_time));
  tasks.push_back(audit_rows(add_client(1, "cargo auditor"), end_time));
  return tasks;
}

SqlClient& LoadClients::add_client(SiteId site, std::string_view role) {
  return clients_.emplace_back(context_, cluster_, site, fmt::format("{} at {}", role, site));
}

Task<> LoadClients::load_batches(SqlClient& client, bool removes_rows, TimePoint end_time) {
  while (true) {
    co_await context_.sleep_for(
        context_.draw_duration(1ms, scenario_.load_duration / (removes_rows ? 50 : 2)));
    if (context_.get_time() >= end_time) break;
    const std::uint64_t batch = next_batch_++;
    if (removes_rows) {
      // With an unknown outcome it may commit later, and must then spare this batch.
      const std::string removal = fmt::format(
          "WITH entries AS (DELETE FROM cargo_ledger) DELETE FROM cargo WHERE coalesce(batch, 0) < "
          "{}",
          batch);
      check_load_error(co_await client.execute_query(removal), removal);
    }
    const Response settings = co_await client.execute_query(
        "SELECT set_config('interlock.dml_mode', 'staged', false), "
        "set_config('interlock.job_step_rows', '1', false)");
    if (!settings.is_success()) continue;

    const std::uint64_t kind = removes_rows ? context_.random.draw_below(8) : 0;
    if (kind == 7) {
      co_await create_copy(client, batch);
      continue;
    }
    const bool has_duplicate = kind == 1;
    Task<Response> load =
        kind <= 2   ? copy_batch(client, batch, has_duplicate)
        : kind == 3 ? replace_rows(client, batch)
                    : client.execute_query(fmt::format(
                          "INSERT INTO {} SELECT site, 100 * {} + id, {}, 100 * {} + id, NULL, id, "
                          "amount FROM cargo_sources",
                          cargo_columns, batch, batch, batch));
    const Response response = co_await load;
    if (has_duplicate ? response.is_success() : response.error_code == error_code::unique_violation)
      throw Violation("chunk not applied once: batch {} received {}", batch, response.error_code);
    if (!response.error_code.starts_with("23")) check_load_error(response, "a load");
    if (is_unknown_outcome(response)) continue;
    if (!response.is_success()) failed_batches_.push_back(batch);
    if (!response.is_success() || !removes_rows) continue;
    const std::string query =
        fmt::format("SELECT count(*) FROM cargo WHERE batch = {} HAVING count(*) <> {}", batch,
                    get_batch_size());
    co_await expect_no_row(client, query, "lost load");
  }
}

Task<Response> LoadClients::copy_batch(SqlClient& client, std::uint64_t batch, bool has_duplicate) {
  std::string rows;
  for (std::uint64_t index = 0; index < get_batch_size(); ++index) {
    const std::uint64_t id = 100 * batch + index;
    rows +=
        fmt::format("{}\t{}\t{}\t{}\t{}\t\\N\t0\n", draw_site(), id, batch,
                    has_duplicate && index + 1 == get_batch_size() ? 100 * batch : id, depot_id_);
  }
  return client.copy_rows(fmt::format("COPY {} FROM STDIN", cargo_columns), std::move(rows));
}

// As a parallel pg_restore does.
Task<Response> LoadClients::replace_rows(SqlClient& client, std::uint64_t batch) {
  std::vector<Statement> statements = {{"BEGIN"}, {"TRUNCATE cargo"}};
  Response response = co_await client.execute_batch(std::move(statements));
  if (response.is_success()) response = co_await copy_batch(client, batch, false);
  if (response.is_success() && context_.random.draw_chance(0.8)) {
    statements = {{"DELETE FROM cargo_ledger"}, {"COMMIT"}};
    response = co_await client.execute_batch(std::move(statements));
    if (response.is_success()) ++context_.statistics["loads after a truncation"];
  } else if (response.is_success()) {
    response.error_code = error_code::query_canceled;
  }
  if (response.is_in_transaction) client.disconnect();
  co_return response;
}

Task<> LoadClients::create_copy(SqlClient& client, std::uint64_t batch) {
  const std::string creation =
      fmt::format("CREATE TABLE cargo_copy_{} AS SELECT id FROM cargo_sources", batch);
  const Response response = co_await client.execute_query(creation);
  check_load_error(response, creation);
  if (is_unknown_outcome(response)) co_return;
  const std::string query =
      response.is_success()
          ? fmt::format(
                "SELECT count(*) FROM cargo_copy_{0} HAVING count(*) <> {1} OR "
                "count(DISTINCT id) <> {1}",
                batch, get_batch_size())
          : fmt::format("SELECT relname FROM pg_class WHERE relname = 'cargo_copy_{}'", batch);
  co_await expect_no_row(client, query, "wrong job outcome");
}

Task<> LoadClients::interrupt_loads(TimePoint end_time) {
  while (true) {
    const Duration delay = context_.draw_exponential(scenario_.load_duration / 2);
    if (context_.get_time() + delay >= end_time) break;
    co_await context_.sleep_for(delay);
    SqlClient& loader = *loaders_[context_.random.draw_below(loaders_.size())];
    if (!loader.is_connected()) continue;
    context_.random.draw_chance(0.5) ? loader.request_cancel() : loader.disconnect();
  }
}

// Each write keeps an invariant that a load would break if it overlooked the write.
Task<> LoadClients::write_rows(SqlClient& client, TimePoint end_time) {
  for (std::uint64_t number = 2;; ++number) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 4));
    if (context_.get_time() >= end_time) break;
    const std::uint64_t kind = context_.random.draw_below(3);
    const std::uint64_t source = 1 + context_.random.draw_below(get_batch_size());
    std::vector<Statement> statements;
    if (kind == 0) {
      statements = {
          {fmt::format("INSERT INTO cargo (site, id) VALUES ({}, -{})", draw_site(), number)},
          {fmt::format("INSERT INTO cargo_ledger VALUES (-{})", number)}};
    } else if (kind == 1) {
      statements = {
          {fmt::format("UPDATE cargo_sources SET amount = amount + 1 WHERE id = {}", source)},
          {fmt::format("UPDATE cargo SET amount = amount + 1 WHERE source = {}", source)}};
    } else {
      statements = {{"DELETE FROM cargo_depots"},
                    {fmt::format("INSERT INTO cargo_depots VALUES ({})", number)}};
    }
    co_await client.connect();
    const Response response = co_await client.execute_batch(statements);
    check_load_error(response, statements.front().text);
    if (kind == 2 && response.is_success()) depot_id_ = number;
  }
}

Task<> LoadClients::call_procedures(SqlClient& client, TimePoint end_time) {
  for (std::uint64_t number = 1;; ++number) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 8));
    if (context_.get_time() >= end_time) break;
    // Step 2 rolls back. Each of the others commits a row at every site.
    const std::string block = fmt::format(
        "DO $$ BEGIN FOR step IN 1 .. 4 LOOP INSERT INTO cargo_steps SELECT site, 10 * {} + step, "
        "step FROM generate_series(1, {}) site; IF step = 2 THEN ROLLBACK; ELSIF step < 4 THEN "
        "COMMIT; END IF; END LOOP; END $$",
        number, scenario_.get_site_count());
    const Response response = co_await client.execute_query(block);
    check_load_error(response, block);
    if (response.is_success()) ++context_.statistics["procedures with commits"];
    const std::string query = fmt::format(
        "SELECT count(*) FROM cargo_steps WHERE id / 10 = {0} HAVING bool_or(step = 2) OR "
        "count(*) % {1} <> 0 OR count(*) <> {1} * {2}",
        number, scenario_.get_site_count(),
        response.is_success()          ? "3"
        : is_retryable_abort(response) ? "0"
                                       : "NULL::integer");
    co_await expect_no_row(client, query, "wrong procedure outcome");
  }
}

// The clocks of the machines are about a year apart.
Task<> LoadClients::renew_holds(SqlClient& client, TimePoint end_time) {
  for (std::uint64_t id = 1; context_.get_time() < end_time; id += 2) {
    const std::string insert = fmt::format(
        "INSERT INTO cargo_holds VALUES ({0}, {1}, '1900-01-01'), ({0}, {1} + 1, "
        "'1900-01-01')",
        draw_site(), id);
    check_load_error(co_await client.execute_query(insert), insert);
    std::vector<Statement> statements = {
        {"BEGIN"},
        {fmt::format("UPDATE cargo_holds SET end_time = '2900-01-01' WHERE id = {}", id)}};
    const Response update = co_await client.execute_batch(std::move(statements));
    co_await context_.sleep_for(context_.draw_duration(1ms, 800ms));
    statements = {{"COMMIT"}};
    const Response commit = co_await client.execute_batch(std::move(statements));
    if (update.is_success() && commit.is_success() &&
        update.results.back().command_tag == "UPDATE 1") {
      renewed_hold_ids_.push_back(id);
    }
  }
}

Task<> LoadClients::audit_rows(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 20));
    co_await check_invariants(client);
  }
}

Task<> LoadClients::check_invariants(SqlClient& client) {
  const std::pair<std::string_view, std::string> checks[] = {
      {"partial load", fmt::format("SELECT batch FROM cargo WHERE batch > 0 GROUP BY 1 HAVING "
                                   "count(*) <> {} OR batch IN ({})",
                                   get_batch_size(), fmt::join(failed_batches_, ", "))},
      {"lost write", "SELECT id FROM cargo_ledger EXCEPT SELECT id FROM cargo"},
      {"stale load",
       "SELECT cargo.id FROM cargo JOIN cargo_sources ON source = cargo_sources.id "
       "WHERE cargo.amount <> cargo_sources.amount"},
      {"orphan", "SELECT depot FROM cargo WHERE depot > 0 EXCEPT SELECT id FROM cargo_depots"}};
  for (const auto& [violation, query] : checks) co_await expect_no_row(client, query, violation);
}

Task<> LoadClients::expect_no_row(SqlClient& client, std::string query,
                                  std::string_view violation) {
  Response response = co_await client.execute_query(query);
  for (; is_interrupted(response); response = co_await client.execute_query(query))
    co_await context_.sleep_for(200ms);
  check_load_error(response, query);
  if (response.results.at(0).rows.empty()) co_return;
  throw Violation("{}: \"{}\" returned ({})", violation, query.substr(0, 100),
                  fmt::join(response.results[0].rows.front(), ", "));
}

Task<> LoadClients::check_final_rows() {
  SqlClient& client = add_client(1, "final cargo auditor");
  co_await check_invariants(client);
  const std::string expired = "SELECT id FROM cargo_holds WHERE end_time < '2000-01-01' LIMIT 1";
  for (const TimePoint deadline = context_.get_time() + 60s; context_.get_time() < deadline;) {
    const Response response = co_await client.execute_query(expired);
    if (response.is_success() && response.results.at(0).rows.empty()) break;
    co_await context_.sleep_for(1s);
  }
  co_await expect_no_row(client, expired, "row not expired");
  context_.statistics["holds renewed"] += renewed_hold_ids_.size();
  const std::string lost =
      fmt::format("SELECT unnest('{{{}}}'::integer[]) EXCEPT SELECT id FROM cargo_holds",
                  fmt::join(renewed_hold_ids_, ","));
  co_await expect_no_row(client, lost, "renewed row expired");
}

}  // namespace interlock::simulation

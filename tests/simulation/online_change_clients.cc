#include "simulation/online_change_clients.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <utility>

#include "simulation/transaction_client.h"

namespace interlock::simulation {

struct OnlineChangeClients::Constraint {
  std::string_view addition;
  std::string_view removal;
  std::string_view violation;  // An assignment after which a row violates it.
  std::string_view repair;     // The rest of an UPDATE.
  std::string_view violating_rows;
};

namespace {

constexpr std::uint64_t shipment_count = 30;  // At each site, at first.
constexpr std::uint64_t shipment_id_count = 60;
constexpr std::string_view shipment_columns = "site, id, hub, code, weight, stock, depot, note";
// They find the violating rows, which therefore change their keys often.
constexpr std::string_view is_violating_row = "(depot = 99 OR note IS NULL OR code <= 0)";

const std::string shipment_differences = absl::StrReplaceAll(
    "SELECT site, id, hub, code, weight, stock, depot, note, sum(sign) FROM "
    "(SELECT $columns, 1 AS sign FROM shipments UNION ALL SELECT $columns, -1 FROM shipment_ledger)"
    " shipment GROUP BY 1, 2, 3, 4, 5, 6, 7, 8 HAVING sum(sign) <> 0",
    {{"$columns", "site, id::integer, hub, code, weight::text, stock, depot, note"}});

void check_shipment_error(const Response& response, std::string_view statement) {
  if (response.is_success() || is_retryable_abort(response) || is_unknown_outcome(response) ||
      response.error_code.starts_with("23") || response.error_code == "22P02" ||
      response.error_code == error_code::query_canceled) {
    return;
  }
  throw Violation("unexpected error: \"{}\" received {} {}", statement, response.error_code,
                  response.error_message);
}

}  // namespace

OnlineChangeClients::OnlineChangeClients(Context& context, const Scenario& scenario,
                                         Cluster& cluster)
    : context_(context), scenario_(scenario), cluster_(cluster) {}

std::vector<std::string> OnlineChangeClients::get_setup_statements() const {
  std::vector<std::string> statements = {
      "CREATE TABLE shipment_totals (site integer, id integer, total bigint, "
      "PRIMARY KEY (site, id)) WITH (site_column = 'site')",
      "CREATE TABLE shipment_charges (site integer, id integer, total bigint)"};
  for (const std::string_view name : {"shipments", "shipment_ledger"}) {
    statements.push_back(fmt::format(
        "CREATE TABLE {} (site integer, id integer, hub integer NOT NULL, code integer, "
        "weight text, stock bigint CHECK (stock >= 0), depot integer, note text, "
        "PRIMARY KEY (site, id)) WITH (site_column = 'site')",
        name));
    statements.push_back(fmt::format(
        "INSERT INTO {0} SELECT site, id, 1 + id % {1}, 100 * site + id, id, 1000, 1, '' FROM "
        "generate_series(1, {1}) site, generate_series(1, {2}, 2) id",
        name, scenario_.get_site_count(), 2 * shipment_count));
  }
  statements.push_back(fmt::format(
      "INSERT INTO shipment_totals SELECT site, id, 0 FROM generate_series(1, {}) site, "
      "generate_series(1, {}) id",
      scenario_.get_site_count(), shipment_count));
  statements.insert(statements.end(),
                    {"CREATE INDEX ON shipments (weight)", "CREATE INDEX ON shipments (note)",
                     "CREATE TABLE shipment_depots (id integer PRIMARY KEY)",
                     "INSERT INTO shipment_depots VALUES (1), (2)"});
  return statements;
}

std::vector<Task<>> OnlineChangeClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site)
    tasks.push_back(write_rows(add_client(site, "shipment writer"), end_time));
  for (const SiteId site : {scenario_.get_site_count(), SiteId{1}}) {
    changers_.push_back(&add_client(site, fmt::format("changer {}", changers_.size())));
    tasks.push_back(change_table(*changers_.back(), end_time));
  }
  changers_.push_back(&add_client(1, "partitioned writer"));
  tasks.push_back(run_partitioned_writes(*changers_.back(), end_time));
  tasks.push_back(interrupt_changes(end_time));
  tasks.push_back(audit_rows(add_client(1, "shipment auditor"), end_time));
  return tasks;
}

SqlClient& OnlineChangeClients::add_client(SiteId site, std::string_view role) {
  return clients_.emplace_back(context_, cluster_, site, fmt::format("{} at {}", role, site));
}

Task<> OnlineChangeClients::change_table(SqlClient& client, TimePoint end_time) {
  static constexpr auto constraints = std::to_array<Constraint>(
      {{"ALTER note SET NOT NULL", "ALTER note DROP NOT NULL", "note = NULL",
        "note = '' WHERE note IS NULL", "note IS NULL"},
       {"ADD CONSTRAINT positive CHECK (code >= 0)", "DROP CONSTRAINT IF EXISTS positive",
        "code = -code", "code = -code WHERE code < 0", "code < 0"},
       {"ADD CONSTRAINT stored FOREIGN KEY (depot) REFERENCES shipment_depots ON DELETE CASCADE",
        "DROP CONSTRAINT IF EXISTS stored", "depot = 99", "depot = 1 WHERE depot = 99",
        "depot = 99"},
       {"ADD CONSTRAINT coded UNIQUE (code)", "DROP CONSTRAINT IF EXISTS coded", "code = 0", "",
        "code = 0 OFFSET 1"}});
  // Only one client adds constraints, so none is dropped while that client checks it.
  const bool adds_constraints = &client == changers_.front();
  while (true) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 8));
    if (context_.get_time() >= end_time) break;
    Task<> change =
        adds_constraints
            ? add_constraint(client, constraints[context_.random.draw_below(constraints.size())])
            : rewrite_table(client);
    co_await change;
  }
}

// Each rewrite also adds a constraint, which shows whether it has taken effect.
Task<> OnlineChangeClients::rewrite_table(SqlClient& client) {
  const std::string_view action = draw_choice<std::string_view>(
      context_.random,
      {"ALTER weight TYPE integer USING weight::integer",
       "ALTER weight TYPE text USING weight::text || ''", "ALTER id TYPE numeric USING id + 0",
       "ALTER id TYPE integer USING id + 0", "ALTER stock TYPE bigint USING stock + 0",
       "DROP IF EXISTS token, ADD token uuid NOT NULL DEFAULT gen_random_uuid()",
       "DROP IF EXISTS total, ADD total bigint GENERATED ALWAYS AS (code + hub) STORED",
       "DROP CONSTRAINT shipments_pkey, ADD PRIMARY KEY (site, id)", "SET (site_column = 'hub')",
       "SET (site_column = 'site')", "RESET (site_column)"});
  const std::string marker = fmt::format("marker_{}", ++marker_count_);
  const bool moves_rows = action.find("site_column") != action.npos;
  const Response response = co_await alter_table(
      client, fmt::format("{}, ADD CONSTRAINT {} CHECK (true)", action, marker));
  if (is_unknown_outcome(response)) co_return;
  if (response.is_success())
    ++context_.statistics[moves_rows ? "tables moved" : "tables rewritten"];
  const std::string query =
      fmt::format("SELECT count(*) FROM pg_constraint WHERE conname = '{}' HAVING count(*) <> {}",
                  marker, response.is_success() ? 1 : 0);
  co_await expect_no_row(client, query, "wrong job outcome");
}

Task<> OnlineChangeClients::add_constraint(SqlClient& client, const Constraint& constraint) {
  const Response removal = co_await alter_table(client, std::string(constraint.removal));
  if (!removal.is_success()) co_return;
  Random& random = context_.random;
  std::string write = fmt::format("UPDATE $table SET {}", constraint.repair);
  if (constraint.repair.empty()) write = "DELETE FROM $table WHERE code = 0";
  if (random.draw_chance(0.5)) {
    write = fmt::format("UPDATE $table SET {} WHERE id::integer BETWEEN {} AND {} AND site {}",
                        constraint.violation, shipment_id_count - 1, shipment_id_count,
                        constraint.repair.empty() ? "<= 2" : "= 1");
  }
  co_await write_both_tables(client, std::move(write));
  const Response addition = co_await alter_table(client, std::string(constraint.addition));
  if (addition.error_code.starts_with("23")) ++context_.statistics["constraints refused"];
  if (!addition.is_success()) co_return;
  ++context_.statistics["constraints added"];
  const std::string query =
      fmt::format("SELECT site, id FROM shipment_ledger WHERE {}", constraint.violating_rows);
  co_await expect_no_row(client, query, "violated constraint");
}

Task<Response> OnlineChangeClients::alter_table(SqlClient& client, std::string actions) {
  const std::string setting =
      fmt::format("SET interlock.job_step_rows = {}", draw_choice(context_.random, {1, 1, 2}));
  Response response = co_await client.execute_query(setting);
  check_shipment_error(response, setting);
  if (!response.is_success()) co_return Response{.error_code = "40001"};
  const std::string statement = "ALTER TABLE shipments " + actions;
  response = co_await client.execute_query(statement);
  check_shipment_error(response, statement);
  co_return response;
}

// Statement i adds 1 to the hexadecimal digit i of each total, in its row or by a charge.
Task<> OnlineChangeClients::run_partitioned_writes(SqlClient& client, TimePoint end_time) {
  constexpr std::size_t max_write_count = 15;
  while (partitioned_row_counts_.size() < max_write_count) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 4));
    if (context_.get_time() >= end_time) break;
    const Response settings = co_await client.execute_query(
        "SELECT set_config('interlock.dml_mode', 'partitioned', false), "
        "set_config('interlock.job_step_rows', '1', false)");
    if (!settings.is_success()) continue;
    const std::uint64_t amount = std::uint64_t{1} << 4 * partitioned_row_counts_.size();
    const bool is_insert = partitioned_row_counts_.size() % 2 == 1;
    const std::string statement =
        is_insert
            ? fmt::format("INSERT INTO shipment_charges SELECT site, id, {} FROM shipment_totals",
                          amount)
            : fmt::format("UPDATE shipment_totals SET total = total + {}", amount);
    const Response response = co_await client.execute_query(statement);
    check_shipment_error(response, statement);
    std::optional<std::uint64_t>& row_count = partitioned_row_counts_.emplace_back();
    if (is_retryable_abort(response)) row_count = 0;
    if (!response.is_success()) continue;
    ++context_.statistics["partitioned writes"];
    row_count = shipment_count * scenario_.get_site_count().get_value();
    if (response.results.at(0).command_tag !=
        fmt::format("{} {}", is_insert ? "INSERT 0" : "UPDATE", *row_count))
      throw Violation("chunk not applied once: the tag is {}", response.results[0].command_tag);
  }
}

Task<> OnlineChangeClients::interrupt_changes(TimePoint end_time) {
  while (true) {
    const Duration delay = context_.draw_exponential(scenario_.load_duration / 2);
    if (context_.get_time() + delay >= end_time) break;
    co_await context_.sleep_for(delay);
    SqlClient& changer = *changers_[context_.random.draw_below(changers_.size())];
    if (!changer.is_connected()) continue;
    context_.random.draw_chance(0.5) ? changer.request_cancel() : changer.disconnect();
  }
}

std::string OnlineChangeClients::draw_write() {
  Random& random = context_.random;
  const auto draw_site = [&] { return 1 + random.draw_below(scenario_.get_site_count()); };
  const auto draw_id = [&] { return 1 + random.draw_below(shipment_id_count); };
  const std::uint64_t site = draw_site();
  const std::uint64_t id = draw_id();
  const std::string row = fmt::format("WHERE site = {} AND id = {}", site, id);
  const std::string weight =
      random.draw_chance(0.01) ? "heavy" : std::to_string(random.draw_below(100));
  switch (random.draw_below(12)) {
    case 0:
      return fmt::format("DELETE FROM $table {}", row);
    case 1:
    case 2:
      return fmt::format(
          "INSERT INTO $table ({}) VALUES ({}, {}, {}, {}, '{}', 1000, 2, '') ON CONFLICT {}",
          shipment_columns, site, id, draw_site(), ++next_code_, weight,
          draw_choice<std::string_view>(
              random, {"DO NOTHING", "(site, id) DO UPDATE SET stock = $table.stock + 5"}));
    case 3:
      return fmt::format("UPDATE $table SET weight = '{}' {}", weight, row);
    case 4:
      return fmt::format("UPDATE $table SET code = {} {}", ++next_code_, row);
    case 5:
      return fmt::format("UPDATE $table SET {} = {} {}", random.draw_chance(0.5) ? "hub" : "site",
                         draw_site(), row);
    case 6:
      return fmt::format("UPDATE $table SET id = {} {}", draw_id(), row);
    case 7:
      return fmt::format("UPDATE $table SET id = {} WHERE site = {} AND {}", draw_id(),
                         random.draw_chance(0.7) ? 1 : site, is_violating_row);
    case 8:
      return fmt::format(
          "UPDATE $table SET {} {}",
          draw_choice<std::string_view>(random, {"note = 'a'", "depot = 2", "depot = 1"}), row);
    case 9:
      return fmt::format("UPDATE $table SET stock = stock + 1 WHERE site = {} AND id < {}", site,
                         id);
    default:
      return fmt::format("UPDATE $table SET stock = stock - 1 {} AND stock >= 1", row);
  }
}

Task<> OnlineChangeClients::write_rows(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 100));
    co_await write_both_tables(client, draw_write());
  }
}

Task<> OnlineChangeClients::write_both_tables(SqlClient& client, std::string pattern) {
  std::vector<Statement> statements;
  for (const char* name : {"shipments", "shipment_ledger"})
    statements.push_back({absl::StrReplaceAll(pattern, {{"$table", name}})});
  co_await client.connect();
  const Response response = co_await client.execute_batch(std::move(statements));
  check_shipment_error(response, pattern);
  if (!response.is_success()) co_return;
  ++context_.statistics["shipment writes"];
  if (response.results.at(0).command_tag == response.results.at(1).command_tag) co_return;
  throw Violation("changed rows: \"{}\" gave {} on shipments, and {} on the ledger", pattern,
                  response.results[0].command_tag, response.results[1].command_tag);
}

Task<> OnlineChangeClients::audit_rows(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 10));
    co_await expect_no_row(client, shipment_differences, "changed rows");
  }
}

Task<bool> OnlineChangeClients::expect_no_row(SqlClient& client, std::string query,
                                              std::string_view violation) {
  const Response response = co_await client.execute_query(query);
  check_shipment_error(response, query);
  if (!response.is_success() || response.results.at(0).rows.empty())
    co_return response.is_success();
  throw Violation("{}: \"{}\" returned ({})", violation, query.substr(0, 100),
                  fmt::join(response.results[0].rows.front(), ", "));
}

Task<> OnlineChangeClients::check_final_rows() {
  SqlClient& client = add_client(1, "final auditor");
  while (!co_await expect_no_row(client, shipment_differences, "changed rows"))
    co_await context_.sleep_for(200ms);
  for (std::size_t index = 0; index < partitioned_row_counts_.size(); ++index) {
    const std::optional<std::uint64_t> row_count = partitioned_row_counts_[index];
    const std::string query = fmt::format(
        "SELECT max(digit), sum(digit) FROM (SELECT sum(total)::bigint >> {} & 15 FROM (TABLE "
        "shipment_totals UNION ALL TABLE shipment_charges) u GROUP BY site, id) t (digit) "
        "HAVING max(digit) > 1 OR sum(digit) <> {}",
        4 * index, row_count ? std::to_string(*row_count) : "NULL");
    while (!co_await expect_no_row(client, query, "chunk not applied once"))
      co_await context_.sleep_for(200ms);
  }
}

}  // namespace interlock::simulation

#include "simulation/integrity_clients.h"

#include <algorithm>
#include <set>
#include <string_view>
#include <utility>

#include "base/error_codes.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t clients_per_site = 2;
constexpr std::uint64_t owner_count = 3;
constexpr std::uint64_t parcel_count = 8;
constexpr std::uint64_t tariff_count = 2;

bool is_constraint_violation(const Response& response) {
  return response.error_code == error_code::unique_violation ||
         response.error_code == error_code::foreign_key_violation;
}

// Returns the values of `column`, which must be distinct.
std::set<std::string> collect_keys(const std::vector<Row>& rows, std::size_t column,
                                   std::string_view column_name) {
  std::set<std::string> keys;
  for (const Row& row : rows) {
    if (!keys.insert(row.at(column)).second)
      throw Violation("duplicate key: two rows have {} = {}", column_name, row[column]);
  }
  return keys;
}

// `found` is the result of a lookup of `key` through the global key on `column`.
void check_lookup(const std::vector<Row>& all_rows, std::size_t column, std::uint64_t key,
                  const std::vector<Row>& found) {
  std::vector<Row> expected = all_rows;
  std::erase_if(expected, [&](const Row& row) { return row.at(column) != std::to_string(key); });
  if (found != expected) {
    throw Violation("wrong entry: a lookup of key {} found {} rows, and a scan {}", key,
                    found.size(), expected.size());
  }
}

}  // namespace

IntegrityClients::IntegrityClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      references_site_(context.random.draw_chance(0.4)),
      foreign_key_options_(draw_choice(context.random, {"", "ON DELETE CASCADE ON UPDATE CASCADE",
                                                        "ON DELETE SET NULL ON UPDATE RESTRICT",
                                                        "DEFERRABLE INITIALLY DEFERRED"})) {
  for (std::size_t index = 0; index < clients_per_site * scenario.get_site_count(); ++index) {
    clients_.emplace_back(context, cluster, 1 + index % scenario.get_site_count(),
                          fmt::format("integrity client {}", index + 1));
  }
}

std::vector<std::string> IntegrityClients::get_setup_statements() const {
  constexpr std::string_view placement = "WITH (site_column = 'site')";
  return {
      std::string("CREATE TABLE tariffs (id integer PRIMARY KEY, move_count bigint NOT NULL) "
                  "WITH (replicated = true)"),
      fmt::format(
          "CREATE TABLE owners (site integer, id integer UNIQUE, PRIMARY KEY (site, id)) {}",
          placement),
      fmt::format("CREATE TABLE parcels (id integer PRIMARY KEY, site integer NOT NULL, "
                  "request_id integer NOT NULL UNIQUE, owner_site integer, owner_id integer, "
                  "tariff_id integer REFERENCES tariffs ON DELETE SET NULL, FOREIGN KEY {} {}) {}",
                  references_site_ ? "(owner_site, owner_id) REFERENCES owners"
                                   : "(owner_id) REFERENCES owners (id)",
                  foreign_key_options_, placement),
      fmt::format("CREATE TABLE wagons (id integer PRIMARY KEY, site integer NOT NULL, "
                  "move_count bigint NOT NULL) {}",
                  placement),
      fmt::format("INSERT INTO wagons SELECT id, 1, 0 FROM generate_series(0, {}) AS id",
                  wagon_count - 1),
      // The row -1 counts the moves of wagon 0.
      "INSERT INTO tariffs VALUES (-1, 0), (0, 0)",
      "INSERT INTO owners VALUES (1, 0), (1, 1)",
  };
}

std::vector<Task<>> IntegrityClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(clients_.size());
  for (SqlClient& client : clients_) tasks.push_back(run_client(client, end_time));
  return tasks;
}

Task<> IntegrityClients::run_client(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    const double choice = context_.random.draw_uniform();
    if (choice < 0.6) {
      co_await run_writes(client);
    } else if (choice < 0.8) {
      co_await move_wagon(client);
    } else {
      co_await run_audit(client);
    }
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 100));
  }
}

std::string IntegrityClients::draw_write() {
  Random& random = context_.random;
  const std::string parcel_insert =
      "INSERT INTO parcels VALUES ({parcel}, {site}, {request}, {owner_site}, {owner}, {tariff})";
  const auto pattern = draw_choice<std::string>(
      random,
      {parcel_insert, parcel_insert, parcel_insert, parcel_insert + " ON CONFLICT DO NOTHING",
       parcel_insert + " ON CONFLICT (request_id) DO UPDATE SET site = excluded.site",
       "DELETE FROM parcels WHERE id = {parcel}", "DELETE FROM parcels WHERE owner_id = {owner}",
       "UPDATE parcels SET site = {site} WHERE id = {parcel}",
       "UPDATE parcels SET request_id = {request} WHERE id = {parcel}",
       "UPDATE parcels SET owner_site = {owner_site}, owner_id = {owner} WHERE id = {parcel}",
       "INSERT INTO owners VALUES ({owner_site}, {owner})",
       "INSERT INTO owners VALUES ({owner_site}, {owner}) ON CONFLICT DO NOTHING",
       "DELETE FROM owners WHERE id = {owner}",
       "DELETE FROM owners WHERE site = {owner_site} AND id = {owner}",
       "UPDATE owners SET site = {owner_site} WHERE id = {owner}",
       "UPDATE owners SET id = {other_owner} WHERE id = {owner}",
       "INSERT INTO tariffs VALUES ({tariff}, 0)", "DELETE FROM tariffs WHERE id = {tariff}"});
  const std::uint64_t site = cluster_.draw_row_site();
  const SiteSet sites = cluster_.get_topology().get_active_sites();
  const std::uint64_t owner_site = random.draw_chance(0.5) ? sites.get_min() : sites.get_max();
  const std::uint64_t owner = random.draw_below(owner_count);
  const std::uint64_t parcel = random.draw_below(parcel_count);
  const std::uint64_t request = random.draw_below(parcel_count);
  const std::string tariff = random.draw_chance(0.5) && pattern.starts_with(parcel_insert)
                                 ? "NULL"
                                 : std::to_string(random.draw_below(tariff_count));
  return fmt::format(fmt::runtime(pattern), fmt::arg("site", site),
                     fmt::arg("owner_site", owner_site), fmt::arg("owner", owner),
                     fmt::arg("other_owner", (owner + 1) % owner_count), fmt::arg("parcel", parcel),
                     fmt::arg("request", request), fmt::arg("tariff", tariff));
}

Task<> IntegrityClients::run_writes(SqlClient& client) {
  std::vector<std::string> statements(draw_choice(context_.random, {1U, 1U, 2U, 3U}));
  for (std::string& statement : statements) statement = draw_write();
  const Response response = co_await run_transaction(client, std::move(statements));
  if (response.is_success()) ++context_.statistics["constrained writes committed"];
  if (is_constraint_violation(response)) ++context_.statistics["constraint violations"];
}

Task<> IntegrityClients::move_wagon(SqlClient& client) {
  const std::uint64_t id = context_.random.draw_below(wagon_count);
  std::vector<std::string> statements = {
      fmt::format("UPDATE wagons SET site = {}, move_count = move_count + 1 WHERE id = {}",
                  cluster_.draw_row_site(), id)};
  if (id == 0)
    statements.emplace_back("UPDATE tariffs SET move_count = move_count + 1 WHERE id < 0");
  MoveCounts& counts = move_counts_.at(id);
  ++counts.not_aborted;
  const Response response = co_await run_transaction(client, std::move(statements));
  if (is_retryable_abort(response)) --counts.not_aborted;
  if (is_constraint_violation(response))
    throw Violation("false violation: moving wagon {}: {}", id, response.error_message);
  if (!response.is_success()) co_return;
  if (response.results.at(0).command_tag != "UPDATE 1")
    throw Violation("lost row: moving wagon {} returned {}", id, response.results[0].command_tag);
  ++counts.acknowledged;
  ++context_.statistics["rows moved"];
}

Task<bool> IntegrityClients::run_audit(SqlClient& client) {
  const std::uint64_t parcel = context_.random.draw_below(parcel_count);
  const std::uint64_t owner = context_.random.draw_below(owner_count);
  const std::string_view locking = context_.random.draw_chance(0.2) ? " FOR SHARE" : "";
  std::vector<std::string> statements = {
      fmt::format("SELECT * FROM tariffs ORDER BY id{}", locking),
      "SELECT * FROM owners",
      "SELECT * FROM parcels",
      "SELECT * FROM wagons",
      fmt::format("SELECT * FROM owners WHERE id = {}", owner),
      fmt::format("SELECT * FROM parcels WHERE id = {}", parcel),
      fmt::format("SELECT * FROM parcels WHERE request_id = {}", parcel)};
  const std::array<MoveCounts, wagon_count> earlier_counts = move_counts_;
  const Response response = co_await run_transaction(client, std::move(statements));
  if (!response.is_success()) co_return false;
  ++context_.statistics["integrity audits"];
  const std::vector<Row>& tariffs = response.results.at(0).rows;
  const std::vector<Row>& owners = response.results.at(1).rows;
  const std::vector<Row>& parcels = response.results.at(2).rows;
  const std::vector<Row>& wagons = response.results.at(3).rows;

  const std::set<std::string> tariff_ids = collect_keys(tariffs, 0, "tariffs.id");
  const std::set<std::string> owner_ids = collect_keys(owners, 1, "owners.id");
  collect_keys(parcels, 0, "parcels.id");
  collect_keys(parcels, 2, "parcels.request_id");
  for (const Row& row : parcels) {
    const bool has_owner = references_site_ ? std::ranges::count(owners, Row{row[3], row[4]}) != 0
                                            : owner_ids.contains(row[4]);
    if ((row[4] != "NULL" && !has_owner) || (row[5] != "NULL" && !tariff_ids.contains(row[5])))
      throw Violation("orphan: parcel ({}) has no parent", fmt::join(row, ", "));
  }
  if (collect_keys(wagons, 0, "wagons.id").size() != wagon_count)
    throw Violation("lost row: {} of {} wagons exist", wagons.size(), wagon_count);
  for (const Row& row : wagons) {
    const std::size_t id = std::stoul(row[0]);
    const std::int64_t move_count = std::stoll(row[2]);
    if (move_count < earlier_counts.at(id).acknowledged ||
        move_count > move_counts_.at(id).not_aborted) {
      throw Violation("wrong moves: wagon {} has {}, expected {} to {}", id, move_count,
                      earlier_counts[id].acknowledged, move_counts_[id].not_aborted);
    }
    if (id == 0 && tariffs.at(0).at(1) != row[2]) {
      throw Violation("diverged copy: site {} has {} moves in tariffs, and wagon 0 has {}",
                      client.get_site(), tariffs[0][1], move_count);
    }
  }
  check_lookup(owners, 1, owner, response.results.at(4).rows);
  check_lookup(parcels, 0, parcel, response.results.at(5).rows);
  check_lookup(parcels, 2, parcel, response.results.at(6).rows);
  co_return true;
}

Task<> IntegrityClients::check_final_state() {
  for (SqlClient& client : clients_) {
    for (bool is_audited = false; !is_audited;) is_audited = co_await run_audit(client);
  }
  // An entry without a row would refuse its key.
  while (true) {
    std::vector<std::string> statements = {
        "DELETE FROM parcels",
        fmt::format("INSERT INTO parcels SELECT id, {}, id FROM generate_series(0, {}) AS id",
                    cluster_.get_topology().get_active_sites().get_min(), parcel_count - 1)};
    const Response response = co_await run_transaction(clients_.front(), std::move(statements));
    if (response.is_success()) co_return;
    if (is_constraint_violation(response))
      throw Violation("false violation: parcels is empty: {}", response.error_message);
  }
}

Task<Response> IntegrityClients::run_transaction(SqlClient& client,
                                                 std::vector<std::string> statements) {
  co_await client.connect();
  const double split_probability = draw_choice(context_.random, {0.0, 0.0, 0.3, 1.0});
  statements.emplace_back("COMMIT");
  std::vector<std::vector<Statement>> batches(1, {{"BEGIN"}});
  for (const std::string& statement : statements) {
    if (context_.random.draw_chance(split_probability)) batches.emplace_back();
    batches.back().push_back({statement});
  }
  std::vector<StatementResult> results;
  for (std::vector<Statement>& batch : batches) {
    Response response = co_await client.execute_batch(std::move(batch));
    results.insert(results.end(), response.results.begin(), response.results.end());
    if (response.is_success()) continue;
    if (!is_retryable_abort(response) && !is_unknown_outcome(response) &&
        !is_constraint_violation(response) &&
        !(scenario_.has_topology_changes && is_site_refused(response))) {
      throw Violation("unexpected error: \"{}\" received {} {}", fmt::join(statements, "; "),
                      response.error_code, response.error_message);
    }
    client.disconnect();
    co_return response;
  }
  co_return Response{.results = {results.begin() + 1, results.end() - 1}};
}

}  // namespace interlock::simulation

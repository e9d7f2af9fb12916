#include "simulation/site_clients.h"

#include <algorithm>
#include <utility>

#include "base/error_codes.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr std::size_t site_client_count = 6;
constexpr std::uint64_t fare_count = 12;

std::uint64_t get_first_number(const StatementResult& result, std::size_t column = 0) {
  return std::stoull(result.rows.at(0).at(column));
}

}  // namespace

SiteClients::SiteClients(Context& context, const Scenario& scenario, Cluster& cluster,
                         SiteOperator& site_operator)
    : context_(context),
      scenario_(scenario),
      cluster_(cluster),
      operator_(site_operator),
      purse_count_(draw_choice<std::uint64_t>(context.random, {6, 30})) {
  for (std::size_t index = 1; index <= site_client_count; ++index)
    clients_.emplace_back(context, cluster, 1, fmt::format("site client {}", index));
  site_operator.set_last_statements({"UPDATE purses SET balance = balance + 2 * (id % 2) - 1",
                                     "COMMENT ON TABLE purses IS 'last'"});
}

std::vector<std::string> SiteClients::get_setup_statements() const {
  return {("CREATE TABLE purses (site int, id int UNIQUE, balance int, PRIMARY KEY (site, id)) "
           "WITH (site_column = 'site')"),
          ("CREATE TABLE receipts (site int, id bigserial, purse_id int, PRIMARY KEY (site, id), "
           "FOREIGN KEY (site, purse_id) REFERENCES purses ON UPDATE CASCADE) "
           "WITH (site_column = 'site')"),
          "CREATE TABLE fare_levels (id int PRIMARY KEY, level int) WITH (replicated = true)",
          "CREATE TABLE receipt_log (id bigserial PRIMARY KEY)",
          fmt::format("INSERT INTO purses SELECT 1 + id % {}, id, 0 FROM generate_series(1, {}) id",
                      scenario_.get_site_count(), purse_count_),
          fmt::format("INSERT INTO fare_levels SELECT id, 0 FROM generate_series(1, {}) id",
                      fare_count)};
}

std::vector<Task<>> SiteClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.reserve(clients_.size());
  for (SqlClient& client : clients_) tasks.push_back(run_client(client, end_time));
  return tasks;
}

Task<> SiteClients::run_client(SqlClient& client, TimePoint end_time) {
  Random& random = context_.random;
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(4 * scenario_.min_round_trip + 100ms));
    if (random.draw_chance(0.1)) client.disconnect();
    co_await operator_.connect_client(client, SiteSet::from_count(max_site_count));
    const std::uint64_t choice = random.draw_below(100);
    if (choice < 20) {
      co_await transfer_amount(client);
    } else if (choice < 40) {
      co_await relocate_purse(client);
    } else if (choice < 55) {
      co_await insert_receipt(client);
    } else if (choice < 65) {
      co_await insert_duplicate(client);
    } else if (choice < 75) {
      co_await raise_fare(client);
    } else if (choice < 85) {
      co_await read_fares(client);
    } else if (choice < (is_durable(client) ? 98 : 90)) {
      co_await audit_rows(client, choice < 90);
    } else if (scenario_.has_schema_changes) {
      co_await change_schema(client);
    }
  }
}

Task<Response> SiteClients::run_statements(SqlClient& client, std::vector<std::string> statements,
                                           std::string_view expected_code) {
  // A pause before the commit lets a whole state of a site pass.
  const bool has_pause = context_.random.draw_chance(0.15);
  std::vector<Statement> batch;
  if (has_pause) batch.push_back({"BEGIN"});
  for (const std::string& text : statements) batch.push_back({text});
  Response response = co_await client.execute_batch(std::move(batch));
  if (has_pause && !response.results.empty()) response.results.erase(response.results.begin());
  if (has_pause && response.is_success()) {
    co_await context_.sleep_for(context_.draw_duration(1ms, 2s));
    std::vector<Statement> commit = {{"COMMIT"}};
    const Response outcome = co_await client.execute_batch(std::move(commit));
    response.error_code = outcome.error_code;
    response.error_message = outcome.error_message;
  } else if (has_pause) {
    client.disconnect();
  }
  // The loss of a site makes the global key invalid, until a job has rebuilt it.
  const bool is_key_invalid =
      response.error_code == error_code::object_not_in_prerequisite_state &&
      std::ranges::any_of(cluster_.get_topology().sites, &kv::Topology::Site::is_lost);
  if (!response.is_success() && response.error_code != expected_code && !is_key_invalid &&
      !is_retryable_abort(response) && !is_unknown_outcome(response)) {
    throw Violation("unexpected error: \"{}\" received {} {}", fmt::join(statements, "; "),
                    response.error_code, response.error_message);
  }
  co_return response;
}

bool SiteClients::is_durable(const SqlClient& client) const {
  return !operator_.get_expendable_sites().contains(client.get_node()->machine.address.site);
}

SiteId SiteClients::draw_durable_site() {
  const kv::Topology& topology = cluster_.get_topology();
  SiteId site = context_.random.draw_chance(0.5) ? topology.find_changing_site() : SiteId{0};
  while (site == 0 || operator_.get_expendable_sites().contains(site))
    site = 1 + context_.random.draw_below(topology.sites.size());
  return site;
}

Task<> SiteClients::transfer_amount(SqlClient& client) {
  std::vector<std::string> statements = {
      fmt::format("UPDATE purses SET balance = balance + 1 WHERE id = {}", draw_purse()),
      fmt::format("UPDATE purses SET balance = balance - 1 WHERE id = {}", draw_purse())};
  const Response response = co_await run_statements(client, std::move(statements));
  if (!response.is_success()) co_return;
  for (const StatementResult& result : response.results) {
    if (result.command_tag != "UPDATE 1")
      throw Violation("missed row: an update of one purse gave {}", result.command_tag);
  }
}

Task<> SiteClients::relocate_purse(SqlClient& client) {
  const SiteId site = draw_durable_site();

  std::vector<std::string> statements = {
      fmt::format("UPDATE purses SET site = {} WHERE id = {}", site, draw_purse())};
  const Response response =
      co_await run_statements(client, std::move(statements), error_code::check_violation);
  if (response.is_success() && response.results.at(0).command_tag != "UPDATE 1")
    throw Violation("missed row: a move of one purse gave {}", response.results[0].command_tag);
}

Task<> SiteClients::insert_receipt(SqlClient& client) {
  std::vector<std::string> statements = {
      fmt::format("INSERT INTO receipts (site, purse_id) SELECT site, id FROM purses WHERE id = {} "
                  "RETURNING id",
                  draw_purse()),
      "INSERT INTO receipt_log DEFAULT VALUES"};
  const Response response =
      co_await run_statements(client, std::move(statements), error_code::check_violation);
  if (!response.is_success() || !is_durable(client)) co_return;
  const std::vector<Row>& rows = response.results.at(0).rows;
  if (rows.size() != 1) throw Violation("missed row: one purse gave {} receipts", rows.size());
  if (!receipt_ids_.insert(rows[0].at(0)).second)
    throw Violation("duplicate value: two receipts have id={}", rows[0].at(0));
  ++log_row_count_;
}

Task<> SiteClients::insert_duplicate(SqlClient& client) {
  std::vector<std::string> statements = {
      fmt::format("INSERT INTO purses VALUES ({}, {}, 0) ON CONFLICT DO NOTHING",
                  draw_durable_site(), draw_purse())};
  const Response response =
      co_await run_statements(client, std::move(statements), error_code::check_violation);
  if (response.is_success() && response.results.at(0).command_tag != "INSERT 0 0")
    throw Violation("duplicate key: a second purse has the same id");
}

Task<> SiteClients::raise_fare(SqlClient& client) {
  std::vector<std::string> statements = {
      fmt::format("UPDATE fare_levels SET level = level + 1 WHERE id = {}",
                  1 + context_.random.draw_below(fare_count))};
  const Response response = co_await run_statements(client, std::move(statements));
  if (response.is_success() && is_durable(client)) ++fare_total_;
}

Task<> SiteClients::read_fares(SqlClient& client) {
  const std::uint64_t min_total = fare_total_;
  std::vector<std::string> statements(1,
                                      "SELECT count(*), coalesce(sum(level), 0) FROM fare_levels");
  const Response response = co_await run_statements(client, std::move(statements));
  if (!response.is_success()) co_return;
  const StatementResult& result = response.results.at(0);
  if (get_first_number(result) != fare_count || get_first_number(result, 1) < min_total) {
    throw Violation("stale copy: {} read fares ({}), expected {} rows with a sum of at least {}",
                    client.get_node()->machine.address, fmt::join(result.rows[0], ", "), fare_count,
                    min_total);
  }
}

Task<> SiteClients::change_schema(SqlClient& client) {
  const std::uint64_t number = ++schema_change_count_;
  const std::vector<std::string> choices = {
      fmt::format("CREATE TABLE site_table_{} (id serial PRIMARY KEY)", number),
      fmt::format("CREATE INDEX ON purses (balance)"),
      fmt::format("ALTER TABLE fare_levels ADD column_{} int", number)};
  std::vector<std::string> statements = {choices[context_.random.draw_below(choices.size())]};
  co_await run_statements(client, std::move(statements));
}

Task<bool> SiteClients::audit_rows(SqlClient& client, bool is_stale) {
  const std::uint64_t min_receipt_count = is_stale ? 0 : receipt_ids_.size();
  const std::uint64_t min_log_row_count = is_stale ? 0 : log_row_count_;
  std::vector<std::string> statements = {
      fmt::format("SET LOCAL interlock.max_staleness = '{}s'", is_stale ? 30 : 0),
      "SELECT count(*), count(DISTINCT id), sum(balance) FROM purses",
      "SELECT count(*), count(DISTINCT receipts.id), count(purses.id) FROM receipts "
      "LEFT JOIN purses ON (purses.site, purses.id) = (receipts.site, purse_id)",
      "SELECT count(*) FROM receipt_log"};
  const Response response = co_await run_statements(client, std::move(statements));
  if (!response.is_success()) co_return false;
  const std::string purse_count = std::to_string(purse_count_);
  const Row& purses = response.results.at(1).rows.at(0);
  if (purses != Row{purse_count, purse_count, "0"}) {
    throw Violation("wrong total: the purses have count, distinct ids and sum ({}), expected {}",
                    fmt::join(purses, ", "), purse_count);
  }
  const Row& receipts = response.results.at(2).rows.at(0);
  const std::uint64_t log_row_count = get_first_number(response.results.at(3));
  if (receipts != Row(3, std::to_string(log_row_count)) ||
      log_row_count < std::max(min_receipt_count, min_log_row_count)) {
    throw Violation(
        "wrong total: the receipts have count, distinct ids and parents ({}), the log has {} rows, "
        "and {} were acknowledged",
        fmt::join(receipts, ", "), log_row_count, min_receipt_count);
  }
  ++context_.statistics["audits of moved rows"];
  co_return true;
}

Task<> SiteClients::check_final_state() {
  SqlClient& client = clients_.front();
  for (const SiteId site : cluster_.get_topology().get_sites()) {
    client.disconnect();
    const SiteSet own_site{site};
    for (bool is_audited = false; !is_audited;) {
      co_await operator_.connect_client(client, own_site);
      is_audited = co_await audit_rows(client, false);
    }
    co_await read_fares(client);
  }
  for (bool is_checked = false; !is_checked; co_await context_.sleep_for(200ms)) {
    co_await operator_.connect_client(client, SiteSet::from_count(max_site_count));
    std::vector<std::string> statements(
        1, fmt::format("INSERT INTO purses SELECT {}, id, 0 FROM generate_series(1, {}) id ON "
                       "CONFLICT DO NOTHING",
                       cluster_.get_topology().get_sites().get_max(), purse_count_ + 1));
    statements.push_back(fmt::format("DELETE FROM purses WHERE id = {}", purse_count_ + 1));
    const Response response = co_await run_statements(client, std::move(statements));
    is_checked = response.is_success();
    if (is_checked && response.results.at(0).command_tag != "INSERT 0 1")
      throw Violation("duplicate key: of all ids, a final insert gave {}",
                      response.results[0].command_tag);
  }
  for (bool is_created = false; !is_created;) {
    co_await operator_.connect_client(client, SiteSet::from_count(max_site_count));
    std::vector<std::string> statements(1, "CREATE TABLE IF NOT EXISTS final_table (id int)");
    const Response response = co_await run_statements(client, std::move(statements));
    is_created = response.is_success();
  }
  for (const kv::Topology::Site& site : cluster_.get_topology().sites) {
    if (site.is_added && site.state == kv::SiteState::active) ++context_.statistics["sites added"];
    if (site.state == kv::SiteState::retired) ++context_.statistics["sites retired"];
  }
}

}  // namespace interlock::simulation

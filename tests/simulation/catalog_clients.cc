#include "simulation/catalog_clients.h"

#include <algorithm>
#include <span>
#include <utility>

#include "base/error_codes.h"
#include "simulation/transaction_client.h"

namespace interlock::simulation {
namespace {

constexpr int migration_count = 8;
constexpr std::size_t clerks_per_site = 3;
constexpr std::string_view site_placement = "WITH (site_column = 'site')";

bool is_interrupted(const Response& response) {
  return is_retryable_abort(response) || is_unknown_outcome(response);
}

bool has_clock_faults(const Scenario& scenario) {
  return std::ranges::any_of(scenario.fault_kinds, [](FaultKind kind) {
    return kind == FaultKind::jump_clock || kind == FaultKind::skew_clock;
  });
}

Duration draw_think_time(Context& context) {
  return context.draw_exponential(
      draw_choice<Duration>(context.random, {1ms, 1ms, 30ms, 100ms, 400ms}));
}

[[noreturn]] void throw_catalog_error(std::string_view text, const Response& response) {
  throw Violation("wrong catalog error: \"{}\" received {} {}", text, response.error_code,
                  response.error_message);
}

}  // namespace

CatalogClients::CatalogClients(Context& context, const Scenario& scenario, Cluster& cluster)
    : context_(context),
      scenario_(scenario),
      other_administrator_(context, cluster, scenario.get_site_count(), "other migrator") {
  for (SiteId site = 1; site <= scenario.get_site_count(); ++site) {
    administrators_.emplace_back(context, cluster, site, fmt::format("migrator {}", site));
    stale_clerks_.emplace_back(context, cluster, site, fmt::format("stale clerk {}", site));
    for (std::size_t index = 1; index <= clerks_per_site; ++index)
      clerks_.emplace_back(context, cluster, site, fmt::format("clerk {}.{}", site, index));
  }
  using enum MigrationKind;
  while (kinds_.size() <= migration_count)
    kinds_.push_back(draw_choice(context.random, {create_table, hide_table, change_privilege}));
}

std::vector<std::string> CatalogClients::get_setup_statements() const {
  std::string tables = "CREATE ROLE clerk;";
  for (const std::string_view name : {"epochs", "secrets"}) {
    tables += fmt::format(
        "CREATE TABLE {0} (site integer PRIMARY KEY, epoch integer NOT NULL) {1};"
        "INSERT INTO {0} SELECT generate_series(1, {2}), 0; GRANT SELECT ON {0} TO clerk;",
        name, site_placement, scenario_.get_site_count());
  }
  for (int number = 1; number <= migration_count; ++number) {
    if (kinds_[number] == MigrationKind::change_privilege) continue;
    tables += fmt::format(
        "CREATE TABLE notes_{0} (site integer, id integer, PRIMARY KEY (site, id)) {1};"
        "GRANT ALL ON notes_{0} TO clerk;",
        number, site_placement);
  }
  return {fmt::format(
      "DO $$BEGIN {} CREATE TABLE visits (site integer, id integer, PRIMARY KEY (site, id)) {};"
      "GRANT ALL ON visits TO clerk; END$$",
      tables, site_placement)};
}

std::vector<Task<>> CatalogClients::create_tasks(TimePoint end_time) {
  std::vector<Task<>> tasks;
  tasks.push_back(run_migrations(end_time));
  if (context_.random.draw_chance(0.5)) tasks.push_back(run_unrelated_changes(end_time));
  for (SqlClient& clerk : clerks_) tasks.push_back(run_transactions(clerk, end_time, false));
  for (SqlClient& clerk : stale_clerks_) tasks.push_back(run_transactions(clerk, end_time, true));
  return tasks;
}

bool CatalogClients::is_secret_granted(int number) const {
  const auto kinds = std::span(kinds_).subspan(1, number);
  return std::ranges::count(kinds, MigrationKind::change_privilege) % 2 == 0;
}

SqlClient& CatalogClients::draw_administrator() {
  return administrators_[context_.random.draw_below(administrators_.size())];
}

// A table that a migration creates is a copy of public.notes_N, with one more row.
std::vector<std::string> CatalogClients::list_migration_statements(int number) const {
  std::vector<std::string> statements;
  if (kinds_[number] == MigrationKind::change_privilege) {
    statements.emplace_back(is_secret_granted(number) ? "GRANT SELECT ON secrets TO clerk"
                                                      : "REVOKE SELECT ON secrets FROM clerk");
  } else {
    const bool hides_table = kinds_[number] == MigrationKind::hide_table;
    if (hides_table) statements.emplace_back("CREATE SCHEMA IF NOT EXISTS AUTHORIZATION clerk");
    const std::string name = fmt::format("{}_{}", hides_table ? "clerk.notes" : "copies", number);
    statements.push_back(fmt::format(
        "CREATE TABLE {} AS SELECT * FROM public.notes_{} UNION ALL SELECT 1, 0", name, number));
    statements.push_back(fmt::format("GRANT ALL ON {} TO clerk", name));
  }
  // It fails if an earlier attempt with an unknown outcome has committed meanwhile.
  statements.push_back(
      fmt::format("UPDATE epochs SET epoch = CASE epoch WHEN {} THEN {} END", number - 1, number));
  return statements;
}

Task<> CatalogClients::run_migrations(TimePoint end_time) {
  bool has_unknown_attempt = false;
  while (true) {
    co_await context_.sleep_for(
        context_.draw_exponential(scenario_.load_duration / (2 * migration_count)));
    if (context_.get_time() >= end_time) break;
    SqlClient& client = draw_administrator();
    const Response epoch = co_await client.execute_query("SELECT max(epoch) FROM epochs");
    if (!epoch.is_success()) continue;
    const int number = std::stoi(epoch.results.at(0).rows.at(0).at(0)) + 1;
    if (number > migration_count) break;
    started_number_ = std::max(started_number_, number);
    const std::string text = fmt::to_string(fmt::join(list_migration_statements(number), "; "));
    std::vector<Statement> batch;
    for (std::string& statement : list_migration_statements(number))
      batch.push_back({std::move(statement)});
    const Response response = co_await client.execute_batch(std::move(batch));
    if (response.is_success()) {
      acknowledged_number_ = number;
      ++context_.statistics["migrations committed"];
    } else if (!is_interrupted(response) && !has_unknown_attempt) {
      throw_catalog_error(text, response);
    }
    has_unknown_attempt = has_unknown_attempt || is_unknown_outcome(response);
  }
}

Task<> CatalogClients::run_unrelated_changes(TimePoint end_time) {
  for (int number = 1;; ++number) {
    co_await context_.sleep_for(context_.draw_exponential(scenario_.load_duration / 6));
    if (context_.get_time() >= end_time) break;
    const std::string text = fmt::format("CREATE TABLE unrelated_{} (id integer)", number);
    const Response response = co_await other_administrator_.execute_query(text);
    if (!response.is_success() && !is_interrupted(response)) throw_catalog_error(text, response);
  }
}

Task<> CatalogClients::run_transactions(SqlClient& client, TimePoint end_time, bool is_stale) {
  while (true) {
    co_await context_.sleep_for(
        context_.draw_exponential(scenario_.load_duration / (is_stale ? 240 : 60)));
    if (context_.get_time() >= end_time) break;
    if (!client.is_connected()) {
      const Response response = co_await client.execute_query(
          is_stale ? "SELECT set_config('interlock.max_staleness', '1s', false), "
                     "set_config('role', 'clerk', false)"
                   : "SET ROLE clerk");
      if (!response.is_success()) client.disconnect();
    } else {
      co_await run_transaction(client, is_stale);
    }
  }
}

// Most steps concern the migration that is running, or the next one.
void CatalogClients::add_steps(SiteId home_site, bool is_read_only, std::vector<Step>& steps) {
  using enum Step::Kind;
  Random& random = context_.random;
  const SiteId site = random.draw_chance(0.5)
                          ? home_site
                          : SiteId(1 + random.draw_below(scenario_.get_site_count()));
  const int number =
      std::clamp(acknowledged_number_ + draw_choice(random, {0, 1, 1, 1}), 1, migration_count);
  const std::uint64_t choice = random.draw_below(is_read_only ? 4 : 8);
  const std::string insert =
      fmt::format("INSERT INTO notes_{} SELECT {}, {}", number, site, next_row_id_++);
  const std::string is_absent = fmt::format("to_regclass('copies_{}') IS NULL", number);
  if (choice == 0) {
    steps.push_back({read_epoch, fmt::format("SELECT epoch FROM epochs WHERE site = {}", site)});
  } else if (choice == 4) {
    steps.push_back(
        {other, fmt::format("INSERT INTO visits VALUES ({}, {})", site, next_row_id_++)});
  } else if (kinds_[number] == MigrationKind::change_privilege) {
    steps.push_back({read_secret, fmt::format("SELECT epoch FROM secrets WHERE site = {}", site)});
  } else if (kinds_[number] == MigrationKind::hide_table && choice < 4) {
    steps.push_back(
        {find_name,
         fmt::format("SELECT count(*) = 0 FROM notes_{} WHERE site = 1 AND id = 0", number),
         number});
  } else if (kinds_[number] == MigrationKind::hide_table) {
    steps.push_back({other, insert});
  } else if (choice < 4) {
    steps.push_back({find_name, "SELECT " + is_absent, number});
  } else if (choice == 5) {
    steps.push_back({other, fmt::format("{} WHERE {}", insert, is_absent)});
  } else if (choice == 6) {
    steps.push_back({skip_drop, fmt::format("DROP VIEW IF EXISTS copies_{}", number), number});
    steps.push_back({other, insert});
  } else {
    steps.push_back({other, "SAVEPOINT probe"});
    steps.push_back({read_absent_table, fmt::format("TABLE copies_{}", number), number});
    steps.push_back({other, "ROLLBACK TO probe"});
    steps.push_back({other, insert});
  }
}

Task<> CatalogClients::run_transaction(SqlClient& client, bool is_stale) {
  Random& random = context_.random;
  const bool is_read_only = is_stale || random.draw_chance(0.3);
  std::vector<Step> steps;
  for (std::uint64_t count = 1 + random.draw_below(4); count > 0; --count)
    add_steps(client.get_site(), is_read_only, steps);
  // to_regclass() reads the catalog like a table, so its result may be stale too.
  std::erase_if(steps, [&](const Step& step) {
    return is_stale && step.text.starts_with("SELECT to_regclass");
  });
  if (steps.empty()) co_return;
  const bool has_probe = std::ranges::count(steps, Step::Kind::read_absent_table, &Step::kind) != 0;
  const bool is_one_batch = is_stale || (!has_probe && random.draw_chance(0.4));
  if (!is_one_batch) {
    const bool declares_mode = is_read_only && random.draw_chance(0.3);
    steps.insert(steps.begin(), {Step::Kind::other, declares_mode ? "BEGIN READ ONLY" : "BEGIN"});
    steps.push_back({Step::Kind::other, "COMMIT"});
  }

  Observations observations{acknowledged_number_};
  Response response;
  for (std::span<const Step> remaining = steps; !remaining.empty();) {
    const std::span<const Step> sent = remaining.first(is_one_batch ? remaining.size() : 1);
    remaining = remaining.subspan(sent.size());
    std::vector<Statement> batch;
    for (const Step& step : sent) batch.push_back({step.text});
    const int acknowledged_number = acknowledged_number_;
    response = co_await client.execute_batch(std::move(batch));
    for (std::size_t index = 0; index < std::min(sent.size(), response.results.size()); ++index) {
      check_step(sent[index], &response.results[index], "", acknowledged_number,
                 is_stale || !is_one_batch, observations);
    }
    if (is_interrupted(response)) break;
    if (!response.is_success()) {
      if (response.results.size() >= sent.size()) throw_catalog_error("COMMIT", response);
      check_step(sent[response.results.size()], nullptr, response.error_code, acknowledged_number,
                 false, observations);
    }
    // A probe lets the transaction continue only if it has found no table.
    if (response.is_success() == (sent.back().kind == Step::Kind::read_absent_table)) {
      response.error_code = "ROLLBACK";
      break;
    }
    if (!remaining.empty()) co_await context_.sleep_for(draw_think_time(context_));
  }
  // Until COMMIT, speculated rows may precede the catalog.
  check_observations(observations, is_stale || (!response.is_success() && scenario_.has_mirrors));
  if (response.is_success())
    ++context_.statistics[is_stale ? "stale catalog reads" : "catalog transactions committed"];
  if (client.is_connected() && response.is_in_transaction)
    co_await client.execute_query("ROLLBACK");
}

void CatalogClients::check_step(const Step& step, const StatementResult* result,
                                std::string_view error_code, int acknowledged_number,
                                bool may_rely_on_lease, Observations& observations) {
  using enum Step::Kind;
  const auto record_name = [&](bool is_absent) {
    EpochRange& range = observations.names;
    if (is_absent) range.end = std::min(range.end, step.number);
    if (!is_absent) range.first = std::max(range.first, step.number);
  };
  if (step.kind == read_secret &&
      (result != nullptr || error_code == error_code::insufficient_privilege)) {
    // Only a result from the gateway's own node relies on clocks.
    bool is_possible = result != nullptr && may_rely_on_lease && has_clock_faults(scenario_);
    for (int number = acknowledged_number; number <= started_number_; ++number)
      is_possible = is_possible || is_secret_granted(number) == (result != nullptr);
    if (!is_possible) {
      throw Violation("stale privilege: \"{}\" {} after migration {} was acknowledged", step.text,
                      result != nullptr ? "succeeded" : "was denied", acknowledged_number);
    }
  } else if (step.kind == read_absent_table &&
             (result != nullptr || error_code == error_code::undefined_table)) {
    record_name(result == nullptr);
  } else if (result == nullptr) {
    // DROP VIEW has met the table. That says nothing about the transaction's snapshot.
    if (step.kind != skip_drop || step.number > started_number_)
      throw Violation("wrong catalog error: \"{}\" received {}", step.text, error_code);
  } else if (step.kind == skip_drop || step.kind == find_name) {
    record_name(step.kind == skip_drop || result->rows.at(0).at(0) == "t");
  } else if (step.kind == read_epoch) {
    const int epoch = std::stoi(result->rows.at(0).at(0));
    observations.rows = {std::max(observations.rows.first, epoch),
                         std::min(observations.rows.end, epoch + 1)};
  }
}

void CatalogClients::check_observations(const Observations& observations,
                                        bool may_have_old_rows) const {
  const auto& [acknowledged_number, names, rows] = observations;
  if (names.end <= acknowledged_number) {
    throw Violation("stale catalog: a transaction missed the name of migration {}", names.end);
  }
  const bool has_late_rows = rows.end <= names.first && !may_have_old_rows;
  if (names.end <= std::max(names.first, rows.first) || has_late_rows) {
    throw Violation(
        "torn catalog: a transaction saw the names of migrations {} to {}, and the rows of {} to "
        "{}",
        names.first, names.end - 1, rows.first, rows.end - 1);
  }
}

Task<Response> CatalogClients::execute_with_retries(std::string text) {
  while (true) {
    Response response = co_await other_administrator_.execute_query(text);
    if (response.is_success()) co_return response;
    if (!is_interrupted(response)) throw_catalog_error(text, response);
    co_await context_.sleep_for(200ms);
  }
}

// A transaction writes public.notes_N only if it precedes migration N, which copies that table.
Task<> CatalogClients::check_copies() {
  const Response epoch = co_await execute_with_retries("SELECT max(epoch) FROM epochs");
  for (int number = 1; number <= std::stoi(epoch.results.at(0).rows.at(0).at(0)); ++number) {
    if (kinds_[number] == MigrationKind::change_privilege) continue;
    std::string query =
        fmt::format("TABLE public.notes_{0} EXCEPT TABLE {1}_{0}", number,
                    kinds_[number] == MigrationKind::hide_table ? "clerk.notes" : "copies");
    const Response missed = co_await execute_with_retries(std::move(query));
    if (const std::vector<Row>& rows = missed.results.at(0).rows; !rows.empty()) {
      throw Violation("catalog cycle: migration {} missed the row ({}), whose writer missed it",
                      number, fmt::join(rows.front(), ", "));
    }
  }
}

}  // namespace interlock::simulation

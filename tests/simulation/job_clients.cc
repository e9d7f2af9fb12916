#include "simulation/job_clients.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "simulation/transaction_client.h"
#include "sql/catalog/job_rows.h"
#include "sql/catalog/keys.h"

namespace interlock::simulation {
namespace {

constexpr std::uint64_t parcel_count = 40;  // The ids at each site.
constexpr std::size_t max_index_count = 30;

// `expected_codes` are those besides an abort and an unknown outcome.
void check_error_code(const Response& response, std::string_view statement,
                      std::initializer_list<std::string_view> expected_codes) {
  if (response.is_success() || is_retryable_abort(response) || is_unknown_outcome(response) ||
      std::ranges::count(expected_codes, response.error_code) != 0) {
    return;
  }
  throw Violation("unexpected error: \"{}\" received {} {}", statement, response.error_code,
                  response.error_message);
}

std::string draw_parcel_write(Random& random, SiteId site) {
  const std::uint64_t id = random.draw_below(parcel_count);
  const std::uint64_t score = random.draw_below(1000);
  // The rows of the counting jobs are never deleted.
  if (id >= CountingJobs::rows_per_site && random.draw_chance(0.3))
    return fmt::format("DELETE FROM parcels WHERE site = {} AND id = {}", site, id);
  return fmt::format(
      "INSERT INTO parcels VALUES ({0}, {1}, {2}, 0) ON CONFLICT (site, id) DO UPDATE SET "
      "score = {2}, amount = parcels.amount # 1",
      site, id, score);
}

std::vector<sql::KeyValue> list_rows(const support::RowMap& rows, const kv::KeyRange& range) {
  std::vector<sql::KeyValue> result;
  for (auto row = rows.lower_bound(range.begin); row != rows.lower_bound(range.end); ++row)
    result.push_back({row->first, row->second});
  return result;
}

}  // namespace

JobClients::JobClients(Context& context, const Scenario& scenario, Cluster& cluster,
                       CountingJobs& counting_jobs)
    : context_(context), scenario_(scenario), cluster_(cluster), counting_jobs_(counting_jobs) {}

std::vector<std::string> JobClients::get_setup_statements() const {
  return {
      "CREATE TABLE parcels (site integer, id integer, score integer, amount bigint, "
      "PRIMARY KEY (site, id)) WITH (site_column = 'site')",
      fmt::format("INSERT INTO parcels SELECT site, id, id, 0 FROM generate_series(1, {}) site, "
                  "generate_series(0, {}) id",
                  scenario_.get_site_count(), parcel_count - 1)};
}

std::vector<Task<>> JobClients::create_tasks(TimePoint end_time) {
  counting_jobs_.set_end_time(end_time);
  std::vector<Task<>> tasks;
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
    builders_.push_back(&add_client(site, "index builder"));
    tasks.push_back(build_indexes(*builders_.back(), end_time));
    tasks.push_back(write_rows(add_client(site, "parcel writer"), end_time));
  }
  tasks.push_back(interrupt_builds(end_time));
  tasks.push_back(cancel_jobs(add_client(scenario_.get_site_count(), "job canceler"), end_time));
  tasks.push_back(drop_indexes(add_client(1, "index dropper"), end_time));
  return tasks;
}

SqlClient& JobClients::add_client(SiteId site, std::string_view role) {
  return clients_.emplace_back(context_, cluster_, site, fmt::format("{} {}", role, site));
}

Task<> JobClients::build_indexes(SqlClient& client, TimePoint end_time) {
  Random& random = context_.random;
  while (index_outcomes_.size() < max_index_count) {
    const Duration delay = context_.draw_exponential(scenario_.load_duration / 4);
    if (context_.get_time() + delay >= end_time) break;
    co_await context_.sleep_for(delay);
    const std::string setting =
        fmt::format("SET interlock.job_step_rows = {}", draw_choice(random, {1, 1, 3, 5000}));
    const Response setting_response = co_await client.execute_query(setting);
    check_error_code(setting_response, setting, {error_code::query_canceled});
    if (!setting_response.is_success()) continue;

    const std::string name = fmt::format("parcels_{}", index_outcomes_.size());
    index_outcomes_[name] = Outcome::unknown;
    // The last one fails at the rows with the highest ids.
    const std::string statement = fmt::format(
        fmt::runtime(draw_choice<std::string_view>(
            random, {"CREATE INDEX {} ON parcels (score)", "CREATE INDEX {} ON parcels (amount)",
                     "CREATE UNIQUE INDEX {} ON parcels (site, score, id)",
                     "CREATE UNIQUE INDEX {} ON parcels (site, (id % 30))"})),
        name);
    const Response response = co_await client.execute_query(statement);
    check_error_code(response, statement,
                     {error_code::query_canceled, error_code::unique_violation,
                      error_code::object_not_in_prerequisite_state});
    if (!is_unknown_outcome(response))
      index_outcomes_[name] = response.is_success() ? Outcome::committed : Outcome::aborted;
  }
}

Task<> JobClients::interrupt_builds(TimePoint end_time) {
  while (true) {
    const Duration delay = context_.draw_exponential(scenario_.load_duration / 3);
    if (context_.get_time() + delay >= end_time) break;
    co_await context_.sleep_for(delay);
    SqlClient& builder = *builders_[context_.random.draw_below(builders_.size())];
    if (!builder.is_connected()) continue;
    context_.random.draw_chance(0.5) ? builder.request_cancel() : builder.disconnect();
  }
}

Task<> JobClients::write_rows(SqlClient& client, TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 30));
    const std::string statement = draw_parcel_write(
        context_.random, 1 + context_.random.draw_below(scenario_.get_site_count()));
    const Response response = co_await client.execute_query(statement);
    check_error_code(response, statement, {error_code::unique_violation});
  }
}

Task<> JobClients::cancel_jobs(SqlClient& client, TimePoint end_time) {
  const std::string query =
      "SELECT job_id FROM interlock_jobs WHERE state = 'running' AND description ~ "
      "'counting|parcels'";
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_duration(1ms, scenario_.load_duration / 3));
    const Response jobs = co_await client.execute_query(query);
    check_error_code(jobs, query, {});
    if (!jobs.is_success() || jobs.results.at(0).rows.empty()) continue;
    const std::vector<Row>& rows = jobs.results.at(0).rows;
    const std::string id = rows[context_.random.draw_below(rows.size())].at(0);
    const std::string statement = fmt::format("SELECT interlock_cancel_job({})", id);
    const Response response = co_await client.execute_query(statement);
    if (scenario_.has_upgrade && response.error_code == error_code::feature_not_supported) continue;
    check_error_code(response, statement, {});
    if (response.is_success() && response.results.at(0).rows.at(0).at(0) == "t")
      canceled_job_ids_.insert(id);
  }
}

Task<> JobClients::drop_indexes(SqlClient& client, TimePoint end_time) {
  while (true) {
    const Duration delay = context_.draw_exponential(scenario_.load_duration / 2);
    if (context_.get_time() + delay >= end_time) break;
    co_await context_.sleep_for(delay);
    if (index_outcomes_.empty()) continue;
    const std::string name = fmt::format("parcels_{}", index_outcomes_.size() - 1);
    dropped_index_names_.insert(name);
    const std::string statement = "DROP INDEX IF EXISTS " + name;
    const Response response = co_await client.execute_query(statement);
    check_error_code(response, statement, {});
  }
}

Task<std::vector<Row>> JobClients::query_rows(std::string query) {
  while (true) {
    Response response = co_await clients_.front().execute_query(query);
    if (response.is_success()) co_return std::move(response.results.at(0).rows);
    check_error_code(response, query, {error_code::query_canceled});
    co_await context_.sleep_for(200ms);
  }
}

Task<> JobClients::wait_for_jobs() {
  // The view skips a site that does not answer, so it must match the stores.
  while (true) {
    final_jobs_ = co_await query_rows(
        "SELECT job_id, description, state FROM interlock_jobs WHERE end_time IS NOT NULL");
    std::size_t job_count = 0;
    bool has_all_leaders = true;
    for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
      const Node* leader = cluster_.find_leader(site);
      has_all_leaders = leader != nullptr;
      if (!has_all_leaders) break;
      job_count +=
          sql::group_job_rows(list_rows(leader->process->get_rows(), sql::get_job_range())).size();
    }
    if (has_all_leaders && final_jobs_.size() == job_count) co_return;
    co_await context_.sleep_for(200ms);
  }
}

Task<> JobClients::check_outcomes() {
  std::map<std::string, std::string> states;  // By the name of the index.
  std::int64_t expected_amount = 0;
  for (const Row& job : final_jobs_) {
    const std::string& state = job.at(2);
    ++context_.statistics["jobs " + state];
    const bool has_succeeded = state == "succeeded";
    if (has_succeeded && canceled_job_ids_.contains(job.at(0)))
      throw Violation("wrong job outcome: job {} succeeded after its cancel", job.at(0));
    if (job.at(1) != "counting") {
      const std::size_t begin = job.at(1).find('"') + 1;
      states[job.at(1).substr(begin, job.at(1).find('"', begin) - begin)] = state;
      continue;
    }
    const sql::JobId id{std::stoul(job.at(0))};
    if (has_succeeded) expected_amount += CountingJobs::get_unit(id);
    const std::map<sql::JobId, bool>& reports = counting_jobs_.get_reported_successes();
    if (reports.contains(id) && reports.at(id) != has_succeeded)
      throw Violation("wrong job outcome: the driver of job {} did not report {}", job[0], state);
  }

  const std::vector<Row> amounts = co_await query_rows(fmt::format(
      "SELECT site, id, amount & ~1 FROM parcels WHERE id < {}", CountingJobs::rows_per_site));
  for (const Row& row : amounts) {
    if (std::stol(row.at(2)) == expected_amount) continue;
    throw Violation("step not applied once: row ({}, {}) has the amount {:#x} instead of {:#x}",
                    row[0], row[1], std::stol(row[2]), expected_amount);
  }

  const std::vector<Row> indexes = co_await query_rows(
      "SELECT relname, indisvalid FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid");
  for (const auto& [name, outcome] : index_outcomes_) {
    const bool has_succeeded = states[name] == "succeeded";
    const bool exists = std::ranges::count(indexes, Row{name, "t"}) != 0;
    if (std::ranges::count(indexes, Row{name, "f"}) != 0 || (exists && !has_succeeded) ||
        (!exists && has_succeeded && !dropped_index_names_.contains(name)) ||
        (outcome != Outcome::unknown && (outcome == Outcome::committed) != has_succeeded)) {
      throw Violation(
          "wrong job outcome: index {} has the job state \"{}\", exists={}, and its "
          "statement had the outcome {}",
          name, states[name], exists, static_cast<int>(outcome));
    }
  }
}

void JobClients::check_stored_rows() const {
  for (SiteId site = 1; site <= scenario_.get_site_count(); ++site) {
    const support::RowMap& rows = cluster_.find_leader(site)->process->get_rows();
    const sql::Catalog catalog(list_rows(rows, sql::get_catalog_range()));
    std::map<std::string, std::size_t> row_counts;  // By key prefix.
    for (const auto& [name, table] : catalog.get_tables()) {
      for (const sql::Index& index : table->indexes)
        row_counts[sql::make_key_prefix(index.key_space)] = 0;
    }
    const std::string marker_prefix =
        sql::get_backfill_marker_range({}).begin.substr(0, kv::key_space_size);
    for (const auto& [key, row] : rows) {
      const auto count = row_counts.find(key.substr(0, kv::key_space_size));
      if (count != row_counts.end()) {
        ++count->second;
      } else if (sql::is_table_key(key) || key.starts_with(marker_prefix) ||
                 (sql::get_job_range().contains(key) &&
                  key != sql::make_job_record_key(sql::get_job_id(key)))) {
        throw Violation("garbage: site {} has the key {}", site, absl::BytesToHexString(key));
      }
    }
    const sql::Table& table = *catalog.find_table("parcels");
    const std::size_t row_count =
        row_counts[sql::make_key_prefix(table.get_primary_key().key_space)];
    for (const sql::Index& index : table.indexes) {
      const std::size_t entry_count = row_counts[sql::make_key_prefix(index.key_space)];
      if (entry_count == row_count) continue;
      throw Violation("incomplete index: {} has {} entries for {} rows at site {}", index.name,
                      entry_count, row_count, site);
    }
  }
}

}  // namespace interlock::simulation

#include "sql/session/schema_maintenance.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/serialization.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/catalog_repair.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/site_change.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

// Longer than a live owner's slowest step, which waits 4 s for a site that has failed.
constexpr Duration owner_timeout = 5s;
constexpr Duration min_inspection_backoff = 250ms;
constexpr Duration max_inspection_backoff = 5s;

}  // namespace

// A scan sorts the store's recent writes, which takes milliseconds under load.
const MaintenanceRows::Rows& MaintenanceRows::read_rows(const kv::RowReader& store) {
  if (!store.read_row(kv::topology_key, rows_.topology_row)) rows_.topology_row.clear();
  const kv::KeyRange range = get_job_range();
  if (const kv::WriteTracker* tracker = store.get_write_tracker()) {
    if (scanned_batch_count_ && !tracker->has_later_write(range.begin, *scanned_batch_count_))
      return rows_;
    scanned_batch_count_ = tracker->get_batch_count();
  }
  rows_.job_rows.clear();
  store.scan_rows(range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
    rows_.job_rows.push_back({std::string(key), std::string(row)});
    return true;
  });
  return rows_;
}

SchemaMaintenance::SchemaMaintenance(kv::TransactionService& transactions, std::uint64_t seed,
                                     std::function<TimePoint()> get_time,
                                     std::function<void(std::string_view)> log_event,
                                     std::uint64_t chunk_row_count)
    : transactions_(transactions),
      get_time_(std::move(get_time)),
      log_event_(std::move(log_event)),
      chunk_row_count_(chunk_row_count),
      environment_{.random_state = {seed, ~seed}},
      context_(transactions, timers_, get_time_, environment_) {}

void SchemaMaintenance::observe_rows(const MaintenanceRows::Rows& rows) {
  std::vector<KeyValue> catalog_rows;
  if (!rows.topology_row.empty())
    catalog_rows.push_back({std::string(kv::topology_key), rows.topology_row});
  const Catalog catalog(catalog_rows, context_.get_initial_topology());
  if (!catalog.get_active_sites().contains(context_.get_home_site())) {
    jobs_.clear();
    inspection_ = {};
    topology_job_ = {};
    return;
  }
  const kv::Topology& topology = catalog.get_topology();
  if (!inspection_ || (topology.epoch != inspected_epoch_ && topology.find_changing_site() == 0)) {
    inspected_epoch_ = topology.epoch;
    inspection_ = inspect_schema();
    inspection_.start();
  }
  if (find_driver_site(topology) == context_.get_home_site() &&
      (!topology_job_ || topology_job_.is_done())) {
    topology_job_ = drive_topology_change(context_, chunk_row_count_, log_event_);
    topology_job_.start();
  }
  observe_jobs(rows.job_rows);
}

void SchemaMaintenance::observe_jobs(const std::vector<KeyValue>& rows) {
  const TimePoint now = get_time_();
  absl::btree_map<KeySpace, Job> jobs;
  for (auto& [key_space, job] : jobs_) {
    if (job.task && !job.task.is_done()) jobs[key_space] = std::move(job);
  }
  for (const auto& [key, row] : rows) {
    const KeySpace key_space = get_job_key_space(key);
    if (key != make_job_progress_key(key_space) || jobs.contains(key_space)) continue;
    const Job& previous = jobs_[key_space];
    const bool is_unchanged = !previous.task && previous.progress_row == row;
    Job& job = jobs[key_space] = {row, is_unchanged ? previous.change_time : now};
    if (now < job.change_time + owner_timeout) continue;
    job.task = take_over_job(key_space, row);
    job.task.start();
  }
  jobs_ = std::move(jobs);
}

Task<> SchemaMaintenance::inspect_schema() {
  for (Duration backoff = min_inspection_backoff;;
       backoff = std::min(2 * backoff, max_inspection_backoff)) {
    try {
      const SiteSet sites = transactions_.get_known_topology()->get_catalog_sites();
      const std::string repair = co_await repair_catalogs(context_, sites);
      if (!repair.empty()) log_event_(repair);
      co_await create_missing_jobs();
      co_await settle_site(context_, chunk_row_count_);
      co_return;
    } catch (const Error& error) {
      if (!is_transient_failure(error)) {
        log_event_(fmt::format("could not inspect the schema: {}", error.message));
      }
    }
    co_await context_.sleep_for(backoff);
  }
}

// Such indexes come from cluster version 1, from a repair, or from a job that a site has lost.
Task<> SchemaMaintenance::create_missing_jobs() {
  const Catalog catalog = co_await context_.read_home_catalog();
  // Every leader may find an index without a job, so all put its job at the same site.
  const SiteId adopting_site = catalog.get_active_sites().get_min();
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Index& index : table->indexes) {
      if (index.state != IndexState::building) continue;
      const std::vector<std::vector<KeyValue>> job_rows = co_await context_.scan_each_site(
          catalog.get_catalog_sites(), get_job_range(index.key_space));
      if (!std::ranges::all_of(job_rows, &std::vector<KeyValue>::empty)) continue;
      IndexBuild build(context_, catalog, index.key_space, 1);
      SiteOperations operations;
      operations.push_back(
          {adopting_site, make_check_operation(make_catalog_version_key(),
                                               encode_version(catalog.get_version()))});
      operations.push_back(
          {adopting_site, build.record_job(make_initial_job(*table, *catalog.get_site_map()))});
      co_await context_.run_transaction(std::move(operations));
    }
  }
}

// If this fails, the job stays silent and is taken over again.
Task<> SchemaMaintenance::take_over_job(KeySpace key_space, std::string progress_row) {
  try {
    Catalog catalog = co_await context_.read_home_catalog();
    const std::shared_ptr<const Table> table = find_indexed_table(catalog, key_space);
    proto::IndexJob job;
    if (table == nullptr || !parse_message(progress_row, job)) co_return;
    const std::string name = table->indexes[find_index_position(*table, key_space)].name;
    IndexBuild build(context_, std::move(catalog), key_space,
                     std::numeric_limits<std::uint32_t>::max());
    SiteOperations claim;
    claim.push_back({context_.get_home_site(),
                     make_check_operation(make_job_progress_key(key_space), progress_row)});
    claim.push_back({context_.get_home_site(), build.record_job(std::move(job))});
    co_await context_.run_transaction(std::move(claim));

    log_event_(fmt::format("took over the build of index \"{}\"", name));
    const std::optional<Error> violation = co_await build.run_steps_or_roll_back();
    const IndexBuild::State state = build.get_state();
    if (state == IndexBuild::State::published) log_event_(fmt::format("built index \"{}\"", name));
    if (state == IndexBuild::State::removed) {
      log_event_(fmt::format("removed index \"{}\": {}", name,
                             violation ? violation->message : "its statement failed"));
    }
  } catch (const Error& error) {
    if (!is_transient_failure(error)) {
      log_event_(fmt::format("an index build failed, and will be retried: {}", error.message));
    }
  }
}

}  // namespace interlock::sql

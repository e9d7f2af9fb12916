#include "sql/recovery/recovery_job.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "kv/topology.h"
#include "sql/catalog/recovery_keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_store.h"
#include "sql/recovery/foreign_key_check.h"
#include "sql/recovery/missing_jobs.h"
#include "sql/recovery/orphaned_transactions.h"
#include "sql/recovery/phases.h"
#include "sql/recovery/recovery_start.h"

namespace interlock::sql {
namespace {

using Progress = proto::RecoveryProgress;

constexpr Duration driver_poll_interval = 200ms;
constexpr std::uint64_t first_recovery_job_id = 0x0100'0000'0000'0000;

constexpr std::array<std::string_view, Progress::Phase_ARRAYSIZE> phase_descriptions = {
    "waiting for every site",
    "installing the newest catalog",
    "checking the rows of tables whose definition was lost",
    "comparing the copies of replicated tables",
    "rebuilding global keys",
    "advancing sequences",
    "finishing"};

Task<bool> have_different_catalogs(JobContext& context, SiteSet sites) {
  const kv::KeyRange range = get_catalog_range(CatalogRowKind::catalog_version);
  const auto are_different = [](const std::vector<std::vector<KeyValue>>& site_rows) {
    return std::ranges::any_of(site_rows, [&](const std::vector<KeyValue>& rows) {
      return !std::ranges::equal(rows, site_rows.front(), {}, &KeyValue::value, &KeyValue::value);
    });
  };

  if (!are_different(co_await context.scan_each_site(sites, range))) co_return false;
  // A schema change may have been on its way. Locks are certain, but can abort one.
  SiteOperations reads;
  for (const SiteId site : sites)
    reads.push_back({site, make_get_operation(make_catalog_version_key())});
  const OperationResults results = co_await context.run_transaction(std::move(reads));
  std::vector<std::vector<KeyValue>> site_rows;
  for (const proto::OperationResult& result : results)
    site_rows.push_back(decode_scanned_rows(result));
  co_return are_different(site_rows);
}

bool depends_on_sites(const Progress& progress, SiteSet sites) {
  return std::ranges::any_of(progress.source_sites(),
                             [&](SiteId site) { return sites.contains(site); }) ||
         std::ranges::any_of(progress.recovering_sites(),
                             [&](const auto& site) { return sites.contains(site.site()); }) ||
         sites.contains(progress.cursor().site());
}

// A site may have lost the decisions of a site that has retired since. If some site lacks the
// topology, that site's recovery or the job of the topology's change repeats this.
Task<> resolve_transactions_of_retired_sites(LeaderJobContext& context) {
  const SiteCaller call_site = make_site_caller(context);
  Task<proto::Topology> read = read_known_topology(call_site, context.get_home_site());
  const kv::Topology topology = kv::decode_topology(co_await read);
  Task<bool> resolution = resolve_orphaned_transactions(call_site, topology);
  co_await resolution;
}

class RecoveryJob final : public Job {
 public:
  RecoveryJob(LeaderJobContext& context, std::uint64_t term) : context_(context), term_(term) {}

  Task<> run(JobSteps& steps) override {
    std::optional<Error> failure;
    try {
      co_return co_await recover_sites(steps);
    } catch (const Error& error) {
      failure = error;
    }
    if (phase_ == Progress::GLOBAL_KEYS && page_size_.record_failure(*failure))
      key_failure_ = failure;
    if (phase_ == Progress::STALE_ROWS) stale_page_size_.record_failure(*failure);
    has_exceeded_limit_ |= failure->code == error_code::program_limit_exceeded;
    has_lost_conflict_ |= failure->code == error_code::deadlock_detected;
    co_await record_status(describe_failure(*failure));
    throw Error(*failure);
  }

 private:
  // Anybody may read the status, and the errors of the later phases can have values of rows.
  std::string describe_failure(const Error& error) const {
    const std::string_view phase = phase_descriptions[phase_];
    if (phase_ != Progress::START) {
      return fmt::format("{}, again after error {} (see interlock_jobs and interlock_in_doubt)",
                         phase, error.code);
    }
    if (error.code == error_code::object_not_in_prerequisite_state) return error.message;
    return fmt::format("{}: {}", phase, error.message);
  }

  Task<> recover_sites(JobSteps& steps) {
    phase_ = Progress::START;
    const SiteRecoveryRows rows = co_await read_home_recovery_rows(context_);
    status_ = rows.status;
    const bool is_home_recovering = term_ != 0 && rows.completed_term != encode_version(term_);
    // A leader of an earlier release neither checks the epoch nor reads an invalid key.
    if (context_.get_cluster_version() < ClusterVersion::v5) {
      throw Error(
          error_code::object_not_in_prerequisite_state,
          "waiting for cluster version 5: start every node of every site with this release");
    }
    if (is_home_recovering && rows.recorded_term != encode_version(term_)) {
      SiteOperations record;
      record.push_back(
          {context_.get_home_site(), make_loss_record_operation(context_, rows, term_)});
      Task<OperationResults> step = steps.commit_step(std::move(record), {});
      co_await step;
    }
    if (!co_await acquire_epoch(steps)) co_return co_await steps.commit_last_step(SiteOperations());

    std::optional<Catalog> catalog;
    for (bool is_first_step = true;; is_first_step = false) {
      phase_ = decode_recovery_progress(steps).phase();
      if (!catalog) catalog = co_await context_.read_home_catalog();
      if (phase_ == Progress::CATALOG && !topology_.catalog.get_topology_row().empty()) {
        CatalogChange newest_topology{.version = catalog->get_version()};
        newest_topology.writes[std::string(kv::topology_key)] =
            topology_.catalog.get_topology_row();
        catalog = catalog->apply_change(newest_topology);
      }
      // The status keeps a failure until a step has committed.
      if (!is_first_step || !status_.starts_with(phase_descriptions[phase_]))
        co_await record_status(std::string(phase_descriptions[phase_]));
      RecoveryStep step(context_, steps, *catalog, topology_.lost_sites);
      if (has_lost_conflict_) step.raise_priority();
      if (phase_ == Progress::COMPLETION) co_return co_await complete_recovery(step);
      if (co_await run_phase(step)) {
        step.get_progress().set_phase(static_cast<Progress::Phase>(phase_ + 1));
        step.get_progress().clear_cursor();
      }
      co_await step.commit(static_cast<double>(phase_) / Progress::Phase_ARRAYSIZE);
      if (phase_ == Progress::GLOBAL_KEYS) page_size_.record_success(context_);
      if (phase_ == Progress::STALE_ROWS) stale_page_size_.record_success(context_);
      if (phase_ == Progress::CATALOG || !step.get_catalog_change().writes.empty()) catalog.reset();
    }
  }

  // Starts the recovery again unless every site has the epoch of the job's progress. Returns false
  // if nothing is left to do, as after another site's job has recovered this site.
  Task<bool> acquire_epoch(JobSteps& steps) {
    const SiteId home_site = context_.get_home_site();
    for (;; co_await context_.sleep_for(driver_poll_interval)) {
      topology_ = co_await read_newest_topology(context_);
      const SiteSet sites =
          context_.get_site_map(topology_.catalog).get_catalog_sites() - topology_.lost_sites;
      // Otherwise the removal of the lost site does it.
      if (topology_.lost_sites.empty()) co_await resolve_transactions_of_retired_sites(context_);
      const std::map<SiteId, SiteRecoveryRows> rows =
          co_await read_all_recovery_rows(context_, sites);
      const Progress progress = decode_recovery_progress(steps);
      const std::string& epoch = progress.epoch();
      if (!epoch.empty() && !depends_on_sites(progress, topology_.lost_sites) &&
          std::ranges::all_of(rows, [&](const auto& site) { return site.second.epoch == epoch; }))
        co_return true;
      if (!rows.at(home_site).is_recovering() && !co_await have_different_catalogs(context_, sites))
        co_return false;
      const auto lowest =
          std::ranges::find_if(rows, [](const auto& site) { return site.second.is_recovering(); });
      if (lowest != rows.end() && lowest->first != home_site) {
        std::string status = lowest->second.status;
        if (status.empty()) status = phase_descriptions.front();
        co_await record_status(
            fmt::format("site {} runs the job, and is {}", lowest->first, status));
        continue;
      }

      RecoveryStep step(context_, steps, topology_.catalog, topology_.lost_sites);
      co_await start_recovery(step, rows);
      co_await step.commit(0);
      key_failure_.reset();
      co_return true;
    }
  }

  Task<bool> run_phase(RecoveryStep& step) {
    switch (phase_) {
      case Progress::CATALOG:
        co_return co_await install_newest_catalog(step);
      case Progress::STALE_ROWS:
        co_return co_await recover_stale_rows(step, stale_page_size_.start_page(step));
      case Progress::REPLICAS:
        co_return co_await recover_replicas(step, has_exceeded_limit_);
      case Progress::GLOBAL_KEYS:
        if (!topology_.lost_sites.empty()) co_return invalidate_next_key(step);
        if (!key_failure_)
          co_return co_await recover_global_keys(step, page_size_.start_page(step));
        invalidate_failed_key(step, *std::exchange(key_failure_, std::nullopt));
        page_size_.reset();
        co_return false;
      case Progress::SEQUENCES:
        co_return co_await recover_sequences(step);
      default:
        throw_error(error_code::data_corrupted, "the recovery job has an unexpected phase={}",
                    static_cast<int>(phase_));
    }
  }

  // The report's entries go to every site, so this checks the epoch of all.
  Task<> complete_recovery(RecoveryStep& step) {
    for (const Progress::RecoveringSite& recovering : step.get_progress().recovering_sites()) {
      const KeyValue completion{make_recovery_key(RecoveryRowKind::completed_term),
                                encode_version(recovering.term())};
      const KeyValue status{make_recovery_key(RecoveryRowKind::status), ""};
      step.add_operation(recovering.site(), make_put_operation({completion, status}));
      step.add_report_entry(
          {.kind = ReportKind::serving,
           .site = recovering.site(),
           .detail = fmt::format("site {} serves again. See interlock_recovery_report",
                                 recovering.site())});
    }
    // A site may have lost a job, and install_newest_catalog() may need an index build. With a lost
    // site, its removal starts them.
    if (topology_.lost_sites.empty())
      co_await start_missing_schema_jobs(context_, step.get_catalog());
    start_foreign_key_check(step);
    co_await step.commit_as_last_step();
  }

  // Every node of the site shows it in its health, and in the errors of its clients.
  Task<> record_status(std::string status) {
    if (status == status_) co_return;
    const KeyValue row{make_recovery_key(RecoveryRowKind::status), status};
    SiteOperations write;
    write.push_back({context_.get_home_site(), make_put_operation({row})});
    co_await context_.run_transaction(std::move(write));
    context_.log_event("recovery: " + status);
    status_ = std::move(status);
  }

  LeaderJobContext& context_;
  const std::uint64_t term_;
  RecoveryTopology topology_;
  Progress::Phase phase_ = Progress::START;
  std::string status_;
  PageSize page_size_{PageSize::max_entry_page_factor};
  PageSize stale_page_size_;  // The entries of a page can be far larger than its rows.
  // A step locks ranges at all sites, so without priority it loses to continuous writers.
  bool has_lost_conflict_ = false;
  bool has_exceeded_limit_ = false;   // As the copies of one large row do together.
  std::optional<Error> key_failure_;  // Why the current global key cannot be rebuilt.
};

JobDefinition define_recovery_job(SiteId site, std::string description) {
  return {.id = JobId{first_recovery_job_id + site},
          .kind = JobKind::forced_recovery,
          .site = site,
          .description = std::move(description),
          .is_cancelable = false};
}

Task<std::vector<JobDefinition>> list_recovery_jobs(LeaderJobContext& context, std::uint64_t term,
                                                    std::uint32_t step_row_count) {
  std::vector<JobDefinition> jobs;
  if (term == 0) co_return jobs;
  const SiteRecoveryRows rows = co_await read_home_recovery_rows(context);
  if (rows.completed_term == encode_version(term)) co_return jobs;
  const SiteId site = context.get_home_site();
  jobs.push_back(
      define_recovery_job(site, fmt::format("recover site {} from the loss of its log", site)));
  jobs.back().step_row_count = step_row_count;
  co_return jobs;
}

// A site that is recovering refuses the comparison until its job has made the catalogs equal.
Task<std::vector<JobDefinition>> list_catalog_recovery_jobs(LeaderJobContext& context) {
  std::vector<JobDefinition> jobs;
  const SiteMap sites = co_await context.read_site_map();
  if (context.get_home_site() == sites.get_schema_lock_site() &&
      co_await have_different_catalogs(context, sites.get_catalog_sites()))
    jobs.push_back(define_recovery_job(1, "recover the sites that have lost a schema change"));
  co_return jobs;
}

}  // namespace

JobType make_recovery_job_type(LeaderJobContext& context, std::uint64_t recovery_term,
                               std::uint32_t step_row_count) {
  return {.kind = JobKind::forced_recovery,
          .create_job = [&context, recovery_term]() -> std::unique_ptr<Job> {
            return std::make_unique<RecoveryJob>(context, recovery_term);
          },
          .list_required_jobs =
              [&context, recovery_term, step_row_count] {
                return list_recovery_jobs(context, recovery_term, step_row_count);
              },
          .blocks_other_jobs = true};
}

JobType make_catalog_comparison_type(LeaderJobContext& context) {
  JobType type = make_recovery_job_type(context, /*recovery_term=*/0, max_step_row_count);
  type.list_required_jobs = [&context] { return list_catalog_recovery_jobs(context); };
  type.blocks_other_jobs = false;
  return type;
}

}  // namespace interlock::sql

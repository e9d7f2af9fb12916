#include "sql/session/schema_maintenance.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <limits>
#include <utility>

#include "base/future.h"
#include "base/serialization.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/catalog_repair.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/site_recovery.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/background_transaction.h"
#include "sql/session/merged_round.h"

namespace interlock::sql {
namespace {

// Longer than a live owner's slowest step, which waits 4 s for a site that has failed.
constexpr Duration owner_timeout = 5s;
constexpr Duration min_inspection_backoff = 250ms;
constexpr Duration max_inspection_backoff = 5s;
// Every leader may find an index without a job, so all put its job at the same site.
constexpr SiteId adopting_site = 1;

}  // namespace

SchemaMaintenance::SchemaMaintenance(kv::TransactionService& transactions,
                                     kv::QueryResources& resources, std::uint64_t recovery_term,
                                     std::uint64_t seed, std::function<TimePoint()> get_time,
                                     std::function<void(std::string_view)> log_event)
    : transactions_(transactions),
      resources_(resources),
      recovery_term_(recovery_term),
      get_time_(std::move(get_time)),
      log_event_(std::move(log_event)),
      environment_{.random_state = {seed, ~seed}},
      inspection_(inspect_schema()) {
  inspection_.start();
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
  RepairFailures failures;
  SiteRecovery recovery(*this, recovery_term_, log_event_);
  for (Duration backoff = min_inspection_backoff;;
       backoff = std::min(2 * backoff, max_inspection_backoff)) {
    try {
      // The first call needs only one other site, and a repair needs all.
      co_await recovery.advance_recovery();
      const std::vector<std::string> messages = co_await repair_catalogs(*this, failures);
      std::ranges::for_each(messages, log_event_);
      if (!messages.empty()) co_await recovery.advance_recovery();
      co_await create_missing_jobs();
      if (recovery.is_finished()) co_return;
    } catch (const Error& error) {
      if (!is_transient_failure(error)) {
        log_event_(fmt::format("could not inspect the schema: {}", error.message));
      }
    }
    co_await sleep_for(backoff);
  }
}

// Such indexes come from cluster version 1, from a repair, or from a job that a site has lost.
Task<> SchemaMaintenance::create_missing_jobs() {
  const Catalog catalog = co_await read_home_catalog();
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Index& index : table->indexes) {
      if (index.state != IndexState::building) continue;
      const std::vector<std::vector<KeyValue>> job_rows =
          co_await scan_each_site(get_job_range(index.key_space));
      if (!std::ranges::all_of(job_rows, &std::vector<KeyValue>::empty)) continue;
      IndexBuild build(*this, catalog, index.key_space, 1);
      SiteOperations operations;
      operations.push_back({adopting_site, make_table_check_operation(*table)});
      operations.push_back(
          {adopting_site, build.record_job(make_initial_job(*table, get_site_count()))});
      co_await run_transaction(std::move(operations));
    }
  }
}

// If this fails, the job stays silent and is taken over again.
Task<> SchemaMaintenance::take_over_job(KeySpace key_space, std::string progress_row) {
  try {
    Catalog catalog = co_await read_home_catalog();
    const std::shared_ptr<const Table> table = find_indexed_table(catalog, key_space);
    proto::IndexJob job;
    if (table == nullptr || !parse_message(progress_row, job)) co_return;
    const std::string name = table->indexes[find_index_position(*table, key_space)].name;
    IndexBuild build(*this, std::move(catalog), key_space,
                     std::numeric_limits<std::uint32_t>::max());
    SiteOperations claim;
    claim.push_back(
        {get_home_site(), make_check_operation(make_job_progress_key(key_space), progress_row)});
    claim.push_back({get_home_site(), build.record_job(std::move(job))});
    co_await run_transaction(std::move(claim));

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

Task<RoundResults> SchemaMaintenance::run_transactions(std::vector<SiteOperations> rounds) {
  struct Attempt {
    MergedRound merged;
    MergedRound::Range range;
    Future<Result<proto::RoundResult>> finished;
    std::unique_ptr<kv::Transaction> transaction;
  };
  std::deque<Attempt> attempts;
  for (SiteOperations& operations : rounds) {
    Attempt& attempt = attempts.emplace_back();
    attempt.range = attempt.merged.add_operations(std::move(operations));
    proto::Round round = attempt.merged.take_round();
    round.set_commit(true);
    attempt.transaction = transactions_.begin_transaction(/*session_id=*/0);
    send_round(*attempt.transaction, std::move(round), attempt.finished.get_resolver());
  }
  RoundResults results;
  for (Attempt& attempt : attempts) {
    Result<proto::RoundResult> result = co_await attempt.finished;
    results.push_back(result.has_value() ? attempt.merged.take_results(attempt.range, *result)
                                         : std::move(result.error()));
  }
  co_return results;
}

std::unique_ptr<JobTransaction> SchemaMaintenance::begin_transaction() {
  return begin_background_transaction(transactions_, resources_, environment_);
}

Task<proto::TextTable> SchemaMaintenance::call_site(proto::SiteCall call) {
  const Future<Result<proto::TextTable>> answered;
  transactions_.call_site(std::move(call), answered.get_resolver());
  Result<proto::TextTable> answer = co_await answered;
  if (!answer.has_value()) throw answer.error();
  co_return std::move(*answer);
}

Task<> SchemaMaintenance::sleep_for(Duration duration) {
  const Future<bool> woken;
  const auto timer = timers_.start_timer(get_time_() + duration,
                                         [resolve = woken.get_resolver()] { resolve(true); });
  co_await woken;
}

}  // namespace interlock::sql

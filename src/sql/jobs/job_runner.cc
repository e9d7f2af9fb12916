#include "sql/jobs/job_runner.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "base/check.h"
#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"

namespace interlock::sql {
namespace {

constexpr Duration min_startup_backoff = 250ms;
constexpr Duration max_startup_backoff = 5s;

bool is_running(const Task<>& task) { return task && !task.is_done(); }

}  // namespace

JobRunner::JobRunner(LeaderJobContext& context, std::vector<JobType> types)
    : context_(context), types_(std::move(types)), startup_(start_required_jobs()) {
  CHECK(std::ranges::is_partitioned(types_, &JobType::blocks_other_jobs));
  startup_.start();
}

void JobRunner::observe_jobs(const std::vector<KeyValue>& rows, TimePoint now) {
  std::map<JobId, JobRows> stored_jobs = group_job_rows(rows);
  for (const auto& [id, job_rows] : stored_jobs) {
    // The owner is this leader's own driver, so the next one need not wait for its silence.
    if (has_missed_cancel(id, job_rows)) jobs_[id] = {job_rows, now - owner_timeout};
  }
  std::map<JobId, ObservedJob> jobs;
  for (auto& [id, job] : jobs_) {
    if (is_running(job.task)) jobs[id] = std::move(job);
  }
  std::map<JobId, JobRows> finished_jobs;
  for (auto& [id, job_rows] : stored_jobs) {
    if (job_rows.is_finished()) finished_jobs[id] = job_rows;
    if (finished_jobs.contains(id) || jobs.contains(id)) continue;
    const ObservedJob& previous = jobs_[id];
    const bool is_unchanged = !previous.task && previous.rows == job_rows;
    ObservedJob& job = jobs[id] = {job_rows, is_unchanged ? previous.change_time : now};
    const bool has_owner = job_rows.decode_owner().driver_id() != 0;
    if (is_blocked_ || (has_owner && now < job.change_time + owner_timeout)) continue;
    job.task = resume_job(id, std::move(job_rows));
    job.task.start();
  }
  jobs_ = std::move(jobs);
  if (is_blocked_ || is_running(erasure_)) return;
  erasure_ = erase_expired_jobs(std::move(finished_jobs));
  erasure_.start();
}

// True if this and the previous observation have the same `rows`, with a rollback that the running
// driver has not read.
bool JobRunner::has_missed_cancel(JobId id, const JobRows& rows) {
  const auto job = jobs_.find(id);
  const auto driver = drivers_.find(id);
  return job != jobs_.end() && driver != drivers_.end() &&
         std::exchange(job->second.rows, rows) == rows && !driver->second->is_rolling_back() &&
         rows.decode_record().state() == proto::JobRecord::ROLLING_BACK;
}

Task<> JobRunner::start_required_jobs() {
  for (const JobType& type : types_) {
    is_blocked_ = type.blocks_other_jobs;
    for (Duration backoff = min_startup_backoff; type.list_required_jobs;
         backoff = std::min(2 * backoff, max_startup_backoff)) {
      try {
        co_await start_required_jobs(type);
        break;
      } catch (const Error& error) {
        if (!is_transient_failure(error))
          context_.log_event(
              fmt::format("could not start a job, and will retry: {}", error.message));
      }
      co_await context_.sleep_for(backoff);
    }
  }
  is_blocked_ = false;
}

Task<> JobRunner::start_required_jobs(const JobType& type) {
  const std::vector<JobDefinition> definitions = co_await type.list_required_jobs();
  for (const JobDefinition& definition : definitions) {
    co_await create_job_if_absent(context_, definition);
    if (!type.blocks_other_jobs) continue;
    // Only leaders drive such a job, so any owner is that of an earlier term.
    CHECK(definition.site == context_.get_home_site());
    JobRows rows = co_await read_job_rows(context_, definition.site, definition.id);
    const bool is_finished = co_await take_over_job(type, definition.id, std::move(rows));
    if (!is_finished) throw Error(error_code::serialization_failure, "the job has another driver");
  }
}

Task<> JobRunner::resume_job(JobId id, JobRows rows) {
  const auto type = std::ranges::find(types_, JobKind{rows.decode_record().kind()}, &JobType::kind);
  // The cluster version keeps a later release from creating a kind that this one lacks.
  if (type != types_.end()) co_await take_over_job(*type, id, std::move(rows));
}

Task<bool> JobRunner::take_over_job(const JobType& type, JobId id, JobRows rows) {
  const std::string name = fmt::format("job {} ({})", static_cast<std::uint64_t>(id),
                                       rows.decode_record().description());
  const std::unique_ptr<Job> job = type.create_job();
  JobDriver driver(context_, *job, id, JobDriver::Role::leader);
  driver.allow_takeover(std::move(rows));
  drivers_[id] = &driver;
  const absl::Cleanup remove_driver = [this, id] { drivers_.erase(id); };
  const JobDriver::Outcome outcome = co_await driver.drive_job();
  if (driver.has_claimed_job() && outcome == JobDriver::Outcome::succeeded)
    context_.log_event(fmt::format("finished {}", name));
  if (driver.has_claimed_job() && outcome == JobDriver::Outcome::failed)
    context_.log_event(fmt::format("rolled back {}: {}", name, driver.get_error().message));
  co_return outcome != JobDriver::Outcome::unknown;
}

Task<> JobRunner::erase_expired_jobs(std::map<JobId, JobRows> jobs) {
  std::vector<std::pair<std::int64_t, JobId>> end_times;
  end_times.reserve(jobs.size());
  for (const auto& [id, rows] : jobs) end_times.emplace_back(rows.decode_record().end_time(), id);
  std::ranges::sort(end_times, std::greater());
  const std::int64_t min_end_time = context_.read_clock() - record_retention.count();
  SiteOperations erasures;
  for (std::size_t index = 0; index < end_times.size(); ++index) {
    const auto [end_time, id] = end_times[index];
    if (index < max_finished_job_count && end_time >= min_end_time) continue;
    erasures.push_back({context_.get_home_site(), make_job_update_operation(id, jobs[id], {})});
  }
  if (erasures.empty()) co_return;
  try {
    co_await context_.run_transaction(std::move(erasures));
  } catch (const Error& error) {
    if (!is_transient_failure(error))
      context_.log_event(fmt::format("could not erase finished jobs: {}", error.message));
  }
}

}  // namespace interlock::sql

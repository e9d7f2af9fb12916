#include "sql/jobs/job_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/pacing.h"

namespace interlock::sql {
namespace {

constexpr Duration owner_poll_interval = 200ms;
constexpr Duration progress_report_interval = 5s;
constexpr Duration max_step_pause = 1s;  // Well below JobRunner::owner_timeout.

// An expression can raise almost any error for a row, so this lists the classes that have another
// cause: connections, transactions, resources, locks, cancellation and system failures.
bool is_caused_by_data(const Error& error) {
  constexpr auto other_classes =
      std::to_array<std::string_view>({"08", "25", "40", "53", "55", "57", "58", "XX"});
  return !is_transient_failure(error) &&
         std::ranges::count(other_classes, std::string_view(error.code).substr(0, 2)) == 0;
}

}  // namespace

JobDriver::JobDriver(JobContext& context, Job& job, JobId id, Role role)
    : JobDriver(context, &job, id, role) {}

JobDriver::JobDriver(JobContext& context, JobId id)
    : JobDriver(context, nullptr, id, Role::statement) {}

JobDriver::JobDriver(JobContext& context, Job* job, JobId id, Role role)
    : context_(context),
      job_(job),
      id_(id),
      role_(role),
      driver_id_(context.get_environment().draw_random_bits() | 1),
      last_report_time_(context.read_clock()) {}

proto::Operation JobDriver::make_creation_operation(const JobDefinition& definition) {
  CHECK(definition.id == id_);
  CHECK(definition.site == context_.get_home_site());
  rows_ = make_job_rows(definition, job_ != nullptr ? driver_id_ : 0, context_.read_clock());
  return make_job_update_operation(id_, {}, rows_);
}

Task<JobDriver::Outcome> JobDriver::drive_job() {
  Duration delay{};
  if (job_ != nullptr) context_.estimate_commit_rate();  // The answer precedes the first chunk.
  // A creation that has not committed fails the first step.
  for (bool is_owner = job_ != nullptr && !rows_.is_empty();; is_owner = false) {
    try {
      if (delay > 0s) co_await context_.sleep_for(delay);
      if (!is_owner) is_owner = co_await refresh_ownership();
      if (is_owner) {
        step_start_time_ = context_.read_clock();
        Task<> work = is_rolling_back() ? job_->roll_back(*this) : job_->run(*this);
        co_await work;
        CHECK(rows_.is_finished());
      }
      if (rows_.is_empty() || rows_.is_finished() || role_ == Role::leader) break;
      watch_other_driver();
      delay = owner_poll_interval;
    } catch (const JobFailure& failure) {
      can_roll_back() ? request_rollback(failure.error) : handle_failure(failure.error);
      delay = get_job_backoff(failure_count_);
    } catch (const Error& error) {
      handle_failure(error);
      // A canceled statement cannot sleep until a transaction has reported the cancel.
      delay = error.code == error_code::query_canceled && role_ == Role::statement
                  ? 0s
                  : get_job_backoff(failure_count_);
    }
    if (role_ == Role::statement && failure_count_ >= max_statement_failure_count) break;
    report_progress();
  }
  co_return get_outcome();
}

Task<bool> JobDriver::refresh_ownership() {
  const SiteId site = context_.get_home_site();
  rows_ = co_await read_job_rows(context_, site, id_);
  if (rows_.is_empty() || rows_.is_finished()) co_return false;
  if (const proto::JobRecord record = rows_.decode_record();
      record.has_recovery_epoch() && can_roll_back()) {
    const std::string epoch = co_await read_recovery_epoch(context_, site);
    if (epoch != record.recovery_epoch())
      request_rollback(
          Error(error_code::serialization_failure, "a forced recovery interrupted the job"));
  }
  if (rollback_reason_ && !is_rolling_back()) {
    co_await record_job_rollback(context_, site, id_, rows_, *rollback_reason_);
    co_return co_await refresh_ownership();
  }
  if (job_ == nullptr) co_return false;
  const proto::JobOwner owner = rows_.decode_owner();
  if (owner.driver_id() != 0 && owner.driver_id() != driver_id_ && rows_ != silent_rows_)
    co_return false;
  // The owner writes this too, which shows that it is alive although its steps fail.
  co_await commit_rows(SiteOperations(), make_owned_rows(owner.fraction_completed()));
  has_claimed_job_ = true;
  co_return true;
}

// The statement ends as it would if it still owned the job.
void JobDriver::watch_other_driver() {
  const proto::JobOwner owner = rows_.decode_owner();
  if (is_rolling_back()) {
    ++failure_count_;
  } else if (owner.failure_count() < max_statement_failure_count) {
    failure_count_ = 0;
  } else {
    failure_count_ = max_statement_failure_count;
    handle_failure(Error(error_code::serialization_failure, owner.failure_message()));
  }
}

void JobDriver::handle_failure(const Error& error) {
  ++failure_count_;
  const bool is_new_message = std::exchange(failure_message_, error.message) != error.message;
  if (role_ == Role::leader) {
    if (can_roll_back() && is_caused_by_data(error)) return request_rollback(error);
    if (is_new_message && !is_transient_failure(error)) {
      context_.report_progress(fmt::format("a step of job {} failed, and will be retried: {}",
                                           static_cast<std::uint64_t>(id_), error.message));
    }
  } else if (can_roll_back() && !is_transient_failure(error)) {
    request_rollback(error);
  } else if (can_roll_back() && failure_count_ >= max_statement_failure_count) {
    request_rollback(make_stalled_job_error(error));
  }
}

void JobDriver::request_rollback(Error reason) {
  CHECK(can_roll_back());
  rollback_reason_ = std::move(reason);
  failure_count_ = 0;
}

bool JobDriver::can_roll_back() const {
  return !rows_.is_empty() && rows_.decode_record().is_cancelable() && !rollback_reason_ &&
         !is_rolling_back();
}

bool JobDriver::is_rolling_back() const {
  return rows_.decode_record().state() == proto::JobRecord::ROLLING_BACK;
}

JobDriver::Outcome JobDriver::get_outcome() const {
  if (rows_.is_empty()) return Outcome::absent;
  if (rows_.decode_record().state() == proto::JobRecord::SUCCEEDED) return Outcome::succeeded;
  // A driver of release 0.3.1 does not read the record, but only the progress.
  const bool is_rollback_certain =
      is_rolling_back() &&
      (has_rollback_step_ || context_.get_cluster_version() >= ClusterVersion::v5);
  return rows_.is_finished() || is_rollback_certain ? Outcome::failed : Outcome::unknown;
}

Error JobDriver::get_error() const {
  return rollback_reason_.value_or(kv::decode_error(rows_.decode_record().error()));
}

std::optional<std::uint64_t> JobDriver::get_changed_row_count() const {
  if (rows_.is_empty() || !rows_.is_finished()) return std::nullopt;
  return rows_.decode_record().changed_row_count();
}

void JobDriver::report_progress() {
  const std::int64_t now = context_.read_clock();
  if (role_ != Role::statement || Duration(now - last_report_time_) < progress_report_interval ||
      rollback_reason_ || is_rolling_back()) {
    return;
  }
  last_report_time_ = now;
  context_.report_progress(
      fmt::format("job {} is {}% complete", static_cast<std::uint64_t>(id_),
                  static_cast<int>(100 * rows_.decode_owner().fraction_completed())));
}

// A job that must finish, or that rolls back, may be what clients are waiting for.
bool JobDriver::should_yield() {
  return can_roll_back() && context_.estimate_commit_rate() >= busy_commit_rate;
}

Task<> JobDriver::delay_chunk(std::uint64_t earlier_row_count) {
  const Duration delay = static_cast<std::int64_t>(earlier_row_count) * busy_time_per_row;
  if (delay == 0s || !should_yield()) co_return;
  chunk_delay_ = std::max(chunk_delay_, delay);
  co_await context_.sleep_for(delay);
}

// The job waits for at least half of the time, the delays of its chunks included.
Task<> JobDriver::yield_to_clients() {
  const Duration pause =
      Duration(context_.read_clock() - step_start_time_) - 2 * std::exchange(chunk_delay_, {});
  if (should_yield() && pause > 0s) co_await context_.sleep_for(std::min(pause, max_step_pause));
  step_start_time_ = context_.read_clock();
}

JobRows JobDriver::make_owned_rows(double fraction_completed) const {
  proto::JobOwner owner;
  owner.set_driver_id(driver_id_);
  owner.set_write_count(rows_.decode_owner().write_count() + 1);
  owner.set_fraction_completed(fraction_completed);
  owner.set_failure_count(failure_count_);
  if (failure_count_ != 0) owner.set_failure_message(failure_message_);
  return {serialize_message(rows_.decode_record()), serialize_message(owner), rows_.progress};
}

JobRows JobDriver::make_checkpoint_rows(JobCheckpoint checkpoint) {
  JobRows rows =
      make_owned_rows(is_rolling_back() ? rows_.decode_owner().fraction_completed()
                                        : std::clamp(checkpoint.fraction_completed, 0.0, 1.0));
  rows.progress = std::move(checkpoint.progress);
  if (checkpoint.is_heartbeat) return rows;
  proto::JobOwner owner = rows.decode_owner();
  owner.clear_failure_count();
  owner.clear_failure_message();
  rows.owner = serialize_message(owner);
  return rows;
}

JobRows JobDriver::make_final_rows(bool has_succeeded) const {
  proto::JobRecord record = rows_.decode_record();
  record.set_state(has_succeeded ? proto::JobRecord::SUCCEEDED : proto::JobRecord::ROLLED_BACK);
  record.set_fraction_completed(has_succeeded ? 1 : rows_.decode_owner().fraction_completed());
  record.set_changed_row_count(changed_row_count_);
  record.set_end_time(context_.read_clock());
  if (has_succeeded) record.clear_error();
  return {.record = serialize_message(record)};
}

std::uint32_t JobDriver::get_step_row_count() const {
  const std::uint32_t row_count = rows_.decode_record().step_row_count();
  return row_count != 0 ? row_count : max_step_row_count;
}

Task<OperationResults> JobDriver::commit_step(SiteOperations operations, JobCheckpoint checkpoint) {
  OperationResults results =
      co_await commit_rows(std::move(operations), make_checkpoint_rows(std::move(checkpoint)));
  has_rollback_step_ = is_rolling_back();
  report_progress();
  co_await yield_to_clients();
  co_return results;
}

Task<> JobDriver::commit_step(JobTransaction& transaction, JobCheckpoint checkpoint) {
  co_await commit_rows(transaction, make_checkpoint_rows(std::move(checkpoint)));
  report_progress();
  co_await yield_to_clients();
}

Task<> JobDriver::commit_last_step(SiteOperations operations) {
  co_await commit_rows(std::move(operations), make_final_rows(!is_rolling_back()));
}

Task<> JobDriver::commit_last_step(JobTransaction& transaction) {
  co_await commit_rows(transaction, make_final_rows(!is_rolling_back()));
}

Task<> JobDriver::commit_success() {
  co_await commit_rows(SiteOperations(), make_final_rows(true));
}

// The update comes first, because `operations` may erase the rows that it checks.
Task<OperationResults> JobDriver::commit_rows(SiteOperations operations, JobRows rows) {
  operations.insert(operations.begin(),
                    {context_.get_home_site(), make_job_update_operation(id_, rows_, rows)});
  OperationResults results = co_await context_.run_transaction(std::move(operations));
  results.erase(results.begin());
  rows_ = std::move(rows);
  failure_count_ = rows_.decode_owner().failure_count();
  co_return results;
}

Task<> JobDriver::commit_rows(JobTransaction& transaction, JobRows rows) {
  Task<proto::OperationResult> update = transaction.run_operation(
      context_.get_home_site(), make_job_update_operation(id_, rows_, rows));
  co_await update;
  co_await transaction.commit_writes();
  rows_ = std::move(rows);
  failure_count_ = rows_.decode_owner().failure_count();
}

}  // namespace interlock::sql

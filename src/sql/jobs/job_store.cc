#include "sql/jobs/job_store.h"

#include <string>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

void add_row_check(proto::Operation& operation, std::string key, std::string expected_row) {
  proto::VersionCheck& check = *operation.add_version_checks();
  check.set_key(std::move(key));
  check.set_expected_value(std::move(expected_row));
}

JobRows decode_job_rows(const OperationResults& results, JobId id) {
  std::vector<KeyValue> rows;
  for (const proto::OperationResult& result : results) {
    for (KeyValue& row : decode_scanned_rows(result)) rows.push_back(std::move(row));
  }
  return group_job_rows(rows)[id];
}

}  // namespace

JobRows make_job_rows(const JobDefinition& definition, std::uint64_t driver_id,
                      std::int64_t start_time) {
  proto::JobRecord record;
  record.set_kind(static_cast<std::uint32_t>(definition.kind));
  record.set_description(definition.description);
  record.set_user_name(definition.user_name);
  record.set_is_cancelable(definition.is_cancelable);
  record.set_start_time(start_time);
  record.set_step_row_count(definition.step_row_count);
  if (definition.recovery_epoch) record.set_recovery_epoch(*definition.recovery_epoch);
  proto::JobOwner owner;
  owner.set_driver_id(driver_id);
  owner.set_write_count(1);
  return {serialize_message(record), serialize_message(owner), definition.progress};
}

proto::Operation make_job_update_operation(JobId id, const JobRows& before, const JobRows& after) {
  const std::pair<std::string, std::string JobRows::*> fields[] = {
      {make_job_record_key(id), &JobRows::record},
      {make_job_owner_key(id), &JobRows::owner},
      {make_job_progress_key(id), &JobRows::progress}};
  std::vector<KeyValue> written_rows;
  std::vector<std::string> erased_keys;
  for (const auto& [key, field] : fields) {
    if (before.*field == after.*field) continue;
    if ((after.*field).empty()) {
      erased_keys.push_back(key);
    } else {
      written_rows.push_back({key, after.*field});
    }
  }
  proto::Operation operation = make_put_operation(written_rows, erased_keys);
  for (const auto& [key, field] : fields) add_row_check(operation, key, before.*field);
  if (const proto::JobRecord record = before.decode_record();
      record.has_recovery_epoch() && record.state() == proto::JobRecord::RUNNING) {
    add_row_check(operation, make_recovery_epoch_key(), record.recovery_epoch());
  }
  return operation;
}

proto::Operation make_job_success_operation(JobId id, const std::string& record,
                                            std::int64_t end_time,
                                            std::uint64_t changed_row_count) {
  proto::JobRecord final_record = JobRows{.record = record}.decode_record();
  final_record.set_state(proto::JobRecord::SUCCEEDED);
  final_record.set_fraction_completed(1);
  final_record.set_changed_row_count(changed_row_count);
  final_record.set_end_time(end_time);
  const std::string erased_keys[] = {make_job_owner_key(id), make_job_progress_key(id)};
  proto::Operation operation =
      make_put_operation({{make_job_record_key(id), serialize_message(final_record)}}, erased_keys);
  add_row_check(operation, make_job_record_key(id), record);
  if (final_record.has_recovery_epoch())
    add_row_check(operation, make_recovery_epoch_key(), final_record.recovery_epoch());
  return operation;
}

Task<JobRows> read_job_rows(JobContext& context, SiteId site, JobId id) {
  SiteOperations reads;
  reads.push_back({site, make_get_operation(make_job_record_key(id))});
  reads.push_back({site, make_get_operation(make_job_owner_key(id))});
  reads.push_back({site, make_get_operation(make_job_progress_key(id))});
  const OperationResults results = co_await context.run_transaction(std::move(reads));
  co_return decode_job_rows(results, id);
}

Task<std::string> read_recovery_epoch(JobContext& context, SiteId site) {
  SiteOperations read;
  read.push_back({site, make_get_operation(make_recovery_epoch_key())});
  const OperationResults results = co_await context.run_transaction(std::move(read));
  const std::vector<KeyValue> rows = decode_scanned_rows(results.front());
  co_return rows.empty() ? std::string() : rows.front().value;
}

Task<std::optional<UnfinishedJob>> find_unfinished_job(JobContext& context, JobId id) {
  const SiteSet sites = (co_await context.read_site_map()).get_catalog_sites();
  std::vector<SiteOperations> reads;
  for (const SiteId site : sites) {
    reads.emplace_back();
    // A job of release 0.3.1 has no record, and one whose index a repair has reset has no owner.
    for (const std::string& key : {make_job_owner_key(id), make_job_record_key(id)})
      reads.back().push_back({site, make_unlocked_scan_operation({key, key + '\0'})});
  }
  const RoundResults results = co_await context.run_transactions(std::move(reads));
  std::optional<Error> failure;
  for (std::size_t index = 0; const SiteId site : sites) {
    const Result<OperationResults>& result = results[index++];
    if (!result.has_value()) {
      failure = result.error();
    } else if (const JobRows rows = decode_job_rows(*result, id);
               !rows.is_empty() && !rows.is_finished()) {
      co_return UnfinishedJob{site, rows.decode_record()};
    }
  }
  if (failure) throw *failure;
  co_return std::nullopt;
}

SiteOperation make_job_creation_operation(JobContext& context, const JobDefinition& definition) {
  const JobRows rows = make_job_rows(definition, 0, context.read_clock());
  return {definition.site, make_job_update_operation(definition.id, {}, rows)};
}

Task<> create_job_if_absent(JobContext& context, JobDefinition definition) {
  const JobRows before = co_await read_job_rows(context, definition.site, definition.id);
  if (!before.is_empty() && !before.is_finished()) co_return;
  const JobRows after = make_job_rows(definition, 0, context.read_clock());
  SiteOperations operations;
  operations.push_back({definition.site, make_job_update_operation(definition.id, before, after)});
  co_await context.run_transaction(std::move(operations));
}

// It checks only the record. The other rows change with every step, which would starve it.
Task<> record_job_rollback(JobContext& context, SiteId site, JobId id, JobRows rows, Error reason) {
  proto::JobRecord record = rows.decode_record();
  record.set_state(proto::JobRecord::ROLLING_BACK);
  *record.mutable_error() = kv::encode_error(reason);
  proto::Operation operation =
      make_put_operation({{make_job_record_key(id), serialize_message(record)}});
  add_row_check(operation, make_job_record_key(id), rows.record);
  SiteOperations operations;
  operations.push_back({site, std::move(operation)});
  co_await context.run_transaction(std::move(operations));
}

Task<bool> cancel_job(JobContext& context, SiteId site, JobId id) {
  constexpr std::uint32_t max_attempt_count = 20;
  const Error reason(error_code::query_canceled, "canceling job due to user request");
  for (std::uint32_t attempt_count = 1;; ++attempt_count) {
    try {
      const JobRows rows = co_await read_job_rows(context, site, id);
      const proto::JobRecord record = rows.decode_record();
      // An earlier attempt with an unknown outcome may be what has ended the job.
      if (record.state() == proto::JobRecord::ROLLED_BACK) co_return attempt_count > 1;
      if (rows.is_empty() || rows.is_finished() || !record.is_cancelable()) co_return false;
      if (record.state() == proto::JobRecord::RUNNING)
        co_await record_job_rollback(context, site, id, rows, reason);
      co_return true;
    } catch (const Error& error) {
      if (!is_transient_failure(error)) throw;
      if (attempt_count == max_attempt_count) {
        throw_error(error_code::statement_completion_unknown,
                    "job {} may not have been canceled: {}", static_cast<std::uint64_t>(id),
                    error.message);
      }
    }
    co_await context.sleep_for(get_job_backoff(attempt_count));
  }
}

}  // namespace interlock::sql

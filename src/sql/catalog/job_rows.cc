#include "sql/catalog/job_rows.h"

#include <absl/time/time.h>

#include <string_view>

#include "base/big_endian.h"
#include "base/error_codes.h"
#include "base/serialization.h"
#include "kv/text_table.h"
#include "sql/types/environment.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

std::string_view get_job_state_name(const proto::JobRecord& record) {
  if (record.state() == proto::JobRecord::RUNNING) return "running";
  if (record.state() == proto::JobRecord::ROLLING_BACK) return "rolling back";
  if (record.state() == proto::JobRecord::SUCCEEDED) return "succeeded";
  return record.error().code() == error_code::query_canceled ? "canceled" : "failed";
}

std::string format_job_time(std::int64_t timestamp) {
  if (timestamp == 0) return {};
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ",
                          absl::FromUnixMicros(timestamp - to_timestamp(WallTime())),
                          absl::UTCTimeZone());
}

}  // namespace

bool JobRows::is_finished() const {
  const proto::JobRecord::State state = decode_record().state();
  return state == proto::JobRecord::SUCCEEDED || state == proto::JobRecord::ROLLED_BACK;
}

proto::JobRecord JobRows::decode_record() const {
  proto::JobRecord message;
  if (record.empty()) {
    message.set_description("build of an index, started by an earlier release");
    message.set_is_cancelable(true);
  } else if (!parse_message(record, message)) {
    throw_malformed_encoding();
  }
  return message;
}

proto::JobOwner JobRows::decode_owner() const {
  proto::JobOwner message;
  // An encoded JobOwner has 2 bytes without a driver, and at least 11 with one.
  if (owner.size() == sizeof(std::uint64_t)) {
    message.set_driver_id(load_big_endian(owner));
  } else if (!parse_message(owner, message)) {
    throw_malformed_encoding();
  }
  return message;
}

std::map<JobId, JobRows> group_job_rows(const std::vector<KeyValue>& rows) {
  std::map<JobId, JobRows> jobs;
  for (const auto& [key, row] : rows) {
    const JobId id = get_job_id(key);
    if (key == make_job_record_key(id)) jobs[id].record = row;
    if (key == make_job_owner_key(id)) jobs[id].owner = row;
    if (key == make_job_progress_key(id)) jobs[id].progress = row;
  }
  return jobs;
}

proto::TextTable format_job_view(SiteId site, const kv::RowReader& store) {
  std::vector<KeyValue> rows;
  store.scan_rows(get_job_range(), kv::ScanOrder::ascending,
                  [&](std::string_view key, std::string_view row) {
                    rows.push_back({std::string(key), std::string(row)});
                    return true;
                  });
  proto::TextTable table;
  for (const auto& [id, job] : group_job_rows(rows)) {
    const proto::JobRecord record = job.decode_record();
    const proto::JobOwner owner = job.decode_owner();
    kv::add_text_row(table, site, static_cast<std::uint64_t>(id), record.description(),
                     get_job_state_name(record),
                     job.is_finished() ? record.fraction_completed() : owner.fraction_completed(),
                     record.user_name(), format_job_time(record.start_time()),
                     format_job_time(record.end_time()), record.is_cancelable() ? "t" : "f",
                     record.has_error() ? record.error().message() : owner.failure_message());
  }
  return table;
}

}  // namespace interlock::sql

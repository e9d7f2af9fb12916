#include "sql/session/temporary_schema.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "base/future.h"
#include "kv/error_conversion.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

constexpr Duration min_orphan_search_interval = 60s;
constexpr std::size_t session_key_size = sizeof(std::uint32_t) + sizeof(std::int64_t);

std::string encode_session_key(std::uint32_t process_id, std::int64_t start_time_us) {
  std::string key;
  append_big_endian(key, process_id, sizeof(process_id));
  append_big_endian(key, start_time_us, sizeof(start_time_us));
  return key;
}

// Runs `operation` as one transaction at the home site. Throws Error.
Task<proto::OperationResult> run_at_home(Engine& engine, proto::Operation operation) {
  kv::Round round;
  round.commit = true;
  round.get_part(engine.transactions.get_home_site()).operations.emplace_back(std::move(operation));
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction = engine.transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  const Result<proto::RoundResult> result = co_await finished;
  if (!result.has_value()) throw Error(result.error());
  if (result->parts(0).has_error()) throw kv::decode_error(result->parts(0).error());
  co_return result->parts(0).results(0);
}

// The locks of the scan wait for a commit of the session that is still under way.
Task<> erase_session_objects(Engine& engine, std::string session_key) {
  Task<proto::OperationResult> scan =
      run_at_home(engine, make_scan_operation(get_cleanup_range(session_key)));
  const proto::OperationResult rows = co_await scan;
  std::string batch;
  for (const KeyValue& row : decode_scanned_rows(rows)) batch += row.value;
  if (batch.empty()) co_return;
  Task<proto::OperationResult> erasure = run_at_home(engine, make_write_operation(batch));
  co_await erasure;
}

// A session wrote its rows before the scan. So if its node does not list it afterwards, it has
// ended.
Task<> erase_orphaned_objects(Engine& engine) {
  Task<proto::OperationResult> scan =
      run_at_home(engine, make_unlocked_scan_operation(get_cleanup_range("")));
  const proto::OperationResult rows = co_await scan;
  std::map<std::string, std::uint32_t> process_ids;  // By session key.
  for (const KeyValue& row : decode_scanned_rows(rows)) {
    const std::string key = row.key.substr(kv::key_space_size, session_key_size);
    process_ids[key] = load_big_endian(key.substr(0, sizeof(std::uint32_t)));
  }
  for (const auto& entry : process_ids) {
    proto::SessionRequest request;
    request.set_process_id(entry.second);
    const Future<kv::SessionSurvey> answer;
    engine.environment.survey_sessions(request, answer.get_resolver());
    const kv::SessionSurvey survey = co_await answer;
    const auto is_owner = [&](const proto::SessionRow& row) {
      return encode_session_key(row.process_id(), row.start_time_us()) == entry.first;
    };
    if (!survey.silent_nodes.empty() || std::ranges::any_of(survey.report.sessions(), is_owner))
      continue;
    Task<> erasure = erase_session_objects(engine, entry.first);
    co_await erasure;
    engine.environment.log_event(
        fmt::format("erased the temporary objects of the lost session {}", entry.second));
  }
}

// After a failure, a later search finds the objects.
Task<> log_cleanup_failure(Engine& engine, Task<> cleanup) {
  try {
    co_await cleanup;
  } catch (const Error& error) {
    engine.environment.log_event("could not erase temporary objects: " + error.message);
  }
}

void start_cleanup(Engine& engine, Task<> cleanup) {
  engine.background_tasks.remove_if([](const Task<>& task) { return task.is_done(); });
  engine.background_tasks.emplace_back(log_cleanup_failure(engine, std::move(cleanup))).start();
}

}  // namespace

TemporarySchema::~TemporarySchema() {
  if (needs_cleanup_) start_cleanup(engine_, erase_session_objects(engine_, make_session_key()));
}

std::string TemporarySchema::make_session_key() const {
  return encode_session_key(process_id_, start_time_.time_since_epoch().count());
}

void TemporarySchema::set_objects(TemporaryObjects objects) {
  current_ = objects.rows->empty() ? nullptr
                                   : std::make_shared<const TemporaryObjects>(std::move(objects));
  const TimePoint now = engine_.environment.get_time();
  if (std::exchange(needs_cleanup_, true) || now < engine_.next_orphan_search_time) return;
  engine_.next_orphan_search_time = now + min_orphan_search_interval;
  start_cleanup(engine_, erase_orphaned_objects(engine_));
}

}  // namespace interlock::sql

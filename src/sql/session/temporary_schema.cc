#include "sql/session/temporary_schema.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "base/future.h"
#include "base/memory_budget.h"
#include "kv/error_conversion.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

constexpr Duration min_orphan_search_interval = 60s;
constexpr std::size_t session_key_size = sizeof(std::uint32_t) + sizeof(std::int64_t);
constexpr std::size_t guaranteed_temporary_bytes = std::size_t{1} << 20;  // For each session.

// The factor covers the descriptors that are decoded from `rows`.
std::size_t estimate_memory(const Catalog::TemporaryRows& rows) {
  std::size_t byte_count = 0;
  for (const auto& [key, row] : rows) byte_count += key.size() + row.size();
  return 8 * byte_count;
}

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

TemporarySchema::Rows TemporarySchema::reserve_memory(Rows rows) const {
  if (current_ && *current_->rows == *rows) return current_->rows;
  MemoryBudget& budget = engine_.environment.get_query_resources().get_cursor_memory();
  const std::size_t size = estimate_memory(*rows);
  const std::size_t session_bytes = *reserved_bytes_ + size;
  // The rule is that of cursors. A higher limit lets a session at the limit drop objects.
  const bool is_smaller = current_ && size < estimate_memory(*current_->rows);
  if (size != 0 && session_bytes > guaranteed_temporary_bytes &&
      budget.get_used_bytes() + size + session_bytes / 4 >
          budget.get_limit() * (is_smaller ? 3 : 1)) {
    Error error(error_code::out_of_memory,
                fmt::format("out of memory: the temporary objects of this session need {} MiB, and "
                            "all cursors and temporary objects of the node share {} MiB",
                            session_bytes >> 20, budget.get_limit() >> 20));
    error.hint = "Drop temporary objects, release savepoints, or raise node.query_memory_mib.";
    throw error;
  }
  struct ReservedRows {
    Rows rows;
    std::shared_ptr<std::size_t> session_bytes;  // Outlives `memory`, which updates it.
    MemoryReservation memory;
  };
  const auto reserved = std::make_shared<ReservedRows>(ReservedRows{
      std::move(rows), reserved_bytes_, MemoryReservation(budget, reserved_bytes_.get())});
  reserved->memory.resize(size);
  return {reserved, reserved->rows.get()};
}

void TemporarySchema::set_objects(TemporaryObjects objects) {
  if (!reserved_bytes_) reserved_bytes_ = std::make_shared<std::size_t>(0);
  objects.rows = reserve_memory(std::move(objects.rows));
  current_ = objects.rows->empty() ? nullptr
                                   : std::make_shared<const TemporaryObjects>(std::move(objects));
  const TimePoint now = engine_.environment.get_time();
  if (std::exchange(needs_cleanup_, true) || now < engine_.next_orphan_search_time) return;
  engine_.next_orphan_search_time = now + min_orphan_search_interval;
  start_cleanup(engine_, erase_orphaned_objects(engine_));
}

}  // namespace interlock::sql

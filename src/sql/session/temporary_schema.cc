#include "sql/session/temporary_schema.h"

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/future.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/engine.h"

namespace interlock::sql {
namespace {

constexpr Duration min_orphan_search_interval = 60s;

// Runs `operation` as one transaction at the home site. Returns nullopt after any failure.
Task<std::optional<proto::OperationResult>> run_at_home(Engine& engine,
                                                        proto::Operation operation) {
  proto::Round round;
  round.set_commit(true);
  proto::Part& part = *round.add_parts();
  part.set_site(engine.transactions.get_home_site());
  *part.add_operations() = std::move(operation);
  const Future<Result<proto::RoundResult>> finished;
  const std::unique_ptr<kv::Transaction> transaction = engine.transactions.begin_transaction(0);
  transaction->run_round(std::move(round), finished.get_resolver());
  const Result<proto::RoundResult> result = co_await finished;
  if (!result.has_value() || result->parts(0).has_error()) co_return std::nullopt;
  co_return result->parts(0).results(0);
}

Task<> erase_objects(Engine& engine, std::vector<KeyValue> cleanup_rows) {
  std::string batch;
  for (const KeyValue& row : cleanup_rows) batch += row.value;
  if (batch.empty()) co_return;
  proto::Operation operation = make_write_operation(batch);
  co_await run_at_home(engine, std::move(operation));
}

// After a failure the objects are orphans.
Task<> erase_own_objects(Engine& engine, std::uint32_t process_id) {
  proto::Operation scan = make_scan_operation(get_cleanup_range(process_id));
  const auto result = co_await run_at_home(engine, std::move(scan));
  if (!result) co_return;
  std::vector<KeyValue> rows = decode_scanned_rows(*result);
  co_await erase_objects(engine, std::move(rows));
}

// A session wrote its rows before the scan. So if its node does not list it afterwards, it has
// ended.
Task<> erase_orphans(Engine& engine) {
  proto::Operation scan = make_unlocked_scan_operation(get_cleanup_range());
  const auto result = co_await run_at_home(engine, std::move(scan));
  if (!result) co_return;
  std::map<std::uint32_t, std::vector<KeyValue>> rows_by_process_id;
  for (KeyValue& row : decode_scanned_rows(*result))
    rows_by_process_id[get_cleanup_process_id(row.key)].push_back(std::move(row));
  for (auto& [process_id, rows] : rows_by_process_id) {
    proto::SessionRequest request;
    request.set_process_id(process_id);
    const Future<kv::SessionSurvey> answer;
    engine.environment.survey_sessions(request, answer.get_resolver());
    const kv::SessionSurvey survey = co_await answer;
    if (survey.silent_nodes.empty() && survey.report.sessions().empty())
      co_await erase_objects(engine, std::move(rows));
  }
}

}  // namespace

TemporarySchema::~TemporarySchema() {
  if (needs_cleanup_) engine_.start_background_task(erase_own_objects(engine_, process_id_));
}

void TemporarySchema::prepare_commit(const Catalog& catalog) {
  if (!catalog.has_temporary_objects() || std::exchange(needs_cleanup_, true)) return;
  const TimePoint now = engine_.environment.get_time();
  if (now < engine_.next_orphan_search_time) return;
  engine_.next_orphan_search_time = now + min_orphan_search_interval;
  engine_.start_background_task(erase_orphans(engine_));
}

void TemporarySchema::finish_commit(std::shared_ptr<const Catalog> catalog) {
  catalog_ = catalog->has_temporary_objects() ? std::move(catalog) : nullptr;
  shared_catalog_.reset();
}

void TemporarySchema::follow_catalog(const std::shared_ptr<const Catalog>& shared) {
  shared_catalog_ = shared;
  // The engine may not have loaded this session's own change yet.
  if (shared->get_version() == catalog_->get_version() ||
      Catalog::is_later_version(catalog_->get_version(), shared->get_version()))
    return;
  catalog_ = std::make_shared<const Catalog>(attach_temporary_objects(*shared, *catalog_));
}

}  // namespace interlock::sql

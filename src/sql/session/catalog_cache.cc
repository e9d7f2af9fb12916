#include "sql/session/catalog_cache.h"

#include <utility>

#include "base/future.h"
#include "kv/error_conversion.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/engine.h"

namespace interlock::sql {

void CatalogCache::request_load(LoadCallback on_loaded) {
  queued_callbacks_.push_back(std::move(on_loaded));
  if (!transaction_) start_load();
}

void CatalogCache::start_load() {
  running_callbacks_ = std::exchange(queued_callbacks_, {});
  if (catalog_->get_version() == 0) return read_whole_catalog();
  // Usually nothing has changed, and this check needs no worker, however many tables there are.
  run_read(
      make_check_operation(make_catalog_version_key(), encode_version(catalog_->get_version())),
      [this](std::optional<Error> error) {
        if (error && error->is_retryable()) return read_past_schema_change(std::move(*error));
        if (error) return read_whole_catalog();
        finish_load({.is_usable = true});
      });
}

void CatalogCache::read_whole_catalog() {
  run_read(make_catalog_read_operation(), [this](std::optional<Error> error) {
    if (!error || error->code != error_code::program_limit_exceeded)
      return finish_read(std::move(error));
    transaction_ = transactions_.begin_transaction(0);
    read_catalog_pages(get_catalog_range().begin, {});
  });
}

// Releases before 0.3.1 had no max_catalog_bytes. The lock of the first page covers the later ones.
void CatalogCache::read_catalog_pages(const std::string& start_key, proto::OperationResult rows) {
  const std::string end_key = get_catalog_range().end;
  const bool is_commit = start_key.empty();
  proto::Operation operation = make_scan_operation({is_commit ? end_key : start_key, end_key});
  operation.set_page_bytes(max_catalog_bytes);
  proto::Round round = make_round(std::move(operation));
  round.set_commit(is_commit);
  transaction_->run_round(std::move(round), [this, is_commit, rows = std::move(rows)](
                                                Result<proto::RoundResult> result) mutable {
    if (result.has_value() && !result->parts(0).has_error()) {
      proto::OperationResult& page = *result->mutable_parts(0)->mutable_results(0);
      rows.mutable_data()->append(page.data());
      if (!is_commit) return read_catalog_pages(page.resume_key(), std::move(rows));
      page = std::move(rows);
    }
    finish_read(install_catalog(std::move(result)));
  });
}

void CatalogCache::finish_read(std::optional<Error> error) {
  if (error && error->is_retryable()) return read_past_schema_change(std::move(*error));
  finish_load({.error = error, .is_usable = !error});
}

// A schema change that is in doubt keeps its locks until its site is reachable again. Without this
// read, a restarted node could run no statement until then.
void CatalogCache::read_past_schema_change(Error conflict) {
  run_read(make_unlocked_catalog_read_operation(),
           [this, conflict = std::move(conflict)](const std::optional<Error>& error) {
             finish_load({.error = conflict, .is_usable = !error});
           });
}

proto::Round CatalogCache::make_round(proto::Operation operation) const {
  proto::Round round;
  round.set_lock_timeout_us(catalog_lock_timeout.count());
  proto::Part& part = *round.add_parts();
  part.set_site(transactions_.get_home_site());
  *part.add_operations() = std::move(operation);
  return round;
}

void CatalogCache::run_read(proto::Operation operation,
                            std::function<void(std::optional<Error>)> on_installed) {
  proto::Round round = make_round(std::move(operation));
  round.set_commit(true);
  transaction_ = transactions_.begin_transaction(0);
  transaction_->run_round(std::move(round), [this, on_installed = std::move(on_installed)](
                                                Result<proto::RoundResult> result) {
    on_installed(install_catalog(std::move(result)));
  });
}

void CatalogCache::finish_load(const CatalogLoad& load) {
  const std::vector<LoadCallback> callbacks = std::exchange(running_callbacks_, {});
  transaction_.reset();
  if (!queued_callbacks_.empty()) start_load();
  for (const LoadCallback& callback : callbacks) callback(load);
}

std::optional<Error> CatalogCache::install_catalog(Result<proto::RoundResult> result) {
  if (!result.has_value()) {
    // The read wrote nothing, so an unknown outcome is as retryable as an abort.
    if (!result.error().is_retryable()) result.error().code = error_code::serialization_failure;
    return result.error();
  }
  const proto::PartResult& part = result->parts(0);
  if (part.has_error()) return kv::decode_error(part.error());
  const proto::OperationResult& rows = part.results(0);
  // A version check returns no rows.
  if (rows.data().empty() || rows.data() == encoded_catalog_) return std::nullopt;
  try {
    catalog_ = std::make_shared<Catalog>(decode_catalog(rows));
  } catch (const Error& error) {
    return error;
  }
  encoded_catalog_ = rows.data();
  return std::nullopt;
}

Task<CatalogLoad> reload_catalog(Engine& engine, Duration timeout) {
  Future<CatalogLoad> loaded;
  engine.catalog_cache.request_load(loaded.get_resolver());
  const auto timer = engine.start_timer(timeout, [timeout, resolve = loaded.get_resolver()] {
    resolve(
        CatalogLoad{Error(error_code::serialization_failure,
                          fmt::format("could not read the catalog at the home site within {} ms",
                                      to_milliseconds(timeout)))});
  });
  co_return co_await loaded;
}

}  // namespace interlock::sql

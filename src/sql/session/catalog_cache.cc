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
    if (error && error->is_retryable()) return read_past_schema_change(std::move(*error));
    finish_load({.error = error, .is_usable = !error});
  });
}

// A schema change that is in doubt keeps its locks until its site is reachable again. Without this
// read, a restarted node could run no statement until then.
void CatalogCache::read_past_schema_change(Error conflict) {
  run_read(make_unlocked_catalog_read_operation(),
           [this, conflict = std::move(conflict)](const std::optional<Error>& error) {
             finish_load({.error = conflict, .is_usable = !error});
           });
}

void CatalogCache::run_read(proto::Operation operation,
                            std::function<void(std::optional<Error>)> on_installed) {
  proto::Round round;
  round.set_commit(true);
  round.set_lock_timeout_us(catalog_lock_timeout.count());
  proto::Part& part = *round.add_parts();
  part.set_site(transactions_.get_home_site());
  *part.add_operations() = std::move(operation);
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

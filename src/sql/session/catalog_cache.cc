#include "sql/session/catalog_cache.h"

#include <utility>

#include "kv/error_conversion.h"
#include "sql/execute/raw_operations.h"
#include "sql/session/engine.h"
#include "sql/session/future.h"

namespace interlock::sql {
namespace {

// A reload may follow a round that ends at the transaction's deadline of 25 s.
constexpr Duration reload_timeout = 4s;

}  // namespace

void CatalogCache::request_load(LoadCallback on_loaded) {
  queued_callbacks_.push_back(std::move(on_loaded));
  if (!transaction_) start_load();
}

void CatalogCache::start_load() {
  running_callbacks_ = std::exchange(queued_callbacks_, {});
  proto::Round round;
  round.set_commit(true);
  proto::Part& part = *round.add_parts();
  part.set_site(transactions_.get_home_site());
  *part.add_operations() = make_catalog_read_operation();
  transaction_ = transactions_.begin_transaction(0);
  transaction_->run_round(std::move(round), [this](Result<proto::RoundResult> result) {
    finish_load(std::move(result));
  });
}

void CatalogCache::finish_load(Result<proto::RoundResult> result) {
  const std::optional<Error> error = install_catalog(std::move(result));
  const std::vector<LoadCallback> callbacks = std::exchange(running_callbacks_, {});
  transaction_.reset();
  if (!queued_callbacks_.empty()) start_load();
  for (const LoadCallback& callback : callbacks) callback(error);
}

std::optional<Error> CatalogCache::install_catalog(Result<proto::RoundResult> result) {
  if (!result.has_value()) {
    // The read wrote nothing, so an unknown outcome is as retryable as an abort.
    if (!result.error().is_retryable()) result.error().code = error_code::serialization_failure;
    return result.error();
  }
  const proto::PartResult& part = result->parts(0);
  if (part.has_error()) return kv::decode_error(part.error());
  if (part.results(0).data() == encoded_catalog_) return std::nullopt;
  try {
    catalog_ = std::make_shared<Catalog>(decode_catalog(part.results(0)));
  } catch (const Error& error) {
    return error;
  }
  encoded_catalog_ = part.results(0).data();
  return std::nullopt;
}

Task<std::optional<Error>> reload_catalog(Engine& engine) {
  Future<std::optional<Error>> loaded;
  engine.catalog_cache.request_load(loaded.get_resolver());
  const auto timer = engine.start_timer(reload_timeout, [resolve = loaded.get_resolver()] {
    resolve(Error(error_code::serialization_failure,
                  "could not read the catalog at the home site within 4 s"));
  });
  co_return co_await loaded;
}

}  // namespace interlock::sql

#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "kv/transaction_service.h"
#include "sql/catalog/catalog.h"

namespace interlock::sql {

struct Engine;

// Long enough for the decision on an acknowledged schema change to arrive from another site.
inline constexpr Duration catalog_lock_timeout = 500ms;

struct CatalogLoad {
  // Set unless the cache now has every schema change that was acknowledged before the load.
  std::optional<Error> error;
  // Also true despite `error` if the cache lacks only a running or in-doubt schema change. Sites
  // then refuse statements on the tables that the change has locked.
  bool is_usable = false;
  // From CatalogChecker only. See Catalog::mark_in_doubt().
  std::shared_ptr<const Catalog> marked_catalog;
};

// A gateway thread's copy of the catalog. It may be out of date, and starts empty: sites check the
// table versions of every operation, and sessions reload it when a statement fails.
class CatalogCache {
 public:
  using LoadCallback = std::function<void(CatalogLoad)>;

  explicit CatalogCache(kv::TransactionService& transactions) : transactions_(transactions) {}

  // The pointer changes only when the contents do.
  const std::shared_ptr<const Catalog>& get_catalog() const { return catalog_; }

  // Runs `on_loaded` after a read of the home site's catalog that starts after this call.
  // Concurrent requests share one read.
  void request_load(LoadCallback on_loaded);

 private:
  void start_load();
  void read_whole_catalog();
  void read_catalog_pages(const std::string& start_key, proto::OperationResult rows);
  void finish_read(std::optional<Error> error);
  void read_past_schema_change(Error conflict);
  void run_read(proto::Operation operation, std::function<void(std::optional<Error>)> on_installed);
  proto::Round make_round(proto::Operation operation) const;
  void finish_load(const CatalogLoad& load);
  std::optional<Error> install_catalog(Result<proto::RoundResult> result);

  kv::TransactionService& transactions_;
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  std::string encoded_catalog_;
  std::unique_ptr<kv::Transaction> transaction_;  // The running read.
  std::vector<LoadCallback> running_callbacks_;
  std::vector<LoadCallback> queued_callbacks_;
};

// Brings the catalog of `engine` up to date. The default `timeout` may follow a round that ends at
// the transaction's deadline of 25 s.
Task<CatalogLoad> reload_catalog(Engine& engine, Duration timeout = 4s);

}  // namespace interlock::sql

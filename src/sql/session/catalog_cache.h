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

// A gateway thread's copy of the catalog. It may be out of date, and starts empty: sites check the
// table versions of every operation, and sessions reload it when a statement fails.
class CatalogCache {
 public:
  using LoadCallback = std::function<void(std::optional<Error>)>;

  explicit CatalogCache(kv::TransactionService& transactions) : transactions_(transactions) {}

  // The pointer changes only when the contents do.
  const std::shared_ptr<const Catalog>& get_catalog() const { return catalog_; }

  // Runs `on_loaded` after a read of the home site's catalog that starts after this call.
  // Concurrent requests share one read.
  void request_load(LoadCallback on_loaded);

 private:
  void start_load();
  void finish_load(Result<proto::RoundResult> result);
  std::optional<Error> install_catalog(Result<proto::RoundResult> result);

  kv::TransactionService& transactions_;
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  std::string encoded_catalog_;
  std::unique_ptr<kv::Transaction> transaction_;  // The running read.
  std::vector<LoadCallback> running_callbacks_;
  std::vector<LoadCallback> queued_callbacks_;
};

// Brings the catalog of `engine` up to date, within 4 s. Returns the error if it could not.
Task<std::optional<Error>> reload_catalog(Engine& engine);

}  // namespace interlock::sql

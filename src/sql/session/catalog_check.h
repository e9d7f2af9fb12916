#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "kv/transaction_service.h"
#include "sql/parse/parser.h"
#include "sql/session/catalog_cache.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

// Confirms that a CatalogCache has every schema change that was acknowledged before a request, and
// reloads it otherwise. The sites' version checks cannot replace this: a plan also depends on the
// names that it did not find, and a description is checked by no site.
//
// It reads the catalog's version on a snapshot of the home site, so a schema change delays it only
// between its prepare and its decision, and for at most a second unless it changes privileges. Not
// thread-safe.
class CatalogChecker {
 public:
  using TimerStarter = std::function<TimerQueue::Timer(Duration, std::function<void()>)>;

  CatalogChecker(kv::TransactionService& transactions, CatalogCache& cache,
                 TimerStarter start_timer)
      : transactions_(transactions), cache_(cache), start_timer_(std::move(start_timer)) {}

  // Concurrent requests share one read. An error with CatalogLoad::is_usable means that a schema
  // change is in doubt. `on_checked` runs later, never inside this call.
  void request_check(CatalogCache::LoadCallback on_checked);

 private:
  Task<> serve_requests();
  Task<CatalogLoad> check_version();
  Task<CatalogLoad> bypass_prepared_change(Error error);
  Task<CatalogLoad> mark_in_doubt_change(Error in_doubt_error);

  kv::TransactionService& transactions_;
  CatalogCache& cache_;
  const TimerStarter start_timer_;
  std::vector<CatalogCache::LoadCallback> queued_callbacks_;
  std::shared_ptr<const Catalog> marked_catalog_;  // The last one, whose plans are cached.
  bool has_unmarked_privileges_ = false;           // The change of `marked_catalog_` alters some.
  Task<> task_;
};

// False only for a SELECT whose plan is the same in every catalog, such as a health check. It then
// needs no site.
bool may_use_catalog(const ParsedStatement& parsed);

}  // namespace interlock::sql

#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/task.h"
#include "base/time.h"
#include "kv/transaction_service.h"
#include "sql/catalog/catalog.h"
#include "sql/session/timer_queue.h"

namespace interlock::sql {

struct Engine;

// Long enough for the decision on an acknowledged schema change to arrive from another site.
inline constexpr Duration catalog_decision_timeout = 500ms;
// It may follow a round that ends at the transaction's deadline of 25 s.
inline constexpr Duration catalog_load_timeout = 4s;
// For this long after a confirmation was requested, a gateway may assume that no later change has
// been acknowledged. See publish_catalog().
inline constexpr Duration catalog_lease_duration = 200ms;

// A gateway thread's copy of its site's catalog. It starts empty, and may be out of date. It is
// read without locks, so an open schema change delays no load. Not thread-safe.
class CatalogCache {
 public:
  using LoadCallback = std::function<void(std::optional<Error>)>;
  // When a confirmation was requested.
  struct Stamp {
    TimePoint time;
    WallTime wall_time;
    std::uint64_t expiry_count = 0;
  };

  struct Selection {
    std::shared_ptr<const Catalog> catalog;
    std::shared_ptr<const Catalog> prepared_catalog;
  };

  explicit CatalogCache(Engine& engine) : engine_(engine) {}

  // The pointers change only when the contents do.
  const std::shared_ptr<const Catalog>& get_catalog() const { return catalog_; }
  // Returns the result of the change that was prepared at the last load, or null. That change may
  // have been acknowledged, or may abort.
  const std::shared_ptr<const Catalog>& get_prepared_catalog() const { return prepared_catalog_; }
  // Returns those two as they show `database`. The cache updates the result for as long as it
  // lives.
  std::shared_ptr<const Selection> open_selection(DatabaseId database);
  // True if that change alters a role, or the privileges on an object that both catalogs have.
  bool has_prepared_access_change() const { return has_prepared_access_change_; }
  // As in kv::TransactionService::confirm_catalog_version().
  std::uint64_t get_site_version() const {
    return (prepared_catalog_ ? prepared_catalog_ : catalog_)->get_version();
  }

  // Runs `on_loaded` later, once the cache has every change that was committed or prepared at the
  // home site before this call. Concurrent requests share one confirmation.
  void request_load(LoadCallback on_loaded);

  // True if there is a sign of a change since the last load.
  bool may_be_outdated() const { return may_be_outdated_; }
  // Returns whether there is a lease. It is also renewed in the background, so that later callers
  // do not wait for a confirmation: once half of it is over, and for a while if those are slow.
  bool use_lease();
  Stamp take_stamp() const;
  // A leader had `version` after `request`.
  void renew_lease(std::uint64_t version, Stamp request);
  // The catalog may have changed. Only a confirmation that is requested later renews the lease.
  void expire_lease();

 private:
  void update_selection(Selection& selection, DatabaseId database) const;
  Task<> serve_requests();
  // As kv::TransactionService::confirm_catalog_version().
  Task<std::optional<std::uint64_t>> confirm_version(Duration timeout);
  bool needs_renewal() const;
  void start_renewal();
  Task<> run_renewal();
  Task<> confirm_and_load();
  Task<> load_decided_catalog(bool may_be_prepared);
  Task<> load_undecided_catalog();
  Task<std::optional<CatalogChange>> read_prepared_change();
  void set_prepared_change(const std::optional<CatalogChange>& change);

  Engine& engine_;
  std::shared_ptr<const Catalog> catalog_ = std::make_shared<Catalog>();
  std::shared_ptr<const Catalog> prepared_catalog_;
  std::map<DatabaseId, std::weak_ptr<Selection>> selections_;
  bool has_prepared_access_change_ = false;
  bool may_be_outdated_ = true;
  TimePoint lease_start_time_;
  WallTime lease_start_wall_time_;  // The monotonic clock stops while the machine is suspended.
  std::uint64_t expiry_count_ = 0;
  std::vector<LoadCallback> queued_callbacks_;
  Task<> task_;
  bool is_confirmation_slow_ = false;
  TimePoint lease_use_time_;
  std::optional<TimerQueue::Timer> renewal_timer_;
  std::list<Task<>> renewals_;
};

// As CatalogCache::request_load(). Throws Error (40001).
Task<> load_catalog(Engine& engine, Duration timeout = catalog_load_timeout);
// Returns once no schema change that was prepared before this call is undecided at the home site.
// Returns an Error (40001) if one is in doubt, or after `timeout`.
Task<std::optional<Error>> wait_for_catalog_decision(Engine& engine, Duration timeout);
// Combines the two, for a caller that uses only the committed catalog. Returns the error of the
// wait. Throws that of a load.
Task<std::optional<Error>> reload_catalog(Engine& engine,
                                          Duration decision_timeout = catalog_decision_timeout);

}  // namespace interlock::sql

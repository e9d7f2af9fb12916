#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kv/transaction_service.h"

namespace interlock::node {

// One system view (kv/site_calls.h) at one site.
struct ViewKey {
  SiteId site = 0;
  std::string_view name;
  std::uint32_t range_seconds = 0;  // If not 0, a view of counts covers only this time.
  auto operator<=>(const ViewKey&) const = default;
};

// Returns the value of `column` in a `row` of `view`. Empty means NULL.
std::string_view get_column_text(std::string_view view, const proto::TextRow& row,
                                 std::string_view column);
std::optional<double> get_column_number(std::string_view view, const proto::TextRow& row,
                                        std::string_view column);

// The latest results of system views. However many requests arrive, each view has at most one call
// in flight, and two a second. Not thread-safe.
class ViewCache {
 public:
  using ResultObserver = std::function<void(const ViewKey&, const Result<proto::TextTable>&)>;

  // `transactions` must run no callback after the cache is destroyed.
  ViewCache(kv::TransactionService& transactions, ResultObserver on_result);

  // Calls `on_refreshed`, if any, from run_timers() once the views in `keys` are up to date. It
  // does not wait long for a site that does not answer.
  void refresh_views(std::vector<ViewKey> keys, std::function<void()> on_refreshed);

  // Returns the view's rows, or why no recent result exists.
  Result<const proto::TextTable*> get_view(const ViewKey& key) const;

  // Call it in every turn. Returns the next deadline.
  TimePoint run_timers(TimePoint now);

 private:
  struct Entry {
    std::optional<Result<proto::TextTable>> result;
    TimePoint result_time;
    bool is_call_in_flight = false;
  };

  struct Waiter {
    std::vector<ViewKey> keys;
    TimePoint deadline;
    std::function<void()> on_refreshed;
  };

  kv::TransactionService& transactions_;
  const ResultObserver on_result_;
  std::map<ViewKey, Entry> entries_;
  std::vector<Waiter> waiters_;
};

}  // namespace interlock::node

#include "node/monitor/view_cache.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/check.h"
#include "kv/site_calls.h"
#include "net/event_loop.h"

namespace interlock::node {
namespace {

constexpr Duration min_refresh_interval = 500ms;
constexpr Duration refresh_timeout = 1s;
constexpr Duration max_result_age = 3s;

}  // namespace

std::string_view get_column_text(std::string_view view, const proto::TextRow& row,
                                 std::string_view column) {
  const auto views = kv::get_system_views();
  const auto definition = std::ranges::find(views, view, &kv::SystemView::name);
  CHECK(definition != views.end());
  const auto& columns = definition->columns;
  const auto position = std::ranges::find(columns, column, &kv::ViewColumn::name);
  CHECK(position != columns.end());
  const auto index = static_cast<int>(position - columns.begin());
  return index < row.values_size() ? std::string_view(row.values(index)) : std::string_view();
}

std::optional<double> get_column_number(std::string_view view, const proto::TextRow& row,
                                        std::string_view column) {
  double number = 0;
  if (!absl::SimpleAtod(std::string(get_column_text(view, row, column)), &number)) return {};
  return number;
}

ViewCache::ViewCache(kv::TransactionService& transactions, ResultObserver on_result)
    : transactions_(transactions), on_result_(std::move(on_result)) {}

void ViewCache::refresh_views(std::vector<ViewKey> keys, std::function<void()> on_refreshed) {
  const TimePoint now = net::read_clock();
  for (const ViewKey& key : keys) {
    Entry& entry = entries_[key];
    if (entry.is_call_in_flight || now < entry.result_time + min_refresh_interval) continue;
    entry.is_call_in_flight = true;
    proto::SiteCall call;
    call.set_site(key.site);
    call.set_name(std::string(key.name));
    if (key.range_seconds != 0) call.add_arguments(std::to_string(key.range_seconds));
    transactions_.call_site(std::move(call), [this, key, &entry](Result<proto::TextTable> result) {
      on_result_(key, result);
      entry = {std::move(result), net::read_clock()};
    });
  }
  if (on_refreshed) {
    waiters_.push_back({std::move(keys), now + refresh_timeout, std::move(on_refreshed)});
  }
}

Result<const proto::TextTable*> ViewCache::get_view(const ViewKey& key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || !entry->second.result ||
      net::read_clock() > entry->second.result_time + max_result_age) {
    return Error(error_code::connection_failure, "the site does not answer");
  }
  const Result<proto::TextTable>& result = *entry->second.result;
  if (!result.has_value()) return result.error();
  return &*result;
}

TimePoint ViewCache::run_timers(TimePoint now) {
  const auto is_in_flight = [&](const ViewKey& key) { return entries_[key].is_call_in_flight; };
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (now < waiter.deadline && std::ranges::any_of(waiter.keys, is_in_flight)) {
      waiters_.push_back(std::move(waiter));
    } else {
      waiter.on_refreshed();
    }
  }
  return waiters_.empty() ? TimePoint::max() : waiters_.front().deadline;
}

}  // namespace interlock::node

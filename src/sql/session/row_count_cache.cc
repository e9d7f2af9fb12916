#include "sql/session/row_count_cache.h"

#include <absl/strings/numbers.h>

#include "kv/site_calls.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {
namespace {

// The entries of dropped tables are never removed one by one.
constexpr std::size_t max_entry_count = 10'000;

}  // namespace

double RowCountCache::get_row_count(const Table& table, TimePoint now) {
  if (entries_.size() > max_entry_count) entries_.clear();
  const KeySpace key_space = table.get_primary_key().key_space;
  std::shared_ptr<Entry>& entry = entries_[key_space];
  if (entry == nullptr) entry = std::make_shared<Entry>();
  if (now >= entry->refresh_time) {
    entry->refresh_time = now + refresh_interval;
    const kv::KeyRange range = get_key_range(key_space);
    proto::SiteCall call;
    call.set_name(std::string(kv::site_call::estimate_row_count));
    call.add_arguments(range.begin);
    call.add_arguments(range.end);
    const SiteSet sites = transactions_.get_connected_sites();
    for (auto& [site, count] : entry->site_row_counts) {
      if (!sites.contains(site)) count = 0;
    }
    for (const SiteId site : sites) {
      if (table.fixed_site != SiteId{} &&
          table.get_only_site(transactions_.get_home_site()) != site)
        continue;
      call.set_site(site);
      // A site that does not answer keeps its last estimate.
      transactions_.call_site(call, [entry, site](Result<proto::TextTable> result) {
        double count = 0;
        if (result.has_value() && absl::SimpleAtod(result->rows(0).values(0), &count)) {
          entry->site_row_counts[site] = count;
        }
      });
    }
  }
  double row_count = 0;
  for (const auto& [site, count] : entry->site_row_counts) row_count += count;
  return row_count;
}

}  // namespace interlock::sql

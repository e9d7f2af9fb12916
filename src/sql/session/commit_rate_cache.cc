#include "sql/session/commit_rate_cache.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <string_view>

#include "kv/site_calls.h"

namespace interlock::sql {
namespace {

constexpr std::string_view site_view_name = "interlock_sites";
constexpr Duration max_sample_age = 5s;

int find_commit_count_column() {
  const std::vector<kv::ViewColumn>& columns =
      std::ranges::find(kv::get_system_views(), site_view_name, &kv::SystemView::name)->columns;
  return static_cast<int>(std::ranges::find(columns, "commits", &kv::ViewColumn::name) -
                          columns.begin());
}

}  // namespace

double CommitRateCache::get_commit_rate(TimePoint now) {
  if (now >= refresh_time_) {
    refresh_time_ = now + refresh_interval;
    proto::SiteCall call;
    call.set_name(std::string(site_view_name));
    for (const SiteId site : transactions_.get_connected_sites()) {
      call.set_site(site);
      transactions_.call_site(call, [samples = samples_, site,
                                     now](Result<proto::TextTable> result) {
        Sample& previous = (*samples)[site];
        Sample sample{now};
        if (!result.has_value() || now <= previous.time ||
            !absl::SimpleAtoi(result->rows(0).values(find_commit_count_column()),
                              &sample.commit_count)) {
          return;
        }
        // The count restarts with each leader.
        if (previous.time > now - max_sample_age && previous.commit_count <= sample.commit_count) {
          sample.commit_rate = static_cast<double>(sample.commit_count - previous.commit_count) /
                               std::chrono::duration<double>(now - previous.time).count();
        }
        previous = sample;
      });
    }
  }
  double commit_rate = 0;
  for (const auto& [site, sample] : *samples_) {
    if (sample.time > now - max_sample_age) commit_rate += sample.commit_rate;
  }
  return commit_rate;
}

}  // namespace interlock::sql

#include "node/monitor/site_history.h"

#include "node/monitor/view_cache.h"

namespace interlock::node {
namespace {

constexpr Duration min_sample_interval = 1500ms;
constexpr Duration retention = 30min;

}  // namespace

void SiteHistory::record_counters(const proto::TextRow& row, TimePoint now, WallTime wall_time) {
  if (previous_time_ && now < *previous_time_ + min_sample_interval) return;
  if (previous_time_ && get_column_text(sites_view, row, "term") ==
                            get_column_text(sites_view, previous_row_, "term")) {
    const double seconds = to_milliseconds(now - *previous_time_) / 1000;
    const auto get_rate = [&](std::string_view column) {
      return (get_column_number(sites_view, row, column).value_or(0) -
              get_column_number(sites_view, previous_row_, column).value_or(0)) /
             seconds;
    };
    samples_.push_back({wall_time, false, get_rate("commits"), get_rate("lock_timeouts"),
                        get_rate("other_aborts"), get_column_number(sites_view, row, "p50_ms"),
                        get_column_number(sites_view, row, "p99_ms"), get_rate("read_only_commits"),
                        get_column_number(sites_view, row, "read_p50_ms"),
                        get_column_number(sites_view, row, "read_p99_ms"), timeouts_ms_});
    while (samples_.front().time < wall_time - retention) samples_.pop_front();
  }
  previous_row_ = row;
  previous_time_ = now;
}

void SiteHistory::record_gap(WallTime wall_time) {
  previous_time_.reset();
  if (!samples_.empty() && !samples_.back().is_gap) samples_.push_back({wall_time, true});
}

void SiteHistory::record_timeouts(const proto::TextTable& table) {
  timeouts_ms_.clear();
  for (const proto::TextRow& row : table.rows()) {
    timeouts_ms_.push_back(get_column_number(timeouts_view, row, "timeout_ms").value_or(0));
  }
}

}  // namespace interlock::node

#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "node/session_directory.h"

namespace interlock::node {

// The cluster's sessions that are not idle, and its tables' round trips. However many requests
// arrive, it asks the nodes twice a second at most. Not thread-safe.
class SessionCache {
 public:
  // `directory` must run no callback after the cache is destroyed.
  explicit SessionCache(SessionDirectory& directory) : directory_(directory) {}

  // `on_refreshed` may run inside this call.
  void refresh_sessions(std::function<void()> on_refreshed) {
    if (net::read_clock() < report_time_ + min_refresh_interval) return on_refreshed();
    waiters_.push_back(std::move(on_refreshed));
    if (waiters_.size() > 1) return;
    proto::SessionRequest request;
    request.set_omits_idle_sessions(true);
    request.set_includes_tables(true);
    directory_.survey_sessions(request, [this](kv::SessionSurvey survey) {
      report_ = std::move(survey.report);
      report_time_ = net::read_clock();
      for (const std::function<void()>& waiter : std::exchange(waiters_, {})) waiter();
    });
  }

  const proto::SessionReport& get_report() const { return report_; }

 private:
  static constexpr Duration min_refresh_interval = 500ms;

  SessionDirectory& directory_;
  proto::SessionReport report_;
  TimePoint report_time_;
  std::vector<std::function<void()>> waiters_;
};

}  // namespace interlock::node

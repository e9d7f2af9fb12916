#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <thread>
#include <utility>

#include "cli/common/log_follower.h"

namespace interlock::cli {

using FollowerFactory = std::function<LogFollower(SiteId, std::stop_token)>;

// Reads each site's log a few pages ahead, on a thread of its own. While those are not taken it
// keeps reporting its progress, so that a site retains its log however long the consumer, or
// another site, blocks the feed. The methods are for one thread.
class PageFetcher {
 public:
  explicit PageFetcher(FollowerFactory create_follower)
      : create_follower_(std::move(create_follower)) {}
  ~PageFetcher();

  // Starts to read `site` after `position`, unless it has been added before.
  void add_site(SiteId site, const proto::LogPosition& position);
  // From now on, it only reports the progress to `site`, until that is retired. It may be new.
  void close_site(SiteId site);

  // Returns the next page of any site that `is_needed`, or nullopt after `timeout`. Rethrows the
  // exception of a thread.
  std::optional<std::pair<SiteId, proto::LogPage>> take_page(
      absl::FunctionRef<bool(SiteId)> is_needed, Duration timeout);
  // Makes the site's next page start at `position`.
  void seek_position(SiteId site, const proto::LogPosition& position);
  void set_progress(SiteId site, const ReaderProgress& progress);

 private:
  struct Site {
    proto::LogPosition position;  // After `pages`.
    std::deque<proto::LogPage> pages;
    ReaderProgress progress;
    bool is_closed = false;
    std::jthread thread;
  };

  // The caller holds mutex_.
  Site& start_site(SiteId site_id, const proto::LogPosition& position);
  void fetch_pages(LogFollower follower, Site& site, const std::stop_token& stop_token);

  const FollowerFactory create_follower_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any has_changed_;
  SiteId last_taken_site_ = 0;
  std::exception_ptr failure_;
  std::map<SiteId, Site> sites_;
};

}  // namespace interlock::cli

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
#include <vector>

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

  void add_site(SiteId site, const proto::LogPosition& position);
  // Stops reading the closed `site`, which keeps its log.
  void pause_site(SiteId site);
  // Lets the closed `site` retire. It need not have been added.
  void release_site(SiteId site);

  // Returns the next page of any site that `is_needed`, or nullopt after `timeout`. Rethrows the
  // exception of a thread.
  std::optional<std::pair<SiteId, proto::LogPage>> take_page(
      absl::FunctionRef<bool(SiteId)> is_needed, Duration timeout);
  // Makes the site's next page start at `position`.
  void seek_position(SiteId site, const proto::LogPosition& position);
  void set_progress(SiteId site, const ReaderProgress& progress);

 private:
  enum class SiteMode { reading, paused, released };

  struct Site {
    proto::LogPosition position;  // After `pages`.
    std::deque<proto::LogPage> pages;
    ReaderProgress progress;
    SiteMode mode = SiteMode::reading;
  };

  void start_thread(SiteId site_id, Site site);
  void fetch_pages(LogFollower follower, Site& site, const std::stop_token& stop_token);

  const FollowerFactory create_follower_;
  std::mutex mutex_;  // Guards the members up to threads_.
  std::condition_variable_any has_changed_;
  std::map<SiteId, Site> sites_;
  SiteId last_taken_site_ = 0;
  std::exception_ptr failure_;
  std::vector<std::jthread> threads_;
};

}  // namespace interlock::cli

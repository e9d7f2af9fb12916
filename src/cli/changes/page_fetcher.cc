#include "cli/changes/page_fetcher.h"

#include "net/event_loop.h"

namespace interlock::cli {
namespace {

constexpr std::size_t max_page_count = 2;
constexpr Duration poll_interval = 50ms;
constexpr Duration heartbeat_interval = 1s;

}  // namespace

PageFetcher::PageFetcher(const FollowerFactory& create_follower,
                         const std::vector<proto::LogPosition>& positions) {
  for (const proto::LogPosition& position : positions) {
    sites_.push_back({.position = position, .progress = {position.index()}});
  }
  for (SiteId site = 1; site <= sites_.size(); ++site) {
    threads_.emplace_back([this, create_follower, site](const std::stop_token& stop_token) {
      try {
        fetch_pages(create_follower(site, stop_token), sites_[site - 1], stop_token);
      } catch (...) {
        const std::lock_guard lock(mutex_);
        if (!failure_) failure_ = std::current_exception();
        has_changed_.notify_all();
      }
    });
  }
}

PageFetcher::~PageFetcher() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void PageFetcher::fetch_pages(LogFollower follower, Site& site, const std::stop_token& stop_token) {
  for (TimePoint poll_time; !stop_token.stop_requested();) {
    std::this_thread::sleep_until(poll_time);
    std::unique_lock lock(mutex_);
    const bool has_room = has_changed_.wait_for(lock, stop_token, heartbeat_interval,
                                                [&] { return site.pages.size() < max_page_count; });
    const proto::LogPosition position = site.position;
    const ReaderProgress progress = site.progress;
    lock.unlock();
    if (stop_token.stop_requested()) return;
    if (!has_room) {
      follower.send_heartbeat(position, progress);
      continue;
    }
    const TimePoint request_time = net::read_clock();
    proto::LogPage page = follower.read_entries(position, progress);
    if (!page.has_more()) poll_time = request_time + poll_interval;
    lock.lock();
    if (site.position.index() != position.index()) continue;  // After seek_position().
    site.position = make_end_position(page);
    site.pages.push_back(std::move(page));
    has_changed_.notify_all();
  }
}

std::optional<std::pair<SiteId, proto::LogPage>> PageFetcher::take_page(
    absl::FunctionRef<bool(SiteId)> is_needed, Duration timeout) {
  std::optional<std::pair<SiteId, proto::LogPage>> result;
  std::unique_lock lock(mutex_);
  has_changed_.wait_for(lock, timeout, [&] {
    if (failure_) std::rethrow_exception(failure_);
    for (std::size_t count = 0; count < sites_.size() && !result; ++count) {
      const std::size_t index = ++last_taken_index_ % sites_.size();
      std::deque<proto::LogPage>& pages = sites_[index].pages;
      if (pages.empty() || !is_needed(index + 1)) continue;
      result.emplace(index + 1, std::move(pages.front()));
      pages.pop_front();
      has_changed_.notify_all();
    }
    return result.has_value();
  });
  return result;
}

void PageFetcher::seek_position(SiteId site_id, const proto::LogPosition& position) {
  const std::lock_guard lock(mutex_);
  Site& site = sites_[site_id - 1];
  if ((site.pages.empty() ? site.position : site.pages.front().start()).index() == position.index())
    return;
  site.pages.clear();
  site.position = position;
  has_changed_.notify_all();
}

void PageFetcher::set_progress(SiteId site, const ReaderProgress& progress) {
  const std::lock_guard lock(mutex_);
  sites_[site - 1].progress = progress;
}

}  // namespace interlock::cli

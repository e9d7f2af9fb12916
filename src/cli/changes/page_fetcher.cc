#include "cli/changes/page_fetcher.h"

#include "net/event_loop.h"

namespace interlock::cli {
namespace {

constexpr std::size_t max_page_count = 2;
constexpr Duration poll_interval = 50ms;
constexpr Duration heartbeat_interval = 1s;

}  // namespace

PageFetcher::~PageFetcher() {
  for (auto& [site_id, site] : sites_) site.thread.request_stop();
}

void PageFetcher::add_site(SiteId site, const proto::LogPosition& position) {
  const std::lock_guard lock(mutex_);
  start_site(site, position);
}

void PageFetcher::close_site(SiteId site_id) {
  const std::lock_guard lock(mutex_);
  Site& site = start_site(site_id, {});
  site.is_closed = true;
  site.pages.clear();
}

PageFetcher::Site& PageFetcher::start_site(SiteId site_id, const proto::LogPosition& position) {
  Site& site = sites_[site_id];
  if (site.thread.joinable()) return site;
  site.position = position;
  site.progress = {position.index()};
  site.thread = std::jthread([this, site_id, &site](const std::stop_token& stop_token) {
    try {
      fetch_pages(create_follower_(site_id, stop_token), site, stop_token);
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (!failure_ && !site.is_closed) failure_ = std::current_exception();
      has_changed_.notify_all();
    }
  });
  return site;
}

void PageFetcher::fetch_pages(LogFollower follower, Site& site, const std::stop_token& stop_token) {
  for (TimePoint poll_time; !stop_token.stop_requested();) {
    std::this_thread::sleep_until(poll_time);
    std::unique_lock lock(mutex_);
    const bool has_room = has_changed_.wait_for(lock, stop_token, heartbeat_interval, [&] {
      return !site.is_closed && site.pages.size() < max_page_count;
    });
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
    if (site.is_closed) continue;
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
      auto next = sites_.upper_bound(last_taken_site_);
      if (next == sites_.end()) next = sites_.begin();
      last_taken_site_ = next->first;
      std::deque<proto::LogPage>& pages = next->second.pages;
      if (pages.empty() || !is_needed(next->first)) continue;
      result.emplace(next->first, std::move(pages.front()));
      pages.pop_front();
      has_changed_.notify_all();
    }
    return result.has_value();
  });
  return result;
}

void PageFetcher::seek_position(SiteId site_id, const proto::LogPosition& position) {
  const std::lock_guard lock(mutex_);
  Site& site = sites_.at(site_id);
  if ((site.pages.empty() ? site.position : site.pages.front().start()).index() == position.index())
    return;
  site.pages.clear();
  site.position = position;
  has_changed_.notify_all();
}

void PageFetcher::set_progress(SiteId site, const ReaderProgress& progress) {
  const std::lock_guard lock(mutex_);
  sites_.at(site).progress = progress;
}

}  // namespace interlock::cli

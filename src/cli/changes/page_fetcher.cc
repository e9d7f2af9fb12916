#include "cli/changes/page_fetcher.h"

#include "net/event_loop.h"

namespace interlock::cli {
namespace {

constexpr std::size_t max_page_count = 2;
constexpr Duration poll_interval = 50ms;
constexpr Duration heartbeat_interval = 1s;

}  // namespace

void PageFetcher::add_site(SiteId site, const proto::LogPosition& position) {
  start_thread(site, {.position = position, .progress = {position.index()}});
}

void PageFetcher::pause_site(SiteId site) {
  const std::lock_guard lock(mutex_);
  sites_.at(site).mode = SiteMode::paused;
}

void PageFetcher::release_site(SiteId site) {
  std::unique_lock lock(mutex_);
  if (sites_.contains(site)) {
    sites_.at(site).mode = SiteMode::released;
    return;
  }
  lock.unlock();
  start_thread(site, {.mode = SiteMode::released});
}

void PageFetcher::start_thread(SiteId site_id, Site site) {
  const std::lock_guard lock(mutex_);
  Site& state = sites_[site_id] = std::move(site);
  threads_.emplace_back([this, site_id, &state](const std::stop_token& stop_token) {
    try {
      fetch_pages(create_follower_(site_id, stop_token), state, stop_token);
    } catch (...) {
      const std::lock_guard failure_lock(mutex_);
      if (!failure_ && state.mode == SiteMode::reading) failure_ = std::current_exception();
      has_changed_.notify_all();
    }
  });
}

PageFetcher::~PageFetcher() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void PageFetcher::fetch_pages(LogFollower follower, Site& site, const std::stop_token& stop_token) {
  for (TimePoint poll_time; !stop_token.stop_requested();) {
    std::this_thread::sleep_until(poll_time);
    std::unique_lock lock(mutex_);
    const bool has_room = has_changed_.wait_for(lock, stop_token, heartbeat_interval, [&] {
      return site.mode == SiteMode::reading && site.pages.size() < max_page_count;
    });
    const proto::LogPosition position = site.position;
    const ReaderProgress progress = site.progress;
    const bool is_released = site.mode == SiteMode::released;
    lock.unlock();
    if (stop_token.stop_requested()) return;
    if (is_released) return follower.release_log(stop_token);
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
      const auto next = sites_.upper_bound(last_taken_site_);
      auto& [id, site] = next != sites_.end() ? *next : *sites_.begin();
      last_taken_site_ = id;
      std::deque<proto::LogPage>& pages = site.pages;
      if (pages.empty() || site.mode != SiteMode::reading || !is_needed(id)) continue;
      result.emplace(id, std::move(pages.front()));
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

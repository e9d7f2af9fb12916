#include "txn/router/router.h"

#include <algorithm>
#include <iterator>

#include "base/future.h"
#include "txn/protocol.h"

namespace interlock::txn {
namespace {

constexpr Duration position_resend_interval = 100ms;
// A leader whose followers are in other regions answers after a round trip. A caller must not wait
// for the previous request's too.
constexpr Duration position_overlap_interval = 10ms;
// An urgent caller does not wait for that interval while fewer requests than this are outstanding.
constexpr std::size_t max_urgent_position_request_count = 4;
constexpr Duration position_refresh_interval = 40ms;
constexpr Duration max_recent_position_age = 250ms;
constexpr Duration min_clock_sample_interval = 20ms;
constexpr std::size_t max_clock_sample_count = 64;
constexpr Duration initial_timestamp_lifetime = 1ms;
// Sites keep every recent timestamp readable, and must be told about older ones.
constexpr Duration hold_interval = 500ms;
// A function may answer any number of rounds here, each of which sets a timer that is due at once.
constexpr std::size_t max_chained_timer_count = 256;
// A score falls unless over two thirds of the commits are cross-site. After three others in a row,
// it is below the minimum.
constexpr int min_batched_score = 4;
constexpr int max_cross_site_score = 9;
constexpr int home_commit_penalty = 2;
constexpr std::size_t max_scored_program_count = 4096;

}  // namespace

void Router::Timer::set_time(TimePoint time) {
  if (time == key_.first) return;
  if (key_.first != TimePoint::max()) router_.timers_.erase(key_);
  key_ = {time, ++router_.timer_count_};
  if (time != TimePoint::max()) router_.timers_.emplace(key_, this);
}

Task<LocalCopies::Position> Router::confirm_first_position(std::uint64_t program_hash) {
  const auto entry = cross_site_scores_.find(program_hash);
  return entry != cross_site_scores_.end() && entry->second >= min_batched_score
             ? wait_for_position(max_local_wait)
             : confirm_position();
}

void Router::record_commit(std::uint64_t program_hash, bool is_cross_site) {
  if (cross_site_scores_.size() == max_scored_program_count) cross_site_scores_.clear();
  int& score = cross_site_scores_[program_hash];
  score = std::clamp(score + (is_cross_site ? 1 : -home_commit_penalty), 0, max_cross_site_score);
}

Task<LocalCopies::Position> Router::wait_for_position(Duration timeout) {
  const Future<bool> is_confirmed;
  next_position_waiters_.emplace_back(is_confirmed.get_resolver());
  Timer timer(*this, std::bind_front(is_confirmed.get_resolver(), false));
  timer.set_time(environment.get_time() + timeout);
  const bool has_position = co_await is_confirmed;
  co_return has_position ? position_ : nullptr;
}

const proto::ReadPosition* Router::use_recent_position() {
  const TimePoint now = environment.get_time();
  const bool is_recent = position_ && now - position_request_time_ <= max_recent_position_age;
  if ((is_recent || position_requests_.empty()) && next_position_waiters_.empty() &&
      now - position_send_time_ >= position_refresh_interval) {
    next_position_waiters_.emplace_back([](bool) {});
  }
  return is_recent ? position_.get() : nullptr;
}

std::optional<LogicalTime> Router::find_home_timestamp_since(TimePoint time) const {
  const auto sample =
      std::ranges::lower_bound(home_clock_samples_, time, {}, &mvcc::ClockSample::time);
  return sample == home_clock_samples_.end() ? std::nullopt : std::optional(sample->timestamp);
}

Task<> Router::wait_for_view(SiteId site, const std::shared_ptr<const mirror::SiteView>& seen_view,
                             bool needs_position, TimePoint deadline) {
  const Future<bool> woken;
  const std::function<void()> wake = std::bind_front(woken.get_resolver(), true);
  if (needs_position) next_position_waiters_.emplace_back(woken.get_resolver());
  has_urgent_position_waiter_ |= needs_position;
  mirrors.watch_view(site, seen_view, [this, wake] { environment.post_task(wake); });
  Timer timer(*this, wake);
  timer.set_time(deadline);
  co_await woken;
}

void Router::receive_position(proto::ReadPosition position) {
  const std::uint64_t number = position.request_number();
  if (position_requests_.empty() || number < position_requests_.front().number ||
      number > position_request_number_) {
    return;
  }
  position_ = std::make_shared<const proto::ReadPosition>(std::move(position));
  position_request_time_ =
      std::ranges::find(position_requests_, number, &PositionRequest::number)->first_send_time;
  if (position_->catalog_timestamp() != 0 &&
      (home_clock_samples_.empty() ||
       position_request_time_ - home_clock_samples_.back().time >= min_clock_sample_interval)) {
    home_clock_samples_.push_back({position_->catalog_timestamp(), position_request_time_});
    if (home_clock_samples_.size() > max_clock_sample_count) home_clock_samples_.pop_front();
  }
  finish_position_requests(number, /*is_confirmed=*/true);
}

void Router::finish_position_requests(std::uint64_t last_number, bool is_confirmed) {
  while (!position_requests_.empty() && position_requests_.front().number <= last_number) {
    const PositionWaiters waiters = std::move(position_requests_.front().waiters);
    position_requests_.pop_front();
    for (const auto& callback : waiters) callback(is_confirmed);
  }
}

void Router::fail_position_requests() {
  position_requests_.push_back(
      {++position_request_number_, std::exchange(next_position_waiters_, {})});
  finish_position_requests(position_request_number_, /*is_confirmed=*/false);
}

void Router::resend_requests() {
  position_send_time_ = TimePoint() - position_resend_interval;
  snapshot_client.schedule_probes();
  next_sweep_time_ = {};
}

TimePoint Router::get_position_request_time() const {
  if (has_urgent_position_waiter_ && !next_position_waiters_.empty() &&
      position_requests_.size() < max_urgent_position_request_count) {
    return {};
  }
  if (!position_requests_.empty()) {
    return position_send_time_ +
           (next_position_waiters_.empty() ? position_resend_interval : position_overlap_interval);
  }
  if (next_position_waiters_.empty()) return TimePoint::max();
  const Duration interval(position_ ? position_->tick_interval_us() : 0);
  if (interval == 0us) return {};
  // Halfway between two ticks, so that a function's commit is ready for the second.
  return find_next_multiple(position_send_time_ + interval / 2, interval) - interval / 2;
}

LogicalTime Router::get_initial_timestamp() {
  const TimePoint now = environment.get_time();
  if (now < initial_timestamp_expiry_) return initial_timestamp_;
  initial_timestamp_expiry_ = now + initial_timestamp_lifetime;
  initial_timestamp_ = 0;
  for (const SiteId site : mirrors.get_sites()) {
    const auto view = site == home_site ? nullptr : mirrors.get_view(site);
    if (!view || view->status.is_lagging(now)) continue;
    const LogicalTime closed = view->status.closed_timestamp;
    initial_timestamp_ = initial_timestamp_ == 0 ? closed : std::min(initial_timestamp_, closed);
  }
  return initial_timestamp_;
}

std::optional<std::string> Router::peek_mirrored_row(SiteId site, std::string_view key) const {
  const auto view = mirrors.get_view(site);
  if (!view || !view->status.is_ready() ||
      !kv::covers_keys(*view->status.ready_key_spaces, key, {})) {
    return std::nullopt;
  }
  const mvcc::ReadPoint point{view->versions->get_closed_timestamp(), UINT64_MAX};
  std::optional<mvcc::Snapshot::Sources> sources = view->versions->find_sources(point);
  if (!sources) return std::nullopt;
  const mvcc::Snapshot snapshot(point, std::move(*sources), executor);
  std::string row;
  if (snapshot.has_slow_reads() || !snapshot.read_row(key, row)) return std::nullopt;
  return row;
}

std::shared_ptr<const LogicalTime> Router::hold_timestamp(LogicalTime timestamp) {
  auto hold = std::make_shared<const LogicalTime>(timestamp);
  new_holds_.push_back(hold);
  return hold;
}

// Names the timestamps that were already held at the last call.
void Router::send_held_timestamps() {
  proto::SnapshotRequest request;
  for (const auto& hold : old_holds_) {
    if (const auto timestamp = hold.lock()) request.add_held_timestamps(*timestamp);
  }
  std::ranges::move(std::exchange(new_holds_, {}), std::back_inserter(old_holds_));
  std::erase_if(old_holds_, [](const auto& hold) { return hold.expired(); });
  if (!request.held_timestamps().empty()) environment.send_snapshot_request(std::move(request));
}

bool Router::needs_sweep() const {
  return !snapshot_client.is_idle() || !old_holds_.empty() || !new_holds_.empty();
}

bool Router::admit_inline_round() {
  ++timer_count_;  // It replaces a timer, so it counts toward max_chained_timer_count.
  inline_round_count_ = (inline_round_count_ + 1) % max_chained_timer_count;
  return inline_round_count_ != 0;
}

void Router::run_timers() {
  const TimePoint now = environment.get_time();
  if (now >= next_sweep_time_ && needs_sweep()) {
    next_sweep_time_ = now + sweep_interval;
    if (now >= next_hold_time_) {
      next_hold_time_ = now + hold_interval;
      send_held_timestamps();
    }
    snapshot_client.sweep_timeouts();
  }
  const std::uint64_t last_timer_number = timer_count_ + max_chained_timer_count;
  while (!timers_.empty() && timers_.begin()->first.first <= now &&
         timers_.begin()->first.second <= last_timer_number) {
    Timer& timer = *timers_.extract(timers_.begin()).mapped();
    timer.key_.first = TimePoint::max();
    const std::function<void()> on_due = timer.on_due_;
    on_due();
  }
  if (now >= get_position_request_time()) {
    if (!next_position_waiters_.empty()) {
      position_requests_.push_back(
          {++position_request_number_, std::exchange(next_position_waiters_, {}), now});
    }
    has_urgent_position_waiter_ = false;
    position_send_time_ = now;
    environment.request_position(position_request_number_);
  }
}

TimePoint Router::get_next_deadline() const {
  return std::min({needs_sweep() ? next_sweep_time_ : TimePoint::max(), get_position_request_time(),
                   timers_.empty() ? TimePoint::max() : timers_.begin()->first.first});
}

}  // namespace interlock::txn

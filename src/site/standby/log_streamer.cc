#include "site/standby/log_streamer.h"

#include <fmt/format.h>

#include <algorithm>

#include "site/standby/log_segment.h"
#include "site/standby/timeouts.h"

namespace interlock::site {
namespace {

constexpr std::uint64_t max_segment_bytes = std::uint64_t{1} << 20;
constexpr std::uint64_t max_unacknowledged_segment_bytes = std::uint64_t{8} << 20;
// Beyond these sizes the witnesses drop their tails, and the site is not protected until a standby
// has caught up. Every checkpoint of every site has those tails.
constexpr std::uint64_t max_window_bytes = std::uint64_t{192} << 20;
constexpr std::uint64_t max_window_bytes_without_standby = std::uint64_t{8} << 20;
constexpr Duration segment_retransmission_timeout = 300ms;  // After two round trips.
// Larger writes wait while either limit of the backlog is exceeded. They keep a minimum rate, so
// that a standby that is stalled or far behind does not stop them.
constexpr std::size_t max_undelayed_write_bytes = std::size_t{16} << 10;
constexpr std::uint64_t max_backlog_bytes = std::uint64_t{8} << 20;
constexpr Duration max_segment_queue_delay = 500ms;
constexpr Duration max_delay_per_write_byte = 2us;
constexpr Duration max_write_delay = 8s;
// A witness that lags by more could not log a promise within a campaign.
constexpr Duration max_witness_lag = campaign_timeout;

}  // namespace

LogStreamer::LogStreamer(txn::LeaderContext& context, const raft::ReplicatedLog& raft_log,
                         const proto::LogStream& stream)
    : context_(context),
      raft_log_(raft_log),
      stream_term_(stream.stream_term()),
      partial_campaign_id_(stream.partial_campaign_id()),
      cursor_(raft_log.get_log()) {
  floor_.index = std::max<LogIndex>(stream.floor_index(), raft_log.get_log().get_base_index());
  floor_.term = raft_log.get_log().get_term(floor_.index);
}

void LogStreamer::record_applied_entry(LogIndex index, LogicalTime clock_bound, bool is_required) {
  applied_index_ = index;
  if (clock_bound >
      (unwitnessed_bounds_.empty() ? witnessed_clock_bound_ : unwitnessed_bounds_.back().second))
    unwitnessed_bounds_.emplace_back(index, clock_bound);
  advance_window();
  if (is_required) request_messages(index);
}

void LogStreamer::request_messages(LogIndex required_index) {
  if (std::exchange(required_index_, required_index) == required_index) return;
  for (const SiteId site : context_.get_sites()) {
    if (site != context_.site && is_heard(site)) context_.outbox.get_message(site);
  }
}

void LogStreamer::wait_for_witness(std::function<void()> on_witnessed) {
  if (has_started() && witnessed_index_ >= applied_index_ && waiters_.empty())
    return on_witnessed();
  request_messages(applied_index_);
  wait_for_index(applied_index_, std::move(on_witnessed));
}

void LogStreamer::advance_window() {
  const raft::Log& log = raft_log_.get_log();
  // Only a new leader can lag behind the truncation of its log.
  if (get_window_end() < log.get_base_index()) {
    floor_offset_ = get_end_offset(get_window_end());
    window_.clear();
    floor_ = {log.get_term(log.get_base_index()), log.get_base_index()};
  }
  while (get_window_end() < applied_index_) {
    const raft::LogEntry* entry = cursor_.fetch_entry(get_window_end() + 1);
    if (entry == nullptr) break;
    std::string encoded = encode_segment_entry(*entry);
    // The limits apply to uncompressed bytes, which a standby must receive and apply.
    const std::uint64_t end_offset =
        get_end_offset(get_window_end()) +
        std::max(encoded.size(), strip_witnessed_entries(*entry->payload).size());
    window_.push_back({entry->term, end_offset, std::move(encoded)});
  }

  const std::optional<LogIndex> standby_index = get_standby_index();
  const bool is_standby_current = standby_index && *standby_index >= floor_.index;
  const bool is_full = get_end_offset(get_window_end()) - floor_offset_ >
                       (is_standby_current ? max_window_bytes : max_window_bytes_without_standby);
  const LogIndex floor_index =
      std::min(get_window_end(),
               std::max(standby_index.value_or(0), is_full ? witnessed_index_ : LogIndex{}));
  for (; floor_.index < floor_index; window_.pop_front()) {
    floor_ = {window_.front().term, floor_.index + 1};
    floor_offset_ = window_.front().end_offset;
  }
}

// A node that replaces another must be able to take over as soon as that one is removed.
std::optional<LogIndex> LogStreamer::get_standby_index() const {
  const std::optional<LogIndex> index = raft_log_.get_stored_index(standby_nodes_);
  if (!index || staying_standby_nodes_ == standby_nodes_) return index;
  return std::min(*index, raft_log_.get_stored_index(staying_standby_nodes_).value_or(*index));
}

// A witness that was a standby lacks the entries of that time.
LogIndex LogStreamer::get_min_standby_index() const {
  LogIndex index = floor_.index;
  for (const auto& [site, peer] : peers_) index = std::max(index, peer.missing_index);
  return index;
}

raft::LogPosition LogStreamer::get_position(LogIndex index) const {
  if (index <= floor_.index) return floor_;
  return {window_[index - floor_.index - 1].term, index};
}

std::uint64_t LogStreamer::get_end_offset(LogIndex index) const {
  return index <= floor_.index ? floor_offset_ : window_[index - floor_.index - 1].end_offset;
}

bool LogStreamer::has_backlog(std::uint64_t added_bytes) const {
  const LogIndex standby_index = get_standby_index().value_or(get_window_end());
  if (standby_index < floor_.index) return true;
  std::uint64_t offset = get_end_offset(std::min(standby_index, get_window_end()));
  for (const auto& [site, peer] : peers_) {
    if (!is_heard(site) || peer.sent_segments.empty()) continue;
    const SentSegment& oldest = peer.sent_segments.front();
    if (context_.now >
        oldest.send_time + context_.round_trip_times.get_estimate(site) + max_segment_queue_delay)
      return true;
    offset = std::min(offset, oldest.start_offset);
  }
  return get_end_offset(get_window_end()) - offset + added_bytes > max_backlog_bytes;
}

bool LogStreamer::admit_write(std::size_t byte_count, std::size_t unapplied_bytes) {
  if (byte_count <= max_undelayed_write_bytes) return true;
  if (std::exchange(admission_time_, context_.now) != context_.now) admitted_bytes_ = 0;
  if (has_backlog(std::max(unapplied_bytes, admitted_bytes_)) &&
      context_.now < forced_admission_time_)
    return false;
  admitted_bytes_ += byte_count;
  forced_admission_time_ =
      context_.now +
      std::min(max_delay_per_write_byte * static_cast<std::int64_t>(byte_count), max_write_delay);
  return true;
}

void LogStreamer::stamp_message(proto::SiteMessage& message) const {
  message.set_required_index(required_index_);
}

std::optional<proto::LogSegment> LogStreamer::take_segment(SiteId site) {
  Peer& peer = peers_[site];
  const bool has_entries =
      peer.sent_index < std::min(required_index_, get_window_end()) && is_heard(site) &&
      get_end_offset(peer.sent_index) - get_end_offset(peer.acknowledged_index) <
          max_unacknowledged_segment_bytes;
  if (!has_entries &&
      (context_.now < peer.segment_time + lease_renewal_interval / 2 || is_stalled_))
    return std::nullopt;
  peer.segment_time = context_.now;
  proto::LogSegment segment;
  segment.set_stream_term(stream_term_);
  segment.set_partial_campaign_id(partial_campaign_id_);
  segment.set_floor_index(floor_.index);
  segment.set_send_time_us(context_.now.time_since_epoch().count());
  segment.set_has_lease(has_lease());
  segment.set_is_final(is_stopping_);
  if (!has_entries) return segment;

  if (peer.sent_index <= peer.acknowledged_index) peer.progress_time = context_.now;
  peer.sent_index = std::max(peer.sent_index, floor_.index);
  set_point(*segment.mutable_previous(), get_position(peer.sent_index));
  std::string& entries = *segment.mutable_entries();
  for (; peer.sent_index < get_window_end() && entries.size() < max_segment_bytes;
       ++peer.sent_index)
    entries += window_[peer.sent_index - floor_.index].encoded;
  set_point(*segment.mutable_last(), get_position(peer.sent_index));
  if (peer.sent_index > (peer.sent_segments.empty() ? peer.acknowledged_index
                                                    : peer.sent_segments.back().last_index)) {
    peer.sent_segments.push_back(
        {peer.sent_index, get_end_offset(segment.previous().index()), context_.now});
  }
  return segment;
}

void LogStreamer::receive_receipt(SiteId source, Term source_term,
                                  const proto::WitnessReceipt& receipt) {
  if (receipt.term() != context_.term) return;
  Peer& peer = peers_[source];
  // A new leader of the witness may lack what its predecessor had received, or even logged.
  const Term previous_term = std::exchange(peer.term, source_term);
  if (previous_term != 0 && previous_term != source_term)
    peer.sent_index = peer.acknowledged_index = 0;
  const LogIndex index = std::min<LogIndex>(receipt.index(), get_window_end());
  if (index > peer.acknowledged_index) {
    peer.acknowledged_index = index;
    peer.progress_time = context_.now;
  }
  while (!peer.sent_segments.empty() && peer.sent_segments.front().last_index <= index)
    peer.sent_segments.pop_front();
  peer.sent_index = std::max(peer.sent_index, index);
  if (peer.sent_index < std::min(required_index_, get_window_end()))
    context_.outbox.get_message(source);
  peer.logged_time = std::max(peer.logged_time, TimePoint(Duration(receipt.send_time_us())));
  peer.missing_index = receipt.missing_index();
  peer.is_final = peer.is_final || receipt.is_final();
  is_stopping_ = is_stopping_ || receipt.is_final();  // An earlier leader has begun to stop.
  if (!has_lease()) lease_start_time_ = context_.now;
  lease_end_time_ = std::max(lease_end_time_, peer.logged_time + region_lease_duration);

  witnessed_index_ = std::max(witnessed_index_, index);
  while (!unwitnessed_bounds_.empty() && unwitnessed_bounds_.front().first <= witnessed_index_) {
    witnessed_clock_bound_ = unwitnessed_bounds_.front().second;
    unwitnessed_bounds_.pop_front();
  }
  while (has_been_witnessed() && !waiters_.empty() && waiters_.begin()->first <= witnessed_index_) {
    const std::function<void()> on_witnessed = std::move(waiters_.begin()->second);
    waiters_.erase(waiters_.begin());
    on_witnessed();
  }
}

void LogStreamer::sweep_timeouts() {
  for (auto& [site, peer] : peers_) {
    const Duration timeout =
        segment_retransmission_timeout + 2 * context_.round_trip_times.get_estimate(site) +
        txn::get_transfer_allowance(
            (get_end_offset(peer.sent_index) - get_end_offset(peer.acknowledged_index)) / 8);
    if (context_.now >= peer.progress_time + timeout) peer.sent_index = peer.acknowledged_index;
  }
}

bool LogStreamer::can_stop() const {
  return std::ranges::all_of(context_.get_sites(), [this](SiteId site) {
    const auto peer = peers_.find(site);
    return site == context_.site || (peer != peers_.end() && peer->second.is_final);
  });
}

std::string LogStreamer::find_problem() const {
  if (is_stopping_) return "it is ending the stream of its log";
  for (const SiteId site : context_.get_sites()) {
    const auto peer = peers_.find(site);
    if (site != context_.site && (peer == peers_.end() || peer->second.acknowledged_index == 0 ||
                                  context_.now >= peer->second.logged_time + max_witness_lag ||
                                  !context_.is_reachable(site) || !has_lease()))
      return fmt::format("site {} does not witness its log", site);
  }
  // A witness answers a candidate only while it has a lease, which it needs a third site for.
  const SiteSet witnesses = context_.get_sites() - SiteSet{context_.site};
  for (const SiteId site : witnesses) {
    const SiteSet others = (witnesses - SiteSet{site}) & peers_.at(site).heard_sites;
    if (witnesses.size() > 1 && std::ranges::none_of(others, [&](SiteId other) {
          return peers_.at(other).heard_sites.contains(site);
        }))
      return fmt::format("site {} has no other witness", site);
  }
  return {};
}

}  // namespace interlock::site

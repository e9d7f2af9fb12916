#include "txn/snapshot/snapshot_service.h"

#include <algorithm>

#include "kv/error_conversion.h"
#include "kv/forced_recovery.h"
#include "txn/errors.h"

namespace interlock::txn {
namespace {

constexpr Duration clock_sample_retention = 1h;
constexpr Duration hold_interval = 500ms;
// Stale reads may need the timestamp before a prepare that has been undecided for this long.
constexpr Duration min_blocked_age = 1s;

proto::SnapshotReply make_failed_reply(const proto::SnapshotRead& read, const Error& error) {
  proto::SnapshotReply reply;
  reply.set_read_id(read.read_id());
  reply.set_state(proto::SnapshotReply::FAILED);
  *reply.mutable_error() = kv::encode_error(error);
  return reply;
}

}  // namespace

SnapshotService::SnapshotService(LeaderContext& context, const mvcc::VersionStore& versions,
                                 const kv::RowReader& rows, kv::OperationExecutor& executor,
                                 GatewaySender send_to_gateway)
    : context_(context),
      versions_(versions),
      send_to_gateway_(std::move(send_to_gateway)),
      reads_(context.site, versions, rows, executor, context.failure_detector, *this),
      resolved_timestamps_(max_site_count + 1) {}

void SnapshotService::receive_gateway_request(const proto::GatewayAddress& gateway,
                                              proto::SnapshotRequest request) {
  own_held_timestamps_.insert(request.held_timestamps().begin(), request.held_timestamps().end());
  if (request.has_stale_timestamp()) {
    proto::SnapshotReply reply;
    reply.set_read_id(request.stale_timestamp().read_id());
    reply.set_timestamp(choose_stale_timestamp(request.stale_timestamp()));
    send_reply({context_.site, gateway}, std::move(reply));
  }
  const LogicalTime clock = context_.read_clock();
  for (proto::SnapshotRead& read : *request.mutable_reads()) {
    if (read.timestamp() == 0) read.set_timestamp(clock);
    relay_read(gateway, std::move(read));
  }
}

void SnapshotService::relay_read(const proto::GatewayAddress& gateway, proto::SnapshotRead read) {
  const SiteId site = read.site();
  if (site == context_.site) return reads_.receive_read({site, gateway}, std::move(read));
  if (!context_.is_valid_site(site) || !context_.is_reachable(site) ||
      (read.is_optional() && context_.is_suspected(site))) {
    return send_reply(
        {context_.site, gateway},
        make_failed_reply(read, context_.is_valid_site(site) ? make_unreachable_error(site)
                                                             : make_removed_site_error(site)));
  }
  proto::SnapshotCall& call =
      *context_.outbox.get_message(site, read.part().size()).add_snapshot_calls();
  *call.mutable_gateway() = gateway;
  *call.mutable_read() = std::move(read);
}

void SnapshotService::receive_site_message(SiteId source, proto::SiteMessage& message) {
  for (proto::SnapshotCall& call : *message.mutable_snapshot_calls()) {
    if (call.has_read() && (context_.is_recovering() || !early_reads_.empty())) {
      early_reads_.emplace_back(ReadOrigin{source, call.gateway()},
                                std::move(*call.mutable_read()));
    } else if (call.has_read()) {
      reads_.receive_read({source, call.gateway()}, std::move(*call.mutable_read()));
    } else {
      forward_reply({context_.site, call.gateway()}, std::move(*call.mutable_reply()));
    }
  }
  if (!message.has_snapshot_status()) return;
  const proto::SnapshotStatus& status = message.snapshot_status();
  resolved_timestamps_[source] = status.resolved_timestamp();
  other_held_timestamps_.insert(status.held_timestamps().begin(), status.held_timestamps().end());
}

void SnapshotService::release_early_reads() {
  if (early_reads_.empty()) return;
  const bool is_recovering = context_.is_recovering();
  if (is_recovering && context_.now < context_.term_start_time + kv::recovery_wait_timeout) return;
  for (auto& [origin, read] : std::exchange(early_reads_, {})) {
    if (is_recovering) {
      send_reply(origin,
                 make_failed_reply(read, make_recovering_site_error(
                                             context_.site, context_.get_recovery_status())));
    } else {
      reads_.receive_read(origin, std::move(read));
    }
  }
}

void SnapshotService::send_reply(const ReadOrigin& origin, proto::SnapshotReply reply) {
  reply.set_catalog_version(context_.catalog.get_version());
  forward_reply(origin, std::move(reply));
}

void SnapshotService::forward_reply(const ReadOrigin& origin, proto::SnapshotReply reply) {
  if (origin.site == context_.site) {
    proto::GatewayReply envelope;
    *envelope.mutable_snapshot() = std::move(reply);
    return send_to_gateway_(origin.gateway, std::move(envelope));
  }
  proto::SnapshotCall& call =
      *context_.outbox.get_message(origin.site, reply.result().size()).add_snapshot_calls();
  *call.mutable_gateway() = origin.gateway;
  *call.mutable_reply() = std::move(reply);
}

// A deposed leader's clock may be below the timestamps of its successor's commits.
void SnapshotService::read_confirmed_clock(std::function<void(LogicalTime)> on_clock) {
  context_.clock.move_past(versions_.get_max_timestamp(), context_.now);
  context_.log.confirm_leadership(std::bind_front(std::move(on_clock), context_.read_clock()));
}

// Later votes and commits of this term get their timestamps from the clock, and those of later
// terms from above the bound. So only the commit records that are already proposed can still add to
// the snapshot. A prepare record that is not applied either has `blocks_reads`, or will vote with a
// later clock.
bool SnapshotService::make_readable(const mvcc::ReadPoint& point) {
  context_.clock.move_past(point.timestamp, context_.now);
  return point.timestamp <= context_.log.get_clock_bound() &&
         !context_.log.has_unapplied_commit(std::max(point.timestamp, point.observed_clock));
}

void SnapshotService::run_in_background(std::function<void()> work, std::function<void()> on_done) {
  context_.run_in_background(WorkKind::snapshot, std::move(work), std::move(on_done));
}

LogicalTime SnapshotService::choose_stale_timestamp(
    const proto::StaleTimestampRequest& request) const {
  const LogicalTime oldest = get_oldest_allowed_timestamp(request);
  LogicalTime timestamp = context_.read_clock();
  for (const SiteId site : context_.get_sites()) {
    LogicalTime resolved = resolved_timestamps_[site];
    // The read may run at the site or on its mirror, so both count if they are new enough.
    const LogicalTime mirrored = get_mirrored_timestamp(site);
    const bool is_mirrored = mirrored >= oldest;
    if (is_mirrored) resolved = resolved >= oldest ? std::min(resolved, mirrored) : mirrored;
    const bool is_needed = (request.sites() & get_site_bit(site)) != 0;
    if (is_needed && resolved < oldest) return 0;
    if (is_needed || (request.may_read_other_sites() &&
                      (is_mirrored || context_.is_reachable(site)) && resolved >= oldest)) {
      timestamp = std::min(timestamp, resolved);
    }
  }
  return timestamp;
}

LogicalTime SnapshotService::get_mirrored_timestamp(SiteId site) const {
  if (context_.mirrors == nullptr) return 0;
  const mirror::MirrorStatus status = context_.mirrors->get_status(site);
  return status.is_ready() && status.resolved_timestamp >= status.oldest_timestamp
             ? status.resolved_timestamp
             : LogicalTime();
}

// A commit's timestamp reaches another site with the next message of its coordinator. That delay is
// at most the sum of the one-way delays from this site to the two.
Duration SnapshotService::get_staleness_margin(SiteMask read_sites) const {
  Duration margin = min_staleness_margin;
  for (const SiteId site : context_.get_sites()) {
    const RoundTripTimes& times = context_.round_trip_times;
    // Such a site commits only its own rows.
    if (site == context_.site ||
        (times.is_too_slow(site) && (read_sites & get_site_bit(site)) == 0))
      continue;
    const bool is_unmeasured = !times.has_estimate(site) && context_.is_reachable(site);
    margin = std::max(
        margin, (is_unmeasured ? max_round_trip_time : times.get_estimate(site)) + sweep_interval);
  }
  return margin;
}

// The logical clock cannot measure an age: a failover anywhere moves it forward, and it omits any
// time without a leader here. So a timestamp from before this term has no known age.
LogicalTime SnapshotService::get_oldest_allowed_timestamp(
    const proto::StaleTimestampRequest& request) const {
  const Duration age =
      Duration(request.max_staleness_us()) -
      get_staleness_margin(request.may_read_other_sites() ? ~SiteMask{0} : request.sites());
  const auto sample = std::ranges::lower_bound(clock_samples_, context_.now - age, {},
                                               &std::pair<TimePoint, LogicalTime>::first);
  return sample == clock_samples_.end() ? context_.read_clock() : sample->second;
}

void SnapshotService::sweep_timeouts() {
  release_early_reads();
  reads_.sweep_timeouts();
  // A sample must be above all that this node has received, also while it did not lead.
  for (const SiteId site : context_.get_sites()) {
    context_.clock.move_past(get_mirrored_timestamp(site), context_.now);
  }
  clock_samples_.emplace_back(context_.now, context_.read_clock());
  while (context_.now - clock_samples_.front().first > clock_sample_retention) {
    clock_samples_.pop_front();
  }
  send_status();
}

// The site's resolved timestamp is one of these for as long as a prepare stays in doubt.
void SnapshotService::hold_blocked_timestamps() {
  std::vector<LogicalTime> oldest_votes(max_site_count + 1, context_.read_clock());
  for (const auto& [id, writes] : versions_.get_prepares()) {
    LogicalTime& oldest = oldest_votes[get_home_site(id)];
    oldest = std::min(oldest, writes->vote);
  }
  for (const LogicalTime vote : oldest_votes) {
    if (vote > 1 && vote + min_blocked_age.count() < context_.read_clock()) {
      own_held_timestamps_.insert(vote - 1);
    }
  }
  // Stale reads use the mirror of a site that is cut off, at the last timestamp that it resolved.
  for (const SiteId site : context_.get_sites()) {
    const LogicalTime mirrored = get_mirrored_timestamp(site);
    if (mirrored == 0 || context_.failure_detector.get_health(site) == SiteHealth::healthy)
      continue;
    const LogicalTime heard = resolved_timestamps_[site];
    own_held_timestamps_.insert(heard == 0 ? mirrored : std::min(heard, mirrored));
  }
}

void SnapshotService::send_status() {
  proto::SnapshotStatus status;
  resolved_timestamps_[context_.site] = versions_.get_resolved_timestamp();
  status.set_resolved_timestamp(resolved_timestamps_[context_.site]);
  if (context_.now >= next_hold_time_) {
    next_hold_time_ = context_.now + hold_interval;
    hold_blocked_timestamps();
    status.mutable_held_timestamps()->Add(own_held_timestamps_.begin(), own_held_timestamps_.end());
    other_held_timestamps_.merge(std::exchange(own_held_timestamps_, {}));
    for (const LogicalTime timestamp : std::exchange(other_held_timestamps_, {})) {
      context_.log.append_held_timestamp(timestamp);
      if (timestamp < versions_.get_max_timestamp()) context_.outdated_read_time = context_.now;
    }
  }
  for (const SiteId site : context_.get_sites()) {
    if (site == context_.site) continue;
    context_.outbox.get_message(site).mutable_snapshot_status()->MergeFrom(status);
  }
}

}  // namespace interlock::txn

#include "txn/router/snapshot_reader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/check.h"
#include "base/future.h"
#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "txn/errors.h"
#include "txn/snapshot/snapshot_view.h"

namespace interlock::txn {

// One part's run on a copy of this node. A worker thread may share it.
struct LocalRead {
  void run_part(const kv::Part& part, kv::OperationExecutor& executor, bool is_inline) {
    if (is_inline && snapshot->has_slow_reads()) {
      run.needs_worker = true;
      return;
    }
    absl::InlinedVector<kv::OperationView, 1> operations;
    for (const kv::Operation& operation : part.operations)
      operations.push_back(operation.make_view());
    run = run_part_on_snapshot(operations, *snapshot, executor,
                               {.settles_large_result = settles_large_result,
                                .is_canceled = &is_canceled,
                                .key_spaces = key_spaces.get(),
                                .is_inline = is_inline});
  }
  // A mirror may have erased rows that the source still has.
  bool has_result() const {
    return run.is_complete() && run.result.error().code() != error_code::serialization_failure;
  }

  std::unique_ptr<mvcc::Snapshot> snapshot;
  std::shared_ptr<const kv::KeySpaceSet> key_spaces;  // Null if it has all.
  bool settles_large_result = false;
  std::atomic<bool> is_canceled = false;
  SnapshotRun run;
};

namespace {

using Reply = proto::SnapshotReply;
using Request = proto::SnapshotRead;

// Runs a short read at once. For any other it returns the end of its run on a worker.
std::unique_ptr<Future<bool>> start_local_read(const std::shared_ptr<LocalRead>& read,
                                               const kv::Part& part, Router& router) {
  if (!read->run.needs_worker) read->run_part(part, router.executor, true);
  const SnapshotRun& run = read->run;
  if (!run.needs_worker || !run.blockers.empty() || run.required_timestamp != 0) return nullptr;
  auto finished = std::make_unique<Future<bool>>();
  router.environment.run_in_background(
      [read, part, &executor = router.executor] { read->run_part(part, executor, false); },
      [resolve = finished->get_resolver()] { resolve(true); });
  return finished;
}

void log_read_round_trip(std::span<const proto::SnapshotRead> requests, Router& router) {
  kv::KeySpaceSet key_spaces;
  kv::PartView part;
  for (const proto::SnapshotRead& request : requests) {
    if (request.site() == router.home_site) continue;
    CHECK(kv::parse_part(request.part(), part));
    for (const kv::OperationView& operation : part.operations)
      RoundTripLog::add_key_spaces(operation, key_spaces);
  }
  router.round_trip_log.record_round_trip(key_spaces, *router.mirrors.get_mirrored_key_spaces(),
                                          kv::RoundTripCause::read);
}

}  // namespace

std::optional<LogicalTime>& SnapshotReader::get_observed_clock(SiteId site) {
  if (site >= observed_clocks_.size()) {
    observed_clocks_.resize(site + 1, is_stale_ ? std::optional(LogicalTime{}) : std::nullopt);
  }
  return observed_clocks_[site];
}

void SnapshotReader::fix_timestamp(bool may_continue) {
  is_fixed_ = true;
  if (may_continue && !hold_) hold_ = router_.hold_timestamp(timestamp_);
}

Task<SnapshotReader::Replies> SnapshotReader::send_reads(std::vector<Request> requests) {
  if (std::ranges::any_of(
          requests, [this](const Request& read) { return read.site() != router_.home_site; })) {
    ++round_trips_[kv::RoundTripCause::read];
    log_read_round_trip(requests, router_);
  }
  const Future<Replies> received;
  const auto call =
      router_.snapshot_client.start_reads(std::move(requests), received.get_resolver());
  co_return co_await received;
}

Task<> SnapshotReader::collect_clocks() {
  const SiteSet sites = router_.mirrors.get_sites();
  std::vector<Request> requests;
  for (const SiteId site : sites) {
    Request& request = requests.emplace_back();
    request.set_site(site);
    request.set_needs_clock(true);
    request.set_is_optional(site != router_.home_site);
  }
  const Replies replies = co_await send_reads(std::move(requests));
  const std::size_t home_index = (sites & SiteSet::from_count(router_.home_site)).size() - 1;
  if (replies.size() < sites.size() || replies[home_index].has_error()) {
    throw kv::decode_error(replies.front().error());
  }
  for (std::size_t index = 0; const SiteId site : sites) {
    const Reply& reply = replies[index++];
    if (reply.has_error()) continue;
    collected_sites_ |= get_site_bit(site);
    get_observed_clock(site) = reply.observed_clock();
    timestamp_ = std::max(timestamp_, *get_observed_clock(site));
  }
  fix_timestamp(true);
}

// An idle leader logs no closed timestamps, but names one in each position.
LogicalTime SnapshotReader::get_closed_timestamp(SiteId site,
                                                 const mvcc::VersionView& versions) const {
  const LocalCopies::Position& position = router_.get_position();
  if (!is_chosen_locally_ || site != router_.home_site || !position ||
      versions.get_log_index() < position->log_index()) {
    return versions.get_closed_timestamp();
  }
  return std::max<LogicalTime>(versions.get_closed_timestamp(), position->closed_timestamp());
}

// Fails unless the round is all of its statement, and this node has copies that are new enough.
// Only a position tells the age of the home site's rows. It also tells up to which timestamp the
// round's catalog is the newest.
bool SnapshotReader::choose_local_stale_timestamp(const kv::Round& round) {
  if (!round.commit && !round.get_read_options().is_whole_transaction) return false;
  const proto::ReadPosition* position = round.commit ? router_.use_recent_position() : nullptr;
  if (position != nullptr && !has_catalog_of(*position, round)) position = nullptr;
  LogicalTime newest = position != nullptr ? position->catalog_timestamp() : UINT64_MAX;
  LogicalTime decided = UINT64_MAX;
  LogicalTime oldest = 0;
  const Duration margin = router_.get_position()
                              ? Duration(router_.get_position()->staleness_margin_us())
                              : max_round_trip_time + sweep_interval;
  const TimePoint oldest_time =
      router_.environment.get_time() - max_staleness_ + std::max(margin, min_staleness_margin);
  for (const kv::Part& part : round.parts) {
    const bool is_home = part.site == router_.home_site;
    const auto view = router_.mirrors.get_view(part.site);
    if (!view || (is_home && position == nullptr)) return false;
    const std::optional<LogicalTime> allowed =
        is_home ? router_.find_home_timestamp_since(oldest_time)
                : view->versions->find_timestamp_since(oldest_time);
    if (!allowed) return false;
    oldest = std::max(oldest, *allowed);
    newest = std::min(newest, get_closed_timestamp(part.site, *view->versions));
    decided = std::min(decided, view->versions->get_last_decided_timestamp());
  }
  // One slow commit can keep every allowed timestamp from being decided. Few reads meet its rows,
  // and the oldest timestamp has the fewest such commits. A later round could not choose again.
  if (oldest > newest || (decided < oldest && !round.commit)) return false;
  timestamp_ = std::clamp(decided, oldest, newest);
  precedes_catalog_change_ = position != nullptr;
  return true;
}

Task<bool> SnapshotReader::request_stale_timestamp(const kv::Round& round) {
  is_chosen_locally_ = false;
  proto::StaleTimestampRequest request;
  request.set_max_staleness_us(max_staleness_.count());
  request.set_may_read_other_sites(!round.commit);
  for (const kv::Part& part : round.parts) {
    request.set_sites(request.sites() | get_site_bit(part.site));
  }
  const Future<Replies> received;
  const auto call =
      router_.snapshot_client.request_stale_timestamp(request, received.get_resolver());
  const Replies replies = co_await received;
  if (replies.front().has_error()) throw kv::decode_error(replies.front().error());
  timestamp_ = replies.front().timestamp();
  const proto::ReadPosition* position = router_.use_recent_position();
  precedes_catalog_change_ = position != nullptr && has_catalog_of(*position, round) &&
                             timestamp_ <= position->catalog_timestamp();
  co_return timestamp_ != 0;
}

Task<> SnapshotReader::choose_stale_timestamp(const kv::Round& round, Duration max_staleness) {
  max_staleness_ = max_staleness;
  is_chosen_locally_ = true;
  bool has_timestamp = choose_local_stale_timestamp(round);
  if (!has_timestamp) has_timestamp = co_await request_stale_timestamp(round);
  if (has_timestamp) fix_stale_timestamp(round);
}

// A stale read may miss any later write, so none is uncertain.
void SnapshotReader::fix_stale_timestamp(const kv::Round& round) {
  hold_.reset();
  fix_timestamp(!round.commit);
  is_stale_ = true;
  collected_sites_ = ~SiteMask{0};
}

Task<std::optional<Error>> SnapshotReader::run_round(const kv::Round& round,
                                                     proto::RoundResult& result) {
  result.Clear();
  std::vector<PartRead> reads;
  for (const kv::Part& part : round.parts) {
    result.add_parts();
    if (!part.operations.empty()) reads.push_back({result.parts_size() - 1});
  }
  if (is_fixed_) {
    co_await read_local_copies(round, result, reads);
    // A mirror knows of the undecided writes of its own tables only.
    if (!reads.empty() && !has_result_ && is_chosen_locally_) {
      const bool has_timestamp = co_await request_stale_timestamp(round);
      if (!has_timestamp) co_return make_site_error(router_.home_site, "has no recent snapshot");
      fix_stale_timestamp(round);
      co_return co_await run_round(round, result);
    }
    if (precedes_catalog_change_) result.set_catalog_status(proto::CATALOG_SPECULATED);
  } else if (std::ssize(round.parts) == 1 && round.parts[0].site == router_.home_site) {
    const bool has_result = co_await read_newest_home_rows(round, result);
    if (has_result) reads.clear();
  }
  for (auto& [part_index, request, reply] : reads) {
    request.set_site(round.parts[part_index].site);
    request.set_part(kv::encode_part(round.parts[part_index]));
    request.set_collected_sites(collected_sites_);
    request.set_may_continue(!round.commit);
  }
  if (!reads.empty()) {
    std::optional<Error> outdated = co_await read_at_sites(reads);
    if (outdated) co_return outdated;
  }
  // Until the timestamp is fixed, each site confirms its leadership.
  const auto has_same_catalog = [&](const PartRead& read) {
    return has_catalog_of(*read.reply, round);
  };
  if (!is_fixed_ && !reads.empty() && std::ranges::all_of(reads, has_same_catalog))
    result.set_catalog_status(proto::CATALOG_CONFIRMED);
  if (std::exchange(has_result_, true)) result.set_catalog_status(proto::CATALOG_SAME_SNAPSHOT);
  fix_timestamp(!round.commit);
  for (const PartRead& read : reads) {
    CHECK(parse_message(read.reply->result(), *result.mutable_parts(read.part_index)));
  }
  co_return std::nullopt;
}

// Every write that was acknowledged before the position was requested has its commit record, or its
// prepare, in a view that has reached it. The timestamp includes all of those commits, and the read
// gives up if it meets a prepare. No later record can commit at or below the view's last commit,
// because the leader's clock had passed that before it logged it.
Task<bool> SnapshotReader::read_newest_home_rows(const kv::Round& round,
                                                 proto::RoundResult& result) {
  const TimePoint deadline = router_.environment.get_time() + Router::max_local_wait;
  const LocalCopies::Position position = co_await router_.confirm_position();
  if (!position) co_return false;
  auto view = router_.mirrors.get_view(router_.home_site);
  while (!view || view->versions->get_log_index() < position->log_index()) {
    if (!view || router_.environment.get_time() >= deadline) co_return false;
    co_await router_.wait_for_view(router_.home_site, view, false, deadline);
    view = router_.mirrors.get_view(router_.home_site);
  }
  const mvcc::VersionView& versions = *view->versions;
  const LogicalTime closed_timestamp =
      std::max<LogicalTime>(position->closed_timestamp(), versions.get_closed_timestamp());
  // A history that starts at a checkpoint has its clock bound in place of the last commit's
  // timestamp. The leader's clock may not have reached that bound.
  if (versions.get_oldest_timestamp() > closed_timestamp) co_return false;
  LogicalTime timestamp = std::max(closed_timestamp, versions.get_max_timestamp());
  // Later commits are concurrent with the read, and may belong to a later catalog.
  const bool has_same_catalog =
      round.catalog_version.has_value() && has_catalog_of(*position, round);
  if (has_same_catalog) timestamp = std::min<LogicalTime>(timestamp, position->catalog_timestamp());
  const mvcc::ReadPoint point{timestamp,
                              position->vote_times(static_cast<int>(router_.home_site) - 1)};
  const auto read = std::make_shared<LocalRead>(versions.create_snapshot(point, router_.executor));
  if (!read->snapshot) co_return false;
  view.reset();
  read->settles_large_result = !round.commit;
  const absl::Cleanup cancel_run = [&read] { read->is_canceled = true; };
  if (const auto finished = start_local_read(read, round.parts[0], router_)) co_await *finished;
  if (!read->has_result()) co_return false;
  *result.mutable_parts(0) = std::move(read->run.result);
  if (has_same_catalog) result.set_catalog_status(proto::CATALOG_CONFIRMED);
  timestamp_ = timestamp;
  get_observed_clock(router_.home_site) =
      read->run.is_settled ? std::min(point.observed_clock, timestamp) : point.observed_clock;
  co_return true;
}

// Mirrors serve only stale reads, so that a report uses the processors of all sites.
std::shared_ptr<LocalRead> SnapshotReader::create_local_read(SiteId site) {
  const bool is_home = site == router_.home_site;
  const std::optional<LogicalTime> observed_clock = get_observed_clock(site);
  if (!observed_clock || (!is_home && !is_stale_)) return nullptr;
  const auto view = router_.mirrors.get_view(site);
  if (!view || get_closed_timestamp(site, *view->versions) < std::max(timestamp_, *observed_clock))
    return nullptr;
  auto read = std::make_shared<LocalRead>(
      view->versions->create_snapshot({timestamp_, *observed_clock, collected_sites_},
                                      router_.executor),
      is_home ? nullptr : view->status.ready_key_spaces);
  if (!read->snapshot) return nullptr;
  read->run.needs_worker = is_read_long_;
  return read;
}

bool SnapshotReader::try_stale_round(const kv::Round& round, proto::RoundResult& result) {
  max_staleness_ = Duration(round.get_read_options().max_staleness_us);
  is_chosen_locally_ = true;
  if (!choose_local_stale_timestamp(round)) return false;
  fix_stale_timestamp(round);
  const std::shared_ptr<LocalRead> read = create_local_read(round.parts[0].site);
  if (!read) return false;
  read->run_part(round.parts[0], router_.executor, true);
  is_read_long_ = read->run.needs_worker;
  if (!read->has_result() || read->run.result.has_error()) return false;
  result.Clear();
  *result.add_parts() = std::move(read->run.result);
  if (precedes_catalog_change_) result.set_catalog_status(proto::CATALOG_SPECULATED);
  has_result_ = true;
  return true;
}

// Removes the reads that it answers.
Task<> SnapshotReader::read_local_copies(const kv::Round& round, proto::RoundResult& result,
                                         std::vector<PartRead>& reads) {
  absl::InlinedVector<std::pair<int, std::shared_ptr<LocalRead>>, 1> local_reads;
  std::vector<std::unique_ptr<Future<bool>>> worker_runs;
  const absl::Cleanup cancel_runs = [&local_reads] {
    for (const auto& [part_index, read] : local_reads) read->is_canceled = true;
  };
  for (const PartRead& part_read : reads) {
    const kv::Part& part = round.parts[part_read.part_index];
    const std::shared_ptr<LocalRead> read = create_local_read(part.site);
    if (!read) continue;
    local_reads.emplace_back(part_read.part_index, read);
    if (auto finished = start_local_read(read, part, router_))
      worker_runs.push_back(std::move(finished));
  }
  for (const auto& finished : worker_runs) co_await *finished;
  for (const auto& [part_index, read] : local_reads) {
    if (!read->has_result()) continue;
    *result.mutable_parts(part_index) = std::move(read->run.result);
    reads.erase(std::ranges::find(reads, part_index, &PartRead::part_index));
  }
}

Task<std::optional<Error>> SnapshotReader::read_at_sites(std::vector<PartRead>& reads) {
  while (true) {
    std::vector<Request> requests;
    for (const PartRead& read : reads) {
      if (read.reply) continue;
      Request& request = requests.emplace_back(read.request);
      const std::optional<LogicalTime> observed_clock = get_observed_clock(request.site());
      request.set_timestamp(timestamp_);
      request.set_needs_clock(!observed_clock);
      request.set_observed_clock(observed_clock.value_or(0));
      if (!is_fixed_) request.set_advance(reads.size() == 1 ? Request::REPEAT : Request::REPORT);
    }
    if (requests.empty()) co_return std::nullopt;

    Replies replies = co_await send_reads(std::move(requests));
    if (const Reply& first = replies.front(); first.has_error()) {
      if (first.state() != Reply::UNAVAILABLE) throw kv::decode_error(first.error());
      co_return kv::decode_error(first.error());
    }
    auto next_reply = replies.begin();
    for (PartRead& read : reads) {
      if (!read.reply) read.reply = std::move(*next_reply++);
      timestamp_ = std::max<LogicalTime>(timestamp_, read.reply->timestamp());
    }
    // The sites that read below the largest timestamp must read again.
    for (PartRead& read : reads) {
      get_observed_clock(read.request.site()) = read.reply->observed_clock();
      if (read.reply->state() != Reply::FINISHED || read.reply->timestamp() != timestamp_) {
        read.reply.reset();
      }
    }
  }
}

}  // namespace interlock::txn

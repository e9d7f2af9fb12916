#include "txn/speculation/speculator.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "kv/text_table.h"

namespace interlock::txn {
namespace {

using Refusal = SpeculationRefusal;

// A snapshot that is shared builds its indexes once.
constexpr Duration snapshot_interval = 15ms;
constexpr Duration snapshot_retry_interval = 1ms;
// While a mirror is busy, new transactions use the last snapshot, up to this age.
constexpr Duration max_initial_snapshot_age = 50ms;
// A transaction's later statements take locks, which also bounds the memory of RecentWrites.
constexpr Duration max_snapshot_age = 1s;
constexpr Duration recording_duration = 60s;
// These bound the work on the replica thread, and keep the validating request a small one.
constexpr kv::Work max_work_per_round = std::chrono::milliseconds(1);
constexpr std::size_t max_bytes_per_site = std::size_t{64} << 10;

Speculation::Site& get_site(Speculation& speculation, SiteId site) {
  auto* const found = std::ranges::find(speculation.sites, site, &Speculation::Site::site);
  return found != speculation.sites.end() ? *found
                                          : speculation.sites.emplace_back(Speculation::Site{site});
}

}  // namespace

Speculator::Speculator(LeaderContext& context, const mvcc::VersionStore& versions,
                       kv::OperationExecutor& executor, LogicalTime term_timestamp)
    : context_(context), versions_(versions), executor_(executor) {
  for (SiteId site = 0; site <= context.get_site_count(); ++site) {
    recent_writes_.emplace_back(term_timestamp);
  }
}

bool Speculator::run_round(const proto::RoundRequest& round, bool is_retry,
                           std::unique_ptr<Speculation>& speculation, EncodedResults& results) {
  const bool is_first_round = speculation == nullptr;
  if (is_first_round) {
    std::shared_ptr<const ClusterSnapshot> snapshot = get_current_snapshot();
    if (!snapshot) return false;
    recording_end_time_ = context_.now + recording_duration;
    speculation = std::make_unique<Speculation>(std::move(snapshot));
  }
  if (const std::optional<Refusal> refusal = run_parts(round, is_retry, *speculation, results)) {
    ++statistics_.refusal_counts.at(static_cast<std::size_t>(*refusal));
    results.Clear();
    if (is_first_round) speculation.reset();
    return false;
  }
  for (int index = 0; index < round.parts_size(); ++index) {
    const proto::EncodedPart& part = round.parts(index);
    Speculation::Site& site = get_site(*speculation, part.site());
    site.operations.part += part.part();
    site.operations.results += results[index];
    site.lock_count += part.lock_count();
    site.signatures.insert(site.signatures.end(), part_signatures_[index].begin(),
                           part_signatures_[index].end());
  }
  if (is_first_round) ++statistics_.transaction_count;
  ++statistics_.round_count;
  return true;
}

std::optional<Refusal> Speculator::run_parts(const proto::RoundRequest& round, bool is_retry,
                                             Speculation& speculation, EncodedResults& results) {
  budget_ = max_work_per_round;
  part_signatures_.clear();
  for (const proto::EncodedPart& part : round.parts()) {
    if (auto refusal = run_part(part, is_retry, *speculation.snapshot,
                                get_site(speculation, part.site()), *results.Add())) {
      return refusal;
    }
  }
  return std::nullopt;
}

std::optional<Refusal> Speculator::run_part(const proto::EncodedPart& encoded, bool is_retry,
                                            const ClusterSnapshot& snapshot,
                                            Speculation::Site& site, std::string& encoded_result) {
  if (site.site >= snapshot.sites.size() || !snapshot.sites[site.site].snapshot ||
      !context_.is_reachable(site.site) ||
      !recent_writes_[site.site].is_complete_above(snapshot.timestamp)) {
    return Refusal::unavailable;
  }
  const auto exceeds_limit = [&] {
    return site.operations.part.size() + site.operations.results.size() + encoded.part().size() +
               encoded_result.size() >
           max_bytes_per_site;
  };
  if (exceeds_limit() || !is_plain_part(encoded.part()) || !parse_message(encoded.part(), part_)) {
    return Refusal::large;
  }
  const ClusterSnapshot::Site& rows = snapshot.sites[site.site];
  const SpeculationSource source{*rows.snapshot, *rows.key_spaces, recent_writes_[site.site],
                                 rows.version_rows};
  std::vector<OperationSignature>& signatures = part_signatures_.emplace_back();
  proto::PartResult part_result;
  for (const proto::Operation& operation : part_.operations()) {
    // Without a version check it is no statement on a table.
    if (operation.version_checks().empty()) return Refusal::unavailable;
    if (losses_.is_losing(signatures.emplace_back(site.site, operation), context_.now)) {
      return Refusal::losing;
    }
    proto::OperationResult& result = *part_result.add_results();
    if (auto refusal =
            run_speculatively(operation, source, executor_, site.writes, budget_, result)) {
      return refusal;
    }
    // A row count rarely changes, but rows could fail the validation again and again.
    if (is_retry && !result.data().empty()) return Refusal::retry;
  }
  encoded_result = serialize_message(part_result);
  return exceeds_limit() ? std::optional(Refusal::large) : std::nullopt;
}

std::shared_ptr<const ClusterSnapshot> Speculator::get_current_snapshot() {
  if (context_.mirrors == nullptr) return nullptr;
  const auto has_recent_snapshot = [this] {
    return !snapshots_.empty() &&
           context_.now - snapshots_.back()->creation_time <= max_initial_snapshot_age;
  };
  if (context_.now >= next_snapshot_time_) {
    auto snapshot = std::make_shared<ClusterSnapshot>();
    const bool is_complete = fill_snapshot(*snapshot);
    next_snapshot_time_ =
        context_.now + (is_complete ? snapshot_interval : snapshot_retry_interval);
    const bool is_usable = !snapshot->sites.empty();
    if (is_usable && (is_complete || !has_recent_snapshot())) {
      snapshots_.push_back(std::move(snapshot));
    }
  }
  return has_recent_snapshot() ? snapshots_.back() : nullptr;
}

bool Speculator::fill_snapshot(ClusterSnapshot& snapshot) {
  std::vector<SiteId> current_sites;
  std::shared_ptr<const kv::KeySpaceSet> mirrored_key_spaces;
  // Every site has closed the timestamp, so no transaction can still get one at or below it.
  LogicalTime timestamp = context_.log.get_clock_bound();
  for (SiteId site = 1; context_.is_valid_site(site); ++site) {
    mirror::MirrorStatus status = context_.mirrors->get_status(site);
    if (!status.is_ready() || status.is_lagging(context_.now)) continue;
    current_sites.push_back(site);
    timestamp = std::min(timestamp, status.closed_timestamp);
    mirrored_key_spaces = std::move(status.ready_key_spaces);
  }
  if (current_sites.empty()) return true;
  context_.clock.move_past(timestamp, context_.now);
  snapshot.timestamp = timestamp;
  snapshot.creation_time = context_.now;
  snapshot.sites.resize(context_.get_site_count() + 1);

  // Every undecided prepare and every later commit is a conflict. Those with a vote above the
  // timestamp cannot make a result untrue, but they would fail its validation.
  const mvcc::ReadPoint point{timestamp, UINT64_MAX};
  bool is_complete = !context_.log.has_unapplied_commit(timestamp);
  if (is_complete) {
    snapshot.sites[context_.site] = {versions_.create_snapshot(point, executor_),
                                     std::move(mirrored_key_spaces)};
  }
  for (const SiteId site : current_sites) {
    const auto view = context_.mirrors->get_view(site);
    const bool is_closed = view && view->status.closed_timestamp >= timestamp;
    is_complete = is_complete && is_closed;
    if (!is_closed) continue;
    snapshot.sites[site] = {view->versions->create_snapshot(point, executor_),
                            view->status.ready_key_spaces};
  }
  return is_complete;
}

void Speculator::record_validation(const Speculation& speculation, SiteId site,
                                   std::optional<std::size_t> failed_index) {
  const auto* const validated =
      std::ranges::find(speculation.sites, site, &Speculation::Site::site);
  if (validated == speculation.sites.end()) return;
  if (failed_index) ++statistics_.failure_count;
  for (std::size_t index = 0; index < validated->signatures.size(); ++index) {
    if (index == failed_index) {
      return losses_.record_failure(validated->signatures[index], context_.now);
    }
    losses_.record_success(validated->signatures[index]);
  }
}

proto::TextTable Speculator::get_statistics_rows() const {
  const auto get_count = [this](Refusal refusal) {
    return statistics_.refusal_counts.at(static_cast<std::size_t>(refusal));
  };
  proto::TextTable table;
  kv::add_text_row(table, context_.site, statistics_.transaction_count, statistics_.round_count,
                   statistics_.failure_count, get_count(Refusal::unavailable),
                   get_count(Refusal::pending_change), get_count(Refusal::negative),
                   get_count(Refusal::large), get_count(Refusal::retry),
                   get_count(Refusal::losing));
  return table;
}

void Speculator::sweep_timeouts() {
  losses_.remove_expired_entries(context_.now);
  while (!snapshots_.empty()) {
    const Duration age = context_.now - snapshots_.front()->creation_time;
    const bool is_used = snapshots_.front().use_count() > 1;
    if (age <= (is_used ? max_snapshot_age : max_initial_snapshot_age)) break;
    snapshots_.front()->sites.clear();
    snapshots_.pop_front();
  }
  // A snapshot that is older than expected finds RecentWrites incomplete.
  const LogicalTime clock = context_.read_clock();
  const LogicalTime oldest_timestamp =
      snapshots_.empty()
          ? LogicalTime(clock - std::min<LogicalTime>(clock, max_snapshot_age.count()))
          : snapshots_.front()->timestamp;
  for (RecentWrites& writes : recent_writes_) writes.remove_commits(oldest_timestamp);
}

}  // namespace interlock::txn

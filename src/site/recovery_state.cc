#include "site/recovery_state.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "base/error.h"

namespace interlock::site {
namespace {

// They give their timestamps to a participant that has lost decisions which it had acknowledged.
constexpr std::ptrdiff_t own_commit_count = 4096;

}  // namespace

void append_stamp(proto::CommitStamps& stamps, const kv::CommitStamp& stamp) {
  stamps.add_transaction_ids(to_integer(stamp.id));
  stamps.add_timestamps(stamp.timestamp);
}

std::vector<kv::CommitStamp> decode_stamps(const proto::CommitStamps& stamps) {
  if (stamps.transaction_ids_size() != stamps.timestamps_size()) {
    throw_error(error_code::data_corrupted, "a list of commits has {} ids and {} timestamps",
                stamps.transaction_ids_size(), stamps.timestamps_size());
  }
  std::vector<kv::CommitStamp> result;
  result.reserve(stamps.timestamps_size());
  for (int index = 0; index < stamps.timestamps_size(); ++index)
    result.push_back({stamps.timestamps(index), TransactionId{stamps.transaction_ids(index)}});
  return result;
}

std::vector<proto::RecoveryPoint> list_recovery_points(const proto::RecoveryPoint& point) {
  std::vector<proto::RecoveryPoint> points(point.earlier_points().begin(),
                                           point.earlier_points().end());
  // The last resolution also adopts what the interrupted ones would have.
  for (proto::RecoveryPoint& earlier : points)
    earlier.mutable_adopted_ids()->MergeFrom(point.adopted_ids());
  points.emplace_back(point).clear_earlier_points();
  return points;
}

proto::RecoveryPoint make_next_point(const proto::RecoveryPoint& previous, Term recovery_term) {
  proto::RecoveryPoint point;
  point.set_recovery_term(recovery_term);
  if (previous.last_index() == 0 || previous.is_finished()) return point;
  for (proto::RecoveryPoint& earlier : list_recovery_points(previous))
    *point.add_earlier_points() = std::move(earlier);
  return point;
}

void merge_notices(Notices& notices, const Notices& added) {
  for (const proto::RecoveryNotice& notice : added) {
    const auto is_same = [&](const proto::RecoveryNotice& known) {
      return known.site() == notice.site() && known.recovery_term() == notice.recovery_term();
    };
    if (std::ranges::none_of(notices, is_same)) (*notices.Add() = notice).set_is_inherited(true);
  }
}

LogIndex find_surviving_index(const Notices& notices, SiteId site, Term term) {
  LogIndex index = UINT64_MAX;
  for (const proto::RecoveryNotice& notice : notices) {
    if (notice.site() == site && notice.recovery_term() > term && notice.last_index() != 0)
      index = std::min<LogIndex>(index, notice.last_index());
  }
  return index;
}

void RecoveryState::add_own_commit(const kv::CommitStamp& stamp) {
  std::vector<kv::CommitStamp>& commits = retained_commits_[get_home_site(stamp.id)];
  if (std::ssize(commits) >= 2 * own_commit_count)
    commits.erase(commits.begin(), commits.end() - own_commit_count);
  commits.push_back(stamp);
}

void RecoveryState::apply_record(const proto::RecoveryRecord& record) {
  if (record.has_point()) point_ = record.point();
  if (record.has_notice()) *notices_.Add() = record.notice();
  if (record.has_resolution()) {
    point_.set_is_resolved(true);
    *point_.mutable_adopted_ids() = record.resolution().adopted_commits().transaction_ids();
  }
  if (record.is_finished()) point_.set_is_finished(true);
  if (record.have_leases_expired()) point_.set_have_leases_expired(true);
  if (record.has_settlement()) apply_settlement(record.settlement());
}

void RecoveryState::apply_settlement(const proto::Settlement& settlement) {
  std::vector<kv::CommitStamp>& commits = retained_commits_[settlement.home_site()];
  const absl::flat_hash_set<std::uint64_t> pending_ids(settlement.pending_ids().begin(),
                                                       settlement.pending_ids().end());
  const auto end =
      commits.end() - std::min<std::ptrdiff_t>(std::ssize(commits), settlement.retained_count());
  commits.erase(std::remove_if(commits.begin(), end,
                               [&](const kv::CommitStamp& stamp) {
                                 return stamp.timestamp <= settlement.timestamp() &&
                                        !pending_ids.contains(to_integer(stamp.id));
                               }),
                end);
}

Term RecoveryState::get_noticed_term(SiteId site) const {
  Term term;
  for (const proto::RecoveryNotice& notice : notices_) {
    if (notice.site() == site && !notice.is_inherited())
      term = std::max<Term>(term, notice.recovery_term());
  }
  return term;
}

std::span<const kv::CommitStamp> RecoveryState::get_retained_commits(SiteId home_site) const {
  const auto found = retained_commits_.find(home_site);
  if (found == retained_commits_.end()) return {};
  return found->second;
}

LogicalTime RecoveryState::get_max_timestamp(SiteId home_site) const {
  const std::span<const kv::CommitStamp> commits = get_retained_commits(home_site);
  return commits.empty() ? LogicalTime() : std::ranges::max(commits).timestamp;
}

proto::RecoveryState RecoveryState::save_state() const {
  proto::RecoveryState state;
  *state.mutable_point() = point_;
  *state.mutable_notices() = notices_;
  for (const auto& [site, commits] : retained_commits_) {
    for (const kv::CommitStamp& stamp : commits)
      append_stamp(*state.mutable_retained_commits(), stamp);
  }
  return state;
}

void RecoveryState::restore_state(const proto::RecoveryState& state) {
  *this = {};
  point_ = state.point();
  notices_ = state.notices();
  for (const kv::CommitStamp& stamp : decode_stamps(state.retained_commits())) add_decision(stamp);
}

}  // namespace interlock::site

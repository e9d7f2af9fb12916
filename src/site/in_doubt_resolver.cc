#include "site/in_doubt_resolver.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "kv/lost_site_fence.h"

namespace interlock::site {
namespace {

constexpr Duration settlement_interval = 1s;

}  // namespace

void InDoubtResolver::append_record(proto::RecoveryRecord record,
                                    std::function<void()> on_applied) {
  proto::Record envelope;
  *envelope.mutable_recovery() = std::move(record);
  resources_.log.append_record(std::move(envelope), std::move(on_applied));
}

void InDoubtResolver::set_sites(SiteSet sites, SiteSet removed_sites) {
  other_sites_ = (sites - SiteSet{context_.site}).get_mask();
  removed_sites_ = removed_sites;
  if (unanswered_sites_ == 0) return;
  unanswered_sites_ &= other_sites_;
  if (unanswered_sites_ == 0) propose_resolution();
}

bool InDoubtResolver::is_orphaned(TransactionId id) const {
  const SiteId site = get_home_site(id);
  return removed_sites_.contains(site) ||
         kv::get_fenced_lost_sites(resources_.state.get_lineage()).contains(site);
}

std::vector<TransactionId> InDoubtResolver::list_orphaned_ids(SiteSet fenced_sites) const {
  const SiteSet sites = removed_sites_ | fenced_sites;
  std::vector<TransactionId> ids = resources_.state.list_prepared_ids();
  std::erase_if(ids, [&](TransactionId id) { return !sites.contains(get_home_site(id)); });
  return ids;
}

proto::CommitStamps InDoubtResolver::list_orphaned_commits(SiteSet fenced_sites) const {
  proto::CommitStamps commits;
  for (const SiteId site : removed_sites_ | fenced_sites) {
    for (const kv::CommitStamp& stamp : resources_.state.get_recovery().get_retained_commits(site))
      append_stamp(commits, stamp);
  }
  return commits;
}

void InDoubtResolver::decide_orphaned_transactions(SiteSet fenced_sites,
                                                   const std::vector<kv::CommitStamp>& commits) {
  for (const TransactionId id : list_orphaned_ids(fenced_sites)) {
    const auto commit = std::ranges::find(commits, id, &kv::CommitStamp::id);
    proto::Decision decision;
    decision.set_transaction_id(to_integer(id));
    decision.set_outcome(commit != commits.end() ? proto::OUTCOME_COMMIT : proto::OUTCOME_ABORT);
    if (commit != commits.end()) decision.set_timestamp(commit->timestamp);
    resources_.participant.receive_decision(decision);
  }
}

void InDoubtResolver::start_term(Term recovery_term, const raft::Log& raft_log) {
  const RecoveryState& logged = resources_.state.get_recovery();
  for (const SiteId site : SiteSet::from_mask(other_sites_))
    resources_.participant.set_recovery_term(site, logged.get_noticed_term(site));
  recovery_term_ = std::max<Term>(recovery_term, logged.get_point().recovery_term());
  has_point_ = logged.get_point().recovery_term() == recovery_term_;
  is_resolved_ = has_point_ ? recovery_term_ == 0 || logged.get_point().is_resolved()
                            : !context_.is_version_active(ClusterVersion::v5);
  is_finished_ = recovery_term_ == 0 || (has_point_ && logged.get_point().is_finished());
  resources_.log.set_recovery(recovery_term_, is_resolved_);
  for (const kv::CommitStamp& stamp : decode_stamps(logged.get_point().known_commits())) {
    if (resources_.state.find_prepared_writes(stamp.id) == nullptr) continue;
    proto::Decision decision;
    decision.set_transaction_id(to_integer(stamp.id));
    decision.set_outcome(proto::OUTCOME_COMMIT);
    decision.set_timestamp(stamp.timestamp);
    resources_.participant.receive_decision(decision);
  }
  context_.may_have_lost_leases =
      has_point_ ? recovery_term_ != 0 && !logged.get_point().have_leases_expired() : !is_resolved_;
  if (is_resolved_) return;
  proto::RecoveryRecord record;
  *record.mutable_point() = has_point_ ? logged.get_point() : find_recovery_point(raft_log);
  surviving_index_ = list_recovery_points(record.point()).front().last_index();
  if (!std::exchange(has_point_, true)) append_record(std::move(record));
  unanswered_sites_ = other_sites_;
  if (unanswered_sites_ == 0) propose_resolution();
}

// The point is in the first entry after the loss that has a record, so the state is still that of
// the surviving log.
proto::RecoveryPoint InDoubtResolver::find_recovery_point(const raft::Log& raft_log) const {
  // An interrupted forced recovery may have left Raft's own entries, and no term start.
  const auto& starts = resources_.state.get_lineage().term_starts();
  const Term last_term = starts.empty() ? recovery_term_ - 1 : Term(starts.rbegin()->term());
  LogIndex index = raft_log.get_last_index();
  while (index > raft_log.get_base_index() && raft_log.get_term(index) > last_term) --index;
  proto::RecoveryPoint point =
      make_next_point(resources_.state.get_recovery().get_point(), recovery_term_);
  point.set_last_term(raft_log.get_term(index));
  point.set_last_index(index);
  point.set_last_commit_timestamp(resources_.state.get_recovery().get_max_timestamp(context_.site));
  for (const TransactionId id : resources_.state.list_prepared_ids())
    point.add_prepared_ids(to_integer(id));
  for (const auto& [id, commit] : resources_.state.get_unacknowledged_commits())
    point.add_unacknowledged_ids(to_integer(id));
  return point;
}

void InDoubtResolver::stamp_message(proto::SiteMessage& message) const {
  if (is_resolved_) return;
  message.set_unresolved_term(recovery_term_);
  message.set_surviving_index(surviving_index_);
}

void InDoubtResolver::receive_message(SiteId source, const proto::SiteMessage& message) {
  if (message.unresolved_term() != 0) receive_notice(source, message);
  if (!message.has_recovery()) return;
  const proto::RecoveryMessage& body = message.recovery();
  if (body.requests_commits() && message.unresolved_term() != 0) {
    // The barrier follows the notice and every decision that this leader has accepted.
    context_.log.append_barrier(
        [this, source, term = message.unresolved_term()] { send_commits(source, term); });
  }
  if (body.answered_term() == recovery_term_) receive_commits(source, body.commits());
  if (body.has_settlement()) receive_settlement(source, body.settlement());
}

void InDoubtResolver::receive_notice(SiteId source, const proto::SiteMessage& message) {
  const Term recovery_term = message.unresolved_term();
  if (!resources_.participant.set_recovery_term(source, recovery_term)) return;
  // It aborts the transactions with a vote from an earlier term, which may be lost. So no commit
  // record after the notice lacks its prepare.
  resources_.coordinator.sweep_timeouts();
  proto::RecoveryRecord record;
  record.mutable_notice()->set_site(source);
  record.mutable_notice()->set_recovery_term(recovery_term);
  record.mutable_notice()->set_last_index(message.surviving_index());
  append_record(std::move(record));
}

void InDoubtResolver::send_commits(SiteId destination, Term recovery_term) {
  proto::RecoveryMessage& answer = *context_.outbox.get_message(destination).mutable_recovery();
  answer.set_answered_term(recovery_term);
  answer.clear_commits();
  for (const kv::CommitStamp& stamp :
       resources_.state.get_recovery().get_retained_commits(destination)) {
    if (get_home_term(stamp.id) < recovery_term) append_stamp(*answer.mutable_commits(), stamp);
  }
}

void InDoubtResolver::receive_commits(SiteId source, const proto::CommitStamps& commits) {
  if ((unanswered_sites_ & txn::get_site_bit(source)) == 0) return;
  unanswered_sites_ &= ~txn::get_site_bit(source);
  for (const kv::CommitStamp& stamp : decode_stamps(commits)) {
    if (resources_.state.get_logged_status(stamp.id) == proto::TRANSACTION_COMMITTED) continue;
    LogicalTime& timestamp = adopted_commits_[stamp.id];
    timestamp = std::max(timestamp, stamp.timestamp);
  }
  if (unanswered_sites_ == 0) propose_resolution();
}

void InDoubtResolver::propose_resolution() {
  proto::RecoveryRecord record;
  proto::Resolution& resolution = *record.mutable_resolution();
  resolution.set_other_sites(other_sites_);
  for (const auto& [id, timestamp] : adopted_commits_)
    append_stamp(*resolution.mutable_adopted_commits(), {timestamp, id});
  append_record(std::move(record), [this] {
    is_resolved_ = true;
    resources_.log.set_recovery(recovery_term_, is_resolved_);
    for (const auto& [id, timestamp] : std::exchange(adopted_commits_, {}))
      resources_.delivery.deliver_commit(id, other_sites_, timestamp);
  });
}

void InDoubtResolver::sweep_timeouts() {
  if (!context_.is_version_active(ClusterVersion::v5)) return;
  if (!std::exchange(has_point_, true)) {
    // An earlier cluster version has aborted the transactions of that recovery.
    proto::RecoveryRecord record;
    record.mutable_point()->set_recovery_term(recovery_term_);
    record.mutable_point()->set_is_resolved(true);
    record.mutable_point()->set_have_leases_expired(true);
    append_record(std::move(record));
  }
  if (is_resolved_ && !is_finished_ && !context_.is_recovering()) {
    is_finished_ = true;
    proto::RecoveryRecord record;
    record.set_is_finished(true);
    append_record(std::move(record));
  }
  if (context_.may_have_lost_leases &&
      context_.now > context_.term_start_time + kv::max_lease_duration) {
    context_.may_have_lost_leases = false;
    proto::RecoveryRecord record;
    record.set_have_leases_expired(true);
    append_record(std::move(record));
  }
  if (context_.now < next_send_time_) return;
  next_send_time_ = context_.now + (is_resolved_ ? settlement_interval : txn::probe_interval);
  // Until the resolution, a commit that this site does not deliver may be one that it has lost.
  if (is_resolved_) return send_settlements();
  // A transaction in doubt can block the removal of such a site, which never answers.
  for (const SiteId site : kv::get_fenced_lost_sites(resources_.state.get_lineage()))
    receive_commits(site, {});
  for (txn::SiteMask sites = unanswered_sites_; sites != 0; sites &= sites - 1) {
    proto::SiteMessage& message = context_.outbox.get_message(std::countr_zero(sites));
    message.mutable_recovery()->set_requests_commits(true);
  }
}

void InDoubtResolver::send_settlements() {
  const LogicalTime timestamp = resources_.delivery.get_max_timestamp();
  if (std::exchange(settled_timestamp_, timestamp) == timestamp) return;
  proto::Settlement settlement;
  settlement.set_timestamp(timestamp);
  for (const TransactionId id : resources_.delivery.get_pending_ids())
    settlement.add_pending_ids(to_integer(id));
  for (const SiteId site : context_.get_sites()) {
    if (site != context_.site)
      *context_.outbox.get_message(site).mutable_recovery()->mutable_settlement() = settlement;
  }
}

void InDoubtResolver::receive_settlement(SiteId source, const proto::Settlement& settlement) {
  const std::size_t retained_count = resources_.retained_decision_count;
  if (resources_.state.get_recovery().get_retained_commits(source).size() <= 2 * retained_count)
    return;
  proto::RecoveryRecord record;
  *record.mutable_settlement() = settlement;
  record.mutable_settlement()->set_home_site(source);
  record.mutable_settlement()->set_retained_count(retained_count);
  append_record(std::move(record));
}

}  // namespace interlock::site

#include "site/leader_log.h"

#include "base/check.h"
#include "base/serialization.h"

namespace interlock::site {
namespace {

// A large record gets an entry of its own, so that its sorted rows reach the store as one batch.
constexpr std::size_t max_entry_bytes = std::size_t{256} << 10;

std::size_t estimate_size(const proto::Record& record) {
  return record.prepare().writes().size() + record.prepare().locks().size() +
         record.decision().counter_writes().size() + record.commit().writes().size() +
         txn::estimate_size(record.commit().results());
}

bool is_cross_site(const proto::Record& record) {
  return record.has_prepare() || record.has_decision() || record.commit().prepared_sites() != 0 ||
         record.has_standby();
}

bool is_transaction_step(const proto::Record& record) {
  return record.has_prepare() || record.has_decision() || record.has_commit() ||
         record.has_recovery() || record.standby().has_intent();
}

}  // namespace

void LeaderLog::append_record(proto::Record record, std::function<void()> on_applied) {
  CHECK(stream_role_ != StreamRole::unverified || !is_transaction_step(record));
  const std::size_t byte_count = estimate_size(record);
  // The decision of a home part and its commit record must survive a failover together.
  const bool follows_decision =
      record.has_commit() && !entry_.records().empty() &&
      entry_.records().rbegin()->decision().transaction_id() == record.commit().transaction_id();
  if (entry_summary_.byte_count + byte_count > max_entry_bytes && !follows_decision)
    propose_records();
  entry_summary_.byte_count += byte_count;
  (is_cross_site(record) ? entry_summary_.has_cross_site_record
                         : entry_summary_.has_urgent_record) = true;
  if (!record.standby().has_witness()) entry_summary_.has_own_record = true;
  if (record.has_prepare() || record.has_decision() || record.has_commit() ||
      record.has_barrier() || record.has_recovery())
    entry_summary_.has_transaction_record = true;
  const LogIndex intent_index = record.commit().intent_index();
  entry_summary_.intent_index = std::max(entry_summary_.intent_index, intent_index);
  proposed_intent_index_ = std::max(proposed_intent_index_, intent_index);
  unapplied_bytes_ += byte_count;
  if (!record.commit().writes().empty()) {
    unapplied_commits_.emplace_back(get_next_record_number(), record.commit().timestamp());
  } else if (record.prepare().blocks_reads()) {
    unapplied_commits_.emplace_back(get_next_record_number(), record.prepare().vote_time());
  }
  *entry_.add_records() = std::move(record);
  apply_callbacks_.push_back(std::move(on_applied));
}

void LeaderLog::append_witness_record(proto::Record record, std::string entries,
                                      std::function<void()> on_applied) {
  append_record(std::move(record), std::move(on_applied));
  entry_summary_.byte_count += entries.size();
  unapplied_bytes_ += entries.size();
  entry_.add_witnessed_entries(std::move(entries));
}

void LeaderLog::append_witnessed_record(proto::Record record, std::function<void()> on_witnessed) {
  if (!needs_witness()) return append_record(std::move(record), std::move(on_witnessed));
  append_record(std::move(record), [this, on_witnessed = std::move(on_witnessed)]() mutable {
    run_when_witnessed(std::move(on_witnessed));
  });
}

// An unverified leader is never witnessed.
void LeaderLog::run_when_witnessed(std::function<void()> on_witnessed) {
  if (streamer_ != nullptr) return streamer_->wait_for_witness(std::move(on_witnessed));
  if (!needs_witness()) on_witnessed();
}

LogIndex LeaderLog::get_final_index() const {
  if (streamer_ != nullptr) return streamer_->get_witnessed_index();
  return needs_witness() ? 0 : UINT64_MAX;
}

void LeaderLog::run_when_final(LogIndex index, std::function<void()> on_final) {
  if (index <= get_final_index()) return on_final();
  if (streamer_ != nullptr) streamer_->wait_for_index(index, std::move(on_final));
}

void LeaderLog::confirm_provisional_commits() {
  if (confirmed_index_ >= std::min(proposed_intent_index_, get_final_index())) return;
  confirmed_index_ = get_final_index();
  proto::Record record;
  record.mutable_standby()->set_witnessed_index(confirmed_index_);
  append_record(std::move(record), nullptr);
}

void LeaderLog::run_with_region_lease(std::function<void()> on_lease) {
  if (has_region_lease() && lease_waiters_.empty()) return on_lease();
  if (streamer_ != nullptr) lease_waiters_.push_back(std::move(on_lease));
}

void LeaderLog::run_lease_waiters() {
  if (lease_waiters_.empty() || !has_region_lease()) return;
  for (const std::function<void()>& on_lease : std::exchange(lease_waiters_, {})) on_lease();
}

txn::LogicalTime LeaderLog::get_clock_bound() const {
  if (streamer_ != nullptr) return streamer_->get_clock_bound();
  return needs_witness() ? LogicalTime() : state_.get_clock_bound();
}

bool LeaderLog::has_unapplied_transaction_records() const {
  return entry_summary_.has_transaction_record ||
         std::ranges::any_of(unapplied_entries_, &EntrySummary::has_transaction_record);
}

LogicalTime LeaderLog::get_recent_clock_bound() const {
  return has_region_lease() ? state_.get_clock_bound() : get_clock_bound();
}

void LeaderLog::confirm_leadership(std::function<void()> on_confirmed) {
  confirmation_callbacks_.emplace_back(raft_log_.request_leadership_confirmation(),
                                       std::move(on_confirmed));
}

proto::TransactionStatus LeaderLog::get_logged_status(TransactionId id) const {
  const proto::TransactionStatus status = state_.get_logged_status(id);
  if (status == proto::TRANSACTION_COMMITTED || get_home_term(id) >= recovery_term_) return status;
  return is_recovery_resolved_ ? proto::TRANSACTION_UNKNOWN : proto::TRANSACTION_PENDING;
}

void LeaderLog::activate_cluster_version(ClusterVersion version) {
  if (version <= cluster_version_) return;
  propose_records();  // Earlier records keep the format in which they were built.
  cluster_version_ = version;
  append_barrier(nullptr);
}

TimePoint LeaderLog::get_proposal_time() const {
  if (entry_summary_.has_urgent_record) return TimePoint::min();
  return entry_summary_.has_cross_site_record ? ticks_.get_proposal_time() : TimePoint::max();
}

void LeaderLog::propose_records(LogicalTime closed_timestamp) {
  if (get_proposal_time() == TimePoint::max()) return;
  entry_.set_closed_timestamp(closed_timestamp);
  entry_.set_format_version(to_integer(cluster_version_));
  entry_.set_proposal_time_us(environment_.get_wall_time().time_since_epoch().count());
  lineage_guard_.add_heard_positions(entry_);
  entry_.set_is_unverified(stream_role_ == StreamRole::unverified);
  entry_.set_lacks_lease(!has_region_lease());
  raft_log_.propose(serialize_message(entry_));
  entry_.Clear();
  if (entry_summary_.has_cross_site_record) ticks_.record_proposal(environment_.get_time());
  unapplied_entries_.push_back(std::exchange(entry_summary_, {}));
}

void LeaderLog::complete_entry(LogIndex index, std::size_t record_count) {
  applied_index_ = index;
  const EntrySummary summary = unapplied_entries_.front();
  unapplied_entries_.pop_front();
  unapplied_bytes_ -= summary.byte_count;
  if (summary.has_cross_site_record) ticks_.record_applied_entry();
  applied_intent_index_ = std::max(applied_intent_index_, summary.intent_index);
  if (summary.has_transaction_record) last_transaction_index_ = index;
  if (streamer_ != nullptr)
    streamer_->record_applied_entry(index, state_.get_clock_bound(), summary.has_own_record);
  CHECK(record_count <= apply_callbacks_.size());
  while (!unapplied_commits_.empty() &&
         unapplied_commits_.front().first <= applied_count_ + record_count) {
    unapplied_commits_.pop_front();
  }
  for (; record_count > 0; --record_count) {
    const std::function<void()> on_applied = std::move(apply_callbacks_.front());
    apply_callbacks_.pop_front();
    ++applied_count_;
    if (on_applied) on_applied();
  }
}

void LeaderLog::complete_confirmations(std::uint64_t sequence) {
  while (!confirmation_callbacks_.empty() && confirmation_callbacks_.front().first <= sequence) {
    std::function<void()> on_confirmed = std::move(confirmation_callbacks_.front().second);
    confirmation_callbacks_.pop_front();
    run_with_region_lease(std::move(on_confirmed));
  }
}

}  // namespace interlock::site

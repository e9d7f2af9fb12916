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
  return record.has_prepare() || record.has_decision() || record.commit().prepared_sites() != 0;
}

}  // namespace

void LeaderLog::append_record(proto::Record record, std::function<void()> on_applied) {
  const std::size_t byte_count = estimate_size(record);
  if (entry_summary_.byte_count + byte_count > max_entry_bytes) propose_records();
  entry_summary_.byte_count += byte_count;
  (is_cross_site(record) ? entry_summary_.has_cross_site_record
                         : entry_summary_.has_urgent_record) = true;
  unapplied_bytes_ += byte_count;
  if (!record.commit().writes().empty()) {
    unapplied_commits_.emplace_back(get_next_record_number(), record.commit().timestamp());
  }
  *entry_.add_records() = std::move(record);
  apply_callbacks_.push_back(std::move(on_applied));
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
  raft_log_.propose(serialize_message(entry_));
  entry_.Clear();
  if (entry_summary_.has_cross_site_record) ticks_.record_proposal(environment_.get_time());
  unapplied_entries_.push_back(std::exchange(entry_summary_, {}));
}

void LeaderLog::complete_entry(LogIndex index, std::size_t record_count) {
  applied_index_ = index;
  unapplied_bytes_ -= unapplied_entries_.front().byte_count;
  if (unapplied_entries_.front().has_cross_site_record) ticks_.record_applied_entry();
  unapplied_entries_.pop_front();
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
    const std::function<void()> on_confirmed = std::move(confirmation_callbacks_.front().second);
    confirmation_callbacks_.pop_front();
    on_confirmed();
  }
}

}  // namespace interlock::site

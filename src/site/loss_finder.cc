#include "site/loss_finder.h"

#include <utility>

#include "site/recovery_state.h"
#include "txn/protocol.h"

namespace interlock::site {

LossFinder::LossFinder(SiteId recovered_site, const proto::RecoveryPoint& point,
                       const proto::RecoveryPoint& source_point)
    : site_(recovered_site),
      recovery_term_(point.recovery_term()),
      last_position_(point.last_term(), point.last_index()),
      last_commit_timestamp_(point.last_commit_timestamp()),
      adopted_ids_(point.adopted_ids().begin(), point.adopted_ids().end()),
      open_ids_(point.prepared_ids().begin(), point.prepared_ids().end()) {
  for (const proto::RecoveryPoint& source : list_recovery_points(source_point))
    repeated_ids_.insert(source.prepared_ids().begin(), source.prepared_ids().end());
  open_ids_.insert(point.unacknowledged_ids().begin(), point.unacknowledged_ids().end());
  for (const std::uint64_t id : adopted_ids_) repeated_ids_.erase(id);
}

void LossFinder::update_position(const proto::EntryPayload& entry) {
  for (const proto::Record& record : entry.records()) {
    if (std::cmp_less(record.lineage().sites_size(), site_.get_value())) continue;
    heard_position_ = record.lineage().sites(static_cast<int>(site_ - 1));
    has_position_ = true;
  }
  for (const proto::HeardPosition& heard : entry.heard_positions()) {
    if (heard.site() != site_) continue;
    heard_position_.MergeFrom(heard.position());
    has_position_ = has_position_ || heard.position().term() != 0;
  }
}

bool LossFinder::is_lost_transaction(std::uint64_t id) const {
  return get_home_site(TransactionId{id}) == site_ &&
         get_home_term(TransactionId{id}) < recovery_term_ && !open_ids_.contains(id);
}

// A relayed decision brings no position of its home site. But that site's commits ascend by
// timestamp. If none has survived, it has adopted exactly the lost ones.
void LossFinder::add_relayed_commits(const proto::EntryPayload& entry) {
  for (const proto::Record& record : entry.records()) {
    const proto::DecisionRecord& decision = record.decision();
    if (!decision.is_committed() || !is_lost_transaction(decision.transaction_id())) continue;
    if (last_commit_timestamp_ != 0 ? decision.timestamp() > last_commit_timestamp_
                                    : adopted_ids_.contains(decision.transaction_id()))
      half_applied_ids_.insert(TransactionId{decision.transaction_id()});
  }
}

void LossFinder::add_entry(const proto::EntryPayload& entry, bool follows_gap) {
  if (follows_gap) has_position_ = is_complete_ = false;
  update_position(entry);
  add_relayed_commits(entry);
  if (!has_position_) return;
  if (!is_past_loss()) {
    is_complete_ = true;
    return;
  }
  // After the notice, no commit record has a lost prepare.
  has_notice_ = has_notice_ || (!is_complete_ && heard_position_.term() >= recovery_term_);
  for (const proto::Record& record : entry.records()) {
    const proto::RecoveryNotice& notice = record.recovery().notice();
    if (notice.site() == site_ && notice.recovery_term() >= recovery_term_) has_notice_ = true;
    const proto::CommitRecord& commit = record.commit();
    if (!has_notice_ && (commit.prepared_sites() & txn::get_site_bit(site_)) != 0 &&
        !open_ids_.contains(commit.transaction_id())) {
      half_applied_ids_.insert(TransactionId{commit.transaction_id()});
    }
    const proto::DecisionRecord& decision = record.decision();
    if (!record.has_decision() || !is_lost_transaction(decision.transaction_id())) continue;
    if (decision.is_committed()) {
      if (!repeated_ids_.contains(decision.transaction_id()))
        half_applied_ids_.insert(TransactionId{decision.transaction_id()});
    } else if (has_notice_) {
      aborted_ids_.insert(TransactionId{decision.transaction_id()});
    }
  }
}

}  // namespace interlock::site

#pragma once

#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "proto/records.pb.h"

namespace interlock::site {

// Finds, in the log of another site, the transactions that a recovered site has lost. Each entry
// has the position of that site which its leader had heard. A record that is logged while that is
// within the surviving log depends on nothing lost, unless a third site relayed it. Any later one
// does, unless its transaction was still open at the RecoveryPoint.
class LossFinder {
 public:
  // `point` is one of list_recovery_points(). `source_point` is that of the site whose log it
  // reads.
  LossFinder(SiteId recovered_site, const proto::RecoveryPoint& point,
             const proto::RecoveryPoint& source_point);

  // Takes the entries of one site in order. `follows_gap` is true if the previous one is missing.
  void add_entry(const proto::EntryPayload& entry, bool follows_gap);

  // These committed, but the recovered site lacks its part, or the commit record with any part.
  const absl::btree_set<TransactionId>& get_half_applied_ids() const { return half_applied_ids_; }
  // The recovered site was their home, and aborted them without knowing whether they had committed.
  const absl::btree_set<TransactionId>& get_aborted_ids() const { return aborted_ids_; }
  // True if the last entry was logged after its site had heard of a lost or later entry.
  bool is_past_loss() const {
    return std::pair<Term, LogIndex>(heard_position_.term(), heard_position_.applied_index()) >
           last_position_;
  }
  // False if entries are missing that may have more.
  bool is_complete() const { return is_complete_; }

 private:
  void update_position(const proto::EntryPayload& entry);
  void add_relayed_commits(const proto::EntryPayload& entry);
  bool is_lost_transaction(std::uint64_t id) const;

  const SiteId site_;
  const Term recovery_term_;
  const std::pair<Term, LogIndex> last_position_;
  const LogicalTime last_commit_timestamp_;
  const absl::btree_set<std::uint64_t> adopted_ids_;
  absl::btree_set<std::uint64_t> open_ids_;
  // The source may have acknowledged their commits, lost the decisions, and logged them again.
  absl::btree_set<std::uint64_t> repeated_ids_;
  proto::SitePosition heard_position_;
  bool has_position_ = true;
  bool has_notice_ = false;
  bool is_complete_ = true;
  absl::btree_set<TransactionId> half_applied_ids_;
  absl::btree_set<TransactionId> aborted_ids_;
};

}  // namespace interlock::site

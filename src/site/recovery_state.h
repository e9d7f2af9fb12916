#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <span>
#include <vector>

#include "base/ids.h"
#include "kv/column_update.h"
#include "proto/site_loss.pb.h"

namespace interlock::site {

void append_stamp(proto::CommitStamps& stamps, const kv::CommitStamp& stamp);
// Throws Error if the two lists of `stamps` differ in length.
std::vector<kv::CommitStamp> decode_stamps(const proto::CommitStamps& stamps);

// Returns the `earlier_points` of `point`, and then `point` without them.
std::vector<proto::RecoveryPoint> list_recovery_points(const proto::RecoveryPoint& point);
// Returns the start of the point that follows `previous`.
proto::RecoveryPoint make_next_point(const proto::RecoveryPoint& previous, Term recovery_term);

using Notices = google::protobuf::RepeatedPtrField<proto::RecoveryNotice>;
// Adds those of `added` that `notices` lacks, as inherited ones.
void merge_notices(Notices& notices, const Notices& added);
// Returns the last index that every recovery of `site` after `term` has kept, or UINT64_MAX.
LogIndex find_surviving_index(const Notices& notices, SiteId site, Term term);

// The part of a site's replicated state from which in-doubt transactions are resolved after any
// site has lost the end of its log. See InDoubtResolver.
class RecoveryState {
 public:
  // For the commit of a prepare. It is retained until a Settlement of its home site covers it.
  void add_decision(const kv::CommitStamp& stamp) {
    retained_commits_[get_home_site(stamp.id)].push_back(stamp);
  }
  // For a commit record with prepared sites. Only the newest are retained.
  void add_own_commit(const kv::CommitStamp& stamp);
  void apply_record(const proto::RecoveryRecord& record);

  const proto::RecoveryPoint& get_point() const { return point_; }
  const Notices& get_notices() const { return notices_; }
  // Returns the recovery term of the latest logged notice about `site`, or 0.
  Term get_noticed_term(SiteId site) const;
  std::span<const kv::CommitStamp> get_retained_commits(SiteId home_site) const;
  LogicalTime get_max_timestamp(SiteId home_site) const;  // Of those, or 0.

  proto::RecoveryState save_state() const;
  void restore_state(const proto::RecoveryState& state);

 private:
  void apply_settlement(const proto::Settlement& settlement);

  proto::RecoveryPoint point_;
  Notices notices_;
  absl::btree_map<SiteId, std::vector<kv::CommitStamp>> retained_commits_;  // In log order.
};

}  // namespace interlock::site

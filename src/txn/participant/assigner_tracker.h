#pragma once

#include <vector>

#include "lock/lock_table.h"
#include "proto/site.pb.h"
#include "txn/leader_context.h"
#include "txn/participant/branch.h"

namespace interlock::txn {

// Tells a coordinator which other transactions its blind assignments must be ordered after; see
// AssignerClocks for the rule. It keeps one summary for each home site instead of one for each row,
// so a vote may name a site needlessly, but never omits one. Not thread-safe.
class AssignerTracker {
 public:
  explicit AssignerTracker(const LeaderContext& context)
      : context_(context), sites_(max_site_count + 1) {}

  // Call it for the reply to the last round of a branch with writes, after its lease is set. Sets
  // Branch::has_blind_assignments.
  void describe_vote(Branch& branch, const lock::LockTable& lock_table, proto::ExecuteReply& vote);
  // Call it whenever the lease of `branch` grows.
  void record_lease(const Branch& branch);

 private:
  // The maxima over a home site's votes with blind assignments.
  struct Votes {
    Term term = 0;
    LogicalTime lease = 0;
  };

  const LeaderContext& context_;
  std::vector<Votes> sites_;
};

}  // namespace interlock::txn

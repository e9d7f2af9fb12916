#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "base/ids.h"
#include "proto/records.pb.h"

namespace interlock::cli {

// The intents in a site's log that have neither a commit record nor a withdrawal yet. Their commit
// records can follow a closed timestamp that exceeds their own. See docs/standby.md.
class OpenIntents {
 public:
  // Takes all records of the site, in order.
  void add_record(const proto::Record& record);
  void add_intent(const proto::Intent& intent);

  // Returns the largest timestamp, up to `closed_timestamp`, that is below every later commit.
  LogicalTime get_resolved_timestamp(LogicalTime closed_timestamp) const;
  // True if an intent is of an earlier epoch than `term`. The takeover may have lost its commit
  // record after the client was answered.
  bool has_inherited_intent(Term term) const;

 private:
  void erase_intent(TransactionId id);

  absl::btree_map<TransactionId, LogicalTime> min_timestamps_;
  absl::btree_multiset<LogicalTime> sorted_timestamps_;
};

}  // namespace interlock::cli

#pragma once

#include <absl/container/btree_set.h>

#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/site.pb.h"
#include "txn/leader_context.h"

namespace interlock::txn {

// Keeps a blind assignment from losing to one that was acknowledged before it.
//
// Two assignments to one column do not conflict, and the higher timestamp wins. So B can vote while
// A is still prepared at the row's site, although A's home site has already acknowledged it. No
// lock then passes A's timestamp on to B. Instead B's vote names A's home site, and B takes its
// timestamp only once this site's clock has passed one of:
//  - A's lease, which bounds A's timestamp;
//  - a clock that A's home site read after B's last round began.
//
// The second needs no message of its own. Every message carries its sender's clock, and echoes the
// send time of the last one that it received from here. Its leadership need not be confirmed: only
// the leader of A's term can commit A, and the clocks of later terms start above that one's bound.
// Not thread-safe.
class AssignerClocks {
 public:
  // What one transaction must wait for.
  struct Requirements {
    struct Site {
      SiteId site;
      Term term;
      LogicalTime lease;
    };

    TimePoint start_time;
    std::vector<Site> sites;
  };

  explicit AssignerClocks(LeaderContext& context) : context_(context), sites_(max_site_count + 1) {}

  // Call it when a transaction's last round begins.
  void begin_commit(Requirements& requirements);
  void record_vote(const proto::ExecuteReply& vote, Requirements& requirements);
  // Returns true if `id` may take its timestamp. Otherwise a call below returns it later.
  bool check_requirements(TransactionId id, Requirements& requirements);

  // These return the transactions to check again, some of which may have ended. The site's clock
  // must have moved past that of `message`.
  [[nodiscard]] std::vector<TransactionId> receive_message(SiteId source,
                                                           const proto::SiteMessage& message);
  [[nodiscard]] std::vector<TransactionId> sweep_timeouts();

 private:
  struct Site {
    // The leader of `term` has sent a clock after it received a message of `echoed_time`.
    Term term = 0;
    TimePoint echoed_time = TimePoint::min();
    absl::btree_set<std::pair<TimePoint, TransactionId>> waiters;  // By Requirements::start_time.
  };

  void request_echo(SiteId site);

  LeaderContext& context_;
  std::vector<Site> sites_;
  TimePoint prefetch_deadline_ = TimePoint::min();
};

}  // namespace interlock::txn

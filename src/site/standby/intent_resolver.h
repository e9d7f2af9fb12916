#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>

#include "proto/site.pb.h"
#include "site/standby/standby_state.h"
#include "txn/coordinator/commit_delivery.h"
#include "txn/leader_context.h"
#include "txn/participant/participant.h"

namespace interlock::site {

// Decides the transactions of this site that an earlier leader has left with an intent or a
// prepare, and answers the other sites' resolvers. Exists for one term. Not thread-safe. Performs
// no I/O. See docs/standby.md.
class IntentResolver {
 public:
  struct Resources {
    txn::LeaderContext& context;
    const StandbyState& state;
    txn::Participant& participant;
    txn::CommitDelivery& delivery;
    std::function<LogicalTime(TransactionId)> find_commit_timestamp;
    std::function<void()> on_resolved;  // After the last decision is applied.
  };

  explicit IntentResolver(Resources resources)
      : resources_(std::move(resources)), context_(resources_.context) {}

  // Call it once, after the participant has restored its prepares.
  void start_term();
  bool is_resolved() const { return transactions_.empty(); }

  void receive_message(SiteId source, const proto::SiteMessage& message);
  void sweep_timeouts();

 private:
  struct OpenTransaction {
    std::optional<proto::Intent> inherited_intent;  // The votes narrow its timestamps.
    txn::SiteMask unanswered_sites = 0;
    TimePoint next_query_time;
    bool is_decided = false;
  };

  void send_vote(SiteId destination, TransactionId id);
  void advance_transaction(TransactionId id, OpenTransaction& transaction);
  void decide_home_part(TransactionId id, LogicalTime commit_timestamp);
  void finish_transaction(TransactionId id);

  const Resources resources_;
  txn::LeaderContext& context_;
  absl::btree_map<TransactionId, OpenTransaction> transactions_;
};

}  // namespace interlock::site

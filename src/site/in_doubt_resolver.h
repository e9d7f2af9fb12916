#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <cstdint>

#include "proto/site.pb.h"
#include "raft/log.h"
#include "site/leader_log.h"
#include "site/replicated_state.h"
#include "txn/coordinator/commit_delivery.h"
#include "txn/coordinator/coordinator.h"
#include "txn/leader_context.h"
#include "txn/participant/participant.h"

namespace interlock::site {

// Decides the transactions of a site that has lost the end of its log. The absence of a commit
// record then proves nothing, because a participant may have the decision. So that site aborts
// none of its earlier transactions until every other site has listed the commits that it knows.
// It adopts those, delivers them like its own, and aborts the rest. See docs/architecture.md.
//
// One object serves both sides, for one term. Not thread-safe. Performs no I/O.
class InDoubtResolver {
 public:
  struct Resources {
    txn::LeaderContext& context;
    LeaderLog& log;
    const ReplicatedState& state;
    txn::Participant& participant;
    txn::Coordinator& coordinator;
    txn::CommitDelivery& delivery;
    std::size_t retained_decision_count;  // As in ReplicaOptions.
  };

  explicit InDoubtResolver(const Resources& resources)
      : resources_(resources), context_(resources.context) {}

  // Call it once the prepares are restored. `recovery_term` is of the site's latest loss, or 0.
  void start_term(Term recovery_term, const raft::Log& raft_log);
  // Call it for each message from another site, before its other bodies.
  void receive_message(SiteId source, const proto::SiteMessage& message);
  void sweep_timeouts();

  // Returns the recovery term while earlier transactions of this site are in doubt, or else 0.
  Term get_unresolved_term() const { return is_resolved_ ? Term() : recovery_term_; }
  void stamp_message(proto::SiteMessage& message) const;

  // `sites` may have decisions of this site. Call it before start_term(), and when they change.
  void set_sites(SiteSet sites, SiteSet removed_sites);
  // True if the home site of `id` is removed, or has a logged fence with kv::lost_site_nonce.
  bool is_orphaned(TransactionId id) const;
  // These are for the transactions whose home site is removed or fenced; see kv/site_calls.h. No
  // message decides one, so a commit that no remaining site has logged can never appear.
  std::vector<TransactionId> list_orphaned_ids(SiteSet fenced_sites) const;
  proto::CommitStamps list_orphaned_commits(SiteSet fenced_sites) const;
  void decide_orphaned_transactions(SiteSet fenced_sites,
                                    const std::vector<kv::CommitStamp>& commits);
  bool has_undelivered_commits() const { return !resources_.delivery.empty(); }

 private:
  void append_record(proto::RecoveryRecord record, std::function<void()> on_applied = nullptr);
  proto::RecoveryPoint find_recovery_point(const raft::Log& raft_log) const;
  void receive_notice(SiteId source, const proto::SiteMessage& message);
  void send_commits(SiteId destination, Term recovery_term);
  void receive_commits(SiteId source, const proto::CommitStamps& commits);
  void propose_resolution();
  void send_settlements();
  void receive_settlement(SiteId source, const proto::Settlement& settlement);

  const Resources resources_;
  txn::LeaderContext& context_;
  Term recovery_term_;
  LogIndex surviving_index_;
  bool has_point_ = true;  // The log has the RecoveryPoint of `recovery_term_`, or soon will.
  bool is_resolved_ = true;
  bool is_finished_ = true;
  SiteSet removed_sites_;
  txn::SiteMask other_sites_ = 0;
  txn::SiteMask unanswered_sites_ = 0;
  absl::btree_map<TransactionId, LogicalTime> adopted_commits_;
  TimePoint next_send_time_;
  LogicalTime settled_timestamp_;  // Of the last settlement that was sent.
};

}  // namespace interlock::site

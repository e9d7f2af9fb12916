#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/copy_state.h"
#include "base/error.h"
#include "base/ids.h"
#include "base/time.h"
#include "kv/topology.h"
#include "proto/peer.pb.h"
#include "raft/status.h"
#include "site/replicated_state.h"

namespace interlock::site {

// Keeps data that does not belong together apart. Raft and two-phase commit assume that all nodes
// share one cluster file and one history. An operator can break that: by restoring sites or nodes
// from different backups, bootstrapping or restoring one site again, putting old disks into all
// nodes of a site, or changing the number of sites or nodes.
//
// Each message says where its sender's data came from, and a receiver drops it if that contradicts
// what it knows. Between sites it also tells the sender, whose site then stops serving. The other
// sites go on as if that one were unreachable.
//
// A site that is restored alone keeps its id, and gets a higher restore term. Whoever has heard of
// that term drops the messages of the site's earlier data, which then never serves again. Not
// thread-safe.
class LineageGuard {
 public:
  struct Options {
    NodeAddress address;
    SiteId site_count = 0;  // The founding counts, which are the same in every topology.
    NodeId node_count = 0;
    std::uint64_t seed = 0;
    CopyState copy_state;  // These two are as in ReplicaOptions.
    std::function<void(CopyState)> on_copy_state_changed;
    bool is_recovery_forced = false;
    std::optional<bool> requires_acceptance;  // As in ReplicaOptions.
  };

  LineageGuard(const Options& options, const ReplicatedState& state,
               std::function<void(std::string_view)> log_event);

  // Until it is called, the cluster has its founding sites.
  void set_topology(const kv::Topology& topology);

  // Call it at the start if the position record shows that the disk is current.
  void record_current_disk();
  // True if this node's disk holds all that it has acknowledged of a history that was served.
  bool has_current_disk() const { return current_nodes_.contains(options_.address.node); }
  // Call it before each use of the acceptance. While this node leads, the topology must be at least
  // that of its log.
  void update_acceptance(const raft::Status& status, TimePoint now);

  void record_leadership_start(const raft::Status& status, TimePoint now);
  void record_leadership_end() { leadership_.reset(); }
  // Call it for each applied entry that has a payload.
  void record_applied_entry(Term term, LogIndex index) {
    applied_term_ = term;
    applied_index_ = index;
  }
  // While this node leads: the term of the site's last forced recovery. 0 if there was none, or if
  // an earlier release, which records no repair, has served since.
  Term get_repair_term() const;

  // Identifies the bootstrap or backup that this node's data came from. 0 if it has none.
  std::uint64_t get_origin() const;

  void stamp_message(SiteId destination, proto::PeerMessage& message) const;
  // Returns false if `message` must be dropped. `status` is this node's.
  bool admit_message(NodeAddress source, const proto::PeerMessage& message,
                     const raft::Status& status, TimePoint now);

  // While this node leads: accepts only data of `site` with the restore term of `position`, or a
  // later one. The next entry logs that. Returns an error if another restore has preceded it.
  std::optional<Error> fence_site(SiteId site, const proto::SitePosition& position);

  // Returns what the leader must log now, if anything.
  std::optional<proto::SiteLineage> take_record(TimePoint now);
  // Call it for each entry that the leader proposes. A record may depend on another site's entry,
  // as a commit does on a prepare, so the evidence of that entry must become durable no later.
  void add_heard_positions(proto::EntryPayload& entry);

  // A silent node of any site may be a current one, which answers a removed node only with the
  // topology. The leaders that accept this site may then be removed nodes too.
  void set_has_silent_node(bool has_silent_node) { has_silent_node_ = has_silent_node; }
  // True for a moment after a whole site has started, until all other sites have accepted its data
  // and no node is silent, or one has and no other objects. If none answers, it serves only
  // if its disks are proven current. The only site of a cluster needs no acceptance, but without
  // that proof it waits as long for nodes that its log does not name.
  bool is_awaiting_acceptance(TimePoint now) const;
  // True if another site refuses this site's data, if that is a copy that not all other sites have
  // accepted, or if it lacks a required acceptance. It must then not be served.
  bool is_site_refused() const {
    return refusing_sites_ != 0 || is_copy() || is_fenced() || lacks_required_acceptance();
  }
  // True if another site has accepted the log of this leader in this term, and none refuses it.
  bool is_leader_accepted() const {
    return !is_site_refused() && std::ranges::any_of(peers_, &Peer::has_accepted_leader);
  }
  // Requires is_site_refused(). A copy becomes get_problem() once it has waited for acceptance.
  std::string describe_refusal() const;
  // Describes the last conflict that keeps this node from serving. Empty if there was none.
  std::string get_problem() const {
    return is_fenced() || acceptance_ == proto::ACCEPTANCE_MISSING ? describe_refusal() : problem_;
  }
  std::string describe_old_disk() const;

 private:
  struct Leadership {
    Term term;
    LogIndex first_index;
    Term forced_recovery_term;
    Term earlier_release_term;
    TimePoint start_time;
  };

  struct Peer {
    proto::SitePosition position;  // The furthest that this site knows of.
    // The first admitted message of that position's term, unless the position is from the log.
    std::optional<proto::LineageStamp> first_stamp;
    proto::SitePosition proposed_position;  // The last that this leader has added to an entry.
    bool has_accepted_leader = false;       // In its last verdict.
    Term forced_recovery_term;              // In its last admitted message.
    Term heard_term;
    std::uint64_t heard_nonce = 0;
    proto::LineageConflict conflict = proto::CONFLICT_NONE;
    // The first of an unbroken series of messages from a term before that of `position`.
    std::optional<TimePoint> old_term_time;
    LogIndex old_term_index;
  };

  proto::LineageConflict find_node_conflict(const proto::LineageStamp& stamp) const;
  proto::LineageConflict find_site_conflict(Peer& peer, const proto::LineageStamp& stamp,
                                            TimePoint now) const;
  bool admit_site_message(SiteId source, const proto::LineageStamp& stamp,
                          const raft::Status& status, TimePoint now);
  void receive_verdict(SiteId source, const proto::LineageStamp& stamp, const raft::Status& status,
                       TimePoint now);
  void record_acceptance(Term term, TimePoint now);
  bool is_accepted_by_all() const { return (other_sites_.get_mask() & ~accepting_sites_) == 0; }
  bool is_awaiting_origin() const {
    return is_site_added_ && state_.get_lineage().backup_fingerprint() == 0;
  }
  bool is_copy() const { return copy_state_.kind != CopyKind::original; }
  bool is_fenced() const { return is_fenced_ || state_.get_lineage().is_fenced(); }
  bool lacks_required_acceptance() const;
  void accept_only_site();
  void receive_disk_state(NodeId source, const proto::LineageStamp& stamp,
                          const raft::Status& status);
  bool precedes_restore(const proto::SitePosition& own_site, const raft::Status& status) const;
  bool is_empty() const { return get_origin() == 0 && !has_log_entries_; }
  Term get_takeover_term() const;  // As in proto::LineageStamp.
  bool is_from_other_branch(const proto::LineageStamp& stamp) const;
  void compare_copy_state(NodeId source, const proto::LineageStamp& stamp,
                          const raft::Status& status);
  void set_copy_state(CopyState state);
  void set_copy_kind(CopyKind kind) { set_copy_state({kind, copy_state_.branch_id}); }
  void merge_logged_position(SiteId site);
  void report_conflict(const std::string& message, TimePoint now);

  const Options options_;
  const ReplicatedState& state_;
  SiteSet other_sites_;  // Those whose verdict counts.
  bool is_site_added_ = false;
  std::uint64_t heard_origin_ = 0;  // For an added site that has not logged the cluster's.
  const std::function<void(std::string_view)> log_event_;
  std::vector<Peer> peers_;  // In site order.
  std::optional<Leadership> leadership_;
  Term applied_term_ = 0;
  LogIndex applied_index_;
  bool is_accepted_;  // At any time since this node started.
  bool needs_acceptance_;
  // True once the leader of one term has stayed accepted for objection_timeout. Only then does the
  // acceptance hold for later leaders.
  bool is_acceptance_confirmed_;
  Term accepted_term_;
  TimePoint confirmation_time_ = TimePoint::max();  // For accepted_term_.
  NodeSet current_nodes_;                           // Of this site, as each last reported.
  Term served_restart_term_;                        // As in proto::LineageStamp.
  // Such disks intersect every majority, a majority has kept running, or a recovery was forced.
  bool is_proven_ = false;
  proto::SiteAcceptance acceptance_ = proto::ACCEPTANCE_PENDING;  // According to the leader.
  std::optional<TimePoint> start_time_;
  bool is_fenced_ = false;
  TimePoint objection_deadline_;
  bool has_silent_node_ = false;
  CopyState copy_state_;
  bool has_log_entries_ = false;  // At the last message from this site.
  txn::SiteMask accepting_sites_ = 0;
  txn::SiteMask refusing_sites_ = 0;
  proto::LineageConflict refusal_ = proto::CONFLICT_NONE;  // The latest.
  std::string problem_;
  TimePoint next_record_time_;
  TimePoint next_report_time_;
};

// Returns the checkpoint state `state` of a backup, as the first state of a restored site.
// Throws Error.
std::string reset_lineage(std::string_view state, std::uint64_t backup_fingerprint);

}  // namespace interlock::site

#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "base/cluster_version.h"
#include "base/random.h"
#include "kv/topology.h"
#include "proto/records.pb.h"
#include "raft/replicated_log.h"
#include "site/standby/standby_state.h"

namespace interlock::site {

// What a new leader does about the stream of its site's log.
enum class StreamRole {
  none,
  primary,
  // Its log may be old, or another region may have taken over. It only answers candidates: it logs
  // no step of a transaction, and sends nothing to the standby.
  unverified,
};

// Decides whether a node may lead its site under survival "standby", and wins the promises of the
// witnesses when it may not or the primary has failed. Not thread-safe. Performs no I/O. See
// docs/standby.md.
class TakeoverCandidate {
 public:
  struct Callbacks {
    std::function<const kv::Topology&()> get_topology;
    std::function<std::uint64_t()> get_origin;  // See LineageGuard::get_origin().
    std::function<ClusterVersion()> get_cluster_version;
    std::function<void(NodeAddress destination, const proto::TakeoverRequest&)> send_request;
    std::function<void(std::string_view message)> log_event;
  };

  // The references must outlive it. `seed` must differ after every restart.
  TakeoverCandidate(NodeAddress address, raft::ReplicatedLog& raft_log, StandbyState& state,
                    std::uint64_t seed, Callbacks callbacks);

  void record_applied_entry(LogIndex index, const proto::EntryPayload& entry, TimePoint now);
  // Call it after the state has been replaced by a checkpoint.
  void record_restore(TimePoint now);
  // A restarted node without a leader applies no entry, so it campaigns with what its checkpoint
  // has.
  bool has_stream_checkpoint() const;
  // Returns the role for `term`. A primary logs `stream` first. Without a stream in the log, it
  // starts one if `should_stream`, but only after approve_stream().
  StreamRole begin_leadership(Term term, bool should_stream, proto::LogStream& stream);
  void end_leadership();
  // Makes this leader, whose log has no stream, succeed itself as the primary of a new one. Another
  // site must have accepted the log, because it may be from before an earlier stream.
  void approve_stream();
  // Returns nothing unless this node leads.
  std::optional<StreamRole> get_role() const { return role_; }

  // True if no leader that this node follows has had a region lease for so long that its clients
  // should go to another region.
  bool is_site_unwitnessed(TimePoint now) const;

  void receive_reply(NodeAddress source, proto::TakeoverReply reply, TimePoint now);
  // Returns this node's answer to the `request` of its own site's leader.
  proto::TakeoverMemberReply make_member_reply(const proto::TakeoverRequest& request) const;
  void receive_member_reply(const proto::TakeoverMemberReply& reply);
  void record_fence(Term term, TimePoint now);
  // Call it every 100 ms.
  void advance_time(TimePoint now);

 private:
  struct Campaign {
    proto::TakeoverRequest request;
    TimePoint deadline;
    absl::btree_map<SiteId, proto::TakeoverReply> replies;
    SiteId tail_source;  // For a FETCH, which is not repeated.
    absl::btree_map<SiteId, NodeId> answering_nodes;
    SiteSet skipped_sites;  // They did not answer the pre-vote, and are asked for no promise.
    absl::btree_set<std::uint64_t> ended_campaign_ids;  // Of other nodes, which did not take over.
  };
  struct Adoption {
    std::uint64_t epoch = 0;
    bool has_moved = false;  // This node was not the leader.
    LogIndex verified_index = 0;
    Term restart_term;       // The campaign proves nothing about the log of a later restart.
    bool has_rival = false;  // Another node may have taken over without any witness's knowledge.
    std::uint64_t partial_campaign_id = 0;  // As in proto::LogStream.
  };

  bool continues_epoch(const raft::Status& status) const;
  bool should_campaign(const raft::Status& status, TimePoint now) const;
  SiteSet get_witnesses() const;
  void send_requests(const Campaign& campaign) const;
  void send_member_requests() const;
  void end_campaign(TimePoint now);
  void finish_step(TimePoint now);
  Term get_witnessed_term(SiteId site) const;
  void drop_outdated_replies();
  SiteSet get_missing_sites() const;
  std::uint64_t get_latest_epoch() const;
  bool is_current_witness(SiteId site) const;
  bool may_skip_witnesses() const;
  // Returns the last index of the fetched segments that continue this log, or `index`.
  LogIndex get_fetched_index(LogIndex index) const;
  SiteId choose_tail_source() const;
  void receive_tail_page(proto::TakeoverReply reply, TimePoint now);
  raft::LogPosition find_best_position() const;
  bool has_entry(raft::LogPosition position) const;
  bool has_witnessed_entries() const;
  LogIndex get_min_kept_index() const;
  bool has_diverged_log() const;
  bool has_lost_skipped_entries() const;
  bool can_complete_log() const;
  bool has_later_promise(absl::FunctionRef<bool(const proto::Promise&)> is_selected) const;
  bool has_later_primary() const;
  bool needs_witnessed_promises() const;
  bool is_final(const proto::TakeoverReply& reply) const;
  void finish_pre_vote(TimePoint now);
  // Returns false if the log cannot be completed.
  bool adopt_epoch();
  bool take_over_log(Term term);

  const NodeAddress address_;
  raft::ReplicatedLog& raft_log_;
  StandbyState& state_;
  Random random_;
  const Callbacks callbacks_;

  std::pair<Term, std::uint64_t> stream_term_and_epoch_;
  LogIndex stream_change_index_ = 0;  // Of the applied entry that last changed them.
  bool is_last_entry_unverified_ = false;
  std::optional<Term> approved_restart_term_;  // At approve_stream(), until the next leadership.
  bool is_log_outdated_ = false;               // An answer to this leader has shown that.
  std::optional<StreamRole> role_;             // While it leads.
  std::optional<TimePoint> lease_time_;  // Of the last applied entry whose leader had a lease.
  LogIndex durable_index_;
  TimePoint disk_progress_time_;  // When that last changed, or no write was pending.
  TimePoint first_fence_time_;
  TimePoint last_fence_time_;
  TimePoint next_campaign_time_;
  TimePoint next_report_time_;
  std::optional<Campaign> campaign_;
  std::optional<Campaign> withdrawal_;  // It is repeated until its deadline.
  std::optional<Adoption> adoption_;
  std::vector<proto::LogSegment> fetched_segments_;
};

}  // namespace interlock::site

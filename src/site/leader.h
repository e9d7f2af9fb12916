#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/lifetime.h"
#include "raft/replicated_log.h"
#include "site/backup_source.h"
#include "site/change_publisher.h"
#include "site/in_doubt_resolver.h"
#include "site/leader_log.h"
#include "site/lineage_guard.h"
#include "site/log_exporter.h"
#include "site/membership_controller.h"
#include "site/mirror_controller.h"
#include "site/node_monitor.h"
#include "site/replica.h"
#include "site/replicated_state.h"
#include "site/site_call_handler.h"
#include "site/standby/intent_resolver.h"
#include "site/standby/witness.h"
#include "site/supported_versions.h"
#include "tuner/tuner.h"
#include "txn/coordinator/commit_delivery.h"
#include "txn/coordinator/coordinator.h"
#include "txn/leader_context.h"
#include "txn/participant/participant.h"
#include "txn/snapshot/snapshot_service.h"

namespace interlock::site {

// What a replica lends to its Leader.
struct LeaderResources {
  const ReplicaOptions& options;
  ReplicaEnvironment& environment;
  raft::ReplicatedLog& raft_log;
  const ReplicatedState& state;
  kv::RowStore& row_store;
  kv::OperationExecutor& executor;
  txn::FailureDetector& failure_detector;
  TopologyTracker& topology;
  const MembershipController& membership;
  const NodeMonitor& node_monitor;
  const SupportedVersions& supported_versions;
  LineageGuard& lineage_guard;
  const MirrorController& mirror_controller;
  txn::GatewaySender send_to_gateway;
  std::function<kv::RecoveryStatus()> get_recovery_status;
  // From TakeoverCandidate::begin_leadership().
  StreamRole stream_role = StreamRole::none;
  proto::LogStream stream;
};

// True if the site must send its log to witnesses.
inline bool should_stream(const TopologyTracker& topology, const ReplicatedState& state) {
  return topology.is_standby_applied() && state.get_cluster_version() >= ClusterVersion::v5;
}

// Everything that exists only while a node leads its site, for one term. It routes messages to the
// coordinator, the participant and the tuner, and keeps the logical clock and its logged bound.
class Leader {
 public:
  Leader(const LeaderResources& resources, Term term, std::uint64_t seed);

  // `is_new_leader` is true for the first message of a term of `source`.
  void receive_site_message(SiteId source, proto::SiteMessage message, bool is_new_leader);
  void receive_gateway_request(proto::GatewayRequest request);
  void receive_stream_message(NodeAddress source, proto::StreamMessage message);
  std::optional<proto::TakeoverReply> receive_takeover_request(
      NodeAddress candidate, const proto::TakeoverRequest& request);
  bool is_fenced(SiteId site, Term term) const { return witness_.is_fenced(site, term); }
  // False while another region may be taking the site over.
  bool has_region_lease() const { return log_.has_region_lease() && !is_stream_pending(); }
  // True if survival "standby" applies, and this term does not send the log.
  bool is_stream_pending() const {
    return resources_.stream_role == StreamRole::none &&
           should_stream(resources_.topology, resources_.state);
  }
  // True during the first round trips of a stream, and of a primary's term.
  bool is_awaiting_witness() const {
    return streamer_ ? !streamer_->has_been_witnessed() : is_stream_pending();
  }
  LogIndex get_final_index() const { return log_.get_final_index(); }
  // Returns why the site would not survive the loss of its region, or nothing.
  std::string find_standby_problem() const;
  // Returns the index that a standby must have stored for a takeover. The witnesses have the rest.
  LogIndex get_min_standby_index() const {
    return streamer_ ? streamer_->get_min_standby_index() : LogIndex();
  }
  void on_entry_applied(LogIndex index, std::size_t record_count);
  void on_leadership_confirmed(std::uint64_t sequence);

  // Runs timers and the work within this site, and proposes the resulting records.
  void run_pending_work();
  void send_messages();
  TimePoint get_next_deadline() const;
  Duration get_tick_interval() const { return ticks_.get_interval(); }
  void record_sync_duration(Duration duration) {
    tuner_.record_sync_duration(context_.now, duration);
  }

  ClusterVersion get_cluster_version() const { return log_.get_cluster_version(); }
  LogIndex get_needed_index() const { return exporter_.get_needed_index(); }

  // Aborts the transactions of the clients of `node`, except those that are committing.
  // Call it when the known topology has changed.
  void follow_topology();
  void abort_node_transactions(NodeId node);
  // Aborts the process if an invariant is broken. Call it between events.
  void check_invariants() const;
  // Interrupts the operations on worker threads. Only destruction may follow.
  void cancel_operations() { participant_.cancel_operations(); }
  void stop_admission(TimePoint deadline) { coordinator_.stop_admission(deadline); }
  // True if no transaction of this site is running, and every commit has been acknowledged.
  bool is_drained() const { return coordinator_.get_running_count() == 0 && delivery_.empty(); }

 private:
  void update_time();
  void renew_clock_bound();
  void adjust_clock_bound_lead(Duration log_latency);
  void receive_heartbeat(SiteId source, const proto::SiteMessage& message);
  void handle_site_message(SiteId source, proto::SiteMessage message, bool is_new_leader);
  void dispatch_message(SiteId source, proto::SiteMessage& message);
  void receive_decision(SiteId source, const proto::Decision& decision);
  void receive_inquiry(SiteId source, const proto::Inquiry& inquiry);
  LogicalTime find_commit_timestamp(TransactionId id) const;
  void receive_call(SiteId source, const proto::RemoteCall& call);
  void answer_position_request(const proto::GatewayRequest& request);
  void sweep_timeouts();
  void update_commit_stall();
  NodeSet get_site_nodes(SiteId site) const {
    return resources_.topology.get_known()->get_site(site).get_connected_nodes();
  }
  bool is_congested(SiteId home_site) const;
  void update_queue_delay();
  void update_site_health();
  void advance_tuner();
  LogicalTime close_timestamp();
  void propose_records();
  void send_heartbeat(SiteId site);
  void send_to_node(NodeAddress destination, StreamKind stream_kind, proto::SiteMessage message);
  void stamp_message(SiteId destination, proto::SiteMessage& message) const;

  // standby_leader.cc.
  void start_stream();
  void set_standby_nodes();
  void log_stream_floor();
  void follow_survival();
  // A primary sends nothing before the first entry of its term, which every message depends on.
  bool is_awaiting_first_entry() const { return streamer_ && !streamer_->has_started(); }
  // Returns false if the message must not be sent.
  bool add_witness_fields(NodeAddress destination, StreamKind stream_kind,
                          proto::SiteMessage& message);
  void list_earlier_commits();

  const LeaderResources resources_;
  // Expires with this object, to drop the callbacks of background work.
  const Lifetime lifetime_;
  TickSchedule ticks_;
  LeaderLog log_;
  txn::LeaderContext context_;
  tuner::Tuner tuner_;
  txn::Participant participant_;
  txn::CommitDelivery delivery_;
  txn::Coordinator coordinator_;
  InDoubtResolver resolver_;
  txn::SnapshotService snapshots_;
  BackupSource backup_;
  ChangePublisher publisher_;
  LogExporter exporter_;
  NotificationServer notifications_{resources_.state.get_notifications()};
  const SiteCallHandler call_handler_;
  std::optional<LogStreamer> streamer_;
  proto::LogStream stream_ = resources_.stream;  // As last proposed.
  bool has_stopped_stream_ = false;
  Witness witness_{context_,
                   resources_.state.get_standby(),
                   {std::bind_front(&LeaderLog::append_witness_record, &log_),
                    std::bind_front(&Leader::handle_site_message, this), [this] {
                      return streamer_ ? streamer_->get_lease_start_time() : std::nullopt;
                    }}};
  IntentResolver intent_resolver_{{context_, resources_.state.get_standby(), participant_,
                                   delivery_, std::bind_front(&Leader::find_commit_timestamp, this),
                                   [this] {
                                     delivery_.resend_commits();
                                     list_earlier_commits();
                                   }}};

  txn::LogicalTime proposed_clock_bound_ = 0;
  txn::LogicalTime last_renewal_clock_ = 0;
  Duration extra_clock_bound_lead_{};
  txn::SiteMask reported_unreachable_sites_ = 0;  // As last logged.
  LogIndex commit_index_;
  TimePoint commit_time_;             // When `commit_index_` last advanced.
  Duration commit_stall_duration_{};  // Since then, at the last sweep.
  Duration queue_delay_{};
  TimePoint next_queue_delay_time_;
  TimePoint next_sweep_time_;
  TimePoint next_heartbeat_time_;
};

}  // namespace interlock::site

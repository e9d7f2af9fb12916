#include "site/replica.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>
#include <vector>

#include "base/random.h"
#include "kv/error_conversion.h"
#include "kv/forced_recovery.h"
#include "kv/survival.h"
#include "site/commit_reply_cache.h"
#include "site/graceful_stop.h"
#include "site/leader.h"
#include "site/lineage_guard.h"
#include "site/membership_controller.h"
#include "site/mirror_controller.h"
#include "site/mirror_reads.h"
#include "site/reader_registry.h"
#include "site/recovery_fence.h"
#include "site/replicated_state.h"
#include "site/request_refusal.h"
#include "site/standby/log_segment.h"
#include "txn/errors.h"
#include "txn/failure_detector.h"
#include "txn/protocol.h"

namespace interlock::site {
namespace {

constexpr Duration garbage_collection_interval = 500ms;
// From other sites a follower gets only heartbeats and rare requests.
constexpr Duration follower_tick_interval = 50ms;
constexpr std::size_t arena_block_bytes = std::size_t{64} << 10;

StreamKind choose_stream_kind(std::size_t byte_count) {
  return byte_count > txn::max_control_bytes ? StreamKind::bulk : StreamKind::control;
}

NodeId get_founding_node_count(const ReplicaOptions& options) {
  return options.topology.get_site(options.address.site).founding_node_count;
}

class ReplicaImpl final : public Replica, private raft::StateMachine {
 public:
  ReplicaImpl(const ReplicaOptions& options, raft::LogStore& log_store, kv::RowStore& row_store,
              kv::OperationExecutor& executor, ReplicaEnvironment& environment)
      : options_(options),
        environment_(environment),
        row_store_(row_store),
        executor_(executor),
        random_(options.seed),
        state_(row_store, options.versions),
        topology_(options.address, options.topology, row_store,
                  {.get_origin = [this] { return lineage_guard_.get_origin(); },
                   .get_heard_nodes =
                       [this](SiteId site) {
                         return NodeSet::from_mask(node_monitor_.get_heard_nodes(site));
                       },
                   .send_message =
                       [this](NodeAddress destination, proto::PeerMessage message) {
                         environment_.send_message(destination, StreamKind::control,
                                                   std::move(message));
                       },
                   .on_known_changed =
                       [this] {
                         follow_topology();
                         environment_.set_topology(topology_.get_known());
                       }}),
        failure_detector_(options.address.site, options.topology.get_sites()),
        supported_versions_(options.address, get_founding_node_count(options),
                            options.topology.get_sites(), options.supported_version),
        lineage_guard_({options.address, options.topology.get_founding_site_count(),
                        get_founding_node_count(options), options.seed, options.copy_state,
                        options.on_copy_state_changed, options.raft.force_recovery,
                        options.requires_acceptance},
                       state_, std::bind_front(&ReplicaEnvironment::log_event, &environment)),
        raft_log_(raft::create_replicated_log(
            options.raft,
            {options.address.node, NodeSet::from_count(get_founding_node_count(options))},
            random_.draw_bits(), log_store, row_store, *this,
            {[this](NodeId node, proto::RaftMessage message, bool is_bulk) {
               if (message.has_leader_state() && !may_replicate_to(node)) return;
               proto::PeerMessage envelope;
               *envelope.mutable_raft() = std::move(message);
               lineage_guard_.stamp_message(options_.address.site, envelope);
               send_within_site(node, is_bulk ? StreamKind::bulk : StreamKind::control,
                                std::move(envelope));
             },
             [this](std::string_view message) { environment_.log_event(message); },
             strip_witnessed_entries, options.load_position, options.save_position})),
        node_monitor_(
            options.address, options.topology, static_cast<std::uint32_t>(random_.draw_bits()),
            options.raft.election_timeout, failure_detector_,
            {.send_report = std::bind_front(&ReplicaImpl::send_node_report, this),
             .read_link_counters =
                 std::bind_front(&ReplicaEnvironment::read_link_counters, &environment),
             .get_sync_duration = std::bind_front(&raft::LogStore::get_sync_duration, &log_store),
             .get_durable_index = [this] { return raft_log_->get_log().get_durable_index(); },
             .on_node_lost =
                 [this](NodeId node) {
                   if (leader_) leader_->abort_node_transactions(node);
                 },
             .transfer_leadership = std::bind_front(&ReplicaImpl::transfer_leadership, this)}) {
    raft_log_->set_site_retained_index(0);  // Until a leader knows the positions of the mirrors.
    if (raft_log_->get_status().is_position_recorded) lineage_guard_.record_current_disk();
    follow_topology();
  }

  void receive_message(NodeAddress source, proto::PeerMessage message) override {
    if (!topology_.admit_message(source, message, environment_.get_time())) return;
    node_monitor_.record_message(source);
    const bool is_fenced = message.has_site() && drop_if_fenced(source, message.site());
    // A leader that sends no log needs no witness, so only a verdict keeps it from serving.
    if (is_fenced && message.lineage().is_streaming()) return;
    if ((message.has_raft() || message.has_site()) &&
        !lineage_guard_.admit_message(source, message, raft_log_->get_status(),
                                      environment_.get_time())) {
      return;
    }
    if (is_fenced) return;
    if (message.has_node_report()) {
      return node_monitor_.receive_report(source, std::move(*message.mutable_node_report()),
                                          environment_.get_time());
    }
    if (message.has_takeover())
      return receive_takeover_message(source, std::move(*message.mutable_takeover()));
    if (message.has_stream())
      return receive_stream_message(source, std::move(*message.mutable_stream()));
    const ClusterVersion supported_version = decode_cluster_version(message.supported_version());
    if (source.site != options_.address.site) {
      if (message.has_site())
        receive_site_message(source, supported_version, std::move(*message.mutable_site()));
      return;
    }
    if (supported_version < min_active_cluster_version) {
      return report_incompatible_node(source, supported_version);
    }
    supported_versions_.record_node_version(source.node, supported_version);
    if (message.has_raft()) {
      raft_log_->receive(source.node, std::move(*message.mutable_raft()));
    } else if (message.has_gateway_reply()) {
      send_to_local_gateway(std::move(*message.mutable_gateway_reply()));
    } else if (message.gateway_request().gateway().node() == source.node) {
      receive_forwarded_request(std::move(*message.mutable_gateway_request()));
    }
  }

  void receive_gateway_request(proto::GatewayRequest request) override {
    if (topology_.is_own_node_removed()) return;
    gateway_incarnations_[request.gateway().index()] = request.gateway().incarnation();
    if (!mirror_reads_.take_reads(request)) send_to_leader(std::move(request));
  }

  void process_pending_work() override {
    if (environment_.get_time() >= membership_.get_next_deadline()) {
      update_membership();
      if (!on_stopped_ && !topology_.is_own_node_removed())
        candidate_.advance_time(environment_.get_time());
    }
    if (topology_.is_own_node_removed()) {
      if (on_stopped_) std::exchange(on_stopped_, nullptr)();  // It has nothing to hand over.
      return;
    }
    update_node_monitor();
    update_acceptance();
    if (leader_ && !early_requests_.empty()) release_early_requests();
    if (leader_) leader_->run_pending_work();
    if (leader_ && leader_->is_stream_pending() && lineage_guard_.is_leader_accepted())
      candidate_.approve_stream();
    raft_log_->process_pending_work(environment_.get_time());
    if (caught_up_index_ == UINT64_MAX) {
      const raft::Status status = raft_log_->get_status();
      if (!status.is_recovering || (status.is_caught_up && membership_.is_own_node_standby()))
        caught_up_index_ = status.last_index;
    }
    if (leader_) {
      leader_->run_pending_work();
      leader_->send_messages();
    }
    update_mirrors();
    commit_replies_.evict_replies(
        [this](NodeId node) { return node_monitor_.get_commit_index(node); },
        environment_.get_time());
    if (on_stopped_) continue_stop();
  }

  TimePoint get_next_deadline() const override {
    if (topology_.is_own_node_removed()) return TimePoint::max();
    return std::min({raft_log_->get_next_deadline(), node_monitor_.get_next_deadline(),
                     membership_.get_next_deadline(),
                     leader_ ? leader_->get_next_deadline() : TimePoint::max()});
  }

  Duration get_tick_interval() const override {
    return leader_ ? leader_->get_tick_interval() : follower_tick_interval;
  }

  bool can_defer_log_callbacks() const override { return raft_log_->awaits_follower(); }

  void set_has_clients(bool has_clients) override { has_clients_ = has_clients; }

  void stop_gracefully(std::function<void()> on_stopped) override {
    on_stopped_ = std::move(on_stopped);
    stop_.start_timers();
    if (!topology_.is_own_node_removed()) continue_stop();
  }

  const mvcc::VersionStore& get_versions() const override { return state_.get_versions(); }
  const StandbyState& get_standby_state() const override { return state_.get_standby(); }

  void check_invariants() const override {
    if (leader_) leader_->check_invariants();
  }

  ReplicaStatus get_status() const override {
    const raft::Status status = raft_log_->get_status();
    const bool has_leader =
        status.leader == options_.address.node ? leader_ != nullptr : status.leader != 0;
    const bool is_unwitnessed = candidate_.is_site_unwitnessed(environment_.get_time());
    const bool is_isolated =
        node_monitor_.is_isolated() || topology_.is_own_node_removed() || is_unwitnessed;
    const bool is_standby =
        membership_.is_own_node_standby() && !status.voters.contains(options_.address.node);
    const bool is_serving = has_leader &&
                            (!status.is_recovering || (is_standby && status.is_caught_up)) &&
                            !is_isolated && (!leader_ || leader_->has_region_lease()) &&
                            !lineage_guard_.is_site_refused() &&
                            !lineage_guard_.is_awaiting_acceptance(environment_.get_time());
    return {status,
            is_serving,
            state_.get_cluster_version(),
            is_isolated,
            is_unwitnessed
                ? fmt::format("site {} {}", options_.address.site, kv::no_witness_condition)
            : is_serving                    ? ""
            : status.is_blocked_by_old_disk ? lineage_guard_.describe_old_disk()
                                            : lineage_guard_.get_problem(),
            node_monitor_.get_silent_nodes(),
            node_monitor_.get_recovering_nodes(),
            lineage_guard_.get_repair_term(),
            membership_.is_own_node_replaced() ||
                topology_.get_own_site().state != kv::SiteState::active,
            get_recovery_status().description,
            leader_ != nullptr && is_protected_,
            is_standby};
  }

 private:
  void apply_entry(LogIndex index, std::string_view payload) override {
    google::protobuf::Arena arena(arena_block_.data(), arena_block_.size());
    proto::EntryPayload& entry = *ReplicatedState::parse_entry(payload, arena);
    const ClusterVersion previous_version = state_.get_cluster_version();
    state_.get_versions().set_log_index(index);
    if (entry.closed_timestamp() != 0) {
      state_.get_versions().set_clock_sample({entry.closed_timestamp(), environment_.get_time()});
    }
    // At a timestamp before the recovery's end, this site's rows disagree with those of the others.
    if (is_site_recovering()) state_.get_versions().discard_history(entry.closed_timestamp());
    state_.get_notifications().begin_entry(index, raft_log_->get_log().get_term(index),
                                           state_.is_initial());
    state_.apply_entry(entry, environment_.get_time());
    candidate_.record_applied_entry(index, entry, environment_.get_time());
    mirror_controller_.report_witnessed_positions(entry, state_.get_standby());
    lineage_guard_.record_applied_entry(raft_log_->get_log().get_term(index), index);
    maintain_versions(index);
    publish_own_view();
    if (state_.get_cluster_version() != previous_version) {
      environment_.log_event(
          fmt::format("cluster version {} is active", to_integer(state_.get_cluster_version())));
      send_to_local_gateways({});
    }
    for (const proto::Record& record : entry.records()) {
      if (record.commit().has_gateway()) send_commit_reply(index, record.commit());
      if (record.has_standby()) release_commit_replies(record.standby().witnessed_index());
    }
    if (!state_.get_standby().is_streaming()) release_commit_replies(UINT64_MAX);
    if (leader_) leader_->on_entry_applied(index, entry.records_size());
  }

  // A node that a new leader does not count may have applied entries that this leader lacks.
  void publish_own_view() {
    if (has_unconfirmed_history_ && raft_log_->get_status().is_caught_up)
      has_unconfirmed_history_ = false;
    mirror_controller_.publish_own_view(state_.get_versions(), !has_unconfirmed_history_);
  }

  void maintain_versions(LogIndex applied_index) {
    mvcc::VersionStore& versions = state_.get_versions();
    const TimePoint now = environment_.get_time();
    // After a crash the rows may be ahead of the replay, but not of the log once it has caught up.
    // A leader that is still replaying sends such rows in a snapshot. They precede its own term.
    if (!versions.has_started() && applied_index >= caught_up_index_ &&
        raft_log_->get_log().get_term(applied_index) >= restore_term_) {
      versions.start_history(now);
    }
    if (now < next_collection_time_) return;
    next_collection_time_ = now + garbage_collection_interval;
    std::vector<std::shared_ptr<const void>> garbage = versions.take_garbage();
    if (garbage.empty()) return;
    environment_.run_in_background(
        txn::WorkKind::serialization, [garbage = std::move(garbage)]() mutable { garbage.clear(); },
        nullptr);
  }

  std::function<std::string()> capture_state() override { return state_.capture_state(); }
  void restore_state(std::string_view state) override {
    state_.restore_state(state);
    commit_replies_.drop_held_replies();
    state_.get_standby().record_restore(environment_.get_time());
    candidate_.record_restore(environment_.get_time());
    restore_term_ = raft_log_->get_status().term;
    publish_own_view();
  }
  LogIndex get_needed_index() const override {
    return leader_ ? leader_->get_needed_index() : site::get_needed_index(state_.get_log_readers());
  }

  void on_leadership_acquired(Term term) override {
    lineage_guard_.record_leadership_start(raft_log_->get_status(), environment_.get_time());
    update_membership();  // An earlier term may have changed the topology.
    update_acceptance();
    recovery_wait_deadline_ = environment_.get_time() + kv::recovery_wait_timeout;
    state_.get_versions().start_history(environment_.get_time());
    publish_own_view();
    LeaderResources resources{options_,
                              environment_,
                              *raft_log_,
                              state_,
                              row_store_,
                              executor_,
                              failure_detector_,
                              topology_,
                              membership_,
                              node_monitor_,
                              supported_versions_,
                              lineage_guard_,
                              mirror_controller_,
                              std::bind_front(&ReplicaImpl::send_to_gateway, this),
                              std::bind_front(&ReplicaImpl::get_recovery_status, this)};
    resources.stream_role =
        candidate_.begin_leadership(term, should_stream(topology_, state_), resources.stream);
    leader_ = std::make_unique<Leader>(resources, term, random_.draw_bits());
    announce_term(term);
    release_early_requests();
  }

  void on_leadership_lost() override {
    failure_detector_.record_leadership_end();
    leader_->cancel_operations();
    leader_.reset();
    lineage_guard_.record_leadership_end();
    candidate_.end_leadership();
  }

  void on_leader_changed(NodeId leader, Term term) override {
    leader_node_ = leader;
    if (!raft_log_->get_status().is_caught_up) has_unconfirmed_history_ = true;
    publish_own_view();
    early_requests_.clear();
    if (leader != 0 && leader != options_.address.node) announce_term(term);
  }

  void on_leadership_confirmed(std::uint64_t sequence) override {
    if (leader_) leader_->on_leadership_confirmed(sequence);
  }

  void follow_topology() {
    const kv::Topology::Site& site = topology_.get_known()->get_site(options_.address.site);
    // A standby node need never have voted. The witnesses then tell which disks are old.
    raft_log_->set_known_voters(topology_.get_known()->survival == kv::Survival::standby
                                    ? NodeSet()
                                    : site.get_nodes(kv::NodeState::active));
    supported_versions_.set_nodes(site.get_connected_nodes());
    node_monitor_.set_topology(*topology_.get_known());
    const kv::Topology& known = *topology_.get_known();
    failure_detector_.set_sites(known.get_sites());
    supported_versions_.set_sites(known.get_sites());
    lineage_guard_.set_topology(known);
    options_.views->publish_sites(known.get_data_sites());
    if (leader_) leader_->follow_topology();
  }

  void update_membership() {
    node_monitor_.set_building_mirrors(mirror_controller_.is_building_mirrors());
    membership_.update_target(environment_.get_time());
    is_protected_ = leader_ != nullptr && membership_.is_protected();
    lineage_guard_.set_has_silent_node(!node_monitor_.hears_all_nodes());
    node_monitor_.set_standby(membership_.is_own_node_standby(),
                              candidate_.has_stream_checkpoint());
    // The other sites' entries fill raft::Options::retained_log_bytes within seconds.
    raft_log_->set_member_retention_timeout(
        state_.get_standby().is_streaming() ? absent_node_retention_timeout : 0s);
    node_monitor_.set_drained(membership_.is_own_node_replaced() && !has_clients_);
  }

  // With survival "standby", the witnesses tell which disks are current.
  void update_acceptance() {
    const raft::Status status = raft_log_->get_status();
    if (!std::exchange(is_blocked_by_old_disk_, status.is_blocked_by_old_disk) &&
        is_blocked_by_old_disk_) {
      environment_.log_event(
          fmt::format("this site does not serve: {}", lineage_guard_.describe_old_disk()));
    }
    lineage_guard_.update_acceptance(status, environment_.get_time());
    if (!lineage_guard_.has_current_disk() || state_.get_standby().is_streaming()) {
      raft_log_->set_position_recorded(false);
    } else if (state_.get_cluster_version() >= ClusterVersion::v6) {
      raft_log_->set_position_recorded(true);
    }
  }

  void send_to_leader(proto::GatewayRequest request) {
    if (leader_) return receive_request_as_leader(std::move(request));
    if (is_blocked_by_old_disk_ && starts_data_access(request)) {
      return refuse_request(
          request, Error(error_code::serialization_failure, lineage_guard_.describe_old_disk()));
    }
    if (leader_node_ == 0 || leader_node_ == options_.address.node) return;
    const StreamKind stream_kind = choose_stream_kind(
        request.has_snapshot() ? request.ByteSizeLong() : txn::estimate_size(request.round()));
    proto::PeerMessage envelope;
    *envelope.mutable_gateway_request() = std::move(request);
    send_within_site(leader_node_, stream_kind, std::move(envelope));
  }

  void receive_stream_message(NodeAddress source, proto::StreamMessage message) {
    // Only an accepted and recovered site's data may enter a mirror.
    if (leader_ && get_status().is_serving && !is_site_recovering())
      leader_->receive_stream_message(source, std::move(message));
  }

  // A leader in another region would only add a hop over the WAN.
  NodeId find_relay_node() const {
    const kv::Topology& topology = *topology_.get_known();
    const NodeAddress leader{options_.address.site, leader_node_};
    const bool is_usable = leader != options_.address && topology.find_node(leader) != nullptr &&
                           !topology.are_in_different_regions(options_.address, leader);
    return is_usable ? leader_node_ : NodeId{};
  }

  // Until a node has caught up, its catalog may be older than its mirrors.
  void update_mirrors() {
    const TimePoint now = environment_.get_time();
    if (!mirror_controller_.is_update_due(now) || !state_.get_versions().has_started()) return;
    mirror_controller_.update_mirrors(now, leader_ != nullptr, find_relay_node(),
                                      options_.has_mirrors_on_followers);
    raft_log_->set_has_readers(mirror_controller_.has_demand(now));
    mirror_reads_.sweep_timeouts();
  }

  // Followers hear of an election before its winner has applied the earlier terms' entries.
  void receive_forwarded_request(proto::GatewayRequest request) {
    if (mirror_reads_.take_reads(request)) return;
    if (leader_) return receive_request_as_leader(std::move(request));
    if (leader_node_ == options_.address.node) early_requests_.push_back(std::move(request));
  }

  kv::RecoveryStatus get_recovery_status() const {
    // A follower learns the term from its leader's first entry.
    const Term term = lineage_guard_.get_repair_term();
    return recovery_fence_.get_status(term != 0 ? term : Term{state_.get_lineage().repair_term()});
  }

  bool is_site_recovering() const {
    return get_recovery_status().state != kv::RecoveryState::complete;
  }

  void receive_request_as_leader(proto::GatewayRequest request) {
    const bool is_fenced = is_site_recovering() && !request.is_maintenance() && !request.has_call();
    if (lineage_guard_.is_awaiting_acceptance(environment_.get_time()) ||
        ((is_fenced || leader_->is_awaiting_witness()) &&
         environment_.get_time() < recovery_wait_deadline_)) {
      return early_requests_.push_back(std::move(request));
    }
    // The jobs of a draining site must end before it closes.
    const kv::SiteState site_state = topology_.get_own_site().state;
    const bool is_inactive = site_state != kv::SiteState::active && !request.has_call() &&
                             !(site_state == kv::SiteState::draining && request.is_maintenance());
    const bool is_refused = lineage_guard_.is_site_refused() || is_fenced || is_inactive ||
                            !leader_->has_region_lease();
    if (!is_refused || !starts_data_access(request))
      return leader_->receive_gateway_request(std::move(request));
    refuse_request(
        request,
        is_inactive ? Error(error_code::serialization_failure,
                            fmt::format("site {} is {}, and starts no transaction",
                                        options_.address.site, kv::get_state_name(site_state)))
        : lineage_guard_.is_site_refused()
            ? Error(error_code::serialization_failure, lineage_guard_.describe_refusal())
        : is_fenced ? txn::make_recovering_site_error(options_.address.site, get_recovery_status())
                    : txn::make_site_error(options_.address.site, kv::no_witness_condition));
  }

  void refuse_request(const proto::GatewayRequest& request, const Error& error) {
    for (proto::GatewayReply& reply : make_refusals(request, kv::encode_error(error)))
      send_to_gateway(request.gateway(), std::move(reply));
  }

  void release_early_requests() {
    if (lineage_guard_.is_awaiting_acceptance(environment_.get_time())) return;
    for (proto::GatewayRequest& request : std::exchange(early_requests_, {})) {
      receive_request_as_leader(std::move(request));
    }
  }

  void receive_site_message(NodeAddress source, ClusterVersion supported_version,
                            proto::SiteMessage message) {
    using Sender = txn::FailureDetector::Sender;

    // Either side would ignore fields that the other relies on, so the sites stay disconnected.
    if (supported_version < min_active_cluster_version ||
        supported_version <
            (leader_ ? leader_->get_cluster_version() : state_.get_cluster_version()) ||
        decode_cluster_version(message.cluster_version()) > options_.supported_version) {
      return report_incompatible_node(source, supported_version);
    }
    const Sender sender =
        failure_detector_.record_message(source, message, environment_.get_time());
    if (sender == Sender::deposed_leader) return;
    if (message.has_heartbeat()) {
      node_monitor_.receive_heartbeat(source.site, message.heartbeat());
      supported_versions_.record_site_version(
          source.site, decode_cluster_version(message.heartbeat().site_supported_version()));
    }
    if (leader_) {
      leader_->receive_site_message(source.site, std::move(message), sender == Sender::new_leader);
      release_commit_replies(leader_->get_final_index());
    }
  }

  bool drop_if_fenced(NodeAddress source, const proto::SiteMessage& message) {
    if (!leader_) {
      return txn::get_takeover_epoch(message.term()) <
             get_fence_epoch(state_.get_standby().get_site(source.site).summary);
    }
    if (!leader_->is_fenced(source.site, message.term())) return false;
    proto::TakeoverMessage notice;
    notice.set_fenced_term(message.term());
    if (message.has_heartbeat()) send_takeover_message(source, std::move(notice));
    return true;
  }

  void receive_takeover_message(NodeAddress source, proto::TakeoverMessage message) {
    const TimePoint now = environment_.get_time();
    if (message.has_reply())
      return candidate_.receive_reply(source, std::move(*message.mutable_reply()), now);
    if (message.has_fenced_term()) return candidate_.record_fence(message.fenced_term(), now);
    if (message.has_member_reply()) return candidate_.receive_member_reply(message.member_reply());
    if (!message.has_request() || message.request().origin() != lineage_guard_.get_origin()) return;
    if (source.site == options_.address.site) {
      *message.mutable_member_reply() = candidate_.make_member_reply(message.request());
      return send_takeover_message(source, std::move(message));
    }
    if (!leader_) return;
    if (auto reply = leader_->receive_takeover_request(source, message.request())) {
      *message.mutable_reply() = std::move(*reply);
      send_takeover_message(source, std::move(message));
    }
  }

  void send_takeover_message(NodeAddress destination, proto::TakeoverMessage message) {
    const StreamKind stream_kind = choose_stream_kind(message.ByteSizeLong());
    proto::PeerMessage envelope;
    *envelope.mutable_takeover() = std::move(message);
    environment_.send_message(destination, stream_kind, std::move(envelope));
  }

  // A leader on old disks must not overwrite the standby. They may predate the stream.
  bool may_replicate_to(NodeId node) const {
    const std::optional<StreamRole> role = candidate_.get_role();
    if (role == StreamRole::primary || !raft_log_->get_status().learners.contains(node))
      return true;
    const kv::Topology& topology = *topology_.get_known();
    return !state_.get_standby().is_streaming() &&
           ((role && topology.survival != kv::Survival::standby) ||
            !topology.are_in_different_regions(options_.address, {options_.address.site, node}));
  }

  void report_incompatible_node(NodeAddress source, ClusterVersion supported_version) {
    if (!incompatible_nodes_.insert(source).second) return;
    if (supported_version < min_active_cluster_version) {
      return environment_.log_event(fmt::format(
          "ignoring site {} node {}, which runs release 0.3.0 or earlier (cluster version {}): "
          "stop every node of that release, upgrade it, and start it again",
          source.site, source.node, to_integer(supported_version)));
    }
    environment_.log_event(
        fmt::format("ignoring site {} node {}, which supports cluster version {} where this node "
                    "supports {}: upgrade the older one",
                    source.site, source.node, to_integer(supported_version),
                    to_integer(options_.supported_version)));
  }

  // The gateway's own node replies too, so the client gets its result even if the leader fails.
  void send_commit_reply(LogIndex index, const proto::CommitRecord& commit) {
    proto::GatewayReply reply;
    reply.mutable_round()->set_transaction_id(commit.transaction_id());
    reply.mutable_round()->set_round_number(commit.round_number());
    *reply.mutable_round()->mutable_results() = commit.results();
    const bool is_own_gateway = commit.gateway().node() == options_.address.node;
    if (!is_own_gateway)
      commit_replies_.add_reply(commit.gateway().node(), index, reply.round(),
                                environment_.get_time());
    if (!leader_ && !is_own_gateway) return;
    if (commit.intent_index() > (leader_ ? leader_->get_final_index() : LogIndex()))
      return commit_replies_.hold_reply(commit.intent_index(), commit.gateway(), std::move(reply));
    send_to_gateway(commit.gateway(), std::move(reply));
  }

  void release_commit_replies(LogIndex witnessed_index) {
    commit_replies_.release_replies(witnessed_index,
                                    std::bind_front(&ReplicaImpl::send_to_gateway, this));
  }

  void announce_term(Term term) {
    proto::GatewayReply reply;
    reply.set_leader_term(term);
    send_to_local_gateways(reply);
  }

  void send_to_local_gateways(const proto::GatewayReply& reply) {
    for (const auto& [index, incarnation] : gateway_incarnations_) {
      proto::GatewayAddress gateway;
      gateway.set_node(options_.address.node);
      gateway.set_index(index);
      gateway.set_incarnation(incarnation);
      send_to_gateway(gateway, reply);
    }
  }

  void send_to_gateway(const proto::GatewayAddress& gateway, proto::GatewayReply reply) {
    if (reply.status().status() == proto::TRANSACTION_COMMITTED) {
      // A reply with the results must precede the status.
      release_commit_replies(leader_ ? leader_->get_final_index() : LogIndex());
      if (auto round = commit_replies_.find_reply(gateway.node(),
                                                  TransactionId{reply.status().transaction_id()})) {
        *reply.mutable_round() = std::move(*round);
      }
    }
    reply.set_gateway_index(gateway.index());
    reply.set_incarnation(gateway.incarnation());
    reply.set_cluster_version(to_integer(state_.get_cluster_version()));
    if (gateway.node() == options_.address.node) return send_to_local_gateway(std::move(reply));
    const StreamKind stream_kind = choose_stream_kind(
        reply.has_round() ? txn::estimate_size(reply.round().results()) : reply.ByteSizeLong());
    proto::PeerMessage envelope;
    *envelope.mutable_gateway_reply() = std::move(reply);
    send_within_site(gateway.node(), stream_kind, std::move(envelope));
  }

  // Drops the replies for gateways from before a restart, which a log replay produces.
  void send_to_local_gateway(proto::GatewayReply reply) {
    const auto found = gateway_incarnations_.find(reply.gateway_index());
    if (found != gateway_incarnations_.end() && found->second == reply.incarnation()) {
      environment_.send_gateway_reply(std::move(reply));
    }
  }

  void send_within_site(NodeId node, StreamKind stream_kind, proto::PeerMessage message) {
    message.set_supported_version(to_integer(options_.supported_version));
    topology_.stamp_message(message);
    environment_.send_message({options_.address.site, node}, stream_kind, std::move(message));
  }

  void update_node_monitor() {
    const bool was_isolated = node_monitor_.is_isolated();
    node_monitor_.advance_time(environment_.get_time(), raft_log_->get_status());
    // No commit or election waits for a standby.
    const bool has_remote_voters =
        std::ranges::any_of(raft_log_->get_status().voters, [this](NodeId node) {
          return topology_.get_known()->are_in_different_regions(options_.address,
                                                                 {options_.address.site, node});
        });
    raft_log_->set_link_conditions(has_remote_voters || !topology_.is_standby_applied()
                                       ? node_monitor_.get_round_trip_time()
                                       : 0us,
                                   node_monitor_.get_timeout_factor());
    raft_log_->set_learner_round_trip_time(node_monitor_.get_round_trip_time());
    if (leader_) leader_->record_sync_duration(node_monitor_.get_site_sync_duration());
    if (node_monitor_.is_isolated() == was_isolated) return;
    environment_.log_event(
        was_isolated ? "accepting clients again"
                     : "disconnecting clients: this node cannot reach the leader of its site");
  }

  void send_node_report(NodeAddress destination, const proto::NodeReport& report) {
    proto::PeerMessage envelope;
    *envelope.mutable_node_report() = report;
    topology_.stamp_message(envelope);
    environment_.send_message(destination, StreamKind::control, std::move(envelope));
  }

  bool transfer_leadership(const Successor& successor) {
    // An unverified leader reaches no site until its campaign ends, and so would any successor.
    if (candidate_.get_role() != StreamRole::primary && state_.get_standby().is_streaming() &&
        !node_monitor_.has_link_to_silent_site(successor.node))
      return false;
    if (!raft_log_->transfer_leadership_to(successor.node)) return false;
    environment_.log_event(
        fmt::format("handing leadership to node={}: {}", successor.node, successor.reason));
    return true;
  }

  void continue_stop() {
    if (stop_.advance_time(leader_.get(), node_monitor_.get_round_trip_time()))
      std::exchange(on_stopped_, nullptr)();
  }

  const ReplicaOptions options_;
  ReplicaEnvironment& environment_;
  kv::RowStore& row_store_;
  kv::OperationExecutor& executor_;
  Random random_;
  ReplicatedState state_;
  std::vector<char> arena_block_ = std::vector<char>(arena_block_bytes);  // Reused for each entry.
  TopologyTracker topology_;
  txn::FailureDetector failure_detector_;
  SupportedVersions supported_versions_;
  absl::btree_set<NodeAddress> incompatible_nodes_;  // Each is reported once.
  CommitReplyCache commit_replies_;
  LineageGuard lineage_guard_;
  MirrorController mirror_controller_{{options_.address.site, options_.mirrors, *options_.views,
                                       row_store_, executor_, failure_detector_}};
  MirrorReads mirror_reads_{{options_.views, executor_, environment_,
                             std::bind_front(&ReplicaImpl::send_to_gateway, this),
                             std::bind_front(&ReplicaImpl::send_to_leader, this)}};
  LogIndex caught_up_index_ = UINT64_MAX;
  bool has_unconfirmed_history_ = false;
  Term restore_term_ = 0;  // The current one at the last restore_state().
  TimePoint next_collection_time_;
  const std::unique_ptr<raft::ReplicatedLog> raft_log_;
  NodeMonitor node_monitor_;
  MembershipController membership_{
      options_.address,
      topology_,
      *raft_log_,
      node_monitor_,
      state_.get_standby(),
      {.find_standby_problem =
           [this] { return leader_ ? leader_->find_standby_problem() : "it has no leader"; },
       .get_min_standby_index =
           [this] { return leader_ ? leader_->get_min_standby_index() : LogIndex(); }}};
  TakeoverCandidate candidate_{
      options_.address,
      *raft_log_,
      state_.get_standby(),
      ~options_.seed,
      {.get_topology = [this]() -> const kv::Topology& { return *topology_.get_known(); },
       .get_origin = [this] { return lineage_guard_.get_origin(); },
       .get_cluster_version = [this] { return state_.get_cluster_version(); },
       .send_request =
           [this](NodeAddress destination, const proto::TakeoverRequest& request) {
             proto::TakeoverMessage message;
             *message.mutable_request() = request;
             send_takeover_message(destination, std::move(message));
           },
       .log_event = std::bind_front(&ReplicaEnvironment::log_event, &environment_)}};
  bool is_protected_ = false;
  bool is_blocked_by_old_disk_ = false;
  bool has_clients_ = true;
  std::unique_ptr<Leader> leader_;
  NodeId leader_node_ = 0;
  RecoveryFence recovery_fence_{executor_, row_store_};
  TimePoint recovery_wait_deadline_;
  std::vector<proto::GatewayRequest> early_requests_;  // From the election until it serves.
  absl::btree_map<std::uint32_t, std::uint32_t> gateway_incarnations_;  // By gateway index.

  std::function<void()> on_stopped_;
  GracefulStop stop_{*raft_log_, environment_};
};

}  // namespace

std::unique_ptr<Replica> create_replica(const ReplicaOptions& options, raft::LogStore& log_store,
                                        kv::RowStore& row_store, kv::OperationExecutor& executor,
                                        ReplicaEnvironment& environment) {
  return std::make_unique<ReplicaImpl>(options, log_store, row_store, executor, environment);
}

}  // namespace interlock::site

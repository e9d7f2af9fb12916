#include "site/leader.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"
#include "kv/error_conversion.h"
#include "kv/forced_recovery.h"
#include "kv/site_calls.h"
#include "txn/errors.h"

namespace interlock::site {
namespace {

// The logged bound stays this far ahead of the clock. It is the length of a lease, and the most
// that the clock jumps in a failover.
constexpr Duration min_clock_bound_lead = 2500ms;
constexpr Duration max_clock_bound_lead = 3s;
// A bound counts only once it is applied, so a slower log than this needs a longer lead.
constexpr Duration slow_log_latency = 1s;
constexpr Duration max_extra_clock_bound_lead = 12s;
// A leader that has committed nothing for this long sends nothing to other sites. They then treat
// it as failed, before they discard the versions that a stale read of its mirror needs.
constexpr Duration silent_stall_timeout = 10s;
constexpr std::size_t max_bulk_backlog_bytes = std::size_t{128} << 20;

}  // namespace

Leader::Leader(const LeaderResources& resources, Term term, std::uint64_t seed)
    : resources_(resources),
      log_(resources.raft_log, resources.state, resources.row_store, resources.environment,
           resources.lineage_guard, ticks_),
      context_{
          .site = resources.options.address.site,
          .term = term,
          .log = log_,
          .failure_detector = resources.failure_detector,
          .run_in_background =
              [this](txn::WorkKind kind, std::function<void()> work,
                     std::function<void()> on_done) {
                if (!on_done)
                  return resources_.environment.run_in_background(kind, std::move(work), nullptr);
                resources_.environment.run_in_background(
                    kind, std::move(work),
                    lifetime_.bind_callback([this, on_done = std::move(on_done)] {
                      update_time();
                      on_done();
                    }));
              },
          .max_worker_operation_count = 2 * resources.options.worker_thread_count,
          .is_congested = std::bind_front(&Leader::is_congested, this),
          .get_reply_backlog_bytes =
              [this](NodeId node) {
                return resources_.environment.get_bulk_backlog_bytes({context_.site, node});
              },
          .reply_memory = MemoryBudget(resources.options.max_reply_bytes),
          .get_recovery_status = resources.get_recovery_status,
          .contention = resources.options.contention,
          .mirrors = resources.options.mirrors != nullptr ? resources.options.views : nullptr,
          .random = Random(seed),
          .outbox = txn::Outbox(resources.failure_detector.get_all_sites().get_max()),
          .round_trip_times = txn::RoundTripTimes(term),
          .now = resources.environment.get_time(),
          // A commit's votes precede its timestamp, which is within this site's bound.
          .vote_times =
              std::vector(resources.failure_detector.get_all_sites().get_max().get_value(),
                          resources.state.get_clock_bound()),
      },
      tuner_(resources.options.tuner, context_.site, context_.get_sites(),
             resources.state.get_tuner_state(), context_.random.draw_bits(), context_.now),
      participant_(context_, resources.row_store, resources.executor),
      delivery_(context_),
      coordinator_(context_, participant_, delivery_, tuner_, resources.send_to_gateway),
      resolver_({context_, log_, resources.state, participant_, coordinator_, delivery_,
                 resources.options.retained_decision_count}),
      snapshots_(context_, resources.state.get_versions(), resources.row_store, resources.executor,
                 resources.send_to_gateway),
      backup_(context_, log_, resources.state, resources.row_store),
      publisher_({context_, resources.raft_log, resources.state.get_versions(), resources.row_store,
                  resources.environment,
                  [this] {
                    return log_.has_unapplied_transaction_records() ? LogicalTime()
                                                                    : close_timestamp();
                  },
                  resources.state.get_clock_bound() + 1, min_clock_bound_lead,
                  resources.options.min_unversioned_bytes_per_second, log_,
                  [this] { return resources_.mirror_controller.may_have_mirrored_tables(); },
                  resources.topology, resources.options.has_mirrors_on_followers}),
      exporter_(
          {context_, resources.raft_log, resources.state, resources.row_store, resources.executor,
           resources.environment,
           [this] { return log_.has_unapplied_records() ? LogicalTime() : close_timestamp(); },
           resources.topology}),
      call_handler_{resources.options.address.node,
                    resources.node_monitor,
                    context_,
                    coordinator_,
                    participant_,
                    tuner_,
                    backup_,
                    resources.row_store,
                    resources.executor,
                    resources.mirror_controller,
                    exporter_,
                    resources.state,
                    resources.topology,
                    resources.membership,
                    log_,
                    resources.lineage_guard,
                    resolver_,
                    notifications_} {
  resources.failure_detector.record_leadership_start(term, context_.now);
  follow_topology();
  // A new cluster has no nodes of an earlier release to wait for.
  log_.activate_cluster_version(resources.state.is_initial() ? resources.options.supported_version
                                                             : min_active_cluster_version);
  start_stream();
  context_.clock.start_at(resources.state.get_clock_bound() + 1, context_.now);
  renew_clock_bound();
  participant_.restore_prepared(resources.state.list_prepared_ids());
  // Its log may lack the outcome of a transaction, and its records survive a resumption.
  if (resources.stream_role == StreamRole::unverified) return;
  for (const auto& [id, commit] : resources.state.get_unacknowledged_commits()) {
    delivery_.deliver_commit(id, commit.prepared_sites, commit.timestamp);
  }
  const Term repair_term = resources.lineage_guard.get_repair_term();
  resolver_.start_term(repair_term == kv::unknown_recovery_term ? Term() : repair_term,
                       resources.raft_log.get_log());
  intent_resolver_.start_term();
  // No earlier term can commit anything more, and each site's first message holds those commits.
  list_earlier_commits();
}

void Leader::follow_topology() {
  const kv::Topology& topology = *resources_.topology.get_known();
  context_.follow_sites(topology.sites.size());
  const SiteSet removed_sites = SiteSet::from_count(topology.sites.size()) - topology.get_sites();
  for (const SiteId site : removed_sites) context_.round_trip_times.forget_site(site);
  reported_unreachable_sites_ &= ~removed_sites.get_mask();
  tuner_.set_sites(topology.get_sites());
  delivery_.set_removed_sites(removed_sites.get_mask());
  resolver_.set_sites(topology.get_data_sites(), removed_sites);
  set_standby_nodes();
}

void Leader::update_time() {
  context_.now = resources_.environment.get_time();
  renew_clock_bound();
}

void Leader::renew_clock_bound() {
  const txn::LogicalTime clock = context_.read_clock();
  if (clock <= last_renewal_clock_ + (max_clock_bound_lead - min_clock_bound_lead).count() &&
      proposed_clock_bound_ != 0) {
    return;
  }
  last_renewal_clock_ = clock;
  proposed_clock_bound_ = std::max<txn::LogicalTime>(
      proposed_clock_bound_, clock + (max_clock_bound_lead + extra_clock_bound_lead_).count());
  proto::Record record;
  record.set_clock_bound(proposed_clock_bound_);
  log_.append_record(std::move(record), [this, proposal_time = context_.now] {
    adjust_clock_bound_lead(context_.now - proposal_time);
  });
  log_stream_floor();
}

// A site of one node syncs twice for each write of its log, and has no node with a faster disk to
// elect. A larger site keeps the fixed lead, from which ChangePublisher detects a deposed leader.
void Leader::adjust_clock_bound_lead(Duration log_latency) {
  const bool is_slow = get_site_nodes(context_.site).size() == 1 && log_latency > slow_log_latency;
  // The next bound may wait for one write of the log, and then for its own.
  extra_clock_bound_lead_ = is_slow ? std::min(2 * log_latency, max_extra_clock_bound_lead) : 0us;
}

void Leader::receive_heartbeat(SiteId source, const proto::SiteMessage& message) {
  context_.round_trip_times.record_heartbeat(source, context_.now, message, queue_delay_);
  resources_.failure_detector.set_round_trip_time(source,
                                                  context_.round_trip_times.get_estimate(source),
                                                  context_.round_trip_times.is_too_slow(source));
  const std::optional<Duration> mean = context_.round_trip_times.get_mean();
  if (mean) tuner_.set_round_trip_time(*mean);
  context_.tick_interval =
      TickSchedule::choose_interval(resources_.options.max_tick_interval, mean);
  ticks_.set_interval(context_.tick_interval);
}

void Leader::handle_site_message(SiteId source, proto::SiteMessage message, bool is_new_leader) {
  update_time();
  log_.activate_cluster_version(decode_cluster_version(message.cluster_version()));
  context_.clock.move_past(message.clock(), context_.now);
  renew_clock_bound();
  backup_.mark_log(message.backup_id());
  if (is_new_leader) {
    send_heartbeat(source);
    delivery_.schedule_resend(source);
    participant_.schedule_inquiries(source);
    next_sweep_time_ = context_.now;
  }
  resolver_.receive_message(source, message);
  dispatch_message(source, message);
  intent_resolver_.receive_message(source, message);
  coordinator_.receive_clock(source, message);
}

void Leader::dispatch_message(SiteId source, proto::SiteMessage& message) {
  const auto is_from_home = [&](const auto& body) {
    return get_home_site(TransactionId{body.transaction_id()}) == source;
  };
  participant_.prefetch_decisions(message);
  coordinator_.prefetch_replies(message);
  participant_.receive_watermark(source, message.term(), message.watermark());
  for (const proto::Decision& decision : message.decisions()) receive_decision(source, decision);
  if (message.lists_earlier_commits()) participant_.abort_earlier_terms(source, message.term());
  for (proto::Execute& execute : *message.mutable_executes()) {
    if (is_from_home(execute)) participant_.receive_execute(std::move(execute));
  }
  for (proto::ExecuteReply& reply : *message.mutable_execute_replies()) {
    coordinator_.receive_execute_reply(source, reply);
  }
  for (const std::uint64_t id : message.acknowledged_ids()) {
    delivery_.receive_acknowledgement(source, TransactionId{id});
  }
  for (const proto::LeaseRequest& request : message.lease_requests()) {
    if (is_from_home(request)) participant_.receive_lease_request(request);
  }
  for (const proto::LeaseReply& reply : message.lease_replies()) {
    coordinator_.receive_lease_reply(source, reply);
  }
  for (const proto::Inquiry& inquiry : message.inquiries()) receive_inquiry(source, inquiry);
  for (const std::uint64_t id : message.blocking_ids()) {
    coordinator_.abort_if_stalled(TransactionId{id});
  }
  for (const proto::Preemption& preemption : message.preemptions()) {
    coordinator_.receive_preemption(preemption);
  }
  for (const proto::TimeoutNotice& notice : message.timeout_notices()) {
    participant_.receive_timeout_notice(notice);
  }
  for (const proto::RankNotice& notice : message.rank_notices()) {
    if (is_from_home(notice)) participant_.receive_rank_notice(notice);
  }
  snapshots_.receive_site_message(source, message);
  for (const proto::RemoteCall& call : message.calls()) receive_call(source, call);
  for (const proto::TunerMessage& tuner_message : message.tuner_messages()) {
    tuner_.receive_message(context_.now, source, tuner_message);
  }
}

void Leader::receive_decision(SiteId source, const proto::Decision& decision) {
  const TransactionId id{decision.transaction_id()};
  if (!context_.is_valid_site(get_home_site(id))) return;
  // It may be a late copy of a lost commit, which this site has since reported not to know.
  if (source != get_home_site(id) &&
      (participant_.precedes_recovery(id) || resolver_.is_orphaned(id)))
    return;
  if (decision.forward_to() == 0) return participant_.receive_decision(decision);
  if (!context_.is_valid_site(decision.forward_to())) return;
  proto::Decision& forwarded = *context_.outbox.get_message(decision.forward_to()).add_decisions();
  forwarded = decision;
  forwarded.clear_forward_to();
}

// Answers as the home site, or as a third site that knows the decision or can reach the home site.
void Leader::receive_inquiry(SiteId source, const proto::Inquiry& inquiry) {
  const TransactionId id{inquiry.transaction_id()};
  const SiteId home_site = get_home_site(id);
  const SiteId forward_to = inquiry.origin_site() == source ? 0 : inquiry.origin_site();
  const auto send_decision = [this, source, id, forward_to](bool is_committed,
                                                            LogicalTime timestamp) {
    proto::Decision& decision = *context_.outbox.get_message(source).add_decisions();
    decision.set_transaction_id(to_integer(id));
    decision.set_outcome(is_committed ? proto::OUTCOME_COMMIT : proto::OUTCOME_ABORT);
    decision.set_timestamp(timestamp);
    decision.set_forward_to(forward_to);
  };
  if (home_site == context_.site) {
    // Past the horizon, a commit would still be on record until the inquirer acknowledged it.
    return coordinator_.resolve_status(
        id, [this, id, send_decision](proto::TransactionStatus status) {
          if (status != proto::TRANSACTION_PENDING) {
            const bool is_committed = status == proto::TRANSACTION_COMMITTED;
            send_decision(is_committed, is_committed ? find_commit_timestamp(id) : LogicalTime());
          }
        });
  }
  if (!context_.is_valid_site(home_site)) return;
  if (const std::optional<proto::Decision> decision = participant_.find_decision(id)) {
    send_decision(decision->outcome() == proto::OUTCOME_COMMIT, decision->timestamp());
  } else if (context_.is_reachable(home_site)) {
    *context_.outbox.get_message(home_site).add_inquiries() = inquiry;
  }
}

// Only a participant that has lost the end of its log asks about a commit that it has acknowledged.
LogicalTime Leader::find_commit_timestamp(TransactionId id) const {
  if (const LogicalTime timestamp = delivery_.get_timestamp(id); timestamp != 0) return timestamp;
  const auto commits = resources_.state.get_recovery().get_retained_commits(context_.site);
  const auto found = std::ranges::find(commits, id, &kv::CommitStamp::id);
  return found == commits.end() ? LogicalTime() : found->timestamp;
}

void Leader::receive_gateway_request(proto::GatewayRequest request) {
  update_time();
  log_.activate_cluster_version(decode_cluster_version(request.cluster_version()));
  if (request.has_snapshot()) {
    return snapshots_.receive_gateway_request(request.gateway(),
                                              std::move(*request.mutable_snapshot()));
  }
  if (request.has_position_request_number()) return answer_position_request(request);
  if (!request.has_call()) return coordinator_.receive_gateway_request(std::move(request));
  const SiteId site = request.call().call().site();
  const bool is_reachable = context_.is_valid_site(site) && context_.is_reachable(site);
  proto::RemoteCall& call =
      *context_.outbox.get_message(is_reachable ? site : context_.site).add_calls();
  *call.mutable_gateway() = request.gateway();
  if (is_reachable) {
    *call.mutable_request() = request.call();
    return;
  }
  call.mutable_reply()->set_call_id(request.call().call_id());
  *call.mutable_reply()->mutable_error() = kv::encode_error(
      context_.is_valid_site(site) ? txn::make_unreachable_error(site)
                                   : Error(error_code::invalid_parameter_value,
                                           fmt::format("site {} does not exist", site)));
}

// A follower may have applied an entry, and acknowledged its commits, before this node. A barrier
// then both catches up and confirms the leadership.
void Leader::answer_position_request(const proto::GatewayRequest& request) {
  const auto make_reply = [this, number = request.position_request_number()] {
    proto::GatewayReply reply;
    proto::ReadPosition& position = *reply.mutable_position();
    position.set_request_number(number);
    position.set_log_index(log_.get_applied_index());
    position.mutable_vote_times()->Add(context_.vote_times.begin(), context_.vote_times.end());
    // A change of the catalog whose prepare is not applied will vote with a later clock.
    const LogicalTime closed_timestamp = close_timestamp();
    position.set_catalog_version(context_.catalog.get_version());
    position.set_catalog_timestamp(closed_timestamp);
    position.set_tick_interval_us(context_.tick_interval.count());
    position.set_staleness_margin_us(snapshots_.get_staleness_margin(/*read_sites=*/0).count());
    if (!log_.has_unapplied_commit(closed_timestamp))
      position.set_closed_timestamp(closed_timestamp);
    return reply;
  };
  const raft::Status status = resources_.raft_log.get_status();
  if (log_.get_applied_index() == 0 || status.applied_index < status.commit_index) {
    return log_.append_barrier([this, make_reply, gateway = request.gateway()] {
      log_.run_with_region_lease(
          [this, gateway, reply = make_reply()] { resources_.send_to_gateway(gateway, reply); });
    });
  }
  log_.confirm_leadership([this, reply = make_reply(), gateway = request.gateway()] {
    resources_.send_to_gateway(gateway, reply);
  });
}

void Leader::receive_stream_message(NodeAddress source, proto::StreamMessage message) {
  update_time();
  publisher_.receive_message(source, std::move(message));
}

void Leader::receive_call(SiteId source, const proto::RemoteCall& call) {
  if (call.has_reply()) {
    proto::GatewayReply reply;
    *reply.mutable_call() = call.reply();
    return resources_.send_to_gateway(call.gateway(), std::move(reply));
  }
  const auto send_answer = [this, source, call](Result<proto::TextTable> result) {
    // A listener's or log reader's position is the last applied entry, which may have no record.
    // This makes the message depend on that entry, so that the position survives a takeover.
    if (source != context_.site && !kv::is_system_view(call.request().call().name()))
      log_.run_when_witnessed([] {});
    const std::size_t byte_count = result.has_value() ? result->ByteSizeLong() : 0;
    proto::RemoteCall& answer = *context_.outbox.get_message(source, byte_count).add_calls();
    *answer.mutable_gateway() = call.gateway();
    answer.mutable_reply()->set_call_id(call.request().call_id());
    if (result.has_value()) {
      *answer.mutable_reply()->mutable_table() = std::move(*result);
    } else {
      *answer.mutable_reply()->mutable_error() = kv::encode_error(result.error());
    }
  };
  // Backups, feeds and archives get only witnessed entries. Another site witnesses what it
  // receives.
  if (source != context_.site || !log_.needs_witness() ||
      kv::is_system_view(call.request().call().name()))
    return call_handler_.run_call(call.request().call(), send_answer);
  call_handler_.run_call(call.request().call(), [this, send_answer](auto result) {
    log_.run_when_witnessed(std::bind_front(send_answer, std::move(result)));
  });
}

void Leader::on_entry_applied(LogIndex index, std::size_t record_count) {
  update_time();
  participant_.on_records_applied(log_.get_applied_count() + record_count);
  log_.complete_entry(index, record_count);
  snapshots_.on_entry_applied();
  notifications_.on_entry_applied(context_.now);
}

void Leader::on_leadership_confirmed(std::uint64_t sequence) {
  update_time();
  log_.complete_confirmations(sequence);
}

void Leader::run_pending_work() {
  update_time();
  update_queue_delay();
  update_site_health();
  if (context_.now >= next_sweep_time_) sweep_timeouts();
  if (context_.now >= next_heartbeat_time_) {
    next_heartbeat_time_ = find_next_multiple(context_.now, txn::heartbeat_interval);
    for (const SiteId site : context_.get_sites()) {
      if (site != context_.site) send_heartbeat(site);
    }
  }
  // The coordinator and the participant of this site exchange messages without the network.
  const auto dispatch = [this](SiteId site, proto::SiteMessage message, bool /*is_bulk*/) {
    stamp_message(site, message);
    dispatch_message(site, message);
  };
  do {
    coordinator_.admit_transactions();
    coordinator_.start_due_home_parts();
    participant_.run_pending_work();
  } while (context_.outbox.take_messages(txn::get_site_bit(context_.site), context_.now, dispatch));
  advance_tuner();
  if (streamer_) streamer_->advance_window();
  exporter_.advance_reads();
  propose_records();
}

void Leader::propose_records() {
  if (context_.now >= log_.get_proposal_time()) log_.propose_records(close_timestamp());
}

// Later terms start above the logged bound, and this one takes timestamps only from its clock.
LogicalTime Leader::close_timestamp() {
  const LogicalTime closed_timestamp = std::min(context_.read_clock(), log_.get_clock_bound());
  context_.clock.move_past(closed_timestamp, context_.now);
  return closed_timestamp;
}

// Even an idle leader proposes a clock bound twice a second.
void Leader::update_commit_stall() {
  const LogIndex index = resources_.raft_log.get_status().commit_index;
  if (std::exchange(commit_index_, index) != index) commit_time_ = context_.now;
  commit_stall_duration_ = context_.now - commit_time_;
}

void Leader::sweep_timeouts() {
  next_sweep_time_ = find_next_multiple(context_.now, txn::sweep_interval);
  update_commit_stall();
  log_.activate_cluster_version(resources_.supported_versions.get_cluster_version());
  tuner_.set_cluster_version(log_.get_cluster_version());
  for (const SiteId site : context_.get_sites()) {
    // Even an empty message keeps `site` from suspecting this one.
    if (site != context_.site) context_.outbox.get_message(site);
    tuner_.set_site_reachable(
        site, context_.failure_detector.get_health(site) == txn::SiteHealth::healthy);
  }
  coordinator_.sweep_timeouts();
  if (resources_.stream_role != StreamRole::unverified) {
    delivery_.sweep_timeouts();
    participant_.sweep_timeouts();
    resolver_.sweep_timeouts();
    intent_resolver_.sweep_timeouts();
  }
  follow_survival();
  snapshots_.sweep_timeouts();
  backup_.sweep_timeouts();
  exporter_.sweep_timeouts();
  if (auto lineage = resources_.lineage_guard.take_record(context_.now)) {
    proto::Record record;
    *record.mutable_lineage() = std::move(*lineage);
    log_.append_record(std::move(record), nullptr);
  }
  if (coordinator_.needs_new_term()) resources_.raft_log.end_term();
}

void Leader::abort_node_transactions(NodeId node) {
  coordinator_.forget_gateways(node);
  next_sweep_time_ = context_.now;
}

// Results travel to the leader of another site, and to any node of this one.
bool Leader::is_congested(SiteId home_site) const {
  // Waiting before a scan is better than refusing its results.
  const MemoryBudget& replies = context_.reply_memory;
  if (home_site == context_.site &&
      replies.get_used_bytes() + context_.get_reply_backlog_bytes(resources_.options.address.node) >
          replies.get_limit() / 4)
    return true;
  for (const NodeId node : get_site_nodes(home_site)) {
    if (resources_.environment.get_bulk_backlog_bytes({home_site, node}) > max_bulk_backlog_bytes)
      return true;
  }
  return false;
}

void Leader::update_queue_delay() {
  if (context_.now < next_queue_delay_time_) return;
  next_queue_delay_time_ = context_.now + txn::admission_interval;
  const Duration delay = resources_.environment.get_queue_delay();
  const Duration reported_delay = delay > txn::target_queue_delay / 4 ? delay : 0us;
  if (std::exchange(queue_delay_, reported_delay) > 0us || reported_delay > 0us)
    coordinator_.report_queue_delay(reported_delay);
  resources_.failure_detector.set_own_queue_delay(queue_delay_);
}

// Any change starts a sweep, which acts on it and tells the other site.
void Leader::update_site_health() {
  if (resources_.failure_detector.update_health(context_.now) != 0) next_sweep_time_ = context_.now;
  const txn::SiteMask unreachable_sites =
      context_.failure_detector.get_sites(txn::SiteHealth::unreachable);
  for (txn::SiteMask sites =
           unreachable_sites ^ std::exchange(reported_unreachable_sites_, unreachable_sites);
       sites != 0; sites &= sites - 1) {
    const SiteId site = std::countr_zero(sites);
    const bool is_reachable = context_.is_reachable(site);
    if (is_reachable) {
      delivery_.schedule_resend(site);
      participant_.schedule_inquiries(site);
    }
    resources_.environment.log_event(
        fmt::format("site {} is {}", site, is_reachable ? "reachable" : "unreachable"));
  }
}

void Leader::advance_tuner() {
  tuner::TunerOutput output = tuner_.advance_time(
      context_.now, participant_.get_round_executor().get_waits().get_histogram());
  for (const SiteId site : output.broadcast ? context_.get_sites() : SiteSet()) {
    if (site != context_.site) {
      *context_.outbox.get_message(site).add_tuner_messages() = *output.broadcast;
    }
  }
  if (output.state) {
    proto::Record record;
    *record.mutable_tuner_state() = std::move(*output.state);
    log_.append_record(std::move(record), nullptr);
  }
}

// Followers get heartbeats too: one of them may be a leader that this node has not yet heard.
void Leader::send_heartbeat(SiteId site) {
  proto::SiteMessage message;
  message.mutable_heartbeat()->set_heard_sites(
      context_.failure_detector.get_heard_sites(context_.now));
  message.mutable_heartbeat()->set_heard_nodes(resources_.node_monitor.get_heard_nodes(site));
  message.mutable_heartbeat()->set_site_supported_version(
      to_integer(resources_.supported_versions.get_site_version()));
  context_.round_trip_times.stamp_heartbeat(site, context_.now, *message.mutable_heartbeat());
  *context_.outbox.get_message(site).mutable_heartbeat() = message.heartbeat();
  for (const NodeId node : get_site_nodes(site)) {
    if (node != context_.failure_detector.get_leader(site)) {
      send_to_node({site, node}, StreamKind::control, message);
    }
  }
}

void Leader::send_messages() {
  if (context_.now < ticks_.get_send_time() || is_awaiting_first_entry()) return;
  publisher_.publish_changes();
  const bool has_sent = context_.outbox.take_messages(
      ~txn::get_site_bit(context_.site), context_.now,
      [this](SiteId site, auto message, bool is_bulk) {
        const NodeId leader = context_.failure_detector.get_leader(site);
        if (leader == 0) return;
        send_to_node({site, leader}, is_bulk ? StreamKind::bulk : StreamKind::control,
                     std::move(message));
      });
  ticks_.record_send_opportunity(context_.now, has_sent);
}

void Leader::send_to_node(NodeAddress destination, StreamKind stream_kind,
                          proto::SiteMessage message) {
  if (commit_stall_duration_ >= silent_stall_timeout ||
      !add_witness_fields(destination, stream_kind, message))
    return;
  stamp_message(destination.site, message);
  proto::PeerMessage envelope;
  *envelope.mutable_site() = std::move(message);
  resources_.lineage_guard.stamp_message(destination.site, envelope);
  resources_.topology.stamp_message(envelope);
  envelope.set_supported_version(to_integer(resources_.options.supported_version));
  resources_.environment.send_message(destination, stream_kind, std::move(envelope));
}

void Leader::stamp_message(SiteId destination, proto::SiteMessage& message) const {
  context_.failure_detector.stamp_message(destination, context_.now, message);
  message.set_term(context_.term);
  message.set_queue_delay_us(queue_delay_.count());
  message.set_cluster_version(to_integer(log_.get_cluster_version()));
  message.set_clock(context_.read_clock());
  message.set_backup_id(backup_.get_marked_id());
  resolver_.stamp_message(message);
  message.set_watermark(coordinator_.get_watermark());
}

void Leader::check_invariants() const {
  coordinator_.check_invariants();
  participant_.check_invariants();
  CHECK(resources_.state.get_clock_bound() <= proposed_clock_bound_);
  // Whatever the log holds in doubt has a branch, and so its locks.
  for (const TransactionId id : resources_.state.list_prepared_ids())
    CHECK(participant_.has_branch(id));
}

TimePoint Leader::get_next_deadline() const {
  const TimePoint send_time =
      is_awaiting_first_entry()
          ? TimePoint::max()
          : std::max(
                ticks_.get_send_time(),
                std::min(publisher_.get_next_deadline(),
                         context_.outbox.get_next_deadline(~txn::get_site_bit(context_.site))));
  return std::max(context_.now,
                  std::min({next_sweep_time_, next_heartbeat_time_,
                            context_.failure_detector.get_next_deadline(),
                            coordinator_.get_next_deadline(), participant_.get_next_deadline(),
                            tuner_.get_next_deadline(), log_.get_proposal_time(), send_time,
                            context_.outbox.get_next_deadline(txn::get_site_bit(context_.site))}));
}

}  // namespace interlock::site

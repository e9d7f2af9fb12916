// A leader's part in survival "standby". See docs/standby.md.
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "kv/survival.h"
#include "site/leader.h"
#include "site/standby/timeouts.h"

namespace interlock::site {
namespace {

proto::Record make_stream_record(proto::LogStream stream) {
  proto::Record record;
  *record.mutable_standby()->mutable_stream() = std::move(stream);
  return record;
}

}  // namespace

void Leader::start_stream() {
  if (resources_.stream_role == StreamRole::primary)
    streamer_.emplace(context_, resources_.raft_log, resources_.stream);
  log_.set_stream(resources_.stream_role, streamer_ ? &*streamer_ : nullptr);
  set_standby_nodes();
  log_stream_floor();
}

// Only a copy in another region protects an entry, whatever its node's part in the Raft group.
void Leader::set_standby_nodes() {
  if (!streamer_) return;
  const kv::Topology& topology = *resources_.topology.get_known();
  const kv::Topology::Site& site = topology.get_site(context_.site);
  const kv::RegionId region = topology.find_node(resources_.options.address)->region;
  const NodeSet nodes = site.get_connected_nodes() - kv::get_region_nodes(site, region);
  streamer_->set_standby_nodes(nodes, nodes & site.get_target_voters());
}

void Leader::log_stream_floor() {
  if (!streamer_ || has_stopped_stream_) return;
  stream_.set_floor_index(streamer_->get_floor_index());
  // A takeover ends with the removal of its region's nodes, so a later node there is a standby.
  if (const std::optional<kv::Topology>& topology = resources_.topology.get_applied()) {
    const kv::Topology::Site& site = topology->get_site(context_.site);
    if (!kv::get_regions(site, site.get_target_voters()).contains(stream_.takeover_region()))
      stream_.clear_takeover_region();
  }
  log_.append_record(make_stream_record(stream_), nullptr);
}

// A term has one mode, so that no transaction runs under two.
void Leader::follow_survival() {
  witness_.sweep_timeouts();
  if (!streamer_) return;
  streamer_->sweep_timeouts();
  streamer_->set_stalled(commit_stall_duration_ >= commit_stall_timeout);
  if (!should_stream(resources_.topology, resources_.state)) streamer_->begin_stop();
  if (streamer_->is_stopping() && streamer_->can_stop() &&
      !std::exchange(has_stopped_stream_, true)) {
    proto::LogStream stream;
    stream.set_epoch(resources_.stream.epoch());
    log_.append_record(make_stream_record(std::move(stream)), [this] {
      resources_.environment.log_event(
          fmt::format("site {} no longer sends its log to witnesses", context_.site));
    });
  }
  if (has_stopped_stream_ && !resources_.state.get_standby().is_streaming())
    resources_.raft_log.end_term();
}

void Leader::receive_site_message(SiteId source, proto::SiteMessage message, bool is_new_leader) {
  if (resources_.stream_role == StreamRole::unverified) return;
  update_time();
  if (message.has_heartbeat()) receive_heartbeat(source, message);
  if (streamer_ && message.has_heartbeat())
    streamer_->record_heard_sites(source, SiteSet::from_mask(message.heartbeat().heard_sites()));
  if (streamer_ && message.has_receipt()) {
    streamer_->receive_receipt(source, message.term(), message.receipt());
    log_.confirm_provisional_commits();
    log_.run_lease_waiters();
  }
  // Its records must have the format that the segment needs.
  if (message.has_segment())
    log_.activate_cluster_version(decode_cluster_version(message.cluster_version()));
  coordinator_.extend_progress_deadlines(source, message);
  witness_.receive_message(source, std::move(message), is_new_leader);
}

std::optional<proto::TakeoverReply> Leader::receive_takeover_request(
    NodeAddress candidate, const proto::TakeoverRequest& request) {
  update_time();
  if (!context_.is_version_active(ClusterVersion::v5) ||
      commit_stall_duration_ >= commit_stall_timeout)
    return std::nullopt;
  return witness_.receive_request(candidate, request);
}

bool Leader::add_witness_fields(NodeAddress destination, StreamKind stream_kind,
                                proto::SiteMessage& message) {
  const SiteId site = destination.site;
  if (resources_.stream_role == StreamRole::unverified || is_awaiting_first_entry()) return false;
  if (is_fenced(site, context_.failure_detector.get_term(site))) {
    // The successor of a fenced leader learns of this one from its heartbeats.
    if (!message.has_heartbeat()) return false;
    proto::SiteMessage heartbeat;
    *heartbeat.mutable_heartbeat() = message.heartbeat();
    message = std::move(heartbeat);
    if (streamer_) streamer_->stamp_message(message);
    return true;
  }
  witness_.stamp_message(site, message);
  if (!streamer_) return true;
  streamer_->stamp_message(message);
  message.set_provisional_index(log_.get_provisional_index());
  if (stream_kind == StreamKind::bulk ||
      destination.node != context_.failure_detector.get_leader(site))
    return true;
  while (std::optional<proto::LogSegment> segment = streamer_->take_segment(site)) {
    if (segment->entries().size() <= txn::max_control_bytes) {
      *message.mutable_segment() = std::move(*segment);
      break;
    }
    proto::SiteMessage bulk_message;
    *bulk_message.mutable_segment() = std::move(*segment);
    send_to_node(destination, StreamKind::bulk, std::move(bulk_message));
  }
  return true;
}

// The other sites learn the outcomes of earlier terms without an inquiry.
void Leader::list_earlier_commits() {
  if (resolver_.get_unresolved_term() != 0 || !intent_resolver_.is_resolved()) return;
  for (const SiteId site : context_.get_sites()) {
    if (site != context_.site) context_.outbox.get_message(site).set_lists_earlier_commits(true);
  }
}

std::string Leader::find_standby_problem() const {
  if (!streamer_) return "it does not send its log to the other sites yet";
  if (std::string problem = streamer_->find_problem(); !problem.empty()) return problem;
  const kv::Topology& topology = *resources_.topology.get_known();
  if (topology.get_sites().size() < kv::min_standby_site_count)
    return fmt::format("the cluster has fewer than {} sites", kv::min_standby_site_count);
  const NodeAddress address = resources_.options.address;
  for (const NodeId voter : resources_.raft_log.get_status().voters) {
    if (topology.are_in_different_regions(address, {address.site, voter})) return "it is moving";
  }
  std::vector<NodeAddress> leaders = {address};
  for (const SiteId site : context_.get_sites()) {
    if (site == context_.site) continue;
    const proto::WitnessedSite& witnessed = resources_.state.get_standby().get_site(site).summary;
    if (witnessed.stream_term() == 0 || witnessed.is_final())
      return fmt::format("site {} does not send its log yet", site);
    // Each takeover needs every other site, so two that are lost together stay lost.
    const NodeAddress leader = {site, context_.failure_detector.get_leader(site)};
    for (const NodeAddress other : leaders) {
      if (topology.are_in_different_regions(other, leader)) continue;
      return fmt::format("sites {} and {} share a region", std::min(other.site, site),
                         std::max(other.site, site));
    }
    leaders.push_back(leader);
  }
  return {};
}

}  // namespace interlock::site

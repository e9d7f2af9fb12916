#include "node/client_balancer.h"

#include <algorithm>

namespace interlock::node {
namespace {

// A node with fewer connections sends no reports, and a smaller excess is not worth a reconnection.
constexpr std::size_t min_balanced_count = 16;
constexpr Duration load_report_interval = 1s;
// The next node of a rolling restart may stop within this time, and a new node is still warming up.
constexpr Duration rebalance_delay = 5s;
constexpr Duration rebalance_timeout = 120s;

}  // namespace

void ClientBalancer::advance_time(TimePoint now, bool accepts_clients,
                                  std::size_t connection_count) {
  connection_count_ = connection_count;
  if (!accepts_clients) {
    accept_start_time_.reset();
    rebalance_.reset();
    return;
  }
  if (!accept_start_time_) accept_start_time_ = now;
  if (connection_count < min_balanced_count || now < next_report_time_) return;
  next_report_time_ = now + load_report_interval;
  proto::ClientLoad load = make_load(now);
  load.set_requests_reply(true);
  for (const NodeId peer : callbacks_.list_peers()) callbacks_.send_load(peer, load);
  if (rebalance_ && now >= rebalance_->interval.end_time + rebalance_delay) release_excess(now);
}

TimePoint ClientBalancer::get_next_deadline() const {
  return accept_start_time_ && connection_count_ >= min_balanced_count ? next_report_time_
                                                                       : TimePoint::max();
}

void ClientBalancer::receive_load(TimePoint now, NodeId source, const proto::ClientLoad& load) {
  PeerLoad& peer = peers_[source];
  const TimePoint return_time = now - Duration(load.accepting_us());
  if (peer.connection_count >= min_balanced_count && return_time > peer.report_time) {
    add_outage({peer.report_time, return_time});
  } else if (load.is_releasing() && !is_releasing()) {
    // Clients that take the nodes in turn all come to the same one, which passes its excess on.
    add_outage(
        {std::max(peer.report_time, now - load_report_interval), now + load_report_interval});
  }
  peer = {now, load.connection_count()};
  if (load.requests_reply() && accept_start_time_) callbacks_.send_load(source, make_load(now));
}

void ClientBalancer::add_outage(OutageInterval interval) {
  if (rebalance_ && interval.start_time < rebalance_->interval.end_time + rebalance_timeout)
    interval.start_time = std::min(rebalance_->interval.start_time, interval.start_time);
  rebalance_ = Rebalance{interval};
}

proto::ClientLoad ClientBalancer::make_load(TimePoint now) const {
  proto::ClientLoad load;
  load.set_connection_count(connection_count_);
  load.set_accepting_us((now - *accept_start_time_).count());
  load.set_is_releasing(is_releasing());
  return load;
}

void ClientBalancer::release_excess(TimePoint now) {
  std::size_t total_count = connection_count_;
  const std::vector<NodeId> peers = callbacks_.list_peers();
  for (const NodeId node : peers) {
    const auto peer = peers_.find(node);
    // It may be the next node of a rolling restart.
    if (peer == peers_.end() || peer->second.report_time < now - 2 * load_report_interval) return;
    total_count += peer->second.connection_count;
  }
  const std::size_t mean_count = total_count / (peers.size() + 1);
  const std::size_t excess_count = connection_count_ - std::min(connection_count_, mean_count);
  if (rebalance_->released_count == 0) rebalance_->initial_count = connection_count_;
  // Clients that try the nodes in a fixed order come back here.
  const bool is_ineffective =
      rebalance_->released_count >= min_balanced_count &&
      connection_count_ + rebalance_->released_count / 4 > rebalance_->initial_count;
  if (excess_count < std::max(min_balanced_count / 2, mean_count / 8) || is_ineffective ||
      now > rebalance_->interval.end_time + rebalance_timeout) {
    return rebalance_.reset();
  }
  const std::size_t count =
      std::min(excess_count, std::max(min_balanced_count / 2, total_count / 20));
  rebalance_->released_count += count;
  callbacks_.release_connections(rebalance_->interval, count);
}

}  // namespace interlock::node

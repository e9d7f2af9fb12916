#include "node/local_gateway.h"

#include <algorithm>

namespace interlock::node {

LocalGateway::LocalGateway(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options)
    : loop_(loop),
      replica_(replica),
      index_(replica.add_gateway(
          loop, [this](proto::GatewayReply reply) { gateway_->receive_reply(std::move(reply)); })),
      requests_(replica.create_request_channel()) {
  gateway_ =
      txn::create_gateway({.address = options.address,
                           .founding_site_count = options.config.topology.get_founding_site_count(),
                           .gateway_index = index_,
                           .seed = generate_seed(),
                           .mirrors = &replica.get_views(),
                           .executor = &replica.get_executor(),
                           .history = replica.get_statement_history()},
                          *this);
}

bool LocalGateway::run_client_input(net::Urgency urgency, absl::FunctionRef<void()> deliver_input) {
  input_urgency_ = urgency;
  has_sent_cross_site_round_ = false;
  deliver_input();
  input_urgency_ = net::Urgency::immediate;
  return has_sent_cross_site_round_;
}

void LocalGateway::run_timers(TimePoint now) {
  if (now >= gateway_->get_next_deadline()) gateway_->run_timers();
}

TimePoint LocalGateway::flush_requests() {
  requests_.flush_messages();
  // The clients that are read on ticks then have their rounds at the leader's.
  const Duration tick_interval = replica_.get_leader_tick_interval();
  loop_.set_tick_interval(tick_interval, tick_interval / 6);
  return gateway_->get_next_deadline();
}

void LocalGateway::send_request(proto::GatewayRequest request) {
  request.set_is_maintenance(is_maintenance_);
  // A leader sends the parts of a round to other sites only after its next tick.
  const bool has_ticks = replica_.get_leader_tick_interval() > 0us;
  const bool is_cross_site =
      has_ticks && std::ranges::any_of(request.round().parts(), [this](const auto& part) {
        return part.site() != gateway_->get_home_site();
      });
  has_sent_cross_site_round_ |= is_cross_site;
  const bool waits_for_tick =
      is_cross_site || (has_ticks && input_urgency_ == net::Urgency::next_tick);
  requests_.push_message(std::move(request),
                         waits_for_tick ? net::Urgency::next_tick : net::Urgency::immediate);
}

void LocalGateway::run_in_background(std::function<void()> work, std::function<void()> on_done) {
  replica_.post_snapshot_work(
      [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
        work();
        loop_.post([work = std::move(work), on_done = std::move(on_done)] { on_done(); });
      });
}

}  // namespace interlock::node

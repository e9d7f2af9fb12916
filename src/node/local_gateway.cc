#include "node/local_gateway.h"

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

void LocalGateway::run_timers(TimePoint now) {
  if (now >= gateway_->get_next_deadline()) gateway_->run_timers();
}

TimePoint LocalGateway::flush_requests() {
  requests_.flush_messages();
  return gateway_->get_next_deadline();
}

void LocalGateway::send_request(proto::GatewayRequest request) {
  request.set_is_maintenance(is_maintenance_);
  const net::Urgency urgency = replica_.get_urgency(request);
  requests_.push_message(std::move(request), urgency);
}

void LocalGateway::run_in_background(std::function<void()> work, std::function<void()> on_done) {
  replica_.post_snapshot_work(
      [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
        work();
        loop_.post([work = std::move(work), on_done = std::move(on_done)] { on_done(); });
      });
}

}  // namespace interlock::node

#pragma once

#include <memory>

#include "node/message_channel.h"
#include "node/node.h"
#include "node/replica_thread.h"
#include "txn/gateway/gateway.h"

namespace interlock::node {

// A txn::Gateway on one loop, connected to this node's replica thread.
class LocalGateway final : private txn::GatewayEnvironment {
 public:
  // Only before `replica` starts. It must stop before this object is destroyed.
  LocalGateway(net::EventLoop& loop, ReplicaThread& replica, const NodeOptions& options);

  kv::TransactionService& get_service() { return *gateway_; }
  std::uint32_t get_index() const { return index_; }

  void mark_as_maintenance() { is_maintenance_ = true; }
  void set_isolated(bool is_isolated) { gateway_->set_isolated(is_isolated); }
  void run_timers(TimePoint now);
  // Hands the turn's requests to the replica thread, and returns the next deadline.
  TimePoint flush_requests();

 private:
  TimePoint get_time() const override { return net::read_clock(); }
  Duration get_queue_delay() const override { return loop_.get_queue_delay(); }
  void send_request(proto::GatewayRequest request) override;
  void run_in_background(std::function<void()> work, std::function<void()> on_done) override;
  void post_task(std::function<void()> task) override { loop_.post(std::move(task)); }

  net::EventLoop& loop_;
  ReplicaThread& replica_;
  const std::uint32_t index_;
  bool is_maintenance_ = false;
  MessageChannel<proto::GatewayRequest> requests_;
  std::unique_ptr<txn::Gateway> gateway_;
};

}  // namespace interlock::node

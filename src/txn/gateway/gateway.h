#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/ids.h"
#include "base/time.h"
#include "kv/operation_executor.h"
#include "kv/transaction_service.h"
#include "mirror/mirror_set.h"
#include "proto/gateway.pb.h"
#include "txn/router/statement_history.h"

namespace interlock::txn {

struct GatewayOptions {
  NodeAddress address;
  SiteId founding_site_count = 1;
  std::uint32_t gateway_index = 0;  // Among the gateways of this node.
  std::uint64_t seed = 0;           // Must differ after every restart.
  // These are thread-safe, and outlive the gateway.
  const mirror::MirrorSet* mirrors = nullptr;
  kv::OperationExecutor* executor = nullptr;
  // The gateways of a node share it.
  std::shared_ptr<StatementHistory> history = std::make_shared<StatementHistory>();
};

class GatewayEnvironment {
 public:
  virtual ~GatewayEnvironment() = default;
  virtual TimePoint get_time() const = 0;
  virtual Duration get_queue_delay() const { return {}; }  // Of its thread; see QueueDelayMeter.
  // Queues `request` for site::Replica::receive_gateway_request() on this node.
  virtual void send_request(proto::GatewayRequest request) = 0;
  // Runs `work` on a worker thread, then `on_done` on the gateway's thread, which destroys both.
  virtual void run_in_background(std::function<void()> work, std::function<void()> on_done) = 0;
  // Thread-safe. Runs `task` later on the gateway's thread.
  virtual void post_task(std::function<void()> task) = 0;
};

// The client side of the commit protocol: ids, deadlines, and the outcome of a
// commit after a failover. Not thread-safe. Performs no I/O. Must outlive its transactions.
class Gateway : public kv::TransactionService {
 public:
  virtual void receive_reply(proto::GatewayReply reply) = 0;
  // While the node is isolated from its site's leader, every round fails at once: with 40003 if it
  // may have committed, and otherwise with 40001.
  virtual void set_isolated(bool is_isolated) = 0;
  // Runs the timers that are due. Call it at get_next_deadline(), which any other call may move.
  virtual void run_timers() = 0;
  virtual TimePoint get_next_deadline() const = 0;
};

std::unique_ptr<Gateway> create_gateway(const GatewayOptions& options,
                                        GatewayEnvironment& environment);

}  // namespace interlock::txn

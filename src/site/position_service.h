#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

#include "base/ids.h"
#include "proto/gateway.pb.h"
#include "raft/replicated_log.h"
#include "site/leader_log.h"
#include "txn/leader_context.h"

namespace interlock::site {

// Answers the gateways' requests for a proto::ReadPosition, at a leader. Every transaction that
// reads its node's copies first waits for one, so an answer never waits for a new log entry. Not
// thread-safe.
class PositionService {
 public:
  struct Resources {
    const txn::LeaderContext& context;
    const raft::ReplicatedLog& raft_log;
    LeaderLog& log;
    std::function<LogicalTime()> close_timestamp;
    std::function<void(const proto::GatewayAddress&, proto::GatewayReply)> send_to_gateway;
  };

  explicit PositionService(Resources resources) : resources_(std::move(resources)) {}

  void receive_request(const proto::GatewayRequest& request);
  // Answers the requests whose entries have been applied. Call it in every turn.
  void answer_requests();

 private:
  struct Request {
    proto::GatewayAddress gateway;
    std::uint64_t number;
    // A follower may have applied the entries up to here, and acknowledged their commits, before
    // this node.
    LogIndex commit_index;
    bool needs_confirmation;
  };

  proto::GatewayReply make_reply(std::uint64_t request_number) const;

  Resources resources_;
  std::deque<Request> requests_;
};

}  // namespace interlock::site

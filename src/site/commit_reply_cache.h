#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "proto/gateway.pb.h"

namespace interlock::site {

// The replies to recent commits of other nodes' clients. A node that misses the leader's reply
// takes it from its own log, but not if it catches up by a snapshot. The leader then answers from
// here. So a reply of any size stays until its node has the entry. A node that is cut off has at
// most one for each of its clients.
class CommitReplyCache {
 public:
  // `reply` is for a client of `node`, and its commit is in the entry at `index`.
  void add_reply(NodeId node, LogIndex index, const proto::RoundReply& reply, TimePoint now);
  // `get_commit_index` returns the last one that a node has reported, or 0.
  void evict_replies(absl::FunctionRef<LogIndex(NodeId)> get_commit_index, TimePoint now);
  std::optional<proto::RoundReply> find_reply(NodeId node, TransactionId id) const;

  // The reply to a provisional commit waits here until the entry at `intent_index` is witnessed.
  void hold_reply(LogIndex intent_index, const proto::GatewayAddress& gateway,
                  proto::GatewayReply reply);
  using Sender = absl::FunctionRef<void(const proto::GatewayAddress&, proto::GatewayReply)>;
  void release_replies(LogIndex witnessed_index, Sender send_reply);
  // Call it when the log is replaced, because the indexes may then name other entries.
  void drop_held_replies() { held_replies_.clear(); }

 private:
  struct Entry {
    TransactionId id;
    LogIndex index;
    TimePoint expiry;
    std::string encoded_reply;
  };

  struct Queue {
    std::deque<Entry> entries;  // Oldest first. Lookups are rare, so there is no index.
    std::size_t byte_count = 0;

    void pop_entry();
  };

  struct HeldReply {
    proto::GatewayAddress gateway;
    proto::GatewayReply reply;
  };

  absl::btree_map<NodeId, Queue> queues_;
  std::multimap<LogIndex, HeldReply> held_replies_;
};

}  // namespace interlock::site

#pragma once

#include <cstddef>
#include <deque>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "proto/gateway.pb.h"

namespace interlock::site {

// The replies to recent commits of other nodes' clients. A node that misses the leader's reply
// takes it from its own log, but not if it catches up by a snapshot. The leader then answers from
// here.
class CommitReplyCache {
 public:
  void add_reply(const proto::RoundReply& reply, TimePoint now);
  std::optional<proto::RoundReply> find_reply(TransactionId id) const;

 private:
  struct Entry {
    TransactionId id;
    TimePoint expiry;
    std::string encoded_reply;
  };

  std::deque<Entry> entries_;  // Oldest first. Lookups are rare, so there is no index.
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::site

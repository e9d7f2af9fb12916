#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <tuple>

#include "kv/operation_executor.h"
#include "mirror/mirror_set.h"
#include "proto/gateway.pb.h"
#include "site/replica.h"

namespace interlock::site {

// Runs stale reads of other sites' rows on this node's mirrors. A read that a mirror cannot answer
// at once goes on to the rows' site. Not thread-safe.
class MirrorReads {
 public:
  struct Resources {
    const mirror::MirrorSet* mirrors;  // May be null.
    kv::OperationExecutor& executor;
    ReplicaEnvironment& environment;
    std::function<void(const proto::GatewayAddress&, proto::GatewayReply)> send_to_gateway;
    std::function<void(proto::GatewayRequest)> send_to_source;
  };

  explicit MirrorReads(Resources resources) : resources_(std::move(resources)) {}
  ~MirrorReads();

  // Removes from `request` what this node handles. Returns true if nothing is left.
  bool take_reads(proto::GatewayRequest& request);
  void sweep_timeouts();

 private:
  using Key = std::tuple<NodeId, std::uint32_t, std::uint32_t, std::uint64_t>;

  // A worker thread shares it with the replica thread.
  struct Job {
    proto::GatewayAddress gateway;
    proto::SnapshotRead read;
    TimePoint expiry;
    std::atomic<bool> is_canceled = false;
    std::optional<std::string> result;  // A PartResult, if the mirror could answer.
  };

  bool take_read(const proto::GatewayAddress& gateway, proto::SnapshotRead& read);
  bool can_start(const proto::SnapshotRead& read) const;
  static void run_job(Job& job, const mirror::MirrorSet& mirrors, kv::OperationExecutor& executor);
  void finish_job(Job& job);

  const Resources resources_;
  absl::btree_map<Key, std::shared_ptr<Job>> jobs_;
};

}  // namespace interlock::site

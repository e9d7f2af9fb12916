#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/snapshot.pb.h"

namespace interlock::txn {

// Delivers a gateway's reads to their sites. A read changes nothing, so one that was lost, by a
// failover or otherwise, is sent again. Not thread-safe. Performs no I/O.
class SnapshotClient {
 public:
  class Environment {
   public:
    virtual ~Environment() = default;
    virtual TimePoint get_time() const = 0;
    virtual void send_snapshot_request(proto::SnapshotRequest request) = 0;
  };

  // The replies are in the order of the reads. It runs once all have replied, or as soon as one
  // that is not optional is FAILED or UNAVAILABLE; then only that reply is passed.
  using Callback = std::function<void(std::vector<proto::SnapshotReply>)>;

  // Reads that were started together. Destroying it, even in its callback, cancels them.
  class Call {
   public:
    explicit Call(SnapshotClient& client) : client_(client) {}
    ~Call();

   private:
    friend class SnapshotClient;

    struct Read {
      proto::SnapshotRead request;
      bool is_pending = true;
      TimePoint probe_time;
      TimePoint deadline;
    };

    SnapshotClient& client_;
    std::uint64_t first_id_ = 0;
    std::vector<Read> reads_;
    proto::StaleTimestampRequest stale_request_;  // If it has a read_id, it replaces reads_[0].
    std::vector<proto::SnapshotReply> replies_;
    Callback on_replies_;
  };

  SnapshotClient(SiteId home_site, Environment& environment)
      : home_site_(home_site), environment_(environment) {}

  std::unique_ptr<Call> start_reads(std::vector<proto::SnapshotRead> reads, Callback on_replies);
  std::unique_ptr<Call> request_stale_timestamp(proto::StaleTimestampRequest request,
                                                Callback on_replies);

  bool is_idle() const { return calls_.empty(); }
  void receive_reply(proto::SnapshotReply reply);
  // Makes the next sweep probe every read.
  void schedule_probes();
  // Call it every sweep_interval.
  void sweep_timeouts();

 private:
  std::unique_ptr<Call> create_call(std::vector<proto::SnapshotRead> reads, Callback on_replies);
  void add_run(const Call& call, Call::Read& read, proto::SnapshotRequest& request) const;

  const SiteId home_site_;
  Environment& environment_;
  std::uint64_t next_id_ = 1;
  absl::btree_map<std::uint64_t, Call*> calls_;  // By the id of the first read.
};

}  // namespace interlock::txn

#pragma once

#include <absl/container/btree_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <tuple>
#include <vector>

#include "base/error.h"
#include "base/lifetime.h"
#include "base/time.h"
#include "mvcc/version_store.h"
#include "proto/gateway.pb.h"
#include "proto/snapshot.pb.h"
#include "txn/failure_detector.h"
#include "txn/snapshot/snapshot_view.h"

namespace interlock::txn {

// The gateway that waits for a read.
struct ReadOrigin {
  SiteId site;
  proto::GatewayAddress gateway;
};

// Runs reads on one VersionStore: it waits until their timestamps can be read and for the prepares
// that they meet, and moves a timestamp past uncertain writes. It takes no locks, and no writer
// ever waits for it. Not thread-safe. Performs no I/O.
class SnapshotExecutor {
 public:
  // What differs between a leader, a follower and a mirror.
  class Environment {
   public:
    virtual ~Environment() = default;
    virtual TimePoint get_time() const = 0;
    // Passes the site's clock, as of this call, once it is known to be the current leader's.
    virtual void read_confirmed_clock(std::function<void(LogicalTime)> on_clock) = 0;
    // True if the store meets the precondition of VersionStore::create_snapshot(). Otherwise it
    // must do so after some later entry.
    virtual bool make_readable(const mvcc::ReadPoint& point) = 0;
    // False if the store's rows can change between two calls of on_entry_applied().
    virtual bool allows_live_reads() const = 0;
    // True while large messages for the clients of `home_site` wait for the network.
    virtual bool is_congested(SiteId /*home_site*/) const { return false; }
    virtual void run_in_background(std::function<void()> work, std::function<void()> on_done) = 0;
    virtual void send_reply(const ReadOrigin& origin, proto::SnapshotReply reply) = 0;
  };

  SnapshotExecutor(SiteId site, const mvcc::VersionStore& versions, const kv::RowReader& rows,
                   kv::OperationExecutor& executor, const FailureDetector& failure_detector,
                   Environment& environment)
      : site_(site),
        versions_(versions),
        rows_(rows),
        executor_(executor),
        failure_detector_(failure_detector),
        environment_(environment) {}
  ~SnapshotExecutor();

  void receive_read(const ReadOrigin& origin, proto::SnapshotRead request);
  bool has_read(const ReadOrigin& origin, std::uint64_t read_id) const {
    return reads_.contains(make_key(origin, read_id));
  }
  // Resumes the reads that waited for the entry.
  void on_entry_applied();
  // Ends the reads that are abandoned, or wait for an unreachable site. Call it every
  // sweep_interval, and when a site's health changes.
  void sweep_timeouts();

 private:
  using Key = std::tuple<SiteId, NodeId, std::uint32_t, std::uint32_t, std::uint64_t>;

  // What a worker thread shares with the replica thread.
  struct Job {
    std::string encoded_part;
    std::optional<proto::Part> part;
    std::atomic<bool> is_canceled = false;
    SnapshotRun run;
    std::string encoded_result;
  };

  struct Read {
    ReadOrigin origin;
    proto::SnapshotRead request;  // Without its part.
    mvcc::ReadPoint point;
    std::shared_ptr<Job> job;  // Null once the reply is sent.
    std::vector<Blocker> blockers;
    bool is_waiting = false;
    bool must_settle = false;
    TimePoint expiry;
  };

  // A run for a worker thread.
  struct QueuedRun {
    Key key;
    std::shared_ptr<Job> job;
    std::function<void()> work;
  };

  static Key make_key(const ReadOrigin& origin, std::uint64_t read_id);
  static void run_job(Job& job, const mvcc::Snapshot& snapshot, kv::OperationExecutor& executor,
                      const SnapshotRunOptions& options);
  Read* find_read(const Key& key, const std::shared_ptr<Job>& job);
  bool is_blocked(Read& read) const;
  void continue_read(Read& read);
  // Returns false if the read needs a worker thread.
  bool try_live_run(Read& read, const SnapshotRunOptions& options);
  void finish_run(Read& read);
  void start_queued_runs();
  void wait_for_entry(Read& read);
  bool fail_if_in_doubt(Read& read);
  void fail_read(Read& read, proto::SnapshotReply::State state, const Error& error);
  // Destroys `read`, unless the reply is large.
  void send_reply(Read& read, proto::SnapshotReply reply);

  const SiteId site_;
  const mvcc::VersionStore& versions_;
  const kv::RowReader& rows_;
  kv::OperationExecutor& executor_;
  const FailureDetector& failure_detector_;
  Environment& environment_;
  const Lifetime lifetime_;
  absl::btree_map<Key, std::unique_ptr<Read>> reads_;
  std::vector<Key> waiting_keys_;
  std::vector<QueuedRun> queued_runs_;  // Oldest first.
  std::vector<std::pair<const Job*, TimePoint>>
      recent_runs_;  // Unfinished, with their start times.
  // Live runs take at most half of the replica thread's time.
  TimePoint live_work_end_time_;
};

}  // namespace interlock::txn

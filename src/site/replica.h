#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "base/copy_state.h"
#include "base/ids.h"
#include "base/link_counters.h"
#include "base/time.h"
#include "kv/operation_executor.h"
#include "kv/row_store.h"
#include "kv/topology.h"
#include "mirror/mirror_service.h"
#include "mvcc/version_store.h"
#include "proto/peer.pb.h"
#include "raft/log_store.h"
#include "raft/replicated_log.h"
#include "tuner/tuner_options.h"
#include "txn/contention_options.h"
#include "txn/work_kind.h"

namespace interlock::site {

class StandbyState;

// Bulk messages use their own stream, so that they do not delay votes and heartbeats. The change
// stream and the copies of existing rows for mirrors have theirs too.
enum class StreamKind { control, bulk, changes, copies };

using MessageSender =
    absl::FunctionRef<void(NodeAddress destination, StreamKind, const proto::PeerMessage&)>;

struct ReplicaOptions {
  NodeAddress address;
  kv::Topology topology;  // That of the cluster file, which may be outdated. It has this node.
  raft::Options raft;
  Duration max_tick_interval = 4ms;  // See TickSchedule.
  tuner::TunerOptions tuner;
  txn::ContentionOptions contention;
  // A site that has yet to hear of a long read keeps its versions as long as one that holds them.
  mvcc::VersionStoreOptions versions{.retention = mvcc::VersionStoreOptions().hold_duration};
  mirror::MirrorSet* views = nullptr;        // Required. It outlives the replica.
  mirror::MirrorService* mirrors = nullptr;  // If set, it outlives the replica.
  // Off, only a site's leader keeps mirrors, and a new leader must first build them.
  bool has_mirrors_on_followers = true;
  // From this rate of the log on, standby mirrors get rows without their versions.
  std::size_t min_unversioned_bytes_per_second = mirror::default_unversioned_bytes_per_second;
  std::size_t worker_thread_count = 8;
  // Of the large results that wait for the log, or for one node's gateways.
  std::size_t max_reply_bytes = std::size_t{512} << 20;
  // This many decisions of each home site are retained even after all participants have them, for
  // the case that the home site and a participant lose them together.
  std::size_t retained_decision_count = 1024;
  // The simulation lowers it to model the nodes of an earlier release.
  ClusterVersion supported_version = latest_cluster_version;
  // A site that has started does not serve until another site has accepted its data. If unset, that
  // holds unless the position records show that its disks are current.
  std::optional<bool> requires_acceptance;
  std::uint64_t seed = 0;  // Must differ after every restart.
  CopyState copy_state;
  // Must make the new value durable.
  std::function<void(CopyState)> on_copy_state_changed = [](CopyState) {};
  // As in raft::Callbacks.
  decltype(raft::Callbacks::load_position) load_position = raft::Callbacks().load_position;
  decltype(raft::Callbacks::save_position) save_position = raft::Callbacks().save_position;
};

// What a replica needs from its process. No method calls back into the replica before returning.
class ReplicaEnvironment {
 public:
  virtual ~ReplicaEnvironment() = default;
  virtual TimePoint get_time() const = 0;
  virtual WallTime get_wall_time() const = 0;
  virtual Duration get_queue_delay() const {
    return {};
  }  // Of the replica thread; see QueueDelayMeter.
  // Best effort: the message may be lost, delayed, reordered or repeated.
  virtual void send_message(NodeAddress destination, StreamKind stream_kind,
                            proto::PeerMessage message) = 0;
  // Runs `work` on the thread that owns the outbound streams of changes and copies, after all
  // earlier such work.
  virtual void run_on_publisher(std::function<void(MessageSender)> work) = 0;
  // Returns the size of the bulk messages that wait to be sent to `destination`.
  virtual std::size_t get_bulk_backlog_bytes(NodeAddress destination) const = 0;
  // For the control stream to `destination`.
  virtual LinkCounters read_link_counters(NodeAddress destination) = 0;
  // Queues `reply` for the gateway of this node that reply.gateway_index() names.
  virtual void send_gateway_reply(proto::GatewayReply reply) = 0;
  // Runs `work` on a worker thread, then `on_done`, unless it is null, on the replica thread.
  virtual void run_in_background(txn::WorkKind kind, std::function<void()> work,
                                 std::function<void()> on_done) = 0;
  // Reports each topology that is newer than ReplicaOptions::topology. Any of its nodes may be a
  // destination from then on, removed ones too. If this node is removed, the replica is inert.
  virtual void set_topology(std::shared_ptr<const kv::Topology> topology) = 0;
  // Reports a rare event, such as a change of leader, to the operator.
  virtual void log_event(std::string_view message) = 0;
};

struct ReplicaStatus {
  raft::Status raft;
  bool is_serving = false;  // The site has a known leader and this node has caught up.
  ClusterVersion cluster_version = ClusterVersion::v1;
  // It cannot reach its site's leader, and other nodes presumably can. Its clients should go there.
  bool is_isolated = false;
  std::string problem;  // The operator's mistake that keeps it from serving, if any.
  // Bit N stands for node N of its site.
  std::uint64_t silent_nodes = 0;
  std::uint64_t recovering_nodes = 0;
  // While it leads: the term of the forced recovery that the site must have repaired, or 0.
  Term repair_term = 0;
  bool is_replaced = false;  // It is leaving, and the remaining nodes are ready for its clients.
  // What the site's recovery job does or waits for. Unless it is empty, clients are refused.
  std::string recovery;
  bool is_protected = false;  // It leads, and its site would survive the loss of any region.
  bool is_standby = false;    // Its site's primary is in another region.
};

// One node's share of a site: Raft, the state machine and, while it leads, the coordinator, the
// participant and the tuner. Not thread-safe. Performs no I/O.
class Replica {
 public:
  virtual ~Replica() = default;

  // `source` is the authenticated sender.
  virtual void receive_message(NodeAddress source, proto::PeerMessage message) = 0;
  virtual void receive_gateway_request(proto::GatewayRequest request) = 0;

  // Runs the timers that are due, then writes and sends what earlier calls produced. Call it after
  // each batch of other calls and store callbacks, and at get_next_deadline().
  virtual void process_pending_work() = 0;
  virtual TimePoint get_next_deadline() const = 0;

  // The messages of other sites may wait for the next multiple of this interval.
  virtual Duration get_tick_interval() const = 0;
  // While this is true, the callbacks of the log store may wait for the next other event.
  virtual bool can_defer_log_callbacks() const = 0;

  // While ReplicaStatus::is_replaced, this lets the site remove the node without further delay.
  virtual void set_has_clients(bool has_clients) = 0;

  // Finishes running transactions and hands over leadership, then calls `on_stopped`. Takes a few
  // seconds at most.
  virtual void stop_gracefully(std::function<void()> on_stopped) = 0;

  virtual ReplicaStatus get_status() const = 0;
  virtual const mvcc::VersionStore& get_versions() const = 0;
  virtual const StandbyState& get_standby_state() const = 0;
  // Aborts the process if an invariant is broken. It takes time linear in the open transactions.
  virtual void check_invariants() const = 0;
};

std::unique_ptr<Replica> create_replica(const ReplicaOptions& options, raft::LogStore& log_store,
                                        kv::RowStore& row_store, kv::OperationExecutor& executor,
                                        ReplicaEnvironment& environment);

}  // namespace interlock::site

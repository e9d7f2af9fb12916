#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "net/peer_network.h"
#include "node/message_channel.h"
#include "node/mirror_thread.h"
#include "node/node.h"
#include "node/query_resources.h"
#include "node/reply_budget.h"
#include "node/threads.h"
#include "node/wan_thread.h"
#include "node/worker_pool.h"
#include "site/replica.h"
#include "storage/data_directory.h"
#include "txn/router/statement_history.h"

namespace interlock::node {

struct ReplicaReport {
  // True if this node, at `address`, is a standby. Until it has caught up, its own data may not
  // tell that, but the region of its leader does.
  bool is_standby(NodeAddress address) const {
    const raft::Status& raft = status.raft;
    return status.is_standby ||
           (topology->survival == kv::Survival::standby && !raft.is_caught_up &&
            topology->are_in_different_regions(address, {address.site, raft.leader}));
  }

  site::ReplicaStatus status;
  net::PeerCounters peer_counters;
  std::shared_ptr<const kv::Topology> topology;  // The newest that this node knows.
};

// The thread that runs a node's site::Replica, with its stores and its peer connections.
class ReplicaThread final : private site::ReplicaEnvironment {
 public:
  using SessionHandler = std::function<void(NodeAddress source, proto::SessionMessage)>;

  // Opens the data directory and the peer port. Throws Error.
  ReplicaThread(const NodeOptions& options, const Settings& settings, const net::TlsContext& tls);
  ~ReplicaThread() override;

  // Registers a gateway and returns its index. `receive_reply` runs on `loop`. Only before start().
  std::uint32_t add_gateway(net::EventLoop& loop,
                            std::function<void(proto::GatewayReply)> receive_reply);
  // Returns a channel on which one gateway sends its requests.
  MessageChannel<proto::GatewayRequest> create_request_channel();
  // Thread-safe. Returns the urgency with which to send `request` on such a channel.
  net::Urgency get_urgency(const proto::GatewayRequest& request) const;
  // `handler` runs on the replica thread. Only before start().
  void set_session_handler(SessionHandler handler) { session_handler_ = std::move(handler); }
  // `handler` runs on the replica thread after get_report() has a new topology, or a status that
  // changes whether the node may serve clients. Only before start().
  void set_status_handler(std::function<void()> handler) { status_handler_ = std::move(handler); }
  // Thread-safe.
  void post_message(NodeAddress destination, site::StreamKind stream_kind,
                    proto::PeerMessage message);

  void start();
  // Thread-safe. As in site::Replica.
  void set_has_clients(bool has_clients);
  // Thread-safe. `on_stopped` runs on the replica thread, which goes on until stop().
  void stop_gracefully(std::function<void()> on_stopped);
  // Ends the thread and waits for it.
  void stop();

  // Thread-safe. Runs `read` on the replica thread, with rows that may be stale.
  void read_local_rows(std::function<void(const kv::RowReader&)> read);
  // As read_local_rows(), but passes null while the rows may be of any age: while the node is
  // recovering or isolated, or its site is refused.
  void read_recent_rows(std::function<void(const kv::RowReader*)> read);
  // These three are thread-safe.
  const mirror::MirrorSet& get_views() const { return views_; }
  std::shared_ptr<txn::StatementHistory> get_statement_history() const {
    return statement_history_;
  }
  kv::OperationExecutor& get_executor() { return *executor_; }
  kv::QueryResources& get_query_resources() { return query_resources_; }
  // Thread-safe. Runs `work` on a thread for snapshot reads.
  void post_snapshot_work(std::function<void()> work) {
    snapshot_workers_.post_task(std::move(work));
  }
  // Thread-safe. The report is as of the last turn.
  ReplicaReport get_report() const;

 private:
  TimePoint get_time() const override { return net::read_clock(); }
  Duration get_queue_delay() const override { return loop_.get_queue_delay(); }
  WallTime get_wall_time() const override { return net::read_wall_clock(); }
  void send_message(NodeAddress destination, site::StreamKind stream_kind,
                    proto::PeerMessage message) override;
  void run_on_publisher(std::function<void(site::MessageSender)> work) override;
  std::size_t get_bulk_backlog_bytes(NodeAddress destination) const override;
  LinkCounters read_link_counters(NodeAddress destination) override;
  void send_gateway_reply(proto::GatewayReply reply) override;
  void run_in_background(txn::WorkKind kind, std::function<void()> work,
                         std::function<void()> on_done) override;
  void set_topology(std::shared_ptr<const kv::Topology> topology) override;
  void log_event(std::string_view message) override;

  bool is_remote(NodeAddress peer) const {
    return topology_->are_in_different_regions(address_, peer);
  }
  net::PeerNetwork* find_receiver(const net::Preamble& preamble);
  void receive_message(WanThread::Envelope envelope);
  // Thread-safe.
  void post_stream_message(NodeAddress destination, proto::StreamMessage message);
  // Thread-safe.
  void post_log_callback(std::function<void()> callback);
  WorkerPool& get_pool(txn::WorkKind kind);
  TimePoint finish_turn();

  const NodeAddress address_;
  const Settings settings_;
  const std::function<bool(NodeAddress)> is_link_cut_;
  // Written under report_mutex_. The replica thread, its only writer, reads it without.
  std::shared_ptr<const kv::Topology> topology_;
  SessionHandler session_handler_;
  std::function<void()> status_handler_ = [] {};
  net::EventLoop loop_;
  std::atomic<bool> can_defer_log_callbacks_ = false;  // As of the last turn.
  storage::DataDirectory directory_;
  const std::unique_ptr<raft::LogStore> log_store_;
  const std::unique_ptr<kv::RowStore> row_store_;
  DiskQueryResources query_resources_;
  const std::unique_ptr<kv::OperationExecutor> executor_;
  ReplyBudget reply_budget_;
  std::deque<MessageChannel<QueuedReply>> reply_channels_;
  mirror::MirrorSet views_;
  const std::shared_ptr<txn::StatementHistory> statement_history_ =
      std::make_shared<txn::StatementHistory>();
  MirrorThread mirror_thread_;
  NetworkThread publisher_thread_;
  const std::unique_ptr<WanThread> wan_thread_;  // Null without spare cores.
  net::PeerNetwork network_;
  std::unique_ptr<site::Replica> replica_;
  WorkerPool workers_;  // Destroyed before the replica, whose state its work may use.
  WorkerPool snapshot_workers_;
  WorkerPool prefetch_workers_;
  WorkerPool serialization_workers_;
  // The end of the log when the node had caught up. The rows are old until it has applied that.
  std::optional<LogIndex> recovered_index_;
  std::atomic<bool> is_leader_ = false;
  std::jthread thread_;

  mutable std::mutex report_mutex_;
  ReplicaReport report_;  // Guarded by report_mutex_.
};

}  // namespace interlock::node

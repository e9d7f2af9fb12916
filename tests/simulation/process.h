#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/queue_delay_meter.h"
#include "pgwire/connection.h"
#include "simulation/machine.h"
#include "simulation/network.h"
#include "site/replica.h"
#include "support/memory_mirror_store.h"
#include "txn/gateway/gateway.h"

namespace interlock::simulation {

class MaintenanceService;

// The client's end of a connection. The process holds it until the connection ends.
struct ClientSocket {
  std::function<void(std::string_view)> on_bytes;
  std::function<void()> on_closed;
};

// One start of a node: the production replica, gateway and protocol server, wired as src/node wires
// them but on virtual time. Destroying it is a crash with loss of power.
class Process final : site::ReplicaEnvironment,
                      txn::GatewayEnvironment,
                      pgwire::ServerEnvironment,
                      mirror::MirrorEnvironment {
 public:
  using ConnectionId = std::uint64_t;

  // `on_progress` runs after each turn of the replica, and `on_topology` for each newer topology.
  Process(Context& context, const Scenario& scenario, Network& network, Machine& machine,
          std::function<void()> on_progress, std::function<void(const kv::Topology&)> on_topology);
  ~Process() override;

  void receive_message(NodeAddress source, proto::PeerMessage message);

  ConnectionId accept_connection(std::shared_ptr<ClientSocket> socket);
  // These ignore a connection that has ended, or that belongs to another process.
  void receive_bytes(ConnectionId id, std::string bytes);
  void close_connection(ConnectionId id);

  // Runs nothing until `end_time`, as after SIGSTOP.
  void pause_until(TimePoint end_time);
  bool is_paused() const { return context_.get_time() < pause_end_time_; }
  void stop_gracefully(std::function<void()> on_stopped);
  bool is_stopping() const { return is_stopping_; }
  // Call it after changing the machine's clock.
  void notify_clock_changed() { schedule_turn(Duration(0)); }

  site::ReplicaStatus get_status() const { return replica_->get_status(); }
  const kv::Topology& get_topology() const { return *topology_; }
  bool is_log_synced() const { return log_store_.is_synced(); }
  const support::RowMap& get_rows() const { return row_store_.get_rows(); }
  const kv::RowReader& get_row_store() const { return row_store_; }
  const mvcc::VersionStore& get_versions() const { return replica_->get_versions(); }
  const site::StandbyState& get_standby_state() const { return replica_->get_standby_state(); }
  const mirror::MirrorSet& get_mirrors() const { return views_; }
  const support::MemoryMirrorStore* find_mirror_store(SiteId source) const;
  support::RowMap get_mirror_rows(SiteId source) const;

 private:
  class ClientTransport;
  friend class MaintenanceService;

  TimePoint get_time() const override { return machine_.clock.get_time(); }
  Duration get_queue_delay() const override { return delay_meter_.get_delay(context_.get_time()); }
  void send_message(NodeAddress destination, site::StreamKind stream_kind,
                    proto::PeerMessage message) override;
  void run_on_publisher(std::function<void(site::MessageSender)> work) override;
  std::size_t get_bulk_backlog_bytes(NodeAddress /*destination*/) const override { return 0; }
  LinkCounters read_link_counters(NodeAddress destination) override {
    return network_.get_counters({machine_.address, destination});
  }
  void send_gateway_reply(proto::GatewayReply reply) override;
  void run_in_background(txn::WorkKind kind, std::function<void()> work,
                         std::function<void()> on_done) override;
  void run_in_background(std::function<void()> work, std::function<void()> on_done) override {
    run_in_background(txn::WorkKind::snapshot, std::move(work), std::move(on_done));
  }
  void set_topology(std::shared_ptr<const kv::Topology> topology) override {
    topology_ = std::move(topology);
    on_topology_(*topology_);
  }
  void log_event(std::string_view message) override;
  void send_request(proto::GatewayRequest request) override;
  WallTime get_wall_time() const override;
  void fill_secure_random(std::span<char> bytes) override;
  void broadcast_cancel(pgwire::CancelKey key) override;
  void survey_sessions(const proto::SessionRequest& request,
                       kv::SessionSurvey::Callback on_survey) override;
  void receive_session_message(NodeAddress source, const proto::SessionMessage& message);
  void finish_survey(std::uint64_t call_id);
  void post_task(std::function<void()> task) override {
    schedule_task(thread_latency_,
                  [this, task = std::move(task)] { context_.gateway_meter->measure_work(task); });
  }
  void relay_batch(NodeId node, const proto::ChangeBatch& batch) override;
  void send_stream_message(NodeAddress destination, proto::StreamMessage message) override;
  std::shared_ptr<kv::MirrorStore> open_store(SiteId source, bool may_create) override;
  void discard_store(SiteId source) override;
  bool is_store_discarded(SiteId source) const override {
    return discarded_sources_.contains(source);
  }
  void delete_discarded_store(SiteId source);

  // Runs `task` after `delay` or the current pause, unless the process has ended by then.
  void schedule_task(Duration delay, std::function<void()> task);
  void run_ready_tasks();
  void check_invariants() const;
  // A turn runs the timers and pending work of every component.
  void schedule_turn(Duration delay);
  void run_turn();
  void spend_processor_time();
  void shut_down_clients();
  void follow_replacement();
  Duration draw_disk_latency();

  Context& context_;
  const Scenario& scenario_;
  Network& network_;
  Machine& machine_;
  std::function<void()> on_progress_;
  std::function<void(const kv::Topology&)> on_topology_;
  const Duration thread_latency_;  // From one thread of the node to another.
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  std::shared_ptr<const kv::Topology> topology_ =
      std::make_shared<const kv::Topology>(machine_.cluster_file);
  bool is_stopping_ = false;
  bool is_leaving_ = false;
  TimePoint pause_end_time_;
  std::vector<std::function<void()>> ready_tasks_;
  std::chrono::nanoseconds unpaid_work_{};  // See Machine::time_per_byte.
  QueueDelayMeter delay_meter_;
  TimePoint next_turn_time_ = TimePoint::max();
  std::size_t overdue_turn_count_ = 0;

  support::DiskEnvironment disk_environment_;
  support::MemoryLogStore log_store_;
  support::MemoryRowStore row_store_;
  std::unique_ptr<kv::OperationExecutor> executor_;
  std::map<SiteId, support::MemoryMirrorStore> mirror_stores_;
  std::map<SiteId, std::weak_ptr<kv::MirrorStore>> mirror_store_users_;
  std::set<SiteId> discarded_sources_;
  TimePoint publisher_idle_time_;
  mirror::MirrorSet views_;
  std::unique_ptr<mirror::MirrorService> mirrors_;
  std::unique_ptr<site::Replica> replica_;
  std::unique_ptr<txn::Gateway> gateway_;
  std::map<std::uint64_t, std::pair<kv::SessionSurvey, kv::SessionSurvey::Callback>> surveys_;
  std::unique_ptr<pgwire::Server> server_;
  std::unique_ptr<MaintenanceService> maintenance_;  // If Scenario::has_job_runner.
  std::map<ConnectionId, std::unique_ptr<ClientTransport>> transports_;
};

}  // namespace interlock::simulation

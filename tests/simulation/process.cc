#include "simulation/process.h"

#include <algorithm>
#include <utility>

#include "simulation/maintenance_service.h"
#include "sql/execute/operation_executor.h"

namespace interlock::simulation {
namespace {

constexpr Duration client_latency = 100us;
constexpr Duration max_turn_work =
    10ms;  // Of a limited processor. Further tasks wait for a later turn.
constexpr std::size_t max_overdue_turn_count = 2000;

}  // namespace

class Process::ClientTransport final : public pgwire::Transport {
 public:
  ClientTransport(Process& process, ConnectionId id, std::shared_ptr<ClientSocket> socket)
      : process_(process), id_(id), socket_(std::move(socket)) {}

  ~ClientTransport() override {
    connection.reset();
    process_.context_.loop.schedule_task(client_latency,
                                         [socket = socket_] { socket->on_closed(); });
  }

  void send_bytes(std::string_view bytes) override {
    process_.context_.gateway_meter->exclude_work([&] {
      process_.context_.loop.schedule_task(
          client_latency,
          [socket = socket_, copy = std::string(bytes)] { socket->on_bytes(copy); });
    });
  }
  std::size_t get_unsent_byte_count() const override { return 0; }
  void set_reading_paused(bool /*is_paused*/) override {}
  void start_tls() override {}
  void close() override { process_.close_connection(id_); }

  std::unique_ptr<pgwire::Connection> connection;

 private:
  Process& process_;
  ConnectionId id_;
  std::shared_ptr<ClientSocket> socket_;
};

Process::Process(Context& context, const Scenario& scenario, Network& network, Machine& machine,
                 std::function<void()> on_progress,
                 std::function<void(const kv::Topology&)> on_topology)
    : context_(context),
      scenario_(scenario),
      network_(network),
      machine_(machine),
      on_progress_(std::move(on_progress)),
      on_topology_(std::move(on_topology)),
      thread_latency_(context.draw_duration(5us, 500us)),
      disk_environment_{std::bind_front(&Process::schedule_task, this),
                        std::bind_front(&Process::draw_disk_latency, this), context.random},
      log_store_(machine.disk.log, disk_environment_),
      row_store_(machine.disk.rows, disk_environment_),
      executor_(sql::create_operation_executor(kv::get_unlimited_resources(), machine.address.site,
                                               [this] { return get_wall_time(); })),
      views_(machine.address.site, machine.cluster_file.get_sites()) {
  if (scenario.has_mirrors) {
    mirror::MirrorOptions options = scenario.mirror;
    options.own_site = machine.address.site;
    options.min_unversioned_bytes_per_second = scenario.min_unversioned_bytes_per_second;

    options.seed = context.random.draw_bits();
    mirrors_ = mirror::create_mirror_service(options, views_, *this);
  }
  const tuner::TunerOptions& tuner_options = scenario.get_tuner_options(machine.address.site);
  raft::Options raft_options = scenario.raft;
  raft_options.force_recovery = std::exchange(machine.is_recovery_forced, false);
  if (machine.position_record)
    machine.position_record->set_is_of_other_disk(!machine.has_own_position_record());
  if (!machine.has_own_position_record())
    machine.disk.position_id = std::to_string(context.get_time().time_since_epoch() / 1us);
  replica_ = site::create_replica(
      {.address = machine.address,
       .topology = machine.cluster_file,
       .raft = raft_options,
       .tuner = tuner_options,
       .contention = scenario.contention,
       .versions = scenario.versions,
       .views = &views_,
       .mirrors = mirrors_.get(),
       .has_mirrors_on_followers = scenario.has_mirrors_on_followers,
       .min_unversioned_bytes_per_second = scenario.min_unversioned_bytes_per_second,
       .retained_decision_count = scenario.retained_decision_count,
       .supported_version = machine.supported_version,
       .requires_acceptance = std::exchange(machine.requires_acceptance, std::nullopt),
       .seed = context.random.draw_bits(),
       .load_position = [&machine] { return machine.position_record; },
       .save_position =
           [&machine](const proto::RaftPositionRecord* record) {
             machine.position_record = record == nullptr ? std::nullopt : std::optional(*record);
             if (record != nullptr && !record->is_of_other_disk())
               machine.position_record->set_position_id(machine.disk.position_id);
           }},
      log_store_, row_store_, *executor_, *this);
  gateway_ = txn::create_gateway({.address = machine.address,
                                  .founding_site_count = scenario.get_site_count(),
                                  .seed = context.random.draw_bits(),
                                  .mirrors = &views_,
                                  .executor = executor_.get()},
                                 *this);
  server_ = pgwire::create_server({.is_authentication_enabled = false}, *gateway_, *this);
  if (scenario.has_job_runner) maintenance_ = std::make_unique<MaintenanceService>(*this);
  schedule_turn(Duration(0));
}

Process::~Process() {
  *is_alive_ = false;
  log_store_.simulate_crash();
  row_store_.simulate_crash();
  for (auto& [source, store] : mirror_stores_) store.simulate_crash();
  context_.statistics["snapshots installed"] += row_store_.get_installed_snapshot_count();
}

void Process::receive_message(NodeAddress source, proto::PeerMessage message) {
  schedule_task(Duration(0), [this, source, message = std::move(message)]() mutable {
    if (machine_.time_per_byte > 0ns)
      unpaid_work_ += machine_.time_per_byte * message.ByteSizeLong();
    if (message.has_session()) return receive_session_message(source, message.session());
    if (!message.stream().has_batch() && !message.stream().has_copy_reply()) {
      return replica_->receive_message(source, std::move(message));
    }
    // A slow disk stands for one that fails, or that is nearly full.
    if (context_.get_time() < machine_.slow_disk_end_time && context_.random.draw_chance(0.002)) {
      ++context_.statistics["mirror stores failed"];
      const SiteId relayed_site = message.stream().batch().source_site();
      discard_store(relayed_site != 0 ? relayed_site : source.site);
    }
    mirrors_->receive_message(source, std::move(*message.mutable_stream()));
  });
}

Process::ConnectionId Process::accept_connection(std::shared_ptr<ClientSocket> socket) {
  const ConnectionId id = context_.random.draw_bits();
  transports_[id] = std::make_unique<ClientTransport>(*this, id, std::move(socket));
  schedule_task(client_latency, [this, id] {
    ClientTransport& transport = *transports_.at(id);
    transport.connection = server_->accept_connection(transport, {.is_node_leaving = is_leaving_});
  });
  return id;
}

void Process::receive_bytes(ConnectionId id, std::string bytes) {
  schedule_task(client_latency, [this, id, bytes = std::move(bytes)] {
    const auto transport = transports_.find(id);
    if (transport == transports_.end()) return;
    context_.gateway_meter->measure_work(
        [&] { transport->second->connection->receive_bytes(bytes); });
  });
}

void Process::close_connection(ConnectionId id) {
  schedule_task(client_latency, [this, id] { transports_.erase(id); });
}

void Process::pause_until(TimePoint end_time) {
  pause_end_time_ = std::max(pause_end_time_, end_time);
  context_.loop.schedule_task(end_time - context_.get_time(), [this, is_alive = is_alive_] {
    if (*is_alive && !is_paused()) run_ready_tasks();
  });
}

void Process::stop_gracefully(std::function<void()> on_stopped) {
  is_stopping_ = true;
  schedule_task(Duration(0), [this, on_stopped = std::move(on_stopped)] {
    shut_down_clients();
    replica_->stop_gracefully(on_stopped);
  });
}

void Process::shut_down_clients() {
  for (const auto& [id, transport] : transports_) {
    if (transport->connection) transport->connection->shut_down();
  }
}

void Process::follow_replacement() {
  const bool was_leaving = std::exchange(is_leaving_, replica_->get_status().is_replaced);
  if (is_leaving_ && !was_leaving) shut_down_clients();
  replica_->set_has_clients(!transports_.empty());
}

void Process::send_message(NodeAddress destination, site::StreamKind stream_kind,
                           proto::PeerMessage message) {
  if (!*is_alive_ || topology_->find_node(destination) == nullptr) return;  // It has no address.
  network_.send_message({machine_.address, destination}, stream_kind, message);
}

void Process::send_stream_message(NodeAddress destination, proto::StreamMessage message) {
  proto::PeerMessage envelope;
  *envelope.mutable_stream() = std::move(message);
  send_message(destination, site::StreamKind::control, std::move(envelope));
}

void Process::relay_batch(NodeId node, const proto::ChangeBatch& batch) {
  ++context_.statistics[batch.earlier_count() == 0 ? "mirror batches relayed"
                                                   : "mirror batches joined"];
  proto::PeerMessage envelope;
  *envelope.mutable_stream()->mutable_batch() = batch;
  send_message({machine_.address.site, node}, site::StreamKind::changes, std::move(envelope));
}

void Process::run_on_publisher(std::function<void(site::MessageSender)> work) {
  const bool is_slow = context_.random.draw_chance(scenario_.slow_worker_probability / 16);
  publisher_idle_time_ =
      std::max(publisher_idle_time_,
               context_.get_time() + context_.draw_duration(10us, is_slow ? 100ms : 2ms));
  schedule_task(publisher_idle_time_ - context_.get_time(), [this, work = std::move(work)] {
    work(std::bind_front(&Process::send_message, this));
  });
}

std::shared_ptr<kv::MirrorStore> Process::open_store(SiteId source, bool may_create) {
  if (is_store_discarded(source) || (!may_create && !machine_.disk.mirrors.contains(source))) {
    return nullptr;
  }
  const auto entry =
      mirror_stores_.try_emplace(source, machine_.disk.mirrors[source], disk_environment_).first;
  std::shared_ptr<kv::MirrorStore> store(&entry->second, [](kv::MirrorStore*) {});
  mirror_store_users_[source] = store;
  return store;
}

void Process::discard_store(SiteId source) {
  if (discarded_sources_.insert(source).second) delete_discarded_store(source);
}

void Process::delete_discarded_store(SiteId source) {
  schedule_task(context_.draw_duration(1ms, 100ms), [this, source] {
    const auto store = mirror_stores_.find(source);
    if (store != mirror_stores_.end() &&
        (!mirror_store_users_[source].expired() || !store->second.is_idle())) {
      return delete_discarded_store(source);
    }
    mirror_stores_.erase(source);
    machine_.disk.mirrors.erase(source);
    discarded_sources_.erase(source);
  });
}

const support::MemoryMirrorStore* Process::find_mirror_store(SiteId source) const {
  const auto store = mirror_stores_.find(source);
  return store == mirror_stores_.end() ? nullptr : &store->second;
}

support::RowMap Process::get_mirror_rows(SiteId source) const {
  const support::MemoryMirrorStore* store = find_mirror_store(source);
  return store == nullptr ? support::RowMap() : store->get_rows();
}

void Process::send_gateway_reply(proto::GatewayReply reply) {
  schedule_task(thread_latency_, [this, reply = std::move(reply)]() mutable {
    if (reply.gateway_index() == MaintenanceService::gateway_index)
      return maintenance_->receive_reply(std::move(reply));
    context_.gateway_meter->measure_work([&] { gateway_->receive_reply(std::move(reply)); });
  });
}

void Process::run_in_background(txn::WorkKind /*kind*/, std::function<void()> work,
                                std::function<void()> on_done) {
  const bool is_slow = context_.random.draw_chance(scenario_.slow_worker_probability);
  const Duration max_delay = is_slow ? 300ms : 2ms;
  const Duration delay = context_.draw_duration(10us, max_delay);
  schedule_task(delay, std::move(work));
  if (on_done) schedule_task(delay + context_.draw_duration(10us, max_delay), std::move(on_done));
}

void Process::log_event(std::string_view message) {
  if (message.starts_with("rebuilding the mirror")) ++context_.statistics["mirrors rebuilt"];
  context_.trace_event("{}: {}", machine_.address, message);
  // A takeover loses only entries that no site has witnessed.
  if (scenario_.has_standby && message.starts_with("this site has lost entries that the mirror"))
    throw Violation("unwitnessed entries in a mirror: {} logged \"{}\"", machine_.address, message);
}

void Process::send_request(proto::GatewayRequest request) {
  context_.gateway_meter->exclude_work([&] {
    schedule_task(thread_latency_, [this, request = std::move(request)]() mutable {
      if (machine_.time_per_byte > 0ns)
        unpaid_work_ += machine_.time_per_byte * request.ByteSizeLong();
      if (request.has_round()) unpaid_work_ += machine_.time_per_round;
      for (const proto::EncodedPart& part : request.round().parts())
        unpaid_work_ += machine_.time_per_lock * part.lock_count();
      replica_->receive_gateway_request(std::move(request));
    });
  });
}

WallTime Process::get_wall_time() const {
  // The machines' clocks are days apart, which would expire the records of finished jobs.
  return WallTime((scenario_.has_job_runner ? context_.get_time() : get_time()).time_since_epoch());
}

void Process::fill_secure_random(std::span<char> bytes) {
  for (char& byte : bytes) byte = static_cast<char>(context_.random.draw_bits());
}

// Only the announcements of a changed catalog reach other nodes.
void Process::survey_sessions(const proto::SessionRequest& request,
                              kv::SessionSurvey::Callback on_survey) {
  if (request.kind() != proto::SessionRequest::RELOAD_CATALOG &&
      request.kind() != proto::SessionRequest::EXPIRE_CATALOG_LEASE)
    return on_survey({});
  const std::uint64_t call_id = context_.random.draw_bits();
  proto::PeerMessage message;
  message.mutable_session()->set_call_id(call_id);
  *message.mutable_session()->mutable_request() = request;
  surveys_.try_emplace(call_id, kv::SessionSurvey{.silent_nodes = topology_->list_nodes()},
                       std::move(on_survey));
  for (const NodeAddress node : topology_->list_nodes()) {
    if (context_.random.draw_chance(scenario_.survey_loss_probability)) continue;
    node == machine_.address ? receive_message(node, message)
                             : send_message(node, site::StreamKind::control, message);
  }
  schedule_task(2s, [this, call_id] { finish_survey(call_id); });
}

void Process::receive_session_message(NodeAddress source, const proto::SessionMessage& message) {
  if (message.has_request()) {
    return server_->serve_session_request(
        message.request(),
        [this, source, call_id = message.call_id()](const proto::SessionReport&) {
          proto::PeerMessage answer;
          answer.mutable_session()->set_call_id(call_id);
          source == machine_.address ? receive_message(source, answer)
                                     : send_message(source, site::StreamKind::control, answer);
        });
  }
  const auto survey = surveys_.find(message.call_id());
  if (survey == surveys_.end()) return;
  std::vector<NodeAddress>& silent_nodes = survey->second.first.silent_nodes;
  std::erase(silent_nodes, source);
  if (silent_nodes.empty()) finish_survey(message.call_id());
}

void Process::finish_survey(std::uint64_t call_id) {
  if (auto survey = surveys_.extract(call_id)) survey.mapped().second(survey.mapped().first);
}

void Process::broadcast_cancel(pgwire::CancelKey key) {
  schedule_task(thread_latency_, [this, key] { server_->cancel_request(key); });
}

void Process::schedule_task(Duration delay, std::function<void()> task) {
  context_.loop.schedule_task(delay,
                              [this, is_alive = is_alive_, task = std::move(task)]() mutable {
                                if (!*is_alive) return;
                                ready_tasks_.push_back(std::move(task));
                                if (!is_paused()) run_ready_tasks();
                              });
}

void Process::run_ready_tasks() {
  auto task = ready_tasks_.begin();
  for (; task != ready_tasks_.end() && unpaid_work_ < max_turn_work; ++task) {
    (*task)();
    check_invariants();
  }
  ready_tasks_.erase(ready_tasks_.begin(), task);
  schedule_turn(thread_latency_ / 4);
}

void Process::check_invariants() const {
  if (scenario_.checks_invariants && context_.checks_replica_invariants)
    replica_->check_invariants();
}

void Process::schedule_turn(Duration delay) {
  const TimePoint time = context_.get_time() + delay;
  if (time >= next_turn_time_) return;
  next_turn_time_ = time;
  context_.loop.schedule_task(delay, [this, is_alive = is_alive_, time] {
    if (!*is_alive || time != next_turn_time_) return;
    next_turn_time_ = TimePoint::max();
    if (!is_paused()) run_turn();
  });
}

void Process::run_turn() {
  if (get_time() >= server_->get_next_deadline())
    context_.gateway_meter->measure_work([this] { server_->run_timers(); });
  if (get_time() >= gateway_->get_next_deadline())
    context_.gateway_meter->measure_work([this] { gateway_->run_timers(); });
  if (maintenance_) maintenance_->run_timers();
  replica_->process_pending_work();
  check_invariants();
  gateway_->set_isolated(replica_->get_status().is_isolated);
  server_->set_isolated(replica_->get_status().is_isolated);
  follow_replacement();
  on_progress_();
  spend_processor_time();

  const TimePoint now = get_time();
  const TimePoint deadline = std::min(
      {replica_->get_next_deadline(), gateway_->get_next_deadline(), server_->get_next_deadline(),
       maintenance_ ? maintenance_->get_next_deadline() : now + 1h});
  overdue_turn_count_ = deadline <= now ? overdue_turn_count_ + 1 : 0;
  if (overdue_turn_count_ > max_overdue_turn_count) {
    throw Violation("busy loop: the next deadline of {} stays in the past", machine_.address);
  }
  schedule_turn(machine_.clock.get_delay(std::max(deadline, now + 5us)));
}

void Process::spend_processor_time() {
  if (unpaid_work_ == 0ns) return;
  const TimePoint now = context_.get_time();
  const auto duration = std::chrono::ceil<Duration>(std::exchange(unpaid_work_, 0ns));
  delay_meter_.record_turn(now, now + duration, ready_tasks_.empty());
  pause_until(now + duration);
}

Duration Process::draw_disk_latency() {
  if (context_.get_time() < machine_.disk_stall_end_time)
    return machine_.disk_stall_end_time - context_.get_time();
  return context_.get_time() < machine_.slow_disk_end_time
             ? context_.draw_duration(machine_.min_slow_disk_latency,
                                      machine_.max_slow_disk_latency)
             : context_.draw_duration(100us, scenario_.max_disk_latency);
}

}  // namespace interlock::simulation

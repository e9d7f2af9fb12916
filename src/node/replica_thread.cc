#include "node/replica_thread.h"

#include <spdlog/spdlog.h>

#include "sql/execute/operation_executor.h"
#include "storage/rows/rocksdb_row_store.h"

namespace interlock::node {
namespace {

// They also wait for a fast disk with their slots, so the count does not follow the cores.
constexpr std::size_t prefetch_thread_count = 8;
constexpr std::size_t serialization_thread_count = 4;
constexpr auto control_stream = static_cast<std::uint8_t>(site::StreamKind::control);
constexpr auto changes_stream = static_cast<std::uint8_t>(site::StreamKind::changes);
constexpr auto bulk_stream = static_cast<std::uint8_t>(site::StreamKind::bulk);

// A removed node is a peer too: it must be told of its removal.
net::PeerMap list_peers(const kv::Topology& topology, NodeAddress own_address) {
  net::PeerMap peers;
  for (const NodeAddress address :
       topology.list_nodes(kv::NodeState::joining, kv::NodeState::removed)) {
    if (address == own_address) continue;
    const kv::NodeEndpoints& peer = topology.find_node(address)->endpoints;
    const bool is_remote = topology.are_in_different_regions(own_address, address);
    peers[address] = {is_remote && peer.wan_port != 0 ? net::Endpoint{peer.wan_host, peer.wan_port}
                                                      : net::Endpoint{peer.host, peer.peer_port},
                      is_remote};
  }
  return peers;
}

net::PeerNetworkOptions make_network_options(const NodeOptions& options, const Settings& settings) {
  return {.cluster_id = options.config.cluster_id,
          .address = options.address,
          .peers = list_peers(options.config.topology, options.address),
          .wan_congestion_control = settings.wan_congestion_control,
          .first_paced_stream_index = changes_stream,
          .batched_streams = 1U << control_stream | 1U << changes_stream};
}

net::PeerNetworkOptions make_listening_options(
    const NodeOptions& options, const Settings& settings,
    std::function<net::PeerNetwork*(const net::Preamble&)> find_receiver) {
  const kv::NodeEndpoints& self = options.config.get_node(options.address);
  net::PeerNetworkOptions result = make_network_options(options, settings);
  result.listen_endpoint = {options.config.get_listen_host(options.address), self.peer_port};
  result.find_receiver = std::move(find_receiver);
  return result;
}

std::size_t get_max_reply_bytes(const Settings& settings) {
  return std::max(settings.query_memory_bytes, std::size_t{32} << 20);
}

site::ReplicaOptions make_replica_options(const NodeOptions& options, const Settings& settings,
                                          mirror::MirrorSet& views,
                                          mirror::MirrorService& mirrors) {
  site::ReplicaOptions result{.address = options.address,
                              .topology = options.config.topology,
                              .raft = settings.raft,
                              .max_tick_interval = settings.max_tick_interval,
                              .tuner = settings.tuner,
                              .contention = settings.contention,
                              .views = &views,
                              .mirrors = &mirrors,
                              .has_mirrors_on_followers = settings.has_mirrors_on_followers,
                              .worker_thread_count = settings.worker_thread_count,
                              .max_reply_bytes = get_max_reply_bytes(settings),
                              .requires_acceptance = settings.requires_acceptance,
                              .seed = generate_seed()};
  result.raft.force_recovery = options.is_recovery_forced;
  return result;
}

auto get_serving_flags(const site::ReplicaStatus& status) {
  return std::tuple(status.is_serving, status.is_isolated, status.is_replaced, status.is_standby);
}

storage::PostFunction make_post_function(net::EventLoop& loop) {
  return [&loop](std::function<void()> callback) { loop.post(std::move(callback)); };
}

}  // namespace

ReplicaThread::ReplicaThread(const NodeOptions& options, const Settings& settings,
                             const net::TlsContext& tls)
    : address_(options.address),
      settings_(settings),
      is_link_cut_(options.is_link_cut),
      topology_(std::make_shared<const kv::Topology>(options.config.topology)),
      directory_(options.data_directory, make_identity(options), options.is_recovery_forced),
      log_store_(directory_.open_log(options.is_recovery_forced,
                                     std::bind_front(&ReplicaThread::post_log_callback, this))),
      row_store_(storage::open_row_store(directory_.get_rows_path(), settings.row_store,
                                         make_post_function(loop_))),
      query_resources_(settings.query_memory_bytes, options.data_directory),
      executor_(
          sql::create_operation_executor(query_resources_, address_.site, net::read_wall_clock)),
      reply_budget_(get_max_reply_bytes(settings), query_resources_.get_measured_memory()),
      views_(address_.site, options.config.topology.get_sites()),
      mirror_thread_({tls, make_network_options(options, settings),
                      static_cast<SiteId>(options.config.topology.get_sites().size()),
                      directory_.get_mirrors_path(), views_,
                      std::bind_front(&ReplicaThread::post_stream_message, this)},
                     settings),
      publisher_thread_(tls, make_network_options(options, settings), nullptr),
      wan_thread_(
          *settings.has_wan_thread
              ? std::make_unique<WanThread>(tls, make_network_options(options, settings), loop_,
                                            std::bind_front(&ReplicaThread::receive_message, this))
              : nullptr),
      network_(loop_, tls,
               make_listening_options(options, settings,
                                      std::bind_front(&ReplicaThread::find_receiver, this)),
               [this](NodeAddress source, std::string_view payload) {
                 if (auto message = parse_peer_message(source, payload))
                   receive_message({source, std::move(*message)});
               }),
      workers_(settings.worker_thread_count, WorkerPool::Priority::background),
      snapshot_workers_(settings.worker_thread_count, WorkerPool::Priority::background),
      prefetch_workers_(prefetch_thread_count),
      serialization_workers_(serialization_thread_count) {
  site::ReplicaOptions replica_options =
      make_replica_options(options, settings, views_, mirror_thread_.get_service());
  replica_options.copy_state = directory_.get_copy_mark().get_state();
  replica_options.on_copy_state_changed = [this](CopyState state) {
    directory_.get_copy_mark().set_state(state);
  };
  if (const auto file = open_position_file(options)) {
    replica_options.load_position = [file] { return file->read_record(); };
    replica_options.save_position = [file](const auto* record) { file->write_record(record); };
  }
  replica_ = site::create_replica(replica_options, *log_store_, *row_store_, *executor_, *this);
}

ReplicaThread::~ReplicaThread() { stop(); }

std::uint32_t ReplicaThread::add_gateway(net::EventLoop& loop,
                                         std::function<void(proto::GatewayReply)> receive_reply) {
  reply_channels_.emplace_back(loop, [receive = std::move(receive_reply)](QueuedReply queued) {
    receive(std::move(queued.reply));
  });
  return static_cast<std::uint32_t>(reply_channels_.size() - 1);
}

MessageChannel<proto::GatewayRequest> ReplicaThread::create_request_channel() {
  return {loop_, [this](proto::GatewayRequest request) {
            replica_->receive_gateway_request(std::move(request));
          }};
}

// A leader sends the parts of a round to other sites only after its next tick.
net::Urgency ReplicaThread::get_urgency(const proto::GatewayRequest& request) const {
  const bool has_remote_part = std::ranges::any_of(
      request.round().parts(), [this](const auto& part) { return part.site() != address_.site; });
  return has_remote_part && is_leader_.load(std::memory_order_relaxed) ? net::Urgency::next_tick
                                                                       : net::Urgency::immediate;
}

void ReplicaThread::post_message(NodeAddress destination, site::StreamKind stream_kind,
                                 proto::PeerMessage message) {
  loop_.post([this, destination, stream_kind, message = std::move(message)]() mutable {
    send_message(destination, stream_kind, std::move(message));
  });
}

void ReplicaThread::start() {
  mirror_thread_.start();
  publisher_thread_.start("publisher");
  if (wan_thread_) wan_thread_->start();
  thread_ = start_thread("replica", [this] { loop_.run([this] { return finish_turn(); }); });
}

void ReplicaThread::set_has_clients(bool has_clients) {
  loop_.post([this, has_clients] { replica_->set_has_clients(has_clients); });
}

void ReplicaThread::stop_gracefully(std::function<void()> on_stopped) {
  loop_.post([this, on_stopped = std::move(on_stopped)] {
    // Deferring it puts it behind the replies of the same turn.
    replica_->stop_gracefully([this, on_stopped] { loop_.defer(on_stopped); });
  });
}

void ReplicaThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
  mirror_thread_.get_thread().stop();
  publisher_thread_.stop();
  if (wan_thread_) wan_thread_->get_thread().stop();
  snapshot_workers_.stop();  // They post to the gateways' loops.
}

void ReplicaThread::read_local_rows(std::function<void(const kv::RowReader&)> read) {
  loop_.post([this, read = std::move(read)] { read(*row_store_); });
}

void ReplicaThread::read_recent_rows(std::function<void(const kv::RowReader*)> read) {
  loop_.post([this, read = std::move(read)] {
    const site::ReplicaStatus status = replica_->get_status();
    const bool is_recent =
        !status.raft.is_recovering && recovered_index_ &&
        status.raft.applied_index >= std::min(*recovered_index_, status.raft.last_index) &&
        !status.is_isolated && status.problem.empty();
    read(is_recent ? row_store_.get() : nullptr);
  });
}

ReplicaReport ReplicaThread::get_report() const {
  const std::lock_guard lock(report_mutex_);
  ReplicaReport report = report_;
  report.topology = topology_;
  report.peer_counters += mirror_thread_.get_thread().get_counters();
  report.peer_counters += publisher_thread_.get_counters();
  if (wan_thread_) report.peer_counters += wan_thread_->get_thread().get_counters();
  return report;
}

void ReplicaThread::send_message(NodeAddress destination, site::StreamKind stream_kind,
                                 proto::PeerMessage message) {
  if (stream_kind == site::StreamKind::control && wan_thread_ && is_remote(destination)) {
    return wan_thread_->send_message(destination, std::move(message));
  }
  if (stream_kind == site::StreamKind::control)
    return network_.send_message(destination, control_stream, message);
  network_.queue_message(destination, static_cast<std::uint8_t>(stream_kind),
                         std::make_unique<proto::PeerMessage>(std::move(message)));
}

void ReplicaThread::run_on_publisher(std::function<void(site::MessageSender)> work) {
  publisher_thread_.get_loop().post(
      [&network = publisher_thread_.get_network(), work = std::move(work)] {
        work([&](NodeAddress destination, site::StreamKind stream_kind,
                 const proto::PeerMessage& message) {
          network.send_message(destination, static_cast<std::uint8_t>(stream_kind), message);
        });
      });
}

// A reader's messages are small, and must not wait behind this node's own change stream.
void ReplicaThread::post_stream_message(NodeAddress destination, proto::StreamMessage message) {
  loop_.post([this, destination, message = std::move(message)]() mutable {
    proto::PeerMessage envelope;
    *envelope.mutable_stream() = std::move(message);
    send_message(destination, site::StreamKind::control, std::move(envelope));
  });
}

std::size_t ReplicaThread::get_bulk_backlog_bytes(NodeAddress destination) const {
  if (destination == address_) return reply_budget_.get_used_bytes();
  return network_.get_backlog_byte_count(destination, bulk_stream);
}

LinkCounters ReplicaThread::read_link_counters(NodeAddress destination) {
  if (wan_thread_ && is_remote(destination)) return wan_thread_->read_link_counters(destination);
  return network_.read_link_counters(destination, control_stream);
}

void ReplicaThread::send_gateway_reply(proto::GatewayReply reply) {
  // A late reply can name a gateway of an earlier start that had more threads.
  if (reply.gateway_index() >= reply_channels_.size()) return;
  MessageChannel<QueuedReply>& channel = reply_channels_[reply.gateway_index()];
  if (std::optional<QueuedReply> queued = reply_budget_.admit_reply(std::move(reply)))
    channel.push_message(std::move(*queued));
}

// A leader's own write usually ends before its follower's, so this saves a wake-up for each entry.
// The loop looks for callbacks after finish_turn() has cleared the flag, and before it waits. So it
// finds `callback`, or this thread finds the flag cleared.
void ReplicaThread::post_log_callback(std::function<void()> callback) {
  loop_.post_with(net::Urgency::next_turn, std::move(callback));
  if (!can_defer_log_callbacks_) loop_.post([] {});
}

WorkerPool& ReplicaThread::get_pool(txn::WorkKind kind) {
  if (kind == txn::WorkKind::prefetch) return prefetch_workers_;
  if (kind == txn::WorkKind::snapshot) return snapshot_workers_;
  return kind == txn::WorkKind::serialization ? serialization_workers_ : workers_;
}

void ReplicaThread::run_in_background(txn::WorkKind kind, std::function<void()> work,
                                      std::function<void()> on_done) {
  get_pool(kind).add_task([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    // What `work` captured is destroyed on the replica thread too.
    const net::Urgency urgency = on_done ? net::Urgency::immediate : net::Urgency::next_turn;
    loop_.post_with(urgency, [work = std::move(work), on_done = std::move(on_done)] {
      if (on_done) on_done();
    });
  });
}

void ReplicaThread::set_topology(std::shared_ptr<const kv::Topology> topology) {
  const net::PeerMap peers = list_peers(*topology, address_);
  network_.set_peers(peers);
  mirror_thread_.get_thread().set_peers(peers);
  publisher_thread_.set_peers(peers);
  if (wan_thread_) wan_thread_->get_thread().set_peers(peers);
  const std::lock_guard lock(report_mutex_);
  topology_ = std::move(topology);
  loop_.defer(status_handler_);
}

void ReplicaThread::log_event(std::string_view message) { spdlog::info("{}", message); }

net::PeerNetwork* ReplicaThread::find_receiver(const net::Preamble& preamble) {
  if (preamble.stream_index == bulk_stream) return nullptr;
  if (preamble.stream_index != control_stream) return &mirror_thread_.get_thread().get_network();
  return wan_thread_ && is_remote(preamble.source) ? &wan_thread_->get_thread().get_network()
                                                   : nullptr;
}

void ReplicaThread::receive_message(WanThread::Envelope envelope) {
  auto& [source, message] = envelope;
  if (is_link_cut_ && !is_remote(source) && is_link_cut_(source)) return;
  if (message.has_session() && topology_->is_connected(source))
    return session_handler_(source, std::move(*message.mutable_session()));
  replica_->receive_message(source, std::move(message));
}

TimePoint ReplicaThread::finish_turn() {
  replica_->process_pending_work();
  workers_.start_tasks();
  snapshot_workers_.start_tasks();
  prefetch_workers_.start_tasks();
  serialization_workers_.start_tasks();
  for (auto& channel : reply_channels_) channel.flush_messages();
  const TimePoint now = get_time();
  directory_.get_copy_mark().refresh(now);
  const TimePoint network_deadline = network_.run_timers(now);
  loop_.set_tick_interval(replica_->get_tick_interval());
  can_defer_log_callbacks_ = replica_->can_defer_log_callbacks();
  if (wan_thread_) wan_thread_->finish_turn(replica_->get_tick_interval());
  {
    const std::lock_guard lock(report_mutex_);
    site::ReplicaStatus status = replica_->get_status();
    if (get_serving_flags(status) != get_serving_flags(report_.status))
      loop_.defer(status_handler_);
    report_ = {std::move(status), network_.get_counters()};
    is_leader_.store(report_.status.is_serving && report_.status.raft.role == raft::Role::leader,
                     std::memory_order_relaxed);
    if (report_.status.raft.is_recovering) {
      recovered_index_.reset();
    } else if (!recovered_index_) {
      recovered_index_ = report_.status.raft.last_index;
    }
  }
  return std::min(replica_->get_next_deadline(), network_deadline);
}

}  // namespace interlock::node

// Prints the CPU time and the allocations that a leader's and a follower's replica threads take for
// each booking, in a cluster of 8 equally busy sites. Only one site exists: each message to another
// site returns from that site, with the two exchanged in its transaction ids. Time is virtual. The
// row stores and the encoding of messages are real. Sockets and log writes are not included.

#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/serialization.h"
#include "booking_rounds.h"
#include "mirror/mirror_set.h"
#include "site/replica.h"
#include "sql/execute/operation_executor.h"
#include "storage/rows/rocksdb_row_store.h"
#include "support/allocation_counter.h"
#include "support/event_loop.h"
#include "support/memory_log_store.h"
#include "support/temporary_directory.h"
#include "txn/protocol.h"

// As in the server.
extern "C" {
const char* malloc_conf = "oversize_threshold:0,thp:always,metadata_thp:auto,narenas:4";
}

namespace interlock::benchmark {
namespace {

constexpr SiteId site_count = 8;
constexpr NodeId node_count = 2;
constexpr Duration one_way_delay = 50ms;
constexpr Duration turn_duration = 2ms;
constexpr int turn_booking_count = 10;  // 5,000 a second.
constexpr int warmup_booking_count = 20'000;
constexpr int sample_booking_count = 10'000;
constexpr int sample_count = 7;

struct Cost {
  double microseconds = 0;
  double allocation_count = 0;
};

// Adds the cost of `work` to `cost`.
void measure_work(Cost& cost, const std::function<void()>& work) {
  const auto read_cost = [] {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return Cost{static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3,
                static_cast<double>(support::allocation_count)};
  };
  const Cost start = read_cost();
  work();
  const Cost end = read_cost();
  cost.microseconds += end.microseconds - start.microseconds;
  cost.allocation_count += end.allocation_count - start.allocation_count;
}

void reflect_message(SiteId peer, proto::SiteMessage& message) {
  const auto reflect_id = [peer](std::uint64_t id) {
    return id ^ std::uint64_t{peer ^ 1} << transaction_offset_bits;
  };
  const auto reflect_bodies = [&](auto* bodies) {
    for (auto& body : *bodies) body.set_transaction_id(reflect_id(body.transaction_id()));
  };
  reflect_bodies(message.mutable_executes());
  reflect_bodies(message.mutable_execute_replies());
  reflect_bodies(message.mutable_decisions());
  reflect_bodies(message.mutable_lease_requests());
  reflect_bodies(message.mutable_lease_replies());
  for (proto::Execute& execute : *message.mutable_executes()) execute.clear_participant_sites();
  for (std::uint64_t& id : *message.mutable_acknowledged_ids()) id = reflect_id(id);
  message.clear_inquiries();
  message.clear_timeout_notices();
  message.clear_tuner_messages();
}

// One replica, and what it has received and produced since its last turn.
struct Node final : site::ReplicaEnvironment {
  explicit Node(NodeId id) {
    const site::ReplicaOptions options{
        .address = {1, id},
        .topology = kv::Topology::make_founding(std::vector(site_count, node_count)),
        .views = &views,
        .seed = id};
    replica = site::create_replica(options, log_store, *row_store, *executor, *this);
  }

  void run_turn() {
    std::unique_lock lock(posted_mutex);
    const std::vector<std::function<void()>> callbacks = std::exchange(posted_callbacks, {});
    lock.unlock();
    measure_work(cost, [&] {
      loop.run_for(turn_duration);
      for (const std::function<void()>& callback : callbacks) callback();
      for (proto::GatewayRequest& request : requests)
        replica->receive_gateway_request(std::move(request));
      requests.clear();
      replica->process_pending_work();
    });
    for (auto& [work, on_done] : std::exchange(background_tasks, {})) {
      measure_work(background_cost, work);
      if (on_done) loop.schedule_task(0us, std::move(on_done));
    }
  }

  void receive_message(NodeAddress source, std::string encoding, Duration delay) {
    loop.schedule_task(delay, [this, source, encoding = std::move(encoding)] {
      proto::PeerMessage message;
      CHECK(parse_message(encoding, message));
      replica->receive_message(source, std::move(message));
    });
  }

  TimePoint get_time() const override { return loop.get_time(); }
  Duration get_queue_delay() const override { return {}; }
  WallTime get_wall_time() const override { return WallTime(get_time().time_since_epoch()); }
  void send_message(NodeAddress destination, site::StreamKind,
                    proto::PeerMessage message) override {
    sent_messages.emplace_back(destination, serialize_message(message));
  }
  void run_on_publisher(std::function<void(site::MessageSender)>) override {}
  std::size_t get_bulk_backlog_bytes(NodeAddress) const override { return 0; }
  LinkCounters read_link_counters(NodeAddress) override { return {}; }
  void send_gateway_reply(proto::GatewayReply reply) override {
    replies.push_back(std::move(reply));
  }
  void run_in_background(txn::WorkKind, std::function<void()> work,
                         std::function<void()> on_done) override {
    background_tasks.emplace_back(std::move(work), std::move(on_done));
  }
  void set_topology(std::shared_ptr<const kv::Topology>) override {}
  void log_event(std::string_view) override {}

  Cost cost;
  Cost background_cost;
  std::vector<proto::GatewayRequest> requests;
  std::vector<proto::GatewayReply> replies;
  std::vector<std::pair<NodeAddress, std::string>> sent_messages;
  std::vector<std::pair<std::function<void()>, std::function<void()>>> background_tasks;

  support::EventLoop loop;
  Random random{1};
  const support::TemporaryDirectory directory;
  support::LogContents log{.hard_state = {.is_initialized = true}};
  const support::DiskEnvironment disk{std::bind_front(&support::EventLoop::schedule_task, &loop),
                                      [] { return Duration(1ms); }, random};
  support::MemoryLogStore log_store{log, disk};
  std::mutex posted_mutex;
  std::vector<std::function<void()>> posted_callbacks;  // Guarded by posted_mutex.
  const std::unique_ptr<kv::RowStore> row_store =
      storage::open_row_store(directory.get_path() / "rows", {.prefetch_threshold_percent = -1},
                              [this](std::function<void()> callback) {
                                const std::lock_guard lock(posted_mutex);
                                posted_callbacks.push_back(std::move(callback));
                              });
  kv::QueryResources query_resources;
  const std::unique_ptr<kv::OperationExecutor> executor =
      sql::create_operation_executor(query_resources);
  mirror::MirrorSet views{1, {1, 2, 3, 4, 5, 6, 7, 8}};
  std::unique_ptr<site::Replica> replica;
};

class ReflectedSite {
 public:
  ReflectedSite() {
    while (!nodes_[0].replica->get_status().is_serving || nodes_[0].get_time() < TimePoint(5s))
      run_turn();
  }

  Node& get_leader() { return nodes_.at(leader_id_ - 1); }
  Node& get_follower() { return nodes_.at(node_count - leader_id_); }

  // Sends `requests`, `turn_count` in each turn. Their replies may be outstanding afterwards.
  void send_requests(std::span<const std::string> requests, std::size_t turn_count) {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      const std::uint64_t id = take_id();
      proto::RoundRequest& round = *add_request().mutable_round();
      CHECK(parse_message(requests[index], round));
      round.set_transaction_id(id);
      ++outstanding_count_;
      if ((index + 1) % turn_count == 0) run_turn();
    }
  }

  void wait_for_replies() {
    while (outstanding_count_ > 0) run_turn();
  }

  std::size_t abort_count = 0;
  std::size_t wan_byte_count = 0;

 private:
  proto::GatewayRequest& add_request() {
    proto::GatewayRequest& request = get_leader().requests.emplace_back();
    request.mutable_gateway()->set_node(leader_id_);
    return request;
  }

  std::uint64_t take_id() {
    if (next_id_ == end_id_) add_request().mutable_id_block();
    while (next_id_ == end_id_) run_turn();
    return next_id_++;
  }

  void run_turn() {
    for (NodeId id = 1; id <= node_count; ++id) {
      Node& node = nodes_.at(id - 1);
      node.run_turn();
      if (node.replica->get_status().raft.leader == id) leader_id_ = id;
      for (auto& [destination, encoding] : std::exchange(node.sent_messages, {}))
        deliver_message(id, destination, std::move(encoding));
      for (const proto::GatewayReply& reply : std::exchange(node.replies, {})) {
        if (reply.has_first_id()) end_id_ = (next_id_ = reply.first_id()) + txn::id_block_size;
        if (!reply.has_round()) continue;
        --outstanding_count_;
        if (reply.round().has_error()) ++abort_count;
      }
    }
  }

  void deliver_message(NodeId source, NodeAddress destination, std::string encoding) {
    if (destination.site == 1)
      return nodes_.at(destination.node - 1).receive_message({1, source}, std::move(encoding), 0us);
    proto::PeerMessage message;
    CHECK(parse_message(encoding, message));
    if (!message.has_site() || destination.node != source) return;
    wan_byte_count += encoding.size();
    reflect_message(destination.site, *message.mutable_site());
    nodes_.at(source - 1).receive_message(destination, serialize_message(message), one_way_delay);
  }

  std::array<Node, node_count> nodes_{Node(1), Node(2)};
  NodeId leader_id_ = 1;
  std::uint64_t next_id_ = 0;
  std::uint64_t end_id_ = 0;
  std::size_t outstanding_count_ = 0;
};

void print_samples(std::string_view name, std::vector<Cost>& samples) {
  std::ranges::sort(samples, {}, &Cost::microseconds);
  const Cost& median = samples[samples.size() / 2];
  fmt::print("{:<18}{:6.1f} us ({:.1f} to {:.1f}) and {:.1f} allocations a booking\n", name,
             median.microseconds / sample_booking_count,
             samples.front().microseconds / sample_booking_count,
             samples.back().microseconds / sample_booking_count,
             median.allocation_count / sample_booking_count);
}

}  // namespace
}  // namespace interlock::benchmark

int main(int argument_count, char** arguments) {
  using namespace interlock::benchmark;
  const std::string_view workload = argument_count > 1 ? arguments[1] : "booking";
  if (workload != "booking" && workload != "stamped") {
    fmt::print(stderr, "usage: leader_benchmark [booking | stamped]\n");
    return 2;
  }
  const BookingRounds rounds =
      plan_booking_rounds(site_count, warmup_booking_count + sample_count * sample_booking_count,
                          workload == "stamped");
  const auto site = std::make_unique<ReflectedSite>();
  for (const std::string& request : rounds.setup) {
    site->send_requests({&request, 1}, 1);
    site->wait_for_replies();
  }
  const std::span bookings(rounds.bookings);
  site->send_requests(bookings.first(warmup_booking_count), turn_booking_count);

  pthread_setname_np(pthread_self(), "measured");  // For profiles.
  const std::array costs = {&site->get_leader().cost, &site->get_leader().background_cost,
                            &site->get_follower().cost};
  std::array<std::vector<Cost>, costs.size()> samples;
  site->wan_byte_count = 0;
  for (int sample = 0; sample < sample_count; ++sample) {
    for (Cost* cost : costs) *cost = {};
    site->send_requests(bookings.subspan(warmup_booking_count + sample * sample_booking_count,
                                         sample_booking_count),
                        turn_booking_count);
    for (std::size_t index = 0; index < costs.size(); ++index)
      samples.at(index).push_back(*costs.at(index));
  }
  pthread_setname_np(pthread_self(), "main");
  site->wait_for_replies();
  print_samples("leader", samples[0]);
  print_samples("leader's workers", samples[1]);
  print_samples("follower", samples[2]);
  fmt::print("{} bytes between sites a booking; {} aborts\n",
             site->wan_byte_count / (sample_count * sample_booking_count), site->abort_count);
}

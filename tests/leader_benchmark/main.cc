// Prints the CPU time that a saturated leader's replica thread takes for each booking, in a cluster
// of 8 equally busy sites. Only one site exists: each message to another site returns from that
// site, with the two exchanged in its transaction ids. Time is virtual, so the thread never idles.
// The row store is real. Sockets, followers and log writes are not included.
// --own-thread and --precomputing select the other modes of the participant.

#include <fmt/format.h>
#include <pthread.h>

#include <algorithm>
#include <cstdlib>
#include <ctime>
#include <deque>
#include <functional>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/serialization.h"
#include "booking_rounds.h"
#include "mirror/mirror_set.h"
#include "node/query_resources.h"
#include "site/replica.h"
#include "sql/execute/operation_executor.h"
#include "storage/io/worker_thread.h"
#include "storage/rows/rocksdb_row_store.h"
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
constexpr Duration one_way_delay = 50ms;
constexpr Duration turn_duration = 2ms;
constexpr int turn_booking_count = 20;  // 10,000 a second.
constexpr int warmup_booking_count = 20'000;
constexpr int sample_booking_count = 10'000;
constexpr int sample_count = 7;

double read_thread_microseconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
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

class ReflectedSite final : private site::ReplicaEnvironment {
 public:
  explicit ReflectedSite(site::ParticipantMode mode) {
    site::ReplicaOptions options{
        .address = {1, 1},
        .topology = kv::Topology::make_founding(std::vector<NodeId>(site_count, 1)),
        .views = &views_};
    replica_ = site::create_replica(options, log_store_, *row_store_, *executor_, *this);
    while (!replica_->get_status().is_serving || get_time() < TimePoint(5s)) run_turn();
    replica_->set_participant_mode(mode);
  }

  // Sends `requests`, `turn_count` in each turn. Their replies may be outstanding afterwards.
  void send_requests(std::span<const std::string> requests, std::size_t turn_count) {
    for (; !requests.empty(); requests = requests.subspan(turn_count)) {
      std::vector<TransactionId> ids;
      while (ids.size() < turn_count) ids.push_back(take_id());
      outstanding_count_ += turn_count;
      const auto parsed = std::make_shared<std::vector<proto::GatewayRequest>>(turn_count);
      const auto parse = [parsed, ids, requests] {
        for (std::size_t index = 0; index < ids.size(); ++index) {
          proto::GatewayRequest& request = (*parsed)[index] = make_request();
          CHECK(parse_message(requests[index], *request.mutable_round()));
          request.mutable_round()->set_transaction_id(to_integer(ids[index]));
        }
      };
      run_on_thread(network_thread_, 10 * turn_duration, parse, [this, parsed] {
        for (proto::GatewayRequest& request : *parsed)
          replica_->receive_gateway_request(std::move(request));
      });
      run_turn();
    }
  }

  void wait_for_replies() {
    while (outstanding_count_ > 0) run_turn();
  }

  double read_participant_microseconds() {
    const auto task = std::make_shared<std::packaged_task<double()>>(read_thread_microseconds);
    std::future<double> result = task->get_future();
    participant_thread_.add_task([task] { (*task)(); });
    return result.get();
  }

  std::size_t get_abort_count() const { return abort_count_; }

 private:
  static proto::GatewayRequest make_request() {
    proto::GatewayRequest request;
    request.mutable_gateway()->set_node(1);
    return request;
  }

  TransactionId take_id() {
    if (next_id_ == end_id_) {
      proto::GatewayRequest request = make_request();
      request.mutable_id_block();
      replica_->receive_gateway_request(std::move(request));
      CHECK(next_id_ != end_id_);
    }
    return TransactionId{next_id_++};
  }

  // Runs `work` on `thread`, and `on_done` on this one after `delay` in virtual time. The delay is
  // long enough that this thread rarely waits.
  void run_on_thread(storage::WorkerThread& thread, Duration delay, std::function<void()> work,
                     std::function<void()> on_done) {
    const auto task = std::make_shared<std::packaged_task<void()>>(std::move(work));
    loop_.schedule_task(delay, [result = task->get_future().share(), on_done = std::move(on_done)] {
      result.get();
      on_done();
    });
    started_tasks_[&thread].push_back(task);
  }

  void run_turn() {
    loop_.run_for(turn_duration);
    std::unique_lock lock(posted_mutex_);
    const std::vector<std::function<void()>> callbacks = std::exchange(posted_callbacks_, {});
    lock.unlock();
    for (const std::function<void()>& callback : callbacks) callback();
    replica_->process_pending_work();
    if (!replies_.empty()) {
      network_thread_.add_task([replies = std::exchange(replies_, {})] {});
    }
    for (auto& [thread, tasks] : started_tasks_) {
      if (tasks.empty()) continue;
      thread->add_task([batch = std::exchange(tasks, {})] {
        for (const auto& task : batch) (*task)();
      });
    }
  }

  TimePoint get_time() const override { return loop_.get_time(); }
  WallTime get_wall_time() const override { return WallTime(get_time().time_since_epoch()); }
  void send_message(NodeAddress destination, site::StreamKind,
                    proto::PeerMessage message) override {
    if (!message.has_site()) return;
    const auto sent = std::make_shared<proto::PeerMessage>(std::move(message));
    const auto transfer = [sent, destination] {
      reflect_message(destination.site, *sent->mutable_site());
      proto::PeerMessage received;
      CHECK(parse_message(serialize_message(*sent), received));
      *sent = std::move(received);
    };
    run_on_thread(network_thread_, one_way_delay, transfer, [this, sent, destination] {
      replica_->receive_message(destination, std::move(*sent));
    });
  }
  void run_on_publisher(std::function<void(site::MessageSender)>) override {}
  std::size_t get_bulk_backlog_bytes(NodeAddress) const override { return 0; }
  LinkCounters read_link_counters(NodeAddress) override { return {}; }
  void send_gateway_reply(proto::GatewayReply reply) override {
    if (reply.has_first_id()) end_id_ = (next_id_ = reply.first_id()) + txn::id_block_size;
    if (!reply.has_round()) return;
    --outstanding_count_;
    // Only the reply to a logged commit has neither.
    if (reply.round().has_error() || reply.round().timestamp() != 0) ++abort_count_;
    replies_.push_back(std::move(reply));
  }
  void run_in_background(txn::WorkKind kind, std::function<void()> work,
                         std::function<void()> on_done) override {
    if (kind == txn::WorkKind::participant) {
      return run_on_thread(participant_thread_, 3 * turn_duration, std::move(work),
                           std::move(on_done));
    }
    run_on_thread(worker_threads_[next_worker_++ % worker_threads_.size()], 3 * turn_duration,
                  std::move(work), std::move(on_done));
  }
  void log_event(std::string_view) override {}

  support::EventLoop loop_;
  Random random_{1};
  const support::TemporaryDirectory directory_;
  support::LogContents log_{.hard_state = {.is_initialized = true}};
  const support::DiskEnvironment disk_{std::bind_front(&support::EventLoop::schedule_task, &loop_),
                                       [] { return Duration(1ms); }, random_};
  support::MemoryLogStore log_store_{log_, disk_};
  std::mutex posted_mutex_;
  std::vector<std::function<void()>> posted_callbacks_;  // Guarded by posted_mutex_.
  const std::unique_ptr<kv::RowStore> row_store_ =
      storage::open_row_store(directory_.get_path() / "rows", {.prefetch_threshold_percent = -1},
                              [this](std::function<void()> callback) {
                                const std::lock_guard lock(posted_mutex_);
                                posted_callbacks_.push_back(std::move(callback));
                              });
  node::DiskQueryResources query_resources_{std::size_t{1} << 30, directory_.get_path()};
  const std::unique_ptr<kv::OperationExecutor> executor_ =
      sql::create_operation_executor(query_resources_);
  mirror::MirrorSet views_{1};
  std::unique_ptr<site::Replica> replica_;
  std::uint64_t next_id_ = 0;
  std::uint64_t end_id_ = 0;
  std::size_t outstanding_count_ = 0;
  std::size_t abort_count_ = 0;
  std::vector<proto::GatewayReply> replies_;
  std::map<storage::WorkerThread*, std::vector<std::shared_ptr<std::packaged_task<void()>>>>
      started_tasks_;
  std::size_t next_worker_ = 0;
  storage::WorkerThread participant_thread_{"participant"};
  storage::WorkerThread network_thread_{"network"};
  std::array<storage::WorkerThread, 2> worker_threads_{storage::WorkerThread("worker"),
                                                       storage::WorkerThread("worker")};
};

site::ParticipantMode parse_mode(std::string_view option) {
  if (option == "--own-thread") return site::ParticipantMode::own_thread;
  if (option == "--precomputing") return site::ParticipantMode::precomputing;
  if (option.empty()) return site::ParticipantMode::replica_thread;
  fmt::print(stderr, "usage: leader_benchmark [--own-thread | --precomputing]\n");
  std::exit(2);
}

}  // namespace
}  // namespace interlock::benchmark

int main(int argument_count, char** arguments) {
  using namespace interlock::benchmark;
  const auto mode = parse_mode(argument_count > 1 ? arguments[1] : "");
  const BookingRounds rounds =
      plan_booking_rounds(site_count, warmup_booking_count + sample_count * sample_booking_count);
  ReflectedSite site(mode);
  for (const std::string& request : rounds.setup) {
    site.send_requests({&request, 1}, 1);
    site.wait_for_replies();
  }
  const std::span bookings(rounds.bookings);
  site.send_requests(bookings.first(warmup_booking_count), turn_booking_count);

  pthread_setname_np(pthread_self(), "replica");  // For profiles.
  const std::clock_t process_start = std::clock();
  const auto wall_start = std::chrono::steady_clock::now();
  const double participant_start = site.read_participant_microseconds();
  std::vector<double> samples;
  for (int index = 0; index < sample_count; ++index) {
    const double start = read_thread_microseconds();
    site.send_requests(
        bookings.subspan(warmup_booking_count + index * sample_booking_count, sample_booking_count),
        turn_booking_count);
    samples.push_back((read_thread_microseconds() - start) / sample_booking_count);
  }
  const double participant_microseconds = site.read_participant_microseconds() - participant_start;
  const auto wall_microseconds =
      (std::chrono::steady_clock::now() - wall_start) / std::chrono::microseconds(1);
  constexpr int booking_count = sample_count * sample_booking_count;
  const std::clock_t process_microseconds = std::clock() - process_start;
  pthread_setname_np(pthread_self(), "main");
  site.wait_for_replies();
  std::ranges::sort(samples);
  fmt::print(
      "replica thread: {:.1f} us a booking ({:.1f} to {:.1f}); participant thread: {:.1f} us; "
      "all threads: {} us; wall time: {} us; {} aborts\n",
      samples[sample_count / 2], samples.front(), samples.back(),
      participant_microseconds / booking_count, process_microseconds / booking_count,
      wall_microseconds / booking_count, site.get_abort_count());
}

#include "node/sql_thread.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "net/secrets.h"
#include "net/stream.h"

namespace interlock::node {
namespace {

// Of each gateway thread. Long statements take turns on them.
constexpr std::size_t query_worker_count = 2;

}  // namespace

// Joins a socket to a pgwire::Connection.
class SqlThread::Client final : private net::StreamHandler, private pgwire::Transport {
 public:
  Client(SqlThread& owner, std::uint64_t id, const AdmittedClient& client)
      : owner_(owner),
        id_(id),
        stream_(owner.loop_, client.socket, {}, *this),
        connection_(owner.server_->accept_connection(*this, client.options)) {}

  ~Client() override {
    owner_.forget_unauthenticated_client(id_);
    end_connection();
    --owner_.socket_count_;
  }

  void shut_down() {
    if (connection_ != nullptr) connection_->shut_down();
  }

  bool try_release(OutageInterval interval) {
    return connection_ != nullptr && accept_time_ >= interval.start_time &&
           accept_time_ <= interval.end_time && connection_->try_release();
  }

 private:
  void end_connection() {
    connection_.reset();
    if (std::exchange(is_admitted_, false))
      owner_.services_.connection_limiter->release_connection(is_administrator_);
  }

  bool try_admit_client(bool is_administrator) override {
    is_administrator_ = is_administrator;
    is_admitted_ = owner_.services_.connection_limiter->try_admit_connection(is_administrator);
    if (is_admitted_) owner_.forget_unauthenticated_client(id_);
    return is_admitted_;
  }

  void receive_bytes(std::string_view bytes) override { connection_->receive_bytes(bytes); }

  void handle_output_drained() override { connection_->notify_output_drained(); }
  void handle_closed(std::string_view) override { owner_.clients_.erase(std::uint64_t{id_}); }

  void send_bytes(std::string_view bytes) override {
    stream_.send_bytes(bytes);
    // A connection waits for this notification only when its output is large.
    if (stream_.get_unsent_byte_count() >= min_notified_output_size) {
      stream_.request_drain_notification();
    }
  }

  std::size_t get_unsent_byte_count() const override { return stream_.get_unsent_byte_count(); }
  void set_reading_paused(bool is_paused) override { stream_.set_reading_paused(is_paused); }
  void start_tls() override { stream_.start_tls(owner_.tls_, net::TlsRole::server); }

  void close() override {
    stream_.close_after_sending(pgwire::final_output_timeout);
    owner_.loop_.post([&clients = owner_.clients_, id = id_] {
      if (const auto entry = clients.find(id); entry != clients.end()) {
        entry->second->end_connection();
      }
    });
  }

  static constexpr std::size_t min_notified_output_size = 4096;

  SqlThread& owner_;
  const std::uint64_t id_;
  const TimePoint accept_time_ = net::read_clock();
  bool is_admitted_ = false;
  bool is_administrator_ = false;
  net::Stream stream_;
  std::unique_ptr<pgwire::Connection> connection_;  // Null once the stream is closing.
};

SqlThread::SqlThread(ReplicaThread& replica, const NodeOptions& options, const Settings& settings,
                     net::TlsContext tls, NodeServices services)
    : tls_(std::move(tls)),
      services_(std::move(services)),
      query_resources_(replica.get_query_resources()),
      gateway_(loop_, replica, options),
      workers_(query_worker_count, WorkerPool::Priority::background) {
  CHECK(gateway_.get_index() < services_.thread_count);
  server_ = pgwire::create_server({.database_name = options.config.database,
                                   .administrator_name = options.config.administrator_name,
                                   .administrator_verifier = options.config.administrator_verifier,
                                   .address = options.address,
                                   .gateway_index = gateway_.get_index(),
                                   .gateway_count = services_.thread_count,
                                   .slow_statement_duration = settings.slow_statement_duration,
                                   .max_connection_count = settings.max_connection_count},
                                  gateway_.get_service(), *this);
}

SqlThread::~SqlThread() { stop(); }

void SqlThread::start() {
  thread_ = start_thread("sql", [this] { loop_.run([this] { return finish_turn(); }); });
}

void SqlThread::stop() {
  if (!thread_.joinable()) return;
  loop_.post([this] { loop_.stop(); });
  thread_.join();
}

void SqlThread::add_client(const AdmittedClient& client) {
  ++socket_count_;
  const std::uint64_t id = next_client_id_++;
  {
    const std::lock_guard lock(unauthenticated_mutex_);
    unauthenticated_clients_.emplace(id, net::read_clock());
  }
  loop_.post(
      [this, id, client] { clients_.emplace(id, std::make_unique<Client>(*this, id, client)); });
}

TimePoint SqlThread::get_oldest_unauthenticated_time() const {
  const std::lock_guard lock(unauthenticated_mutex_);
  return unauthenticated_clients_.empty() ? TimePoint::max()
                                          : unauthenticated_clients_.begin()->second;
}

bool SqlThread::evict_unauthenticated_client(TimePoint time) {
  const std::lock_guard lock(unauthenticated_mutex_);
  if (unauthenticated_clients_.empty() || unauthenticated_clients_.begin()->second >= time)
    return false;
  loop_.post([this, id = unauthenticated_clients_.begin()->first] { clients_.erase(id); });
  unauthenticated_clients_.erase(unauthenticated_clients_.begin());
  return true;
}

void SqlThread::forget_unauthenticated_client(std::uint64_t id) {
  const std::lock_guard lock(unauthenticated_mutex_);
  unauthenticated_clients_.erase(id);
}

void SqlThread::cancel_request(pgwire::CancelKey key) {
  loop_.post([this, key] { server_->cancel_request(key); });
}

void SqlThread::serve_session_request(const proto::SessionRequest& request,
                                      std::function<void(proto::SessionReport)> on_report) {
  loop_.post([this, request, on_report = std::move(on_report)] {
    server_->serve_session_request(request, on_report);
  });
}

void SqlThread::survey_sessions(const proto::SessionRequest& request,
                                kv::SessionSurvey::Callback on_survey) {
  // The callback may own objects of this thread, so it never leaves it.
  const std::uint64_t survey_id = next_survey_id_++;
  survey_callbacks_[survey_id] = std::move(on_survey);
  services_.survey_sessions(request, [this, survey_id](kv::SessionSurvey survey) {
    loop_.post([this, survey_id, survey = std::move(survey)]() mutable {
      survey_callbacks_.extract(survey_id).mapped()(std::move(survey));
    });
  });
}

void SqlThread::log_event(std::string_view message) { spdlog::info("{}", message); }

void SqlThread::set_isolated(bool is_isolated) {
  loop_.post([this, is_isolated] {
    gateway_.set_isolated(is_isolated);
    server_->set_isolated(is_isolated);
  });
}

void SqlThread::shut_down_clients() {
  loop_.post([this] {
    for (const auto& [id, client] : clients_) client->shut_down();
  });
}

void SqlThread::release_clients(OutageInterval interval,
                                std::shared_ptr<std::atomic<std::ptrdiff_t>> remaining_count) {
  loop_.post([this, interval, remaining_count = std::move(remaining_count)] {
    for (const auto& [id, client] : clients_) {
      if (*remaining_count > 0 && client->try_release(interval)) --*remaining_count;
    }
  });
}

void SqlThread::fill_secure_random(std::span<char> bytes) {
  std::ranges::copy(net::generate_random_bytes(bytes.size()), bytes.begin());
}

void SqlThread::run_on_worker(std::function<void()> work, std::function<void()> on_done) {
  workers_.add_task([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    // What the work owns is usually freed by the gateway's thread, which then holds the last copy.
    std::exchange(work, nullptr)();
    loop_.post(std::move(on_done));
  });
  workers_.start_tasks();
}

TimePoint SqlThread::finish_turn() {
  const TimePoint now = get_time();
  gateway_.run_timers(now);
  if (now >= server_->get_next_deadline()) server_->run_timers();
  return std::min(gateway_.flush_requests(), server_->get_next_deadline());
}

}  // namespace interlock::node

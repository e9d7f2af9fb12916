#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <exception>
#include <map>
#include <utility>

#include "pgwire/client_stream.h"
#include "pgwire/command_processor.h"
#include "pgwire/connection.h"
#include "pgwire/message_writer.h"
#include "pgwire/scram.h"
#include "pgwire/startup.h"
#include "sql/session/cluster_sessions.h"
#include "sql/session/engine.h"
#include "sql/session/notifications.h"
#include "sql/session/placement_view.h"
#include "sql/session/user_watcher.h"

namespace interlock::pgwire {
namespace {

constexpr Duration authentication_timeout = 10s;
// A cancel has no effect between two statements, so a terminated session is canceled until it ends.
constexpr Duration termination_interval = 100ms;

class ClientConnection;

class GatewayServer final : public Server, private sql::EngineEnvironment {
 public:
  GatewayServer(ServerOptions options, kv::TransactionService& transactions,
                ServerEnvironment& environment)
      : options_(std::move(options)),
        environment_(environment),
        engine_(transactions, *this),
        user_watcher_(engine_),
        output_file_(environment.get_query_resources()) {
    engine_.database_name = options_.database_name;
    engine_.administrator_name = options_.administrator_name;
  }

  std::unique_ptr<Connection> accept_connection(Transport& transport,
                                                const ConnectionOptions& options) override;
  void cancel_request(CancelKey key) override;
  void serve_session_request(const proto::SessionRequest& request,
                             std::function<void(proto::SessionReport)> on_report) override;
  void set_isolated(bool is_isolated) override;
  void run_timers() override { engine_.timers.run_timers(environment_.get_time()); }
  TimePoint get_next_deadline() const override { return engine_.timers.get_next_deadline(); }

  CancelKey register_connection(ClientConnection& connection) {
    CancelKey key;
    environment_.fill_secure_random({reinterpret_cast<char*>(&key.secret), sizeof(key.secret)});
    do {
      last_sequence_ =
          last_sequence_ %
              (kv::get_process_id_count(options_.address.node) / options_.gateway_count - 1) +
          1;
      key.process_id = kv::get_first_process_id(options_.address) +
                       last_sequence_ * options_.gateway_count + options_.gateway_index;
    } while (!connections_.try_emplace(key.process_id, &connection).second);
    return key;
  }
  void unregister_connection(CancelKey key) { connections_.erase(key.process_id); }

  sql::Engine& get_engine() { return engine_; }
  sql::UserWatcher& get_user_watcher() { return user_watcher_; }
  OutputFile& get_output_file() { return output_file_; }
  StartupContext make_startup_context(const ConnectionOptions& options) {
    return {options_, options, environment_, engine_};
  }

 private:
  TimePoint get_time() const override { return environment_.get_time(); }
  WallTime get_wall_time() const override { return environment_.get_wall_time(); }
  void fill_secure_random(std::span<char> bytes) override {
    environment_.fill_secure_random(bytes);
  }
  kv::QueryResources& get_query_resources() override { return environment_.get_query_resources(); }
  void run_on_worker(std::function<void()> work, std::function<void()> on_done) override {
    environment_.run_on_worker(std::move(work), std::move(on_done));
  }
  void survey_sessions(const proto::SessionRequest& request,
                       kv::SessionSurvey::Callback on_survey) override {
    environment_.survey_sessions(request, std::move(on_survey));
  }
  void log_event(std::string_view message) override { environment_.log_event(message); }
  std::string create_password_verifier(std::string_view password) override {
    // psql's \password and similar tools send a verifier in place of the password.
    if (is_scram_verifier(password)) return std::string(password);
    if (password.size() == 35 && password.starts_with("md5")) {
      throw Error(error_code::feature_not_supported, "MD5 password hashes are not supported");
    }
    std::string salt(scram_salt_size, '\0');
    fill_secure_random(salt);
    return create_scram_verifier(password, salt);
  }

  ServerOptions options_;
  ServerEnvironment& environment_;
  sql::Engine engine_;
  sql::UserWatcher user_watcher_;
  OutputFile output_file_;
  absl::flat_hash_map<std::uint32_t, ClientConnection*> connections_;
  std::uint32_t last_sequence_ = 0;
  bool is_isolated_ = false;
};

class ClientConnection final : public Connection {
 public:
  ClientConnection(GatewayServer& server, Transport& transport, const ConnectionOptions& options)
      : server_(server),
        options_(options),
        key_(server.register_connection(*this)),
        stream_(transport, server.get_engine(), server.get_output_file()),
        task_(run_connection()) {
    task_.start();
  }
  ~ClientConnection() override {
    server_.get_user_watcher().remove_watch(watch_id_);
    server_.unregister_connection(key_);
  }

  void receive_bytes(std::string_view bytes) override {
    if (!task_.is_done()) stream_.receive_bytes(bytes);
  }
  void notify_output_drained() override {
    if (sql::Notifications* notifications =
            processor_ ? processor_->get_session().get_transaction().find_notifications() : nullptr)
      notifications->schedule_delivery();
    stream_.notify_output_drained();
  }

  void shut_down() override {
    if (std::exchange(is_shutting_down_, true)) return;
    const bool is_idle = !has_open_work() && stream_.is_awaiting_input();
    start_shutdown_timer(is_idle ? idle_shutdown_timeout : transaction_shutdown_timeout);
  }

  bool try_release() override {
    if (!processor_ || is_shutting_down_ || is_released_ || has_session_resources()) return false;
    is_released_ = true;
    if (!has_open_work() && stream_.is_awaiting_input()) shut_down();
    return true;
  }

  // Its statement fails at once, so it needs only the time to report that.
  void shut_down_isolated() {
    is_isolated_ = true;
    is_shutting_down_ = true;
    start_shutdown_timer(idle_shutdown_timeout);
    if (processor_)
      processor_->get_session().get_scheduler().cancel(
          make_isolation_error(error_code::serialization_failure));
  }

  void cancel_statement(std::uint32_t secret) {
    if (secret == key_.secret && processor_) processor_->get_session().cancel_statement();
  }

  // Adds the session's row to `report` if `request` concerns it.
  void serve_session_request(const proto::SessionRequest& request, proto::SessionReport& report) {
    if (!processor_) return;
    proto::SessionRow row;
    processor_->get_session().get_activity().describe_session(row);
    if ((request.start_time_us() != 0 && request.start_time_us() != row.start_time_us()) ||
        (request.omits_idle_sessions() && row.state() == proto::SessionRow::IDLE &&
         row.retry_count() == 0)) {
      return;
    }
    row.set_client_host(options_.client_host);
    row.set_client_port(options_.client_port);
    *report.add_sessions() = std::move(row);
    if (request.kind() == proto::SessionRequest::CANCEL_STATEMENT) cancel_statement(key_.secret);
    if (request.kind() == proto::SessionRequest::TERMINATE_SESSION)
      terminate_session(make_shutdown_error());
  }

 private:
  Error make_shutdown_error() const {
    if (is_isolated_) return make_isolation_error(error_code::admin_shutdown);
    return {error_code::admin_shutdown, "terminating connection due to administrator command"};
  }

  bool is_in_transaction() const {
    return processor_ != nullptr && processor_->get_session().get_transaction().is_open();
  }

  bool has_open_work() const {
    return is_in_transaction() || (processor_ != nullptr && processor_->is_client_batch_open());
  }

  bool has_session_resources() const {
    sql::TransactionState& transaction = processor_->get_session().get_transaction();
    const sql::Notifications* notifications = transaction.find_notifications();
    return !transaction.get_advisory_locks().is_empty() || transaction.has_cursors() ||
           processor_->get_session().get_temporary_schema().get_objects() ||
           (notifications != nullptr && notifications->is_listening());
  }

  void start_shutdown_timer(Duration timeout) {
    shutdown_timer_ = server_.get_engine().start_timer(
        timeout, [this] { interrupt_session(make_shutdown_error()); });
  }

  void interrupt_session(Error fatal_error) {
    if (processor_) processor_->get_session().cancel_statement();
    stream_.interrupt(std::move(fatal_error));
  }

  void terminate_session(const Error& fatal_error) {
    if (!processor_) return;
    termination_timer_ = server_.get_engine().start_timer(
        termination_interval, [this, fatal_error] { terminate_session(fatal_error); });
    processor_->terminate(fatal_error);
    interrupt_session(fatal_error);
  }

  // The timer runs until the client's next batch is complete.
  sql::TimerQueue::Timer start_idle_timer() {
    const Duration timeout =
        processor_->get_session().get_settings().get_idle_timeout(is_in_transaction());
    if (timeout == 0s) return {};
    return server_.get_engine().start_timer(timeout, [this] {
      terminate_session(is_in_transaction()
                            ? Error(error_code::idle_in_transaction_session_timeout,
                                    "terminating connection due to idle-in-transaction timeout")
                            : Error(error_code::idle_session_timeout,
                                    "terminating connection due to idle-session timeout"));
    });
  }

  void watch_user(const Login& login) {
    if (login.user_name == server_.get_engine().administrator_name) return;
    watch_id_ = server_.get_user_watcher().add_watch(
        login.user_name, login.user_id, [this, name = login.user_name] {
          terminate_session(
              Error(error_code::invalid_authorization_specification,
                    fmt::format("terminating connection because role \"{}\" was dropped", name)));
        });
  }

  // A client ignores an error that arrives with its previous answer, and would take the closed
  // connection for an unknown outcome of its next batch. So 57P01 is sent as that batch's answer.
  Task<> run_connection() {
    std::optional<Error> fatal_error;
    try {
      co_await start_session();
      while (true) {
        {
          const sql::TimerQueue::Timer idle_timer = start_idle_timer();
          if (!stream_.has_unread_input()) co_await stream_.wait_for_batch();
          if (!stream_.try_read_batch()) co_await stream_.read_batch();
        }
        const bool had_open_work = has_open_work();
        const bool has_commands = processor_->has_commands();
        if (is_shutting_down_ && !had_open_work && has_commands) break;
        co_await processor_->process_batch();
        stream_.release_batch();
        if (stream_.is_output_full()) co_await stream_.drain_output();
        if (is_released_ && !has_open_work()) {
          is_released_ = false;
          is_shutting_down_ |= has_commands && !has_session_resources();
        }
        if (is_shutting_down_ && (had_open_work || has_commands) && !has_open_work())
          start_shutdown_timer(idle_shutdown_timeout);
      }
      fatal_error = make_shutdown_error();
    } catch (const ConnectionEnd& end) {
      fatal_error = end.fatal_error;
    } catch (const Error& error) {
      fatal_error = error;
    } catch (const std::exception& exception) {
      fatal_error =
          Error(error_code::internal_error, fmt::format("internal error: {}", exception.what()));
    } catch (...) {
      // A statement's own signals are no std::exception. The client must not wait for ever.
      fatal_error = Error(error_code::internal_error, "internal error: an unhandled exception");
    }
    if (fatal_error && fatal_error->code == error_code::admin_shutdown && processor_ &&
        processor_->has_batch_committed())
      fatal_error = make_lost_result_error(*fatal_error);
    processor_.reset();  // Releases the locks without waiting for the stream to close.
    if (fatal_error) write_report(stream_.get_output(), Severity::fatal, *fatal_error);
    co_await stream_.finish_output();
    stream_.get_transport().close();
  }

  Task<> start_session() {
    const auto timer = server_.get_engine().start_timer(authentication_timeout, [this] {
      stream_.interrupt(
          Error(error_code::query_canceled, "canceling authentication due to timeout"));
    });
    const StartupContext context = server_.make_startup_context(options_);
    Task<Login> startup = run_startup(stream_, context);
    Login login = co_await startup;
    watch_user(login);
    processor_ = std::make_unique<CommandProcessor>(stream_, server_.get_engine(), std::move(login),
                                                    key_.process_id);
    MessageWriter(stream_.get_output(), Backend::backend_key_data)
        .write_int32(key_.process_id)
        .write_int32(key_.secret);
    processor_->write_ready_for_query();
  }

  GatewayServer& server_;
  ConnectionOptions options_;
  CancelKey key_;
  ClientStream stream_;
  std::unique_ptr<CommandProcessor> processor_;
  bool is_shutting_down_ = false;
  bool is_released_ = false;  // It shuts down when its open work has ended.
  bool is_isolated_ = false;
  sql::TimerQueue::Timer shutdown_timer_;
  std::uint64_t watch_id_ = 0;
  sql::TimerQueue::Timer termination_timer_;
  Task<> task_;  // Last, because its frames refer to the other members.
};

std::unique_ptr<Connection> GatewayServer::accept_connection(Transport& transport,
                                                             const ConnectionOptions& options) {
  ConnectionOptions current_options = options;
  current_options.is_node_isolated = is_isolated_;
  return std::make_unique<ClientConnection>(*this, transport, current_options);
}

void GatewayServer::set_isolated(bool is_isolated) {
  if (std::exchange(is_isolated_, is_isolated) || !is_isolated) return;
  // In a fixed order, for the simulation.
  for (const auto& [process_id, connection] : std::map(connections_.begin(), connections_.end())) {
    connection->shut_down_isolated();
  }
}

void GatewayServer::serve_session_request(const proto::SessionRequest& request,
                                          std::function<void(proto::SessionReport)> on_report) {
  proto::SessionReport report;
  if (request.kind() == proto::SessionRequest::RELOAD_CATALOG ||
      request.kind() == proto::SessionRequest::EXPIRE_CATALOG_LEASE) {
    return sql::serve_catalog_request(engine_, request.kind(),
                                      [on_report = std::move(on_report)] { on_report({}); });
  }
  if (request.includes_tables()) sql::append_table_round_trips(engine_, report);
  if (request.kind() == proto::SessionRequest::LIST_STATEMENTS) {
    engine_.statement_statistics.append_rows(report);
  } else if (request.kind() == proto::SessionRequest::RESET_STATEMENTS) {
    engine_.statement_statistics.reset();
    engine_.transactions.reset_round_trips();
  } else if (const auto entry = connections_.find(request.process_id());
             entry != connections_.end()) {
    entry->second->serve_session_request(request, report);
  } else if (request.process_id() == 0 && request.kind() == proto::SessionRequest::LIST_SESSIONS) {
    for (const auto& [process_id, connection] : connections_)
      connection->serve_session_request(request, report);
  }
  on_report(std::move(report));
}

void GatewayServer::cancel_request(CancelKey key) {
  if (const auto entry = connections_.find(key.process_id); entry != connections_.end()) {
    entry->second->cancel_statement(key.secret);
  }
}

}  // namespace

std::unique_ptr<Server> create_server(ServerOptions options, kv::TransactionService& transactions,
                                      ServerEnvironment& environment) {
  return std::make_unique<GatewayServer>(std::move(options), transactions, environment);
}

}  // namespace interlock::pgwire

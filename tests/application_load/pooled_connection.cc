#include "application_load/pooled_connection.h"

#include <fmt/format.h>
#include <unistd.h>

#include <utility>

namespace interlock::load {
namespace {

constexpr Duration connection_timeout = 3s;
constexpr Duration reconnection_delay = 200ms;

}  // namespace

PooledConnection::PooledConnection(net::EventLoop& loop, const Options& options,
                                   std::size_t server_index, Duration connection_delay,
                                   Callbacks callbacks)
    : loop_(loop),
      options_(options),
      server_index_(server_index),
      callbacks_(std::move(callbacks)) {
  timer_.emplace(loop_, connection_delay, [this] { start_connection(); });
}

void PooledConnection::start_connection() {
  const auto& strings = options_.connection_strings;
  connection_.reset(PQconnectStart(strings[server_index_++ % strings.size()].c_str()));
  state_ = State::connecting;
  if (PQstatus(connection_.get()) == CONNECTION_BAD) return close_connection();
  PQsetNoticeProcessor(connection_.get(), [](void*, const char*) {}, nullptr);
  timer_.emplace(loop_, connection_timeout, [this] { close_connection(); });
  watch_socket(true);
}

// libpq closes its socket after a failure, and may open another, so the loop watches a duplicate.
void PooledConnection::watch_socket(bool is_writing) {
  watcher_.reset();
  socket_ = net::Descriptor(dup(PQsocket(connection_.get())));
  watcher_.emplace(loop_, socket_.get(), [this](bool, bool) {
    if (state_ == State::connecting) return continue_connection();
    read_results();
  });
  watcher_->set_interest(!is_writing, is_writing);
}

void PooledConnection::continue_connection() {
  // The host has answered. A timeout now could be due to this thread's other logins.
  timer_.reset();
  const PostgresPollingStatusType status = PQconnectPoll(connection_.get());
  if (status == PGRES_POLLING_FAILED) return close_connection();
  watch_socket(status == PGRES_POLLING_WRITING);
  if (status != PGRES_POLLING_OK) return;
  state_ = State::preparing;
  PQenterPipelineMode(connection_.get());
  for (const auto& [name, sql] : options_.statements)
    PQsendPrepare(connection_.get(), name, sql, 0, nullptr);
  PQpipelineSync(connection_.get());
}

// A failure to send shows as a readable socket.
void PooledConnection::send_batch(std::span<const cli::PreparedCall> calls) {
  state_ = State::running;
  std::vector<const char*> values;
  for (const cli::PreparedCall& call : calls) {
    values.clear();
    for (const std::string& parameter : call.parameters) values.push_back(parameter.c_str());
    PQsendQueryPrepared(connection_.get(), call.statement_name, static_cast<int>(values.size()),
                        values.data(), nullptr, nullptr, 0);
  }
  PQpipelineSync(connection_.get());
  if (PQstatus(connection_.get()) == CONNECTION_BAD)
    timer_.emplace(loop_, Duration(0), [this] { close_connection(); });
}

void PooledConnection::read_results() {
  if (state_ == State::idle || PQconsumeInput(connection_.get()) == 0) return close_connection();
  // One null result ends a statement, and a second shows that none is left.
  for (int null_count = 0; null_count < 2 && PQisBusy(connection_.get()) == 0;) {
    ResultPointer result(PQgetResult(connection_.get()), PQclear);
    null_count = result ? 0 : null_count + 1;
    if (!result) continue;
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_PIPELINE_SYNC) return finish_batch();
    const char* sqlstate = PQresultErrorField(result.get(), PG_DIAG_SQLSTATE);
    if (status == PGRES_FATAL_ERROR && result_.error.empty()) {
      if (sqlstate == nullptr) return close_connection();
      result_.error =
          fmt::format("{} {}", sqlstate, PQresultErrorField(result.get(), PG_DIAG_MESSAGE_PRIMARY));
    }
    result_.last_result = std::move(result);
  }
}

void PooledConnection::finish_batch() {
  if (state_ == State::preparing && !result_.error.empty()) return close_connection();
  BatchResult result = std::exchange(result_, {});
  if (std::exchange(state_, State::idle) == State::preparing) return callbacks_.on_connected();
  callbacks_.on_result(std::move(result));
}

void PooledConnection::close_connection() {
  watcher_.reset();
  socket_ = net::Descriptor();
  connection_.reset();
  timer_.emplace(loop_, reconnection_delay, [this] { start_connection(); });
  const State state = std::exchange(state_, State::closed);
  callbacks_.on_closed(state == State::running, std::exchange(result_, {}).error);
}

}  // namespace interlock::load

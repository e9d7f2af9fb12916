#include "cli/common/sql_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <poll.h>

#include <array>
#include <optional>
#include <thread>

#include "base/error.h"
#include "net/event_loop.h"

namespace interlock::cli {
namespace {

constexpr int max_initial_attempt_count = 3;
constexpr Duration initial_retry_interval = 250ms;
constexpr Duration initial_retry_period = 10s;

PGconn* open_connection(const std::string& connection_string, bool has_timeout) {
  // The connection string overrides the keys before it, and an empty value is ignored.
  const std::array<const char*, 5> keys = {"connect_timeout", "dbname", "client_encoding",
                                           "fallback_application_name"};
  const std::array<const char*, 5> values = {has_timeout ? "5" : "", connection_string.c_str(),
                                             "UTF8", "interlock"};
  return PQconnectdbParams(keys.data(), values.data(), /*expand_dbname=*/1);
}

Error make_connection_error(const PGconn* connection) {
  return {error_code::connection_failure,
          std::string(absl::StripAsciiWhitespace(PQerrorMessage(connection)))};
}

std::optional<Error> find_error(const PGconn* connection, const PGresult* result) {
  if (PQresultStatus(result) != PGRES_FATAL_ERROR) return std::nullopt;
  const auto get_field = [&](int field) {
    const char* value = PQresultErrorField(result, field);
    return std::string(value == nullptr ? "" : value);
  };
  if (get_field(PG_DIAG_SQLSTATE).empty()) return make_connection_error(connection);
  Error error(get_field(PG_DIAG_SQLSTATE), get_field(PG_DIAG_MESSAGE_PRIMARY));
  error.detail = get_field(PG_DIAG_MESSAGE_DETAIL);
  error.hint = get_field(PG_DIAG_MESSAGE_HINT);
  error.table_name = get_field(PG_DIAG_TABLE_NAME);
  error.column_name = get_field(PG_DIAG_COLUMN_NAME);
  return error;
}

std::vector<const char*> get_pointers(std::span<const std::string> parameters) {
  std::vector<const char*> pointers;
  for (const std::string& parameter : parameters) pointers.push_back(parameter.c_str());
  return pointers;
}

}  // namespace

SqlConnection::SqlConnection(const std::string& connection_string,
                             std::optional<Duration> response_timeout)
    : connection_(open_connection(connection_string, response_timeout.has_value()), PQfinish),
      response_timeout_(response_timeout) {
  check_sent(PQstatus(connection_.get()) == CONNECTION_OK);
  if (response_timeout) check_sent(PQsetnonblocking(connection_.get(), 1) == 0);
  PQsetNoticeProcessor(connection_.get(), [](void*, const char*) {}, nullptr);
}

SqlConnection::Rows SqlConnection::execute(const std::string& sql,
                                           std::span<const std::string> parameters) {
  const ResultPointer result =
      check_result(response_timeout_ ? execute_with_timeout(sql, parameters)
                   : parameters.empty()
                       ? PQexec(connection_.get(), sql.c_str())
                       : PQexecParams(connection_.get(), sql.c_str(), parameters.size(), nullptr,
                                      get_pointers(parameters).data(), nullptr, nullptr, 0));
  Rows rows(PQntuples(result.get()));
  for (int row = 0; row < PQntuples(result.get()); ++row) {
    for (int column = 0; column < PQnfields(result.get()); ++column) {
      rows[row].emplace_back(PQgetvalue(result.get(), row, column));
    }
  }
  return rows;
}

PGresult* SqlConnection::execute_with_timeout(const std::string& sql,
                                              std::span<const std::string> parameters) {
  PGconn* connection = connection_.get();
  check_sent(PQsendQueryParams(connection, sql.c_str(), parameters.size(), nullptr,
                               get_pointers(parameters).data(), nullptr, nullptr, 0));
  return finish_command();
}

void SqlConnection::wait_for_server(bool needs_result) {
  PGconn* connection = connection_.get();
  const int timeout_ms = response_timeout_ ? static_cast<int>(*response_timeout_ / 1ms) : -1;
  while (true) {
    // After a failed write, the server's error may still be unread.
    const bool has_output = PQflush(connection) > 0;
    if (!has_output && (!needs_result || PQisBusy(connection) == 0)) return;
    pollfd socket{PQsocket(connection), POLLIN};
    if (has_output) socket.events |= POLLOUT;
    if (poll(&socket, 1, timeout_ms) == 0) {
      throw_error(error_code::connection_failure, "{}:{} sent nothing for {} ms",
                  PQhost(connection), PQport(connection), timeout_ms);
    }
    check_sent(PQconsumeInput(connection));
  }
}

PGresult* SqlConnection::receive_result() {
  wait_for_server(true);
  return PQgetResult(connection_.get());
}

PGresult* SqlConnection::finish_command() {
  ResultPointer first_result(receive_result(), PQclear);
  while (PGresult* result = receive_result()) {
    const bool is_copying = PQresultStatus(result) == PGRES_COPY_IN;
    PQclear(result);
    check_sent(!is_copying);  // A broken connection would repeat this result.
  }
  return first_result.release();
}

std::vector<ColumnDescription> SqlConnection::describe_result(const std::string& sql) {
  prepare("", sql);
  check_sent(PQsendDescribePrepared(connection_.get(), ""));
  const ResultPointer result = check_result(finish_command());
  std::vector<ColumnDescription> columns(PQnfields(result.get()));
  for (int index = 0; index < PQnfields(result.get()); ++index) {
    columns[index] = {PQfname(result.get(), index), PQftype(result.get(), index)};
  }
  return columns;
}

void SqlConnection::prepare(const char* statement_name, const std::string& sql) {
  check_sent(PQsendPrepare(connection_.get(), statement_name, sql.c_str(), 0, nullptr));
  check_result(finish_command());
}

void SqlConnection::execute_prepared(const PreparedCall& call) {
  check_result(PQexecPrepared(connection_.get(), call.statement_name, call.parameters.size(),
                              get_pointers(call.parameters).data(), nullptr, nullptr, 0));
}

void SqlConnection::copy_in(const std::string& sql, std::string_view data) {
  constexpr std::size_t message_bytes = 256 << 10;
  check_sent(PQsendQuery(connection_.get(), sql.c_str()));
  ResultPointer response(receive_result(), PQclear);
  if (PQresultStatus(response.get()) != PGRES_COPY_IN) {
    PQclear(finish_command());
    check_result(response.release());
    return;
  }
  for (std::size_t offset = 0; offset < data.size(); offset += message_bytes) {
    const std::string_view message = data.substr(offset, message_bytes);
    // After a failure, the result below reports the cause.
    if (PQputCopyData(connection_.get(), message.data(), message.size()) != 1) break;
    wait_for_server(false);
  }
  PQputCopyEnd(connection_.get(), nullptr);
  check_result(finish_command());
}

void SqlConnection::roll_back() {
  if (PQtransactionStatus(connection_.get()) != PQTRANS_IDLE) execute("ROLLBACK");
}

std::string SqlConnection::quote_identifier(std::string_view name) {
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

SqlConnection::ResultPointer SqlConnection::check_result(PGresult* result) const {
  ResultPointer pointer(result, PQclear);
  if (std::optional<Error> error = find_error(connection_.get(), result)) throw std::move(*error);
  return pointer;
}

void SqlConnection::check_sent(int status) const {
  if (status != 1) throw make_connection_error(connection_.get());
}

bool is_transient_error(const Error& error) {
  return error.is_retryable() || error.code == error_code::statement_completion_unknown ||
         error.code.starts_with("08") || error.code.starts_with("57P");
}

void retry_initial_requests(const std::function<void()>& attempt) {
  const TimePoint deadline = net::read_clock() + initial_retry_period;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return attempt();
    } catch (const Error& error) {
      if (!is_transient_error(error) || attempt_count == max_initial_attempt_count ||
          net::read_clock() > deadline)
        throw;
    }
    std::this_thread::sleep_for(initial_retry_interval);
  }
}

}  // namespace interlock::cli

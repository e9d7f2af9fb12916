#pragma once

#include <libpq-fe.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/time.h"

namespace interlock::cli {

struct ColumnDescription {
  std::string name;
  Oid type = 0;
  int number = 0;  // Its attnum, which survives a rename. describe_result() does not set it.
  std::vector<std::string> labels = {};  // Of an enum. Nor does it set these.
  bool operator==(const ColumnDescription&) const = default;
};

struct PreparedCall {
  const char* statement_name = nullptr;
  std::vector<std::string> parameters;
};

// A blocking libpq connection. Values are in text format, and NULL is read as an empty string.
// Failures are thrown as Error with the server's SQLSTATE, or connection_failure. Not thread-safe.
class SqlConnection {
 public:
  using Rows = std::vector<std::vector<std::string>>;

  // `connection_string` is libpq's: a URL or KEY=VALUE pairs. PG* variables supply the rest.
  // With a `response_timeout`, execute() takes one statement, and every method except
  // execute_prepared() fails if the server neither sends nor takes anything for that long;
  // connect_timeout then has a default too.
  explicit SqlConnection(const std::string& connection_string,
                         std::optional<Duration> response_timeout = {});

  Rows execute(const std::string& sql, std::span<const std::string> parameters = {});
  std::vector<ColumnDescription> describe_result(const std::string& sql);
  void prepare(const char* statement_name, const std::string& sql);
  void execute_prepared(const PreparedCall& call);
  void copy_in(const std::string& sql, std::string_view data);
  // Ends the open transaction, if there is one.
  void roll_back();

  static std::string quote_identifier(std::string_view name);

 private:
  using ResultPointer = std::unique_ptr<PGresult, decltype(&PQclear)>;

  PGresult* execute_with_timeout(const std::string& sql, std::span<const std::string> parameters);
  // These wait for the server, within response_timeout_. They throw Error.
  void wait_for_server(bool needs_result);
  PGresult* receive_result();
  // Returns the first result of the current command, and discards the others.
  PGresult* finish_command();
  ResultPointer check_result(PGresult* result) const;
  void check_sent(int status) const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::optional<Duration> response_timeout_;
};

// True if `error` may end by itself, as after a failover.
bool is_transient_error(const Error& error);

// Runs the first requests of a command, and repeats them if their node fails meanwhile. `attempt`
// must be repeatable, and open its own connection. The attempts are few, because a wrong password
// or address is a connection_failure too.
void retry_initial_requests(const std::function<void()>& attempt);

}  // namespace interlock::cli

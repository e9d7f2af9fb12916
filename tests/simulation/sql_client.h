#pragma once

#include <coroutine>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "simulation/cluster.h"

namespace interlock::simulation {

struct Statement {
  std::string text;  // With $1, $2, ... for the parameters.
  std::vector<std::string> parameters;
};

using Row = std::vector<std::string>;  // In text format. NULL is "NULL".

struct StatementResult {
  std::vector<Row> rows;
  std::string command_tag;
};

struct Response {
  std::vector<StatementResult> results;  // Of the statements before the first error.
  std::string error_code;                // 08006 if the connection was lost.
  std::string error_message;
  bool is_in_transaction = false;

  bool is_success() const { return error_code.empty(); }
};

enum class Protocol { random, simple, extended };

// A PostgreSQL client for one site. Each connection uses a random node, and either the simple or
// the extended protocol.
class SqlClient {
 public:
  SqlClient(Context& context, Cluster& cluster, SiteId site, std::string name)
      : context_(context), cluster_(cluster), site_(site), name_(std::move(name)) {}

  SiteId get_site() const { return site_; }
  const std::string& get_name() const { return name_; }

  // Does nothing if connected. Otherwise it tries the site's nodes until one accepts.
  Task<> connect(Protocol protocol = Protocol::random);
  // Makes one attempt, at any node. The client must not be connected.
  Task<> connect_to_node(Node& node, Protocol protocol = Protocol::random);
  void disconnect();
  bool is_connected() const { return socket_ != nullptr; }
  // Returns the node of the last connection.
  const Node* get_node() const { return node_; }
  bool uses_extended_protocol() const { return uses_extended_protocol_; }
  // Returns the time of the last connection's node, less what it lost to pauses and a slow clock.
  TimePoint get_node_time() const;

  // Sends `statements` in one batch, and waits for the answer.
  Task<Response> execute_batch(std::vector<Statement> statements);
  // Connects if necessary, and runs `text` outside any transaction.
  Task<Response> execute_query(std::string text);
  // Sends a COPY FROM STDIN in the simple protocol, with all its `rows`.
  Task<Response> copy_rows(std::string text, std::string rows);
  // Sends a Parse of the unnamed statement alone, as PQprepare() does.
  Task<Response> prepare_statement(std::string text);

  // Sends a CancelRequest for the current connection.
  void request_cancel();
  bool has_requested_cancel() const { return has_requested_cancel_; }

 private:
  std::string encode_pipeline(const std::vector<Statement>& statements);
  Task<Response> exchange_messages(std::string bytes);
  void receive_bytes(std::string_view bytes);
  void handle_message(char type, std::string_view body);
  void resume_waiter();

  Context& context_;
  Cluster& cluster_;
  const SiteId site_;
  const std::string name_;

  Node* node_ = nullptr;
  std::shared_ptr<ClientSocket> socket_;
  Process::ConnectionId connection_id_ = 0;
  bool uses_extended_protocol_ = false;
  bool has_requested_cancel_ = false;
  std::string cancel_key_;
  std::map<std::string, std::string> prepared_names_;  // By statement text.
  std::vector<std::string> new_statement_texts_;       // First prepared by the running batch.
  std::uint64_t prepared_count_ = 0;

  std::string input_;
  Response response_;
  std::vector<Row> rows_;
  std::coroutine_handle<> waiter_;
};

}  // namespace interlock::simulation

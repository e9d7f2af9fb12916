#include "simulation/sql_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "base/big_endian.h"
#include "base/error_codes.h"

namespace interlock::simulation {
namespace {

using namespace std::string_literals;

constexpr std::uint32_t protocol_version = 196608;
constexpr std::uint32_t cancel_request_code = 80877102;

std::string encode_integer(std::uint32_t value, int byte_count) {
  std::string bytes;
  append_big_endian(bytes, value, byte_count);
  return bytes;
}

std::uint32_t take_integer(std::string_view& bytes, int byte_count) {
  const std::uint32_t value = load_big_endian(bytes.substr(0, byte_count));
  bytes.remove_prefix(byte_count);
  return value;
}

std::string prepend_length(const std::string& body) {
  return encode_integer(body.size() + 4, 4) + body;
}

// Returns the statement with its parameters as literals.
std::string format_statement(const Statement& statement) {
  std::string text;
  for (std::size_t index = 0; index < statement.text.size(); ++index) {
    if (statement.text[index] != '$' || statement.parameters.empty()) {
      text += statement.text[index];
      continue;
    }
    std::size_t digit_count = 0;
    const std::size_t number = std::stoul(statement.text.substr(index + 1, 3), &digit_count);
    index += digit_count;
    const std::string& value = statement.parameters.at(number - 1);
    const bool is_number = !value.empty() && std::ranges::all_of(value, absl::ascii_isdigit);
    text += is_number ? value : "'" + value + "'";
  }
  return text;
}

std::string format_batch(const std::vector<Statement>& statements) {
  std::string text;
  for (const Statement& statement : statements) text += format_statement(statement) + "; ";
  return text;
}

std::string format_response(const Response& response) {
  std::string text;
  for (const StatementResult& result : response.results) {
    for (const Row& row : result.rows) text += fmt::format("({}) ", fmt::join(row, "|"));
    text += result.command_tag + "; ";
  }
  return text + response.error_code + " " + response.error_message;
}

Row decode_row(std::string_view body) {
  Row row(take_integer(body, 2));
  for (std::string& value : row) {
    const std::uint32_t size = take_integer(body, 4);
    value = size == UINT32_MAX ? "NULL" : body.substr(0, size);
    if (size != UINT32_MAX) body.remove_prefix(size);
  }
  return row;
}

}  // namespace

Task<> SqlClient::connect(Protocol protocol) {
  while (!is_connected()) {
    const std::vector<Node*> nodes = cluster_.get_site_nodes(site_);
    node_ = nodes[context_.random.draw_below(nodes.size())];
    if (!node_->process || node_->process->is_stopping()) {
      co_await context_.sleep_for(20ms);
      continue;
    }
    co_await connect_to_node(*node_, protocol);
    // An isolated node refuses at once, so this loop would run 3,000 times a simulated second.
    if (!is_connected()) co_await context_.sleep_for(20ms);
  }
}

Task<> SqlClient::connect_to_node(Node& node, Protocol protocol) {
  node_ = &node;
  if (!node.process) co_return;
  socket_ = std::make_shared<ClientSocket>();
  socket_->on_bytes = [this, socket = socket_.get()](std::string_view bytes) {
    if (socket == socket_.get()) receive_bytes(bytes);
  };
  socket_->on_closed = [this, socket = socket_.get()] {
    if (socket == socket_.get()) disconnect();
  };
  connection_id_ = node_->process->accept_connection(socket_);
  uses_extended_protocol_ = protocol == Protocol::random ? context_.random.draw_chance(0.6)
                                                         : protocol == Protocol::extended;
  has_requested_cancel_ = false;
  prepared_names_.clear();
  input_.clear();
  context_.trace_event("{} connects to {}", name_, node_->machine.address);
  std::string startup = prepend_length(encode_integer(protocol_version, 4) +
                                       "user\0interlock\0database\0interlock\0\0"s);
  co_await exchange_messages(std::move(startup));
}

void SqlClient::disconnect() {
  if (std::exchange(socket_, nullptr) == nullptr) return;
  if (node_->process) node_->process->close_connection(connection_id_);
  if (response_.is_success()) response_.error_code = error_code::connection_failure;
  resume_waiter();
}

TimePoint SqlClient::get_node_time() const {
  return context_.get_time() - node_->get_lost_time(context_.get_time());
}

Task<Response> SqlClient::execute_batch(std::vector<Statement> statements) {
  const bool is_traced = context_.trace_level != TraceLevel::none;
  if (is_traced) context_.trace_event("{} > {}", name_, format_batch(statements));
  std::string bytes = uses_extended_protocol_
                          ? encode_pipeline(statements)
                          : "Q" + prepend_length(format_batch(statements) + '\0');
  Response response = co_await exchange_messages(std::move(bytes));
  // The server skips the Parse messages that follow an error.
  if (!response.is_success()) {
    for (const std::string& text : new_statement_texts_) prepared_names_.erase(text);
  }
  new_statement_texts_.clear();
  if (is_traced) context_.trace_event("{} < {}", name_, format_response(response));
  co_return response;
}

Task<Response> SqlClient::copy_rows(std::string text, std::string rows) {
  context_.trace_event("{} > {}", name_, text);
  std::string bytes =
      "Q" + prepend_length(text + '\0') + "d" + prepend_length(rows) + "c" + prepend_length("");
  Response response = co_await exchange_messages(std::move(bytes));
  context_.trace_event("{} < {}", name_, format_response(response));
  co_return response;
}

Task<Response> SqlClient::prepare_statement(std::string text) {
  std::string bytes = "P" + prepend_length("\0"s + text + "\0\0\0"s) + "S" + prepend_length("");
  co_return co_await exchange_messages(std::move(bytes));
}

Task<Response> SqlClient::execute_query(std::string text) {
  co_await connect();
  std::vector<Statement> statements = {{std::move(text)}};
  co_return co_await execute_batch(std::move(statements));
}

void SqlClient::request_cancel() {
  if (!is_connected() || !node_->process) return;
  context_.trace_event("{} cancels", name_);
  has_requested_cancel_ = true;
  const Process::ConnectionId id = node_->process->accept_connection(
      std::make_shared<ClientSocket>(ClientSocket{[](std::string_view) {}, [] {}}));
  node_->process->receive_bytes(
      id, prepend_length(encode_integer(cancel_request_code, 4) + cancel_key_));
}

std::string SqlClient::encode_pipeline(const std::vector<Statement>& statements) {
  const std::string no_items = encode_integer(0, 2);
  std::string bytes;
  for (const Statement& statement : statements) {
    const auto [entry, is_new] = prepared_names_.try_emplace(statement.text);
    std::string& name = entry->second;
    if (is_new) {
      name = fmt::format("s{}{}", ++prepared_count_, '\0');
      new_statement_texts_.push_back(statement.text);
      bytes += "P" + prepend_length(fmt::format("{}{}{}{}", name, statement.text, '\0', no_items));
    }
    std::string bind = fmt::format("{}{}{}{}", '\0', name, no_items,
                                   encode_integer(statement.parameters.size(), 2));
    for (const std::string& value : statement.parameters) {
      bind += encode_integer(value.size(), 4) + value;
    }
    bytes += "B" + prepend_length(bind + no_items);
    bytes += "E" + prepend_length('\0' + encode_integer(0, 4));
  }
  return bytes + "S" + prepend_length("");
}

Task<Response> SqlClient::exchange_messages(std::string bytes) {
  response_ = {};
  rows_.clear();
  if (!is_connected()) {
    response_.error_code = error_code::connection_failure;
    co_return response_;
  }
  if (node_->process) {
    const std::size_t split_offset =
        context_.random.draw_chance(0.1) ? context_.random.draw_below(bytes.size()) : 0;
    if (split_offset > 0)
      node_->process->receive_bytes(connection_id_, bytes.substr(0, split_offset));
    node_->process->receive_bytes(connection_id_, bytes.substr(split_offset));
  }
  struct Awaiter : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle) const { waiter = handle; }
    std::coroutine_handle<>& waiter;
  } awaiter{{}, waiter_};
  co_await awaiter;
  co_return std::exchange(response_, {});
}

void SqlClient::receive_bytes(std::string_view bytes) {
  input_ += bytes;
  std::string_view remaining = input_;
  while (remaining.size() >= 5) {
    std::string_view message = remaining.substr(1);
    const std::size_t body_size = take_integer(message, 4) - 4;
    if (message.size() < body_size) break;
    handle_message(remaining[0], message.substr(0, body_size));
    remaining = message.substr(body_size);
  }
  input_ = std::string(remaining);
}

void SqlClient::handle_message(char type, std::string_view body) {
  if (type == 'K') {
    cancel_key_ = body;
  } else if (type == 'D') {
    rows_.push_back(decode_row(body));
  } else if (type == 'C') {
    response_.results.push_back(
        {std::exchange(rows_, {}), std::string(body.substr(0, body.size() - 1))});
  } else if (type == 'E') {
    for (const auto field : absl::StrSplit(std::string(body), '\0', absl::SkipEmpty())) {
      if (field[0] == 'C') response_.error_code = std::string(field.substr(1));
      if (field[0] == 'M') response_.error_message = std::string(field.substr(1));
    }
  } else if (type == 'Z') {
    response_.is_in_transaction = body != "I";
    resume_waiter();
  }
}

void SqlClient::resume_waiter() {
  if (waiter_) context_.loop.schedule_task(Duration(0), std::exchange(waiter_, nullptr));
}

}  // namespace interlock::simulation

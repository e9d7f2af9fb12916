#include "application_load/connection_pool.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <nlohmann/json.hpp>
#include <random>
#include <string_view>
#include <utility>

namespace interlock::load {
namespace {

constexpr Duration search_timeout = 5s;
constexpr Duration booking_timeout = 60s;
constexpr Duration connection_spacing = 5ms;

// As tools/workloads/search.sql. Any 20 adjacent ids have the fares 0 to 19.
constexpr cli::NamedStatement search_statement = {
    "search",
    "SELECT s.id, s.id * 7 % 20 AS fare, s.route, s.departs_at, s.available, w.serial_number "
    "FROM slots s JOIN wagons w ON w.site = s.site AND w.id = s.id % $4 + 1 "
    "WHERE s.site = $1 AND s.id BETWEEN $2 AND $3 AND s.available > 0 ORDER BY fare LIMIT 5"};
constexpr int search_row_count = 5;

std::int64_t round_up_to_two_digits(std::int64_t value) {
  std::int64_t unit = 1;
  while (value > 100 * unit) unit *= 10;
  return (value + unit - 1) / unit * unit;
}

void print_line(const nlohmann::json& value) {
  fmt::print("{}\n", value.dump());
  std::fflush(stdout);
}

}  // namespace

ConnectionPool::ConnectionPool(PoolOptions options)
    : options_(std::move(options)),
      random_(std::random_device()()),
      generator_(options_.scale, options_.site, random_.draw_bits()),
      clients_(options_.connection_count),
      next_booking_id_(options_.first_booking_id),
      start_time_(net::read_clock() + (options_.start_time - net::read_wall_clock())),
      next_arrival_time_(start_time_),
      next_report_time_(start_time_ + 1s) {
  connection_options_ = {options_.connection_strings, {{"rollback", "ROLLBACK"}, search_statement}};
  for (const cli::NamedStatement& statement : cli::get_booking_statements()) {
    if (!options_.is_search) connection_options_.statements.push_back(statement);
  }
  for (std::size_t index = 0; Client & client : clients_) {
    client.connection.emplace(
        loop_, connection_options_, index, connection_spacing * index,
        PooledConnection::Callbacks{
            .on_connected = [this, &client] { continue_client(client); },
            .on_closed = [this, &client](
                             bool is_sent,
                             const std::string& error) { handle_close(client, is_sent, error); },
            .on_result = [this,
                          &client](const BatchResult& result) { receive_result(client, result); }});
    ++index;
  }
}

void ConnectionPool::run_load() {
  loop_.run([this] { return finish_turn(); });
  for (const Request& request : queued_requests_) abandon_request(request, "unfinished");
  for (Client& client : clients_) {
    if (!client.request) continue;
    client.request->may_have_committed |= client.sent_count == client.request->calls.size();
    abandon_request(*client.request, "unfinished");
  }
  print_second(net::read_clock());
  if (options_.is_search) return;
  print_line({{"site", options_.site.get_value()},
              {"first_id", options_.first_booking_id},
              {"end_id", next_booking_id_},
              {"failed_ids", failed_ids_},
              {"unknown_ids", unknown_ids_}});
}

TimePoint ConnectionPool::finish_turn() {
  const TimePoint now = net::read_clock();
  const TimePoint end_time = start_time_ + options_.duration;
  while (next_arrival_time_ <= now && next_arrival_time_ < end_time) {
    queued_requests_.push_back(draw_request(next_arrival_time_));
    ++unfinished_count_;
    next_arrival_time_ +=
        Duration(std::llround(-1e6 * std::log1p(-random_.draw_uniform()) / options_.rate));
  }
  const Duration timeout = options_.is_search ? search_timeout : booking_timeout;
  for (; !queued_requests_.empty() && queued_requests_.front().due_time + timeout < now;
       queued_requests_.pop_front())
    abandon_request(queued_requests_.front(), "timed out");
  while (!queued_requests_.empty() && !idle_clients_.empty()) {
    Client& client = *idle_clients_.front();
    idle_clients_.pop_front();
    client.is_listed = false;
    if (!client.connection->is_idle()) continue;
    client.request = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    client.sent_count = 0;
    send_next_calls(client);
  }
  if (now >= next_report_time_) print_second(now);
  if (now >= end_time && (unfinished_count_ == 0 || now >= end_time + timeout)) loop_.stop();
  return std::min(next_report_time_, std::max(next_arrival_time_, now + 1ms));
}

ConnectionPool::Request ConnectionPool::draw_request(TimePoint due_time) {
  if (!options_.is_search) {
    const std::uint64_t id = next_booking_id_++;
    return {due_time, id, generator_.draw_booking(id)};
  }
  const std::int64_t last_id =
      std::min(generator_.draw_slot_id() + 19, generator_.get_slot_count());
  return {due_time,
          static_cast<std::uint64_t>(last_id - (last_id + 8) % 20),
          {{search_statement.name,
            {generator_.draw_site(), std::to_string(last_id - 19), std::to_string(last_id),
             std::to_string(generator_.get_wagon_count())}}}};
}

// An unfinished request goes to the next free connection.
void ConnectionPool::continue_client(Client& client) {
  if (client.request) queued_requests_.push_front(*std::exchange(client.request, std::nullopt));
  if (client.connection->is_idle() && !std::exchange(client.is_listed, true))
    idle_clients_.push_back(&client);
}

void ConnectionPool::send_next_calls(Client& client) {
  const auto remaining_calls = std::span(client.request->calls).subspan(client.sent_count);
  const auto calls = options_.is_batch ? remaining_calls : remaining_calls.first(1);
  client.sent_count += calls.size();
  client.connection->send_batch(calls);
}

void ConnectionPool::receive_result(Client& client, const BatchResult& result) {
  if (client.sent_count == 0) return continue_client(client);
  Request& request = *client.request;
  if (result.error.empty()) {
    PGresult* rows = result.last_result.get();
    const std::string_view tag = PQcmdStatus(rows);
    const bool is_correct = options_.is_search ? PQntuples(rows) == search_row_count &&
                                                     PQgetvalue(rows, search_row_count - 1, 0) ==
                                                         std::to_string(request.key)
                                               : tag != "UPDATE 0" && tag != "ROLLBACK";
    if (!is_correct) count_error(fmt::format("ANOMALY wrong result {}", tag));
    if (client.sent_count < request.calls.size()) return send_next_calls(client);
    complete_request(client);
  } else if (result.error.starts_with("23505")) {
    // The booking's key settles an unknown outcome.
    count_error(request.may_have_committed ? "found after an unknown outcome"
                                           : "ANOMALY an aborted booking is stored");
    complete_request(client);
  } else {
    count_error(result.error);
    request.may_have_committed |= result.error.starts_with("40003");
  }
  client.sent_count = 0;
  if (!client.connection->is_in_transaction()) return continue_client(client);
  const cli::PreparedCall rollback = {"rollback"};
  client.connection->send_batch({&rollback, 1});
}

void ConnectionPool::handle_close(Client& client, bool is_sent, const std::string& error) {
  if (is_sent || !error.empty()) count_error("closed connection " + error);
  if (client.request)
    client.request->may_have_committed |= client.sent_count == client.request->calls.size();
  continue_client(client);
}

void ConnectionPool::complete_request(Client& client) {
  ++latency_counts_[round_up_to_two_digits((net::read_clock() - client.request->due_time).count())];
  client.request.reset();
  --unfinished_count_;
}

void ConnectionPool::abandon_request(const Request& request, const std::string& reason) {
  count_error(reason);
  if (!options_.is_search)
    (request.may_have_committed ? unknown_ids_ : failed_ids_).push_back(request.key);
  --unfinished_count_;
}

// Messages that differ only in their numbers are counted together.
void ConnectionPool::count_error(const std::string& message) {
  constexpr std::size_t sqlstate_length = 5;
  std::string key = message.substr(0, sqlstate_length);
  for (const char character : std::string_view(message).substr(key.size())) {
    if (!absl::ascii_isdigit(character) && absl::ascii_isprint(character)) key += character;
  }
  ++error_counts_[key];
}

void ConnectionPool::print_second(TimePoint now) {
  const WallTime time = options_.start_time + (now - start_time_);
  next_report_time_ =
      start_time_ + std::chrono::floor<std::chrono::seconds>(now - start_time_) + 1s;
  print_line(
      {{"site", options_.site.get_value()},
       {"kind", options_.is_search ? "search" : "booking"},
       {"second", std::chrono::floor<std::chrono::seconds>(time).time_since_epoch().count() - 1},
       {"latency_counts", std::exchange(latency_counts_, {})},
       {"errors", std::exchange(error_counts_, {})}});
}

}  // namespace interlock::load

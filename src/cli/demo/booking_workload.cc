#include "cli/demo/booking_workload.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <thread>

#include "base/error.h"
#include "cli/demo/booking_schema.h"

namespace interlock::cli {
namespace {

struct Table {
  const char* name;
  std::int64_t row_percent;
  const char* value_expressions;  // For the columns between the key and last_booking_id.

  std::int64_t get_row_count(const BookingScale& scale) const {
    return scale.rows_per_site * row_percent / 100;
  }
};

constexpr Table customers{"customers", 15, "'Customer ' || n, 1000000000000, 1000000000000"};
constexpr Table slots{"slots", 75, "'R' || n % 9973, now(), 1000000000, 1000000000"};
constexpr Table wagons{"wagons", 10, "'W' || n, 0"};

constexpr std::int64_t load_chunk_rows = 20'000;
constexpr std::int64_t wagon_pool_size = 3'000;
constexpr Duration reconnection_delay = 200ms;
constexpr double skew_exponent = 4;
// The inserted booking is always a home row, so this makes 40% of all rows remote.
constexpr double remote_probability = 0.4 * 8 / 7;

// The busiest rows are not adjacent.
std::int64_t scatter_rank(std::uint64_t rank, std::int64_t row_count) {
  return static_cast<std::int64_t>(rank * 2'654'435'761 % row_count) + 1;
}

}  // namespace

void create_booking_tables(SqlConnection& connection) {
  connection.execute(absl::StrReplaceAll(
      booking_schema, {{"/*PLACEMENT*/", "WITH (site_column = 'site', mirrored = true)"}}));
}

std::vector<std::string> make_load_statements(const BookingScale& scale, SiteId site) {
  std::vector<std::string> statements;
  for (const Table& table : {customers, slots, wagons}) {
    const std::int64_t row_count = table.get_row_count(scale);
    for (std::int64_t first = 1; first <= row_count; first += load_chunk_rows) {
      statements.push_back(fmt::format(
          "INSERT INTO {} SELECT {}, n, {}, NULL FROM generate_series({}::bigint, {}::bigint) AS n",
          table.name, site, table.value_expressions, first,
          std::min(first + load_chunk_rows - 1, row_count)));
    }
  }
  return statements;
}

BookingTotals read_booking_totals(SqlConnection& connection) {
  const auto read_row = [&](const char* sql) { return connection.execute(sql).at(0); };
  const auto bookings = read_row(
      "SELECT count(*), coalesce(sum(leg_count), 0), coalesce(sum(price), 0) FROM bookings");
  return {std::stoll(bookings[0]),
          bookings[1] == read_row("SELECT sum(capacity - available) FROM slots")[0] &&
              bookings[1] == read_row("SELECT sum(trip_count) FROM wagons")[0] &&
              bookings[2] == read_row("SELECT sum(credit_limit - credit) FROM customers")[0]};
}

std::span<const NamedStatement> get_booking_statements() {
  static constexpr auto statements = std::to_array<NamedStatement>({
      {"begin", "BEGIN"},
      {"debit_customer", "UPDATE customers SET credit = credit - $3 WHERE site = $1 AND id = $2"},
      {"take_slot", "UPDATE slots SET available = available - 1 WHERE site = $1 AND id = $2"},
      {"assign_wagon",
       "UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = $3 "
       "WHERE site = $1 AND id = $2 AND last_booking_id IS DISTINCT FROM 0"},
      {"insert_booking",
       "INSERT INTO bookings (site, id, customer_site, customer_id, leg_count, price) "
       "VALUES ($1, $2, $3, $4, $5, $6)"},
      {"commit", "COMMIT"},
  });
  return statements;
}

std::vector<PreparedCall> BookingGenerator::draw_booking(std::optional<std::uint64_t> id) {
  const std::uint64_t leg_count = 2 + random_.draw_below(3);
  const std::string price = std::to_string(100 + random_.draw_below(4'901));
  const std::string booking_id = std::to_string(id.value_or(random_.draw_bits() >> 1));
  const std::string customer_site = draw_site();
  const std::string customer_id = std::to_string(draw_skewed_id(customers.get_row_count(scale_)));
  const std::int64_t wagon_count = get_wagon_count();

  std::vector<PreparedCall> calls = {{"begin"},
                                     {"debit_customer", {customer_site, customer_id, price}}};
  for (std::uint64_t leg = 0; leg < leg_count; ++leg) {
    calls.push_back({"take_slot", {draw_site(), std::to_string(draw_slot_id())}});
    const std::string wagon_id = std::to_string(
        scatter_rank(random_.draw_below(std::min(wagon_pool_size, wagon_count)), wagon_count));
    calls.push_back({"assign_wagon", {draw_site(), wagon_id, booking_id}});
  }
  calls.push_back({"insert_booking",
                   {std::to_string(home_site_), booking_id, customer_site, customer_id,
                    std::to_string(leg_count), price}});
  calls.push_back({"commit"});
  return calls;
}

std::string BookingGenerator::draw_site() {
  if (scale_.site_count == 1 || !random_.draw_chance(remote_probability)) {
    return std::to_string(home_site_);
  }
  return std::to_string(
      (home_site_ + random_.draw_below(scale_.site_count - 1)) % scale_.site_count + 1);
}

std::int64_t BookingGenerator::draw_slot_id() { return draw_skewed_id(get_slot_count()); }

std::int64_t BookingGenerator::get_slot_count() const { return slots.get_row_count(scale_); }

std::int64_t BookingGenerator::get_wagon_count() const { return wagons.get_row_count(scale_); }

std::int64_t BookingGenerator::draw_skewed_id(std::int64_t row_count) {
  const double rank = std::pow(random_.draw_uniform(), skew_exponent) * row_count;
  return scatter_rank(static_cast<std::uint64_t>(rank), row_count);
}

BookingClient::BookingClient(const std::string& connection_string, const BookingScale& scale,
                             SiteId home_site, std::uint64_t seed)
    : connection_string_(connection_string), generator_(scale, home_site, seed) {
  open_connection();
}

void BookingClient::open_connection() {
  connection_.emplace(connection_string_);
  for (const auto& [name, sql] : get_booking_statements()) connection_->prepare(name, sql);
}

bool BookingClient::try_booking(const std::vector<PreparedCall>& booking) {
  bool has_sent_commit = false;
  bool is_stored = false;
  try {
    if (!connection_) open_connection();
    try {
      for (const PreparedCall& call : booking) {
        has_sent_commit = &call == &booking.back();
        connection_->execute_prepared(call);
      }
      is_stored = true;
    } catch (const Error& error) {
      is_stored = has_unknown_outcome_ && error.code == error_code::unique_violation;
      if (!is_stored && !error.is_retryable()) throw;
      has_sent_commit = false;
      connection_->roll_back();
    }
  } catch (const Error& error) {
    if (!is_transient_error(error)) throw;
    has_unknown_outcome_ = has_unknown_outcome_ || has_sent_commit;
    connection_.reset();
    std::this_thread::sleep_for(reconnection_delay);
  }
  if (is_stored) has_unknown_outcome_ = false;
  return is_stored;
}

}  // namespace interlock::cli

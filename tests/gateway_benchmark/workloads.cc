#include "gateway_benchmark/workloads.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <fstream>
#include <sstream>

#include "base/check.h"

namespace interlock::simulation {
namespace {

constexpr int rows_per_table = 3000;
constexpr int max_leg_count = 4;
constexpr double remote_share = 0.4 * 8 / 7;  // The inserted row is always at home.

std::string read_tool_file(std::string_view name) {
  const std::ifstream file(fmt::format("{}/{}", TOOLS_DIRECTORY, name));
  CHECK(file.is_open());
  return (std::ostringstream() << file.rdbuf()).str();
}

struct RowKey {
  std::string site;
  std::string id;
};

// The customer, and then a slot and a wagon for each leg. Only wagons are drawn uniformly.
std::vector<RowKey> draw_keys(SiteId home_site, SiteId site_count, Random& random) {
  std::vector<RowKey> keys;
  for (int index = 0; index <= 2 * max_leg_count; ++index) {
    const std::uint64_t site =
        random.draw_chance(remote_share)
            ? (home_site + random.draw_below(site_count - 1)) % site_count + 1
            : home_site.get_value();
    const double rank = std::pow(random.draw_uniform(), index > 0 && index % 2 == 0 ? 1 : 2);
    keys.push_back({std::to_string(site), std::to_string(1 + int(rank * rows_per_table))});
  }
  return keys;
}

Statement make_call(std::vector<std::string> arguments, const std::vector<RowKey>& keys) {
  for (const RowKey& key : keys) arguments.push_back(key.site);
  for (const RowKey& key : keys) arguments.push_back(key.id);
  return {
      "SELECT book($1, $2, $3, $4, ARRAY[$5, $6, $7, $8, $9, $10, $11, $12, $13]::integer[], "
      "ARRAY[$14, $15, $16, $17, $18, $19, $20, $21, $22]::bigint[])",
      std::move(arguments)};
}

Statement make_search(const RowKey& slot) {
  const int first_id = std::min(std::stoi(slot.id), rows_per_table - 19);
  return {
      "SELECT s.site, s.id, s.id * 7 % 20 AS fare, s.route, s.departs_at, s.available, "
      "substr(w.serial_number, 2) FROM slots s JOIN wagons w ON w.site = s.site AND "
      "w.id = s.id % $4 + 1 WHERE s.site = $1 AND s.id BETWEEN $2 AND $3 AND s.available > 0 "
      "ORDER BY fare LIMIT 5",
      {slot.site, std::to_string(first_id), std::to_string(first_id + 19),
       std::to_string(rows_per_table)}};
}

}  // namespace

std::vector<std::string> list_setup_statements(SiteId site_count, bool is_mirrored) {
  std::vector<std::string> statements = {
      absl::StrReplaceAll(
          read_tool_file("schema.sql"),
          {{"/*PLACEMENT*/",
            fmt::format("WITH (site_column = 'site', mirrored = {})", is_mirrored)}}),
      read_tool_file("workloads/routines.sql")};
  for (SiteId site = 1; site <= site_count; ++site) {
    for (const auto& [table, values] :
         {std::pair{"customers", "'Customer ' || n, 1000000000000, 1000000000000"},
          {"slots", "'R' || n || '-' || n * 7, now(), 1000000000, 1000000000"},
          {"wagons", "'W' || n * 2654435761, 0"}}) {
      statements.push_back(
          fmt::format("INSERT INTO {} SELECT {}, n, {} FROM generate_series(1, {}) n", table, site,
                      values, rows_per_table));
    }
  }
  return statements;
}

std::vector<std::vector<Statement>> draw_booking(std::string_view workload, SiteId home_site,
                                                 SiteId site_count, Random& random) {
  const std::vector<RowKey> keys = draw_keys(home_site, site_count, random);
  if (workload == "search") return {{make_search(keys[1])}};
  const std::size_t leg_count = 2 + random.draw_below(max_leg_count - 1);
  const std::string home = std::to_string(home_site);
  const std::string id = std::to_string(1 + (random.draw_bits() >> 2));
  const std::string price = std::to_string(100 + random.draw_below(4900));
  if (workload == "procedure")
    return {{make_call({home, id, price, std::to_string(leg_count)}, keys)}};

  const bool is_service = workload == "service";
  const Statement insert{
      "INSERT INTO bookings (site, id, customer_site, customer_id, leg_count, price) "
      "VALUES ($1, $2, $3, $4, $5, $6)",
      {home, id, keys[0].site, keys[0].id, std::to_string(leg_count), price}};
  std::vector<Statement> statements = {{"BEGIN"}};
  const auto add_keyed = [&](std::string text, const RowKey& key, std::vector<std::string> values) {
    values.insert(values.begin(), {key.site, key.id});
    const std::size_t guard_offset = std::min(text.find(" AND "), text.size());
    text.insert(guard_offset, " WHERE site = $1 AND id = $2");
    statements.push_back({std::move(text), std::move(values)});
  };
  if (is_service) {
    add_keyed("SELECT price FROM bookings", {home, id}, {});
    statements.insert(statements.end(), {{"SAVEPOINT request"}, insert, {"RELEASE request"}});
    add_keyed("SELECT name, credit_limit FROM customers", keys[0], {});
    add_keyed("UPDATE customers SET credit = credit - $3, last_booking_id = $4", keys[0],
              {price, id});
  } else {
    add_keyed("UPDATE customers SET credit = credit - $3", keys[0], {price});
  }
  for (std::size_t leg = 1; leg <= leg_count; ++leg) {
    const RowKey& slot = keys[2 * leg - 1];
    if (is_service) {
      add_keyed("SELECT route, departs_at, fare FROM slot_fares", slot, {});
      add_keyed("UPDATE slots SET available = available - 1, last_booking_id = $3", slot, {id});
    } else {
      add_keyed("UPDATE slots SET available = available - 1", slot, {});
    }
    add_keyed(
        "UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = $3 "
        "AND last_booking_id IS DISTINCT FROM 0",
        keys[2 * leg], {id});
  }
  if (!is_service) statements.push_back(insert);
  statements.push_back({"COMMIT"});
  if (workload == "booking") return {std::move(statements)};
  std::vector<std::vector<Statement>> batches;
  batches.reserve(statements.size());
  for (Statement& statement : statements) batches.push_back({std::move(statement)});
  return batches;
}

}  // namespace interlock::simulation

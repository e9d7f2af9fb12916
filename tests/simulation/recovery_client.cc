#include "simulation/recovery_client.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <utility>

namespace interlock::simulation {

std::vector<std::string> list_recovery_setup_statements(const Scenario& scenario) {
  const std::string replication = "WITH (replicated = true)";
  const std::string placement =
      fmt::format("WITH (site_column = 'site', mirrored = {})", scenario.has_mirrors);
  return {
      "CREATE TABLE fares (id bigint PRIMARY KEY, price bigint UNIQUE, token text) " + replication,
      "INSERT INTO fares SELECT n, n FROM generate_series(1, 8) n",
      "CREATE TABLE wagons (site int, id bigint, code int UNIQUE, PRIMARY KEY (site, id)) " +
          placement,
      "CREATE TABLE loads (site int NOT NULL, code int REFERENCES wagons (code) ON DELETE "
      "CASCADE) " +
          placement,
      "CREATE TABLE notes (site int, id bigint, grade bigint, token text, weight int, "
      "PRIMARY KEY (site, id)) " +
          placement,
      "CREATE SEQUENCE shared_numbers",
      "CREATE SEQUENCE single_numbers MAXVALUE 999999999"};
}

Task<Response> RecoveryClient::execute_query(std::string text) {
  // Lost connections, aborts, constraints, an exhausted or suspended sequence, an invalid key, and
  // schema changes that have or have not happened.
  constexpr auto expected_prefixes = std::to_array<std::string_view>(
      {"08", "40", "57P", "23", "2200H", "55000", "42701", "42703", "42704", "42710", "42P07"});
  std::vector<Statement> batch;
  for (const absl::string_view statement : absl::StrSplit(text, "; "))
    batch.push_back({std::string(statement)});
  co_await client_.connect();
  const Response response = co_await client_.execute_batch(std::move(batch));
  if (!response.is_success() && std::ranges::none_of(expected_prefixes, [&](auto prefix) {
        return response.error_code.starts_with(prefix);
      })) {
    throw Violation("unexpected error: \"{}\" received {} {}", text, response.error_code,
                    response.error_message);
  }
  if (!response.is_success() && response.is_in_transaction) client_.disconnect();
  co_return response;
}

Task<> RecoveryClient::run_statements(TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(150ms));
    switch (draw_number(12)) {
      case 1:
        co_await insert_fare();
        break;
      case 2:
        co_await check_fare();
        break;
      case 3:
        co_await check_key_lookup();
        break;
      case 4:
      case 5:
        co_await use_sequence();
        break;
      default:
        const Response response = co_await execute_query(draw_write());
        if (response.is_success()) ++context_.statistics["recovery writes committed"];
    }
  }
}

std::string RecoveryClient::draw_write() {
  const std::uint64_t id = ++history_.last_id;
  const int site = draw_site();
  const int code = draw_number(wagon_code_count);
  const int fare = draw_number(8);
  switch (draw_number(12)) {
    case 1:
      return fmt::format(
          "INSERT INTO fares VALUES ({0}, {1}) ON CONFLICT (id) DO UPDATE SET price = {1}", fare,
          id);
    case 2:
      return fmt::format("DELETE FROM fares WHERE id = {}", fare);
    case 3:
    case 4:
      return fmt::format("INSERT INTO wagons VALUES ({}, {}, {}) ON CONFLICT DO NOTHING", site, id,
                         code);
    case 5:
      return fmt::format("DELETE FROM wagons WHERE code = {}", code);
    case 6:
      return fmt::format("UPDATE wagons SET site = {} WHERE code = {}", site, code);
    case 7:
    case 8:
      return fmt::format("INSERT INTO loads VALUES ({}, {})", site, code);
    default:
      // Some grades violate a constraint that notes may get later.
      return fmt::format(
          "INSERT INTO notes (site, id, grade, token) VALUES ({}, {}, {}, '{}{};')", site, id,
          draw_choice<std::string>(context_.random, {"NULL", "0", "1", std::to_string(id)}),
          token_prefix, id);
  }
}

Task<> RecoveryClient::insert_fare() {
  const std::uint64_t id = ++history_.last_id;
  const Response response = co_await execute_query(
      fmt::format("INSERT INTO fares VALUES ({0}, {0}, '{1}{0};')", id, token_prefix));
  if (response.is_success() && client_.get_site() == history_.intact_site)
    history_.durable_fare_ids.push_back(id);
}

Task<> RecoveryClient::check_fare() {
  const std::vector<std::uint64_t>& ids = history_.durable_fare_ids;
  if (ids.empty()) co_return;
  const std::uint64_t id =
      ids[ids.size() - 1 - context_.random.draw_below(std::min<std::size_t>(ids.size(), 4))];
  const Response response =
      co_await execute_query(fmt::format("SELECT id FROM fares WHERE price = {}", id));
  if (!response.is_success()) co_return;
  ++context_.statistics["replicated reads checked"];
  if (response.results.at(0).rows.size() != 1)
    throw Violation("diverged copy: {} finds no fare with id={}", client_.get_name(), id);
}

// The second condition keeps the planner from using the key. A transaction of several statements
// may span a whole recovery.
Task<> RecoveryClient::check_key_lookup() {
  const int code = draw_number(wagon_code_count);
  const std::string lookup = fmt::format("(SELECT count(*) FROM wagons WHERE code = {})", code);
  const std::string scan = fmt::format("(SELECT count(*) FROM wagons WHERE code + 0 = {})", code);
  const bool is_split = context_.random.draw_chance(0.3);
  Row counts;
  if (is_split) {
    const std::string mode =
        draw_choice<std::string>(context_.random, {"", " READ ONLY DEFERRABLE"});
    const Response first = co_await execute_query(fmt::format("BEGIN{}; SELECT {}", mode, lookup));
    if (!first.is_success()) co_return;
    counts = first.results.at(1).rows.at(0);
    co_await context_.sleep_for(context_.draw_duration(10ms, 4s));
    if (!client_.is_connected()) co_return;
  }
  const std::string rest = is_split ? fmt::format("SELECT {}; COMMIT", scan)
                                    : fmt::format("SELECT {}, {}", lookup, scan);
  const Response response = co_await execute_query(rest);
  if (response.results.empty()) co_return;
  ++context_.statistics["key lookups checked"];
  std::ranges::copy(response.results.front().rows.at(0), std::back_inserter(counts));
  if (counts[0] != counts[1]) {
    throw Violation("wrong lookup: {} finds {} rows with code={}, and a scan finds {}",
                    client_.get_name(), counts[0], code, counts[1]);
  }
}

// Each jump is beyond all that recoveries can have skipped, or else moves no counter back.
Task<> RecoveryClient::use_sequence() {
  const bool is_shared = context_.random.draw_chance(0.5);
  const std::string name = is_shared ? "shared_numbers" : "single_numbers";
  RecoveryHistory::Sequence& sequence = history_.sequences[name];
  if (client_.get_site() == history_.intact_site && context_.random.draw_chance(0.2)) {
    const std::int64_t value =
        ++sequence.jump_count * (is_shared ? std::int64_t{1} << 44 : 20'000'000);
    const bool is_advance = !is_shared || context_.random.draw_chance(0.5);
    const Response response = co_await execute_query(fmt::format(
        "SELECT {}('{}', {})", is_advance ? "interlock_advance_sequence" : "setval", name, value));
    if (response.is_success()) sequence.floor = std::max(sequence.floor, value);
    co_return;
  }
  const std::int64_t floor = sequence.floor;
  const Response response = co_await execute_query(fmt::format("SELECT nextval('{}')", name));
  if (!response.is_success() || !history_.intact_site) co_return;
  ++context_.statistics["sequence values checked"];
  const std::int64_t value = std::stoll(response.results.at(0).rows.at(0).at(0));
  if (!sequence.values.insert(value).second || value <= floor) {
    throw Violation("repeated value: {} gets value={} of {}, which had passed {}",
                    client_.get_name(), value, name, floor);
  }
}

Task<> RecoveryClient::change_schema(TimePoint end_time) {
  while (context_.get_time() < end_time) {
    co_await context_.sleep_for(context_.draw_exponential(500ms));
    // Small steps make ALTER TABLE run online.
    const std::string setting =
        fmt::format("SET interlock.job_step_rows = {}", draw_choice(context_.random, {1, 5000}));
    co_await execute_query(setting);
    const Response response = co_await execute_query(draw_schema_change());
    if (response.is_success()) ++context_.statistics["schema changes committed"];
  }
}

std::string RecoveryClient::draw_schema_change() {
  const std::string regrade = "UPDATE notes SET grade = id; ";
  return draw_choice<std::string>(
      context_.random, {"ALTER TABLE notes ALTER weight TYPE numeric",
                        "ALTER TABLE notes ALTER weight TYPE int",
                        "ALTER TABLE notes ADD remark text DEFAULT 'none'",
                        "ALTER TABLE notes DROP remark",
                        "CREATE INDEX notes_token ON notes (site, token)",
                        "DROP INDEX notes_token",
                        regrade + "CREATE UNIQUE INDEX notes_grade ON notes (site, grade)",
                        "DROP INDEX notes_grade",
                        regrade + "ALTER TABLE notes ALTER grade SET NOT NULL",
                        "ALTER TABLE notes ALTER grade DROP NOT NULL",
                        regrade + "ALTER TABLE notes ADD CONSTRAINT positive CHECK (grade > 0)",
                        "ALTER TABLE notes DROP CONSTRAINT positive",
                        "ALTER TABLE notes ADD CONSTRAINT unique_id UNIQUE (id)",
                        "ALTER TABLE notes DROP CONSTRAINT unique_id",
                        "CREATE INDEX fares_token ON fares (token)",
                        "DROP INDEX fares_token",
                        "ALTER TABLE fares ALTER price TYPE numeric",
                        "ALTER TABLE fares ALTER price TYPE bigint",
                        "TRUNCATE loads",
                        "REINDEX INDEX wagons_code_key"});
}

}  // namespace interlock::simulation

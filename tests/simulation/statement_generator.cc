#include "simulation/statement_generator.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <span>
#include <string_view>

#include "simulation/context.h"

namespace interlock::simulation {
namespace {

// In a pattern, $S and $T are sites, $I and $J ids of which about half exist, $K one that always
// does, and $N a small number. One without a site reads all of them.
constexpr auto reads = std::to_array<std::string_view>({
    "SELECT price FROM @slots WHERE site = $S AND id = $K",
    "SELECT available, stamp FROM @slots WHERE site = $S AND id = $K",
    "SELECT available > 2, price + stamp > 14 FROM @slots WHERE site = $S AND id = $K",
    "SELECT * FROM @slots WHERE site = $S AND id = $I",
    "SELECT fare FROM @fares WHERE site = $S AND id = $K",
    "SELECT sum(available), max(price) FROM @slots WHERE site IN ($S, $T)",
    "SELECT id FROM @slots WHERE site = $S AND available > $N ORDER BY id DESC LIMIT 1",
    "SELECT site, id, slot_id FROM @bookings WHERE request_id = $I ORDER BY 1, 2",
    "SELECT EXISTS (SELECT FROM @bookings WHERE site = $S AND request_id = $I)",
    "SELECT id, slot_id, request_id FROM @bookings WHERE site = $S ORDER BY id",
    "SELECT b.id, s.price FROM @bookings b JOIN @slots s ON s.site = b.site AND s.id = b.slot_id "
    "WHERE b.site = $S ORDER BY 1",
    "SELECT b.id, s.stamp FROM @bookings b LEFT JOIN @slots s ON s.site = $T AND s.id = b.slot_id "
    "WHERE b.site = $S ORDER BY 1",
    "SELECT slot_id, count(*), rank() OVER (ORDER BY count(*)) FROM @bookings GROUP BY 1 ORDER BY "
    "1",
    "SELECT price FROM @slots WHERE site = $S EXCEPT SELECT price FROM @slots WHERE site = $T "
    "ORDER BY 1",
    "SELECT id, payload FROM @outbox WHERE site = $S ORDER BY id",
});

constexpr auto writes = std::to_array<std::string_view>({
    "SELECT price, stamp FROM @slots WHERE site = $S AND id = $K FOR UPDATE",
    "UPDATE @slots SET available = available + $N WHERE site = $S AND id = $K",
    "UPDATE @slots SET available = available - $N, stamp = $I WHERE site = $S AND id = $K AND "
    "available >= $N",
    "UPDATE @slots SET available = available + 1 WHERE site IN ($S, $T) AND id = $I",
    "UPDATE @slots SET available = available + 1 WHERE site = $S AND id = $K RETURNING price",
    "UPDATE @slots SET stamp = $I WHERE site = $S AND id = $K",
    "UPDATE @slots SET stamp = $J, price = 10 + $N WHERE site = $S AND id = $K",
    "UPDATE @slots SET stamp = price WHERE site = $S AND id = $K",
    "UPDATE @slots SET price = price * 3 % 17 WHERE site = $S AND id = $K RETURNING price",
    "UPDATE @slots SET price = price + 1 WHERE site = $S AND stamp < $I",
    "UPDATE @slots SET available = $N WHERE site = $S AND id = $K",
    "UPDATE @slots SET stamp = (SELECT price FROM @slots WHERE site = $T AND id = 1) "
    "WHERE site = $S AND id = $K",
    "UPDATE @slots s SET available = s.available + b.slot_id FROM @bookings b "
    "WHERE s.site = $S AND s.id = $K AND b.site = $T AND b.id = $I",
    "INSERT INTO @bookings VALUES ($S, $I, $K, $J) ON CONFLICT DO NOTHING",
    "INSERT INTO @bookings AS b VALUES ($S, $I, $K, NULL) ON CONFLICT (site, id) "
    "DO UPDATE SET slot_id = b.slot_id % 3 + 1",
    "INSERT INTO @bookings SELECT $S, id + $N, id, NULL FROM @slots WHERE site = $T AND price > 11 "
    "ON CONFLICT DO NOTHING",
    "UPDATE @bookings SET slot_id = $K WHERE request_id = $I",
    "DELETE FROM @bookings WHERE site = $S AND id = $I RETURNING slot_id",
    "WITH gone AS (DELETE FROM @bookings WHERE site = $S AND slot_id = $K RETURNING id) "
    "SELECT count(*), sum(id) FROM gone",
    "INSERT INTO @outbox AS o VALUES ($S, $I, $N) ON CONFLICT (site, id) "
    "DO UPDATE SET payload = o.payload * 2 % 11",
    "SELECT payload FROM @outbox WHERE site = $S AND id = $K FOR UPDATE",
    "UPDATE @outbox SET payload = payload * 3 % 11 WHERE site = $S AND id = $K RETURNING payload",
});

constexpr auto failing_writes = std::to_array<std::string_view>({
    "UPDATE @slots SET available = available - 2 * $N WHERE site = $S AND id = $K",
    "INSERT INTO @bookings VALUES ($S, $I, $K, $J)",
    "UPDATE @bookings SET request_id = $J WHERE site = $S AND id = $I",
    "SELECT @book($S, $T, $I, $N)",
    "SELECT @add_booking($S, $I)",
});

constexpr auto lock_dependent_writes = std::to_array<std::string_view>({
    "SELECT id FROM @slots WHERE site = $S AND id >= $K ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
    "UPDATE @slots SET stamp = stamp + price WHERE site = $S AND id = (SELECT id FROM @slots "
    "WHERE site = $S ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id",
    "SELECT stamp FROM @slots WHERE site = $S AND id = $K FOR UPDATE NOWAIT",
});

constexpr const char* booking_function = R"(
CREATE FUNCTION @book(p_site integer, p_other integer, p_id integer, p_units integer)
RETURNS integer LANGUAGE plpgsql AS '
DECLARE
  v_price integer;
  v_total integer := 0;
BEGIN
  PERFORM FROM @bookings WHERE site = p_site AND id = p_id;
  IF FOUND THEN RETURN NULL; END IF;
  FOR v_leg IN 1 .. 2 LOOP
    UPDATE @slots SET available = available - p_units, stamp = p_id
      WHERE site = p_other AND id = v_leg AND available >= p_units RETURNING price INTO v_price;
    IF v_price IS NULL THEN RAISE EXCEPTION ''sold out''; END IF;
    v_total := v_total + v_price;
  END LOOP;
  INSERT INTO @bookings VALUES (p_site, p_id, v_total % 3 + 1, NULL);
  RETURN v_total;
END')";

constexpr const char* error_handling_function = R"(
CREATE FUNCTION @add_booking(p_site integer, p_id integer) RETURNS boolean LANGUAGE plpgsql AS '
BEGIN
  UPDATE @slots SET stamp = stamp + 1 WHERE site = p_site AND id = 1;
  INSERT INTO @bookings VALUES (p_site, p_id, 1, NULL);
  RETURN true;
EXCEPTION WHEN unique_violation THEN
  RETURN false;
END')";

class TransactionGenerator {
 public:
  TransactionGenerator(Random& random, SiteId home_site, bool is_alone)
      : random_(random), home_site_(home_site), is_alone_(is_alone) {}

  std::vector<GeneratedStatement> generate_statements() {
    for (std::size_t count = random_.draw_below(3); count > 0; --count) add_statement(reads);
    add_statement(writes);
    add_statements(random_.draw_below(is_alone_ ? 12 : 7), 0);
    return std::move(statements_);
  }

 private:
  void add_statements(std::size_t count, int depth) {
    for (; count > 0; --count) {
      if (depth < 2 && random_.draw_chance(0.2)) {
        add_savepoint(depth);
      } else if (is_alone_ && random_.draw_chance(0.08)) {
        add_statement(lock_dependent_writes);
      } else if (random_.draw_chance(0.04)) {
        add_statement(failing_writes);
      } else {
        random_.draw_chance(0.5) ? add_statement(reads) : add_statement(writes);
      }
    }
  }

  void add_savepoint(int depth) {
    statements_.push_back({fmt::format("SAVEPOINT level{}", depth)});
    add_statements(random_.draw_below(3), depth + 1);
    const bool may_fail = random_.draw_chance(0.5);
    if (may_fail) add_statement(failing_writes);
    if (random_.draw_chance(may_fail ? 0.8 : 0.3)) {
      statements_.push_back({fmt::format("ROLLBACK TO level{}", depth)});
    }
    if (random_.draw_chance(0.7)) statements_.push_back({fmt::format("RELEASE level{}", depth)});
  }

  // Most statements return to the last site and row, so that they read the transaction's writes.
  void add_statement(std::span<const std::string_view> patterns) {
    const std::string pattern(patterns[random_.draw_below(patterns.size())]);
    if (random_.draw_chance(0.5)) site_ = draw_number(generated_site_count);
    if (random_.draw_chance(0.4)) existing_id_ = draw_number(3);
    const SiteId other_site = draw_number(generated_site_count);
    const auto contains = [&](const char* text) { return absl::StrContains(pattern, text); };
    statements_.push_back(
        {absl::StrReplaceAll(pattern, {{"$S", fmt::to_string(site_)},
                                       {"$T", fmt::to_string(other_site)},
                                       {"$I", fmt::to_string(draw_number(6))},
                                       {"$J", fmt::to_string(draw_number(6))},
                                       {"$K", fmt::to_string(existing_id_)},
                                       {"$N", fmt::to_string(draw_number(4))}}),
         !contains("$S") || site_ != home_site_ || (contains("$T") && other_site != home_site_),
         contains("@outbox") || contains("SKIP LOCKED") || contains("NOWAIT") ||
             contains("@add_booking")});
  }

  std::uint32_t draw_number(std::uint32_t max_number) { return 1 + random_.draw_below(max_number); }

  Random& random_;
  const SiteId home_site_;
  const bool is_alone_;
  SiteId site_ = draw_number(generated_site_count);
  std::uint32_t existing_id_ = draw_number(3);
  std::vector<GeneratedStatement> statements_;
};

}  // namespace

std::vector<std::string> list_schema_statements(bool is_placed) {
  const std::string placed = is_placed ? "WITH (site_column = 'site')" : "";
  const std::string mirrored = is_placed ? "WITH (site_column = 'site', mirrored = true)" : "";
  const std::string keys = "FROM generate_series(1, 3) site, generate_series(1, 3) id";
  return {
      "CREATE TABLE @slots (site integer, id integer, price integer, available integer "
      "CHECK (available >= 0), stamp integer, PRIMARY KEY (site, id)) " +
          mirrored,
      "CREATE TABLE @bookings (site integer, id integer, slot_id integer, request_id integer, "
      "PRIMARY KEY (site, id), UNIQUE (site, request_id)) " +
          mirrored,
      "CREATE TABLE @outbox (site integer, id integer, payload integer, PRIMARY KEY (site, id)) " +
          placed,
      "INSERT INTO @slots SELECT site, id, 10 + id, 3 + site, id " + keys,
      "INSERT INTO @bookings SELECT site, id, id, id + site " + keys,
      "INSERT INTO @outbox SELECT site, id, id + site " + keys,
      "CREATE FUNCTION @add_tax(price integer) RETURNS numeric IMMUTABLE RETURN price * 1.19",
      "CREATE VIEW @fares AS SELECT site, id, @add_tax(price) AS fare FROM @slots",
      booking_function,
      error_handling_function};
}

std::vector<GeneratedStatement> generate_transaction(Random& random, SiteId home_site,
                                                     bool is_alone) {
  return TransactionGenerator(random, home_site, is_alone).generate_statements();
}

}  // namespace interlock::simulation

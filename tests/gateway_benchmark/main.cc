// Prints the gateway's CPU time for one booking of 8 rows, from the client's bytes to a round and
// from the round's result to the reply, in each style of the protocol. No site does any work.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <ctime>
#include <functional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/random.h"
#include "sql/types/row_encoding.h"
#include "unit/pgwire/fake_transactions.h"
#include "unit/pgwire/test_client.h"

namespace interlock::pgwire {
namespace {

constexpr int connection_count = 300;
constexpr int wave_count = 300;

constexpr const char* schema = R"(
    CREATE TABLE customers (site int, id bigint, credit bigint NOT NULL CHECK (credit >= 0),
                            PRIMARY KEY (site, id)) WITH (site_column = 'site');
    CREATE TABLE slots (site int, id bigint, available int NOT NULL CHECK (available >= 0),
                        route text, PRIMARY KEY (site, id)) WITH (site_column = 'site');
    CREATE TABLE wagons (site int, id bigint, trip_count bigint NOT NULL, last_booking_id bigint,
                         PRIMARY KEY (site, id)) WITH (site_column = 'site');
    CREATE TABLE bookings (site int, id bigint, price bigint NOT NULL,
                           booked_at timestamptz NOT NULL DEFAULT now(),
                           PRIMARY KEY (site, id)) WITH (site_column = 'site');
    CREATE FUNCTION book(home int, booking bigint, sites int[], ids bigint[]) RETURNS numeric
    LANGUAGE plpgsql AS $$
    DECLARE
      leg_route text;
      fare numeric := 0;
    BEGIN
      UPDATE customers SET credit = credit - 150 WHERE site = sites[1] AND id = ids[1] AND credit >= 150;
      IF NOT FOUND THEN RAISE 'customer % has no credit', ids[1]; END IF;
      FOR leg IN 1..3 LOOP
        UPDATE slots SET available = available - 1 WHERE site = sites[2 * leg] AND id = ids[2 * leg]
          RETURNING route INTO STRICT leg_route;
        fare := fare + length(leg_route) * 1.19;
        UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = booking
          WHERE site = sites[2 * leg + 1] AND id = ids[2 * leg + 1];
      END LOOP;
      INSERT INTO bookings (site, id, price) VALUES (home, booking, 150);
      RETURN fare;
    END $$)";

// In each, $1 is a site, and the other parameters are any numbers.
struct Template {
  std::string sql;
  int parameter_count;
};
const std::vector<Template> templates = {
    {"BEGIN", 0},
    {"UPDATE customers SET credit = credit - $3 WHERE site = $1 AND id = $2", 3},
    {"UPDATE slots SET available = available - 1 WHERE site = $1 AND id = $2", 2},
    {"UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = $3 "
     "WHERE site = $1 AND id = $2 AND last_booking_id IS DISTINCT FROM 0",
     3},
    {"INSERT INTO bookings (site, id, price) VALUES ($1, $2, $3)", 3},
    {"COMMIT", 0},
    {"SELECT book($1, $2, $3, $4)", 4}};
constexpr int booking_templates[] = {0, 1, 2, 3, 2, 3, 2, 3, 4, 5};

enum class Style { prepared, unnamed, simple, function };

// Answers each operation with row_count=1 once is_stubbed is set.
class Cluster final : public kv::TransactionService, public ServerEnvironment {
 public:
  std::unique_ptr<kv::Transaction> begin_transaction(std::uint32_t session_id) override {
    return is_stubbed && session_id != 0 ? std::make_unique<Attempt>(*this)
                                         : sites.begin_transaction(session_id);
  }
  void call_site(proto::SiteCall, std::function<void(Result<proto::TextTable>)>) override {}
  Task<std::optional<std::uint64_t>> confirm_catalog_version(Duration timeout) override {
    return sites.confirm_catalog_version(timeout);
  }
  SiteId get_home_site() const override { return sites.get_home_site(); }
  SiteSet get_connected_sites() const override {
    return SiteSet::from_count(sites.get_founding_site_count());
  }
  SiteId get_founding_site_count() const override { return sites.get_founding_site_count(); }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }
  TimePoint get_time() const override { return {}; }
  WallTime get_wall_time() const override { return {}; }
  void fill_secure_random(std::span<char> bytes) override {
    for (char& byte : bytes) byte = static_cast<char>(random.draw_bits());
  }
  void broadcast_cancel(CancelKey) override {}

  void answer_rounds() {
    sites.run_until_idle();  // The checks of the catalog.
    for (auto& [round, on_result] : std::exchange(rounds_, {})) {
      commit_count += round.commit() ? 1 : 0;
      proto::RoundResult result;
      result.set_catalog_status(proto::CATALOG_CONFIRMED);
      for (const proto::Part& part : round.parts()) {
        proto::PartResult& part_result = *result.add_parts();
        for (const proto::Operation& operation : part.operations()) {
          proto::OperationResult& added = *part_result.add_results();
          added.set_row_count(1);
          if (operation.has_second_row_error()) sql::append_row(*added.mutable_data(), route_row_);
        }
      }
      on_result(std::move(result));
    }
  }

  FakeTransactions sites;
  Random random{1};
  bool is_stubbed = false;
  int commit_count = 0;

 private:
  using Callback = std::function<void(Result<proto::RoundResult>)>;

  struct Attempt final : kv::Transaction {
    explicit Attempt(Cluster& owner) : cluster(owner) {}
    void run_round(proto::Round round, Callback on_result) override {
      cluster.rounds_.emplace_back(std::move(round), std::move(on_result));
    }
    void inherit_deadline(const kv::Transaction&) override {}
    void cancel() override {}
    TransactionId get_id() const override { return {}; }

    Cluster& cluster;
  };

  std::vector<std::pair<proto::Round, Callback>> rounds_;
  const sql::Row route_row_ = {sql::Value(std::string("R1"))};
};

std::string encode_parse(const std::string& name, const std::string& sql) {
  return encode_message('P', name + '\0' + sql + std::string(3, '\0'));
}

std::string encode_execution(const std::string& bind) {
  return encode_message('B', bind + std::string(2, '\0')) +
         encode_message('D', std::string("P\0", 2)) + encode_message('E', std::string(5, '\0'));
}

std::string encode_call(Random& random) {
  std::array<std::uint64_t, 7> sites{};
  std::array<std::uint64_t, 7> ids{};
  for (std::uint64_t& site : sites) site = 1 + random.draw_below(3);
  for (std::uint64_t& id : ids) id = random.draw_below(30'000'000);
  std::string bind("\0P_6\0\0\0\0\4", 9);
  for (const std::string& value :
       {std::to_string(sites[0]), std::to_string(ids[0]),
        fmt::format("{{{}}}", fmt::join(sites, ",")), fmt::format("{{{}}}", fmt::join(ids, ","))}) {
    bind += encode_int32(value.size()) + value;
  }
  return encode_execution(bind) + encode_message('S');
}

std::string encode_booking(Style style, Random& random) {
  if (style == Style::function) return encode_call(random);
  std::string messages;
  std::string query;
  for (const int template_index : booking_templates) {
    const auto& [sql, parameter_count] = templates[template_index];
    const std::string name = style == Style::prepared ? fmt::format("P_{}", template_index) : "";
    std::string bind = '\0' + name + std::string(4, '\0') + static_cast<char>(parameter_count);
    query += sql + ';';
    for (int number = 1; number <= parameter_count; ++number) {
      const std::string value = std::to_string(1 + random.draw_below(number == 1 ? 3 : 30'000'000));
      bind += encode_int32(value.size()) + value;
      query.replace(query.find(fmt::format("${}", number)), 2, value);
    }
    if (style == Style::unnamed) messages += encode_parse("", sql);
    messages += encode_execution(bind);
  }
  return style == Style::simple ? encode_query(query) : messages + encode_message('S');
}

double measure_microseconds(Style style) {
  Cluster cluster;
  const auto server = create_server({.is_authentication_enabled = false}, cluster, cluster);
  std::vector<TestClient> clients(connection_count);
  std::vector<std::string> bookings;
  for (TestClient& client : clients) {
    std::string setup = encode_startup() + (bookings.empty() ? encode_query(schema) : "");
    for (std::size_t index = 0; index < templates.size(); ++index) {
      setup += encode_parse(fmt::format("P_{}", index), templates[index].sql);
    }
    client.connection = server->accept_connection(client, {});
    client.connection->receive_bytes(setup + encode_message('S'));
    cluster.sites.run_until_idle();
    bookings.push_back(encode_booking(style, cluster.random));
  }

  cluster.is_stubbed = true;
  const std::clock_t start = std::clock();
  for (int wave = 0; wave < wave_count; ++wave) {
    for (int index = 0; index < connection_count; ++index) {
      clients[index].output.clear();
      clients[index].connection->receive_bytes(bookings[(index + wave) % connection_count]);
    }
    for (int round = 0; round < (style == Style::function ? 5 : 1); ++round)
      cluster.answer_rounds();
    CHECK(cluster.commit_count == (wave + 1) * connection_count);
  }
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  for (TestClient& client : clients) {
    CHECK(client.take_replies().ends_with(
        style == Style::function ? "SELECT 1, I" : "UPDATE 1, INSERT 0 1, COMMIT, I"));
  }
  return seconds * 1e6 / (wave_count * connection_count);
}

}  // namespace
}  // namespace interlock::pgwire

// An argument selects one style by its name.
int main(int argument_count, char** arguments) {
  using namespace interlock::pgwire;
  for (const auto& [name, style] : {std::pair{std::string_view("prepared"), Style::prepared},
                                    {"unnamed", Style::unnamed},
                                    {"simple", Style::simple},
                                    {"function", Style::function}}) {
    if (argument_count == 1 || name == arguments[1])
      fmt::print("{}: {:.1f} us\n", name, measure_microseconds(style));
  }
}

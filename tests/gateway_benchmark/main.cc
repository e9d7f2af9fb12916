// Prints the gateway's CPU time for one booking of 8 rows, from the client's bytes to a round and
// from the round's result to the reply, in each style of the protocol. No site does any work.

#include <fmt/format.h>

#include <ctime>
#include <functional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/random.h"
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
                        PRIMARY KEY (site, id)) WITH (site_column = 'site');
    CREATE TABLE wagons (site int, id bigint, trip_count bigint NOT NULL, last_booking_id bigint,
                         PRIMARY KEY (site, id)) WITH (site_column = 'site');
    CREATE TABLE bookings (site int, id bigint, price bigint NOT NULL,
                           booked_at timestamptz NOT NULL DEFAULT now(),
                           PRIMARY KEY (site, id)) WITH (site_column = 'site'))";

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
    {"COMMIT", 0}};
constexpr int booking_templates[] = {0, 1, 2, 3, 2, 3, 2, 3, 4, 5};

enum class Style { prepared, unnamed, simple };

// Answers each operation with row_count=1 once is_stubbed is set.
class Cluster final : public kv::TransactionService, public ServerEnvironment {
 public:
  std::unique_ptr<kv::Transaction> begin_transaction(std::uint32_t retry_count) override {
    return is_stubbed ? std::make_unique<Attempt>(*this) : sites.begin_transaction(retry_count);
  }
  void call_site(proto::SiteCall, std::function<void(Result<proto::TextTable>)>) override {}
  SiteId get_home_site() const override { return sites.get_home_site(); }
  SiteId get_site_count() const override { return sites.get_site_count(); }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }
  TimePoint get_time() const override { return {}; }
  WallTime get_wall_time() const override { return {}; }
  void fill_secure_random(std::span<char> bytes) override {
    for (char& byte : bytes) byte = static_cast<char>(random.draw_bits());
  }
  void broadcast_cancel(CancelKey) override {}

  void answer_rounds() {
    for (auto& [round, on_result] : std::exchange(rounds_, {})) {
      CHECK(round.commit());
      proto::RoundResult result;
      for (const proto::Part& part : round.parts()) {
        proto::PartResult& part_result = *result.add_parts();
        for (int index = 0; index < part.operations_size(); ++index) {
          part_result.add_results()->set_row_count(1);
        }
      }
      on_result(std::move(result));
    }
  }

  FakeTransactions sites;
  Random random{1};
  bool is_stubbed = false;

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
};

std::string encode_parse(const std::string& name, const std::string& sql) {
  return encode_message('P', name + '\0' + sql + std::string(3, '\0'));
}

std::string encode_booking(Style style, Random& random) {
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
    messages += encode_message('B', bind + std::string(2, '\0')) +
                encode_message('D', std::string("P\0", 2)) +
                encode_message('E', std::string(5, '\0'));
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
    cluster.answer_rounds();
  }
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  for (TestClient& client : clients) {
    CHECK(client.take_replies().ends_with("UPDATE 1, INSERT 0 1, COMMIT, I"));
  }
  return seconds * 1e6 / (wave_count * connection_count);
}

}  // namespace
}  // namespace interlock::pgwire

int main() {
  using namespace interlock::pgwire;
  fmt::print("prepared statements: {:.1f} us\n", measure_microseconds(Style::prepared));
  fmt::print("unnamed statements:  {:.1f} us\n", measure_microseconds(Style::unnamed));
  fmt::print("one simple query:    {:.1f} us\n", measure_microseconds(Style::simple));
}

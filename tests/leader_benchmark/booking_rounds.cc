#include "booking_rounds.h"

#include <fmt/format.h>

#include <cmath>
#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "base/check.h"
#include "base/random.h"
#include "base/serialization.h"
#include "proto/gateway.pb.h"
#include "storage/io/file.h"
#include "unit/pgwire/fake_transactions.h"
#include "unit/pgwire/test_client.h"

namespace interlock::benchmark {
namespace {

constexpr int customer_count = 150'000;
constexpr int slot_count = 750'000;
constexpr int wagon_count = 100'000;
constexpr int load_chunk_row_count = 50'000;
constexpr double remote_share = 0.4 * 8 / 7;

// Records the rounds of one client. It runs them until is_stubbed is set, and then answers each
// operation with row_count=1.
class RoundRecorder final : public kv::TransactionService, public pgwire::ServerEnvironment {
 public:
  RoundRecorder() {
    client_.connection = server_->accept_connection(client_, {});
    client_.connection->receive_bytes(pgwire::encode_startup());
    sites_.run_until_idle();
    client_.output.clear();
  }

  std::vector<kv::Round> record_rounds(const std::string& sql) {
    sites_.rounds.clear();
    client_.connection->receive_bytes(pgwire::encode_query(sql));
    sites_.run_until_idle();
    if (pending_answer_) std::exchange(pending_answer_, nullptr)();
    CHECK(client_.take_replies().ends_with('I') && !sites_.rounds.empty());
    return std::move(sites_.rounds);
  }

  bool is_stubbed = false;

 private:
  struct StubbedTransaction final : kv::Transaction {
    explicit StubbedTransaction(RoundRecorder& owner) : recorder(owner) {}
    void run_round(kv::Round round,
                   std::function<void(Result<proto::RoundResult>)> on_result) override {
      proto::RoundResult result;
      result.set_catalog_status(proto::CATALOG_CONFIRMED);
      for (const kv::Part& part : round.parts) {
        proto::PartResult& part_result = *result.add_parts();
        for (std::size_t count = part.operations.size(); count > 0; --count)
          part_result.add_results()->set_row_count(1);
      }
      recorder.sites_.rounds.push_back(std::move(round));
      recorder.pending_answer_ = std::bind_front(std::move(on_result), std::move(result));
    }
    void inherit_deadline(const kv::Transaction&) override {}
    void cancel() override {}
    TransactionId get_id() const override { return {}; }
    RoundRecorder& recorder;
  };

  std::unique_ptr<kv::Transaction> begin_transaction(std::uint32_t session_id) override {
    return is_stubbed && session_id != 0 ? std::make_unique<StubbedTransaction>(*this)
                                         : sites_.begin_transaction(session_id);
  }
  void call_site(proto::SiteCall call,
                 std::function<void(Result<proto::TextTable>)> on_result) override {
    sites_.call_site(std::move(call), std::move(on_result));
  }
  SiteId get_home_site() const override { return sites_.get_home_site(); }
  Task<std::optional<std::uint64_t>> confirm_catalog_version(Duration timeout) override {
    return sites_.confirm_catalog_version(timeout);
  }
  SiteSet get_connected_sites() const override { return sites_.get_connected_sites(); }
  SiteId get_founding_site_count() const override { return sites_.get_founding_site_count(); }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }
  TimePoint get_time() const override { return {}; }
  WallTime get_wall_time() const override { return {}; }
  void fill_secure_random(std::span<char> bytes) override {
    for (char& byte : bytes) byte = static_cast<char>(random_.draw_bits());
  }
  void broadcast_cancel(pgwire::CancelKey) override {}

  pgwire::FakeTransactions sites_;
  Random random_{1};
  std::function<void()> pending_answer_;
  const std::unique_ptr<pgwire::Server> server_ =
      pgwire::create_server({.is_authentication_enabled = false}, *this, *this);
  pgwire::TestClient client_;
};

// Returns one committing round with the operations of `rounds` at site 1, each of which goes to the
// site that `choose_site` returns for the number of operations that follow it.
std::string encode_request(std::vector<kv::Round> rounds,
                           const std::function<SiteId(int)>& choose_site) {
  std::map<SiteId, kv::Part> parts;
  for (kv::Round& round : rounds) {
    auto& operations = round.get_part(1).operations;
    auto later_count = static_cast<int>(operations.size());
    for (kv::Operation& operation : operations)
      parts[choose_site(--later_count)].operations.push_back(std::move(operation));
  }
  proto::RoundRequest request;
  request.set_round_number(1);
  request.set_commit(true);
  request.set_remaining_us(kv::transaction_timeout.count());
  for (const auto& [site, part] : parts) {
    proto::EncodedPart& encoded = *request.add_parts();
    encoded.set_site(site);
    encoded.set_lock_count(part.operations.size());
    encoded.set_part(kv::encode_part(part));
  }
  return serialize_message(request);
}

std::string read_schema() {
  constexpr std::string_view placeholder = "/*PLACEMENT*/";
  std::string schema = storage::read_file(SCHEMA_PATH);
  for (std::size_t offset = 0; (offset = schema.find(placeholder)) != std::string::npos;)
    schema.replace(offset, placeholder.size(), "WITH (site_column = 'site')");
  return schema;
}

std::string draw_booking(Random& random, bool is_stamped) {
  const auto draw_id = [&](int row_count, int skew) {
    const auto rank =
        static_cast<std::uint64_t>(std::pow(random.draw_uniform(0, 1), skew) * (row_count - 1));
    return rank * 2654435761 % row_count + 1;
  };
  const std::uint64_t booking_id = 1 + (random.draw_bits() >> 2);
  const std::string stamp = is_stamped ? fmt::format(", last_booking_id = {}", booking_id) : "";
  std::string sql =
      fmt::format("UPDATE customers SET credit = credit - {}{} WHERE site = 1 AND id = {};",
                  100 + random.draw_below(5000), stamp, draw_id(customer_count, 4));
  for (std::uint64_t leg_count = 2 + random.draw_below(3); leg_count > 0; --leg_count) {
    sql += fmt::format(
        "UPDATE slots SET available = available - 1{} WHERE site = 1 AND id = {};"
        "UPDATE wagons SET trip_count = trip_count + 1, last_booking_id = {} "
        "WHERE site = 1 AND id = {} AND last_booking_id IS DISTINCT FROM 0;",
        stamp, draw_id(slot_count, 4), booking_id, draw_id(wagon_count, 1));
  }
  return sql + fmt::format(
                   "INSERT INTO bookings (site, id, customer_site, customer_id, leg_count, price) "
                   "VALUES (1, {}, 1, 1, 3, 150)",
                   booking_id);
}

}  // namespace

BookingRounds plan_booking_rounds(SiteId site_count, int booking_count, bool is_stamped) {
  RoundRecorder recorder;
  BookingRounds rounds;
  const auto add_setup = [&](const std::string& sql) {
    rounds.setup.push_back(encode_request(recorder.record_rounds(sql), [](int) { return 1; }));
  };
  add_setup(read_schema());
  recorder.record_rounds("SELECT FROM customers");  // Loads the catalog.
  recorder.is_stubbed = true;
  const auto load_table = [&](std::string_view table, int row_count, std::string_view values) {
    for (int first = 1; first < row_count; first += load_chunk_row_count) {
      add_setup(fmt::format("INSERT INTO {} SELECT 1, n, {} FROM generate_series({}, {}) AS n",
                            table, values, first, first + load_chunk_row_count - 1));
    }
  };
  load_table("customers", customer_count, "'Customer ' || n * 7919, 1000000000000, 1000000000000");
  load_table("slots", slot_count, "'R' || n * 2003, now(), 1000000000, 1000000000");
  load_table("wagons", wagon_count, "'W' || n * 7919, 0");

  Random random(1);
  const auto choose_site = [&](int later_count) -> SiteId {
    const bool is_remote = later_count > 0 && random.draw_uniform(0, 1) < remote_share;
    return is_remote ? 2 + random.draw_below(site_count - 1) : 1;
  };
  for (int index = 0; index < booking_count; ++index) {
    rounds.bookings.push_back(
        encode_request(recorder.record_rounds(draw_booking(random, is_stamped)), choose_site));
  }
  return rounds;
}

}  // namespace interlock::benchmark

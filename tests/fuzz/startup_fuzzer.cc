// What a SQL client can send without the password: start-up packets and the SCRAM exchange.

#include <algorithm>
#include <cstdint>

#include "base/check.h"
#include "pgwire/connection.h"
#include "pgwire/scram.h"

namespace interlock {
namespace {

using namespace std::string_view_literals;

// Neither it nor Environment ever answers, so only the administrator can be looked up.
struct Transaction final : kv::Transaction {
  void run_round(kv::Round, std::function<void(Result<proto::RoundResult>)>) override {}
  void inherit_deadline(const kv::Transaction&) override {}
  void cancel() override {}
  TransactionId get_id() const override { return {}; }
};

struct Environment final : kv::TransactionService, pgwire::ServerEnvironment, pgwire::Transport {
  std::unique_ptr<kv::Transaction> begin_transaction(std::uint32_t) override {
    return std::make_unique<Transaction>();
  }
  void call_site(proto::SiteCall, std::function<void(Result<proto::TextTable>)>) override {}
  SiteId get_home_site() const override { return 1; }
  SiteSet get_connected_sites() const override { return SiteSet::from_count(1); }
  SiteId get_founding_site_count() const override { return 1; }
  ClusterVersion get_cluster_version() const override { return latest_cluster_version; }

  TimePoint get_time() const override { return now; }
  WallTime get_wall_time() const override { return {}; }
  void fill_secure_random(std::span<char> bytes) override { std::ranges::fill(bytes, 0); }
  void broadcast_cancel(pgwire::CancelKey) override {}

  void send_bytes(std::string_view bytes) override {
    constexpr std::string_view authentication_ok = "R\0\0\0\x08\0\0\0\0"sv;
    CHECK(bytes.find(authentication_ok) == std::string_view::npos);
  }
  std::size_t get_unsent_byte_count() const override { return 0; }
  void set_reading_paused(bool) override {}
  void start_tls() override {}
  void close() override { is_closed = true; }

  TimePoint now;
  bool is_closed = false;
};

// Each line of `input` arrives in a read of its own.
void check_input(std::string_view input) {
  static const std::string verifier =
      pgwire::create_scram_verifier("password", std::string(pgwire::scram_salt_size, 's'));
  Environment environment;
  const auto server =
      pgwire::create_server({.administrator_verifier = verifier}, environment, environment);
  const auto connection = server->accept_connection(environment, {.is_tls_available = true});
  while (!input.empty() && !environment.is_closed) {
    const std::string_view line = input.substr(0, input.find('\n'));
    input.remove_prefix(std::min(line.size() + 1, input.size()));
    connection->receive_bytes(line);
    server->run_timers();
  }
  environment.now += 1min;
  server->run_timers();
  CHECK(environment.is_closed);
}

}  // namespace
}  // namespace interlock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  interlock::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

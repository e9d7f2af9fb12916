// An authenticated SQL connection to a simulated node: protocol, parser, planner and executor.
//
// The input is a sequence of messages, separated by the byte 0x1e. Each is a type byte and a body;
// the fuzzer adds the length, so that mutations keep the framing. The type '!' sends a raw body.

#include <boost/endian/conversion.hpp>
#include <cstdint>

#include "base/check.h"
#include "simulation/cluster.h"

namespace interlock::simulation {
namespace {

using namespace std::string_literals;

constexpr char message_separator = 0x1e;
const std::string ready_for_query = "Z\0\0\0\5I"s;
const std::string schema =
    "CREATE TABLE t (site int, id bigint, n numeric(9,2) CHECK (n >= 0), s text, ts timestamptz, "
    "PRIMARY KEY (site, id)) WITH (site_column = 'site')";

std::string prepend_length(std::string_view body) {
  std::string bytes(4, '\0');
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(bytes.data()), body.size() + 4);
  return bytes.append(body);
}

class Session {
 public:
  Session() : cluster_(context_, scenario_), process_(*cluster_.get_site_nodes(1)[0]->process) {
    socket_->on_bytes = [this](std::string_view bytes) { response_ += bytes; };
    socket_->on_closed = [] {};
    id_ = process_.accept_connection(socket_);
    execute_request(prepend_length("\0\3\0\0user\0interlock\0database\0interlock\0\0"s));
    execute_request("Q" + prepend_length(schema + '\0'));
    execute_request("Q" + prepend_length("INSERT INTO t VALUES (1, 1, 5, 'a', now())\0"s));
  }

  void send_message(std::string_view message) {
    if (message.empty()) return;
    const std::string_view body = message.substr(1);
    process_.receive_bytes(
        id_, message[0] == '!' ? std::string(body) : message[0] + prepend_length(body));
    context_.loop.run_for(10ms);
  }

  void close_connection() {
    process_.close_connection(id_);
    context_.loop.run_for(10ms);
    CHECK(response_.find("\0CXX000\0"s) == std::string::npos);  // No internal error.
  }

 private:
  void execute_request(std::string bytes) {
    response_.clear();
    process_.receive_bytes(id_, std::move(bytes));
    CHECK(context_.loop.run_until([&] { return response_.ends_with(ready_for_query); }, 30s));
    CHECK(!response_.starts_with('E'));
  }

  Context context_{1, TraceLevel::none};
  const Scenario scenario_{
      .node_counts = {1}, .min_round_trip = 1ms, .max_round_trip = 1ms, .max_disk_latency = 1ms};
  Cluster cluster_;
  Process& process_;
  const std::shared_ptr<ClientSocket> socket_ = std::make_shared<ClientSocket>();
  Process::ConnectionId id_ = 0;
  std::string response_;
};

}  // namespace
}  // namespace interlock::simulation

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  interlock::simulation::Session session;
  for (std::string_view input(reinterpret_cast<const char*>(data), size); !input.empty();) {
    const std::string_view message =
        input.substr(0, input.find(interlock::simulation::message_separator));
    input.remove_prefix(std::min(message.size() + 1, input.size()));
    session.send_message(message);
  }
  session.close_connection();
  return 0;
}

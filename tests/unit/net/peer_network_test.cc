#include "net/peer_network.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <list>
#include <optional>
#include <utility>

#include "net/framing.h"
#include "proto/operation.pb.h"
#include "storage/io/file.h"
#include "unit/net/network_fixture.h"

namespace interlock::net {
namespace {

using testing::ElementsAre;

proto::SiteCall make_message(std::string text) {
  proto::SiteCall message;
  message.set_name(std::move(text));
  return message;
}

// The first node sends to the second through a proxy that can drop traffic silently.
class PeerNetworkTest : public NetworkFixture {
 protected:
  struct ProxiedConnection {
    ProxiedConnection(EventLoop& loop, const AcceptedSocket& socket, const Endpoint& destination)
        : inbound(loop, socket), outbound(loop, destination) {}

    RecordingStream inbound;
    RecordingStream outbound;
    bool is_cut = false;
  };

  PeerNetworkTest() {
    start_receiver();
    sender.emplace(loop, load_tls(first_node),
                   PeerNetworkOptions{cluster_id,
                                      first_node,
                                      Endpoint{loopback, 0},
                                      {{second_node, {{loopback, proxy.get_port()}}}}},
                   nullptr);
  }

  void start_receiver() {
    receiver.emplace(
        loop, load_tls(second_node),
        PeerNetworkOptions{cluster_id, second_node, Endpoint{loopback, 0}, {{first_node, {}}}},
        [this](NodeAddress source, std::string_view payload) {
          proto::SiteCall message;
          EXPECT_TRUE(message.ParseFromString(std::string(payload)));
          EXPECT_EQ(source, first_node);
          received.push_back(message.name());
        });
    destination = {loopback, receiver->get_port()};
  }

  void run_timers(TimePoint now) override {
    // One thread runs both nodes and the proxy, so while it stalls, neither node can answer. The
    // timeouts would then drop the connection with its messages, and these tests resend few.
    timer_time += std::min(now - std::exchange(last_turn_time, now), max_turn_duration);
    sender->run_timers(timer_time);
    receiver->run_timers(timer_time);
    for (auto& [inbound, outbound, is_cut] : proxied) {
      is_cut |= is_partitioned;
      if (is_cut) continue;
      outbound.stream.send_bytes(std::exchange(inbound.received, {}));
      inbound.stream.send_bytes(std::exchange(outbound.received, {}));
      if (outbound.is_closed) inbound.stream.close_after_sending();
    }
  }

  void send_text(std::string text, std::uint8_t stream_index = 0) {
    sender->send_message(second_node, stream_index, make_message(std::move(text)));
  }

  [[nodiscard]] bool send_until_received(const std::string& text) {
    return run_until([&] {
      send_text(text);
      return !received.empty() && received.back() == text;
    });
  }

  // Connects with the preamble of the first node and `tls`, and sends a message.
  void expect_rejection(const TlsContext& tls) {
    RecordingStream client(loop, destination);
    const EncodedPreamble preamble = encode_preamble({first_node, second_node});
    client.stream.get_output_buffer().append(preamble.begin(), preamble.end());
    client.stream.start_tls(tls, TlsRole::peer_dialer);
    append_frame_header(client.stream.get_output_buffer(), 0);
    ASSERT_TRUE(run_until([&] { return client.is_closed; }));
    EXPECT_THAT(received, ElementsAre());
    EXPECT_EQ(receiver->get_counters().rejected_connections, 1U);
  }

  static constexpr Duration max_turn_duration = 100ms;
  TimePoint last_turn_time = read_clock();
  TimePoint timer_time = last_turn_time;  // Each turn adds at most max_turn_duration.
  std::vector<std::string> received;
  Endpoint destination;
  bool is_partitioned = false;
  std::list<ProxiedConnection> proxied;
  Listener proxy{loop, {loopback, 0}, [this](const AcceptedSocket& socket) {
                   proxied.emplace_back(loop, socket, destination);
                 }};
  std::optional<PeerNetwork> sender;
  std::optional<PeerNetwork> receiver;
};

TEST_F(PeerNetworkTest, DeliversInOrderFromTheFirstMessage) {
  for (const char* text : {"a", "", "b"}) send_text(text);
  ASSERT_TRUE(run_until([&] { return received.size() == 3; }));
  EXPECT_THAT(received, ElementsAre("a", "", "b"));
}

TEST_F(PeerNetworkTest, KeepsAnAcknowledgedConnection) {
  ASSERT_TRUE(send_until_received("a"));
  const std::size_t connection_count = proxied.size();
  const TimePoint end_time = timer_time + 2500ms;  // The acknowledgement timeout must pass.
  ASSERT_TRUE(run_until([&] { return timer_time >= end_time; }));
  ASSERT_TRUE(send_until_received("b"));
  EXPECT_EQ(proxied.size(), connection_count);
}

TEST_F(PeerNetworkTest, DoesNotDelayOneStreamBehindAnother) {
  const std::string large_text(70 << 20, 'x');
  send_text(large_text, 1);
  send_text("vote");
  ASSERT_TRUE(run_until([&] { return received.size() == 2; }));
  EXPECT_TRUE(received[0] == "vote");
  EXPECT_TRUE(received[1] == large_text);
}

TEST_F(PeerNetworkTest, DeliversABacklogInOrder) {
  constexpr std::size_t message_count = 40;
  for (std::size_t index = 0; index < message_count; ++index) {
    auto message = make_message(std::string((4 << 20) + index, 'x'));
    sender->queue_message(second_node, 1, std::make_unique<decltype(message)>(std::move(message)));
  }
  EXPECT_GT(sender->get_backlog_byte_count(second_node, 1), std::size_t{160} << 20);
  ASSERT_TRUE(run_until([&] { return received.size() == message_count; }));
  for (std::size_t index = 0; index < message_count; ++index) {
    EXPECT_EQ(received[index].size(), (4 << 20) + index);
  }
  EXPECT_EQ(sender->get_backlog_byte_count(second_node, 1), 0U);
}

TEST_F(PeerNetworkTest, BoundsTheQueueToAnUnreachablePeer) {
  for (int count = 0; count < 200; ++count) send_text(std::string(1 << 20, 'x'));
  EXPECT_LT(sender->get_counters().sent_messages, 100U);
  EXPECT_GT(sender->get_counters().overflow_messages, 100U);
}

TEST_F(PeerNetworkTest, ReplacesAConnectionThatFellSilent) {
  ASSERT_TRUE(send_until_received("before"));
  is_partitioned = true;
  send_text("lost");
  run_for(100ms);
  is_partitioned = false;
  EXPECT_TRUE(send_until_received("after"));
  EXPECT_THAT(received, testing::Not(testing::Contains("lost")));
}

TEST_F(PeerNetworkTest, KeepsAMessageWhenAnOlderAttemptFails) {
  is_partitioned = true;
  send_text("old");
  ASSERT_TRUE(run_until([&] { return proxied.size() >= 2; }));
  send_text("new");
  proxied.pop_front();
  is_partitioned = false;
  ASSERT_TRUE(run_until([&] { return !received.empty(); }));
  EXPECT_THAT(received, ElementsAre("new"));
}

TEST_F(PeerNetworkTest, ReconnectsToARestartedPeer) {
  ASSERT_TRUE(send_until_received("before"));
  start_receiver();
  EXPECT_TRUE(send_until_received("after"));
}

TEST_F(PeerNetworkTest, RejectsTheCertificateOfAnotherNode) {
  expect_rejection(load_tls(third_node));
}

TEST_F(PeerNetworkTest, RejectsACertificateFromAnotherAuthority) {
  const std::filesystem::path other = directory / "other";
  create_certificates(other);
  // The client trusts both authorities, so that the handshake fails at the receiver.
  storage::replace_file(other / "ca.crt", storage::read_file(other / "ca.crt") +
                                              storage::read_file(directory / "ca.crt"));
  expect_rejection({other, cluster_id, first_node});
}

TEST_F(PeerNetworkTest, SendsNothingToTheWrongNode) {
  // It has the third node's certificate, and accepts connections meant for the second.
  PeerNetwork other_node(loop, load_tls(third_node),
                         {cluster_id, second_node, Endpoint{loopback, 0}, {{first_node, {}}}},
                         [](NodeAddress, std::string_view) { ADD_FAILURE(); });
  destination.port = other_node.get_port();
  send_text("secret");
  ASSERT_TRUE(run_until([&] { return !proxied.empty() && proxied.front().inbound.is_closed; }));
  EXPECT_EQ(other_node.get_counters().received_bytes, 0U);
}

TEST_F(PeerNetworkTest, AdmitsAPeerDuringAConnectionFlood) {
  std::list<RecordingStream> idle_clients;
  for (int count = 0; count < 300; ++count) idle_clients.emplace_back(loop, destination);
  ASSERT_TRUE(run_until([&] { return idle_clients.front().is_closed; }));
  EXPECT_TRUE(send_until_received("a"));
  EXPECT_TRUE(run_until([&] { return idle_clients.back().is_closed; }));
}

}  // namespace
}  // namespace interlock::net

#include <gmock/gmock.h>

#include <optional>

#include "base/error.h"
#include "unit/net/network_fixture.h"

namespace interlock::net {
namespace {

// The parameter selects TLS.
class StreamTest : public NetworkFixture, public testing::WithParamInterface<bool> {
 protected:
  StreamTest() {
    if (GetParam()) client.stream.start_tls(load_tls(first_node), TlsRole::peer_dialer);
    CHECK(run_until([&] { return server.has_value(); }));
  }

  std::optional<RecordingStream> server;
  Listener listener{loop, {"localhost", 0}, [this](const AcceptedSocket& socket) {
                      server.emplace(loop, socket);
                      if (GetParam())
                        server->stream.start_tls(load_tls(second_node), TlsRole::server);
                    }};
  RecordingStream client{loop, Endpoint{loopback, listener.get_port()}};
};

INSTANTIATE_TEST_SUITE_P(, StreamTest, testing::Bool());

TEST_P(StreamTest, HoldsBackOutputWhileTheReaderIsPaused) {
  std::string expected;
  for (int number = 0; expected.size() < (64 << 20); ++number) expected += std::to_string(number);
  client.stream.send_bytes("ready");
  ASSERT_TRUE(run_until([&] { return server->received == "ready"; }));

  client.stream.set_reading_paused(true);
  server->stream.send_bytes(expected);
  server->stream.request_drain_notification();
  run_for(200ms);
  EXPECT_GT(server->stream.get_unsent_byte_count(), 0U);
  EXPECT_LE(client.received.size(), 2 * StreamOptions().read_buffer_size);
  EXPECT_EQ(server->drain_count, 0);

  client.stream.set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return client.received.size() == expected.size(); }));
  EXPECT_TRUE(client.received == expected);
  EXPECT_TRUE(run_until([&] { return server->drain_count == 1; }));
}

TEST_P(StreamTest, DeliversItsLastBytesDespiteUnreadInput) {
  client.stream.send_bytes(std::string(8 << 20, 'x'));
  ASSERT_TRUE(run_until([&] { return !server->received.empty(); }));
  server->stream.send_bytes("last");
  server->stream.close_after_sending();
  ASSERT_TRUE(run_until([&] { return client.is_closed && server->is_closed; }));
  EXPECT_EQ(client.received, "last");
}

TEST_P(StreamTest, DeliversItsLastBytesAfterAPauseWithinTheWriteTimeout) {
  client.stream.send_bytes("ready");
  ASSERT_TRUE(run_until([&] { return server->received == "ready"; }));
  client.stream.set_reading_paused(true);
  server->stream.send_bytes(std::string(64 << 20, 'x'));
  server->stream.close_after_sending(10min);
  run_for(Stream::close_timeout + 1s);
  client.stream.set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return client.is_closed && server->is_closed; }));
  EXPECT_EQ(client.received.size(), 64U << 20);
}

TEST_P(StreamTest, ClosesEvenIfTheOtherSideNeverReads) {
  client.stream.set_reading_paused(true);
  server->stream.send_bytes(std::string(64 << 20, 'x'));
  server->stream.close_after_sending();
  EXPECT_TRUE(run_until([&] { return server->is_closed; }));
}

TEST_P(StreamTest, ReportsThatTheOtherSideWasDestroyed) {
  server.reset();
  EXPECT_TRUE(run_until([&] { return client.is_closed; }));
}

using ListenerTest = NetworkFixture;

TEST_F(ListenerTest, NamesAPortThatIsInUse) {
  const Listener listener(loop, {loopback, 0}, close_socket);
  const Endpoint endpoint{loopback, listener.get_port()};
  EXPECT_THAT([&] { Listener(loop, endpoint, close_socket); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(
                  "127.0.0.1:" + std::to_string(endpoint.port) + ": Address already in use")));
}

}  // namespace
}  // namespace interlock::net

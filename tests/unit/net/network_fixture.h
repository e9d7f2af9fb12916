#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>
#include <string>

#include "base/check.h"
#include "net/certificates.h"
#include "net/event_loop.h"
#include "net/stream.h"
#include "net/tls.h"
#include "support/temporary_directory.h"

namespace interlock::net {

inline const std::string cluster_id = "test";
inline const std::string loopback = "127.0.0.1";
inline constexpr NodeAddress first_node{1, 1};
inline constexpr NodeAddress second_node{2, 1};
inline constexpr NodeAddress third_node{3, 1};

// A stream that records its events.
struct RecordingStream : StreamHandler {
  RecordingStream(EventLoop& loop, const AcceptedSocket& socket)
      : stream(loop, socket, {}, *this) {}
  RecordingStream(EventLoop& loop, const Endpoint& endpoint)
      : stream(loop, std::vector{endpoint}, {}, *this) {}

  void receive_bytes(std::string_view bytes) override { received.append(bytes); }
  void handle_closed(std::string_view) override { is_closed = true; }
  void handle_output_drained() override { ++drain_count; }

  Stream stream;
  std::string received;
  bool is_closed = false;
  int drain_count = 0;
};

// Provides an event loop, and the certificates of a cluster of three nodes.
class NetworkFixture : public testing::Test {
 protected:
  NetworkFixture() { create_certificates(directory); }

  static void create_certificates(const std::filesystem::path& path) {
    create_authority(path, cluster_id);
    for (const NodeAddress address : {first_node, second_node, third_node}) {
      create_node_certificate(path, cluster_id, address, loopback);
    }
  }

  TlsContext load_tls(NodeAddress address) const { return {directory, cluster_id, address}; }

  // Runs the loop until `condition` is true, and returns false if that takes too long.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = read_clock() + 30s;
    loop.run([&] {
      const TimePoint now = read_clock();
      run_timers(now);
      if (condition() || now >= deadline) loop.stop();
      return now + 5ms;
    });
    return condition();
  }

  void run_for(Duration duration) {
    const TimePoint end = read_clock() + duration;
    CHECK(run_until([&] { return read_clock() >= end; }));
  }

  virtual void run_timers(TimePoint) {}

  const support::TemporaryDirectory temporary_directory;
  const std::filesystem::path directory = temporary_directory.get_path();
  EventLoop loop;
};

}  // namespace interlock::net

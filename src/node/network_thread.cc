#include "node/network_thread.h"

#include <spdlog/spdlog.h>

#include "base/serialization.h"
#include "node/threads.h"

namespace interlock::node {

std::optional<proto::PeerMessage> parse_peer_message(NodeAddress source, std::string_view payload) {
  proto::PeerMessage message;
  if (parse_message(payload, message)) return message;
  spdlog::error("dropped a malformed message of {} bytes from site {} node {}", payload.size(),
                source.site, source.node);
  return std::nullopt;
}

net::PeerCounters NetworkThread::get_counters() const {
  const std::lock_guard lock(counters_mutex_);
  return counters_;
}

void NetworkThread::start(const char* name, std::function<void(TimePoint now)> finish_turn) {
  thread_ = start_thread(name, [this, finish_turn = std::move(finish_turn)] {
    loop_.run([&] {
      const TimePoint now = net::read_clock();
      if (finish_turn) finish_turn(now);
      const TimePoint deadline = network_.run_timers(now);
      const std::lock_guard lock(counters_mutex_);
      counters_ = network_.get_counters();
      return deadline;
    });
  });
}

void NetworkThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace interlock::node

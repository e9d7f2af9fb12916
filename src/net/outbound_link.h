#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "net/address_cache.h"
#include "net/preamble.h"
#include "net/stream.h"

namespace interlock::net {

struct LinkOptions {
  Preamble preamble;
  Endpoint endpoint;
  std::string expected_identity;
  StreamOptions stream;
  bool is_paced = false;  // By a SendWindow, unless the receiver runs an earlier release.
};

// The sending side of one stream to one peer. It connects on demand and drops what it cannot
// deliver.
//
// TCP alone recovers slowly from a partition, because its retransmission timeout doubles. So the
// receiver acknowledges bytes, and the link replaces a connection whose acknowledgements stop.
// Attempts to connect overlap, so that one starts soon after the partition ends.
class OutboundLink {
 public:
  // `loop` and `tls` must outlive the link.
  OutboundLink(EventLoop& loop, const TlsContext& tls, LinkOptions options);
  ~OutboundLink();

  // Returns the size of the queued frame, or 0 if `message` was dropped.
  std::size_t send_message(const google::protobuf::MessageLite& message);
  // As send_message(), for large messages. They wait for earlier ones without being encoded, so a
  // backlog costs no copy and each turn encodes few bytes. They are dropped if the connection
  // fails.
  std::size_t queue_message(std::unique_ptr<google::protobuf::MessageLite> message);
  std::size_t get_backlog_byte_count() const {
    return backlog_byte_count_ + get_queued_byte_count();
  }
  // Totals over all of the link's connections, except the most recent segments of one that failed.
  LinkCounters read_counters();
  // Call it about every 100 ms.
  void run_timers(TimePoint now);

 private:
  class Connection;

  std::size_t get_queued_byte_count() const;
  void send_backlog();
  void start_attempt(TimePoint now);
  void adopt_connection(Connection& connection);
  void report_failure(std::string_view reason);
  void remove_connection(Connection& connection, std::string_view reason);

  EventLoop& loop_;
  const TlsContext& tls_;
  const LinkOptions options_;
  AddressCache address_cache_;
  std::optional<TimePoint> lookup_deadline_;  // Set while frames wait for a first address.
  // The attempts, oldest first, or only the established connection.
  std::list<Connection> connections_;
  bool is_established_ = false;
  bool is_failure_logged_ = false;
  // Queued since the last attempt started. Each attempt holds the frames from before its start, so
  // a frame is dropped only when an attempt that is younger than the frame fails.
  std::string waiting_frames_;
  TimePoint next_attempt_time_;
  TimePoint last_waiting_frame_time_;
  std::deque<std::unique_ptr<google::protobuf::MessageLite>> backlog_;
  std::size_t backlog_byte_count_ = 0;
  LinkCounters earlier_counters_;  // Of the connections before the established one.
  LinkCounters last_counters_;
};

}  // namespace interlock::net

#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "base/ids.h"
#include "base/time.h"
#include "proto/gateway.pb.h"

// Constants that both ends of the commit protocol share. Safety depends on none of the durations.
namespace interlock::txn {

using interlock::LogicalTime;

// A serialized proto::PartResult for each part of a round.
using EncodedResults = google::protobuf::RepeatedPtrField<std::string>;

// A set of sites: bit N stands for site N.
using SiteMask = std::uint64_t;
constexpr SiteMask get_site_bit(SiteId site) { return SiteMask{1} << site; }

// A leader issues transaction ids to gateways in aligned blocks of this size.
inline constexpr std::uint64_t id_block_size = 1024;
constexpr std::uint64_t get_block_start(TransactionId id) {
  return to_integer(id) - to_integer(id) % id_block_size;
}
// A gateway starts no transaction from an older block.
inline constexpr Duration id_block_lifetime = 10s;

// Under survival "standby", each takeover of a site starts a new range of terms, its *epoch*. So
// the terms that an isolated primary goes on using stay below those of its successor.
inline constexpr std::uint64_t terms_per_epoch = 16384;
constexpr std::uint64_t get_takeover_epoch(Term term) { return term.get_value() / terms_per_epoch; }
constexpr Term get_first_term(std::uint64_t epoch) { return epoch * terms_per_epoch; }

// The period of the timers that need no precision.
inline constexpr Duration sweep_interval = 100ms;
inline constexpr Duration heartbeat_interval = 250ms;
// A site or gateway that has been silent for this long is treated as unreachable.
inline constexpr Duration silence_timeout = 2s;
// A site is suspected once it has been silent for this long plus its round trip. That outlasts the
// gap between two sweeps' messages and TCP's retransmission of a lost packet.
inline constexpr Duration suspicion_timeout = 400ms;

// Nothing is retransmitted but decisions. Instead, the sender of a round probes the receiver once
// the reply is overdue, and aborts if no answer has shown progress for `progress_timeout`.
inline constexpr Duration probe_delay = 1s;
inline constexpr Duration probe_interval = 500ms;
inline constexpr Duration progress_timeout = 4s;

// A retry with the same keys is recognized this long after the abort, to outlast a client's own
// backoff. Only that many of its rounds are compared.
inline constexpr Duration retry_timeout = 10s;
inline constexpr std::size_t max_compared_round_count = 32;

// The longest that priority lets a transaction wait for a lock while it holds others.
inline constexpr Duration max_priority_timeout_with_locks = 2s;

// A commit logs the whole row of each update of columns, which the replica thread must compute. An
// UPDATE past one of these limits locks as FOR UPDATE does, and writes whole rows instead.
inline constexpr std::size_t max_updated_row_bytes = std::size_t{16} << 10;
// For one transaction at one site.
inline constexpr std::size_t max_updated_row_count = 1024;
inline constexpr std::size_t max_reservation_count = 1024;

// Larger messages use the bulk stream.
inline constexpr std::size_t max_control_bytes = std::size_t{64} << 10;

// The time for which a message of `byte_count` may be in transit while later ones overtake it: for
// a bulk message, the time to connect and to send at 1 MB/s.
constexpr Duration get_transfer_allowance(std::size_t byte_count) {
  return byte_count > max_control_bytes ? 2s + Duration(byte_count) : 0s;
}

// Return the size of the fields that can be large, without the cost of ByteSizeLong().
inline std::size_t estimate_size(const proto::EncodedPart& part) {
  std::size_t byte_count = part.part().size() + part.expected_results().size();
  for (const proto::ValidatedPart& earlier : part.earlier_parts()) {
    byte_count += earlier.part().size() + earlier.expected_results().size();
  }
  return byte_count;
}
inline std::size_t estimate_size(const proto::RoundRequest& request) {
  std::size_t byte_count = 0;
  for (const proto::EncodedPart& part : request.parts()) byte_count += estimate_size(part);
  return byte_count;
}
inline std::size_t estimate_size(const EncodedResults& results) {
  std::size_t byte_count = 0;
  for (const std::string& result : results) byte_count += result.size();
  return byte_count;
}

// A stale read's limit is shortened by the time in which a site's clock catches up with that of an
// acknowledged commit. The leader raises it for long round trips.
inline constexpr Duration min_staleness_margin = 250ms;
inline constexpr Duration max_round_trip_time = 1s;

}  // namespace interlock::txn

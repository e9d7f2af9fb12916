#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "base/error.h"
#include "base/ids.h"

namespace interlock::net {

inline constexpr std::uint8_t peer_protocol_version = 1;
inline constexpr std::size_t stream_count = 4;  // For each pair of nodes and each direction.

// The first bytes of a peer connection, sent in clear before the TLS handshake so that a proxy can
// route by them. The receiver checks `source` against the sender's certificate.
struct Preamble {
  NodeAddress source;
  NodeAddress destination;
  std::uint8_t stream_index = 0;
  bool operator==(const Preamble&) const = default;
};

// "ILCK", version, stream index, then source site, source node, destination site and destination
// node as 16-bit big-endian integers.
using EncodedPreamble = std::array<std::uint8_t, 14>;

EncodedPreamble encode_preamble(const Preamble& preamble);
Result<Preamble> decode_preamble(const EncodedPreamble& bytes);

}  // namespace interlock::net

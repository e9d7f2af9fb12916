#include "net/preamble.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace interlock::net {
namespace {

constexpr std::array<std::uint8_t, 4> magic = {'I', 'L', 'C', 'K'};
constexpr std::size_t version_offset = 4;
constexpr std::size_t stream_index_offset = 5;
constexpr std::size_t source_offset = 6;
constexpr std::size_t destination_offset = 10;

void store_address(std::uint8_t* bytes, NodeAddress address) {
  boost::endian::store_big_u16(bytes, static_cast<std::uint16_t>(address.site));
  boost::endian::store_big_u16(bytes + 2, static_cast<std::uint16_t>(address.node));
}

NodeAddress load_address(const std::uint8_t* bytes) {
  return {boost::endian::load_big_u16(bytes), boost::endian::load_big_u16(bytes + 2)};
}

}  // namespace

EncodedPreamble encode_preamble(const Preamble& preamble) {
  EncodedPreamble bytes{};
  std::ranges::copy(magic, bytes.begin());
  bytes[version_offset] = peer_protocol_version;
  bytes[stream_index_offset] = preamble.stream_index;
  store_address(&bytes[source_offset], preamble.source);
  store_address(&bytes[destination_offset], preamble.destination);
  return bytes;
}

Result<Preamble> decode_preamble(const EncodedPreamble& bytes) {
  if (!std::equal(magic.begin(), magic.end(), bytes.begin())) {
    return Error(error_code::protocol_violation, "the sender is not an Interlock node");
  }
  if (bytes[version_offset] != peer_protocol_version) {
    return Error(error_code::protocol_violation,
                 fmt::format("the sender uses peer protocol version {}, expected {}",
                             bytes[version_offset], peer_protocol_version));
  }
  if (bytes[stream_index_offset] >= stream_count) {
    return Error(error_code::protocol_violation,
                 fmt::format("stream_index={} is out of range", bytes[stream_index_offset]));
  }
  return Preamble{load_address(&bytes[source_offset]), load_address(&bytes[destination_offset]),
                  bytes[stream_index_offset]};
}

}  // namespace interlock::net

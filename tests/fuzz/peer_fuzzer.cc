// The decoders of a peer connection: preamble, frames, messages, parts and write batches.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/check.h"
#include "kv/operation_view.h"
#include "kv/write_batch.h"
#include "net/framing.h"
#include "net/preamble.h"
#include "proto/peer.pb.h"

namespace interlock {
namespace {

void check_preamble(std::string_view bytes) {
  net::EncodedPreamble encoded{};
  std::ranges::copy(bytes.substr(0, encoded.size()), encoded.begin());
  const Result<net::Preamble> preamble = net::decode_preamble(encoded);
  CHECK(!preamble.has_value() || net::encode_preamble(*preamble) == encoded);
}

std::optional<std::vector<std::string>> split_frames(std::string_view bytes,
                                                     std::size_t chunk_size) {
  net::FrameReader reader;
  std::vector<std::string> payloads;
  for (std::size_t offset = 0; offset < bytes.size(); offset += chunk_size) {
    if (!reader.read_frames(bytes.substr(offset, chunk_size),
                            [&](std::string_view payload) { payloads.emplace_back(payload); })) {
      return std::nullopt;
    }
  }
  return payloads;
}

void check_write_batch(std::string_view batch) {
  try {
    kv::visit_writes(batch, [&](const kv::Write& write) {
      CHECK(std::string(write.key).size() + std::string(write.value).size() < batch.size());
    });
  } catch (const Error& error) {
    CHECK(!error.message.empty());
  }
}

void check_equality(const kv::OperationView& parsed, const kv::OperationView& expected) {
  CHECK(parsed.program == expected.program && parsed.arguments == expected.arguments);
  CHECK(parsed.version_checks.size() == expected.version_checks.size());
  CHECK(parsed.reservation.has_value() == expected.reservation.has_value());
  CHECK(std::ranges::equal(parsed.locks, expected.locks, [](const auto& left, const auto& right) {
    return left.key == right.key && left.end_key == right.end_key && left.access == right.access;
  }));
}

// Any bytes are safe to parse in place, and the library's encoding gives the library's values.
void check_part(const std::string& encoding) {
  kv::PartView view;
  if (kv::parse_part(encoding, view)) {
    for (const kv::OperationView& operation : view.operations) {
      CHECK(std::string(operation.program).size() < encoding.size());
      if (operation.no_row_error) operation.no_row_error->decode_error();
    }
  }
  proto::Part part;
  if (!part.ParseFromString(encoding)) return;
  const std::string canonical = part.SerializeAsString();
  if (!kv::parse_part(canonical, view)) return;  // It has an unknown field that is a group.
  CHECK(std::ssize(view.operations) == part.operations_size());
  for (int index = 0; index < part.operations_size(); ++index)
    check_equality(view.operations[index], part.operations(index));
}

void check_input(std::string_view bytes) {
  if (bytes.empty()) return;
  check_preamble(bytes);
  const std::size_t chunk_size = 1 + static_cast<unsigned char>(bytes.back());
  const auto payloads = split_frames(bytes, bytes.size());
  CHECK(payloads == split_frames(bytes, chunk_size));
  for (const std::string& payload : payloads.value_or(std::vector{std::string(bytes)})) {
    net::decode_acknowledgement(payload);
    proto::PeerMessage().ParseFromString(payload);
    check_part(payload);
    check_write_batch(payload);
  }
}

}  // namespace
}  // namespace interlock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const google::protobuf::LogSilencer silencer;
  interlock::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

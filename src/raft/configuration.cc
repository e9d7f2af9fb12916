#include "raft/configuration.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/check.h"
#include "base/error.h"
#include "base/serialization.h"
#include "proto/raft.pb.h"

namespace interlock::raft {
namespace {

constexpr std::uint32_t format_version = 1;
constexpr std::size_t header_bytes = 2;  // A zero, and the size of the message.

}  // namespace

std::string format_nodes(NodeSet nodes) { return fmt::format("[{}]", fmt::join(nodes, ", ")); }

std::string encode_configuration(const Configuration& configuration) {
  proto::RaftConfiguration message;
  message.set_format_version(format_version);
  message.set_voters(configuration.voters.get_mask());
  message.set_learners(configuration.learners.get_mask());
  message.set_previous_voters(configuration.previous_voters.get_mask());
  message.set_removed_voters(configuration.removed_voters.get_mask());
  message.set_generation(configuration.generation);
  message.set_index(configuration.index);
  const std::string body = serialize_message(message);
  CHECK(body.size() <= UINT8_MAX);
  return std::string{'\0', static_cast<char>(body.size())} + body;
}

DecodedConfiguration decode_configuration(std::string_view bytes, NodeSet founding_voters) {
  if (!starts_with_configuration(bytes)) return {{.voters = founding_voters}, bytes};
  const std::uint8_t body_bytes = bytes.size() < header_bytes ? 0 : bytes[1];
  proto::RaftConfiguration message;
  if (bytes.size() < header_bytes + body_bytes ||
      !parse_message(bytes.substr(header_bytes, body_bytes), message)) {
    throw Error(error_code::data_corrupted, "a Raft configuration is malformed");
  }
  if (message.format_version() != format_version) {
    throw_error(error_code::data_corrupted,
                "a Raft configuration has format_version={}, but this build reads only {}",
                message.format_version(), format_version);
  }
  return {{.voters = NodeSet::from_mask(message.voters()),
           .learners = NodeSet::from_mask(message.learners()),
           .previous_voters = NodeSet::from_mask(message.previous_voters()),
           .removed_voters = NodeSet::from_mask(message.removed_voters()),
           .generation = message.generation(),
           .index = message.index()},
          bytes.substr(header_bytes + body_bytes)};
}

}  // namespace interlock::raft

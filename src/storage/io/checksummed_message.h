#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace interlock::storage {

// The version of every format in a data directory, and of snapshot chunks.
inline constexpr std::uint32_t format_version = 1;

// Throws Error unless `version` is format_version. `source` names the data in the message.
void check_format_version(std::uint32_t version, std::string_view source);

// Returns a checksum, the format version and the serialized `message`.
std::string encode_checksummed(const google::protobuf::MessageLite& message);

// Reverses encode_checksummed(). Throws Error, which names `source`.
void decode_checksummed(std::string_view encoded, std::string_view source,
                        google::protobuf::MessageLite& message);

}  // namespace interlock::storage

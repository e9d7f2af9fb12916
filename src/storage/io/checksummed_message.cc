#include "storage/io/checksummed_message.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <bit>
#include <cstring>

#include "base/serialization.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

static_assert(std::endian::native == std::endian::little, "disk formats are little-endian");

constexpr std::size_t checksum_size = sizeof(std::uint64_t);
constexpr std::size_t header_size = checksum_size + sizeof(format_version);

std::uint64_t compute_checksum(std::string_view encoded) {
  return XXH3_64bits(encoded.data() + checksum_size, encoded.size() - checksum_size);
}

}  // namespace

void check_format_version(std::uint32_t version, std::string_view source) {
  if (version == format_version) return;
  throw_error(error_code::object_not_in_prerequisite_state,
              "{} has format_version={}, but this program reads format_version={}. Run "
              "the version of Interlock that wrote it, or a later one",
              source, version, format_version);
}

std::string encode_checksummed(const google::protobuf::MessageLite& message) {
  std::string encoded(header_size, '\0');
  std::memcpy(&encoded[checksum_size], &format_version, sizeof(format_version));
  append_message(message, encoded);
  const std::uint64_t checksum = compute_checksum(encoded);
  std::memcpy(encoded.data(), &checksum, checksum_size);
  return encoded;
}

void decode_checksummed(std::string_view encoded, std::string_view source,
                        google::protobuf::MessageLite& message) {
  if (encoded.size() < header_size) {
    throw make_corruption_error(fmt::format("{} has only {} bytes", source, encoded.size()));
  }
  std::uint64_t checksum = 0;
  std::uint32_t version = 0;
  std::memcpy(&checksum, encoded.data(), checksum_size);
  std::memcpy(&version, &encoded[checksum_size], sizeof(version));
  if (checksum != compute_checksum(encoded)) {
    throw make_corruption_error(fmt::format("{} has a checksum mismatch", source));
  }
  check_format_version(version, source);
  encoded.remove_prefix(header_size);
  if (!parse_message(encoded, message)) {
    throw make_corruption_error(fmt::format("{} is malformed", source));
  }
}

}  // namespace interlock::storage

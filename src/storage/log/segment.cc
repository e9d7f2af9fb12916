#include "storage/log/segment.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <cstddef>
#include <cstring>

#include "base/serialization.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

// Frames share no disk sector, so a torn write cannot damage an earlier frame.
constexpr std::uint64_t frame_alignment = 512;

struct FrameHeader {
  std::uint64_t header_checksum;  // Of the following fields, seeded with the salt plus the offset.
  std::uint64_t body_checksum;
  std::uint32_t body_size;
  std::uint32_t format_version;
};
static_assert(sizeof(FrameHeader) == 24);

std::uint64_t get_frame_size(const FrameHeader& header) {
  return (sizeof(header) + header.body_size + frame_alignment - 1) & ~(frame_alignment - 1);
}

std::uint64_t compute_header_checksum(const FrameHeader& header, std::uint64_t seed) {
  constexpr std::size_t offset = offsetof(FrameHeader, body_checksum);
  return XXH3_64bits_withSeed(reinterpret_cast<const char*>(&header) + offset,
                              sizeof(header) - offset, seed);
}

std::optional<FrameHeader> decode_header(std::string_view bytes, std::uint64_t seed) {
  FrameHeader header{};
  if (bytes.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.header_checksum != compute_header_checksum(header, seed)) return std::nullopt;
  check_format_version(header.format_version, "the log");
  return header;
}

bool decode_body(const FrameHeader& header, std::string_view bytes, proto::LogFrame& frame) {
  return bytes.size() >= header.body_size &&
         XXH3_64bits(bytes.data(), header.body_size) == header.body_checksum &&
         parse_message(bytes.substr(0, header.body_size), frame);
}

}  // namespace

std::optional<SegmentName> SegmentName::parse_path(const std::filesystem::path& path) {
  const std::string stem = path.stem();
  SegmentName name;
  const bool is_valid = path.extension() == ".segment" && stem.size() == 29 &&
                        absl::SimpleAtoi(stem.substr(0, 12), &name.number) &&
                        absl::SimpleHexAtoi(stem.substr(13), &name.salt);
  return is_valid ? std::optional(name) : std::nullopt;
}

std::filesystem::path SegmentName::get_path(const std::filesystem::path& directory) const {
  return directory / fmt::format("{:012}-{:016x}.segment", number, salt);
}

Segment::Segment(const std::filesystem::path& directory, SegmentName name, int open_flags)
    : name_(name), file_(name.get_path(directory), open_flags) {}

std::uint64_t Segment::write_frame(std::uint64_t offset, const proto::LogFrame& frame) const {
  const std::size_t body_size = frame.ByteSizeLong();
  FrameHeader header{.body_size = static_cast<std::uint32_t>(body_size),
                     .format_version = format_version};
  std::string bytes(sizeof(header), '\0');
  bytes.reserve(get_frame_size(header) + page_bytes);
  append_measured_message(frame, body_size, bytes);
  bytes.resize(get_frame_size(header));
  header.body_checksum = XXH3_64bits(&bytes[sizeof(header)], body_size);
  header.header_checksum = compute_header_checksum(header, name_.salt + offset);
  std::memcpy(bytes.data(), &header, sizeof(header));
  const std::uint64_t end_offset = offset + bytes.size();
  // To change a part of a page that it has evicted, the kernel would first read it from the disk.
  bytes.resize(bytes.size() + -end_offset % page_bytes);
  file_.write_at(offset, bytes);
  file_.sync_data();
  return end_offset;
}

proto::LogFrame Segment::read_frame(std::uint64_t offset) const {
  const auto header =
      decode_header(file_.read_at(offset, sizeof(FrameHeader)), name_.salt + offset);
  proto::LogFrame frame;
  if (!header ||
      !decode_body(*header, file_.read_at(offset + sizeof(FrameHeader), header->body_size),
                   frame)) {
    throw make_corruption_error(fmt::format("\"{}\" has a checksum mismatch at offset={}",
                                            file_.get_path().native(), offset));
  }
  return frame;
}

std::uint64_t Segment::visit_frames(
    absl::FunctionRef<void(std::uint64_t, const proto::LogFrame&)> visitor) const {
  const std::string content = file_.read_at(0, file_.get_size());
  proto::LogFrame frame;
  std::uint64_t end_offset = 0;
  for (std::uint64_t offset = 0; offset < content.size();) {
    const std::string_view bytes = std::string_view(content).substr(offset);
    const auto header = decode_header(bytes, name_.salt + offset);
    if (header && decode_body(*header, bytes.substr(sizeof(FrameHeader)), frame)) {
      visitor(offset, frame);
      end_offset = offset += get_frame_size(*header);
    } else {
      offset += frame_alignment;
    }
  }
  return end_offset;
}

}  // namespace interlock::storage

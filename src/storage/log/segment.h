#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <filesystem>
#include <optional>

#include "proto/storage.pb.h"
#include "storage/io/file.h"

namespace interlock::storage {

inline constexpr std::size_t page_bytes = 4096;  // Of the page cache.

// Identifies one use of a segment file. The salt enters every frame's checksum, so neither frames
// from an earlier use of the file nor payload bytes can pass for a frame.
struct SegmentName {
  std::uint64_t number = 0;
  std::uint64_t salt = 0;

  // Returns nullopt if `path` does not name a segment.
  static std::optional<SegmentName> parse_path(const std::filesystem::path& path);
  std::filesystem::path get_path(const std::filesystem::path& directory) const;

  auto operator<=>(const SegmentName&) const = default;
};

// An open log segment: a sequence of frames, followed by zeros or obsolete bytes. Throws Error.
class Segment {
 public:
  Segment(const std::filesystem::path& directory, SegmentName name, int open_flags);

  const SegmentName& get_name() const { return name_; }
  const File& get_file() const { return file_; }

  // Writes and syncs `frame`. Returns the offset of the next frame.
  std::uint64_t write_frame(std::uint64_t offset, const proto::LogFrame& frame) const;
  proto::LogFrame read_frame(std::uint64_t offset) const;

  // Visits every intact frame in file order, also those that follow a damaged one. Returns the
  // offset after the last of them.
  std::uint64_t visit_frames(
      absl::FunctionRef<void(std::uint64_t offset, const proto::LogFrame& frame)> visitor) const;

 private:
  SegmentName name_;
  File file_;
};

}  // namespace interlock::storage

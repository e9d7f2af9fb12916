#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "storage/io/file.h"

namespace interlock::storage {

// The number of a log's last durable frame, outside the segments. From those alone, recovery cannot
// tell a lost end from one that was never written. Throws Error.
//
// A frame is recorded after its sync and before its acknowledgement. So the number covers every
// acknowledged frame after the process ends. After a power loss it is a lower bound, unless
// raft::LogWrite::is_only_copy is set.
class LogEndFile {
 public:
  static std::filesystem::path get_path(const std::filesystem::path& directory);
  // Returns nullopt if the file of the log in `directory` is missing or damaged.
  static std::optional<std::uint64_t> read_frame_number(const std::filesystem::path& directory);

  LogEndFile() = default;
  // Creates or replaces the file, durably.
  LogEndFile(const std::filesystem::path& directory, std::uint64_t frame_number);

  void record_frame(std::uint64_t frame_number) const;
  void sync_data() const { file_.sync_data(); }

 private:
  File file_;
};

}  // namespace interlock::storage

#include "storage/position_file.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>
#include <cstring>
#include <random>
#include <string>

#include "base/check.h"
#include "base/error.h"
#include "storage/io/checksummed_message.h"

namespace interlock::storage {
namespace {

constexpr std::string_view position_id_name = "position_id";
// One page, so that the end of the process cannot interrupt a write.
constexpr std::size_t position_file_bytes = 4096;

using RecordSize = std::uint32_t;

std::filesystem::path get_position_path(std::string_view id) {
  return fmt::format("/dev/shm/interlock-{}", id);
}

// Every user can create files in that directory, but none can replace those of another.
bool is_own_file(const std::filesystem::path& path) {
  struct stat status = {};
  return lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid();
}

}  // namespace

PositionFile::PositionFile(const std::filesystem::path& data_directory) {
  const std::filesystem::path id_path = data_directory / position_id_name;
  std::string id = exists(id_path) ? read_file(id_path) : "";
  absl::StripAsciiWhitespace(&id);
  if (absl::c_all_of(id, absl::ascii_isxdigit) && is_own_file(get_position_path(id))) {
    file_ = File(get_position_path(id), O_RDWR);
    if (file_.try_lock()) return;
  }
  std::random_device random;
  id = fmt::format("{:08x}{:08x}{:08x}{:08x}", random(), random(), random(), random());
  replace_file(id_path, id + "\n");
  file_ = File(get_position_path(id), O_RDWR | O_CREAT | O_EXCL);
  CHECK(file_.try_lock());
  file_.write_at(0, std::string(position_file_bytes, '\0'));
}

std::optional<proto::RaftPositionRecord> PositionFile::read_record() const {
  const std::string content = file_.read_at(0, position_file_bytes);
  RecordSize size = 0;
  if (content.size() < sizeof(size)) return std::nullopt;
  std::memcpy(&size, content.data(), sizeof(size));
  proto::RaftPositionRecord record;
  try {
    decode_checksummed(content.substr(sizeof(size), size), file_.get_path().native(), record);
  } catch (const Error&) {
    return std::nullopt;
  }
  return record;
}

void PositionFile::write_record(const proto::RaftPositionRecord* record) const {
  std::string content = record == nullptr ? "" : encode_checksummed(*record);
  const auto size = static_cast<RecordSize>(content.size());
  content.insert(0, reinterpret_cast<const char*>(&size), sizeof(size));
  CHECK(content.size() <= position_file_bytes);
  file_.write_at(0, content);
}

}  // namespace interlock::storage

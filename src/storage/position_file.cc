#include "storage/position_file.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>
#include <cstring>
#include <random>
#include <string>
#include <system_error>

#include "base/check.h"
#include "base/error.h"
#include "storage/io/checksummed_message.h"

namespace interlock::storage {
namespace {

constexpr std::string_view position_id_name = "position_id";
// One page, so that the end of the process cannot interrupt a write.
constexpr std::size_t position_file_bytes = 4096;

using RecordSize = std::uint32_t;

std::filesystem::path get_position_path(const NodeIdentity& identity) {
  return fmt::format("/dev/shm/interlock-{}-{}-{}",
                     absl::StrReplaceAll(identity.cluster_id, {{"/", "_"}}), identity.address.site,
                     identity.address.node);
}

// Every user can create files in that directory, but none can replace those of another.
bool is_own_file(const std::filesystem::path& path) {
  struct stat status = {};
  return lstat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid();
}

}  // namespace

PositionFile::PositionFile(const std::filesystem::path& data_directory,
                           const NodeIdentity& identity) {
  const std::filesystem::path id_path = data_directory / position_id_name;
  const std::filesystem::path path = get_position_path(identity);
  if (exists(id_path)) position_id_ = read_file(id_path);
  if (is_own_file(path)) file_ = File(path, O_RDWR);
  const bool is_locked = file_.is_open() && file_.try_lock();
  if (const auto record = is_locked ? read_record() : std::nullopt;
      record && !record->is_of_other_disk())
    return;
  // It precedes every failure, after which the node runs without a record.
  std::random_device random;
  position_id_ = fmt::format("{:08x}{:08x}{:08x}{:08x}\n", random(), random(), random(), random());
  replace_file(id_path, position_id_);
  if (is_locked) return;
  file_ = File(path, O_RDWR | O_CREAT | O_EXCL);
  if (!file_.try_lock())
    throw_error(error_code::object_in_use, "\"{}\" is in use by another process", path.native());
  file_.write_at(0, std::string(position_file_bytes, '\0'));
}

void PositionFile::erase_file(const NodeIdentity& identity) {
  std::error_code ignored;  // The node does not trust another user's file.
  std::filesystem::remove(get_position_path(identity), ignored);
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
  record.set_is_of_other_disk(record.position_id() != position_id_);
  return record;
}

void PositionFile::write_record(const proto::RaftPositionRecord* record) const {
  std::string content;
  if (record != nullptr) {
    proto::RaftPositionRecord stored = *record;
    if (!stored.is_of_other_disk()) stored.set_position_id(position_id_);
    stored.clear_is_of_other_disk();
    content = encode_checksummed(stored);
  }
  const auto size = static_cast<RecordSize>(content.size());
  content.insert(0, reinterpret_cast<const char*>(&size), sizeof(size));
  CHECK(content.size() <= position_file_bytes);
  file_.write_at(0, content);
}

}  // namespace interlock::storage

#include "storage/log/log_end_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstddef>
#include <string>

#include "proto/storage.pb.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

// Frames alternate between two sectors, so a torn write leaves the previous number.
constexpr std::size_t slot_count = 2;
constexpr std::size_t slot_bytes = 512;

std::string encode_slot(std::uint64_t frame_number) {
  proto::LogEnd end;
  end.set_next_frame_number(frame_number + 1);
  return encode_checksummed(end);
}

std::optional<std::uint64_t> read_slot(const File& file, std::size_t slot_index) {
  const std::string encoded = file.read_at(slot_index * slot_bytes, encode_slot(0).size());
  proto::LogEnd end;
  try {
    decode_checksummed(encoded, file.get_path().native(), end);
  } catch (const StorageError&) {
    return std::nullopt;
  }
  return end.next_frame_number() - 1;
}

}  // namespace

std::filesystem::path LogEndFile::get_path(const std::filesystem::path& directory) {
  return directory / "end";
}

std::optional<std::uint64_t> LogEndFile::read_frame_number(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(get_path(directory))) return std::nullopt;
  const File file(get_path(directory), O_RDONLY);
  return std::max(read_slot(file, 0), read_slot(file, 1));
}

LogEndFile::LogEndFile(const std::filesystem::path& directory, std::uint64_t frame_number) {
  std::string slot = encode_slot(frame_number);
  slot.resize(slot_bytes);
  replace_file(get_path(directory), slot + slot);
  file_ = File(get_path(directory), O_WRONLY);
}

void LogEndFile::record_frame(std::uint64_t frame_number) const {
  file_.write_at(frame_number % slot_count * slot_bytes, encode_slot(frame_number));
}

}  // namespace interlock::storage

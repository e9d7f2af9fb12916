#include "storage/log/segment_pool.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <utility>

namespace interlock::storage {
namespace {

// Enough for the segments that one checkpoint frees.
constexpr std::size_t max_spare_count = 6;
// A spare file is synced in steps of this size, so that it delays the log's syncs only briefly.
constexpr std::size_t prewrite_step_bytes = std::size_t{1} << 20;

std::uint64_t draw_random_number() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

SegmentPool::SegmentPool(std::filesystem::path directory, std::size_t max_segment_bytes)
    : directory_(std::move(directory)), max_segment_bytes_(max_segment_bytes) {
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(directory_)) {
    if (path.extension() == ".spare") spare_paths_.push_back(path);
  }
}

Segment SegmentPool::create_segment(std::uint64_t number) {
  const SegmentName name{number, draw_random_number()};
  {
    const std::lock_guard lock(mutex_);
    if (!spare_paths_.empty()) {
      std::filesystem::rename(spare_paths_.back(), name.get_path(directory_));
      spare_paths_.pop_back();
    }
  }
  Segment segment(directory_, name, O_RDWR | O_CREAT);
  sync_directory(directory_);
  return segment;
}

void SegmentPool::prepare_spare_file(std::size_t size) {
  if (get_spare_count() > 0) return;
  const File file(make_spare_path(), O_WRONLY | O_CREAT | O_EXCL);
  // The kernel sizes page cache folios by the write that creates them, and writes back whole
  // folios.
  const std::string zeros(page_bytes, '\0');
  for (std::size_t offset = 0; offset < size; offset += page_bytes) {
    file.write_at(offset, zeros);
    if ((offset + page_bytes) % prewrite_step_bytes == 0) file.sync_data();
  }
  file.sync_data();
  add_spare_file(file.get_path());
}

void SegmentPool::recycle_segment(SegmentName name) {
  const std::filesystem::path path = name.get_path(directory_);
  const std::uintmax_t size = std::filesystem::file_size(path);
  if (get_spare_count() < max_spare_count && size >= max_segment_bytes_ &&
      size <= 2 * max_segment_bytes_) {
    std::filesystem::path spare_path = make_spare_path();
    std::filesystem::rename(path, spare_path);
    sync_directory(directory_);
    add_spare_file(std::move(spare_path));
  } else {
    std::filesystem::remove(path);
    sync_directory(directory_);
  }
}

std::filesystem::path SegmentPool::make_spare_path() const {
  return directory_ / fmt::format("{:016x}.spare", draw_random_number());
}

void SegmentPool::add_spare_file(std::filesystem::path path) {
  const std::lock_guard lock(mutex_);
  spare_paths_.push_back(std::move(path));
}

std::size_t SegmentPool::get_spare_count() {
  const std::lock_guard lock(mutex_);
  return spare_paths_.size();
}

}  // namespace interlock::storage

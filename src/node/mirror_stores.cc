#include "node/mirror_stores.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

namespace interlock::node {
namespace {

namespace fs = std::filesystem;

constexpr Duration disk_check_interval = 50ms;
constexpr Duration min_retry_delay = 5s;
constexpr Duration max_retry_delay = 10min;

struct DiskSpace {
  std::uintmax_t available_bytes;
  std::uintmax_t reserved_bytes;  // For the node's own log and rows.
};

// The reserve is 1% of the disk, from 1 to 4 GiB, and at most a quarter of it. Standby mirrors
// leave half as much again, so that they yield first on a disk that several nodes share.
DiskSpace read_disk_space(const fs::path& directory, bool is_standby) {
  constexpr std::uintmax_t gibibyte = std::uintmax_t{1} << 30;
  std::error_code ignored;  // The space then counts as unlimited, and the store itself fails.
  const fs::space_info disk = fs::space(directory, ignored);
  return {disk.available,
          std::min(std::clamp(disk.capacity / 100, gibibyte, 4 * gibibyte), disk.capacity / 4) / 2 *
              (is_standby ? 3 : 2)};
}

std::uintmax_t measure_directory(const fs::path& directory) {
  std::uintmax_t byte_count = 0;
  std::error_code error;  // A compaction may remove a file meanwhile.
  for (fs::recursive_directory_iterator file(directory, error), end; file != end;
       file.increment(error)) {
    const std::uintmax_t size = file->file_size(error);
    if (!error) byte_count += size;
  }
  return byte_count;
}

}  // namespace

MirrorStores::MirrorStores(fs::path directory, storage::RunStoreOptions options,
                           storage::PostFunction post)
    : directory_(std::move(directory)),
      options_(std::move(options)),
      post_(std::move(post)),
      slots_(max_site_count + 1) {}

fs::path MirrorStores::get_path(SiteId source) const {
  return directory_ / fmt::format("site-{}", source);
}

std::shared_ptr<kv::MirrorStore> MirrorStores::open_store(SiteId source, bool may_create,
                                                          TimePoint now) try {
  Slot& slot = slots_[source];
  if (slot.is_discarded || now < slot.retry_time) return nullptr;
  if (!fs::exists(get_path(source))) {
    if (!may_create) return nullptr;
    fs::create_directories(directory_);
    // The margin keeps a mirror that barely fits from being built and discarded by turns.
    const DiskSpace disk = read_disk_space(directory_, is_standby_);
    const std::uintmax_t required_bytes = (disk.reserved_bytes + slot.required_bytes) / 4 * 5;
    if (disk.available_bytes < required_bytes) {
      if (!std::exchange(is_lack_of_space_logged_, true)) {
        spdlog::warn(
            "the disk is nearly full: the mirror of site {} waits for {} MiB of free space", source,
            required_bytes >> 20);
      }
      return nullptr;
    }
  }
  storage::RunStoreOptions options = options_;
  options.on_failure = std::bind_front(&MirrorStores::record_failure, this, source);
  slot.store = storage::open_run_store(get_path(source), options, post_);
  is_lack_of_space_logged_ = false;
  // The last user may be on any thread, and only this one may destroy the store.
  std::shared_ptr<kv::MirrorStore> shared_store(slot.store.get(), [](kv::MirrorStore*) {});
  slot.users = shared_store;
  return shared_store;
} catch (const std::exception& failure) {
  record_failure(source, failure);
  return nullptr;
}

void MirrorStores::discard_store(SiteId source) {
  slots_[source].is_discarded = true;
  slots_[source].required_bytes = 0;
}

void MirrorStores::record_failure(SiteId source, const std::exception& failure) {
  slots_[source].has_failed = true;
  if (slots_[source].is_discarded.exchange(true)) return;
  const auto* storage_error = dynamic_cast<const storage::StorageError*>(&failure);
  spdlog::warn("rebuilding the mirror of site {}: {}", source,
               storage_error != nullptr ? storage_error->cause : failure.what());
}

void MirrorStores::maintain_stores(TimePoint now) {
  for (SiteId source = 1; source < slots_.size(); ++source) {
    if (slots_[source].is_discarded && slots_[source].users.expired()) delete_store(source, now);
  }
  if (now < next_disk_check_time_) return;
  next_disk_check_time_ = now + disk_check_interval;
  const DiskSpace disk = read_disk_space(directory_, is_standby_);
  // A discarded store is about to free its space, unless a long read still uses it.
  const bool is_freeing =
      std::ranges::any_of(slots_, [](const Slot& slot) { return slot.is_discarded.load(); });
  if (disk.available_bytes < disk.reserved_bytes / (is_freeing ? 2 : 1)) discard_largest_store();
}

void MirrorStores::discard_largest_store() {
  SiteId largest = 0;
  std::uintmax_t largest_bytes = 0;
  for (SiteId source = 1; source < slots_.size(); ++source) {
    if (!slots_[source].store || slots_[source].is_discarded) continue;
    const std::uintmax_t byte_count = measure_directory(get_path(source));
    if (byte_count < largest_bytes) continue;
    largest = source;
    largest_bytes = byte_count;
  }
  if (largest == 0) return;
  spdlog::warn("the disk is nearly full: deleting the mirror of site {}, which has {} MiB", largest,
               largest_bytes >> 20);
  slots_[largest].is_discarded = true;
  slots_[largest].required_bytes = largest_bytes;
}

void MirrorStores::delete_store(SiteId source, TimePoint now) {
  Slot& slot = slots_[source];
  slot.store.reset();
  // A store that lacks any of its files fails to open, and is then deleted again.
  std::error_code ignored;
  fs::remove_all(get_path(source), ignored);
  if (slot.has_failed.exchange(false)) {
    if (now - slot.retry_time > max_retry_delay) slot.retry_delay = {};
    slot.retry_time = now + slot.retry_delay;
    slot.retry_delay = std::clamp(2 * slot.retry_delay, min_retry_delay, max_retry_delay);
  }
  slot.is_discarded = false;
}

}  // namespace interlock::node

#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/time.h"
#include "storage/runs/run_store.h"

namespace interlock::node {

// The row stores of a node's mirrors. Their rows are derived, so neither their failures nor their
// size may stop the node: such a store is deleted, and rebuilt once that can succeed. Belongs to
// the mirrors' thread.
class MirrorStores {
 public:
  MirrorStores(std::filesystem::path directory, storage::RunStoreOptions options,
               storage::PostFunction post);

  // As in mirror::MirrorEnvironment.
  std::shared_ptr<kv::MirrorStore> open_store(SiteId source, bool may_create, TimePoint now);
  void forget_required_space() {
    for (Slot& slot : slots_) slot.required_bytes = 0;
  }
  void set_standby(bool is_standby) { is_standby_ = is_standby; }
  void discard_store(SiteId source);
  bool is_store_discarded(SiteId source) const { return slots_[source].is_discarded; }

  // Keeps a reserve of the disk free, and deletes the discarded stores that have no reader left.
  void maintain_stores(TimePoint now);

 private:
  struct Slot {
    std::atomic<bool> is_discarded = false;
    std::atomic<bool> has_failed = false;
    Duration retry_delay{};  // Grows with each failure that closely follows another.
    TimePoint retry_time;
    std::uintmax_t required_bytes = 0;  // Its size when it was discarded for lack of space.
    std::weak_ptr<kv::MirrorStore> users;
    std::unique_ptr<kv::MirrorStore> store;
  };

  std::filesystem::path get_path(SiteId source) const;
  // Thread-safe.
  void record_failure(SiteId source, const std::exception& failure);
  void discard_largest_store();
  void delete_store(SiteId source, TimePoint now);

  const std::filesystem::path directory_;
  const storage::RunStoreOptions options_;
  const storage::PostFunction post_;
  std::vector<Slot> slots_;  // By SiteId.
  TimePoint next_disk_check_time_;
  bool is_standby_ = false;
  bool is_lack_of_space_logged_ = false;
};

}  // namespace interlock::node

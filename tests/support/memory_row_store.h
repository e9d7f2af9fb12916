#pragma once

#include <functional>
#include <map>
#include <string>

#include "kv/row_store.h"
#include "support/disk_queue.h"

namespace interlock::support {

using RowMap = std::map<std::string, std::string, std::less<>>;

// The durable contents of a row store. A copy of it is an old disk.
struct RowContents {
  kv::Checkpoint checkpoint;
  RowMap rows;
};

// A RowStore for one thread. As the interface allows, writes after the last checkpoint may or may
// not survive a crash.
class MemoryRowStore final : public kv::RowStore {
 public:
  // `disk` and `environment` must outlive the store.
  MemoryRowStore(RowContents& disk, const DiskEnvironment& environment)
      : disk_(disk), environment_(environment), queue_(environment), current_(disk) {}
  ~MemoryRowStore() override { detach_pins(); }

  bool read_row(std::string_view key, std::string& row) const override;
  // True for some calls, so that tests take both paths.
  bool needs_prefetch() const override { return ++prefetch_query_count_ % 3 == 0; }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override;
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override;
  const kv::WriteTracker* get_write_tracker() const override { return &write_tracker_; }

  void apply_writes(std::string batch) override;
  bool is_overloaded() const override { return false; }
  std::shared_ptr<const kv::PinnedRows> pin_rows() override;
  kv::Checkpoint get_checkpoint() const override { return current_.checkpoint; }
  void save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) override;
  std::unique_ptr<kv::SnapshotReader> create_snapshot(kv::Checkpoint checkpoint) override;
  std::unique_ptr<kv::SnapshotWriter> receive_snapshot() override;

  const RowMap& get_rows() const { return current_.rows; }
  std::size_t get_installed_snapshot_count() const { return installed_snapshot_count_; }
  bool is_idle() const { return queue_.is_empty(); }
  // Leaves `disk` as a power loss would. Only destruction may follow.
  void simulate_crash();

 private:
  class Reader;
  class Writer;
  class Pin;

  void detach_pins();

  RowContents& disk_;
  const DiskEnvironment& environment_;
  DiskQueue queue_;
  RowContents current_;
  std::vector<std::string> unsaved_batches_;  // Since the last save_checkpoint().
  std::weak_ptr<Pin> newest_pin_;
  kv::WriteTracker write_tracker_;
  std::size_t installed_snapshot_count_ = 0;
  mutable std::size_t prefetch_query_count_ = 0;
};

}  // namespace interlock::support

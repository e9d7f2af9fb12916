#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <utility>

#include "kv/mirror_store.h"
#include "support/memory_row_store.h"

namespace interlock::support {

// A MirrorStore for one thread, which keeps no more than the interface promises.
class MemoryMirrorStore final : public kv::MirrorStore {
 public:
  // `disk` and `environment` must outlive the store.
  MemoryMirrorStore(RowContents& disk, const DiskEnvironment& environment)
      : rows_(disk, environment), load_queue_(environment), random_(environment.random) {}

  bool read_row(std::string_view key, std::string& row) const override {
    return rows_.read_row(key, row);
  }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    rows_.scan_rows(range, order, visitor);
  }
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    rows_.scan_partitions(range, partition_count, visitor);
  }

  void apply_writes(std::string batch) override;
  bool is_overloaded() const override { return false; }
  std::shared_ptr<const kv::PinnedRows> pin_rows() override { return rows_.pin_rows(); }
  kv::Checkpoint get_checkpoint() const override { return rows_.get_checkpoint(); }
  void save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) override;
  void set_loading(bool is_loading) override;
  void load_rows(std::string batch, std::function<void()> on_loaded) override;

  // As in MemoryRowStore.
  const RowMap& get_rows() const { return rows_.get_rows(); }
  bool is_idle() const { return rows_.is_idle() && load_queue_.is_empty(); }
  void simulate_crash() { rows_.simulate_crash(); }

 private:
  // Adds the rows of the first `page_count` pending pages, and leaves those empty.
  void add_pages(std::size_t page_count);

  MemoryRowStore rows_;
  DiskQueue load_queue_;
  Random& random_;
  std::deque<std::string> pending_pages_;
  bool is_loading_ = false;
  std::set<std::string, std::less<>> erased_keys_;
};

}  // namespace interlock::support

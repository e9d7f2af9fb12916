#pragma once

#include <memory>
#include <utility>

#include "kv/mirror_store.h"
#include "storage/io/post_function.h"

namespace interlock::storage {

// A mirror in a site's own kind of store, for comparison: see journal/mirror_layouts.md. A page is
// a write like any other, which is right because RowCopier repeats the concurrent writes.
class RocksdbMirrorStore final : public kv::MirrorStore {
 public:
  RocksdbMirrorStore(std::unique_ptr<kv::RowStore> rows, PostFunction post)
      : rows_(std::move(rows)), scope_(std::move(post)) {}

  bool read_row(std::string_view key, std::string& row) const override {
    return rows_->read_row(key, row);
  }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    rows_->scan_rows(range, order, visitor);
  }
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    rows_->scan_partitions(range, partition_count, visitor);
  }
  void apply_writes(std::string batch) override { rows_->apply_writes(std::move(batch)); }
  bool is_overloaded() const override { return rows_->is_overloaded(); }
  std::shared_ptr<const kv::PinnedRows> pin_rows() override { return rows_->pin_rows(); }
  kv::Checkpoint get_checkpoint() const override { return rows_->get_checkpoint(); }
  void save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) override {
    rows_->save_checkpoint(std::move(checkpoint), std::move(on_durable));
  }
  void set_loading(bool /*is_loading*/) override {}
  void load_rows(std::string batch, std::function<void()> on_loaded) override {
    rows_->apply_writes(std::move(batch));
    scope_.create_post_function()(std::move(on_loaded));
  }

 private:
  const std::unique_ptr<kv::RowStore> rows_;
  const CallbackScope scope_;
};

}  // namespace interlock::storage

#include "storage/rows/pinned_layers.h"

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

#include "storage/rows/parallel_scan.h"

namespace interlock::storage {
namespace {

// The unflushed writes of a stack at one instant, above a snapshot of its database. Most pins are
// never scanned, so the first scan does the sorting.
class PinnedLayers final : public kv::PinnedRows {
 public:
  PinnedLayers(LayerStack& stack, std::size_t scan_thread_count)
      : stack_(stack), scan_thread_count_(scan_thread_count) {
    std::shared_ptr<const Version> version;
    do {  // A reader starts another buffer if its cached rows fill the active one.
      position_ = stack.get_write_position();
      version = stack.get_version();
    } while (version->layers.front() != position_.buffer);
    // In the order of Version::collect_runs(), so that a concurrent flush hides no write.
    for (const std::shared_ptr<Layer>& layer : version->layers) {
      PinnedWrites writes = layer->pin_writes();
      if (layer == position_.buffer || !writes.unsorted_batch.empty() || !writes.runs.empty()) {
        layers_.emplace_back(layer, std::move(writes));
      }
    }
    database_ = version->database;
    snapshot_ = database_->get_snapshot();
  }

  bool read_row(std::string_view key, std::string& row) const override {
    Lookup lookup(key);
    if (stack_.find_earlier_row(lookup, position_)) {
      const bool is_present = stack_.read_row(key, row);  // This caches the row.
      if (!stack_.has_write_after(key, position_)) return is_present;
    }
    const std::optional<std::string_view> found_row = finish_lookup(lookup, row);
    if (found_row && found_row->data() != row.data()) row = *found_row;
    return found_row.has_value();
  }

  // Only the stack has a row cache, and most rows are still the same there.
  void read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) const override {
    std::string stored_row;
    const auto visit_pinned_row = [&](std::string_view key) {
      Lookup lookup(key);
      stack_.find_earlier_row(lookup, position_);
      return visitor(key, finish_lookup(lookup, stored_row));
    };
    if (stack_.get_write_position().buffer != position_.buffer) {
      std::ranges::find_if_not(keys, visit_pinned_row);
      return;
    }
    stack_.read_rows(keys, [&](std::string_view key, std::optional<std::string_view> row) {
      return stack_.has_write_after(key, position_) ? visit_pinned_row(key) : visitor(key, row);
    });
  }

  bool has_slow_reads() const override { return stack_.has_slow_reads(); }

  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    const bool is_ascending = order == kv::ScanOrder::ascending;
    std::size_t tombstone_count = 0;
    database_->scan_rows(
        get_runs(),
        {is_ascending ? stack_.skip_empty_range(range.begin, position_) : range.begin, range.end},
        order, visitor, snapshot_.get(), is_ascending ? &tombstone_count : nullptr);
    // Only a scan of the current rows can prove a range empty for later pins.
    if (tombstone_count >= EmptyRangeCache::min_tombstone_count) {
      stack_.scan_rows(range, order, [](std::string_view, std::string_view) { return false; });
    }
  }

  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    scan_in_parallel(*this, std::bind_front(&Database::split_range, database_), range,
                     {partition_count, scan_thread_count_}, visitor);
  }

  void visit_memory_blocks(
      absl::FunctionRef<void(const void*, std::size_t)> visitor) const override {
    for (const auto& [layer, writes] : layers_) {
      visitor(layer.get(), layer->get_capacity());
      for (const auto& run : writes.runs)
        visitor(run.get(), run->writes.size() * sizeof(kv::Write));
    }
  }

 private:
  const RunList& get_runs() const {
    std::call_once(sort_flag_, [this] {
      for (const auto& [layer, writes] : layers_) {
        if (!writes.unsorted_batch.empty()) runs_.push_back(sort_batch(writes.unsorted_batch));
        runs_.insert(runs_.end(), writes.runs.begin(), writes.runs.end());
      }
      // Leaves the next pins less to sort, and fewer runs.
      stack_.get_version_for_scan()->collect_runs();
    });
    return runs_;
  }

  // Searches below position_.buffer, where no layer changes. The result may point into
  // `stored_row`.
  std::optional<std::string_view> finish_lookup(Lookup& lookup, std::string& stored_row) const {
    for (const auto& [layer, writes] : layers_) {
      if (!lookup.is_resolved && layer != position_.buffer) layer->find_rows({&lookup, 1});
    }
    const std::string_view key = lookup.key.key;
    if (lookup.is_resolved) return lookup.row;
    const ReadLoadMeter::Scope read(stack_.get_read_load());
    if (database_->read_row(key, stored_row, snapshot_.get())) lookup.row = stored_row;
    return lookup.row;
  }

  LayerStack& stack_;
  const std::size_t scan_thread_count_;
  WritePosition position_;
  std::vector<std::pair<std::shared_ptr<Layer>, PinnedWrites>> layers_;  // Newest first.
  std::shared_ptr<Database> database_;
  std::shared_ptr<const DatabaseSnapshot> snapshot_;

  mutable std::once_flag sort_flag_;
  mutable RunList runs_;
};

}  // namespace

std::shared_ptr<const kv::PinnedRows> pin_layer_stack(LayerStack& stack,
                                                      std::size_t scan_thread_count) {
  return std::make_shared<PinnedLayers>(stack, scan_thread_count);
}

}  // namespace interlock::storage

#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <string>

#include "storage/rows/layer.h"

namespace interlock::storage {

// One write batch that is large or erases ranges. Construction takes constant time: the batch is
// parsed and sorted on first use, normally by the flush thread.
class BatchLayer final : public Layer {
 public:
  explicit BatchLayer(std::shared_ptr<const std::string> batch)
      : owner_(std::move(batch)), batch_(*owner_) {}

  void find_rows(std::span<Lookup> lookups) override;
  void collect_runs(RunList& runs) override;
  PinnedWrites pin_writes() override;
  void merge_runs() override {}
  void begin_flush(RunList& runs) override { collect_runs(runs); }
  void finish_flush() override { is_flushed_ = true; }
  std::size_t get_unflushed_bytes() const override { return is_flushed_ ? 0 : batch_.size(); }
  std::size_t get_capacity() const override { return batch_.size(); }
  bool is_cache() const override { return false; }

 private:
  const std::shared_ptr<const SortedRun>& get_run();

  const std::shared_ptr<const std::string> owner_;
  const std::string_view batch_;
  std::once_flag sort_flag_;
  std::shared_ptr<const SortedRun> run_;
  std::atomic<bool> is_sorted_ = false;
  std::atomic<bool> is_flushed_ = false;
};

}  // namespace interlock::storage

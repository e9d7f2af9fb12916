#include "storage/rows/batch_layer.h"

#include <algorithm>

namespace interlock::storage {

void BatchLayer::find_rows(std::span<Lookup> lookups) {
  for (Lookup& lookup : lookups) {
    if (lookup.is_resolved) continue;
    const SortedRun& run = *get_run();
    const std::string_view key = lookup.key.key;
    const auto write = std::ranges::lower_bound(run.writes, key, std::less(), &kv::Write::key);
    const bool is_written = write != run.writes.end() && write->key == key;
    lookup.is_resolved = is_written || run.is_in_erased_range(key);
    if (is_written && write->kind == kv::WriteKind::put) lookup.row = write->value;
  }
}

void BatchLayer::collect_runs(RunList& runs) {
  if (!is_flushed_) runs.push_back(get_run());
}

PinnedWrites BatchLayer::pin_writes() {
  if (is_flushed_) return {};
  return is_sorted_ ? PinnedWrites{.runs = {run_}} : PinnedWrites{.unsorted_batch = batch_};
}

const std::shared_ptr<const SortedRun>& BatchLayer::get_run() {
  std::call_once(sort_flag_, [this] {
    run_ = sort_batch(batch_);
    is_sorted_ = true;
  });
  return run_;
}

}  // namespace interlock::storage

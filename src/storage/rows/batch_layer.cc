#include "storage/rows/batch_layer.h"

#include <algorithm>

namespace interlock::storage {

LookupResult BatchLayer::find_row(const HashedKey& key, std::string& row) {
  const SortedRun& run = *get_run();
  const auto write = std::ranges::lower_bound(run.writes, key.key, std::less(), &kv::Write::key);
  if (write == run.writes.end() || write->key != key.key) {
    return run.is_in_erased_range(key.key) ? LookupResult::absent : LookupResult::unknown;
  }
  if (write->kind == kv::WriteKind::erase) return LookupResult::absent;
  row.assign(write->value);
  return LookupResult::present;
}

void BatchLayer::collect_runs(RunList& runs) {
  if (!is_flushed_) runs.push_back(get_run());
}

const std::shared_ptr<const SortedRun>& BatchLayer::get_run() {
  std::call_once(sort_flag_, [this] { run_ = sort_batch(batch_); });
  return run_;
}

}  // namespace interlock::storage

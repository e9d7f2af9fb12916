#include "txn/row_prefetcher.h"

#include <utility>

namespace interlock::txn {
namespace {

// A job reads its keys one by one, so smaller jobs keep more disk reads in flight.
constexpr std::size_t target_job_key_count = 48;
// A round with more locks runs on a worker thread anyway.
constexpr std::size_t max_step_count = 256;

}  // namespace

RowPrefetcher::RowPrefetcher(LeaderContext& context, const kv::RowReader& store,
                             std::function<void(TransactionId)> on_prefetched)
    : context_(context), store_(store), on_prefetched_(std::move(on_prefetched)) {}

bool RowPrefetcher::add_round(const Branch& branch) {
  if (branch.round->steps.size() > max_step_count) return false;
  const std::size_t earlier_key_count = keys_.size();
  for (const LockStep& step : branch.round->steps) {
    const lock::LockRequest& request = step.request;
    if (!request.is_logged && request.end_key.empty() && store_.needs_prefetch(request.key)) {
      keys_.emplace_back(request.key);
    }
  }
  if (keys_.size() == earlier_key_count) return false;
  ids_.push_back(branch.id);
  if (keys_.size() >= target_job_key_count) start_job();
  return true;
}

void RowPrefetcher::start_job() {
  if (ids_.empty()) return;
  context_.run_in_background(
      WorkKind::prefetch,
      [&store = store_, keys = std::exchange(keys_, {})] {
        std::string row;
        for (const std::string& key : keys) store.read_row(key, row);
      },
      [this, ids = std::exchange(ids_, {})] {
        for (const TransactionId id : ids) on_prefetched_(id);
      });
}

}  // namespace interlock::txn

#include "txn/participant/row_prefetcher.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "kv/varint.h"

namespace interlock::txn {
namespace {

// A job reads its rows from disk one by one, so smaller jobs keep more reads in flight.
constexpr std::size_t max_job_round_count = 16;
// A larger part runs on a worker thread anyway.
constexpr std::size_t max_part_key_count = 128;

}  // namespace

// Its keys are contiguous, because each thread finds them outside its processor's cache.
struct RowPrefetcher::Job {
  void load_rows(const kv::RowReader& store) const {
    std::vector<std::string_view> views;
    for (std::string_view input = keys; !input.empty();) views.push_back(kv::consume_field(input));
    store.read_rows(views, [](std::string_view, std::optional<std::string_view>) { return true; });
  }

  std::vector<TransactionId> ids;
  std::string keys;
};

RowPrefetcher::RowPrefetcher(LeaderContext& context, const kv::RowReader& store,
                             Callback on_prefetched)
    : context_(context), store_(store), on_prefetched_(std::move(on_prefetched)) {}

bool RowPrefetcher::add_part(TransactionId id, const kv::PartView& part) {
  if (part.operations.empty() || part.operations.size() > max_part_key_count ||
      !store_.needs_prefetch())
    return false;
  if (!queued_job_) queued_job_ = std::make_shared<Job>();
  queued_job_->ids.push_back(id);
  for (const kv::OperationView& operation : part.operations) {
    if (operation.is_bulk) continue;
    if (operation.reservation) kv::append_field(queued_job_->keys, operation.reservation->key);
    for (const kv::LockView& lock : operation.locks) {
      if (lock.end_key.empty()) kv::append_field(queued_job_->keys, lock.key);
    }
  }
  if (queued_job_->ids.size() == max_job_round_count) start_job();
  return true;
}

void RowPrefetcher::start_job() {
  const std::shared_ptr<Job> job = std::move(queued_job_);
  if (!job) return;
  context_.run_in_background(
      WorkKind::prefetch, [job, &store = store_] { job->load_rows(store); },
      [this, job] {
        job->load_rows(store_);  // Into this processor's cache, with the misses overlapped.
        for (const TransactionId id : job->ids) on_prefetched_(id);
      });
}

}  // namespace interlock::txn

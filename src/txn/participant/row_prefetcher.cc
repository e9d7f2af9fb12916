#include "txn/participant/row_prefetcher.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "kv/operation_view.h"
#include "kv/varint.h"

namespace interlock::txn {
namespace {

// A job reads its rows one by one. So while reads wait for the disk, each part has its own.
constexpr std::size_t max_job_part_count = 16;
// A part with more operations or bytes runs on a worker thread anyway.
constexpr std::size_t max_prefetched_operation_count = 128;
constexpr std::size_t max_future_job_bytes = std::size_t{16} << 10;

void append_point_keys(const kv::PartView& part, std::vector<std::string_view>& keys) {
  if (part.operations.size() > max_prefetched_operation_count) return;
  for (const kv::OperationView& operation : part.operations) {
    if (operation.is_bulk) continue;
    if (operation.reservation) keys.push_back(operation.reservation->key);
    for (const kv::LockView& lock : operation.locks) {
      if (lock.end_key.empty()) keys.push_back(lock.key);
    }
  }
}

void load_rows(const kv::RowReader& store, std::span<const std::string_view> keys) {
  store.read_rows(keys, [](std::string_view, std::optional<std::string_view>) { return true; });
}

}  // namespace

RowPrefetcher::RowPrefetcher(LeaderContext& context, const BranchMap& branches,
                             lock::LockTable& lock_table, const kv::RowReader& store,
                             std::function<void(TransactionId)> on_prefetched)
    : context_(context),
      branches_(branches),
      lock_table_(lock_table),
      store_(store),
      on_prefetched_(std::move(on_prefetched)) {}

void RowPrefetcher::add_future_part(std::string_view encoded_part, TimePoint start_time) {
  if (encoded_part.size() > max_future_job_bytes) return;
  future_parts_deadline_ =
      std::min(future_parts_deadline_, context_.now + (start_time - context_.now) / 2);
  kv::append_field(future_parts_, encoded_part);
  if (future_parts_.size() >= max_future_job_bytes || store_.has_slow_reads()) load_future_parts();
}

void RowPrefetcher::load_future_parts() {
  future_parts_deadline_ = TimePoint::max();
  const auto load_parts = [parts = future_parts_, &store = store_] {
    std::vector<std::string_view> keys;
    kv::PartView part;
    for (std::string_view input = parts; !input.empty();) {
      if (kv::parse_part(kv::consume_field(input), part)) append_point_keys(part, keys);
    }
    load_rows(store, keys);
  };
  context_.run_in_background(WorkKind::prefetch, load_parts, nullptr);
  future_parts_.clear();
}

void RowPrefetcher::run_pending_work() {
  if (context_.now >= future_parts_deadline_) load_future_parts();
  running_parts_.swap(queued_parts_);
  for (std::span<QueuedPart> parts = running_parts_; !parts.empty();) {
    const std::size_t count =
        store_.has_slow_reads() ? 1 : std::min(parts.size(), max_job_part_count);
    prefetch_parts(parts.first(count));
    parts = parts.subspan(count);
  }
  running_parts_.clear();
}

void RowPrefetcher::prefetch_parts(std::span<QueuedPart> parts) {
  keys_.clear();
  for (QueuedPart& part : parts) {
    const Branch* branch = find_branch(branches_, part.id);
    const std::size_t first_index = keys_.size();
    if (branch != nullptr) append_point_keys(*branch->round->part, keys_);
    part.key_count = keys_.size() - first_index;
  }
  for (const std::string_view key : keys_) lock_table_.prefetch_key(key);
  absl::FixedArray<bool> is_cached(keys_.size());
  store_.prefetch_rows(keys_, {is_cached.data(), is_cached.size()});

  const bool needs_job = std::ranges::count(is_cached, false) != 0 && store_.needs_prefetch();
  std::string missing_keys;
  std::vector<TransactionId> waiting_ids;
  for (std::size_t index = 0; QueuedPart & part : parts) {
    const std::size_t previous_size = missing_keys.size();
    for (const std::size_t end = index + part.key_count; index < end; ++index) {
      if (needs_job && !part.is_loaded && !is_cached[index])
        kv::append_field(missing_keys, keys_[index]);
    }
    part.is_loaded = missing_keys.size() == previous_size;
    if (!part.is_loaded) waiting_ids.push_back(part.id);
  }
  if (!waiting_ids.empty()) {
    context_.run_in_background(
        WorkKind::prefetch,
        [encoded_keys = std::move(missing_keys), &store = store_] {
          std::vector<std::string_view> keys;
          for (std::string_view input = encoded_keys; !input.empty();)
            keys.push_back(kv::consume_field(input));
          load_rows(store, keys);
        },
        [this, ids = std::move(waiting_ids)] {
          for (const TransactionId id : ids) queued_parts_.push_back({id, true});
        });
  }
  // A part can end other branches, and so free `keys_`.
  for (const QueuedPart& part : parts) {
    if (part.is_loaded) on_prefetched_(part.id);
  }
}

}  // namespace interlock::txn

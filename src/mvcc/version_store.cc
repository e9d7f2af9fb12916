#include "mvcc/version_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"

namespace interlock::mvcc {
namespace {

// Decoding this much takes about a millisecond.
constexpr std::size_t max_live_conflict_bytes = std::size_t{512} << 10;
// Larger writes are shared with the row store instead of copied.
constexpr std::size_t large_batch_bytes = std::size_t{1} << 20;

}  // namespace

void VersionStore::add_prepare(TransactionId id, LogicalTime vote, kv::SealedWrites sealed) {
  const std::shared_ptr<const WriteSet>& writes = prepares_[id] =
      std::make_shared<WriteSet>(id, vote, std::move(sealed), entry_count_ + 1);
  PrepareBatch& prepared = prepare_batches_[entry_count_ + 1];
  prepared.batch->add_shared(writes, 0);
  ++prepared.undecided_count;
}

std::shared_ptr<const WriteSet> VersionStore::take_prepare(TransactionId id) {
  auto prepare = prepares_.extract(id);
  CHECK(!prepare.empty());
  prepare.mapped()->decision_entry.store(entry_count_ + 1, std::memory_order_relaxed);
  const auto prepared = prepare_batches_.find(prepare.mapped()->prepare_entry);
  if (--prepared->second.undecided_count == 0) prepare_batches_.erase(prepared);
  return std::move(prepare.mapped());
}

void VersionStore::abort_prepared(TransactionId id) { take_prepare(id); }

void VersionStore::commit_prepared(TransactionId id, LogicalTime timestamp,
                                   std::string_view counter_writes) {
  std::shared_ptr<const WriteSet> writes = take_prepare(id);
  entry_writes_ += counter_writes;
  const kv::SealedWrites& sealed = writes->sealed;
  if (sealed.writes.size() >= large_batch_bytes)
    return add_large_commit(std::move(writes), timestamp);
  add_small_commit({id, writes->vote, timestamp, sealed.writes,
                    counter_writes.empty() ? std::string_view() : sealed.locks});
}

void VersionStore::commit_writes(TransactionId id, LogicalTime timestamp, std::string writes) {
  if (writes.size() < large_batch_bytes)
    return add_small_commit({id, timestamp, timestamp, writes});
  add_large_commit(std::make_shared<WriteSet>(id, timestamp, kv::SealedWrites{std::move(writes)}),
                   timestamp);
}

void VersionStore::add_small_commit(const Version& version) {
  entry_writes_ += version.writes;
  entry_commits_->add_copy(version);
}

void VersionStore::add_large_commit(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp) {
  if (!entry_writes_.empty()) rows_.apply_writes(std::exchange(entry_writes_, {}));
  rows_.apply_shared_writes({writes, &writes->sealed.writes});
  entry_commits_->add_shared(std::move(writes), timestamp);
}

void VersionStore::finish_entry(LogicalTime closed_timestamp,
                                std::span<const std::uint64_t> held_timestamps, TimePoint now) {
  ++entry_count_;
  closed_timestamp_ = std::max(closed_timestamp_, closed_timestamp);
  if (!entry_writes_.empty()) rows_.apply_writes(std::exchange(entry_writes_, {}));
  if (!entry_commits_->get_versions().empty()) {
    entry_commits_->seal();
    add_batch(std::exchange(entry_commits_, std::make_shared<VersionBatch>()));
  }
  if (!has_started_) return;
  if (epochs_.empty() || now - epochs_.back().start_time >= options_.base_interval ||
      epochs_.back().byte_count >= large_batch_bytes) {
    start_epoch(now);
  }
  update_holds(held_timestamps, now);
  while (epochs_.size() > 1 && (now - epochs_[1].start_time >= options_.retention ||
                                recent_bytes_ > options_.max_recent_bytes)) {
    drop_oldest_epoch();
  }
}

void VersionStore::add_batch(const std::shared_ptr<const VersionBatch>& batch) {
  max_timestamp_ = std::max(max_timestamp_, batch->get_max_timestamp());
  if (epochs_.empty()) return;
  Epoch& epoch = epochs_.back();
  epoch.batches.push_back(batch);
  epoch.min_vote = std::min(epoch.min_vote, batch->get_min_vote());
  epoch.byte_count += batch->get_byte_count();
  recent_bytes_ += batch->get_byte_count();
  for (auto hold = holds_.lower_bound(batch->get_min_vote()); hold != holds_.end(); ++hold) {
    hold->second.batches.push_back(batch);
  }
}

void VersionStore::start_epoch(TimePoint now) {
  epochs_.push_back({{rows_.pin_rows()}, max_timestamp_, UINT64_MAX, 0, now});
}

void VersionStore::drop_oldest_epoch() {
  recent_bytes_ -= epochs_.front().byte_count;
  discard(std::move(epochs_.front()));
  epochs_.pop_front();
}

void VersionStore::discard(History history) {
  garbage_.push_back(std::move(history.base));
  for (auto& batch : history.batches) {
    if (batch->get_byte_count() >= large_batch_bytes) garbage_.push_back(std::move(batch));
  }
}

std::vector<std::shared_ptr<const void>> VersionStore::take_garbage() {
  return std::exchange(garbage_, {});
}

void VersionStore::discard_history(LogicalTime timestamp) {
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  while (!epochs_.empty()) drop_oldest_epoch();
  for (auto& [held_timestamp, hold] : std::exchange(holds_, {})) discard(std::move(hold));
}

void VersionStore::reset(LogicalTime timestamp) {
  prepares_.clear();
  prepare_batches_.clear();
  closed_timestamp_ = max_timestamp_ = 0;
  discard_history(timestamp);
}

void VersionStore::start_history(TimePoint now) {
  has_started_ = true;
  ++entry_count_;  // Seals the batch of the prepares that were restored.
  if (epochs_.empty()) start_epoch(now);
}

void VersionStore::update_holds(std::span<const std::uint64_t> timestamps, TimePoint now) {
  for (const LogicalTime timestamp : timestamps) {
    if (!holds_.contains(timestamp)) {
      if (timestamp < get_oldest_timestamp()) continue;
      holds_[timestamp] = {find_history(timestamp, timestamp)};
    }
    holds_[timestamp].expiry = now + options_.hold_duration;
  }
  // Holds are named about once a second, and an epoch has just started about ten times as often.
  if (timestamps.empty() && epochs_.back().start_time != now) return;

  absl::flat_hash_set<const void*> counted_blocks;
  std::size_t byte_count = 0;
  const auto count_block = [&](const void* block, std::size_t block_bytes) {
    if (counted_blocks.insert(block).second) byte_count += block_bytes;
  };
  std::vector<LogicalTime> ended_timestamps;
  for (const auto& [timestamp, hold] : holds_ | std::views::reverse) {
    if (!timestamps.empty() && hold.expiry > now) {
      if (counted_blocks.insert(hold.base.get()).second)
        hold.base->visit_memory_blocks(count_block);
      for (const auto& batch : hold.batches) count_block(batch.get(), batch->get_byte_count());
    }
    if (hold.expiry <= now || byte_count > options_.max_held_bytes) {
      ended_timestamps.push_back(timestamp);
    }
  }
  for (const LogicalTime timestamp : ended_timestamps) {
    discard(std::move(holds_.extract(timestamp).mapped()));
  }
}

LogicalTime VersionStore::get_resolved_timestamp() const {
  LogicalTime resolved = closed_timestamp_;
  for (const auto& [id, writes] : prepares_) {
    if (writes->vote <= resolved) resolved = std::max<LogicalTime>(writes->vote, 1) - 1;
  }
  return resolved;
}

VersionStore::History VersionStore::find_history(LogicalTime timestamp,
                                                 LogicalTime max_vote) const {
  auto epoch = std::ranges::upper_bound(epochs_, timestamp, {}, &Epoch::max_timestamp) - 1;
  History history{epoch->base};
  for (; epoch != epochs_.end(); ++epoch) {
    if (epoch->min_vote > max_vote) continue;
    for (const auto& batch : epoch->batches) {
      if (batch->get_min_vote() <= max_vote) history.batches.push_back(batch);
    }
  }
  return history;
}

BatchList VersionStore::list_prepares(const ReadPoint& point) const {
  BatchList batches;
  batches.reserve(prepare_batches_.size());
  for (const auto& [entry, prepared] : prepare_batches_) {
    if (prepared.batch->get_min_vote() <= std::max(point.timestamp, point.observed_clock)) {
      batches.push_back(prepared.batch);
    }
  }
  return batches;
}

std::unique_ptr<Snapshot> VersionStore::create_snapshot(
    const ReadPoint& point, const kv::OperationExecutor& executor) const {
  History history;
  if (!epochs_.empty() && point.timestamp >= get_oldest_timestamp()) {
    history = find_history(point.timestamp, std::max(point.timestamp, point.observed_clock));
  } else {
    const auto hold = holds_.find(point.timestamp);
    if (hold == holds_.end() || point.observed_clock > point.timestamp) return nullptr;
    history = hold->second;
  }
  const kv::RowReader* base = history.base.get();
  return std::make_unique<Snapshot>(
      point,
      Snapshot::Sources{std::move(history.base), base, std::move(history.batches),
                        list_prepares(point), entry_count_},
      executor);
}

std::unique_ptr<Snapshot> VersionStore::create_live_snapshot(
    const ReadPoint& point, const kv::OperationExecutor& executor) const {
  if (epochs_.empty() || point.timestamp < get_oldest_timestamp()) return nullptr;
  Snapshot::Sources sources{
      .base = &rows_, .prepares = list_prepares(point), .entry_count = entry_count_};
  std::size_t byte_count = 0;
  for (const auto& batch : sources.prepares) byte_count += batch->get_byte_count();
  for (const Epoch& epoch : epochs_ | std::views::reverse) {
    for (const auto& batch : epoch.batches) {
      if (batch->get_max_timestamp() <= point.timestamp) continue;
      sources.commits.push_back(batch);
      byte_count += batch->get_byte_count();
    }
    if (byte_count > max_live_conflict_bytes) return nullptr;
    if (epoch.max_timestamp <= point.timestamp) break;
  }
  return std::make_unique<Snapshot>(point, std::move(sources), executor);
}

}  // namespace interlock::mvcc

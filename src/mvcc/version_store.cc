#include "mvcc/version_store.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/check.h"
#include "base/prefetch.h"

namespace interlock::mvcc {
namespace {

// An epoch without commits ends only so that its base releases the store's older memory and files.
constexpr int idle_interval_factor = 10;
// The row store treats a much larger batch as a bulk load, and does not cache its rows.
constexpr std::size_t max_merged_bytes = std::size_t{128} << 10;
// Larger writes are shared with the row store instead of copied.
constexpr std::size_t large_batch_bytes = std::size_t{1} << 20;

}  // namespace

void VersionStore::add_prepare(TransactionId id, LogicalTime vote, kv::SealedWrites sealed) {
  std::shared_ptr<const WriteSet>& writes = prepares_[id];
  CHECK(writes == nullptr);
  writes = std::make_shared<WriteSet>(id, vote, std::move(sealed), entry_count_ + 1);
  entry_prepares_.add_shared(writes, 0);
  ++prepare_batches_[entry_count_ + 1].undecided_count;
  undecided_votes_.insert(undecided_votes_.end(), vote);
}

void VersionStore::prefetch_prepares(std::span<const TransactionId> ids) const {
  prefetch_by_depth(ids, 3, [this](TransactionId id, int depth) {
    if (depth == 0) return prepares_.prefetch(id);
    const auto found = prepares_.find(id);
    if (found == prepares_.end()) return;
    if (depth == 1) return prefetch_object(*found->second);
    prefetch_bytes(found->second->sealed.writes);
    prefetch_bytes(found->second->sealed.locks);
  });
}

std::shared_ptr<const WriteSet> VersionStore::take_prepare(TransactionId id) {
  auto prepare = prepares_.extract(id);
  CHECK(!prepare.empty());
  return std::move(prepare.mapped());
}

void VersionStore::record_decision(const WriteSet& prepare) {
  prepare.decision_entry.store(entry_count_ + 1, std::memory_order_relaxed);
  undecided_votes_.erase(undecided_votes_.find(prepare.vote));
  const auto prepared = prepare_batches_.find(prepare.prepare_entry);
  if (--prepared->second.undecided_count == 0) prepare_batches_.erase(prepared);
}

void VersionStore::abort_prepared(TransactionId id) { record_decision(*take_prepare(id)); }

void VersionStore::mark_provisional(TransactionId id, LogicalTime timestamp,
                                    LogIndex intent_index) {
  provisional_commits_[id] = {take_prepare(id), timestamp, intent_index};
}

void VersionStore::confirm_commits(LogIndex witnessed_index) {
  absl::erase_if(provisional_commits_, [&](const auto& entry) {
    if (entry.second.intent_index > witnessed_index) return false;
    record_decision(*entry.second.prepare);
    return true;
  });
}

void VersionStore::commit_prepared(TransactionId id, LogicalTime timestamp,
                                   std::string_view counter_writes, LogIndex intent_index) {
  std::shared_ptr<const WriteSet> writes = take_prepare(id);
  if (intent_index == 0) {
    record_decision(*writes);
  } else {
    provisional_commits_[id] = {writes, timestamp, intent_index};
  }
  entry_writes_ += counter_writes;
  const kv::SealedWrites& sealed = writes->sealed;
  if (sealed.writes.size() >= large_batch_bytes)
    return add_large_commit(std::move(writes), timestamp);
  add_small_commit({id, writes->vote, timestamp, sealed.writes,
                    counter_writes.empty() ? std::string_view() : sealed.locks},
                   writes->keys);
}

void VersionStore::commit_writes(TransactionId id, LogicalTime timestamp, std::string writes) {
  if (writes.size() < large_batch_bytes)
    return add_small_commit({id, timestamp, timestamp, writes}, {writes, {}});
  add_large_commit(std::make_shared<WriteSet>(id, timestamp, kv::SealedWrites{std::move(writes)}),
                   timestamp);
}

void VersionStore::apply_unversioned_writes(std::string writes) {
  apply_entry_writes();
  entry_writes_ = std::move(writes);
  apply_entry_writes();
}

void VersionStore::apply_entry_writes() {
  if (entry_writes_.empty()) return;
  const std::size_t expected_bytes = std::min(2 * entry_writes_.size(), max_merged_bytes);
  rows_.apply_writes(std::exchange(entry_writes_, {}));
  entry_writes_.reserve(expected_bytes);
}

void VersionStore::add_small_commit(const Version& version, const KeyHashes& keys) {
  entry_writes_ += version.writes;
  if (entry_writes_.size() >= max_merged_bytes) apply_entry_writes();
  entry_commits_.add_copy(version, keys);
}

void VersionStore::add_large_commit(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp) {
  apply_entry_writes();
  rows_.apply_shared_writes({writes, &writes->sealed.writes});
  entry_commits_.add_shared(std::move(writes), timestamp);
}

void VersionStore::finish_entry(LogicalTime closed_timestamp,
                                std::span<const std::uint64_t> held_timestamps, TimePoint now) {
  seal_entry();
  closed_timestamp_ = std::max(closed_timestamp_, closed_timestamp);
  apply_entry_writes();
  if (!entry_commits_.get_versions().empty()) {
    add_batch(entry_commits_.take_sealed_batch(entry_count_));
  }
  if (!has_started_) return;
  // The entries that renew the holds may be among those that a paused node has yet to apply.
  if (!epochs_.empty()) {
    const Duration gap = now - epochs_.back().start_time - options_.hold_duration / 3;
    for (auto& [timestamp, hold] : holds_) hold.expiry += std::max(gap, Duration{});
  }
  if (epochs_.empty() || epochs_.back().byte_count >= large_batch_bytes ||
      now - epochs_.back().start_time >=
          options_.base_interval * (epochs_.back().byte_count == 0 ? idle_interval_factor : 1)) {
    start_epoch(now);
  }
  update_holds(held_timestamps, now);
  while (epochs_.size() > 1 && (now - epochs_[1].start_time >= options_.retention ||
                                recent_bytes_ > options_.max_recent_bytes)) {
    drop_oldest_epoch();
  }
  publish_view();
}

void VersionStore::seal_entry() {
  const auto prepared = prepare_batches_.find(++entry_count_);
  if (prepared == prepare_batches_.end()) return entry_prepares_.clear();
  prepared->second.batch = entry_prepares_.take_sealed_batch(entry_count_);
  if (!epochs_.empty()) prepare_list_->add_batch(prepared->second.batch);
}

void VersionStore::publish_view() {
  if (history_ == nullptr) {
    VersionView::History history{.prepares = prepare_list_};
    history.epochs.reserve(epochs_.size());
    for (const RecentEpoch& recent : epochs_) history.epochs.push_back(recent.epoch);
    for (const auto& [timestamp, hold] : holds_) history.holds.emplace(timestamp, hold.versions);
    history_ = std::make_shared<VersionView::History>(std::move(history));
  }
  auto view = std::make_shared<VersionView>();
  view->history_ = history_;
  view->entry_count_ = entry_count_;
  view->log_index_ = log_index_;
  view->closed_timestamp_ = closed_timestamp_;
  if (!undecided_votes_.empty()) view->min_undecided_vote_ = *undecided_votes_.begin();
  for (const auto& [id, commit] : provisional_commits_)
    view->max_final_timestamp_ =
        std::min<LogicalTime>(view->max_final_timestamp_, commit.timestamp - 1);
  view->max_timestamp_ = max_timestamp_;
  view->clock_sample_ = clock_sample_;
  view_.store(std::move(view));
}

void VersionStore::add_batch(const std::shared_ptr<const VersionBatch>& batch) {
  max_timestamp_ = std::max(max_timestamp_, batch->get_max_timestamp());
  if (epochs_.empty()) return;
  epochs_.back().epoch->commits.add_batch(batch);
  epochs_.back().byte_count += batch->get_byte_count();
  recent_bytes_ += batch->get_byte_count();
  for (const auto& [timestamp, hold] : holds_) hold.add_batch(batch, timestamp);
}

void VersionStore::Hold::add_batch(const std::shared_ptr<const VersionBatch>& batch,
                                   LogicalTime timestamp) const {
  if (batch->get_min_vote() <= timestamp) return epoch->commits.add_batch(batch);
  for (const Version& version : batch->get_versions()) {
    std::atomic<std::uint64_t>& min_vote =
        versions->min_omitted_votes.at(get_home_site(version.id));
    const std::uint64_t earlier_vote = min_vote.load(std::memory_order_relaxed);
    if (earlier_vote == 0 || version.vote < earlier_vote)
      min_vote.store(version.vote, std::memory_order_relaxed);
  }
}

void VersionStore::start_epoch(TimePoint now) {
  if (!epochs_.empty()) epochs_.back().epoch->commits.close();
  epochs_.push_back(
      {std::make_shared<Epoch>(store_owner_, rows_.pin_rows(), max_timestamp_, clock_sample_),
       now});
  garbage_.push_back(std::exchange(prepare_list_, std::make_shared<VersionList>()));
  for (const auto& [entry, prepared] : prepare_batches_) prepare_list_->add_batch(prepared.batch);
  history_.reset();
}

void VersionStore::drop_oldest_epoch() {
  recent_bytes_ -= epochs_.front().byte_count;
  discard_epoch(std::move(epochs_.front().epoch));
  epochs_.pop_front();
}

void VersionStore::discard_epoch(std::shared_ptr<const Epoch> epoch) {
  garbage_.push_back(std::move(epoch));
  history_.reset();
}

std::vector<std::shared_ptr<const void>> VersionStore::take_garbage() {
  return std::exchange(garbage_, {});
}

void VersionStore::discard_history(LogicalTime timestamp) {
  max_timestamp_ = std::max(max_timestamp_, timestamp);
  while (!epochs_.empty()) drop_oldest_epoch();
  for (auto& [held_timestamp, hold] : std::exchange(holds_, {}))
    discard_epoch(std::move(hold.epoch));
  view_.store(nullptr);
}

void VersionStore::reset(LogicalTime timestamp) {
  has_started_ = false;
  prepares_.clear();
  provisional_commits_.clear();
  prepare_batches_.clear();
  entry_prepares_.clear();
  undecided_votes_.clear();
  clock_sample_ = {};
  closed_timestamp_ = max_timestamp_ = 0;
  discard_history(timestamp);
}

void VersionStore::start_history(TimePoint now) {
  has_started_ = true;
  seal_entry();  // For the prepares that were restored.
  if (epochs_.empty()) start_epoch(now);
  publish_view();
}

void VersionStore::update_holds(std::span<const std::uint64_t> timestamps, TimePoint now) {
  for (const LogicalTime timestamp : timestamps) {
    if (!holds_.contains(timestamp)) {
      if (timestamp < get_oldest_timestamp()) continue;
      holds_[timestamp] = create_hold(timestamp);
      history_.reset();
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
      const kv::PinnedRows& base = *hold.epoch->base;
      if (counted_blocks.insert(&base).second) base.visit_memory_blocks(count_block);
      for (const auto& batch : hold.epoch->commits.list_batches()) {
        count_block(batch.get(), batch->get_byte_count());
      }
    }
    if (hold.expiry <= now || byte_count > options_.max_held_bytes) {
      ended_timestamps.push_back(timestamp);
    }
  }
  for (const LogicalTime timestamp : ended_timestamps) {
    discard_epoch(std::move(holds_.extract(timestamp).mapped().epoch));
  }
}

LogicalTime VersionStore::get_resolved_timestamp() const {
  if (undecided_votes_.empty()) return closed_timestamp_;
  return std::min<LogicalTime>(closed_timestamp_,
                               std::max<LogicalTime>(*undecided_votes_.begin(), 1) - 1);
}

VersionStore::Hold VersionStore::create_hold(LogicalTime timestamp) const {
  auto recent = std::ranges::upper_bound(epochs_, timestamp, {}, [](const RecentEpoch& candidate) {
    return candidate.epoch->max_timestamp;
  });
  --recent;
  Hold hold{std::make_shared<Epoch>(store_owner_, recent->epoch->base, timestamp, ClockSample()),
            std::make_shared<HeldVersions>()};
  hold.versions->epoch = hold.epoch;
  for (; recent != epochs_.end(); ++recent) {
    for (const auto& batch : recent->epoch->commits.list_batches())
      hold.add_batch(batch, timestamp);
  }
  return hold;
}

std::unique_ptr<Snapshot> VersionStore::create_snapshot(
    const ReadPoint& point, const kv::OperationExecutor& executor) const {
  const std::shared_ptr<const VersionView> view = get_view();
  return view ? view->create_snapshot(point, executor) : nullptr;
}

std::unique_ptr<Snapshot> VersionStore::create_live_snapshot(
    const ReadPoint& point, const kv::OperationExecutor& executor) const {
  const std::shared_ptr<const VersionView> view = get_view();
  if (!view || point.timestamp < view->get_oldest_timestamp()) return nullptr;
  auto snapshot = std::make_unique<Snapshot>(
      point,
      Snapshot::Sources{view->history_, &rows_, view->find_epochs(point.timestamp),
                        view->history_->prepares.get(), entry_count_},
      executor);
  return snapshot->needs_long_decoding() ? nullptr : std::move(snapshot);
}

}  // namespace interlock::mvcc

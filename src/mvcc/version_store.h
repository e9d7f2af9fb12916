#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/published.h"
#include "base/time.h"
#include "kv/row_store.h"
#include "mvcc/version_view.h"

namespace interlock::mvcc {

struct VersionStoreOptions {
  // The interval between two bases. A read merges the versions that follow its base.
  Duration base_interval = 100ms;
  // Any timestamp of this age can be read, unless the versions since then exceed the bytes.
  Duration retention = 10s;
  std::size_t max_recent_bytes = std::size_t{128} << 20;
  // A held timestamp stays readable for this long after it was last named. The oldest holds end
  // early if all of them keep more bytes alive.
  Duration hold_duration = 15s;
  std::size_t max_held_bytes = std::size_t{1} << 30;
};

// Applies one site's prepares and commits to a row store, and reads that store at a timestamp; see
// docs/snapshots.md. The store keeps only current rows. This class pins it at intervals, and keeps
// the write sets that follow each pin, so a write costs neither a read nor an index update.
// Only get_view() is thread-safe. Reads no clock.
class VersionStore {
 public:
  using PrepareMap = absl::flat_hash_map<TransactionId, std::shared_ptr<const WriteSet>>;
  // A commit that a takeover may still lose. Its rows are applied, but its prepare remains a
  // conflict for every snapshot. See docs/standby.md.
  struct ProvisionalCommit {
    std::shared_ptr<const WriteSet> prepare;
    LogicalTime timestamp = 0;
    LogIndex intent_index = 0;
  };
  using ProvisionalCommitMap = absl::btree_map<TransactionId, ProvisionalCommit>;

  // Every view and snapshot shares `store_owner`.
  explicit VersionStore(kv::WritableRows& rows, const VersionStoreOptions& options = {},
                        std::shared_ptr<const void> store_owner = nullptr)
      : rows_(rows), options_(options), store_owner_(std::move(store_owner)) {}

  // The records of one log entry, in order, followed by finish_entry().
  void add_prepare(TransactionId id, LogicalTime vote, kv::SealedWrites sealed);
  void abort_prepared(TransactionId id);
  // `counter_writes` is a write batch with the rows of the transaction's reservations.
  // The commit is provisional unless `intent_index` is 0.
  void commit_prepared(TransactionId id, LogicalTime timestamp, std::string_view counter_writes,
                       LogIndex intent_index = 0);
  // Turns a prepare into a provisional commit, whose rows the store has already.
  void mark_provisional(TransactionId id, LogicalTime timestamp, LogIndex intent_index);
  // Makes the provisional commits with an intent up to `witnessed_index` final.
  void confirm_commits(LogIndex witnessed_index);
  // For a commit record. Its timestamp exceeds that of every commit logged before it, so the rows
  // of its reservations in `writes` need no deltas.
  void commit_writes(TransactionId id, LogicalTime timestamp, std::string writes);
  // For commits whose timestamps are unknown. Call discard_history() earlier in the entry.
  void apply_unversioned_writes(std::string writes);
  // These two describe the source as of the next finish_entry().
  void set_log_index(LogIndex index) { log_index_ = index; }
  void set_clock_sample(ClockSample sample) { clock_sample_ = sample; }
  // `closed_timestamp` is 0 if the entry has none.
  void finish_entry(LogicalTime closed_timestamp, std::span<const std::uint64_t> held_timestamps,
                    TimePoint now);

  // Makes every timestamp below `timestamp` unreadable. Call it with an upper bound after a commit
  // whose timestamp is unknown.
  void discard_history(LogicalTime timestamp);
  // Forgets everything, when the store's rows are replaced by ones with no commit above
  // `timestamp`. Reads need another start_history().
  void reset(LogicalTime timestamp);
  // Makes reads possible. Call it once the store has no write that this object has not seen: after
  // a crash it may be ahead of the log's replay.
  void start_history(TimePoint now);
  bool has_started() const { return has_started_; }

  // Returns the state after the last entry, or null if no timestamp can be read. Thread-safe.
  std::shared_ptr<const VersionView> get_view() const { return view_.load(); }

  // As in VersionView.
  LogicalTime get_closed_timestamp() const { return closed_timestamp_; }
  LogicalTime get_resolved_timestamp() const;
  LogicalTime get_max_timestamp() const { return max_timestamp_; }
  LogicalTime get_oldest_timestamp() const {
    return epochs_.empty() ? max_timestamp_ : epochs_.front().epoch->max_timestamp;
  }
  bool can_read(LogicalTime timestamp) const {
    return (!epochs_.empty() && timestamp >= get_oldest_timestamp()) || holds_.contains(timestamp);
  }
  const PrepareMap& get_prepares() const { return prepares_; }
  // Loads the prepares of `ids` into the processor's cache, before their decisions are applied.
  void prefetch_prepares(std::span<const TransactionId> ids) const;
  const ProvisionalCommitMap& get_provisional_commits() const { return provisional_commits_; }
  // True while a snapshot may report the prepare of `id` as a conflict.
  bool is_undecided(TransactionId id) const {
    return prepares_.contains(id) || provisional_commits_.contains(id);
  }

  // The caller knows that point.timestamp is closed, and that every transaction with a vote up to
  // point.observed_clock is applied. Returns null if the versions that it needs are gone.
  std::unique_ptr<Snapshot> create_snapshot(const ReadPoint& point,
                                            const kv::OperationExecutor& executor) const;
  // As create_snapshot(), but live. Returns null if decoding its conflicts could take long.
  std::unique_ptr<Snapshot> create_live_snapshot(const ReadPoint& point,
                                                 const kv::OperationExecutor& executor) const;

  // Returns discarded objects that may take long to free, for another thread.
  std::vector<std::shared_ptr<const void>> take_garbage();

 private:
  struct RecentEpoch {
    std::shared_ptr<Epoch> epoch;
    TimePoint start_time;
    std::size_t byte_count = 0;
  };
  struct Hold {
    // Keeps `batch`, or records its votes if no read at `timestamp` includes it.
    void add_batch(const std::shared_ptr<const VersionBatch>& batch, LogicalTime timestamp) const;

    std::shared_ptr<Epoch> epoch;  // That of `versions`.
    std::shared_ptr<HeldVersions> versions;
    TimePoint expiry;
  };

  struct PrepareBatch {
    std::shared_ptr<const VersionBatch> batch;  // Null until its entry ends.
    std::size_t undecided_count = 0;
  };

  std::shared_ptr<const WriteSet> take_prepare(TransactionId id);
  // Counts `prepare` as decided by the current entry.
  void record_decision(const WriteSet& prepare);
  void apply_entry_writes();
  void add_small_commit(const Version& version, const KeyHashes& keys);
  void add_large_commit(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp);
  void add_batch(const std::shared_ptr<const VersionBatch>& batch);
  void seal_entry();
  void start_epoch(TimePoint now);
  void drop_oldest_epoch();
  Hold create_hold(LogicalTime timestamp) const;
  void update_holds(std::span<const std::uint64_t> timestamps, TimePoint now);
  void discard_epoch(std::shared_ptr<const Epoch> epoch);
  void publish_view();

  kv::WritableRows& rows_;
  const VersionStoreOptions options_;
  const std::shared_ptr<const void> store_owner_;
  PrepareMap prepares_;
  ProvisionalCommitMap provisional_commits_;
  absl::btree_map<std::uint64_t, PrepareBatch> prepare_batches_;  // By entry.
  absl::btree_multiset<LogicalTime> undecided_votes_;
  std::uint64_t entry_count_ = 0;
  LogIndex log_index_ = 0;
  ClockSample clock_sample_;
  LogicalTime closed_timestamp_ = 0;
  LogicalTime max_timestamp_ = 0;

  // Of the current entry.
  std::string entry_writes_;
  VersionBatch entry_prepares_;
  VersionBatch entry_commits_;

  bool has_started_ = false;
  std::deque<RecentEpoch> epochs_;             // Oldest first.
  std::shared_ptr<VersionList> prepare_list_;  // Of the last epoch.
  std::size_t recent_bytes_ = 0;
  absl::btree_map<LogicalTime, Hold> holds_;
  std::vector<std::shared_ptr<const void>> garbage_;
  std::shared_ptr<const VersionView::History> history_;  // Null after a change of epochs or holds.
  Published<VersionView> view_;
};

}  // namespace interlock::mvcc

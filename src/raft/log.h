#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/lifetime.h"
#include "raft/log_store.h"

namespace interlock::raft {

// Ordered as Raft compares logs: by term, then by index.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;
  auto operator<=>(const LogPosition&) const = default;
};

// The payload size plus an estimate of the overhead, so that byte limits also bound entry counts.
std::size_t get_entry_size(const LogEntry& entry);

// A node's log and hard state, above a LogStore: the term of every entry, a cache of the newest
// entries, and the changes that are not durable yet. It holds the entries after the base index.
class Log {
 public:
  // Backfills if the stored entries end before `checkpoint`, at which `configuration` holds. They
  // may then differ from the leader's. Otherwise discards them unless they continue `checkpoint`.
  Log(LogStore& store, LogPosition checkpoint, const Configuration& configuration = {});
  Log(const Log&) = delete;
  Log& operator=(const Log&) = delete;

  // `handler` runs before each later write or reset reaches the store.
  void set_write_handler(std::function<void()> handler) { write_handler_ = std::move(handler); }

  const HardState& get_hard_state() const { return hard_state_; }
  void set_hard_state(const HardState& hard_state);
  bool is_hard_state_durable() const;
  bool has_pending_writes() const { return !is_hard_state_flushed_ || !pending_writes_.empty(); }

  LogIndex get_base_index() const { return term_starts_.front().index; }
  LogIndex get_last_index() const { return last_index_; }
  // For elections. During a backfill it is the checkpoint's position, which this node has applied.
  LogPosition get_last_position() const {
    return is_backfilling() ? backfill_end_ : LogPosition{term_starts_.back().term, last_index_};
  }
  LogIndex get_flushed_index() const { return flushed_index_; }
  LogIndex get_durable_index() const { return durable_index_; }
  std::size_t get_cache_bytes() const { return cache_bytes_; }

  // `index` must be between the base index and the last index.
  Term get_term(LogIndex index) const { return get_term_start(index).term; }
  // Returns the lowest position, the base included, with the same term as `index`.
  LogPosition get_term_start(LogIndex index) const;
  bool contains(LogPosition position) const;

  const Configuration& get_latest_configuration() const { return configurations_.back(); }
  // Returns the one in effect at `index`, which must not precede the node's checkpoint.
  const Configuration& get_configuration(LogIndex index) const;
  // Returns an index that is certain to be committed: a leader appends a configuration only after
  // the previous one has committed.
  LogIndex get_implied_commit_index() const;

  LogIndex append(LogEntry entry);
  // Removes the entries from `first_index`. The store removes them with the next appended entry.
  void truncate_suffix(LogIndex first_index);
  void truncate_prefix(LogIndex base_index);
  // Removes every entry. `base` must be a durable checkpoint, at which `configuration` holds.
  void reset(LogPosition base, Configuration configuration);
  // As reset(checkpoint), but the log continues from the earlier `base`, so that the leader sends
  // the entries in between, for log readers. Until it has, the log is *backfilling*.
  void start_backfill(LogPosition base, LogPosition checkpoint, Configuration configuration);
  bool is_backfilling() const { return last_index_ < backfill_end_.index; }
  // Discards the entries of a backfilling log, which then continues from `base`.
  void restart_backfill(LogPosition base) {
    start_backfill(base, backfill_end_, get_latest_configuration());
  }
  // Resets a backfilling log to its checkpoint.
  void cancel_backfill();
  // Passes the changes since the last call to the store, as one write.
  void flush();
  // Evicts durable entries through at most `last_index` while the cache exceeds `max_bytes`.
  void shrink_cache(LogIndex last_index, std::size_t max_bytes);

 private:
  friend class LogCursor;

  struct PendingWrite {
    LogIndex last_index = 0;
    bool has_hard_state = false;
  };

  LogIndex get_first_cached_index() const { return last_index_ + 1 - cache_.size(); }
  void append_term(Term term);

  LogStore& store_;
  std::function<void()> write_handler_ = [] {};
  HardState hard_state_;
  bool is_hard_state_flushed_ = true;
  std::vector<LogPosition> term_starts_;       // The base, then the first entry of each later term.
  std::vector<Configuration> configurations_;  // That of a checkpoint, then each later one.
  LogPosition backfill_end_;
  LogIndex last_index_ = 0;
  LogIndex flushed_index_ = 0;
  LogIndex durable_index_ = 0;
  std::deque<LogEntry> cache_;  // A suffix of the log that includes every non-durable entry.
  std::size_t cache_bytes_ = 0;
  std::deque<PendingWrite> pending_writes_;
  std::uint64_t generation_ = 0;  // Changes whenever an index may get another entry.
  Lifetime lifetime_;
};

// Reads entries for one sequential consumer, from the cache or else from the store.
class LogCursor {
 public:
  explicit LogCursor(const Log& log) : log_(log) {}

  // Returns null while the store reads the entry. `index` must be above the base index and at most
  // the last index. The result is valid until the next call or change of the log.
  const LogEntry* fetch_stored_entry(LogIndex index);
  // The same, but all of Raft's own entries have an empty payload.
  const LogEntry* fetch_entry(LogIndex index);
  bool is_reading() const { return read_ahead_ && !read_ahead_->entries; }

 private:
  struct ReadAhead {
    std::uint64_t generation = 0;
    LogIndex first_index = 0;
    std::optional<std::vector<LogEntry>> entries;
  };

  const Log& log_;
  std::shared_ptr<ReadAhead> read_ahead_;
  LogEntry empty_entry_;  // Returned for a configuration entry.
};

}  // namespace interlock::raft

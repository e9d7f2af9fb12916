#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "raft/configuration.h"

namespace interlock::raft {

struct LogEntry {
  Term term = 0;
  // Never null, and shared between threads without copying. In Raft's own entries, it is empty or
  // an encoded Configuration.
  std::shared_ptr<const std::string> payload;
};

// The vote is not stored: a restarted node behaves as if it had voted in `term`.
struct HardState {
  Term term = 0;
  // The term of the last forced recovery in this node's history, or 0.
  Term forced_recovery_term = 0;
  // False on an empty disk, until the node has caught up. Explicitly bootstrapping a new site
  // creates the store of each of its nodes with true.
  bool is_initialized = false;

  bool operator==(const HardState&) const = default;
};

// What a store held when it was opened. All of it is durable.
struct RecoveredLog {
  void append_entry(Term term, std::string_view payload) {
    if (starts_with_configuration(payload)) configurations[first_index + terms.size()] = payload;
    terms.push_back(term);
  }

  HardState hard_state;
  LogIndex first_index = 1;  // Of the first stored entry, or of the next one if there is none.
  std::vector<Term> terms;   // Of each stored entry, from `first_index`.
  std::map<LogIndex, std::string> configurations;  // The payloads of those that have one.
};

struct LogWrite {
  // Becomes durable no later than any of `entries`.
  std::optional<HardState> hard_state;
  // Unless `entries` is empty, they replace every entry from `first_index`, which is at most the
  // last index plus one.
  LogIndex first_index = 0;
  std::vector<LogEntry> entries;
  // The site has one voter, so no other node could restore these entries.
  bool is_only_copy = false;
};

// The durable Raft log of one node. Methods and callbacks run on the replica thread and do not
// block on I/O; no callback runs inside the call that registered it. Calls take effect in order,
// and so do the `on_durable` callbacks. A crash keeps a prefix of the changes, which may end
// between two entries of one write. An I/O error stops the process.
class LogStore {
 public:
  virtual ~LogStore() = default;

  // Called once, before any other method.
  virtual RecoveredLog take_recovered_log() = 0;

  // Any number of writes may be outstanding; the store syncs those that are queued together.
  virtual void append(LogWrite write, std::function<void()> on_durable) = 0;

  // Discards every entry and keeps the hard state. The next entry has `next_index`.
  virtual void reset(LogIndex next_index, std::function<void()> on_durable) = 0;

  // Allows the store to discard entries below `first_index`. It may keep any suffix of them.
  virtual void truncate_prefix(LogIndex first_index) = 0;

  // Returns how long the disk took for the latest group of writes, or has taken so far for the
  // current one if that is longer. It excludes the time in the replica thread's queue.
  virtual Duration get_sync_duration() const { return {}; }

  // Reads durable entries from `first_index` through at most `last_index`, and stops after the
  // entry that reaches `max_bytes` of payload. It may return fewer, but at least one, unless a
  // later call has discarded them; the caller ignores the result in that case.
  virtual void read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                            std::function<void(std::vector<LogEntry>)> on_read) = 0;
};

}  // namespace interlock::raft

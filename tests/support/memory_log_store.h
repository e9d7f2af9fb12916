#pragma once

#include <deque>

#include "raft/log_store.h"
#include "support/disk_queue.h"

namespace interlock::support {

// The contents of a log. A copy of it is an old disk.
struct LogContents {
  raft::HardState hard_state;
  LogIndex first_index = 1;
  std::deque<raft::LogEntry> entries;

  // Returns null if the log does not have `index`.
  const raft::LogEntry* find_entry(LogIndex index) const;
};

// A LogStore that uses all the freedom of the interface: a crash may split a write between any two
// entries, truncation keeps a random suffix, and reads return few entries.
class MemoryLogStore final : public raft::LogStore {
 public:
  // `disk` and `environment` must outlive the store.
  MemoryLogStore(LogContents& disk, const DiskEnvironment& environment)
      : disk_(disk), environment_(environment), queue_(environment) {}

  raft::RecoveredLog take_recovered_log() override;
  void append(raft::LogWrite write, std::function<void()> on_durable) override;
  void reset(LogIndex next_index, std::function<void()> on_durable) override;
  void truncate_prefix(LogIndex first_index) override;
  void read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                    std::function<void(std::vector<raft::LogEntry>)> on_read) override;

  Duration get_sync_duration() const override { return queue_.get_last_latency(); }

  bool is_synced() const { return queue_.is_empty(); }
  // Leaves `disk` as a power loss would. Only destruction may follow.
  void simulate_crash() { queue_.simulate_crash(); }

 private:
  LogContents& disk_;
  const DiskEnvironment& environment_;
  DiskQueue queue_;
};

}  // namespace interlock::support

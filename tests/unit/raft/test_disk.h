#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "kv/row_store.h"
#include "raft/log_store.h"

namespace interlock::raft {

// What survives a crash. A copy is an old disk, and a default value is an empty one.
struct DiskImage {
  HardState hard_state;
  LogIndex first_index = 1;
  std::deque<LogEntry> entries;
  kv::Checkpoint checkpoint;
  std::string rows;
};

// Both stores of a node, with operations that complete one step at a time when the test says so.
// The rows are one string, which every write replaces.
class TestDisk final : public LogStore, public kv::RowStore {
 public:
  explicit TestDisk(DiskImage& image) : image_(image), rows_(image.rows) {}

  std::size_t get_log_operation_count() const { return log_operations_.size(); }
  bool has_row_operations() const { return !row_operations_.empty(); }
  // Each requires a pending operation.
  void complete_log_operation();
  void complete_row_operation();
  const std::string& get_rows() const { return rows_; }
  bool is_installing() const { return is_installing_; }

  RecoveredLog take_recovered_log() override;
  void append(LogWrite write, std::function<void()> on_durable) override;
  void reset(LogIndex next_index, std::function<void()> on_durable) override;
  void truncate_prefix(LogIndex first_index) override;
  void read_entries(LogIndex first_index, LogIndex last_index, std::size_t max_bytes,
                    std::function<void(std::vector<LogEntry>)> on_read) override;

  void apply_writes(std::string batch) override;
  bool is_overloaded() const override { return false; }
  kv::Checkpoint get_checkpoint() const override { return image_.checkpoint; }
  void save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) override;
  std::unique_ptr<kv::SnapshotReader> create_snapshot(kv::Checkpoint checkpoint) override;
  std::unique_ptr<kv::SnapshotWriter> receive_snapshot() override;

  // Raft reads no rows.
  std::shared_ptr<const kv::PinnedRows> pin_rows() override { return nullptr; }
  bool read_row(std::string_view, std::string&) const override { return false; }
  void scan_rows(const kv::KeyRange&, kv::ScanOrder, kv::RowVisitor) const override {}
  void scan_partitions(const kv::KeyRange&, std::size_t, kv::PartitionVisitor) const override {}

 private:
  class Reader;
  class Writer;

  DiskImage& image_;
  std::string rows_;
  bool is_installing_ = false;
  std::deque<std::function<void()>> log_operations_;
  std::deque<std::function<void()>> row_operations_;
};

}  // namespace interlock::raft

#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "kv/row_store.h"
#include "storage/runs/merge_policy.h"
#include "storage/runs/partition_table.h"

namespace interlock::storage {

// The files of a run store; see docs/formats.md. A change makes a new table, and is durable after
// the next save_manifest(). Every failure throws Error. Not thread-safe.
class RunDirectory {
 public:
  // Opens `path`, or creates it if it is missing or empty.
  explicit RunDirectory(std::filesystem::path path);

  const std::shared_ptr<const PartitionTable>& get_table() const { return table_; }
  const kv::Checkpoint& get_checkpoint() const { return checkpoint_; }

  // `writes` ascend, and replace all stored rows with their keys.
  void add_newest_writes(std::span<const kv::Write> writes);
  // `batch` has ascending puts, which all stored writes replace.
  void add_oldest_rows(std::string_view batch, std::size_t max_file_bytes);
  void erase_ranges(std::span<const kv::KeyRange> ranges);
  void run_merges(std::span<const Merge> merges, const MergeLimits& limits);

  void set_checkpoint(kv::Checkpoint checkpoint) { checkpoint_ = std::move(checkpoint); }
  // Also deletes the files that are no longer used. An earlier table can still read them.
  void save_manifest();

 private:
  void load_manifest();
  std::shared_ptr<BlockFile> create_file();
  void replace_table(PartitionTable table);

  const std::filesystem::path path_;
  std::shared_ptr<const PartitionTable> table_ = std::make_shared<PartitionTable>();
  kv::Checkpoint checkpoint_;
  absl::btree_map<std::uint64_t, std::shared_ptr<BlockFile>> files_;  // By number.
  std::uint64_t next_file_number_ = 1;
  std::shared_ptr<BlockFile> load_file_;  // Pages share files, which saves descriptors.
};

}  // namespace interlock::storage

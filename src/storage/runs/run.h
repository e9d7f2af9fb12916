#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "storage/runs/block.h"
#include "storage/runs/cursor.h"

namespace interlock::storage {

// It is part of the disk format.
std::uint64_t hash_run_key(std::string_view key);

// Where a read gets its blocks.
class BlockSource {
 public:
  virtual ~BlockSource() = default;
  virtual std::shared_ptr<const RowBlock> fetch_block(const BlockFile& file, BlockExtent extent,
                                                      bool is_worth_caching) = 0;
};

// At least one put or erase, in key order, in consecutive blocks of a file. The index and the
// filter are in memory. Immutable and thread-safe.
class Run {
 public:
  // `index` is the contents of the block at `index_extent`. Throws Error if it is malformed.
  Run(std::shared_ptr<const BlockFile> file, BlockExtent index_extent, std::string index);
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;

  // `hash` is hash_run_key() of the key.
  void prefetch_filter(std::uint64_t hash) const;
  // Returns null if the run has no write of `key`. The result points into `block`.
  const kv::Write* find_write(std::string_view key, std::uint64_t hash, BlockSource& source,
                              std::shared_ptr<const RowBlock>& block) const;
  // The cursor refers to this object and to `source`.
  std::unique_ptr<Cursor> create_cursor(KeyBounds bounds, kv::ScanOrder order,
                                        BlockSource& source) const;

  bool overlaps(KeyBounds bounds) const {
    return first_key_ < bounds.end && bounds.begin <= last_keys_.back();
  }
  // Returns the last keys of the blocks that `bounds` overlap.
  std::span<const std::string_view> list_block_keys(KeyBounds bounds) const;
  // Returns the share of its blocks that `bounds` overlap.
  double estimate_share(KeyBounds bounds) const;

  const BlockFile& get_file() const { return *file_; }
  BlockExtent get_index_extent() const { return index_extent_; }
  std::uint64_t get_stored_bytes() const { return index_extent_.get_end() - offsets_.front(); }
  std::uint64_t get_uncompressed_bytes() const { return uncompressed_bytes_; }
  std::uint64_t get_write_count() const { return write_count_; }
  std::uint64_t get_erase_count() const { return erase_count_; }

 private:
  class BlockCursor;

  std::shared_ptr<const RowBlock> fetch_block(const std::string_view& last_key, BlockSource& source,
                                              bool is_worth_caching) const;

  const std::shared_ptr<const BlockFile> file_;
  const BlockExtent index_extent_;
  const std::string index_;  // The views point into it.
  std::uint64_t write_count_ = 0;
  std::uint64_t erase_count_ = 0;
  std::uint64_t uncompressed_bytes_ = 0;
  std::string_view first_key_;
  std::string_view filter_;                  // Empty if there is none.
  std::vector<std::string_view> last_keys_;  // By block.
  std::vector<std::uint64_t> offsets_;       // By block, and then the end of the last.
};

// Appends runs to a file, one at a time.
class RunWriter {
 public:
  // A filter is of little use in the oldest run of a partition, which has most keys that are read.
  RunWriter(std::shared_ptr<BlockFile> file, bool has_filter)
      : file_(std::move(file)), has_filter_(has_filter) {}

  // Keys must ascend.
  void add_write(const kv::Write& write);
  std::uint64_t get_uncompressed_bytes() const { return uncompressed_bytes_ + block_.size(); }
  // Returns null if no write was added since the last call. The run is readable once its file is
  // synced.
  std::shared_ptr<const Run> finish_run();

 private:
  void finish_block();

  const std::shared_ptr<BlockFile> file_;
  const bool has_filter_;
  std::string block_;
  std::size_t last_write_offset_ = 0;  // In block_.
  std::string first_key_;
  std::string block_entries_;
  std::vector<std::uint64_t> hashes_;
  std::uint64_t first_offset_ = 0;
  std::uint64_t write_count_ = 0;
  std::uint64_t erase_count_ = 0;
  std::uint64_t uncompressed_bytes_ = 0;
};

}  // namespace interlock::storage

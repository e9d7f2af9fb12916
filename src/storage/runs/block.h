#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "kv/write_batch.h"
#include "storage/io/file.h"

namespace interlock::storage {

// The position of one block in its file.
struct BlockExtent {
  std::uint64_t get_end() const { return offset + size; }

  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// An append-only file of compressed blocks with checksums; see docs/formats.md. One thread writes,
// and any may read the blocks that are synced. Every failure throws Error.
class BlockFile {
 public:
  enum class OpenMode { create, open_existing };

  BlockFile(const std::filesystem::path& directory, std::uint64_t number, OpenMode mode);

  BlockExtent append_block(std::string_view contents);
  void sync_blocks();
  std::string read_block(BlockExtent extent) const;

  std::uint64_t get_number() const { return number_; }
  std::uint64_t get_size() const { return written_size_ + unwritten_bytes_.size(); }
  const std::filesystem::path& get_path() const { return file_.get_path(); }

 private:
  std::uint64_t compute_checksum(std::string_view block, std::uint64_t offset) const;

  const std::uint64_t number_;
  const File file_;
  std::uint64_t written_size_;
  std::string unwritten_bytes_;
};

// A block with puts and erases in key order.
struct RowBlock {
  // Writers end a block once it has this size.
  static constexpr std::size_t target_bytes = 4096;

  RowBlock(const BlockFile& file, BlockExtent extent);
  RowBlock(const RowBlock&) = delete;
  RowBlock& operator=(const RowBlock&) = delete;

  const std::uint64_t file_number;
  const std::uint64_t offset;
  const std::string bytes;
  std::vector<kv::Write> writes;
};

// The recently read blocks of one store. Each block has one possible slot. Thread-safe.
class BlockCache {
 public:
  explicit BlockCache(std::size_t byte_count);

  // Returns null if the block is not cached.
  std::shared_ptr<const RowBlock> find_block(const BlockFile& file, BlockExtent extent);
  void add_block(std::shared_ptr<const RowBlock> block);

 private:
  struct Slot {
    std::uint64_t file_number = 0;
    std::uint64_t offset = 0;
    std::shared_ptr<const RowBlock> block;
  };

  std::size_t get_slot_index(std::uint64_t file_number, std::uint64_t offset) const;

  std::array<std::mutex, 64> mutexes_;  // Each guards the slots with its index as their remainder.
  std::vector<Slot> slots_;
};

}  // namespace interlock::storage

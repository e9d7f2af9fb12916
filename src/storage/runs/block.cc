#include "storage/runs/block.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <cstring>
#include <span>
#include <utility>

#include "base/hash.h"
#include "kv/compression.h"
#include "kv/write_reader.h"
#include "storage/io/failure.h"

namespace interlock::storage {
namespace {

constexpr std::size_t block_checksum_size = sizeof(std::uint64_t);
constexpr std::size_t block_header_size = block_checksum_size + sizeof(std::uint32_t);
constexpr std::size_t max_unwritten_bytes = std::size_t{256} << 10;
// A typical block takes this much memory, with the views of its writes.
constexpr std::size_t cached_block_bytes = 2 * RowBlock::target_bytes;

}  // namespace

BlockFile::BlockFile(const std::filesystem::path& directory, std::uint64_t number, OpenMode mode)
    : number_(number),
      file_(directory / fmt::format("{}.runs", number),
            mode == OpenMode::create ? O_RDWR | O_CREAT | O_EXCL : O_RDONLY),
      written_size_(file_.get_size()) {}

// The position exposes a block that is intact, but belongs elsewhere.
std::uint64_t BlockFile::compute_checksum(std::string_view block, std::uint64_t offset) const {
  block.remove_prefix(block_checksum_size);
  return XXH3_64bits(block.data(), block.size()) ^ (number_ << 40) ^ offset;
}

BlockExtent BlockFile::append_block(std::string_view contents) {
  if (unwritten_bytes_.size() >= max_unwritten_bytes) {
    file_.write_at(std::exchange(written_size_, get_size()), unwritten_bytes_);
    unwritten_bytes_.clear();
  }
  const std::uint64_t offset = get_size();
  const std::size_t start = unwritten_bytes_.size();
  unwritten_bytes_.append(block_header_size, '\0');
  const std::uint32_t uncompressed_size = kv::append_compressed(contents, unwritten_bytes_);
  const std::span block = std::span(unwritten_bytes_).subspan(start);
  std::memcpy(&block[block_checksum_size], &uncompressed_size, sizeof(uncompressed_size));
  const std::uint64_t checksum = compute_checksum({block.data(), block.size()}, offset);
  std::memcpy(block.data(), &checksum, sizeof(checksum));
  return {offset, block.size()};
}

void BlockFile::sync_blocks() {
  file_.write_at(std::exchange(written_size_, get_size()), unwritten_bytes_);
  std::string().swap(unwritten_bytes_);
  file_.sync_data();
}

std::string BlockFile::read_block(BlockExtent extent) const {
  const std::string block = file_.read_at(extent.offset, extent.size);
  std::uint64_t checksum = 0;
  std::uint32_t uncompressed_size = 0;
  if (block.size() >= block_header_size) {
    std::memcpy(&checksum, block.data(), sizeof(checksum));
    std::memcpy(&uncompressed_size, &block[block_checksum_size], sizeof(uncompressed_size));
  }
  if (block.size() < block_header_size || checksum != compute_checksum(block, extent.offset)) {
    throw make_corruption_error(fmt::format("the block at offset={} of \"{}\" has a wrong checksum",
                                            extent.offset, get_path().native()));
  }
  return kv::decompress_block(std::string_view(block).substr(block_header_size), uncompressed_size);
}

RowBlock::RowBlock(const BlockFile& file, BlockExtent extent)
    : file_number(file.get_number()), offset(extent.offset), bytes(file.read_block(extent)) {
  constexpr std::size_t expected_write_count = 64;
  writes.reserve(expected_write_count);
  for (std::string_view rest = bytes; !rest.empty();) writes.push_back(kv::consume_write(rest));
}

BlockCache::BlockCache(std::size_t byte_count) : slots_(byte_count / cached_block_bytes + 1) {}

std::size_t BlockCache::get_slot_index(std::uint64_t file_number, std::uint64_t offset) const {
  return combine_hashes(file_number, offset) % slots_.size();
}

std::shared_ptr<const RowBlock> BlockCache::find_block(const BlockFile& file, BlockExtent extent) {
  const std::size_t index = get_slot_index(file.get_number(), extent.offset);
  const std::lock_guard lock(mutexes_[index % mutexes_.size()]);
  const Slot& slot = slots_[index];
  const bool is_match = slot.file_number == file.get_number() && slot.offset == extent.offset;
  return is_match ? slot.block : nullptr;
}

void BlockCache::add_block(std::shared_ptr<const RowBlock> block) {
  if (block->bytes.size() > cached_block_bytes) return;
  const std::size_t index = get_slot_index(block->file_number, block->offset);
  Slot slot{block->file_number, block->offset, std::move(block)};
  const std::lock_guard lock(mutexes_[index % mutexes_.size()]);
  std::swap(slots_[index], slot);  // The previous block is freed after the lock ends.
}

}  // namespace interlock::storage

#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kv/connection_budget.h"
#include "kv/query_resources.h"

namespace interlock::pgwire {

using kv::can_take_memory;
using kv::guaranteed_connection_bytes;
using kv::make_connection_memory_error;

// Blocks of a temporary file, which the connections of one thread share so that they need no
// descriptors of their own. The file exists while a block is in use. Its methods throw Error.
class OutputFile {
 public:
  static constexpr std::size_t block_bytes = std::size_t{32} << 10;

  explicit OutputFile(kv::QueryResources& resources)
      : resources_(resources), file_size_(resources.get_spilled_output()) {}

  // Appends to `blocks` the indexes of new blocks with `bytes`, also if it fails. A client can hold
  // them without a time limit, so these files must leave their own size free for queries.
  void write_blocks(std::string_view bytes, std::vector<std::uint32_t>& blocks);
  void read_block(std::uint32_t index, std::size_t offset, std::span<char> bytes) const;
  void release_blocks(std::span<const std::uint32_t> blocks);

 private:
  std::uint32_t write_block(std::string_view bytes);

  kv::QueryResources& resources_;
  MemoryReservation file_size_;
  std::unique_ptr<kv::TemporaryFile> file_;
  std::uint32_t block_count_ = 0;
  std::vector<std::uint32_t> free_blocks_;
};

// Output that waits in an OutputFile, which outlives it.
class SpilledBytes {
 public:
  explicit SpilledBytes(OutputFile& file) : file_(file) {}
  SpilledBytes(const SpilledBytes&) = delete;
  SpilledBytes& operator=(const SpilledBytes&) = delete;
  ~SpilledBytes();

  // Call it once. Throws Error.
  void write_bytes(std::string_view bytes);
  // Appends the next `size` bytes to `output`. Throws Error.
  void read_bytes(std::size_t size, std::string& output);

 private:
  OutputFile& file_;
  std::vector<std::uint32_t> blocks_;
  std::size_t read_offset_ = 0;
};

}  // namespace interlock::pgwire

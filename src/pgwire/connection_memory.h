#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/memory_budget.h"
#include "kv/query_resources.h"

namespace interlock::pgwire {

// A connection may always have this much of each kind of memory, whatever the others hold.
inline constexpr std::size_t guaranteed_connection_bytes = std::size_t{256} << 10;

// Returns whether a connection that holds `held_bytes` may take `added_bytes` more of the node's
// connection memory. It must leave a quarter of its own amount free, so the one that holds most
// fails first. The last quarter of the budget is for small statements.
bool can_take_memory(const MemoryBudget& budget, std::size_t held_bytes, std::size_t added_bytes,
                     bool is_statement = false);
// Returns 53200 for `subject`, such as "a message".
Error make_connection_memory_error(const MemoryBudget& budget, std::string_view subject,
                                   std::size_t byte_count);

// Blocks of a temporary file, which the connections of one thread share so that they need no
// descriptors of their own. The file exists while a block is in use. Its methods throw Error.
class OutputFile {
 public:
  static constexpr std::size_t block_bytes = std::size_t{32} << 10;

  explicit OutputFile(kv::QueryResources& resources) : resources_(resources) {}

  // Returns the index of a new block that starts with `bytes`.
  std::uint32_t write_block(std::string_view bytes);
  void read_block(std::uint32_t index, std::size_t offset, std::span<char> bytes) const;
  void release_block(std::uint32_t index);

 private:
  kv::QueryResources& resources_;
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

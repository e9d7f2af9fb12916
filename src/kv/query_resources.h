#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/memory_budget.h"

namespace interlock::kv {

// A file without a name, which is deleted with this object. Its methods block, and throw Error.
class TemporaryFile {
 public:
  virtual ~TemporaryFile() = default;

  virtual void write(std::uint64_t offset, std::string_view bytes) = 0;
  // Fills `bytes`, which must be within the file.
  virtual void read(std::uint64_t offset, std::span<char> bytes) const = 0;
  // Fails unless the disk has `byte_count` free, beside what the node keeps for its data.
  virtual void check_free_space(std::uint64_t byte_count) const = 0;
};

// What the queries of one node share, at its gateways and at its site. Thread-safe.
class QueryResources {
 public:
  QueryResources() = default;
  explicit QueryResources(std::size_t memory_limit)
      : memory_(memory_limit),
        measured_memory_(3 * std::max(memory_limit, min_hard_limit)),
        cursor_memory_(std::max(memory_limit, min_hard_limit)),
        connection_memory_(measured_memory_.get_limit()) {}
  virtual ~QueryResources() = default;

  // What operators plan with: as it fills, they spill, read smaller pages, and wait.
  MemoryBudget& get_memory() { return memory_; }
  // The hard limit on all that running statements allocate; see QueryMeter.
  MemoryBudget& get_measured_memory() { return measured_memory_; }
  // The rows and suspended statements of cursors. A client can hold those without a time limit, so
  // they count toward neither budget above.
  MemoryBudget& get_cursor_memory() { return cursor_memory_; }
  // The messages, statements, parameters and unread results that clients' connections hold.
  MemoryBudget& get_connection_memory() { return connection_memory_; }
  // The unread results that wait in temporary files. Only the disk limits them.
  MemoryBudget& get_spilled_output() { return spilled_output_; }
  std::atomic<std::size_t>& get_suspended_cursor_count() { return suspended_cursor_count_; }
  // Returns null if there is no disk, as in a simulation. Throws Error.
  virtual std::unique_ptr<TemporaryFile> create_temporary_file() { return nullptr; }

 private:
  // A few values of the largest size must fit, however early operators are told to spill.
  static constexpr std::size_t min_hard_limit = std::size_t{256} << 20;

  MemoryBudget memory_;
  MemoryBudget measured_memory_;
  MemoryBudget cursor_memory_;
  MemoryBudget connection_memory_;
  MemoryBudget spilled_output_;
  std::atomic<std::size_t> suspended_cursor_count_ = 0;
};

// Has no limit and no disk.
inline QueryResources& get_unlimited_resources() {
  static QueryResources resources;
  return resources;
}

}  // namespace interlock::kv

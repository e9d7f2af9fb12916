#pragma once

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

  virtual void append(std::string_view bytes) = 0;
  // Fills `bytes`, which must be within the file.
  virtual void read(std::uint64_t offset, std::span<char> bytes) const = 0;
};

// What the queries of one node share, at its gateways and at its site. Thread-safe.
class QueryResources {
 public:
  QueryResources() = default;
  explicit QueryResources(std::size_t memory_limit) : memory_(memory_limit) {}
  virtual ~QueryResources() = default;

  MemoryBudget& get_memory() { return memory_; }
  // Returns null if there is no disk, as in a simulation. Throws Error.
  virtual std::unique_ptr<TemporaryFile> create_temporary_file() { return nullptr; }

 private:
  MemoryBudget memory_;
};

// Has no limit and no disk.
inline QueryResources& get_unlimited_resources() {
  static QueryResources resources;
  return resources;
}

}  // namespace interlock::kv

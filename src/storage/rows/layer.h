#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "storage/rows/sorted_run.h"

namespace interlock::storage {

// A key with its hash, which one lookup computes once for all layers.
struct HashedKey {
  explicit HashedKey(std::string_view bytes);

  std::string_view key;
  std::uint32_t hash;
};

// The search for one key through the layers.
struct Lookup {
  explicit Lookup(std::string_view bytes) : key(bytes) {}

  HashedKey key;
  bool is_resolved = false;
  std::optional<std::string_view> row;  // Points into the layer. nullopt if the key is absent.
};

// A layer's unflushed writes at one instant. They point into the layer.
struct PinnedWrites {
  std::string_view unsorted_batch;  // Newer than `runs`.
  RunList runs;
};

// Writes held in memory above RocksDB. A newer layer hides older ones. Thread-safe, except where a
// subclass says otherwise.
class Layer {
 public:
  virtual ~Layer() = default;

  // Resolves those of `lookups` that are unresolved and whose keys this layer knows.
  virtual void find_rows(std::span<Lookup> lookups) = 0;

  // Appends the unflushed writes to `runs`, and sorts those that are not yet sorted.
  virtual void collect_runs(RunList& runs) = 0;

  // As collect_runs(), but it neither sorts nor waits for a sort.
  virtual PinnedWrites pin_writes() = 0;

  // Reduces the number of runs that collect_runs() returns. Only on the flush thread.
  virtual void merge_runs() = 0;

  // As collect_runs(), and selects those writes for finish_flush(). One flush at a time.
  virtual void begin_flush(RunList& runs) = 0;
  // Call once RocksDB has the selected writes, on the oldest layer first.
  virtual void finish_flush() = 0;

  virtual std::size_t get_unflushed_bytes() const = 0;
  // The most memory that the layer's rows can take.
  virtual std::size_t get_capacity() const = 0;
  // True if the layer is worth keeping as a row cache after its flush.
  virtual bool is_cache() const = 0;
};

}  // namespace interlock::storage

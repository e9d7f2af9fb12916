#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/ids.h"
#include "kv/key_range.h"
#include "kv/write_tracker.h"

namespace interlock::kv {

enum class ScanOrder { ascending, descending };

// Returns false to end the scan. The views are valid during the call.
using RowVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view row)>;
// As RowVisitor. `row` is nullopt if `key` is absent.
using LookupVisitor =
    absl::FunctionRef<bool(std::string_view key, std::optional<std::string_view> row)>;
using PartitionVisitor =
    absl::FunctionRef<void(std::size_t partition, std::string_view key, std::string_view row)>;

// Thread-safe. A read sees every RowStore::apply_writes() that returned before it began. An I/O
// error or a checksum mismatch stops the process.
class RowReader {
 public:
  virtual ~RowReader() = default;

  // Returns false if `key` is absent.
  virtual bool read_row(std::string_view key, std::string& row) const = 0;
  // As read_row() for each of `keys` in order, but it may overlap their memory accesses.
  virtual void read_rows(std::span<const std::string_view> keys, LookupVisitor visitor) const {
    std::string row;
    for (const std::string_view key : keys) {
      const bool is_present = read_row(key, row);
      if (!visitor(key, is_present ? std::optional<std::string_view>(row) : std::nullopt)) return;
    }
  }
  // Loads the cached rows of `keys` into the processor's cache. Unless `is_cached` is empty, it
  // sets each element to whether a read of that key would need no file. Only a hint.
  virtual void prefetch_rows(std::span<const std::string_view> /*keys*/,
                             std::span<bool> is_cached) const {
    std::ranges::fill(is_cached, false);
  }
  // True if reads of uncached rows currently take too long for the replica thread. A read on
  // another thread caches its row. Only a hint; called on the replica thread.
  virtual bool needs_prefetch() const { return false; }
  // True while point reads often wait for the disk, so that a thread with other clients should
  // leave them to a worker. Only a hint.
  virtual bool has_slow_reads() const { return false; }
  virtual void scan_rows(const KeyRange& range, ScanOrder order, RowVisitor visitor) const = 0;
  // Visits `range` as at most `partition_count` partitions, which may run concurrently. Rethrows
  // an exception from `visitor`.
  virtual void scan_partitions(const KeyRange& range, std::size_t partition_count,
                               PartitionVisitor visitor) const = 0;
  // Returns null if the store does not track its writes.
  virtual const WriteTracker* get_write_tracker() const { return nullptr; }
};

// A store's rows at one instant, whatever is written later. A read throws Error (40001) if it
// touches a range that a later write has erased, because the store frees that range at once.
class PinnedRows : public RowReader {
 public:
  // Visits the blocks of memory that this object keeps alive. Pins share blocks.
  virtual void visit_memory_blocks(
      absl::FunctionRef<void(const void* block, std::size_t byte_count)> visitor) const = 0;
};

// The position in the Raft log from which replay resumes, and the state machine's memory there.
struct Checkpoint {
  LogIndex index = 0;
  Term term = 0;
  std::string state;
  // If set, it returns the state. A store calls encode_state(), on any thread, before it saves one.
  std::function<std::string()> state_encoder;

  void encode_state() {
    if (state_encoder) state = std::exchange(state_encoder, nullptr)();
  }
};

// An immutable copy of a store, as a sequence of opaque chunks of about 1 MiB at most.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;
  // Passes the next chunk to `on_chunk`, or nullopt after the last. One call at a time. The
  // callback is dropped if the reader is destroyed first.
  virtual void read_chunk(std::function<void(std::optional<std::string>)> on_chunk) = 0;
};

// Destroying a writer before install() discards its chunks and drops its callbacks.
class SnapshotWriter {
 public:
  virtual ~SnapshotWriter() = default;
  // Takes the chunks of a SnapshotReader in order.
  virtual void write_chunk(std::string chunk, std::function<void()> on_written) = 0;
  // Replaces the store's rows and checkpoint, atomically and durably. The caller applies no writes
  // and keeps the writer alive until `on_installed` runs.
  virtual void install(std::function<void()> on_installed) = 0;
};

// The methods declared here, and their callbacks, run on the owner's thread and do not block on
// I/O; no callback runs inside the call that registered it.
//
// After a crash the store holds its last durable checkpoint, and possibly later writes. That is
// safe because writes are absolute, so replaying the log from the checkpoint is idempotent.
class WritableRows : public RowReader {
 public:
  // Applies a write batch (kv/write_batch.h). It is not durable until the next checkpoint.
  virtual void apply_writes(std::string batch) = 0;
  // As apply_writes(), for a large batch that the caller keeps too.
  virtual void apply_shared_writes(const std::shared_ptr<const std::string>& batch) {
    apply_writes(*batch);
  }
  // True while unflushed writes exceed the memory budget. The caller then delays bulk writes.
  virtual bool is_overloaded() const = 0;

  // Returns the rows after exactly the writes applied before this call. It copies no row. The
  // result may be destroyed after the store, but not read.
  virtual std::shared_ptr<const PinnedRows> pin_rows() = 0;

  // Returns the last durable checkpoint; index is 0 for a new store.
  virtual Checkpoint get_checkpoint() const = 0;
  // Makes `checkpoint` and all earlier writes durable.
  virtual void save_checkpoint(Checkpoint checkpoint, std::function<void()> on_durable) = 0;
};

// A site's rows. Their owner is the replica thread.
class RowStore : public WritableRows {
 public:
  // True while the caller must delay every write, until a flush that is already due has ended.
  virtual bool is_saturated() const { return false; }

  // Returns the number of rows in `range`, to within a small factor, or 0 if it is not known.
  // Unlike the other methods it is thread-safe, and may block on I/O.
  virtual std::size_t estimate_row_count(const KeyRange& /*range*/) const { return 0; }
  // As estimate_row_count(), for the bytes that the rows take on disk or wait to be written.
  virtual std::size_t estimate_byte_count(const KeyRange& /*range*/) const { return 0; }

  // Returns a copy with exactly the writes applied before this call, and `checkpoint`.
  virtual std::unique_ptr<SnapshotReader> create_snapshot(Checkpoint checkpoint) = 0;
  virtual std::unique_ptr<SnapshotWriter> receive_snapshot() = 0;
};

}  // namespace interlock::kv

#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "storage/io/worker_thread.h"
#include "storage/rows/database.h"
#include "storage/rows/empty_range_cache.h"
#include "storage/rows/layer.h"
#include "storage/rows/read_load_meter.h"
#include "storage/rows/spinning_mutex.h"
#include "storage/rows/write_buffer.h"

namespace interlock::storage {

// An immutable list of layers above a database. Holding it keeps them all alive, so a reader is
// unaffected by flushes and by the installation of a snapshot.
struct Version {
  std::shared_ptr<Database> database;
  std::vector<std::shared_ptr<Layer>> layers;  // Newest first. The first takes new writes.

  // Returns the unflushed writes. Read the database only afterwards, so that a concurrent flush
  // cannot hide a write from both.
  RunList collect_runs() const;
};

// A position in a stack's writes.
struct WritePosition {
  std::shared_ptr<WriteBuffer> buffer;
  std::size_t offset = 0;
  std::uint64_t batch_count = 0;
};

// The write-back cache above RocksDB. Repeated writes of a row cost one flushed write, and flushed
// layers stay as a row cache until newer ones displace them. Thread-safe.
class LayerStack {
 public:
  // `flush_thread` sorts and flushes. It must stop before the stack is destroyed.
  LayerStack(std::shared_ptr<Database> database, std::size_t memory_bytes,
             WorkerThread& flush_thread);

  bool read_row(std::string_view key, std::string& row);
  void read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor);
  void prefetch_rows(std::span<const std::string_view> keys, std::span<bool> is_cached) const;
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor);
  ReadLoadMeter& get_read_load() { return read_load_; }
  bool has_slow_reads() const { return read_load_.is_slow(); }
  void apply_writes(std::string batch);
  // Call it about once a second, on the thread of apply_writes(). Once deletions have ended, it
  // flushes their tombstones, which are too small to fill a buffer.
  void flush_idle_tombstones();
  // As apply_writes(), in constant time.
  void apply_as_layer(std::shared_ptr<const std::string> batch, bool is_flush_urgent = false);
  bool is_overloaded() const;
  bool is_saturated() const;
  const kv::WriteTracker& get_write_tracker() const { return write_tracker_; }

  // Returns the position after the last write.
  WritePosition get_write_position() const;
  // Returns a key from `begin` on, before which the rows as of `position` have none.
  std::string skip_empty_range(std::string_view begin, const WritePosition& position);
  // False only if `key` has not been written after `position`.
  bool has_write_after(std::string_view key, const WritePosition& position) const;
  // Resolves `lookup` if position.buffer knows its row as of `position`. Returns false if that
  // row may differ from the current one.
  bool find_earlier_row(Lookup& lookup, const WritePosition& position) const;

  std::shared_ptr<const Version> get_version() const;
  // As get_version(). Every run costs a scan a binary search, so it also has the runs merged.
  std::shared_ptr<const Version> get_version_for_scan();
  // Returns a version that later writes do not change.
  std::shared_ptr<const Version> seal_version();

  // Makes the writes of `version` durable; see Database::write_runs(). Only on the flush thread.
  void flush_version(const Version& version, bool is_bulk = false);
  // Drops all layers and returns the previous database.
  std::shared_ptr<Database> replace_database(std::shared_ptr<Database> database);

 private:
  // Adds `lookups` to the active buffer. They missed that buffer of `version`.
  void cache_rows(const Version& version, std::span<const Lookup> lookups);
  // Seals the active buffer and starts another above `batch_layer`, if that is not null. Requires
  // mutex_.
  void push_layers(std::shared_ptr<Layer> batch_layer);
  void schedule_merge_if_due();
  void schedule_sort();
  void drop_flushed_layers();

  const std::size_t buffer_bytes_;
  WorkerThread& flush_thread_;

  ReadLoadMeter read_load_;
  std::atomic<std::size_t> queued_flush_count_ = 0;
  kv::WriteTracker write_tracker_;  // Written under mutex_.

  mutable SpinningMutex mutex_;
  // The following members, and the contents of *active_buffer_, are guarded by mutex_.
  std::shared_ptr<WriteBuffer> active_buffer_;
  std::shared_ptr<const Version> version_;
  EmptyRangeCache empty_ranges_;
  ReadLoadMeter::Clock::time_point cache_expiry_;  // A store that nobody reads keeps no cache.
  std::size_t erase_count_ = 0;  // Since the last flush_idle_tombstones() that flushed.
  std::size_t previous_erase_count_ = 0;
  std::size_t unsorted_bytes_ = 0;
  std::size_t unmerged_bytes_ = 0;
  std::size_t unscheduled_bytes_ = 0;  // In sealed layers that no flush task covers.
  std::size_t unscheduled_layer_count_ = 0;
};

}  // namespace interlock::storage

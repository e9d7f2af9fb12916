#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <stop_token>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/row_store.h"
#include "storage/io/failure.h"
#include "storage/rows/retained_rows.h"
#include "storage/rows/sorted_run.h"

namespace rocksdb {
class DB;
class Snapshot;
}  // namespace rocksdb

namespace interlock::storage {

// Fewer tombstones are not worth a flush or a compaction of their own.
inline constexpr std::size_t min_compacted_tombstone_count = 256;

// Reads every block of the SST file at `path`. Throws Error on a checksum mismatch.
void verify_table_file(const std::filesystem::path& path);

// Returns the names of the SST files that the MANIFEST of the database at `path` lists. Throws
// Error unless the database opens with at least `min_sequence_number`. Changes no file.
std::set<std::string> verify_database(const std::filesystem::path& path,
                                      std::uint64_t min_sequence_number);

// A database's rows between two flushes. It must be destroyed before its Database. Thread-safe.
class DatabaseSnapshot {
 public:
  explicit DatabaseSnapshot(rocksdb::DB& rocksdb);
  ~DatabaseSnapshot();

 private:
  friend class Database;
  struct BoundedIterator;

  // Opening an iterator costs as much as a short scan, so a snapshot keeps some. They keep their
  // files on disk, even after a compaction. take_idle_iterator() returns null if there is none.
  std::unique_ptr<BoundedIterator> take_idle_iterator() const;
  void add_idle_iterator(std::unique_ptr<BoundedIterator> iterator) const;
  void close_idle_iterators() const;
  // Call it before the files of `range` are deleted.
  void retain_range(const kv::KeyRange& range);
  // Returns null unless a later flush has erased a range that has `begin` or overlaps [begin, end).
  // Ask once the RocksDB iterator or row is obtained, because the flush may be concurrent.
  RetainedRows* find_retained_rows(std::string_view begin, std::string_view end) const;
  // Returns the empty ranges that have `begin`, or overlap [begin, end).
  std::vector<kv::KeyRange> find_empty_ranges(std::string_view begin, std::string_view end) const;

  rocksdb::DB& rocksdb_;
  const rocksdb::Snapshot* const snapshot_;
  std::atomic<bool> has_erased_ranges_ = false;
  mutable std::mutex mutex_;  // Guards the members below.
  mutable std::vector<std::unique_ptr<BoundedIterator>> idle_iterators_;
  std::vector<kv::KeyRange> erased_ranges_;
  std::unique_ptr<RetainedRows> retained_rows_;  // Null until a range is erased.
  // These have no rows, although RocksDB may show those of later files in them. A file that
  // overlaps no row gets no sequence number, because with one RocksDB would rewrite it later.
  std::vector<kv::KeyRange> empty_ranges_;
};

// One RocksDB directory. Rows enter it only as sorted files, so it needs neither a write-ahead log
// nor a memtable for them. Reads are thread-safe and stop the process on failure; the other methods
// run on one thread and throw Error.
class Database {
 public:
  enum class OpenMode { create, open_existing };

  Database(std::filesystem::path path, OpenMode mode, std::size_t block_cache_bytes);
  ~Database();

  // These read the current rows if `snapshot` is null.
  bool read_row(std::string_view key, std::string& row,
                const DatabaseSnapshot* snapshot = nullptr) const;
  // Sets the element of `rows` for each of the leading `keys`, and returns their number. It stops
  // after a few megabytes. That is cheaper than read_row() for each.
  std::size_t read_rows(std::span<const std::string_view> keys,
                        std::span<std::optional<std::string>> rows) const;
  // Visits `range` as it is after the writes of `runs`.
  // Adds the tombstones before the first row to `tombstone_count`, before it visits that row.
  void scan_rows(const RunList& runs, const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor, const DatabaseSnapshot* snapshot = nullptr,
                 std::size_t* tombstone_count = nullptr) const;
  // Returns the rows after the last write_runs() that has finished.
  std::shared_ptr<const DatabaseSnapshot> get_snapshot() const;
  // Counts the flushed rows, as they are stored.
  std::uint64_t estimate_byte_count(std::string_view begin, std::string_view end) const;
  // The same for the keys and rows themselves, by the compression ratio of the range's files.
  std::uint64_t estimate_uncompressed_bytes(const kv::KeyRange& range) const;
  // Returns at most `part_count` adjacent ranges that cover `range` and hold similar numbers of
  // flushed bytes.
  std::vector<kv::KeyRange> split_range(const kv::KeyRange& range, std::size_t part_count) const;

  // Applies `runs` durably. With `is_bulk`, each key space with many writes gets its own files,
  // which can then enter the last level without a compaction.
  void write_runs(const RunList& runs, bool is_bulk);

  // Compacts the range with the most tombstones for its rows, if that is worth it, and returns
  // whether it did. For one thread, which need not be that of the other methods. Call it about
  // once a second, because it also releases the files that idle iterators keep.
  bool compact_tombstones(const std::stop_token& stop_token);
  // The same for the longest series of adjacent small files.
  bool merge_small_files(const std::stop_token& stop_token);

  // Rises with every write_runs(), and survives reopening.
  std::uint64_t get_sequence_number() const;

  // Creates the directory `target` with hard links to the current files.
  void create_copy(const std::filesystem::path& target) const;

  // Makes the destructor remove the directory.
  void mark_obsolete() { is_obsolete_ = true; }

 private:
  std::string find_split_key(const kv::KeyRange& range, std::uint64_t byte_count) const;
  void erase_range(const kv::KeyRange& range);
  void compact_range(std::string_view smallest_key, std::string_view largest_key,
                     const std::stop_token& stop_token);
  void renew_snapshot();
  // Call it before a file with the keys of `range` is ingested.
  void hide_from_snapshots(const kv::KeyRange& range);

  const std::filesystem::path path_;
  std::unique_ptr<rocksdb::DB> rocksdb_;
  std::atomic<bool> is_obsolete_ = false;
  // The newest, and that of the oldest snapshot, when compact_tombstones() last had nothing to do.
  std::pair<std::uint64_t, std::uint64_t> inspected_sequence_numbers_;
  // Readers share one snapshot, because taking another waits for RocksDB's mutex.
  mutable std::mutex snapshot_mutex_;
  std::shared_ptr<DatabaseSnapshot> snapshot_;  // Guarded by snapshot_mutex_.
  std::vector<std::weak_ptr<DatabaseSnapshot>> live_snapshots_;
};

}  // namespace interlock::storage

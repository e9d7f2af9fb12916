#include "storage/rows/database.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/fixed_array.h>
#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/env.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/perf_context.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>

#include <algorithm>
#include <climits>
#include <cstdarg>
#include <optional>

#include "kv/query_meter.h"
#include "storage/io/failure.h"
#include "storage/io/file.h"
#include "storage/rows/small_files.h"

namespace interlock::storage {
namespace {

constexpr std::uint64_t target_file_bytes = std::uint64_t{32} << 20;

constexpr std::size_t max_idle_iterator_count = 32;  // Of one snapshot.
// The iterator of a longer scan may have buffers for reading ahead, so it is not kept.
constexpr std::size_t max_short_scan_step_count = 256;

constexpr std::uint64_t min_part_bytes = std::uint64_t{512} << 10;  // Of a parallel scan.
constexpr int max_bisection_step_count = 512;
// A compaction for tombstones rewrites at most about 4 rows for each that it removes.
constexpr double min_compacted_tombstone_share = 0.2;

// Returns the mean of the bounds, read as base-256 fractions.
std::string find_middle_key(const kv::KeyRange& range) {
  const auto get_digit = [](std::string_view key, std::size_t index) -> unsigned {
    return index < key.size() ? static_cast<unsigned char>(key[index]) : 0;
  };
  std::string middle(std::max(range.begin.size(), range.end.size()) + 1, '\0');
  unsigned carry = 0;
  for (std::size_t index = middle.size(); index-- > 0; carry >>= 8) {
    carry += get_digit(range.begin, index) + get_digit(range.end, index);
    middle[index] = static_cast<char>(carry);
  }
  for (char& digit : middle) {
    const unsigned value = carry << 8 | static_cast<unsigned char>(digit);
    digit = static_cast<char>(value / 2);
    carry = value % 2;
  }
  if (middle.back() == '\0') middle.pop_back();
  return middle;
}

std::vector<kv::KeyRange> select_overlapping_ranges(const std::vector<kv::KeyRange>& ranges,
                                                    std::string_view begin, std::string_view end) {
  std::vector<kv::KeyRange> selected;
  for (const kv::KeyRange& range : ranges) {
    if (range.contains(begin) || (begin < range.begin && range.begin < end))
      selected.push_back(range);
  }
  return selected;
}

// Moves `iterator` on in `order`, until its key is in none of `ranges`. Returns false at the end.
bool skip_ranges(rocksdb::Iterator& iterator, const std::vector<kv::KeyRange>& ranges,
                 kv::ScanOrder order) {
  while (iterator.Valid()) {
    const auto range = std::ranges::find_if(ranges, [&](const kv::KeyRange& candidate) {
      return candidate.contains(iterator.key().ToStringView());
    });
    if (range == ranges.end()) return true;
    if (order == kv::ScanOrder::ascending) {
      iterator.Seek(range->end);
    } else if (iterator.SeekForPrev(range->begin);
               iterator.Valid() && iterator.key() == range->begin) {
      iterator.Prev();
    }
  }
  return false;
}

// `snapshot` may be null.
rocksdb::ReadOptions make_scan_options(const rocksdb::Snapshot* snapshot) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  // Without this, RocksDB 7.8 silently skips the rest of a level if it cannot read the first block
  // of a file (facebook/rocksdb#11782). So the database must never hold a range tombstone.
  options.ignore_range_deletions = true;
  return options;
}

StorageError convert_status(const rocksdb::Status& status, const std::filesystem::path& path) {
  const std::string cause = fmt::format("RocksDB in \"{}\": {}", path.native(), status.ToString());
  if (status.IsNoSpace()) return make_disk_full_error(cause);
  const bool is_corrupt = status.IsCorruption() || status.IsPathNotFound() || status.IsNotFound() ||
                          status.IsInvalidArgument();
  return is_corrupt ? make_corruption_error(cause) : make_io_error(cause);
}

void check_status(const rocksdb::Status& status, const std::filesystem::path& path) {
  if (!status.ok()) throw convert_status(status, path);
}

// Without it, RocksDB would turn read-only after a failed compaction and the node would go on.
class FailureListener final : public rocksdb::EventListener {
 public:
  explicit FailureListener(std::filesystem::path path) : path_(std::move(path)) {}

  void OnBackgroundError(rocksdb::BackgroundErrorReason, rocksdb::Status* status) override {
    stop_process(convert_status(*status, path_));
  }

 private:
  std::filesystem::path path_;
};

// RocksDB's own logger writes again after a failed write, which fails an assertion in Debian's
// build. Every failure that matters also arrives as a status, or at FailureListener.
class NullLogger final : public rocksdb::Logger {
 public:
  void Logv(const char*, va_list) override {}
  void Logv(rocksdb::InfoLogLevel, const char*, va_list) override {}
};

// journal/row_store.md has the measurements behind these values.
rocksdb::Options make_options(std::size_t block_cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.format_version = 5;
  table.checksum = rocksdb::kXXH3;
  table.block_size = 4096;
  table.index_block_restart_interval = 16;  // A smaller index takes fewer CPU cache misses.
  table.block_cache = rocksdb::NewLRUCache(block_cache_bytes, /*num_shard_bits=*/3);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));

  rocksdb::Options options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  // This disables RocksDB 7.8's trivial moves from level 0, which do not check for a running
  // compaction into the same range, and so can leave overlapping files in one level.
  options.compression_per_level.assign(options.num_levels, options.compression);
  options.target_file_size_base = target_file_bytes;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = std::uint64_t{512} << 20;
  options.max_bytes_for_level_multiplier = 8;
  options.level0_file_num_compaction_trigger = 12;
  // RowStore::is_overloaded() is the only flow control.
  options.level0_slowdown_writes_trigger = INT_MAX / 4;
  options.level0_stop_writes_trigger = INT_MAX / 4;
  options.soft_pending_compaction_bytes_limit = 0;
  options.hard_pending_compaction_bytes_limit = 0;
  options.max_background_jobs = 3;
  options.write_buffer_size = std::size_t{1} << 20;  // No row enters the memtable.
  options.compaction_readahead_size = std::size_t{2} << 20;
  options.bytes_per_sync = std::uint64_t{1} << 20;  // Keeps the log's fdatasync queue short.
  options.allow_fallocate = false;
  options.max_manifest_file_size = std::uint64_t{16} << 20;
  options.info_log = std::make_shared<NullLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

// Counts the tombstones that a scan on this thread steps over, until finish().
class TombstoneCounter {
 public:
  // Does nothing if `count` is null.
  explicit TombstoneCounter(std::size_t* count) : count_(count) {
    rocksdb::SetPerfLevel(count_ == nullptr ? rocksdb::kDisable : rocksdb::kEnableCount);
    if (count_ != nullptr) rocksdb::get_perf_context()->internal_delete_skipped_count = 0;
  }
  TombstoneCounter(const TombstoneCounter&) = delete;
  TombstoneCounter& operator=(const TombstoneCounter&) = delete;
  ~TombstoneCounter() { finish(); }

  // For one that is not yet in RocksDB.
  void add_tombstone() {
    if (count_ != nullptr) ++*count_;
  }

  void finish() {
    if (count_ == nullptr) return;
    *std::exchange(count_, nullptr) += rocksdb::get_perf_context()->internal_delete_skipped_count;
    rocksdb::SetPerfLevel(rocksdb::kDisable);
  }

 private:
  std::size_t* count_;
};

struct FileSummary {
  std::string smallest_key;
  std::string largest_key;
  std::uint64_t row_count = 0;
  std::uint64_t tombstone_count = 0;
};

std::vector<FileSummary> summarize_files(rocksdb::DB& database, const std::filesystem::path& path) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  rocksdb::TablePropertiesCollection properties;
  check_status(database.GetPropertiesOfAllTables(&properties), path);
  std::vector<FileSummary> summaries;
  for (const rocksdb::LiveFileMetaData& file : files) {
    const auto found = properties.find(file.db_path + file.name);
    if (found == properties.end()) continue;  // A compaction has just replaced it.
    const rocksdb::TableProperties& table = *found->second;
    summaries.push_back({file.smallestkey, file.largestkey, table.num_entries - table.num_deletions,
                         table.num_deletions});
  }
  return summaries;
}

// Returns the file in whose range the tombstones delete the largest share of the rows, if enough.
const FileSummary* find_densest_file(const std::vector<FileSummary>& files) {
  const FileSummary* densest = nullptr;
  double max_share = min_compacted_tombstone_share;
  for (const FileSummary& file : files) {
    if (file.tombstone_count < min_compacted_tombstone_count) continue;
    std::uint64_t row_count = 1;
    std::uint64_t tombstone_count = 0;
    for (const FileSummary& other : files) {
      if (other.smallest_key > file.largest_key || other.largest_key < file.smallest_key) continue;
      row_count += other.row_count;
      // Those of a wider file may delete rows elsewhere.
      if (other.smallest_key >= file.smallest_key || other.largest_key <= file.largest_key) {
        tombstone_count += other.tombstone_count;
      }
    }
    const double share = static_cast<double>(tombstone_count) / static_cast<double>(row_count);
    if (share < max_share) continue;
    max_share = share;
    densest = &file;
  }
  return densest;
}

// Writes sorted files, and adds them to a database atomically and durably.
class Ingestion {
 public:
  // Each of `separate_key_spaces` shares no file with another key space.
  Ingestion(rocksdb::DB& database, std::filesystem::path path,
            absl::flat_hash_set<std::string_view> separate_key_spaces = {})
      : database_(database),
        path_(std::move(path)),
        separate_key_spaces_(std::move(separate_key_spaces)),
        writer_(rocksdb::EnvOptions(), database.GetOptions(), /*column_family=*/nullptr,
                /*invalidate_page_cache=*/false) {}

  // Keys must ascend.
  void add_write(const kv::Write& write) {
    bool is_boundary = file_paths_.empty() || writer_.FileSize() >= 2 * target_file_bytes;
    if (const std::string_view key_space = write.key.substr(0, kv::key_space_size);
        key_space != key_space_) {
      is_boundary = is_boundary || separate_key_spaces_.contains(key_space) ||
                    separate_key_spaces_.contains(key_space_);
      key_space_ = key_space;
    }
    if (is_boundary) start_file();
    check_status(write.kind == kv::WriteKind::put ? writer_.Put(write.key, write.value)
                                                  : writer_.Delete(write.key),
                 path_);
  }

  // First passes the range of each file to `on_file`.
  void ingest_files(absl::FunctionRef<void(const kv::KeyRange&)> on_file) {
    if (file_paths_.empty()) return;
    finish_file();
    std::ranges::for_each(file_ranges_, on_file);
    rocksdb::IngestExternalFileOptions options;
    options.move_files = true;
    options.write_global_seqno = false;    // Files stay immutable, so snapshots can share them.
    options.snapshot_consistency = false;  // See DatabaseSnapshot::empty_ranges_.
    check_status(database_.IngestExternalFile(file_paths_, options), path_);
  }

 private:
  void finish_file() {
    rocksdb::ExternalSstFileInfo file;
    check_status(writer_.Finish(&file), path_);
    file_ranges_.push_back({file.smallest_key, file.largest_key + '\0'});
  }

  void start_file() {
    if (!file_paths_.empty()) finish_file();
    // RocksDB ignores a failure to unlink an ingested file, so a used name may still refer to a
    // live file, which Open() would truncate. Database() removes such names.
    static std::atomic<std::uint64_t> next_file_number = 0;
    file_paths_.push_back(path_ / "ingest" / fmt::format("{}.sst", next_file_number++));
    check_status(writer_.Open(file_paths_.back()), path_);
  }

  rocksdb::DB& database_;
  const std::filesystem::path path_;
  const absl::flat_hash_set<std::string_view> separate_key_spaces_;
  rocksdb::SstFileWriter writer_;
  std::vector<std::string> file_paths_;
  std::vector<kv::KeyRange> file_ranges_;
  std::string key_space_;  // Of the last write.
};

}  // namespace

void verify_table_file(const std::filesystem::path& path) {
  check_status(rocksdb::VerifySstFileChecksum(make_options(0), rocksdb::EnvOptions(), path),
               path.parent_path());
}

// RocksDB takes a truncated MANIFEST for a torn write, and opens an older state with no error.
// Unless it is read-only, it then deletes the files of the later states.
std::set<std::string> verify_database(const std::filesystem::path& path,
                                      std::uint64_t min_sequence_number) {
  rocksdb::Options options = make_options(0);
  options.max_open_files = 20;  // Otherwise it loads the index and the filter of every file.
  rocksdb::DB* opened = nullptr;
  check_status(rocksdb::DB::OpenForReadOnly(options, path, &opened), path);
  const std::unique_ptr<rocksdb::DB> database(opened);
  if (database->GetLatestSequenceNumber() < min_sequence_number) {
    throw make_corruption_error(
        fmt::format("RocksDB in \"{}\" has sequence_number={}, but its checkpoint requires {}",
                    path.native(), database->GetLatestSequenceNumber(), min_sequence_number));
  }
  std::vector<rocksdb::LiveFileMetaData> files;
  database->GetLiveFilesMetaData(&files);
  std::set<std::string> file_names;
  for (const rocksdb::LiveFileMetaData& file : files) file_names.insert(file.relative_filename);
  return file_names;
}

// RocksDB reads the bounds at each seek.
struct DatabaseSnapshot::BoundedIterator {
  rocksdb::Slice lower_bound;
  rocksdb::Slice upper_bound;
  std::unique_ptr<rocksdb::Iterator> iterator;
};

// While a snapshot with sequence number 0 exists, a compaction of RocksDB 7.8 drops the rows that
// have that number. Such a database has never finished a flush, so it counts as empty.
DatabaseSnapshot::DatabaseSnapshot(rocksdb::DB& rocksdb)
    : rocksdb_(rocksdb),
      snapshot_(rocksdb.GetLatestSequenceNumber() == 0 ? nullptr : rocksdb.GetSnapshot()) {
  if (snapshot_ == nullptr) empty_ranges_.push_back({"", "\xff"});
}

DatabaseSnapshot::~DatabaseSnapshot() {
  idle_iterators_.clear();
  retained_rows_.reset();
  if (snapshot_ != nullptr) rocksdb_.ReleaseSnapshot(snapshot_);
}

std::unique_ptr<DatabaseSnapshot::BoundedIterator> DatabaseSnapshot::take_idle_iterator() const {
  const std::lock_guard lock(mutex_);
  if (idle_iterators_.empty()) return nullptr;
  std::unique_ptr<BoundedIterator> iterator = std::move(idle_iterators_.back());
  idle_iterators_.pop_back();
  return iterator;
}

void DatabaseSnapshot::add_idle_iterator(std::unique_ptr<BoundedIterator> iterator) const {
  const std::lock_guard lock(mutex_);
  if (idle_iterators_.size() < max_idle_iterator_count)
    idle_iterators_.push_back(std::move(iterator));
}

void DatabaseSnapshot::close_idle_iterators() const {
  std::vector<std::unique_ptr<BoundedIterator>> iterators;  // Closed after the lock ends.
  const std::lock_guard lock(mutex_);
  iterators.swap(idle_iterators_);
}

void DatabaseSnapshot::retain_range(const kv::KeyRange& range) {
  if (snapshot_ == nullptr) return;  // It has no rows.
  const std::lock_guard lock(mutex_);
  if (!retained_rows_) {
    rocksdb::ReadOptions options = make_scan_options(snapshot_);
    options.background_purge_on_iterator_cleanup = true;  // Any thread may release a snapshot.
    retained_rows_ = std::make_unique<RetainedRows>(
        std::unique_ptr<rocksdb::Iterator>(rocksdb_.NewIterator(options)), empty_ranges_);
  }
  erased_ranges_.push_back(range);
  has_erased_ranges_ = true;
}

RetainedRows* DatabaseSnapshot::find_retained_rows(std::string_view begin,
                                                   std::string_view end) const {
  if (!has_erased_ranges_) return nullptr;
  const std::lock_guard lock(mutex_);
  return select_overlapping_ranges(erased_ranges_, begin, end).empty() ? nullptr
                                                                       : retained_rows_.get();
}

std::vector<kv::KeyRange> DatabaseSnapshot::find_empty_ranges(std::string_view begin,
                                                              std::string_view end) const {
  const std::lock_guard lock(mutex_);
  return select_overlapping_ranges(empty_ranges_, begin, end);
}

Database::Database(std::filesystem::path path, OpenMode mode, std::size_t block_cache_bytes)
    : path_(std::move(path)) {
  rocksdb::Options options = make_options(block_cache_bytes);
  options.listeners.push_back(std::make_shared<FailureListener>(path_));
  options.create_if_missing = mode == OpenMode::create;
  rocksdb::DB* opened = nullptr;
  check_status(rocksdb::DB::Open(options, path_, &opened), path_);
  rocksdb_.reset(opened);
  std::filesystem::remove_all(path_ / "ingest");
  std::filesystem::create_directory(path_ / "ingest");
  renew_snapshot();
}

Database::~Database() {
  snapshot_.reset();
  rocksdb_.reset();
  std::error_code ignored;  // The next start removes what is left.
  if (is_obsolete_) std::filesystem::remove_all(path_, ignored);
}

std::shared_ptr<const DatabaseSnapshot> Database::get_snapshot() const {
  const std::lock_guard lock(snapshot_mutex_);
  return snapshot_;
}

void Database::renew_snapshot() {
  auto snapshot = std::make_shared<DatabaseSnapshot>(*rocksdb_);
  std::erase_if(live_snapshots_, [](const auto& live) { return live.expired(); });
  live_snapshots_.push_back(snapshot);
  const std::lock_guard lock(snapshot_mutex_);
  snapshot_.swap(snapshot);
}

// If a snapshot has a row in `range`, then RocksDB still stores it, and so numbers the file.
void Database::hide_from_snapshots(const kv::KeyRange& range) {
  for (const std::weak_ptr<DatabaseSnapshot>& live : live_snapshots_) {
    const std::shared_ptr<DatabaseSnapshot> snapshot = live.lock();
    if (!snapshot) continue;
    // Retained rows do not count, because RocksDB no longer compares new files with theirs.
    const rocksdb::Slice upper_bound(range.end);
    rocksdb::ReadOptions options = make_scan_options(snapshot->snapshot_);
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(rocksdb_->NewIterator(options));
    iterator->Seek(range.begin);
    if (skip_ranges(*iterator, snapshot->find_empty_ranges(range.begin, range.end),
                    kv::ScanOrder::ascending)) {
      continue;
    }
    if (!iterator->status().ok()) stop_process(convert_status(iterator->status(), path_));
    const std::lock_guard lock(snapshot->mutex_);
    snapshot->empty_ranges_.push_back(range);
  }
}

std::size_t Database::read_rows(std::span<const std::string_view> keys,
                                std::span<std::optional<std::string>> rows) const {
  constexpr std::size_t max_key_count = 32;  // RocksDB's own batch.
  const std::size_t count = std::min(keys.size(), max_key_count);
  rocksdb::SetPerfLevel(rocksdb::kDisable);
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.value_size_soft_limit = std::uint64_t{1} << 20;
  const absl::FixedArray<rocksdb::Slice, max_key_count> slices(keys.begin(), keys.begin() + count);
  absl::FixedArray<rocksdb::PinnableSlice, max_key_count> values(count);
  absl::FixedArray<rocksdb::Status, max_key_count> statuses(count);
  if (count > 1) {
    rocksdb_->MultiGet(options, rocksdb_->DefaultColumnFamily(), count, slices.data(),
                       values.data(), statuses.data());
  }
  std::size_t index = 0;
  for (; count > 1 && index < count && !statuses[index].IsAborted(); ++index) {
    const rocksdb::Status& status = statuses[index];
    if (!status.ok() && !status.IsNotFound()) stop_process(convert_status(status, path_));
    rows[index] = status.ok() ? std::optional(values[index].ToString()) : std::nullopt;
  }
  if (index > 0) return index;
  if (!read_row(keys.front(), rows.front().emplace())) rows.front().reset();
  return 1;
}

bool Database::read_row(std::string_view key, std::string& row,
                        const DatabaseSnapshot* snapshot) const {
  rocksdb::SetPerfLevel(rocksdb::kDisable);
  rocksdb::ReadOptions options;
  if (snapshot != nullptr) options.snapshot = snapshot->snapshot_;
  options.fill_cache = false;  // The write buffer caches the row, in a fraction of the space.
  const rocksdb::Status status = rocksdb_->Get(options, key, &row);
  if (!status.ok() && !status.IsNotFound()) stop_process(convert_status(status, path_));
  if (snapshot != nullptr && snapshot->find_retained_rows(key, key) != nullptr) {
    bool is_present = false;
    scan_rows(
        {}, {std::string(key), std::string(key) + '\0'}, kv::ScanOrder::ascending,
        [&](std::string_view, std::string_view retained_row) {
          row = retained_row;
          is_present = true;
          return false;
        },
        snapshot);
    return is_present;
  }
  return status.ok() && (snapshot == nullptr || snapshot->find_empty_ranges(key, key).empty());
}

void Database::scan_rows(const RunList& runs, const kv::KeyRange& range, kv::ScanOrder order,
                         kv::RowVisitor visitor, const DatabaseSnapshot* snapshot,
                         std::size_t* tombstone_count) const {
  if (range.begin >= range.end) return;
  TombstoneCounter counter(tombstone_count);
  auto bounded = snapshot != nullptr ? snapshot->take_idle_iterator() : nullptr;
  if (!bounded) bounded = std::make_unique<DatabaseSnapshot::BoundedIterator>();
  bounded->lower_bound = range.begin;
  bounded->upper_bound = range.end;
  if (!bounded->iterator) {
    rocksdb::ReadOptions options =
        make_scan_options(snapshot != nullptr ? snapshot->snapshot_ : nullptr);
    options.iterate_lower_bound = &bounded->lower_bound;
    options.iterate_upper_bound = &bounded->upper_bound;
    bounded->iterator.reset(rocksdb_->NewIterator(options));
  }
  rocksdb::Iterator* iterator = bounded->iterator.get();
  std::size_t step_count = 0;
  const absl::Cleanup keep_iterator = [&] {
    if (snapshot != nullptr && step_count <= max_short_scan_step_count)
      snapshot->add_idle_iterator(std::move(bounded));
  };
  std::unique_ptr<rocksdb::Iterator> retained_iterator;
  const bool is_ascending = order == kv::ScanOrder::ascending;
  // The iterator sees no file that is ingested or deleted after this.
  std::vector<kv::KeyRange> empty_ranges;
  if (RetainedRows* retained =
          snapshot != nullptr ? snapshot->find_retained_rows(range.begin, range.end) : nullptr) {
    retained_iterator = retained->create_iterator(range);
    iterator = retained_iterator.get();
    empty_ranges = select_overlapping_ranges(retained->get_empty_ranges(), range.begin, range.end);
  } else if (snapshot != nullptr) {
    empty_ranges = snapshot->find_empty_ranges(range.begin, range.end);
  }

  const auto visit_row = [&](std::string_view key, std::string_view row) {
    counter.finish();
    return visitor(key, row);
  };
  RunMerger merger(runs, &range, order);
  const kv::Write* write = merger.take_write();
  const auto visit_write = [&] {
    const kv::Write& current = *std::exchange(write, merger.take_write());
    if (current.kind == kv::WriteKind::put) return visit_row(current.key, current.value);
    counter.add_tombstone();
    return true;
  };
  const auto move_iterator = [&] {
    const kv::QueryMeter::Scope unmetered(nullptr);  // It fills the block cache.
    if (step_count++ == 0) {
      is_ascending ? iterator->SeekToFirst() : iterator->SeekToLast();
    } else {
      is_ascending ? iterator->Next() : iterator->Prev();
    }
    return skip_ranges(*iterator, empty_ranges, order);
  };
  while (move_iterator()) {
    const std::string_view key = iterator->key().ToStringView();
    bool is_hidden = merger.is_in_erased_range(key);
    while (write != nullptr && (is_ascending ? write->key <= key : write->key >= key)) {
      is_hidden = is_hidden || write->key == key;
      if (!visit_write()) return;
    }
    if (!is_hidden && !visit_row(key, iterator->value().ToStringView())) return;
  }
  if (!iterator->status().ok()) stop_process(convert_status(iterator->status(), path_));
  while (write != nullptr) {
    if (!visit_write()) return;
  }
}

std::uint64_t Database::estimate_byte_count(std::string_view begin, std::string_view end) const {
  const rocksdb::Range range(begin, end);
  std::uint64_t byte_count = 0;
  check_status(rocksdb_->GetApproximateSizes(&range, 1, &byte_count), path_);
  return byte_count;
}

std::uint64_t Database::estimate_uncompressed_bytes(const kv::KeyRange& range) const {
  constexpr std::uint64_t key_suffix_bytes = 8;  // RocksDB's sequence number and type.
  const rocksdb::Range bounds(range.begin, range.end);
  rocksdb::TablePropertiesCollection files;
  check_status(
      rocksdb_->GetPropertiesOfTablesInRange(rocksdb_->DefaultColumnFamily(), &bounds, 1, &files),
      path_);
  std::uint64_t raw_bytes = 0;
  std::uint64_t file_bytes = 0;
  for (const auto& [name, file] : files) {
    raw_bytes += file->raw_key_size - key_suffix_bytes * file->num_entries + file->raw_value_size;
    file_bytes += file->data_size + file->index_size + file->filter_size;
  }
  if (file_bytes == 0) return 0;
  const double ratio = static_cast<double>(raw_bytes) / static_cast<double>(file_bytes);
  return static_cast<std::uint64_t>(
      ratio * static_cast<double>(estimate_byte_count(range.begin, range.end)));
}

// Bisects the keys until the part before the key is within 1/16 of `byte_count`.
std::string Database::find_split_key(const kv::KeyRange& range, std::uint64_t byte_count) const {
  kv::KeyRange candidates = range;
  for (int step = 0; step < max_bisection_step_count; ++step) {
    std::string middle = find_middle_key(candidates);
    if (!candidates.contains(middle)) break;
    const std::uint64_t estimate = estimate_byte_count(range.begin, middle);
    if (std::max(estimate, byte_count) - std::min(estimate, byte_count) <= byte_count / 16)
      return middle;
    (estimate < byte_count ? candidates.begin : candidates.end) = std::move(middle);
  }
  return candidates.begin;
}

std::vector<kv::KeyRange> Database::split_range(const kv::KeyRange& range,
                                                std::size_t part_count) const {
  const std::uint64_t byte_count = estimate_byte_count(range.begin, range.end);
  part_count = std::min<std::uint64_t>(part_count, byte_count / min_part_bytes);
  std::vector<kv::KeyRange> parts = {range};
  while (parts.size() < part_count) {
    std::string key = find_split_key(parts.back(), byte_count / part_count);
    parts.back().end = key;
    parts.push_back({std::move(key), range.end});
  }
  return parts;
}

void Database::write_runs(const RunList& runs, bool is_bulk) {
  for (const auto& run : runs) {
    for (const kv::KeyRange& range : run->erased_ranges) erase_range(range);
  }
  Ingestion ingestion(
      *rocksdb_, path_,
      is_bulk ? list_large_key_spaces(runs) : absl::flat_hash_set<std::string_view>());
  RunMerger merger(runs);
  while (const kv::Write* write = merger.take_write()) ingestion.add_write(*write);
  const std::uint64_t sequence_number = get_sequence_number();
  ingestion.ingest_files([this](const kv::KeyRange& range) { hide_from_snapshots(range); });
  if (get_sequence_number() == sequence_number) {
    // Files that overlap no others take no sequence number. No row has the empty key.
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    check_status(rocksdb_->Delete(options, ""), path_);
    check_status(rocksdb_->Flush(rocksdb::FlushOptions()), path_);
  }
  renew_snapshot();
}

// Removing files can expose older rows of `range`. The run hides them until the flush ends, and
// after a crash the log erases the range again.
void Database::erase_range(const kv::KeyRange& range) {
  for (const std::weak_ptr<DatabaseSnapshot>& live : live_snapshots_) {
    if (const std::shared_ptr<DatabaseSnapshot> snapshot = live.lock())
      snapshot->retain_range(range);
  }
  const rocksdb::Slice begin(range.begin);
  const rocksdb::Slice end(range.end);
  rocksdb::ColumnFamilyHandle* family = rocksdb_->DefaultColumnFamily();
  check_status(
      rocksdb::DeleteFilesInRange(rocksdb_.get(), family, &begin, &end, /*include_end=*/false),
      path_);
  Ingestion ingestion(*rocksdb_, path_);
  scan_rows({}, range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view) {
    ingestion.add_write({kv::WriteKind::erase, key});
    return true;
  });
  ingestion.ingest_files([](const kv::KeyRange&) {});
  // Frees the space now: size-based compaction might never reach the range.
  check_status(rocksdb_->SuggestCompactRange(family, &begin, &end), path_);
}

bool Database::compact_tombstones(const std::stop_token& stop_token) {
  get_snapshot()->close_idle_iterators();
  // A snapshot can keep tombstones, so they are tried again once it is released.
  std::pair<std::uint64_t, std::uint64_t> sequence_numbers(get_sequence_number(), 0);
  rocksdb_->GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence,
                           &sequence_numbers.second);
  if (sequence_numbers == inspected_sequence_numbers_) return false;
  const std::vector<FileSummary> files = summarize_files(*rocksdb_, path_);
  const FileSummary* file = find_densest_file(files);
  const auto count_tombstones = [](const std::vector<FileSummary>& summaries) {
    std::uint64_t count = 0;
    for (const FileSummary& summary : summaries) count += summary.tombstone_count;
    return count;
  };
  if (file == nullptr) {
    inspected_sequence_numbers_ = sequence_numbers;
    return false;
  }
  compact_range(file->smallest_key, file->largest_key, stop_token);
  if (count_tombstones(summarize_files(*rocksdb_, path_)) >= count_tombstones(files)) {
    inspected_sequence_numbers_ = sequence_numbers;
  }
  return true;
}

bool Database::merge_small_files(const std::stop_token& stop_token) {
  const std::optional<FileSeries> series = find_small_files(*rocksdb_);
  if (series) compact_range(series->smallest_key, series->largest_key, stop_token);
  return series.has_value();
}

void Database::compact_range(std::string_view smallest_key, std::string_view largest_key,
                             const std::stop_token& stop_token) {
  std::atomic<bool> is_canceled = false;
  const std::stop_callback cancel(stop_token, [&] { is_canceled = true; });
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  // Files that overlap no others are ingested into the last level, and stay there otherwise.
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_canceled;
  const rocksdb::Slice begin(smallest_key);
  const rocksdb::Slice end(largest_key);
  const rocksdb::Status status = rocksdb_->CompactRange(options, &begin, &end);
  if (!status.IsIncomplete()) check_status(status, path_);
}

std::uint64_t Database::get_sequence_number() const { return rocksdb_->GetLatestSequenceNumber(); }

void Database::create_copy(const std::filesystem::path& target) const {
  rocksdb::Checkpoint* created = nullptr;
  check_status(rocksdb::Checkpoint::Create(rocksdb_.get(), &created), path_);
  const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
  check_status(checkpoint->CreateCheckpoint(target), path_);
}

}  // namespace interlock::storage

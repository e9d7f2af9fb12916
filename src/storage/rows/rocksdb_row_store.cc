#include "storage/rows/rocksdb_row_store.h"

#include <fmt/format.h>

#include <future>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"
#include "storage/io/file.h"
#include "storage/rows/layer_stack.h"
#include "storage/rows/parallel_scan.h"
#include "storage/rows/pinned_layers.h"
#include "storage/rows/snapshot_transfer.h"
#include "storage/rows/tombstone_compactor.h"

namespace interlock::storage {
namespace {

namespace fs = std::filesystem;

// The share of RowStoreOptions::memory_bytes that caches blocks for range scans.
constexpr std::size_t block_cache_divisor = 16;

fs::path get_database_path(const fs::path& directory, std::uint64_t database_number) {
  return directory / fmt::format("database-{}", database_number);
}

proto::RowStoreManifest read_manifest(const fs::path& directory) {
  const fs::path path = directory / manifest_name;
  if (!fs::exists(path))
    throw make_corruption_error(fmt::format("\"{}\" is missing", path.native()));
  proto::RowStoreManifest manifest;
  decode_checksummed(read_file(path), fmt::format("\"{}\"", path.native()), manifest);
  return manifest;
}

void write_manifest(const fs::path& directory, std::uint64_t database_number,
                    const kv::Checkpoint& checkpoint, std::uint64_t sequence_number) {
  proto::RowStoreManifest manifest;
  manifest.set_database_number(database_number);
  manifest.set_index(checkpoint.index);
  manifest.set_term(checkpoint.term);
  manifest.set_state(checkpoint.state);
  manifest.set_sequence_number(sequence_number);
  replace_file(directory / manifest_name, encode_checksummed(manifest));
}

kv::Checkpoint take_checkpoint(proto::RowStoreManifest& manifest) {
  return {manifest.index(), manifest.term(), std::move(*manifest.mutable_state())};
}

bool has_store(const fs::path& directory) {
  return fs::exists(directory) && !fs::is_empty(directory);
}

// Creates the store under another name, so that a directory without a manifest is always corrupt.
void create_store(const fs::path& directory) {
  const fs::path temporary = directory.native() + ".tmp";
  fs::remove_all(temporary);
  create_durable_directory(temporary);
  {
    const Database database(get_database_path(temporary, 1), Database::OpenMode::create, 0);
  }
  write_manifest(temporary, 1, {}, 0);
  fs::rename(temporary, directory);
  sync_directory(directory / "..");
}

// A running database never reads its MANIFEST, and copies it unverified. So the sender opens the
// copy as its receiver will. The directory's reader verifies the contents of the SST files.
void verify_snapshot(const fs::path& directory) {
  const std::set<std::string> file_names =
      verify_database(directory, read_manifest(directory).sequence_number());
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (path.extension() == ".sst" && !file_names.contains(path.filename())) {
      throw make_corruption_error(
          fmt::format("RocksDB's MANIFEST lacks the live file \"{}\"", path.native()));
    }
  }
}

class RocksdbRowStore final : public kv::RowStore {
 public:
  RocksdbRowStore(fs::path directory, const RowStoreOptions& options, PostFunction post,
                  proto::RowStoreManifest manifest)
      : directory_(std::move(directory)),
        options_(options),
        post_(std::move(post)),
        scope_(post_),
        database_number_(manifest.database_number()),
        next_directory_number_(database_number_ + 1),
        checkpoint_(take_checkpoint(manifest)),
        layers_(open_database(database_number_, manifest.sequence_number()),
                options.memory_bytes - options.memory_bytes / block_cache_divisor, flush_thread_) {}

  bool read_row(std::string_view key, std::string& row) const override {
    return layers_.read_row(key, row);
  }

  void read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) const override {
    layers_.read_rows(keys, visitor);
  }

  void prefetch_rows(std::span<const std::string_view> keys,
                     std::span<bool> is_cached) const override {
    layers_.prefetch_rows(keys, is_cached);
  }

  bool needs_prefetch() const override {
    return layers_.get_read_load().get_percent() > options_.prefetch_threshold_percent ||
           layers_.has_slow_reads();
  }
  bool has_slow_reads() const override { return layers_.has_slow_reads(); }

  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    layers_.scan_rows(range, order, visitor);
  }

  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    scan_in_parallel(*this,
                     std::bind_front(&Database::split_range, layers_.get_version()->database),
                     range, {partition_count, options_.scan_thread_count}, visitor);
  }

  std::size_t estimate_row_count(const kv::KeyRange& range) const override {
    const RangeSample sample = sample_range(range);
    if (sample.is_complete()) return sample.row_count;
    // Rows that were written more than once make this too high.
    const std::shared_ptr<const Version> version = layers_.get_version();
    return std::max(sample.row_count, version->database->estimate_uncompressed_bytes(range) *
                                              sample.row_count / sample.byte_count +
                                          count_buffered_rows(*version, range));
  }

  std::size_t estimate_byte_count(const kv::KeyRange& range) const override {
    const RangeSample sample = sample_range(range);
    if (sample.is_complete()) return sample.byte_count;
    const std::shared_ptr<const Version> version = layers_.get_version();
    return std::max(
        sample.byte_count,
        version->database->estimate_byte_count(range.begin, range.end) +
            count_buffered_rows(*version, range) * sample.byte_count / sample.row_count);
  }

  std::shared_ptr<const kv::PinnedRows> pin_rows() override {
    return pin_layer_stack(layers_, options_.scan_thread_count);
  }

  const kv::WriteTracker* get_write_tracker() const override {
    return &layers_.get_write_tracker();
  }

  void apply_writes(std::string batch) override { layers_.apply_writes(std::move(batch)); }
  void apply_shared_writes(const std::shared_ptr<const std::string>& batch) override {
    layers_.apply_as_layer(batch);
  }
  bool is_overloaded() const override { return layers_.is_overloaded(); }
  bool is_saturated() const override { return layers_.is_saturated(); }
  kv::Checkpoint get_checkpoint() const override { return checkpoint_; }

  void save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) override {
    flush_thread_.add_task([this, version = layers_.get_version(), number = database_number_,
                            saved = std::make_shared<kv::Checkpoint>(std::move(checkpoint)),
                            on_durable = std::move(on_durable)]() mutable {
      // A snapshot that was installed in the meantime supersedes the checkpoint.
      const bool is_current = number == installed_number_;
      if (is_current) {
        layers_.flush_version(*version);
        saved->encode_state();
        write_manifest(directory_, number, *saved, version->database->get_sequence_number());
      }
      scope_.create_post_function()([this, is_current, saved, on_durable = std::move(on_durable)] {
        if (is_current) checkpoint_ = std::move(*saved);
        on_durable();
      });
    });
  }

  std::unique_ptr<kv::SnapshotReader> create_snapshot(kv::Checkpoint checkpoint) override {
    const fs::path path = directory_ / fmt::format("snapshot-{}", next_directory_number_++);
    const auto on_copied = std::make_shared<std::promise<void>>();
    transfer_thread_.add_task([path, copied = on_copied->get_future().share()] {
      copied.wait();
      verify_snapshot(path);
    });
    flush_thread_.add_task([this, path, on_copied, version = layers_.seal_version(),
                            checkpoint = std::move(checkpoint)]() mutable {
      checkpoint.encode_state();
      layers_.flush_version(*version);
      version->database->create_copy(path);
      write_manifest(path, 0, checkpoint, version->database->get_sequence_number());
      on_copied->set_value();
    });
    return create_directory_reader(path, transfer_thread_, post_);
  }

  std::unique_ptr<kv::SnapshotWriter> receive_snapshot() override {
    const std::uint64_t number = next_directory_number_++;
    return create_directory_writer(get_database_path(directory_, number), flush_thread_, post_,
                                   [this, number] { return install_database(number); });
  }

 private:
  // The last rows of a range.
  struct RangeSample {
    static constexpr std::size_t max_row_count = 1000;

    bool is_complete() const { return row_count < max_row_count; }

    std::size_t row_count = 0;
    std::size_t byte_count = 0;
  };

  RangeSample sample_range(const kv::KeyRange& range) const {
    RangeSample sample;
    scan_rows(range, kv::ScanOrder::descending, [&](std::string_view key, std::string_view row) {
      sample.byte_count += key.size() + row.size();
      return ++sample.row_count < RangeSample::max_row_count;
    });
    return sample;
  }

  static std::size_t count_buffered_rows(const Version& version, const kv::KeyRange& range) {
    std::size_t row_count = 0;
    for (const std::shared_ptr<const SortedRun>& run : version.collect_runs()) {
      row_count += std::ranges::lower_bound(run->writes, range.end, std::less(), &kv::Write::key) -
                   std::ranges::lower_bound(run->writes, range.begin, std::less(), &kv::Write::key);
    }
    return row_count;
  }

  std::shared_ptr<Database> open_database(std::uint64_t number,
                                          std::uint64_t min_sequence_number) const {
    const fs::path path = get_database_path(directory_, number);
    verify_database(path, min_sequence_number);
    return std::make_shared<Database>(path, Database::OpenMode::open_existing,
                                      options_.memory_bytes / block_cache_divisor);
  }

  // Runs on the flush thread. Returns the part that belongs on the replica thread.
  std::function<void()> install_database(std::uint64_t number) {
    const fs::path path = get_database_path(directory_, number);
    proto::RowStoreManifest manifest = read_manifest(path);
    auto checkpoint = std::make_shared<kv::Checkpoint>(take_checkpoint(manifest));
    fs::remove(path / manifest_name);
    std::shared_ptr<Database> database = open_database(number, manifest.sequence_number());
    write_manifest(directory_, number, *checkpoint, manifest.sequence_number());
    installed_number_ = number;
    layers_.replace_database(std::move(database))->mark_obsolete();
    return [this, number, checkpoint] {
      database_number_ = number;
      checkpoint_ = std::move(*checkpoint);
    };
  }

  const fs::path directory_;
  const RowStoreOptions options_;
  const PostFunction post_;
  CallbackScope scope_;
  // Used only on the replica thread.
  std::uint64_t database_number_;
  std::uint64_t next_directory_number_;
  kv::Checkpoint checkpoint_;

  // Used only on the flush thread. It is ahead of database_number_ while an installation ends.
  std::uint64_t installed_number_ = database_number_;

  mutable LayerStack layers_;
  WorkerThread flush_thread_{"row-flush"};  // Stops before what its tasks use.
  // Reads snapshots, which thus neither wait for later flushes nor delay them. It stops first.
  WorkerThread transfer_thread_{"row-transfer"};
  // The flush starts on the replica thread, so that it cannot overtake a snapshot's.
  TombstoneCompactor compactor_{{
      [this, post = scope_.create_post_function()] {
        post([this] { layers_.flush_idle_tombstones(); });
      },
      [this](const std::stop_token& stop_token) {
        const std::shared_ptr<Database> database = layers_.get_version()->database;
        const bool has_merged = database->merge_small_files(stop_token);
        return database->compact_tombstones(stop_token) || has_merged;
      },
  }};
};

}  // namespace

std::unique_ptr<kv::RowStore> open_row_store(const fs::path& directory,
                                             const RowStoreOptions& options, PostFunction post) {
  if (!has_store(directory)) create_store(directory);
  proto::RowStoreManifest manifest = read_manifest(directory);
  // The previous process may have left the manifest's new name only in the page cache.
  sync_directory(directory);
  const fs::path database_path = get_database_path(directory, manifest.database_number());
  auto store =
      std::make_unique<RocksdbRowStore>(directory, options, std::move(post), std::move(manifest));
  // Snapshots in transfer, and a replaced database, are obsolete once the current one has opened.
  for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(directory), {})) {
    const std::string name = path.filename();
    if (path != database_path && (name.starts_with("database-") || name.starts_with("snapshot-"))) {
      fs::remove_all(path);
    }
  }
  return store;
}

std::optional<kv::Checkpoint> read_checkpoint(const fs::path& directory) {
  if (!has_store(directory)) return std::nullopt;
  proto::RowStoreManifest manifest = read_manifest(directory);
  return take_checkpoint(manifest);
}

}  // namespace interlock::storage

#include "storage/runs/run_store.h"

#include <algorithm>
#include <atomic>
#include <mutex>
#include <utility>
#include <vector>

#include "kv/query_meter.h"
#include "kv/write_reader.h"
#include "storage/io/worker_thread.h"
#include "storage/rows/empty_range_cache.h"
#include "storage/rows/parallel_scan.h"
#include "storage/rows/read_load_meter.h"
#include "storage/runs/run_directory.h"
#include "storage/runs/store_layers.h"

namespace interlock::storage {
namespace {

// A scan may have to sort the keys of a whole buffer.
constexpr std::size_t max_row_buffer_bytes = std::size_t{32} << 20;
// A store with few writes has buffers of this size, which take no huge pages.
constexpr std::size_t small_row_buffer_bytes = std::size_t{1} << 20;
constexpr std::size_t max_sealed_buffer_count = 2;
// However little a layer holds, each read searches it.
constexpr std::size_t max_buffer_layer_count = 64;

// Reads blocks through the cache, and reports failures. Thread-safe.
class CachedBlockSource final : public BlockSource {
 public:
  CachedBlockSource(std::size_t cache_bytes, FailureHandler on_failure)
      : cache_(cache_bytes), on_failure_(std::move(on_failure)) {}

  std::shared_ptr<const RowBlock> fetch_block(const BlockFile& file, BlockExtent extent,
                                              bool is_worth_caching) override try {
    if (auto block = cache_.find_block(file, extent)) return block;
    if (!is_worth_caching) return std::make_shared<RowBlock>(file, extent);
    const kv::QueryMeter::Scope unmetered(nullptr);  // The block outlives the statement.
    const ReadLoadMeter::Scope read(read_load_);
    auto block = std::make_shared<const RowBlock>(file, extent);
    cache_.add_block(block);
    return block;
  } catch (const Error& failure) {
    on_failure_(failure);
    throw Error(error_code::serialization_failure, "a mirror is unreadable, and will be rebuilt");
  }

  bool is_slow() const { return read_load_.is_slow(); }

 private:
  BlockCache cache_;
  const FailureHandler on_failure_;
  ReadLoadMeter read_load_;
};

class RunStore final : public kv::MirrorStore {
 public:
  RunStore(const std::filesystem::path& directory, const RunStoreOptions& options,
           PostFunction post)
      : options_(options),
        buffer_bytes_(std::min(options.memory_bytes / 4, max_row_buffer_bytes)),
        // A node's stores fill at the same rate, and should not merge at the same time.
        max_run_count_(9 + hash_value(directory) % 4),
        scope_(std::move(post)),
        directory_(directory),
        checkpoint_(directory_.get_checkpoint()),
        blocks_(options.memory_bytes - (max_sealed_buffer_count + 1) * buffer_bytes_,
                options.on_failure),
        active_buffer_(std::make_shared<RowBuffer>(choose_capacity(0))),
        layers_(std::make_shared<StoreLayers>(
            StoreLayers{{{active_buffer_}}, directory_.get_table()})) {}

  bool read_row(std::string_view key, std::string& row) const override {
    return create_pin()->read_row(key, row);
  }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    create_pin()->scan_rows(range, order, visitor);
  }
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    create_pin()->scan_partitions(range, partition_count, visitor);
  }
  std::shared_ptr<const kv::PinnedRows> pin_rows() override { return create_pin(); }

  void apply_writes(std::string batch) override { apply_batch(batch); }
  void apply_shared_writes(const std::shared_ptr<const std::string>& batch) override {
    apply_batch(*batch);
  }

  bool is_overloaded() const override {
    const std::lock_guard lock(mutex_);
    std::size_t sealed_bytes = 0;
    for (const BufferLayer& layer : std::span(layers_->buffers).subspan(1))
      sealed_bytes += layer.buffer->get_size();
    return sealed_bytes > max_sealed_buffer_count * buffer_bytes_ ||
           layers_->buffers.size() > max_buffer_layer_count || are_merges_behind_;
  }

  void set_loading(bool is_loading) override {
    add_task([this, is_loading] { is_loading_ = is_loading; });
  }

  void load_rows(std::string batch, std::function<void()> on_loaded) override {
    add_task([this, batch = std::move(batch), on_loaded = std::move(on_loaded)] {
      directory_.add_oldest_rows(batch, options_.partition_bytes);
      publish_table(Change::loaded_rows);
      post_(on_loaded);
    });
  }

  kv::Checkpoint get_checkpoint() const override { return checkpoint_; }

  void save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) override {
    if (const std::lock_guard lock(mutex_); active_buffer_->get_size() != 0) seal_buffer();
    add_task([this, saved = std::move(checkpoint), on_durable = std::move(on_durable)]() mutable {
      saved.encode_state();
      directory_.set_checkpoint(saved);
      directory_.save_manifest();
      post_([this, saved = std::move(saved), on_durable = std::move(on_durable)]() mutable {
        checkpoint_ = std::move(saved);
        on_durable();
      });
    });
  }

 private:
  enum class Change { flushed_buffer, loaded_rows, merged_runs };

  class Pin final : public kv::PinnedRows {
   public:
    // Requires the store's mutex.
    explicit Pin(const RunStore& store)
        : store_(store),
          layers_(store.layers_),
          size_(store.active_buffer_->get_size()),
          batch_count_(store.empty_ranges_.get_batch_count()) {}

    bool read_row(std::string_view key, std::string& row) const override {
      return layers_->read_row(key, size_, store_.blocks_, row);
    }
    bool has_slow_reads() const override { return store_.blocks_.is_slow(); }

    void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                   kv::RowVisitor visitor) const override {
      if (order == kv::ScanOrder::descending)
        return void(scan_bounds({range.begin, range.end}, order, visitor));
      std::unique_lock lock(store_.mutex_);
      const std::string begin = store_.empty_ranges_.find_pinned_start(range.begin, batch_count_);
      lock.unlock();
      if (scan_bounds({begin, range.end}, order, visitor) >= EmptyRangeCache::min_tombstone_count)
        store_.record_empty_range(range);
    }

    void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                         kv::PartitionVisitor visitor) const override {
      scan_in_parallel(*this, std::bind_front(&PartitionTable::split_range, layers_->table.get()),
                       range, {partition_count, store_.options_.scan_thread_count}, visitor);
    }

    void visit_memory_blocks(
        absl::FunctionRef<void(const void*, std::size_t)> visitor) const override {
      for (const BufferLayer& layer : layers_->buffers)
        visitor(layer.buffer.get(), layer.buffer->get_size());
    }

    // Returns the number of tombstones before the first row.
    std::size_t scan_bounds(KeyBounds bounds, kv::ScanOrder order, kv::RowVisitor visitor) const {
      std::size_t tombstone_count = 0;
      bool has_row = false;
      layers_->scan_writes(bounds, order, size_, store_.blocks_, [&](const kv::Write& write) {
        if (write.kind == kv::WriteKind::erase) {
          if (!has_row) ++tombstone_count;
          return true;
        }
        has_row = true;
        return visitor(write.key, write.value);
      });
      return tombstone_count;
    }

   private:
    const RunStore& store_;
    const std::shared_ptr<const StoreLayers> layers_;
    const std::size_t size_;
    const std::uint64_t batch_count_;
  };

  std::shared_ptr<const Pin> create_pin() const {
    const std::lock_guard lock(mutex_);
    return std::make_shared<Pin>(*this);
  }

  // Only a scan of the current rows can prove the start of `range` empty for later pins.
  void record_empty_range(const kv::KeyRange& range) const {
    std::unique_lock lock(mutex_);
    const EmptyRangeCache::Scan scan = empty_ranges_.begin_scan(range);
    const Pin pin(*this);
    lock.unlock();
    std::string first_key = range.end;
    const std::size_t tombstone_count =
        pin.scan_bounds({scan.begin, range.end}, kv::ScanOrder::ascending,
                        [&](std::string_view key, std::string_view) {
                          first_key = key;
                          return false;
                        });
    lock.lock();
    empty_ranges_.finish_scan(scan, first_key, tombstone_count);
  }

  // Works in groups, whose cache misses overlap, and between which a scan can take the mutex.
  void apply_batch(std::string_view batch) {
    constexpr std::size_t group_size = 32;
    std::array<std::pair<kv::Write, std::uint64_t>, group_size> group;
    while (!batch.empty()) {
      std::size_t write_count = 0;
      std::vector<kv::KeyRange> erased_ranges;
      while (!batch.empty() && write_count < group_size &&
             (erased_ranges.empty() || batch[0] == static_cast<char>(kv::WriteKind::erase_range))) {
        const std::optional<kv::Write> write = kv::get_stored_write(kv::consume_write(batch));
        if (!write) continue;
        if (write->kind == kv::WriteKind::erase_range) {
          erased_ranges.push_back({std::string(write->key), std::string(write->value)});
          continue;
        }
        group[write_count] = {*write, hash_run_key(write->key)};
        active_buffer_->prefetch_slot(group[write_count++].second);
      }
      const std::lock_guard lock(mutex_);
      empty_ranges_.finish_batch();
      for (const auto& [write, hash] : std::span(group).first(write_count)) {
        if (write.kind == kv::WriteKind::put) empty_ranges_.record_put(write.key);
        while (!active_buffer_->append_write(write, hash))
          seal_buffer({}, RowBuffer::measure_write(write));
      }
      if (!erased_ranges.empty()) seal_buffer(std::move(erased_ranges));
    }
  }

  std::size_t choose_capacity(std::size_t previous_size) const {
    return previous_size >= small_row_buffer_bytes / 4
               ? buffer_bytes_
               : std::min(buffer_bytes_, small_row_buffer_bytes);
  }

  // Requires mutex_.
  void seal_buffer(std::vector<kv::KeyRange> erased_ranges = {}, std::size_t min_capacity = 0) {
    auto layers = std::make_shared<StoreLayers>(*layers_);
    layers->buffers.front().erased_ranges = std::move(erased_ranges);
    add_task([this, sealed = layers->buffers.front()] {
      directory_.add_newest_writes(sealed.buffer->sort_writes());
      if (!sealed.erased_ranges.empty()) directory_.erase_ranges(sealed.erased_ranges);
      publish_table(Change::flushed_buffer);
      if (!sealed.erased_ranges.empty()) directory_.save_manifest();  // This frees their space.
    });
    active_buffer_ = std::make_shared<RowBuffer>(
        std::max(min_capacity, choose_capacity(active_buffer_->get_size())));
    layers->buffers.insert(layers->buffers.begin(), {active_buffer_});
    layers_ = std::move(layers);
  }

  void add_task(std::function<void()> task) {
    flush_thread_.add_task([this, task = std::move(task)] {
      task();
      schedule_merges();
    });
  }

  // The remaining functions run on the flush thread.

  void publish_table(Change change) {
    std::shared_ptr<const StoreLayers> previous;  // Frees the buffer after the lock is released.
    const bool are_merges_behind = std::ranges::any_of(
        directory_.get_table()->get_partitions(),
        [this](const Partition& partition) { return partition.runs.size() > 3 * max_run_count_; });
    const std::lock_guard lock(mutex_);
    auto layers = std::make_shared<StoreLayers>(layers_->buffers, directory_.get_table());
    if (change == Change::flushed_buffer) layers->buffers.pop_back();
    if (change == Change::loaded_rows) empty_ranges_.clear();
    previous = std::exchange(layers_, std::move(layers));
    are_merges_behind_ = are_merges_behind;
  }

  // One step at a time is queued, so a flush waits for at most that.
  void schedule_merges() {
    if (std::exchange(is_merge_queued_, true)) return;
    flush_thread_.add_task([this] {
      is_merge_queued_ = false;
      const MergeLimits limits{max_run_count_, options_.partition_bytes, !is_loading_};
      const std::vector<Merge> merges = select_merges(*directory_.get_table(), limits);
      if (merges.empty()) return;
      directory_.run_merges(merges, limits);
      publish_table(Change::merged_runs);
      directory_.save_manifest();
      schedule_merges();
    });
  }

  const RunStoreOptions options_;
  const std::size_t buffer_bytes_;
  const std::size_t max_run_count_;
  const CallbackScope scope_;
  const PostFunction post_ = scope_.create_post_function();

  // Used only on the flush thread.
  RunDirectory directory_;
  bool is_loading_ = false;
  bool is_merge_queued_ = false;

  kv::Checkpoint checkpoint_;  // Used only on the owner's thread.
  mutable CachedBlockSource blocks_;

  mutable std::mutex mutex_;
  // The following members are guarded by mutex_. The owner's thread may read the first without it.
  std::shared_ptr<RowBuffer> active_buffer_;
  std::shared_ptr<const StoreLayers> layers_;
  mutable EmptyRangeCache empty_ranges_;
  bool are_merges_behind_ = false;

  // Stops before what its tasks use.
  WorkerThread flush_thread_{"mirror-flush", options_.on_failure,
                             WorkerThread::Priority::background};
};

}  // namespace

std::unique_ptr<kv::MirrorStore> open_run_store(const std::filesystem::path& directory,
                                                const RunStoreOptions& options, PostFunction post) {
  return std::make_unique<RunStore>(directory, options, std::move(post));
}

}  // namespace interlock::storage

#include "storage/rows/layer_stack.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>
#include <shared_mutex>
#include <utility>

#include "base/prefetch.h"
#include "kv/query_meter.h"
#include "storage/rows/batch_layer.h"

namespace interlock::storage {
namespace {

// The memory budget is divided into units of one write buffer: the active buffer, the cached
// buffers, the unflushed backlog, and one unit for their indexes.
constexpr std::size_t cached_buffer_count = 3;
constexpr std::size_t backlog_buffer_count = 2;
constexpr std::size_t budget_buffer_count = 2 + cached_buffer_count + backlog_buffer_count;
// One task caches at most this part of a buffer, so that a long index scan evicts few rows.
constexpr std::size_t task_share_divisor = 4;
constexpr std::chrono::minutes unread_cache_duration{1};
constexpr std::size_t max_buffer_bytes = std::size_t{1} << 30;

// Hashing a batch of this size takes about a millisecond. A larger one becomes a layer of its own.
constexpr std::size_t max_hashed_batch_bytes = std::size_t{512} << 10;
constexpr std::size_t max_cached_row_bytes = std::size_t{16} << 10;
// The flush thread sorts at this interval, which bounds the sorting that can fall on a scan.
constexpr std::size_t sort_interval_bytes = std::size_t{2} << 20;
// A scan has the runs merged after this many bytes of writes. Without scans, nothing is merged.
constexpr std::size_t merge_interval_bytes = std::size_t{1} << 20;
// Sealed layers wait for more writes, to give larger files, until they reach one of these limits.
constexpr std::size_t max_unscheduled_bytes = std::size_t{16} << 20;
constexpr std::size_t max_unscheduled_layer_count = 12;
// However little a layer holds, each read searches it, and each version lists it.
constexpr std::size_t max_layer_count = 128;

std::size_t get_byte_count(const Lookup& lookup) {
  return lookup.key.key.size() + lookup.row.value_or("").size();
}

}  // namespace

RunList Version::collect_runs() const {
  // Newest first, while a flush finishes oldest first: if one layer's writes have left for the
  // database, then no older layer still offers a stale row.
  RunList runs;
  for (const auto& layer : layers) layer->collect_runs(runs);
  return runs;
}

LayerStack::LayerStack(std::shared_ptr<Database> database, std::size_t memory_bytes,
                       WorkerThread& flush_thread)
    : buffer_bytes_(
          std::clamp(memory_bytes / budget_buffer_count, max_hashed_batch_bytes, max_buffer_bytes)),
      flush_thread_(flush_thread),
      active_buffer_(std::make_shared<WriteBuffer>(buffer_bytes_)),
      version_(std::make_shared<Version>(Version{std::move(database), {active_buffer_}})) {}

bool LayerStack::read_row(std::string_view key, std::string& row) {
  {
    // Sharing the version would cost as much as this lookup.
    Lookup lookup(key);
    const std::shared_lock lock(mutex_);
    active_buffer_->find_rows({&lookup, 1});
    if (lookup.row) row = *lookup.row;
    if (lookup.is_resolved) return lookup.row.has_value();
  }
  bool is_present = false;
  read_rows({&key, 1}, [&](std::string_view, std::optional<std::string_view> found_row) {
    is_present = found_row.has_value();
    if (is_present) row = *found_row;
    return true;
  });
  return is_present;
}

void LayerStack::read_rows(std::span<const std::string_view> keys, kv::LookupVisitor visitor) {
  absl::InlinedVector<Lookup, 1> lookups(keys.begin(), keys.end());
  std::shared_lock lock(mutex_);
  const std::shared_ptr<const Version> version = version_;
  active_buffer_->find_rows(lookups);
  lock.unlock();

  absl::InlinedVector<Lookup, 1> misses;
  for (const Lookup& lookup : lookups) {
    if (!lookup.is_resolved) misses.push_back(lookup);
  }
  if (!misses.empty()) {
    for (const auto& layer : version->layers | std::views::drop(1)) layer->find_rows(misses);
  }

  absl::InlinedVector<std::string_view, 1> stored_keys;
  for (const Lookup& miss : misses) {
    if (!miss.is_resolved) stored_keys.push_back(miss.key.key);
  }
  absl::InlinedVector<std::optional<std::string>, 1> stored_rows(stored_keys.size());
  std::size_t read_count = 0;     // Of `stored_keys`.
  std::size_t visited_count = 0;  // Likewise.
  std::size_t miss_count = 0;
  std::size_t cached_count = 0;  // The first of `misses` become those to cache.
  for (const Lookup& lookup : lookups) {
    if (lookup.is_resolved) {
      if (!visitor(lookup.key.key, lookup.row)) break;
      continue;
    }
    Lookup miss = misses[miss_count++];
    if (!miss.is_resolved) {
      if (visited_count == read_count) {
        ReadLoadMeter::Scope read(read_load_);
        read.key_count = version->database->read_rows(std::span(stored_keys).subspan(read_count),
                                                      std::span(stored_rows).subspan(read_count));
        read_count += read.key_count;
      }
      miss.row = stored_rows[visited_count++];
    }
    const bool is_cached = get_byte_count(miss) <= max_cached_row_bytes;
    if (is_cached) misses[cached_count++] = miss;
    if (!visitor(miss.key.key, miss.row)) break;
    if (!is_cached && !miss.is_resolved) stored_rows[visited_count - 1].reset();
  }
  if (miss_count != 0) cache_rows(*version, std::span(misses).first(cached_count));
}

void LayerStack::prefetch_rows(std::span<const std::string_view> keys,
                               std::span<bool> is_cached) const {
  absl::InlinedVector<Lookup, 64> lookups(keys.begin(), keys.end());
  const std::shared_lock lock(mutex_);
  for (const auto& layer : version_->layers | std::views::take(1 + cached_buffer_count)) {
    if (layer->is_cache()) layer->find_rows(lookups);
  }
  for (std::size_t index = 0; index < lookups.size(); ++index) {
    prefetch_bytes(lookups[index].row.value_or(""));
    if (!is_cached.empty()) is_cached[index] = lookups[index].is_resolved;
  }
}

void LayerStack::scan_rows(const kv::KeyRange& range, kv::ScanOrder order, kv::RowVisitor visitor) {
  if (order == kv::ScanOrder::descending) {
    const std::shared_ptr<const Version> version = get_version_for_scan();
    return version->database->scan_rows(version->collect_runs(), range, order, visitor);
  }
  std::unique_lock lock(mutex_);
  schedule_merge_if_due();
  const EmptyRangeCache::Scan scan = empty_ranges_.begin_scan(range);
  const std::shared_ptr<const Version> version = version_;
  lock.unlock();

  std::size_t tombstone_count = 0;
  bool has_row = false;
  const auto finish_scan = [&](std::string_view first_key) {
    if (!EmptyRangeCache::needs_finish(scan, tombstone_count)) return;
    const std::lock_guard finish_lock(mutex_);
    empty_ranges_.finish_scan(scan, first_key, tombstone_count);
  };
  version->database->scan_rows(
      version->collect_runs(), {scan.begin, range.end}, order,
      [&](std::string_view key, std::string_view row) {
        if (!std::exchange(has_row, true)) finish_scan(key);
        return visitor(key, row);
      },
      nullptr, &tombstone_count);
  if (!has_row) finish_scan(range.end);
}

void LayerStack::cache_rows(const Version& version, std::span<const Lookup> lookups) {
  if (kv::WorkerTask* task = kv::WorkerTask::get_current()) {
    if (task->cached_byte_count > buffer_bytes_ / task_share_divisor) return;
    for (const Lookup& lookup : lookups) task->cached_byte_count += get_byte_count(lookup);
  }
  const ReadLoadMeter::Clock::time_point now = ReadLoadMeter::Clock::now();
  const kv::QueryMeter::Scope unmetered(nullptr);
  const std::lock_guard lock(mutex_);
  cache_expiry_ = now + unread_cache_duration;
  // While the active buffer is the same, it has every write made since the lookups began.
  if (version.layers.front() != active_buffer_) return;
  for (const Lookup& lookup : lookups) {
    if (get_byte_count(lookup) > active_buffer_->get_free_bytes()) return push_layers(nullptr);
    active_buffer_->cache_row(lookup.key, lookup.row);
  }
}

void LayerStack::apply_as_layer(std::shared_ptr<const std::string> batch, bool is_flush_urgent) {
  const std::lock_guard lock(mutex_);
  empty_ranges_.finish_batch();
  if (is_flush_urgent) unscheduled_bytes_ += max_unscheduled_bytes;
  // Its writes are not parsed here. It may delete any number of rows.
  erase_count_ += min_compacted_tombstone_count;
  empty_ranges_.clear();
  write_tracker_.record_write_to_all_key_spaces();
  push_layers(std::make_shared<BatchLayer>(std::move(batch)));
  write_tracker_.finish_batch();
}

void LayerStack::apply_writes(std::string batch) {
  absl::InlinedVector<kv::Write, 128> writes;
  const bool is_large = batch.size() > max_hashed_batch_bytes;
  bool erases_range = false;
  if (!is_large) {
    kv::visit_stored_writes(batch, [&](const kv::Write& write) {
      writes.push_back(write);
      erases_range = erases_range || write.kind == kv::WriteKind::erase_range;
    });
  }
  if (is_large || erases_range) {
    // A dropped table's disk space is freed by the flush, so that must not wait for more writes.
    return apply_as_layer(std::make_shared<std::string>(std::move(batch)), erases_range);
  }
  const std::lock_guard lock(mutex_);
  empty_ranges_.finish_batch();
  if (batch.size() > active_buffer_->get_free_bytes()) push_layers(nullptr);
  for (const kv::Write& write : writes) {
    write_tracker_.record_write(write.key);
    if (write.kind == kv::WriteKind::put) {
      empty_ranges_.record_put(write.key);
    } else {
      ++erase_count_;
    }
  }
  active_buffer_->append_batch(batch, writes);
  write_tracker_.finish_batch();
  unmerged_bytes_ += batch.size();
  unsorted_bytes_ += batch.size();
  if (unsorted_bytes_ >= sort_interval_bytes) schedule_sort();
}

void LayerStack::flush_idle_tombstones() {
  const std::lock_guard lock(mutex_);
  // A few deletions of other clients do not count as a continuation.
  const bool has_ended = erase_count_ - previous_erase_count_ <= erase_count_ / 1024;
  if (has_ended && erase_count_ >= min_compacted_tombstone_count) {
    erase_count_ = 0;
    flush_thread_.add_task([this, version = version_] { flush_version(*version, true); });
  }
  previous_erase_count_ = erase_count_;
}

bool LayerStack::is_overloaded() const {
  std::size_t backlog_bytes = 0;
  const std::shared_lock lock(mutex_);
  for (const auto& layer : version_->layers | std::views::drop(1)) {
    backlog_bytes += layer->get_unflushed_bytes();
  }
  return backlog_bytes > backlog_buffer_count * buffer_bytes_ ||
         version_->layers.size() > max_layer_count;
}

bool LayerStack::is_saturated() const {
  const std::shared_lock lock(mutex_);
  return version_->layers.size() > max_layer_count;
}

WritePosition LayerStack::get_write_position() const {
  const std::shared_lock lock(mutex_);
  return {active_buffer_, active_buffer_->get_written_bytes(), empty_ranges_.get_batch_count()};
}

std::string LayerStack::skip_empty_range(std::string_view begin, const WritePosition& position) {
  const std::lock_guard lock(mutex_);
  return empty_ranges_.find_pinned_start(begin, position.batch_count);
}

bool LayerStack::has_write_after(std::string_view key, const WritePosition& position) const {
  const HashedKey hashed_key(key);
  const std::shared_lock lock(mutex_);
  return active_buffer_ != position.buffer ||
         active_buffer_->has_write_after(hashed_key, position.offset);
}

bool LayerStack::find_earlier_row(Lookup& lookup, const WritePosition& position) const {
  const std::shared_lock lock(mutex_);
  return !position.buffer->find_earlier_row(lookup, position.offset) &&
         active_buffer_ == position.buffer;
}

std::shared_ptr<const Version> LayerStack::get_version() const {
  const std::shared_lock lock(mutex_);
  return version_;
}

std::shared_ptr<const Version> LayerStack::get_version_for_scan() {
  const std::lock_guard lock(mutex_);
  schedule_merge_if_due();
  return version_;
}

// Requires mutex_.
void LayerStack::schedule_merge_if_due() {
  if (unmerged_bytes_ >= merge_interval_bytes) {
    unmerged_bytes_ = 0;
    flush_thread_.add_task([this] {
      const std::shared_ptr<const Version> version = get_version();
      for (const auto& layer : version->layers) layer->merge_runs();
    });
  }
}

std::shared_ptr<const Version> LayerStack::seal_version() {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<const Version> sealed = version_;
  push_layers(nullptr);
  return sealed;
}

void LayerStack::flush_version(const Version& version, bool is_bulk) {
  RunList runs;
  for (const auto& layer : version.layers) {
    is_bulk = is_bulk || (!layer->is_cache() && layer->get_unflushed_bytes() > 0);
    layer->begin_flush(runs);
  }
  version.database->write_runs(runs, is_bulk);
  for (const auto& layer : version.layers | std::views::reverse) layer->finish_flush();
  drop_flushed_layers();
}

std::shared_ptr<Database> LayerStack::replace_database(std::shared_ptr<Database> database) {
  auto buffer = std::make_shared<WriteBuffer>(buffer_bytes_);
  std::shared_ptr<const Version> version =
      std::make_shared<Version>(Version{std::move(database), {buffer}});
  const std::lock_guard lock(mutex_);
  write_tracker_.record_write_to_all_key_spaces();
  empty_ranges_.clear();
  empty_ranges_.finish_batch();
  active_buffer_.swap(buffer);
  version_.swap(version);
  write_tracker_.finish_batch();
  return version->database;
}

void LayerStack::push_layers(std::shared_ptr<Layer> batch_layer) {
  auto sealed = std::make_shared<Version>(*version_);
  unscheduled_bytes_ += active_buffer_->get_unflushed_bytes();
  ++unscheduled_layer_count_;
  if (batch_layer != nullptr) {
    unscheduled_bytes_ += batch_layer->get_unflushed_bytes();
    ++unscheduled_layer_count_;
    sealed->layers.insert(sealed->layers.begin(), std::move(batch_layer));
  }
  auto version = std::make_shared<Version>(*sealed);
  const bool is_buffer_full = active_buffer_->get_free_bytes() < max_hashed_batch_bytes;
  active_buffer_ = std::make_shared<WriteBuffer>(buffer_bytes_);
  version->layers.insert(version->layers.begin(), active_buffer_);
  version_ = std::move(version);

  if (is_buffer_full || unscheduled_bytes_ >= std::min(max_unscheduled_bytes, buffer_bytes_) ||
      unscheduled_layer_count_ >= max_unscheduled_layer_count) {
    unscheduled_bytes_ = unscheduled_layer_count_ = 0;
    ++queued_flush_count_;
    flush_thread_.add_task([this, sealed] {
      // A later flush has these layers too, so a backlog takes one flush, not one for each.
      if (--queued_flush_count_ == 0) flush_version(*sealed);
    });
  }
  schedule_sort();
}

void LayerStack::schedule_sort() {
  unsorted_bytes_ = 0;
  flush_thread_.add_task([this] { get_version()->collect_runs(); });
}

void LayerStack::drop_flushed_layers() {
  std::shared_ptr<const Version> previous;  // Frees the layers after the lock is released.
  const std::lock_guard lock(mutex_);
  auto version = std::make_shared<Version>(*version_);
  auto& layers = version->layers;
  auto first_dropped = layers.end();
  while (first_dropped > layers.begin() + 1 && first_dropped[-1]->get_unflushed_bytes() == 0) {
    --first_dropped;
  }
  const std::size_t kept_count =
      ReadLoadMeter::Clock::now() < cache_expiry_ ? cached_buffer_count : 0;
  // A cached row is valid only while every newer layer remains above it.
  for (std::size_t count = 0;
       count < kept_count && first_dropped != layers.end() && (*first_dropped)->is_cache();
       ++count) {
    ++first_dropped;
  }
  layers.erase(first_dropped, layers.end());
  previous = std::exchange(version_, std::move(version));
}

}  // namespace interlock::storage

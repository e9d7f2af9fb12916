#include "support/memory_row_store.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <ranges>
#include <utility>

#include "base/lifetime.h"
#include "kv/write_batch.h"

namespace interlock::support {
namespace {

// A snapshot is a write batch: three writes for the checkpoint's fields, and one for each row.
std::string encode_contents(const kv::Checkpoint& checkpoint, const RowMap& rows) {
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase, "index", std::to_string(checkpoint.index)});
  kv::append_write(batch, {kv::WriteKind::erase, "term", std::to_string(checkpoint.term)});
  kv::append_write(batch, {kv::WriteKind::erase, "state", checkpoint.state});
  for (const auto& [key, row] : rows) kv::append_write(batch, {kv::WriteKind::put, key, row});
  return batch;
}

RowContents decode_contents(std::string_view batch) {
  RowContents contents;
  kv::visit_stored_writes(batch, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::put) {
      contents.rows.emplace(write.key, write.value);
    } else if (write.key == "index") {
      contents.checkpoint.index = std::stoull(std::string(write.value));
    } else if (write.key == "term") {
      contents.checkpoint.term = std::stoull(std::string(write.value));
    } else {
      contents.checkpoint.state = write.value;
    }
  });
  return contents;
}

bool read_map_row(const RowMap& rows, std::string_view key, std::string& row) {
  const auto entry = rows.find(key);
  if (entry == rows.end()) return false;
  row = entry->second;
  return true;
}

void scan_map(const RowMap& rows, const kv::KeyRange& range, kv::ScanOrder order,
              kv::RowVisitor visitor) {
  if (range.begin >= range.end) return;
  const std::ranges::subrange entries(rows.lower_bound(range.begin), rows.lower_bound(range.end));
  const auto visit_entry = [&](const auto& entry) { return visitor(entry.first, entry.second); };
  if (order == kv::ScanOrder::ascending) {
    std::ranges::find_if_not(entries.begin(), entries.end(), visit_entry);
  } else {
    std::ranges::find_if_not(std::reverse_iterator(entries.end()),
                             std::reverse_iterator(entries.begin()), visit_entry);
  }
}

void scan_map_partitions(const RowMap& rows, const kv::KeyRange& range, std::size_t partition_count,
                         kv::PartitionVisitor visitor) {
  std::size_t row_count = 0;
  scan_map(rows, range, kv::ScanOrder::ascending, [&](std::string_view key, std::string_view row) {
    visitor(std::min(row_count++ / 2, partition_count - 1), key, row);
    return true;
  });
}

void apply_write(RowMap& rows, const kv::Write& write) {
  if (write.kind == kv::WriteKind::put) {
    rows.insert_or_assign(std::string(write.key), write.value);
  } else if (write.kind == kv::WriteKind::erase) {
    rows.erase(std::string(write.key));
  } else if (write.key < write.value) {
    rows.erase(rows.lower_bound(write.key), rows.lower_bound(write.value));
  }
}

}  // namespace

// The rows at one moment, as the differences from the next pin, or from the store if it is the
// newest. A copy of all rows for each pin would dominate simulations with large tables.
class MemoryRowStore::Pin final : public kv::PinnedRows {
 public:
  explicit Pin(const RowMap& store_rows) : base_rows_(&store_rows) {}

  bool read_row(std::string_view key, std::string& row) const override {
    const auto entry = old_rows_.find(key);
    if (entry == old_rows_.end()) {
      return next_ ? next_->read_row(key, row) : read_map_row(*base_rows_, key, row);
    }
    const std::optional<std::string>& old_row = entry->second;
    if (old_row) row = *old_row;
    return old_row.has_value();
  }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    scan_map(copy_range(range), range, order, visitor);
  }
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    scan_map_partitions(copy_range(range), range, partition_count, visitor);
  }
  void visit_memory_blocks(
      absl::FunctionRef<void(const void*, std::size_t)> visitor) const override {
    visitor(&old_rows_, old_rows_.size() * sizeof(RowMap::value_type));
  }

  // The rest is only for the newest pin.
  bool is_current() const { return old_rows_.empty(); }
  void set_next(std::shared_ptr<const Pin> next) { next_ = std::move(next); }
  // Call it before the store changes `key`.
  void save_row(std::string_view key) {
    const auto [entry, is_new] = old_rows_.try_emplace(std::string(key));
    if (std::string row; is_new && read_map_row(*base_rows_, key, row)) {
      entry->second = std::move(row);
    }
  }
  // Call it before the store replaces or destroys its rows.
  void detach_from_store() { base_rows_ = &(copied_rows_ = *base_rows_); }

 private:
  RowMap copy_range(const kv::KeyRange& range) const {
    if (range.begin >= range.end) return {};
    RowMap rows =
        next_ ? next_->copy_range(range)
              : RowMap(base_rows_->lower_bound(range.begin), base_rows_->lower_bound(range.end));
    for (const auto& [key, old_row] : std::ranges::subrange(old_rows_.lower_bound(range.begin),
                                                            old_rows_.lower_bound(range.end))) {
      if (old_row) {
        rows.insert_or_assign(key, *old_row);
      } else {
        rows.erase(key);
      }
    }
    return rows;
  }

  std::map<std::string, std::optional<std::string>, std::less<>> old_rows_;
  std::shared_ptr<const Pin> next_;
  const RowMap* base_rows_;  // Unused once `next_` is set.
  RowMap copied_rows_;
};

class MemoryRowStore::Reader final : public kv::SnapshotReader {
 public:
  Reader(MemoryRowStore& store, std::string encoded)
      : store_(store), encoded_(std::move(encoded)) {}

  void read_chunk(std::function<void(std::optional<std::string>)> on_chunk) override {
    std::optional<std::string> chunk;
    if (offset_ < encoded_.size()) {
      chunk = encoded_.substr(offset_, 1 + store_.environment_.random.draw_below(encoded_.size()));
      offset_ += chunk->size();
    }
    store_.queue_.add_operation(
        nullptr, lifetime_.bind_callback(std::bind_front(std::move(on_chunk), std::move(chunk))));
  }

 private:
  MemoryRowStore& store_;
  std::string encoded_;
  std::size_t offset_ = 0;
  Lifetime lifetime_;
};

class MemoryRowStore::Writer final : public kv::SnapshotWriter {
 public:
  explicit Writer(MemoryRowStore& store) : store_(store) {}

  void write_chunk(std::string chunk, std::function<void()> on_written) override {
    encoded_ += chunk;
    store_.queue_.add_operation(nullptr, lifetime_.bind_callback(std::move(on_written)));
  }

  void install(std::function<void()> on_installed) override {
    store_.queue_.add_operation(
        [&store = store_, contents = decode_contents(encoded_)] {
          store.write_tracker_.record_write_to_all_key_spaces();
          store.detach_pins();
          store.current_ = store.disk_ = contents;
          store.unsaved_batches_.clear();
          store.write_tracker_.finish_batch();
          ++store.installed_snapshot_count_;
        },
        lifetime_.bind_callback(std::move(on_installed)));
  }

 private:
  MemoryRowStore& store_;
  std::string encoded_;
  Lifetime lifetime_;
};

bool MemoryRowStore::read_row(std::string_view key, std::string& row) const {
  return read_map_row(current_.rows, key, row);
}

void MemoryRowStore::scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                               kv::RowVisitor visitor) const {
  scan_map(current_.rows, range, order, visitor);
}

void MemoryRowStore::scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                                     kv::PartitionVisitor visitor) const {
  scan_map_partitions(current_.rows, range, partition_count, visitor);
}

std::shared_ptr<const kv::PinnedRows> MemoryRowStore::pin_rows() {
  std::shared_ptr<Pin> previous = newest_pin_.lock();
  if (previous && previous->is_current()) return previous;
  auto pin = std::make_shared<Pin>(current_.rows);
  if (previous) previous->set_next(pin);
  newest_pin_ = pin;
  return pin;
}

void MemoryRowStore::detach_pins() {
  if (const std::shared_ptr<Pin> pin = std::exchange(newest_pin_, {}).lock())
    pin->detach_from_store();
}

void MemoryRowStore::apply_writes(std::string batch) {
  RowMap& rows = current_.rows;
  const std::shared_ptr<Pin> pin = newest_pin_.lock();
  kv::visit_stored_writes(batch, [&](const kv::Write& write) {
    write_tracker_.record_write(write.key);
    if (pin) pin->save_row(write.key);
    if (write.kind == kv::WriteKind::erase_range && write.key < write.value) {
      for (auto entry = rows.lower_bound(write.key);
           pin && entry != rows.end() && entry->first < write.value; ++entry) {
        pin->save_row(entry->first);
      }
      write_tracker_.record_write_to_all_key_spaces();
    }
    apply_write(rows, write);
  });
  write_tracker_.finish_batch();
  unsaved_batches_.push_back(std::move(batch));
}

void MemoryRowStore::save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) {
  checkpoint.encode_state();
  queue_.add_operation(
      [this, checkpoint = std::move(checkpoint), batches = std::exchange(unsaved_batches_, {}),
       snapshot_count = installed_snapshot_count_]() mutable {
        if (snapshot_count != installed_snapshot_count_) return;
        disk_.checkpoint = current_.checkpoint = std::move(checkpoint);
        for (const std::string& batch : batches) {
          kv::visit_stored_writes(batch,
                                  [&](const kv::Write& write) { apply_write(disk_.rows, write); });
        }
      },
      std::move(on_durable));
}

std::unique_ptr<kv::SnapshotReader> MemoryRowStore::create_snapshot(kv::Checkpoint checkpoint) {
  checkpoint.encode_state();
  return std::make_unique<Reader>(*this, encode_contents(checkpoint, current_.rows));
}

std::unique_ptr<kv::SnapshotWriter> MemoryRowStore::receive_snapshot() {
  return std::make_unique<Writer>(*this);
}

void MemoryRowStore::simulate_crash() {
  queue_.simulate_crash();
  if (environment_.random.draw_chance(0.5)) disk_.rows = current_.rows;
}

}  // namespace interlock::support

#include "support/memory_row_store.h"

#include <algorithm>
#include <memory>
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
  kv::visit_writes(batch, [&](const kv::Write& write) {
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

class PinnedMap final : public kv::PinnedRows {
 public:
  explicit PinnedMap(RowMap rows) : rows_(std::move(rows)) {}

  bool read_row(std::string_view key, std::string& row) const override {
    return read_map_row(rows_, key, row);
  }
  void scan_rows(const kv::KeyRange& range, kv::ScanOrder order,
                 kv::RowVisitor visitor) const override {
    scan_map(rows_, range, order, visitor);
  }
  void scan_partitions(const kv::KeyRange& range, std::size_t partition_count,
                       kv::PartitionVisitor visitor) const override {
    scan_map_partitions(rows_, range, partition_count, visitor);
  }
  void visit_memory_blocks(
      absl::FunctionRef<void(const void*, std::size_t)> visitor) const override {
    visitor(&rows_, rows_.size() * sizeof(RowMap::value_type));
  }

 private:
  const RowMap rows_;
};

}  // namespace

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
          store.current_ = store.disk_ = contents;
          store.pinned_rows_.reset();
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
  if (!pinned_rows_) pinned_rows_ = std::make_shared<PinnedMap>(current_.rows);
  return pinned_rows_;
}

void MemoryRowStore::apply_writes(std::string batch) {
  RowMap& rows = current_.rows;
  pinned_rows_.reset();
  kv::visit_writes(batch, [&](const kv::Write& write) {
    write_tracker_.record_write(write.key);
    if (write.kind == kv::WriteKind::put) {
      rows.insert_or_assign(std::string(write.key), write.value);
    } else if (write.kind == kv::WriteKind::erase) {
      rows.erase(std::string(write.key));
    } else if (write.key < write.value) {
      rows.erase(rows.lower_bound(write.key), rows.lower_bound(write.value));
      write_tracker_.record_write_to_all_key_spaces();
    }
  });
  write_tracker_.finish_batch();
}

void MemoryRowStore::save_checkpoint(kv::Checkpoint checkpoint, std::function<void()> on_durable) {
  queue_.add_operation(
      [this, contents = RowContents{std::move(checkpoint), current_.rows},
       snapshot_count = installed_snapshot_count_]() mutable {
        if (snapshot_count != installed_snapshot_count_) return;
        current_.checkpoint = contents.checkpoint;
        disk_ = std::move(contents);
      },
      std::move(on_durable));
}

std::unique_ptr<kv::SnapshotReader> MemoryRowStore::create_snapshot(kv::Checkpoint checkpoint) {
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

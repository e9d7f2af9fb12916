#include "storage/runs/row_buffer.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <ranges>
#include <string>

#include "base/check.h"
#include "base/copy_bytes.h"
#include "kv/key_space_set.h"
#include "kv/query_meter.h"
#include "storage/io/mapped_memory.h"
#include "storage/rows/sorted_run.h"
#include "storage/runs/run.h"

namespace interlock::storage {
namespace {

constexpr std::size_t buffer_bytes_per_slot = 64;
constexpr std::uint64_t slot_offset_mask = UINT32_MAX;

}  // namespace

class RowBuffer::KeyCursor final : public Cursor {
 public:
  KeyCursor(const RowBuffer& buffer, KeyBounds bounds, kv::ScanOrder order, std::size_t size)
      : buffer_(buffer), bounds_(bounds), order_(order), size_(size) {}

  std::span<const kv::Write> read_chunk() override {
    for (writes_.clear(); writes_.empty() && !is_finished_;) {
      const std::vector<std::string_view> keys = buffer_.list_keys(bounds_, order_, key_count_);
      for (const std::string_view key : keys) {
        if (const auto write = buffer_.find_write(key, hash_run_key(key), size_))
          writes_.push_back(*write);
      }
      is_finished_ = keys.size() < key_count_;
      if (is_finished_) break;
      key_count_ = std::min(2 * key_count_, max_key_count);
      if (order_ == kv::ScanOrder::ascending) {
        bounds_.begin = next_key_.assign(keys.back()).append(1, '\0');
      } else {
        bounds_.end = keys.back();
      }
    }
    if (order_ == kv::ScanOrder::descending) std::ranges::reverse(writes_);
    return writes_;
  }

 private:
  static constexpr std::size_t max_key_count = 256;

  const RowBuffer& buffer_;
  KeyBounds bounds_;  // Of the keys that are not read yet.
  const kv::ScanOrder order_;
  const std::size_t size_;
  std::size_t key_count_ = 4;  // Many scans end after a few rows.
  bool is_finished_ = false;
  std::string next_key_;
  std::vector<kv::Write> writes_;
};

RowBuffer::RowBuffer(std::size_t capacity)
    : capacity_(capacity),
      slot_mask_(std::bit_ceil(capacity / buffer_bytes_per_slot + 4) - 1),
      records_(map_memory(capacity, true)),
      slot_memory_(map_memory((slot_mask_ + 1) * sizeof(std::uint64_t), true)),
      slots_(reinterpret_cast<std::uint64_t*>(slot_memory_.get())) {
  CHECK(capacity < none);
}

std::atomic_ref<std::uint64_t> RowBuffer::find_slot(std::uint64_t hash,
                                                    std::uint64_t& value) const {
  for (std::size_t index = hash;; ++index) {
    const std::atomic_ref slot(slots_[index & slot_mask_]);
    value = slot.load(std::memory_order_acquire);
    if (value == 0 || (value ^ hash) <= slot_offset_mask) return slot;
  }
}

bool RowBuffer::append_write(const kv::Write& write, std::uint64_t hash) {
  const std::size_t offset = size_.load(std::memory_order_relaxed);
  const std::size_t end_offset = offset + measure_write(write);
  if (end_offset > capacity_ || used_slot_count_ > slot_mask_ / 4 * 3) return false;
  std::uint64_t previous = 0;
  const std::atomic_ref slot = find_slot(hash, previous);
  if (previous == 0) ++used_slot_count_;
  const Header header{
      static_cast<std::uint32_t>(previous) - 1, static_cast<std::uint32_t>(write.key.size()),
      write.kind == kv::WriteKind::put ? static_cast<std::uint32_t>(write.value.size()) : none};
  char* record = records_.get() + offset;
  std::memcpy(record, &header, sizeof(header));
  copy_bytes(write.value, copy_bytes(write.key, record + sizeof(header)));
  slot.store((hash & ~slot_offset_mask) | (offset + 1), std::memory_order_release);
  size_.store(end_offset, std::memory_order_release);
  return true;
}

RowBuffer::Record RowBuffer::read_record(std::size_t offset) const {
  Header header{};
  std::memcpy(&header, records_.get() + offset, sizeof(header));
  const std::string_view key(records_.get() + offset + sizeof(header), header.key_size);
  if (header.row_size == none) return {{kv::WriteKind::erase, key}, header.previous_offset};
  return {{kv::WriteKind::put, key, {key.end(), header.row_size}}, header.previous_offset};
}

bool RowBuffer::repeats_key(const Record& record) const {
  return record.previous_offset != none &&
         read_record(record.previous_offset).write.key == record.write.key;
}

std::optional<kv::Write> RowBuffer::find_write(std::string_view key, std::uint64_t hash,
                                               std::size_t size) const {
  std::uint64_t slot = 0;
  find_slot(hash, slot);
  for (std::uint32_t offset = static_cast<std::uint32_t>(slot) - 1; offset != none;) {
    const Record record = read_record(offset);
    if (offset < size && record.write.key == key) return record.write;
    offset = record.previous_offset;
  }
  return std::nullopt;
}

std::unique_ptr<Cursor> RowBuffer::create_cursor(KeyBounds bounds, kv::ScanOrder order,
                                                 std::size_t size) const {
  return std::make_unique<KeyCursor>(*this, bounds, order, size);
}

std::vector<std::string_view> RowBuffer::list_keys(KeyBounds bounds, kv::ScanOrder order,
                                                   std::size_t max_count) const {
  std::vector<std::string_view> keys;
  if (bounds.is_empty()) return keys;
  keys.reserve(max_count);
  const kv::QueryMeter::Scope unmetered(nullptr);  // The index outlives the statement.
  const std::lock_guard lock(index_mutex_);
  for (const std::size_t size = get_size(); indexed_size_ < size;) {
    const Record record = read_record(indexed_size_);
    indexed_size_ += measure_write(record.write);
    if (repeats_key(record)) continue;
    key_spaces_[kv::get_key_space(record.write.key)].unsorted_keys.push_back(record.write.key);
  }
  // Returns false once `keys` is full.
  const auto visit_in_order = [order](auto first, auto last, const auto& visitor) {
    const std::ranges::subrange elements(first, last);
    return order == kv::ScanOrder::ascending
               ? std::ranges::all_of(elements, visitor)
               : std::ranges::all_of(elements | std::views::reverse, visitor);
  };
  const auto append_key = [&](std::string_view key) {
    keys.push_back(key);
    return keys.size() < max_count;
  };
  // The end of a whole key space is the start of the next, which need not be sorted for it.
  const bool ends_before_key_space =
      bounds.end.size() == kv::key_space_size && bounds.end.back() != 0;
  const std::uint64_t last_key_space = kv::get_key_space(bounds.end);
  visit_in_order(key_spaces_.lower_bound(kv::get_key_space(bounds.begin)),
                 ends_before_key_space ? key_spaces_.lower_bound(last_key_space)
                                       : key_spaces_.upper_bound(last_key_space),
                 [&](auto& entry) {
                   auto& [unsorted_keys, sorted_keys] = entry.second;
                   std::ranges::sort(unsorted_keys);
                   sorted_keys.insert(unsorted_keys.begin(), unsorted_keys.end());
                   unsorted_keys.clear();
                   return visit_in_order(sorted_keys.lower_bound(bounds.begin),
                                         sorted_keys.lower_bound(bounds.end), append_key);
                 });
  return keys;
}

std::vector<kv::Write> RowBuffer::sort_writes() const {
  const std::size_t size = get_size();
  // Sorting costs several times as much as finding the replaced records does.
  std::vector<bool> is_replaced(size / sizeof(Header) + 1);
  std::size_t write_count = 0;
  for (std::size_t offset = 0; offset < size;) {
    const Record record = read_record(offset);
    offset += measure_write(record.write);
    if (repeats_key(record)) {
      is_replaced[record.previous_offset / sizeof(Header)] = true;
    } else {
      ++write_count;
    }
  }
  std::vector<kv::Write> writes;
  writes.reserve(write_count);
  for (std::size_t offset = 0; offset < size;) {
    const kv::Write write = read_record(offset).write;
    if (!is_replaced[offset / sizeof(Header)]) writes.push_back(write);
    offset += measure_write(write);
  }
  return sort_last_writes(std::move(writes));
}

}  // namespace interlock::storage

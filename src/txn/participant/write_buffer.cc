#include "txn/participant/write_buffer.h"

#include <utility>

#include "kv/column_update.h"
#include "kv/write_batch.h"

namespace interlock::txn {

void WriteBuffer::set_row(std::string_view key, std::optional<std::string> row) {
  byte_count_ += key.size() + (row ? row->size() : 0);
  rows_.insert_or_assign(rows_.end(), std::string(key), std::move(row));
  erase_update(key);
}

void WriteBuffer::erase_update(std::string_view key) {
  if (const auto update = updates_.find(key); update != updates_.end()) updates_.erase(update);
}

void WriteBuffer::add_update(std::string_view key, std::string update) {
  byte_count_ += key.size() + update.size();
  if (const auto next = updates_.lower_bound(key); next != updates_.end() && next->first == key) {
    next->second = kv::merge_updates(next->second, update);
  } else {
    updates_.emplace_hint(next, InlineKey(key), std::move(update));
  }
}

WriteBuffer::KeyState WriteBuffer::copy_state(std::string_view key) const {
  if (const auto row = rows_.find(key); row != rows_.end()) return {true, row->second};
  const auto update = updates_.find(key);
  return {.update = update == updates_.end() ? std::string() : update->second};
}

kv::ColumnMask WriteBuffer::get_assigned_columns(std::string_view key) const {
  if (rows_.contains(key)) return kv::ColumnMask::all;
  const auto update = updates_.find(key);
  return update == updates_.end() ? kv::ColumnMask()
                                  : kv::get_changed_columns(update->second).assigned;
}

bool WriteBuffer::has_write(std::string_view key, std::string_view end_key) const {
  const auto has_key = [&](const auto& map) {
    const auto next = map.lower_bound(key);
    return next != map.end() && (next->first == key || std::string_view(next->first) < end_key);
  };
  return has_key(rows_) || has_key(updates_);
}

void WriteBuffer::merge_buffer(WriteBuffer&& later) {
  const std::size_t byte_count = byte_count_ + later.byte_count_;
  if (!updates_.empty()) {
    for (const auto& [key, row] : later.rows_) erase_update(key);
  }
  for (auto& [key, update] : later.updates_) add_update(key, std::move(update));
  if (rows_.empty()) {
    rows_ = std::move(later.rows_);
  } else {
    for (auto& [key, row] : later.rows_) rows_.insert_or_assign(rows_.end(), key, std::move(row));
  }
  dropped_ranges_.insert(dropped_ranges_.end(), later.dropped_ranges_.begin(),
                         later.dropped_ranges_.end());
  byte_count_ = byte_count;
}

void WriteBuffer::encode_writes() {
  if (encoded_writes_.empty())
    encoded_writes_.reserve(byte_count_ + 4 * (rows_.size() + updates_.size()));
  for (const auto& [key, update] : updates_) {
    kv::append_write(encoded_writes_, {kv::WriteKind::update, key, update});
  }
  updates_.clear();
  for (const auto& [key, row] : std::exchange(rows_, {})) {
    kv::append_write(encoded_writes_, row ? kv::Write{kv::WriteKind::put, key, *row}
                                          : kv::Write{kv::WriteKind::erase, key, {}});
  }
  for (const kv::KeyRange& range : std::exchange(dropped_ranges_, {})) {
    kv::append_write(encoded_writes_, {kv::WriteKind::erase_range, range.begin, range.end});
  }
}

std::string WriteBuffer::take_write_batch() {
  encode_writes();
  return std::exchange(encoded_writes_, {});
}

}  // namespace interlock::txn

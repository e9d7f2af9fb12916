#include "txn/participant/write_buffer.h"

#include <utility>

#include "kv/write_batch.h"

namespace interlock::txn {

void WriteBuffer::set_row(std::string_view key, std::optional<std::string> row) {
  byte_count_ += key.size() + (row ? row->size() : 0);
  rows_.insert_or_assign(rows_.end(), std::string(key), std::move(row));
}

void WriteBuffer::add_reservation(const proto::Reservation& reservation) {
  byte_count_ += reservation.key().size();
  reservations_.emplace(reservation.key(), reservation);
}

void WriteBuffer::merge_buffer(WriteBuffer later) {
  // A written row was computed from a read that included this buffer's deltas.
  if (!reservations_.empty()) {
    for (const auto& [key, row] : later.rows_) reservations_.erase(key);
  }
  if (rows_.empty()) {
    rows_ = std::move(later.rows_);
  } else {
    for (auto& [key, row] : later.rows_) rows_.insert_or_assign(rows_.end(), key, std::move(row));
  }
  dropped_ranges_.insert(dropped_ranges_.end(), later.dropped_ranges_.begin(),
                         later.dropped_ranges_.end());
  byte_count_ += later.byte_count_;
}

void WriteBuffer::encode_writes() {
  if (encoded_writes_.empty()) encoded_writes_.reserve(byte_count_ + 4 * rows_.size());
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

#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "proto/operation.pb.h"

namespace interlock::txn {

// Uncommitted writes at one site.
class WriteBuffer {
 public:
  // nullopt is an erased row.
  using RowMap = absl::btree_map<std::string, std::optional<std::string>, std::less<>>;
  // Changes to committed rows that are known only as deltas. No key is also in the RowMap.
  using ReservationMap = absl::btree_multimap<std::string, proto::Reservation, std::less<>>;

  void set_row(std::string_view key, std::optional<std::string> row);
  void drop_range(const kv::KeyRange& range) { dropped_ranges_.push_back(range); }
  void add_reservation(const proto::Reservation& reservation);

  // Applies `later`, which has no reservations, on top of this buffer.
  void merge_buffer(WriteBuffer later);

  const RowMap& get_rows() const { return rows_; }
  const ReservationMap& get_reservations() const { return reservations_; }
  std::size_t get_byte_count() const { return byte_count_; }
  // An estimate that includes the overhead of each row's allocations.
  std::size_t get_memory_bytes() const { return byte_count_ + 128 * rows_.size(); }
  bool empty() const {
    return rows_.empty() && encoded_writes_.empty() && reservations_.empty() &&
           dropped_ranges_.empty();
  }

  // True if encoding, merging or freeing the rows takes too long for the replica thread.
  bool is_large() const {
    return rows_.size() > 4096 || (!rows_.empty() && byte_count_ > (1 << 20));
  }

  // Converts the rows and dropped ranges to a write batch. No row may be read or written
  // afterwards.
  void encode_writes();
  // Calls encode_writes(), and removes the batch.
  std::string take_write_batch();

 private:
  RowMap rows_;
  ReservationMap reservations_;
  std::vector<kv::KeyRange> dropped_ranges_;
  std::string encoded_writes_;
  std::size_t byte_count_ = 0;  // Counts replaced rows too.
};

}  // namespace interlock::txn

#pragma once

#include <absl/container/btree_map.h>

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/inline_string.h"
#include "kv/column_mask.h"
#include "kv/key_range.h"

namespace interlock::txn {

// Uncommitted writes at one site.
class WriteBuffer {
 public:
  // Whole rows. nullopt is an erased row.
  using RowMap = absl::btree_map<std::string, std::optional<std::string>, std::less<>>;
  // Changes to some columns of committed rows (kv/column_update.h). No key is also in the RowMap.
  // There are few: a large transaction writes whole rows.
  using UpdateMap = boost::container::small_flat_map<InlineKey, std::string, 4, BytesLess>;

  // What the buffer has for one key: a row, an update or nothing.
  struct KeyState {
    bool has_row = false;
    std::optional<std::string> row;
    std::string update;
  };

  // `row` must include the effect of the key's update, which it replaces.
  void set_row(std::string_view key, std::optional<std::string> row);
  void add_update(std::string_view key, std::string update);
  void drop_range(const kv::KeyRange& range) { dropped_ranges_.push_back(range); }

  // Applies `later` on top of this buffer.
  void merge_buffer(WriteBuffer&& later);

  const RowMap& get_rows() const { return rows_; }
  const UpdateMap& get_updates() const { return updates_; }
  KeyState copy_state(std::string_view key) const;
  // Returns all columns if the whole row of `key` is written.
  kv::ColumnMask get_assigned_columns(std::string_view key) const;
  // True if `key`, or a key in [key, end_key) unless `end_key` is empty, has a row or an update.
  bool has_write(std::string_view key, std::string_view end_key) const;

  std::size_t get_byte_count() const { return byte_count_; }
  // An estimate that includes the overhead of each row's allocations.
  std::size_t get_memory_bytes() const {
    return byte_count_ + 128 * (rows_.size() + updates_.size());
  }
  bool empty() const {
    return rows_.empty() && encoded_writes_.empty() && updates_.empty() && dropped_ranges_.empty();
  }

  // True if encoding, merging or freeing the rows takes too long for the replica thread.
  bool is_large() const {
    return rows_.size() > 4096 || (!rows_.empty() && byte_count_ > (1 << 20));
  }

  // Converts everything to a write batch, in which the updates come first. No row may be read or
  // written afterwards.
  void encode_writes();
  // Calls encode_writes(), and removes the batch.
  std::string take_write_batch();

 private:
  friend class UndoLog;

  void erase_update(std::string_view key);

  RowMap rows_;
  UpdateMap updates_;
  std::vector<kv::KeyRange> dropped_ranges_;
  std::string encoded_writes_;
  std::size_t byte_count_ = 0;  // Counts replaced rows too.
};

}  // namespace interlock::txn

#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/logical/logical_plan.h"
#include "sql/operators/key_table.h"
#include "sql/operators/memory_grant.h"
#include "sql/operators/operator.h"

namespace interlock::sql {

// The primary keys that the writes with `logs_keys` have stored, in order. A site detects that a
// routine has written a row only if a value differs.
class KeyLog {
 public:
  explicit KeyLog(Frame& frame) : grant_(frame) {}

  // Returns the only log of `frame`.
  static KeyLog& get_instance(Frame& frame);

  void add_key(std::string_view key);  // Throws Error.
  std::size_t get_size() const { return entries_.size(); }
  // True if `key` was added since get_size() was `size`.
  bool has_key_since(std::string_view key, std::size_t size) const;
  // Removes the keys of writes that were rolled back.
  void truncate(std::size_t size);

 private:
  KeyTable keys_;
  std::vector<std::size_t> last_sizes_;  // By number in `keys_`: the size after its last entry.
  // A number in `keys_`, and its earlier element of `last_sizes_`.
  std::vector<std::pair<std::uint32_t, std::size_t>> entries_;
  MemoryGrant grant_;
};

// A statement writes no row twice: an UPDATE or DELETE skips a row that another of its writes has
// stored, and DO UPDATE fails on it. A read does not tell who wrote a row, so a statement with
// several writes of one table keeps their encoded index keys. Methods throw Error.
class WrittenKeys {
 public:
  explicit WrittenKeys(Frame& frame) : log_(KeyLog::get_instance(frame)), grant_(frame) {}

  // True if a routine has stored a row with the primary key `key` during the statement.
  bool has_logged_key(std::string_view key) const {
    return log_.has_key_since(key, initial_log_size_);
  }

  // A key of a row as a write has stored it.
  void add_new_key(std::string_view key) { add_key(new_keys_, key); }
  bool has_new_key(std::string_view key) const { return new_keys_.find_key(key).has_value(); }

  // The primary key that a row had before a write with Modify::verifies_rows, or an upsert beside
  // one.
  void add_old_key(std::string_view key) { add_key(old_keys_, key); }
  bool has_old_key(std::string_view key) const { return old_keys_.find_key(key).has_value(); }

 private:
  void add_key(KeyTable& keys, std::string_view key);

  const KeyLog& log_;
  std::size_t initial_log_size_ = log_.get_size();
  KeyTable new_keys_;
  KeyTable old_keys_;
  MemoryGrant grant_;
};

// Adds the keys that each row of `write`, in the columns of `table`, has in `index_positions`.
OperatorPointer add_key_recording(OperatorPointer write, TableColumns table,
                                  std::vector<std::uint32_t> index_positions);

// Adds the primary key of each row of `write`, in the columns of `table`, to the KeyLog.
OperatorPointer add_key_logging(OperatorPointer write, TableColumns table);

// Implements logical::UnwrittenRows.
OperatorPointer add_written_row_filter(OperatorPointer input, TableColumns table);

}  // namespace interlock::sql

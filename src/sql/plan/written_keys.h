#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/logical/logical_plan.h"
#include "sql/operators/key_table.h"
#include "sql/operators/memory_grant.h"
#include "sql/operators/operator.h"

namespace interlock::sql {

// A statement writes no row twice: an UPDATE or DELETE skips a row that another of its writes has
// stored, and DO UPDATE fails on it. Rows have no command ids, so a statement with several writes
// of one table keeps their encoded index keys. Methods throw Error.
class WrittenKeys {
 public:
  explicit WrittenKeys(Frame& frame) : grant_(frame) {}

  // A key of a row as a write has stored it.
  void add_new_key(std::string_view key) { add_key(new_keys_, key); }
  bool has_new_key(std::string_view key) const { return new_keys_.find_key(key).has_value(); }

  // The primary key that a row had before a write with Modify::verifies_rows.
  void add_old_key(std::string_view key) { add_key(old_keys_, key); }
  bool has_old_key(std::string_view key) const { return old_keys_.find_key(key).has_value(); }

 private:
  void add_key(KeyTable& keys, std::string_view key);

  KeyTable new_keys_;
  KeyTable old_keys_;
  MemoryGrant grant_;
};

// Adds the keys that each row of `write`, in the columns of `table`, has in `index_positions`.
OperatorPointer add_key_recording(OperatorPointer write, TableColumns table,
                                  std::vector<std::uint32_t> index_positions);

// Implements logical::UnwrittenRows.
OperatorPointer add_written_row_filter(OperatorPointer input, TableColumns table);

}  // namespace interlock::sql

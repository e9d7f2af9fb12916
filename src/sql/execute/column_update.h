#pragma once

#include <string>
#include <string_view>

#include "kv/column_update.h"
#include "sql/types/row_encoding.h"

// Commits reach a site in any order, so a stored row may begin with *stamps*: for some columns, the
// kv::CommitStamp of the assignment that gave them their value. Because they are part of the row,
// every pin, copy and backup has them.
namespace interlock::sql {

// No value starts with this byte. The size of the stamps follows, and then three varints for each:
// the column, the timestamp and the transaction id.
inline constexpr char stamps_tag = 0x3f;

// Returns the values of the stored `row`. Throws Error.
inline std::string_view skip_stamps(std::string_view row) {
  if (row.starts_with(stamps_tag)) [[unlikely]] {
    row.remove_prefix(1);
    consume_bytes(row);
  }
  return row;
}

// As kv::OperationExecutor::apply_update().
void apply_column_update(std::string& row, std::string_view update, const kv::CommitStamp& stamp,
                         kv::ColumnMask stamped_columns = kv::ColumnMask::all);

}  // namespace interlock::sql

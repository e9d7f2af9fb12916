#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/descriptors.h"

// The stored form of tables and indexes.
//
//   table row     key space, primary-key values  ->  one value for each column
//   index entry   key space, indexed values[, primary-key values]  ->  primary-key values
//
// The key of an index entry lacks the primary key if the index is unique and no value is NULL. A
// row has NULL in place of a column that its key restores exactly, and ends early if columns were
// added after it was written.
namespace interlock::sql {

// Replaces `key` with the key space of `index` and its columns of `row`. Returns false if any is
// NULL.
bool encode_key(const Index& index, std::span<const Value> row, std::string& key);

// False if `row` does not satisfy the predicate of a partial index. Throws Error.
bool has_index_entry(const Index& index, std::span<const Value> row);
// Returns the columns and expressions of `index` for `row`. Throws Error.
Row compute_index_values(const Index& index, std::span<const Value> row);

// Returns the key of the secondary `index` for the row at `primary_key`.
std::string make_index_entry_key(const Index& index, std::span<const Value> row,
                                 std::string_view primary_key);
std::string_view get_index_entry_value(std::string_view primary_key);
std::string get_primary_key_of_entry(const Table& table, std::string_view entry_value);

// Immutable. The table must outlive it.
class RowCodec {
 public:
  // Decodes only the columns at whose position `is_needed` is true.
  RowCodec(const Table& table, const std::vector<bool>& is_needed);

  // Replaces `encoded`.
  void encode_row(std::span<const Value> row, std::string& encoded) const;
  // Sets the needed columns of `row`, which has an element for each column.
  void decode_row(std::string_view key, std::string_view encoded, std::span<Value> row) const;

  // These append to `update` (kv/column_update.h). An assignment lengthens a row that lacks its
  // column, so the values that the row `encoded` lacks must precede it.
  void append_missing_values(std::string_view encoded, std::string& update) const;
  void append_assignment(std::uint32_t column, const Value& value, std::string& update) const;

 private:
  enum class Source : std::uint8_t { none, key, row, row_or_key };

  const Table& table_;
  std::vector<bool> is_in_key_;
  std::vector<Source> sources_;  // By column.
  // The numbers of leading values that decoding must pass over.
  std::size_t key_value_count_ = 0;
  std::size_t row_value_count_ = 0;
  std::size_t missing_value_count_ = 0;  // No later column has a missing value other than NULL.
};

// As in kv::OperationExecutor. The counter of a numeric is its coefficient.
std::optional<std::int64_t> get_row_counter(std::string_view row, std::uint32_t column);

}  // namespace interlock::sql

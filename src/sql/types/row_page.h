#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/row_encoding.h"
#include "sql/types/value.h"

namespace interlock::sql {

// Rows of a result, as append_row() encodes them. That is the form in which sites return them, and
// several times smaller than values in memory.
class RowPage {
 public:
  RowPage() = default;
  RowPage(std::string bytes, std::size_t row_count)
      : bytes_(std::move(bytes)), row_count_(row_count) {}
  explicit RowPage(std::span<const Row> rows) {
    for (const Row& row : rows) add_row(row);
  }

  void add_row(std::span<const Value> row) {
    append_row(bytes_, row);
    ++row_count_;
  }
  // Adds the row whose values are at `positions` of `values`.
  void add_row(std::span<const Value> values, std::span<const std::uint32_t> positions) {
    append_varint(bytes_, positions.size());
    for (const std::uint32_t position : positions) append_value(bytes_, values[position]);
    ++row_count_;
  }
  void add_encoded_rows(std::string_view bytes, std::size_t row_count) {
    bytes_.append(bytes);
    row_count_ += row_count;
  }

  std::string_view get_bytes() const { return bytes_; }
  std::string take_bytes() && { return std::move(bytes_); }
  std::size_t get_allocated_bytes() const { return kv::QueryMeter::get_allocated_bytes(bytes_); }
  std::size_t size() const { return row_count_; }
  bool empty() const { return row_count_ == 0; }

 private:
  std::string bytes_;
  std::size_t row_count_ = 0;
};

// Removes the first row from `rows`, and returns its encoding. Throws Error.
inline std::string_view consume_encoded_row(std::string_view& rows) {
  const std::string_view all = rows;
  for (std::uint64_t count = consume_varint(rows); count > 0; --count) skip_value(rows);
  return all.substr(0, all.size() - rows.size());
}

}  // namespace interlock::sql

#pragma once

#include <optional>
#include <string_view>

#include "sql/catalog/catalog.h"
#include "sql/execute/row_codec.h"
#include "sql/execute/table_writer.h"

namespace interlock::sql {

// Computes the index entries of stored rows, as their site's writer does. The table must outlive
// it.
class IndexEntryBuilder {
 public:
  explicit IndexEntryBuilder(const Table& table)
      : codec_(table, std::vector<bool>(table.columns.size(), true)), row_(table.columns.size()) {}

  // Selects the row for the calls that follow. `stored_row` must outlive them. Throws Error.
  const Row& decode_row(const KeyValue& stored_row) {
    key_ = stored_row.key;
    codec_.decode_row(key_, stored_row.value, row_);
    return row_;
  }

  // Returns nullopt if the row needs no entry in the secondary `index`, and an Error if the index
  // cannot have one for it.
  Result<std::optional<KeyValue>> build_entry(const Index& index) const {
    try {
      if (!has_index_entry(index, row_)) return std::optional<KeyValue>();
      KeyValue entry{make_index_entry_key(index, row_, key_),
                     std::string(get_index_entry_value(key_))};
      check_key_size(index, entry.key);
      return std::optional(std::move(entry));
    } catch (const Error& error) {
      if (error.code == error_code::out_of_memory) throw;
      return error;
    }
  }

 private:
  RowCodec codec_;
  std::string_view key_;
  Row row_;
};

}  // namespace interlock::sql

#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog.h"
#include "sql/execute/exclusion.h"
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

  // Returns the row's ordinary entry in the secondary `index`, if it needs one, and then its
  // exclusion entries. Returns an Error if the index cannot have them.
  Result<std::vector<KeyValue>> build_entries(const Index& index) const {
    try {
      std::vector<KeyValue> entries;
      if (!has_index_entry(index, row_)) return entries;
      const std::string value(get_index_entry_value(key_));
      entries.push_back({make_index_entry_key(index, row_, key_), value});
      check_key_size(index, entries.back().key);
      for (std::string& key : list_exclusion_keys(index, row_))
        entries.push_back({std::move(key), value});
      return entries;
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

#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string_view>

#include "kv/operation.h"

namespace interlock::sql {

// The existing rows that operations may have updated or deleted while a numbered statement could
// still read (numbered_statements.h). It has false positives, and no false negatives.
class WriteFootprint {
 public:
  // Call it once `operation` has its statement_number. Throws Error.
  void add_operation(const kv::Operation& operation);
  void merge_footprint(const WriteFootprint& other);
  // True if the row may have changed since the statement `statement_number` began.
  bool may_have_changed(std::uint64_t table_id, std::string_view primary_key,
                        std::uint64_t statement_number) const;

 private:
  void add_hash(std::uint64_t key_hash, std::uint64_t statement_number);

  // The highest statement_number, by the hash of a primary key. The key of a table's version stands
  // for all of its rows.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> statement_numbers_;
};

}  // namespace interlock::sql

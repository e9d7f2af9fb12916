#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "kv/row_store.h"
#include "txn/participant/held_locks.h"

namespace interlock::txn {

// The leader's rows as of its last proposed record: the store, under the writes that are proposed
// but not yet applied. It lets a participant release locks before its decision record is durable,
// and lets each commit of an update build on the one before. Not thread-safe.
class CommittedRows {
 public:
  explicit CommittedRows(const kv::RowReader& store) : store_(store) {}

  bool read_row(std::string_view key, std::string& row) const;

  // `batch` erases no range, and its updates are ignored. `record_number` never decreases.
  void add_writes(std::string_view batch, std::uint64_t record_number);
  // Adds one row, in which only `changed_columns` are new.
  void add_row(std::string_view key, std::optional<std::string_view> row,
               kv::ColumnMask changed_columns, std::uint64_t record_number);
  // Forgets the writes of the records through `record_number`, which the store now has.
  void remove_applied_writes(std::uint64_t record_number);

  // True if the store is out of date for a column that `locks` read.
  bool has_unapplied_writes(const HeldLocks& locks) const;

  const kv::RowReader& get_store() const { return store_; }

 private:
  struct UnappliedRow {
    std::optional<std::string> row;
    std::uint64_t record_number = 0;
  };

  struct UnappliedWrite {
    std::uint64_t record_number;
    std::string key;
    kv::ColumnMask changed_columns;
  };

  const kv::RowReader& store_;
  absl::flat_hash_map<std::string, UnappliedRow> unapplied_rows_;
  std::deque<UnappliedWrite> writes_;  // In the order of their records.
};

}  // namespace interlock::txn

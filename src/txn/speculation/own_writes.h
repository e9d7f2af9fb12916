#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kv/column_mask.h"

namespace interlock::txn {

// What a transaction's operations have done to one row.
struct OwnRow {
  bool is_replaced() const { return assigned == kv::ColumnMask::all; }

  kv::ColumnMask assigned;         // These do not depend on the committed row.
  std::optional<std::string> row;  // If it is replaced; nullopt if it is erased.
  std::string update;              // Otherwise; see kv/column_update.h.
  // What was written to these depends on a pending change, so no operation may read them.
  kv::ColumnMask uncertain;
};

// A transaction's writes at one site, as its gateway derives them. They are never sent: the site
// runs the operations again.
class OwnWrites {
 public:
  using RowMap = std::map<std::string, OwnRow, std::less<>>;

  OwnWrites() = default;
  OwnWrites(const OwnWrites&) = delete;
  OwnWrites& operator=(const OwnWrites&) = delete;

  const RowMap& get_rows() const { return rows_; }
  // The numbers are those of proto::Operation. Returns null if the read sees no write of `key`.
  const OwnRow* find_row(std::string_view key, std::uint64_t read_statement_number) const;
  // The result is valid until the next change.
  OwnRow& change_row(std::string_view key, std::uint64_t statement_number);

  // A mark stands for the changes so far.
  std::size_t get_mark() const { return undo_log_.size(); }
  // Returns the current state of the rows that were changed after `mark`.
  RowMap copy_changed_rows(std::size_t mark) const;
  void undo_changes(std::size_t mark);
  // Invalidates all marks.
  void clear_undo_log() { undo_log_.clear(); }

 private:
  // As in WriteHistory. The limit on a transaction's listed operations bounds these too.
  struct Version {
    std::uint64_t statement_number = 0;
    std::optional<OwnRow> row;
  };
  struct Change {
    RowMap::iterator row;  // Only the undoing of the first change erases it.
    std::optional<OwnRow> previous_row;
    bool has_added_version = false;
  };

  RowMap rows_;
  absl::btree_map<std::string, std::vector<Version>, std::less<>> versions_;
  absl::InlinedVector<Change, 1> undo_log_;
};

}  // namespace interlock::txn

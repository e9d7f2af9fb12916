#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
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
  using RowMap = absl::btree_map<std::string, OwnRow, std::less<>>;

  const RowMap& get_rows() const { return rows_; }
  const OwnRow* find_row(std::string_view key) const;
  // The result is valid until the next change.
  OwnRow& change_row(std::string_view key);

  // A mark stands for the changes so far.
  std::size_t get_mark() const { return undo_log_.size(); }
  // Returns the current state of the rows that were changed after `mark`.
  RowMap copy_changed_rows(std::size_t mark) const;
  void undo_changes(std::size_t mark);
  // Invalidates all marks.
  void clear_undo_log() { undo_log_.clear(); }

 private:
  RowMap rows_;
  std::vector<std::pair<std::string, std::optional<OwnRow>>> undo_log_;
};

}  // namespace interlock::txn

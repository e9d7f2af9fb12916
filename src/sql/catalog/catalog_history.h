#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "kv/key_range.h"
#include "sql/catalog/catalog.h"

// The descriptors that recent catalog changes replaced. A change feed that resumes needs them to
// decode the rows and print the definitions from before those changes. docs/row_format.md has the
// layout.
namespace interlock::sql {

using RowsByKey = absl::btree_map<std::string, std::string>;

// It is outside the catalog range.
kv::KeyRange get_catalog_history_range();

// Makes `change`, whose version is set, also store the descriptors that it replaces in `catalog`.
void add_history_row(const Catalog& catalog, CatalogChange& change);

// Collects history rows, in any order, to undo the changes after one catalog version.
class CatalogRollback {
 public:
  // `current_version` is that of the rows to roll back.
  CatalogRollback(std::uint64_t version, std::uint64_t current_version);

  // These rows must have been read after the rows to roll back; neither read has to be atomic.
  void add_stored_rows(const RowsByKey& history_rows);
  // False while changes are missing whose rows the ring has replaced.
  bool is_complete() const;
  // Call it for each transaction after the version, in commit order, until is_complete().
  void add_logged_writes(std::string_view writes);

  // Gives `catalog_rows` the tables, and from cluster version 4 the other definitions, of the
  // version.
  void restore_rows(RowsByKey& catalog_rows) const;

 private:
  struct EarlierRow {
    std::uint32_t change_count;        // From the version to the change that replaced it.
    std::optional<std::string> value;  // nullopt if that change created the row.
  };

  void add_row(std::string_view history_row);

  std::uint64_t version_;
  std::uint64_t current_version_;
  std::uint32_t change_count_;  // Through the latest known change.
  std::uint32_t logged_change_count_ = 0;
  absl::btree_map<std::string, EarlierRow> earlier_rows_;
};

// True if `history_rows` has a row for each change after `version`, through `current_version`.
bool has_complete_history(const RowsByKey& history_rows, std::uint64_t version,
                          std::uint64_t current_version);

// Returns a version long before `version` whose later changes are all in the ring.
std::uint64_t get_early_version(std::uint64_t version);

}  // namespace interlock::sql

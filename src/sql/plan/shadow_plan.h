#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "sql/catalog/pending_change.h"
#include "sql/plan/global_key_plan.h"

namespace interlock::sql {

// The programs that keep a shadow table whose rows are at other sites than the originals
// (sql/catalog/pending_change.h). A write erases the copy of each old row, if there is one, and
// inserts that of each new row. Immutable. Its methods throw Error.
class ShadowPlan {
 public:
  struct Changes {
    // Encoded, because a row key may have a NULL, which no condition equals.
    absl::btree_map<SiteId, std::vector<KeySpan>> erased_keys;
    absl::btree_map<SiteId, std::vector<Row>> inserted_rows;
    std::vector<GlobalKeyPlan::EntryChanges> entries;  // For each global key.
  };

  // `shadow` must outlive the plan.
  ShadowPlan(const Catalog& catalog, const ShadowTable& shadow);

  // `change` has all columns.
  void add_change(ChangedRow change, SiteId home_site, const SiteReader& sites,
                  Changes& changes) const;
  // For changes without an old row.
  SiteOperations build_insertions(const Changes& changes, Environment& environment,
                                  const SiteReader& sites) const;
  void submit_changes(Execution& execution, const Changes& changes) const;

 private:
  SiteOperations build_row_insertions(const Changes& changes, Environment& environment) const;

  const Table& definition_;  // It has the name that clients know.
  std::shared_ptr<const Table> table_;
  std::deque<GlobalKeyPlan> global_keys_;
  Program insert_program_;
  Program erase_program_;
};

}  // namespace interlock::sql

#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "sql/catalog/catalog.h"
#include "sql/execute/changed_rows.h"
#include "sql/plan/keyed_program.h"

namespace interlock::sql {

// The programs that keep the entries of one global key (sql/catalog/global_keys.h). Immutable. Its
// methods throw Error.
class GlobalKeyPlan {
 public:
  struct EntryChange {
    Row entry;
    int count = 0;  // Insertions minus deletions, but see `may_lack_entries_`.
    bool is_replaced = false;
  };
  using EntryChanges = absl::btree_map<std::string, EntryChange>;  // By the entry's encoding.

  // `table` must outlive the plan.
  GlobalKeyPlan(const Catalog& catalog, const Table& table, std::uint32_t index_position);

  std::uint32_t get_index_position() const { return index_position_; }

  void add_change(const ChangedRow& change, EntryChanges& changes) const;
  // Returns the operations that insert entries. They fail with 23505 if another row has a key.
  SiteOperations build_insertions(const EntryChanges& changes, Environment& environment,
                                  const SiteReader& sites) const;
  void submit_changes(Execution& execution, const EntryChanges& changes) const;

  // Returns the primary key of the entry of `row`, or nullopt if it has none.
  std::optional<Row> find_entry_key(std::span<const Value> row) const;
  // Locks the entries of `keys`. Returns the row sites of those that exist, by the keys' encoding.
  absl::btree_map<std::string, std::int64_t> lock_entries(Execution& execution,
                                                          const KeySet& keys) const;

 private:
  // Throws 55000 if the entries cannot tell whether a value is in use.
  void check_valid() const;

  const Table& table_;
  std::uint32_t index_position_;
  // A job has yet to add the entries of some rows. So a deletion does not cancel an insertion, and
  // must spare the entry of a duplicate at another site.
  bool may_lack_entries_;
  std::shared_ptr<const Table> entries_;
  Program insert_program_;
  KeyedProgram erase_program_;
  KeyedProgram lock_program_;
};

// Returns `key` after its key site.
Row add_key_site(Row key, const Index& index);

}  // namespace interlock::sql

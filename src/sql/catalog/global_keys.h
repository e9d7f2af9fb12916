#pragma once

#include <cstdint>
#include <memory>

#include "sql/catalog/catalog.h"

namespace interlock::sql {

// A *global key* is a unique key without the site column. Each site has an ordinary unique index
// for its own rows. Across sites, an internal *entry table* enforces the key, and finds the site of
// a row:
//
//   (key site, the key's values..., row site), with all but the last as its primary key
//
// The key site is a function of the values (sql/expression/key_site.h), so two rows with one key
// meet there. A key that has a NULL has no entry. Gateways write the entries, in the statement that
// writes the rows (sql/plan/write_completion.h).

// It changes whenever the index starts afresh, as after TRUNCATE.
inline std::uint64_t get_entry_table_id(const Index& index) {
  return static_cast<std::uint64_t>(index.key_space);
}

inline std::shared_ptr<const Table> get_entry_table(const Catalog& catalog, const Index& index) {
  return catalog.find_table_by_id(get_entry_table_id(index));
}

}  // namespace interlock::sql

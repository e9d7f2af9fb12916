#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/recovery/recovery_step.h"

// Rebuilds the entries of a global key (sql/catalog/global_keys.h) beside its writers.
namespace interlock::sql {

struct GlobalKey {
  std::shared_ptr<const Table> table;
  const Index* index = nullptr;  // Of `table`.
};

// Returns the key with the least get_entry_table_id() from `min_id` on.
std::optional<GlobalKey> find_next_global_key(const Catalog& catalog, std::uint64_t min_id);

struct DuplicateKeys {
  std::uint64_t count = 0;
  // Of the first max_reported_violation_count, such as "Key (code)=(7) has rows at sites 1, 2".
  std::vector<std::string> descriptions;
};

// Makes the entries after the cursor's key match the rows, for about `key_count` keys of each site,
// and moves the cursor's key past them. That is empty after the last page. A value with several
// rows gets the entry of one. Throws Error.
Task<DuplicateKeys> rebuild_entry_page(RecoveryStep& step, const GlobalKey& key,
                                       std::uint32_t key_count);

// Does nothing if the key has that state, or is being built.
void set_key_state(RecoveryStep& step, const GlobalKey& key, IndexState state);

}  // namespace interlock::sql

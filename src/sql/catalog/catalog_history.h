#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <string>

#include "base/cluster_version.h"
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
void add_history_row(const Catalog& catalog, ClusterVersion cluster_version, CatalogChange& change);

// Gives `catalog_rows` the tables, and from cluster version 4 the other definitions, of catalog
// version `version`. `history_rows` must have been read after them; neither read has to be atomic.
// Returns false if the history is too short.
[[nodiscard]] bool roll_back_tables(RowsByKey& catalog_rows, const RowsByKey& history_rows,
                                    std::uint64_t version);

// True if `history_rows` has a row for each change after `version`, through `current_version`.
bool has_complete_history(const RowsByKey& history_rows, std::uint64_t version,
                          std::uint64_t current_version);

// Returns a version long before `version` that roll_back_tables() still accepts.
std::uint64_t get_early_version(std::uint64_t version);

}  // namespace interlock::sql

#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "base/task.h"
#include "proto/operation.pb.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

// Runs `call` at its site. Throws Error.
Task<proto::TextTable> call_site(Session& session, proto::SiteCall call);

// Runs `call` at every site at once, and returns the answers in site order. A site that fails is
// left out with a warning.
Task<std::vector<proto::TextTable>> call_all_sites(Session& session, proto::SiteCall call);

// Returns the tables of the database that `catalog` shows, by id. They belong to `catalog`.
absl::flat_hash_map<std::uint64_t, const Table*> index_tables_by_id(const Catalog& catalog);

// Keys are data. So this sets the column `key` or `rows` of `view` to NULL in each of `rows` whose
// table the session may not read, unless it may read all statistics. `table_ids` has one for each
// row, because a name can mean another table to this session.
Task<> hide_keys(Session& session, const VirtualTable& view,
                 std::span<const std::uint64_t> table_ids, std::vector<Row>& rows);
// Makes the column table_name of `rows`, if `view` has one, qualify only other databases' tables.
void localize_table_names(Session& session, const VirtualTable& view, std::vector<Row>& rows);

// Returns a table for each of kv::get_system_views().
std::vector<VirtualTableDefinition> define_site_views();

}  // namespace interlock::sql

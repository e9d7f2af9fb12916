#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"
#include "sql/system/catalog_snapshot.h"

namespace interlock::sql {

// The tables, views and functions of sql/system, as a session runs them.

std::vector<VirtualTableDefinition> define_catalog_tables();
std::span<const SessionFunctionDefinition> get_catalog_functions();

// Returns the catalog that the transaction has read or changed, or else the one that it plans with.
const std::shared_ptr<const Catalog>& get_visible_catalog(Session& session);
// Returns the catalog as the running statement first saw it.
const CatalogSnapshot& get_catalog_snapshot(Session& session);
// True if the running statement has seen a catalog that does not have `version`.
bool has_seen_other_catalog(Session& session, std::uint64_t version);

// Returns an enum, an array of one or a domain's base type, or TypeId::unknown if none has `oid`.
Type find_user_type_by_oid(Session& session, std::uint32_t oid);

}  // namespace interlock::sql

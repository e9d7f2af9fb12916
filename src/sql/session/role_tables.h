#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "sql/catalog/access.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

// pg_roles and the other tables of roles and privileges.
std::vector<VirtualTableDefinition> define_role_tables();

std::int64_t get_role_oid(const Catalog& catalog, std::string_view role);
// Returns null if there is none.
std::shared_ptr<const User> find_role_by_oid(const Catalog& catalog, std::int64_t oid);

// Returns the grants as an array of PostgreSQL's aclitem texts, or NULL while they are the initial
// ones.
Value format_grants(Session& session, const Catalog& catalog, const OwnedObject& object,
                    std::optional<std::uint32_t> column = {});

}  // namespace interlock::sql

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

// See StatementContext::allocate_identity_values().
Task<std::vector<std::int64_t>> allocate_identity_values(Session& session, const Table& table,
                                                         std::uint32_t column, std::size_t count);

// nextval(), setval() and the like.
std::span<const SessionFunctionDefinition> get_sequence_functions();
}  // namespace interlock::sql

#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <span>
#include <vector>

#include "sql/catalog/descriptors.h"
#include "sql/session/session_functions.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

// What currval() and lastval() return. Transactions do not affect it.
struct SequenceHistory {
  absl::flat_hash_map<std::uint64_t, std::int64_t> values;  // By sequence id.
  std::uint64_t last_sequence_id = 0;
};

// See StatementContext::allocate_identity_values().
Task<std::vector<std::int64_t>> allocate_identity_values(Session& session, const Table& table,
                                                         std::uint32_t column, std::size_t count);

// nextval(), setval() and the like.
std::span<const SessionFunctionDefinition> get_sequence_functions();
}  // namespace interlock::sql

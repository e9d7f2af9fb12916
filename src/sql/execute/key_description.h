#pragma once

#include <string_view>

#include "kv/operation_executor.h"
#include "sql/catalog/descriptors.h"

namespace interlock::sql {

// The key_text of every definition, and of the schema lock.
inline constexpr const char* schema_key_text = "(schema)";

// Describes a key or range bound in one of list_key_spaces(table).
kv::KeyDescription describe_table_key(const Table& table, std::string_view key);

// Describes any other key: one of the catalog, of a sequence or of a dropped table.
kv::KeyDescription describe_system_key(std::string_view key, const kv::RowReader& rows);

}  // namespace interlock::sql

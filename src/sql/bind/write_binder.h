#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <vector>

#include "sql/bind/bind_context.h"

// Every function throws Error.
namespace interlock::sql {

// These leave the WITH clause to their caller.
BoundQuery bind_insert(BindContext& context, const PgQuery__InsertStmt& node);
BoundQuery bind_update(BindContext& context, const PgQuery__UpdateStmt& node);
BoundQuery bind_delete(BindContext& context, const PgQuery__DeleteStmt& node);

// Returns the positions of the columns in `names`, or of all visible columns if it is empty.
std::vector<std::uint32_t> resolve_columns(const Table& table,
                                           std::span<const std::string_view> names);
std::uint32_t resolve_column(const Table& table, std::string_view name);

// The defaults that the rows of one statement share, by column position. Each use of one is
// evaluated anew, but its calls count once toward the statement's limit.
using BoundDefaults = absl::flat_hash_map<std::uint32_t, Expression>;

// Returns a row in which `targets[i]` is `values[i]`, unless that is nullopt, and every other
// column has its default. The values for `copied_positions` already have their column's domain.
logical::RowTemplate make_row_template(const BindContext& context, const Table& table,
                                       std::span<const std::uint32_t> targets,
                                       std::vector<std::optional<Expression>> values,
                                       BoundDefaults* defaults = nullptr,
                                       const ColumnSet& copied_positions = {});

}  // namespace interlock::sql

#include "sql/bind/scope.h"

#include <algorithm>

#include "sql/catalog/role_privileges.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {

Expression use_column(const ScopeColumn& column) {
  if (column.relation_read != nullptr) {
    column.relation_read->privileges = privilege::select;
    column.relation_read->columns.insert(column.position);
  }
  return name_column(column);
}

Expression name_column(const ScopeColumn& column) {
  if (column.record_use) column.record_use();
  return column.value;
}

std::vector<ScopeColumn> list_row_fields(const ScopeRange& range) {
  if (range.current_columns.empty()) return range.columns;
  std::vector<ScopeColumn> fields = range.current_columns;
  for (ScopeColumn& field : fields) field.relation_read = range.relation_read;
  return fields;
}

const ScopeRange* Scope::find_range(std::string_view name) const {
  const auto range = std::ranges::find(ranges, name, &ScopeRange::name);
  return range == ranges.end() ? nullptr : &*range;
}

const ScopeColumn* Scope::find_column(std::string_view range_name, std::string_view name) const {
  const ScopeRange* range = range_name.empty() ? nullptr : find_range(range_name);
  if (!range_name.empty() && range == nullptr) return nullptr;
  const ScopeColumn* match = nullptr;
  for (const ScopeColumn& column : range != nullptr ? range->columns : columns) {
    if (column.name != name) continue;
    if (match != nullptr) {
      throw_error(error_code::ambiguous_column, "column reference \"{}\" is ambiguous", name);
    }
    match = &column;
  }
  return match;
}

void Scope::append(Scope other) {
  for (ScopeRange& range : other.ranges) {
    if (find_range(range.name) != nullptr) {
      throw_error(error_code::duplicate_alias, "table name \"{}\" specified more than once",
                  range.name);
    }
    ranges.push_back(std::move(range));
  }
  std::ranges::move(other.columns, std::back_inserter(columns));
}

Scope make_scope(ScopeRange range) {
  Scope scope{.columns = range.columns};
  scope.ranges.push_back(std::move(range));
  return scope;
}

ScopeRange make_table_range(const Table& table, std::string_view name, ColumnId first_column) {
  ScopeRange range{.name = std::string(name), .table = &table};
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    if (column.is_hidden) continue;
    range.columns.push_back({column.name, make_column(first_column + position, column.type)});
  }
  return range;
}

}  // namespace interlock::sql

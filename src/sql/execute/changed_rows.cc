#include "sql/execute/changed_rows.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "sql/catalog/pending_change.h"
#include "sql/types/row_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {

ChangeReporter::ChangeReporter(const Table& table, const ProgramDefinition& definition)
    : table_(table) {
  const bool inserts =
      definition.kind == ProgramKind::insert || definition.kind == ProgramKind::insert_series;
  const bool erases = definition.kind == ProgramKind::erase;
  const auto is_generated = [&](std::uint32_t column) {
    return table.columns[column].generated_value.has_value();
  };
  const auto may_change = [&](std::uint32_t column) {
    return std::ranges::any_of(definition.assignments, [&](const Assignment& assignment) {
      return assignment.column == column || is_generated(column);
    });
  };
  // A row whose key changes may pass from the rows that a job has yet to visit to the others.
  const bool may_evade_job =
      table.pending && std::ranges::any_of(table.get_primary_key().columns, may_change);
  for (const ForeignKey& key : table.foreign_keys) {
    if (inserts || (may_evade_job && key.is_not_valid) ||
        std::ranges::any_of(key.columns, may_change))
      report_columns(key.columns);
  }
  if (erases || std::ranges::any_of(table.referenced_columns, may_change)) {
    report_columns(table.referenced_columns);
  }
  const std::uint32_t site_column = table.get_primary_key().columns.front();
  if (table.fixed_site == 0 && (!inserts || definition.moves_conflicting_rows) &&
      may_change(site_column))
    report_columns({&site_column, 1});
  if (definition.reports_old_keys) report_columns(table.get_primary_key().columns);

  for (const Index& index : table.indexes) {
    if (!index.is_global()) continue;
    std::vector<std::uint32_t> columns = index.list_used_columns();
    columns.push_back(site_column);
    if (inserts || erases || (may_evade_job && index.state == IndexState::building) ||
        std::ranges::any_of(columns, may_change))
      report_columns(columns);
  }
  if (may_evade_job && is_needed()) report_columns(table.get_primary_key().columns);
  if (definition.reports_whole_rows || (find_shadow_table(table, /*moves_rows=*/true) != nullptr &&
                                        definition.kind != ProgramKind::backfill)) {
    is_reported_.assign(table.columns.size(), true);
  }

  runs_at_site_ = is_needed() && (definition.kind != ProgramKind::insert ||
                                  definition.conflict_action != ConflictAction::fail);
  for (std::uint32_t column = 0; column < is_reported_.size(); ++column) {
    runs_at_site_ |= is_reported_[column] && is_generated(column);
  }
}

void ChangeReporter::report_columns(std::span<const std::uint32_t> columns) {
  for (const std::uint32_t column : columns) {
    is_reported_.resize(table_.columns.size());
    is_reported_[column] = true;
  }
}

void ChangeReporter::append_change(std::span<const Value> old_row, std::span<const Value> new_row,
                                   std::string& output) const {
  const bool is_whole = is_moved(table_, old_row, new_row);
  const Value null;
  append_varint(output, table_.id);
  for (const std::span<const Value> row : {old_row, new_row}) {
    append_varint(output, row.size());
    for (std::size_t column = 0; column < row.size(); ++column) {
      append_value(output, is_whole || is_reported_[column] ? row[column] : null);
    }
  }
}

bool is_moved(const Table& table, std::span<const Value> old_row, std::span<const Value> new_row) {
  const std::uint32_t column = table.get_primary_key().columns.front();
  return table.fixed_site == 0 && !old_row.empty() && !new_row.empty() &&
         compare_values(old_row[column], new_row[column]) != 0;
}

bool has_other_row_key(const Table& table, const ChangedRow& change) {
  return change.old_row.empty() || change.new_row.empty() ||
         std::ranges::any_of(table.get_primary_key().columns, [&](std::uint32_t column) {
           return !are_identical(change.old_row[column], change.new_row[column]);
         });
}

void consume_changed_row(std::string_view& input, ChangedRow& change) {
  change.table_id = consume_varint(input);
  consume_row(input, change.old_row);
  consume_row(input, change.new_row);
}

std::string describe_key_values(const Table& table, std::span<const std::uint32_t> columns,
                                const Row& key, const TimeZone& time_zone) {
  std::string names;
  std::string values;
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const Column& column = table.columns[columns[index]];
    const std::string_view separator = index == 0 ? "" : ", ";
    names.append(separator).append(column.name);
    values.append(separator).append(format_text(key[index], column.type, time_zone));
  }
  return fmt::format("Key ({})=({})", names, values);
}

Error make_duplicate_key_error(const Table& table, const Index& index, std::string detail) {
  Error error(error_code::unique_violation,
              fmt::format("duplicate key value violates unique constraint \"{}\"", index.name));
  error.detail = std::move(detail);
  error.table_name = table.name;
  error.constraint_name = index.name;
  return error;
}

}  // namespace interlock::sql

#include "sql/execute/table_writer.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "sql/execute/column_value.h"
#include "sql/execute/exclusion.h"
#include "sql/execute/shadow_writer.h"
#include "sql/types/text_format.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_key_size = 4096;
constexpr std::size_t max_described_length = 64;

}  // namespace

void check_key_size(const Index& index, std::string_view key) {
  if (key.size() <= max_key_size) return;
  throw_error(error_code::program_limit_exceeded,
              "index row size {} exceeds maximum {} for index \"{}\"", key.size(), max_key_size,
              index.name);
}

TableWriter::TableWriter(ProgramRun& run) : run_(run), reporter_(run.table, run.definition) {
  if (const ShadowTable* shadow = find_shadow_table(run.table, /*moves_rows=*/false))
    shadow_writer_ = std::make_unique<ShadowWriter>(run, *shadow);
}

TableWriter::~TableWriter() = default;

void TableWriter::compute_generated_columns(std::span<Value> row) {
  for (std::size_t position = 0; position < row.size(); ++position) {
    const std::optional<Expression>& value = run_.table.columns[position].generated_value;
    if (value) row[position] = evaluate_expression(*value, run_.make_context(row));
  }
}

void TableWriter::check_row(std::span<const Value> row) {
  for (std::size_t position = 0; position < row.size(); ++position) {
    // A moved row keeps the values of its dropped columns, which no statement can repair.
    const Column& column = run_.table.columns[position];
    if (!column.is_hidden) check_column_value(run_.table, column, row[position]);
    check_not_null(row, position);
  }
  std::size_t position = 0;
  for (const CheckConstraint& check : run_.table.checks)
    check_condition(position++, check.condition, row);
  if (!run_.table.pending) return;
  for (const PendingCheck& pending : run_.table.pending->checks)
    check_condition(position++, pending.check.condition, row);
}

void TableWriter::check_site(std::span<const Value> row) const {
  const Table& table = run_.table;
  if (table.fixed_site != 0) return;
  const std::uint32_t position = table.get_primary_key().columns.front();
  if (row[position].is_null()) throw_null_violation(row, position);
  // The entries of a global key keep the number of a retired site at its successor.
  if (run_.site == 0 || row[position].get_integer() == run_.site || table.is_internal()) return;
  throw_error(error_code::internal_error,
              "site {} cannot store a row of relation \"{}\" whose site column is {}",
              run_.site.get_value(), table.name, row[position].get_integer());
}

void TableWriter::check_not_null(std::span<const Value> row, std::size_t position) const {
  if (row[position].is_null() && run_.table.columns[position].is_not_null)
    throw_null_violation(row, position);
}

void TableWriter::throw_null_violation(std::span<const Value> row, std::size_t position) const {
  const Table& table = run_.table;
  const Column& column = table.columns[position];
  Error error(
      error_code::not_null_violation,
      fmt::format(R"(null value in column "{}" of relation "{}" violates not-null constraint)",
                  column.name, table.name));
  error.detail = describe_row(row);
  error.table_name = table.name;
  error.column_name = column.name;
  throw std::move(error);
}

void TableWriter::check_condition(std::size_t position, const Expression& condition,
                                  std::span<const Value> row) {
  const Table& table = run_.table;
  const Value outcome = evaluate_expression(condition, run_.make_context(row));
  if (outcome.is_null() || outcome.is_true()) return;
  const PendingCheck* pending = position < table.checks.size()
                                    ? nullptr
                                    : &table.pending->checks[position - table.checks.size()];
  if (pending != nullptr && !pending->column_name.empty())
    throw_null_violation(row, get_used_columns(condition).front());
  const CheckConstraint& check = pending != nullptr ? pending->check : table.checks[position];
  Error error(error_code::check_violation,
              fmt::format(R"(new row for relation "{}" violates check constraint "{}")", table.name,
                          check.name));
  error.detail = describe_row(row);
  error.table_name = table.name;
  error.constraint_name = check.name;
  if (!check.domain_name.empty()) {
    error.message = fmt::format("value for domain {} violates check constraint \"{}\"",
                                check.domain_name, check.name);
  }
  throw std::move(error);
}

void TableWriter::insert_row(std::string_view key, std::span<const Value> row) {
  check_site(row);
  put_row(key, row);
  for (const Index& index : get_secondary_indexes()) add_index_entries(index, key, row);
}

void TableWriter::compute_new_row(std::span<const Value> row,
                                  std::span<const Assignment> assignments,
                                  std::span<const CheckedCondition> checks) {
  const std::span<const Value> old_row = row.first(run_.table.columns.size());
  new_row_.assign(old_row.begin(), old_row.end());
  const auto assign_column = [&](const Assignment& assignment, std::span<const Value> input) {
    const std::uint32_t position = assignment.column;
    new_row_[position] = evaluate_expression(assignment.value, run_.make_context(input));
    // A trigger assigns every column, and a damaged one must not prevent the repair of another.
    if (!are_identical(new_row_[position], old_row[position]))
      check_column_value(run_.table, run_.table.columns[position], new_row_[position]);
  };
  for (const Assignment& assignment : assignments) assign_column(assignment, row);
  for (const Assignment& generated : run_.update_plan->generated_columns)
    assign_column(generated, new_row_);
  for (std::size_t position = 0; position < new_row_.size(); ++position)
    check_not_null(new_row_, position);
  for (const auto& [position, condition] : checks) {
    check_condition(position, condition, new_row_);
  }
}

void TableWriter::write_columns(std::string_view key, std::string_view encoded_row,
                                std::span<const Assignment> assignments, kv::Access access) {
  CHECK(!run_.table.is_replicated);
  if (assignments.empty()) return;
  std::string update;
  run_.codec.append_missing_values(encoded_row, update);
  for (const Assignment& assignment : assignments) {
    if (run_.table.columns[assignment.column].generated_value) continue;
    run_.codec.append_assignment(assignment.column, new_row_[assignment.column], update);
  }
  for (const Assignment& generated : run_.update_plan->generated_columns) {
    run_.codec.append_assignment(generated.column, new_row_[generated.column], update);
  }
  run_.view.update_row(key, encoded_row, update);
  if (shadow_writer_) shadow_writer_->update_columns(key, update, access);
}

std::optional<bool> TableWriter::reserve_row(std::string_view key, std::string_view encoded_row,
                                             std::span<const Value> row) {
  const ReservingUpdate& update = *run_.update_plan->reserving;
  // Deltas and bounds are in units of the stored value's last digit.
  for (std::size_t column = 0; column < run_.table.columns.size(); ++column) {
    if (!has_declared_scale(row[column], run_.table.columns[column].type)) return std::nullopt;
  }
  const EvaluationContext context = run_.make_context(row);
  try {
    for (const Expression& condition : update.conditions) {
      if (!evaluate_condition(condition, context)) return false;
    }
    compute_new_row(row, update.assignments, update.checks);
  } catch (const Error& error) {
    // A condition on a counter may avoid an error in the data, or one of a constraint.
    if (error.code.starts_with("22") || error.code.starts_with("23")) return std::nullopt;
    throw;
  }
  const std::optional<kv::Reservation> reservation = update.rule.compute_reservation(context);
  if (!reservation || !run_.view.reserve_row(key, *reservation)) return std::nullopt;
  write_columns(key, encoded_row, update.assignments, update.access);
  if (shadow_writer_) shadow_writer_->reserve_row(key, *reservation, update.access);
  run_.add_result_row(new_row_);
  return true;
}

const std::string* TableWriter::filter_and_update_row(std::string_view key,
                                                      std::string_view encoded_row,
                                                      std::span<Value> row) {
  std::string row_with_counters;
  if (run_.update_plan->reserving) {
    if (const std::optional<bool> is_match = reserve_row(key, encoded_row, row)) {
      return *is_match ? &new_key_.assign(key) : nullptr;
    }
    // A refused reservation usually writes nothing. Such refusals must not exclude each other.
    if (!run_.view.read_row(key, {run_.update_plan->access.reads}, row_with_counters))
      return nullptr;
    encoded_row = row_with_counters;
    run_.codec.decode_row(key, encoded_row, row);
  }
  return run_.passes_filter(run_.make_context(row)) ? &update_row(key, encoded_row, row) : nullptr;
}

const std::string& TableWriter::update_row(std::string_view key, std::string_view encoded_row,
                                           std::span<const Value> row) {
  const std::span<const Value> old_row = row.first(run_.table.columns.size());
  const UpdatePlan& plan = *run_.update_plan;
  try {
    compute_new_row(row, run_.definition.assignments, plan.checks);
  } catch (const Error& error) {
    if (error.code.starts_with("23")) lock_described_columns(key);
    throw;
  }

  const Index& primary_key = run_.table.get_primary_key();
  encode_key(primary_key, new_row_, new_key_);
  if (reporter_.runs_at_site() && is_moved(run_.table, old_row, new_row_)) {
    erase_row(key, old_row);
  } else if (new_key_ != key) {
    if (run_.view.read_row(new_key_, kv::Access::exclusive, buffer_)) {
      throw_unique_violation(primary_key, new_row_);
    }
    erase_row(key, old_row);
    insert_row(new_key_, new_row_);
  } else {
    if (plan.changes_index.front()) {
      put_row(key, new_row_);
    } else {
      write_columns(key, encoded_row, run_.definition.assignments, plan.access);
    }
    for (std::size_t position = 1; position < run_.table.indexes.size(); ++position) {
      const Index& index = run_.table.indexes[position];
      if (!plan.changes_index[position] ||
          (has_index_entry(index, old_row) && has_index_entry(index, new_row_) &&
           make_index_entry_key(index, old_row, key) ==
               make_index_entry_key(index, new_row_, key))) {
        continue;
      }
      remove_index_entries(index, key, old_row);
      add_index_entries(index, key, new_row_);
    }
  }
  // An update that can reserve changes no key. COMMIT compares its result with a speculated one, so
  // that must not depend on whether the reservation was granted.
  if (!plan.reserving) report_change(old_row, new_row_);
  run_.add_result_row(new_row_);
  return new_key_;
}

void TableWriter::erase_row(std::string_view key, std::span<const Value> row) {
  apply_write({kv::WriteKind::erase, key});
  if (shadow_writer_) shadow_writer_->erase_row(key);
  for (const Index& index : get_secondary_indexes()) remove_index_entries(index, key, row);
}

void TableWriter::report_change(std::span<const Value> old_row, std::span<const Value> new_row) {
  if (!reporter_.runs_at_site()) return;
  reporter_.append_change(old_row, new_row, *run_.result.mutable_changed_rows());
  check_byte_count(run_.result.changed_rows().size(), "the set of changed keys");
}

void TableWriter::add_index_entries(const Index& index, std::string_view key,
                                    std::span<const Value> row, bool is_backfill) {
  if (!has_index_entry(index, row)) return;
  const std::string entry_key = make_index_entry_key(index, row, key);
  const std::string_view entry_value = get_index_entry_value(key);
  check_key_size(index, entry_key);
  if (index.is_unique && run_.view.read_row(entry_key, kv::Access::exclusive, buffer_)) {
    if (buffer_ != entry_value) throw_unique_violation(index, row, is_backfill);
    return;
  }
  apply_write({kv::WriteKind::put, entry_key, entry_value});
  if (!index.is_exclusion) return;
  if (const std::optional<std::string> other_key = find_exclusion_conflict(index, row, key))
    throw_exclusion_violation(index, row, *other_key, is_backfill);
  for (const std::string& exclusion_key : list_exclusion_keys(index, row))
    apply_write({kv::WriteKind::put, exclusion_key, entry_value});
}

std::optional<std::string> TableWriter::find_exclusion_conflict(const Index& index,
                                                                std::span<const Value> row,
                                                                std::string_view own_key) {
  std::optional<std::string> other_key;
  // Conflicting writers queue at the first range. With a shared lock there, they would deadlock.
  kv::Access access = kv::Access::exclusive;
  for (const kv::KeyRange& range : list_conflict_ranges(index, row)) {
    run_.view.scan_rows(range, std::exchange(access, kv::Access::existence),
                        kv::ScanOrder::ascending,
                        [&](std::string_view, std::string_view entry_value) {
                          std::string key = get_primary_key_of_entry(run_.table, entry_value);
                          if (key != own_key) other_key = std::move(key);
                          return !other_key;
                        });
    if (other_key) break;
  }
  return other_key;
}

void TableWriter::remove_index_entries(const Index& index, std::string_view key,
                                       std::span<const Value> row) {
  if (!has_index_entry(index, row)) return;
  const auto remove_entry = [&](const std::string& entry_key, bool lacks_primary_key) {
    // Until the backfill reaches this row, the entry may belong to one that conflicts with it.
    if (lacks_primary_key && index.state == IndexState::building &&
        (!run_.view.read_row(entry_key, kv::Access::exclusive, buffer_) ||
         buffer_ != get_index_entry_value(key))) {
      return;
    }
    apply_write({kv::WriteKind::erase, entry_key});
  };
  remove_entry(make_index_entry_key(index, row, key), index.is_unique);
  if (!index.is_exclusion) return;
  for (const std::string& exclusion_key : list_exclusion_keys(index, row))
    remove_entry(exclusion_key, true);
}

void TableWriter::throw_exclusion_violation(const Index& index, std::span<const Value> row,
                                            const std::string& other_key, bool is_backfill) {
  const Table& table = run_.table;
  Error error(
      error_code::exclusion_violation,
      fmt::format("{} exclusion constraint \"{}\"",
                  is_backfill ? "could not create" : "conflicting key value violates", index.name));
  error.table_name = table.name;
  error.constraint_name = index.name;
  // The row can be absent only in a run that lacks a lock, and is discarded.
  if (run_.view.read_row(other_key, kv::Access::existence, buffer_)) {
    Row other_row(table.columns.size());
    RowCodec(table, std::vector(other_row.size(), true)).decode_row(other_key, buffer_, other_row);
    error.detail = fmt::format("Key {} conflicts with {}key {}.", describe_key(index, row),
                               is_backfill ? "" : "existing ", describe_key(index, other_row));
  }
  throw std::move(error);
}

void TableWriter::throw_unique_violation(const Index& index, std::span<const Value> row,
                                         bool is_backfill) const {
  // The key that holds the rows may only extend the declared one with the site column.
  if (const auto declared = std::ranges::find_if(run_.table.indexes, &Index::is_primary);
      &index == &run_.table.get_primary_key() && !index.is_primary &&
      declared != run_.table.indexes.end()) {
    throw_unique_violation(*declared, row, is_backfill);
  }
  const Table& table = run_.table;
  Error error(error_code::unique_violation,
              fmt::format("{} \"{}\"",
                          is_backfill ? "could not create unique index"
                                      : "duplicate key value violates unique constraint",
                          index.name));
  error.detail = fmt::format("Key {} {}.", describe_key(index, row),
                             is_backfill ? "is duplicated" : "already exists");
  error.table_name = table.is_internal() ? table.indexed_table_name : table.name;
  error.constraint_name = index.name;
  throw std::move(error);
}

std::string TableWriter::describe_key(const Index& index, std::span<const Value> row) const {
  std::vector<std::string_view> names;
  std::vector<std::string> values;
  const Table& table = run_.table;
  const std::vector<Expression> keys = index.list_keys(table);
  const Row key_values = compute_index_values(index, row);
  // The first column of an entry table is no part of its global key.
  const bool is_entry_table = table.is_internal() && !is_shadow_table(table);
  for (std::size_t position = is_entry_table ? 1 : 0; position < keys.size(); ++position) {
    const std::uint32_t column = index.columns[position];
    names.push_back(column < first_expression_column
                        ? table.columns[column].name
                        : index.expressions[column - first_expression_column].text);
    values.push_back(format_text(key_values[position], keys[position].type,
                                 run_.arguments.environment.time_zone));
  }
  return fmt::format("({})=({})", fmt::join(names, ", "), fmt::join(values, ", "));
}

std::span<const Index> TableWriter::get_secondary_indexes() const {
  return std::span(run_.table.indexes).subspan(1);
}

void TableWriter::put_row(std::string_view key, std::span<const Value> row) {
  check_key_size(run_.table.get_primary_key(), key);
  run_.codec.encode_row(row, buffer_);
  apply_write({kv::WriteKind::put, key, buffer_});
  if (shadow_writer_) shadow_writer_->put_row(key, row);
}

void TableWriter::apply_write(const kv::Write& write) {
  write.kind == kv::WriteKind::put ? run_.view.put_row(write.key, write.value)
                                   : run_.view.erase_row(write.key);
  if (!has_replicated_writes(run_.table, run_.definition)) return;
  kv::append_write(*run_.result.mutable_replicated_writes(), write);
  check_byte_count(run_.result.replicated_writes().size(), "the write to a replicated table");
}

// Without a lock, a column could show a later transaction's value beside this one's reads.
void TableWriter::lock_described_columns(std::string_view key) {
  std::vector<bool> is_assigned(run_.table.columns.size());
  for (const Assignment& assignment : run_.definition.assignments)
    is_assigned[assignment.column] = true;
  kv::ColumnMask columns;
  for (std::uint32_t position = 0; position < is_assigned.size(); ++position) {
    if (!is_assigned[position]) columns |= kv::ColumnMask::from_column(position);
  }
  run_.view.read_row(key, kv::Access::read_columns(columns), buffer_);
}

std::string TableWriter::describe_row(std::span<const Value> row) const {
  std::vector<std::string> values;
  for (std::size_t position = 0; position < row.size(); ++position) {
    const Column& column = run_.table.columns[position];
    if (column.is_hidden) continue;
    std::string text =
        format_text(row[position], column.type, run_.arguments.environment.time_zone);
    const std::size_t size = get_prefix_size(text, max_described_length);
    if (size < text.size()) text.replace(size, text.npos, "...");
    values.push_back(std::move(text));
  }
  return fmt::format("Failing row contains ({}).", fmt::join(values, ", "));
}

}  // namespace interlock::sql

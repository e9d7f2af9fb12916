#include "sql/plan/upsert_batches.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <string_view>
#include <utility>

#include "sql/execute/raw_operations.h"
#include "sql/execute/row_codec.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/plan/site_write.h"

namespace interlock::sql {
namespace {

// Compares values of a row before and after the assignments of DO UPDATE.
class UpdateAnalysis {
 public:
  UpdateAnalysis(const Table& table, std::span<const Assignment> assignments)
      : column_count_(table.columns.size()) {
    for (const auto& [column, value] : assignments) assigned_values_[column] = value;
    for (std::uint32_t column = 0; column < column_count_; ++column) {
      if (const auto& value = table.columns[column].generated_value)
        generated_values_[column] = *value;
    }
  }

  Expression make_new_value(Expression value) const {
    replace_columns(value, generated_values_);
    replace_columns(value, assigned_values_);
    return value;
  }

  bool is_assigned(Expression value) const {
    replace_columns(value, generated_values_);
    return make_new_value(value) != value;
  }

  // For a `value` that is equal in the existing and the proposed row.
  bool may_change(Expression value) const {
    const Expression new_value = make_new_value(value);
    replace_columns(value, generated_values_);
    if (new_value == value) return false;
    rewrite_nodes(value, [&](Expression& node) {
      if (node.kind == ExpressionKind::column) node.index += column_count_;
    });
    return new_value != value;
  }

 private:
  std::uint32_t column_count_;
  ColumnValues assigned_values_;
  ColumnValues generated_values_;
};

// Returns nullopt if `row` is empty, or cannot conflict in `index`.
std::optional<std::string> encode_unique_key(const Index& index, const Row& row) {
  std::string key;
  if (row.empty() || !has_index_entry(index, row) || !encode_key(index, row, key))
    return std::nullopt;
  return key;
}

}  // namespace

std::vector<const GlobalKeyPlan*> list_assigned_global_keys(
    const WriteCompletion::TablePlan& completion, std::span<const Assignment> assignments) {
  const Table& table = *completion.table;
  const UpdateAnalysis update(table, assignments);
  const auto is_assigned = [&](std::uint32_t column) {
    return update.is_assigned(make_column(column, table.columns[column].type));
  };
  std::vector<const GlobalKeyPlan*> keys;
  for (const GlobalKeyPlan& key : completion.global_keys) {
    if (std::ranges::any_of(table.indexes[key.get_index_position()].list_used_columns(),
                            is_assigned)) {
      keys.push_back(&key);
    }
  }
  return keys;
}

UpsertPlan::UpsertPlan(const Program& insert_program, const WriteCompletion::TablePlan* completion,
                       bool has_other_write)
    : program(insert_program),
      checks_other_writes(has_other_write && !program.get_definition().assignments.empty()) {
  const ProgramDefinition& definition = program.get_definition();
  if (completion == nullptr || definition.conflict_action == ConflictAction::fail) return;
  for (const GlobalKeyPlan& key : completion->global_keys) {
    if (is_arbiter(program.get_table(), definition, key.get_index_position()))
      global_arbiters.push_back(&key);
  }
  if (definition.assignments.empty()) return;

  const Table& table = program.get_table();
  const UpdateAnalysis update(table, definition.assignments);
  assigned_global_keys = list_assigned_global_keys(*completion, definition.assignments);
  if (global_arbiters.empty()) return;
  // Any further arbiter has the same keys, and count_independent_rows() allows for its predicate.
  const Index& arbiter = table.indexes[definition.conflict_index_positions.at(0)];
  may_change_entry =
      (arbiter.predicate && update.may_change(arbiter.predicate->value)) ||
      std::ranges::count(definition.assignments, table.get_primary_key().columns.front(),
                         &Assignment::column) != 0;
  for (const Expression& key : arbiter.list_keys(table)) {
    if (!update.may_change(key)) continue;
    const Expression new_key = update.make_new_value(key);
    may_change_entry = true;
    may_take_other_key |= new_key.kind != ExpressionKind::constant || !new_key.value.is_null();
  }
}

std::vector<std::uint32_t> list_arbiter_columns(const Table& table,
                                                const ProgramDefinition& definition) {
  std::vector<std::uint32_t> columns;
  for (const std::uint32_t position : definition.conflict_index_positions) {
    for (const std::uint32_t column : table.indexes[position].list_used_columns()) {
      if (std::ranges::count(columns, column) == 0) columns.push_back(column);
    }
  }
  return columns;
}

std::vector<SiteId> UpsertBatches::begin_batch(std::span<Row> rows) {
  const Table& table = plan_.program.get_table();
  std::vector<SiteId> sites;
  for (Row& row : rows) {
    for (std::size_t position = 0; position < row.size(); ++position) {
      if (const auto& value = table.columns[position].generated_value)
        row[position] =
            evaluate_expression(*value, {row, {}, execution_.get_context().environment});
    }
    sites.push_back(get_own_site(row));
  }
  sites.resize(count_independent_rows(rows));
  std::vector<std::uint32_t> conflict_positions(sites.size(), UINT32_MAX);
  for (const GlobalKeyPlan* key : plan_.global_arbiters)
    find_conflicts(*key, rows.first(sites.size()), sites, conflict_positions);

  const ProgramDefinition& definition = plan_.program.get_definition();
  if (definition.assignments.empty()) return sites;
  if (last_request_) add_written_keys(execution_.wait_for(*last_request_));
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const std::optional<std::uint32_t> position = find_written_arbiter(rows[index]);
    // A conflict in an earlier arbiter takes precedence, and is with another row.
    if (!position || conflict_positions[index] < *position) continue;
    if (index > 0 && *position != definition.conflict_index_positions.front()) {
      sites.resize(index);  // The earlier rows may change that conflict.
    } else if (!has_local_conflict(rows[index], sites[index], *position)) {
      throw_repeated_upsert();
    }
  }
  const bool checks_keys =
      sites.size() > 1 && (plan_.global_arbiters.empty() ? definition.moves_conflicting_rows
                                                         : plan_.may_take_other_key);
  proposed_keys_ = {};
  for (std::size_t index = 0; checks_keys && index < sites.size(); ++index) {
    for (const std::string& key : list_arbiter_keys(rows[index])) proposed_keys_.insert_key(key);
  }
  grant_.grow(written_keys_.get_byte_count() + proposed_keys_.get_byte_count());
  return sites;
}

void UpsertBatches::end_batch(RequestPointer request, std::span<const SiteId> sites) {
  last_request_ = std::move(request);
  if (plan_.program.get_definition().reports_old_keys)
    record_old_keys(execution_.wait_for(*last_request_));
  if (proposed_keys_.size() > 1) check_reassigned_keys(execution_.wait_for(*last_request_));
  if (!plan_.assigned_global_keys.empty() && last_request_->operation_count > 1)
    check_key_order(execution_.wait_for(*last_request_), sites);
}

std::size_t UpsertBatches::count_independent_rows(std::span<const Row> rows) const {
  const ProgramDefinition& definition = plan_.program.get_definition();
  if (definition.assignments.empty() || definition.conflict_index_positions.size() == 1)
    return rows.size();
  if (plan_.global_arbiters.empty()) return definition.moves_conflicting_rows ? 1 : rows.size();
  if (plan_.may_take_other_key) return 1;
  // Only rows with equal keys can then affect each other, whichever predicates they satisfy.
  const Index& arbiter = plan_.program.get_table().indexes[definition.conflict_index_positions[0]];
  KeyTable keys;
  std::string key;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    execution_.charge_row();
    if (list_arbiter_keys(rows[index]).empty() || !encode_key(arbiter, rows[index], key)) continue;
    if (keys.find_key(key)) return index;
    keys.insert_key(key);
  }
  return rows.size();
}

void UpsertBatches::find_conflicts(const GlobalKeyPlan& key, std::span<const Row> rows,
                                   std::vector<SiteId>& sites,
                                   std::vector<std::uint32_t>& conflict_positions) {
  KeySet keys;
  std::vector<std::string> encoded_keys(rows.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    execution_.charge_row();
    if (std::optional<Row> values = key.find_entry_key(rows[index])) {
      encoded_keys[index] = encode_key_values(*values);
      keys.emplace(encoded_keys[index], std::move(*values));
    }
  }
  const auto existing_sites = key.lock_entries(execution_, keys);
  absl::btree_map<std::string_view, SiteId> proposed_sites;
  for (std::size_t index = 0; index < rows.size(); ++index) {
    const std::string& encoded = encoded_keys[index];
    if (encoded.empty()) continue;
    const SiteId own_site = get_own_site(rows[index]);
    const auto [proposal, is_first] = proposed_sites.emplace(encoded, own_site);
    if (const auto existing = existing_sites.find(encoded); existing != existing_sites.end()) {
      if (!is_first && plan_.may_change_entry) return sites.resize(index);
      if (conflict_positions[index] < key.get_index_position()) continue;
      conflict_positions[index] = key.get_index_position();
      sites[index] = static_cast<SiteId>(existing->second);
    } else if (proposal->second != own_site) {
      return sites.resize(index);
    }
  }
}

SiteId UpsertBatches::get_own_site(const Row& row) const {
  const Table& table = plan_.program.get_table();
  return get_row_site(table, row[table.get_primary_key().columns.front()], execution_.home_site,
                      execution_.sites);
}

std::vector<std::string> UpsertBatches::list_arbiter_keys(const Row& row) const {
  std::vector<std::string> keys;
  for (const std::uint32_t position : plan_.program.get_definition().conflict_index_positions) {
    if (auto key = encode_unique_key(plan_.program.get_table().indexes[position], row))
      keys.push_back(std::move(*key));
  }
  return keys;
}

std::optional<std::uint32_t> UpsertBatches::find_written_arbiter(const Row& row) const {
  for (const std::uint32_t position : plan_.program.get_definition().conflict_index_positions) {
    const auto key = encode_unique_key(plan_.program.get_table().indexes[position], row);
    if (key && (written_keys_.find_key(*key) ||
                (plan_.checks_other_writes && get_written_keys(execution_).has_new_key(*key)))) {
      return position;
    }
  }
  return std::nullopt;
}

bool UpsertBatches::has_local_conflict(const Row& row, SiteId site,
                                       std::uint32_t end_position) const {
  SiteOperations operations;
  for (const std::uint32_t position : plan_.program.get_definition().conflict_index_positions) {
    const Index& index = plan_.program.get_table().indexes[position];
    if (position >= end_position || index.is_global()) continue;
    if (const auto key = encode_unique_key(index, row))
      operations.push_back({site, make_get_operation(*key)});
  }
  if (operations.empty()) return false;
  const RequestPointer request = execution_.submit_secondary(std::move(operations));
  return std::ranges::any_of(execution_.wait_for(*request), [](const auto& result) {
    return !decode_scanned_rows(result).empty();
  });
}

std::vector<std::vector<std::string>> UpsertBatches::list_written_keys(
    const proto::OperationResult& result) const {
  const Table& table = plan_.program.get_table();
  const std::vector<std::uint32_t> columns =
      list_arbiter_columns(table, plan_.program.get_definition());
  std::vector<Row> outputs;
  decode_result_rows(result, outputs);
  std::vector<std::vector<std::string>> keys;
  Row row(table.columns.size());
  for (Row& output : outputs) {
    execution_.charge_row();
    const std::span<Value> values = std::span(output).last(columns.size());
    for (std::size_t index = 0; index < columns.size(); ++index)
      row[columns[index]] = std::move(values[index]);
    keys.push_back(list_arbiter_keys(row));
  }
  return keys;
}

void UpsertBatches::add_written_keys(const OperationResults& results) {
  for (const proto::OperationResult& result : results) {
    for (const std::vector<std::string>& keys : list_written_keys(result)) {
      for (const std::string& key : keys) written_keys_.insert_key(key);
    }
  }
  grant_.grow(written_keys_.get_byte_count());
}

void UpsertBatches::record_old_keys(const OperationResults& results) const {
  ChangedRow change;
  std::string key;
  for (const proto::OperationResult& result : results) {
    for (std::string_view unread = result.changed_rows(); !unread.empty();) {
      execution_.charge_row();
      consume_changed_row(unread, change);
      if (change.old_row.empty()) continue;
      encode_key(plan_.program.get_table().get_primary_key(), change.old_row, key);
      get_written_keys(execution_).add_old_key(key);
    }
  }
}

void UpsertBatches::check_reassigned_keys(const OperationResults& results) const {
  // Such a batch has several rows only if there is one arbiter.
  const auto find_proposal = [&](const std::vector<std::string>& keys) {
    return keys.empty() ? std::nullopt : proposed_keys_.find_key(keys.front());
  };
  std::vector<bool> is_inserted(proposed_keys_.size());
  std::vector<std::uint32_t> later_proposals;
  ChangedRow change;
  for (const proto::OperationResult& result : results) {
    std::string_view changes = result.changed_rows();  // Of the written and the rejected rows.
    for (const std::vector<std::string>& keys : list_written_keys(result)) {
      do {
        consume_changed_row(changes, change);
      } while (change.new_row.empty());
      const std::optional<std::uint32_t> proposal = find_proposal(keys);
      if (!proposal) continue;
      if (change.old_row.empty()) is_inserted[*proposal] = true;
      const auto own_proposal = find_proposal(list_arbiter_keys(change.old_row));
      if (own_proposal && own_proposal < proposal) {
        later_proposals.push_back(*proposal);
      }
    }
  }
  for (const std::uint32_t proposal : later_proposals) {
    if (is_inserted[proposal]) throw_repeated_upsert();
  }
}

void UpsertBatches::check_key_order(const OperationResults& results,
                                    std::span<const SiteId> sites) const {
  absl::btree_map<SiteId, std::string_view> changes;  // `results` are in the order of the sites.
  for (const SiteId site : sites) changes.try_emplace(site);
  std::uint64_t row_count = 0;
  for (std::size_t index = 0; auto& [site, unread] : changes) {
    row_count += results[index].row_count();
    unread = results[index++].changed_rows();
  }
  // Unless the site reports the rows that it skips, the changes do not correspond to `sites`.
  if (row_count != sites.size() && !plan_.program.get_definition().reports_rejected_rows) return;

  const Table& table = plan_.program.get_table();
  KeyTable taken_keys;
  MemoryGrant grant(execution_);
  ChangedRow change;
  for (const SiteId site : sites) {
    execution_.charge_row();
    consume_changed_row(changes[site], change);
    for (const GlobalKeyPlan* key : plan_.assigned_global_keys) {
      const Index& index = table.indexes[key->get_index_position()];
      if (const auto old_key = encode_unique_key(index, change.old_row);
          old_key && taken_keys.find_key(*old_key)) {
        throw make_duplicate_key_error(table, index,
                                       "A row takes a key that only a later row releases.");
      }
      if (const auto new_key = encode_unique_key(index, change.new_row))
        taken_keys.insert_key(*new_key);
    }
    grant.grow(taken_keys.get_byte_count());
  }
}

}  // namespace interlock::sql

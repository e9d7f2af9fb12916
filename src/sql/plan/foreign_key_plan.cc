#include "sql/plan/foreign_key_plan.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "kv/error_conversion.h"
#include "sql/catalog/global_keys.h"
#include "sql/execute/changed_rows.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/referential_action.h"
#include "sql/plan/global_key_plan.h"
#include "sql/types/text_format.h"

namespace interlock::sql {
namespace {

bool has_null(const Row& key) { return std::ranges::any_of(key, &Value::is_null); }

std::optional<KeyedProgram> make_action_program(const std::shared_ptr<const Table>& child,
                                                const Table& parent, const ForeignKey& key,
                                                bool is_delete, const ActionTriggerMap& triggers) {
  if (!has_action(key, is_delete)) return std::nullopt;
  ProgramDefinition definition{
      .assignments = make_action_assignments(*child, parent, key, is_delete, key.columns.size())};
  definition.kind = definition.assignments.empty() ? ProgramKind::erase : ProgramKind::update;
  if (const auto entry = triggers.find({key.id, is_delete}); entry != triggers.end()) {
    definition.reports_whole_rows = entry->second.reports_whole_rows;
    if (!entry->second.assignments.empty()) definition.assignments = entry->second.assignments;
  }
  return KeyedProgram(child, key.columns, std::move(definition));
}

std::uint32_t get_referenced_index(const Table& parent, const ForeignKey& key) {
  if (const auto position = parent.find_unique_index(key.parent_columns)) return *position;
  // A recovery can make a site build an index again.
  throw_error(error_code::serialization_failure,
              "the index that foreign key \"{}\" refers to is being built", key.name);
}

KeyedProgram make_entry_lookup(const std::shared_ptr<const Table>& entries, const Index& index,
                               const ForeignKey& key) {
  ProgramDefinition definition;
  for (const std::uint32_t column : key.parent_columns) {
    const std::size_t position =
        std::ranges::find(index.columns, column) - index.columns.begin() + 1;
    definition.outputs.push_back(make_column(position, entries->columns[position].type));
  }
  return {entries, entries->get_primary_key().columns, std::move(definition)};
}

}  // namespace

ForeignKeyPlan::ForeignKeyPlan(const Catalog& catalog, std::shared_ptr<const Table> child_table,
                               const ForeignKey& key, const ActionTriggerMap& triggers)
    : child(std::move(child_table)),
      parent(catalog.find_table_by_id(key.parent_id)),
      definition(key),
      delete_program(make_action_program(child, *parent, key, true, triggers)),
      update_program(make_action_program(child, *parent, key, false, triggers)),
      index_position_(get_referenced_index(*parent, key)),
      entry_table_(has_invalid_parent_key()
                       ? nullptr
                       : get_entry_table(catalog, parent->indexes[index_position_])),
      parent_lookup_(entry_table_
                         ? make_entry_lookup(entry_table_, parent->indexes[index_position_], key)
                         : KeyedProgram(parent, key.parent_columns, {})),
      check_program_(entry_table_ ? entry_table_ : parent,
                     {.index_position = entry_table_ ? 0 : index_position_,
                      .outputs = {make_constant(Value(true), TypeId::boolean)}}),
      child_lookup_(child, key.columns, {.is_aggregate = true}),
      child_message_(
          fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                      child->name, key.name)) {}

std::optional<Row> ForeignKeyPlan::find_required_key(std::span<const Value> child_row) const {
  std::optional<Row> key = extract_key(child_row, definition.columns);
  const auto is_null = [&](std::uint32_t column) { return child_row[column].is_null(); };
  if (!key && definition.is_match_full && !std::ranges::all_of(definition.columns, is_null)) {
    key.emplace();
    for (const std::uint32_t column : definition.columns) key->push_back(child_row[column]);
  }
  return key;
}

std::vector<KeyUpdate> ForeignKeyPlan::sort_updates(std::vector<KeyUpdate> updates) const {
  if (updates.size() < 2 || definition.update_action != ReferentialAction::cascade) return updates;
  absl::flat_hash_map<std::string, std::size_t> unsorted;  // Indexes of `updates`, by old key.
  std::vector<std::string> old_keys;
  for (const KeyUpdate& update : updates) {
    old_keys.push_back(encode_key_values(update.old_key));
    unsorted.emplace(old_keys.back(), old_keys.size() - 1);
  }
  std::vector<KeyUpdate> sorted;
  for (const std::string& first_key : old_keys) {
    std::vector<std::size_t> chain;  // Each update takes the key that the next one releases.
    std::string key = first_key;
    while (const auto entry = unsorted.extract(key))
      key = encode_key_values(updates[chain.emplace_back(entry.mapped())].new_key);
    if (chain.size() > 1 && key == first_key) {
      throw make_duplicate_key_error(
          *parent, parent->indexes[index_position_],
          fmt::format("Rows exchange keys that foreign key \"{}\" cascades.", definition.name));
    }
    for (const std::size_t index : chain | std::views::reverse)
      sorted.push_back(std::move(updates[index]));
  }
  return sorted;
}

bool ForeignKeyPlan::may_round_key() const {
  return !std::ranges::equal(definition.columns, definition.parent_columns,
                             [&](std::uint32_t column, std::uint32_t parent_column) {
                               const Type type = child->columns[column].type;
                               return !type.has_modifier() ||
                                      type == parent->columns[parent_column].type;
                             });
}

KeySet ForeignKeyPlan::find_default_keys(KeySet keys, bool is_delete,
                                         Environment& environment) const {
  const KeyedProgram& action = (is_delete ? delete_program : update_program).value();
  for (const Assignment& assignment : action.get_program().get_definition().assignments) {
    const std::size_t index =
        std::ranges::find(definition.columns, assignment.column) - definition.columns.begin();
    if (index == definition.columns.size()) continue;
    Expression value = assignment.value;
    fold_constants(value, {.environment = environment});
    if (value.kind != ExpressionKind::constant || value.value.is_null()) return {};
    absl::erase_if(keys, [&](const auto& entry) {
      return compare_values(entry.second[index], value.value) != 0;
    });
  }
  return keys;
}

bool ForeignKeyPlan::may_default_to_conflict() const {
  if (definition.delete_action != ReferentialAction::set_default) return false;
  const auto& assignments = delete_program.value().get_program().get_definition().assignments;
  const auto may_change = [&](std::uint32_t column) {
    return column >= first_expression_column || child->columns[column].generated_value ||
           std::ranges::count(assignments, column, &Assignment::column) != 0;
  };
  return std::ranges::any_of(child->indexes, [&](const Index& index) {
    return (index.is_unique || index.is_exclusion) &&
           (index.predicate || std::ranges::any_of(index.columns, may_change));
  });
}

Row ForeignKeyPlan::arrange_key(const Row& key) const {
  const Index& index = parent->indexes[index_position_];
  const std::vector<std::uint32_t>& columns = definition.parent_columns;
  Row values;
  values.reserve(key.size() + 1);
  for (const std::uint32_t column : index.columns)
    values.push_back(key[std::ranges::find(columns, column) - columns.begin()]);
  if (entry_table_) return add_key_site(std::move(values), index);
  return values;
}

std::vector<RequestPointer> ForeignKeyPlan::submit_parent_lookup(Execution& execution,
                                                                 const KeySet& keys) const {
  if (!entry_table_ && !definition.is_match_full) return parent_lookup_.submit(execution, keys);
  KeySet parent_keys;
  for (const auto& [encoded, key] : keys) {
    if (!has_null(key)) add_key(parent_keys, entry_table_ ? arrange_key(key) : key);
  }
  return parent_lookup_.submit(execution, parent_keys);
}

SiteOperation ForeignKeyPlan::build_check(const Row& key, Environment& environment,
                                          SiteId home_site, const SiteReader& sites) const {
  if (has_null(key)) throw make_missing_parent_error(key, environment.time_zone);
  const Table& table = check_program_.get_table();
  const Index& index = table.indexes[check_program_.get_definition().index_position];
  const Row values = arrange_key(key);
  const KeySpan span = make_key_span(index, values).value_or(KeySpan());
  const auto site_column =
      std::ranges::find(index.columns, table.get_primary_key().columns.front());
  const SiteId site = table.fixed_site != 0
                          ? table.get_only_site(home_site)
                          : sites.find_partition_site(
                                table, values[site_column - index.columns.begin()].get_integer());
  // If there is no such site, an operation without a span fails in the statement's order.
  const bool is_site = site != 0;
  SiteOperation check{.site = is_site ? site : home_site, .is_secondary = true};
  check_program_.build_operation({.spans = {&span, is_site ? 1U : 0U}}, environment,
                                 check.operation);
  check.operation.set_no_row_error(make_missing_parent_error(key, environment.time_zone));
  return check;
}

void ForeignKeyPlan::submit_checks(Execution& execution, const KeySet& keys) const {
  SiteOperations operations;
  std::optional<PlanTrace::Step> step;
  if (execution.trace) {
    step = describe_program(check_program_);
    step->action = fmt::format("Check {} in {}", definition.name, parent->name);
    step->owner = this;
    step->key_count = keys.size();
  }
  for (const auto& [encoded, key] : keys) {
    operations.push_back(build_check(key, execution.get_context().environment, execution.home_site,
                                     execution.sites));
    if (step) step->sites.insert(operations.back().site);
  }
  execution.submit_secondary(std::move(operations), std::move(step));
}

void ForeignKeyPlan::verify_keys(Execution& execution, KeySet keys, bool is_removal) const {
  if (definition.is_match_full) verify_partial_keys(execution, keys);
  if (keys.empty()) return;
  const std::vector<RequestPointer> requests = submit_parent_lookup(execution, keys);
  execution.wait_for_queue();
  for (const auto& [encoded, key] : get_found_keys(requests)) keys.erase(encoded);
  verify_unreferenced(execution, keys, is_removal);
}

void ForeignKeyPlan::verify_partial_keys(Execution& execution, KeySet& keys) const {
  KeySet partial_keys;
  std::map<std::vector<std::uint32_t>, KeySet> lookups;  // By the columns that are not NULL.
  for (const auto& [encoded, key] : keys) {
    if (!has_null(key)) continue;
    partial_keys.emplace(encoded, key);
    std::vector<std::uint32_t> columns;
    Row values;
    for (std::size_t index = 0; index < key.size(); ++index) {
      if (key[index].is_null()) continue;
      columns.push_back(definition.columns[index]);
      values.push_back(key[index]);
    }
    add_key(lookups[columns], std::move(values));
  }
  for (const auto& [encoded, key] : partial_keys) keys.erase(encoded);
  ProgramDefinition select{.is_aggregate = true};
  for (const std::uint32_t column : definition.columns)
    select.outputs.push_back(make_column(column, child->columns[column].type));
  for (const auto& [columns, values] : lookups) {
    const KeyedProgram lookup(child, columns, select);
    const std::vector<RequestPointer> requests = lookup.submit(execution, values);
    execution.wait_for_queue();
    for (const auto& [encoded, key] : get_found_keys(requests)) {
      if (partial_keys.contains(encoded))
        throw make_missing_parent_error(key, execution.get_context().environment.time_zone);
    }
  }
}

KeySet ForeignKeyPlan::find_referenced_keys(Execution& execution, const KeySet& keys) const {
  if (keys.empty()) return {};
  const std::vector<RequestPointer> requests = child_lookup_.submit(execution, keys);
  execution.wait_for_queue();
  return get_found_keys(requests);
}

void ForeignKeyPlan::verify_unreferenced(Execution& execution, const KeySet& keys,
                                         bool is_removal) const {
  const KeySet referenced_keys = find_referenced_keys(execution, keys);
  if (referenced_keys.empty()) return;
  const Row& key = referenced_keys.begin()->second;
  const TimeZone& time_zone = execution.get_context().environment.time_zone;
  if (!is_removal) throw make_missing_parent_error(key, time_zone);
  throw make_violation(
      fmt::format(
          R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
          parent->name, definition.name, child->name),
      fmt::format("{} is still referenced from table \"{}\".",
                  describe_key_values(*parent, definition.parent_columns, key, time_zone),
                  child->name));
}

Error ForeignKeyPlan::make_violation(std::string message, std::string detail) const {
  Error error(error_code::foreign_key_violation, std::move(message));
  error.detail = std::move(detail);
  error.table_name = child->name;
  error.constraint_name = definition.name;
  return error;
}

Error ForeignKeyPlan::make_missing_parent_error(const Row& key, const TimeZone& time_zone) const {
  if (has_null(key)) {
    return make_violation(child_message_,
                          "MATCH FULL does not allow mixing of null and nonnull key values.");
  }
  return make_violation(
      child_message_,
      fmt::format("{} is not present in table \"{}\".",
                  describe_key_values(*child, definition.columns, key, time_zone), parent->name));
}

std::optional<Row> extract_key(std::span<const Value> row, std::span<const std::uint32_t> columns) {
  if (row.empty()) return std::nullopt;
  Row key;
  key.reserve(columns.size());
  for (const std::uint32_t column : columns) {
    if (key.emplace_back(row[column]).is_null()) return std::nullopt;
  }
  return key;
}

}  // namespace interlock::sql

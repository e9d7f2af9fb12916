#include "sql/ddl/online_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "sql/catalog/global_keys.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/global_keys.h"
#include "sql/ddl/staging_table.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/rewrite/simplification.h"

namespace interlock::sql {
namespace {

// Returns `expression`, which is over the columns of `table`, over those of `original`.
Expression insert_initial_values(Expression expression, const Table& original, const Table& table) {
  ColumnValues values;
  for (std::uint32_t position = original.columns.size(); position < table.columns.size();
       ++position) {
    const Column& column = table.columns[position];
    values[position] = make_constant(column.missing_value, column.type);
  }
  replace_columns(expression, values);
  return expression;
}

PendingCheck make_pending_check(const RowValidation& validation, Expression violation) {
  Expression condition = violation.kind == ExpressionKind::logical_not
                             ? std::move(violation.arguments.front())
                             : make_not(std::move(violation));
  return {{validation.error.constraint_name, std::move(condition)},
          validation.error.column_name,
          validation.error.message};
}

// Makes `change` replace `stored` with `table`, and drop the key spaces that only `stored` has.
void replace_table(const Table& stored, const Table& table, CatalogChange& change) {
  change.put_table(table);
  const std::vector<KeySpace> kept = list_key_spaces(table);
  for (const KeySpace key_space : list_key_spaces(stored)) {
    if (std::ranges::count(kept, key_space) == 0) change.drop_key_space(key_space);
  }
  if (const ShadowTable* shadow = find_shadow_table(stored, /*moves_rows=*/true))
    change.erase_descriptor(shadow->table.id);
}

class OnlinePlanner {
 public:
  OnlinePlanner(SchemaContext& context, const TableEdit& edit)
      : context_(context),
        edit_(edit),
        original_(*context.get_catalog().find_table_by_id(edit.table.id)),
        plan_{original_, edit.table},
        target_(plan_.final_table) {}

  std::optional<OnlinePlan> make_plan(JobId job_id) {
    pending_.job_id = job_id;
    pending_.index_count = original_.indexes.size();
    pending_.foreign_key_count = original_.foreign_keys.size();
    const bool needs_shadow =
        edit_.needs_rewrite || std::ranges::any_of(target_.indexes, [&](const Index& index) {
          return is_added(index) && uses_new_value(index.list_used_columns());
        });
    if (context_.has_pending_sequences() || (needs_shadow && original_.is_replicated) ||
        !add_foreign_keys()) {
      return std::nullopt;
    }
    if (moves_rows() ? !plan_move() : needs_shadow ? !plan_rewrite() : !plan_validation())
      return std::nullopt;
    plan_.pending_table.pending = std::make_shared<const PendingChange>(std::move(pending_));
    plan_.pending_table.version = context_.draw_id();
    return std::move(plan_);
  }

 private:
  bool is_added(const Index& index) const {
    return std::ranges::count(original_.indexes, index.key_space, &Index::key_space) == 0;
  }

  // True if the old row does not have the value that `column` has after the change.
  bool has_new_value(std::uint32_t column) const {
    return column >= original_.columns.size() || edit_.converted_values.contains(column);
  }

  bool uses_new_value(const std::vector<std::uint32_t>& columns) const {
    return std::ranges::any_of(columns,
                               [&](std::uint32_t column) { return has_new_value(column); });
  }

  bool moves_rows() const {
    const std::uint32_t site_column = target_.get_primary_key().columns.front();
    return target_.fixed_site != original_.fixed_site ||
           (target_.fixed_site == 0 &&
            (site_column != original_.get_primary_key().columns.front() ||
             has_new_value(site_column)));
  }

  // Returns false if a foreign key must be checked against values that only the copies have.
  bool add_foreign_keys() {
    for (const auto& [name, stored] : context_.get_catalog().get_tables()) {
      const bool is_target = stored->id == target_.id;
      for (const ForeignKey& key : (is_target ? target_ : *stored).foreign_keys) {
        const bool is_checked = std::ranges::count(edit_.unvalidated_key_ids, key.id) != 0;
        const auto is_new = [&](std::uint32_t column) {
          return is_checked ? has_new_value(column) : edit_.converted_values.contains(column);
        };
        if ((is_target && std::ranges::any_of(key.columns, is_new)) ||
            (key.parent_id == target_.id &&
             (std::ranges::any_of(key.parent_columns, is_new) ||
              (is_checked && !original_.find_unique_index(key.parent_columns))))) {
          return false;
        }
        if (is_checked) add_foreign_key(key);
      }
    }
    return true;
  }

  // An action must not change rows for a key that may yet be rolled back. The other id makes the
  // switch change the parent's version.
  void add_foreign_key(ForeignKey key) {
    if (std::ranges::count(original_.foreign_keys, key.id, &ForeignKey::id) == 0) {
      key.id = ~key.id;
      key.is_not_valid = true;
      key.delete_action = key.update_action = ReferentialAction::no_action;
      key.cleared_columns.clear();
      plan_.pending_table.foreign_keys.push_back(key);
    }
    pending_.validated_key_ids.push_back(key.id);
  }

  void add_building_index(Index index) {
    index.state = IndexState::building;
    index.is_primary = false;
    plan_.pending_table.indexes.push_back(std::move(index));
  }

  void add_pending_checks() {
    for (const RowValidation& validation : edit_.validations) {
      pending_.checks.push_back(make_pending_check(
          validation, insert_initial_values(validation.violation, original_, target_)));
    }
  }

  bool plan_validation() {
    add_pending_checks();
    // Such a check fails at the first row, and must not fail other transactions before that.
    if (std::ranges::any_of(pending_.checks, [](const PendingCheck& pending) {
          return get_used_columns(pending.check.condition).empty();
        })) {
      return false;
    }
    for (const Index& index : target_.indexes) {
      // See apply_index_addition().
      if (is_added(index) && index.rejects_rows() && original_.is_replicated) return false;
      if (is_added(index)) add_building_index(index);
    }
    return true;
  }

  // Returns a shadow table that has the columns of the target, and no index or constraint.
  ShadowTable& add_shadow_table() {
    for (Column& column : target_.columns) column.missing_value = Value();
    target_.original_key_space = original_.get_original_key_space();
    target_.feed_id = context_.draw_id();
    ShadowTable& shadow = pending_.shadow.emplace();
    shadow.table = {.id = target_.feed_id,
                    .version = context_.draw_id(),
                    .name = target_.name,
                    .columns = target_.columns,
                    .fixed_site = target_.fixed_site,
                    .database_id = target_.database_id};
    for (std::uint32_t position = 0; position < target_.columns.size(); ++position) {
      Column& column = shadow.table.columns[position];
      if (!has_new_value(position)) column.generated_value.reset();
      remove_default(column);
    }
    return shadow;
  }

  // Only the placement may change, so the rows are known to satisfy every key.
  bool plan_move() {
    if (target_.columns.size() != original_.columns.size() || !edit_.converted_values.empty() ||
        !edit_.added_indexes.empty() || !pending_.validated_key_ids.empty() ||
        std::ranges::count(target_.indexes, IndexState::invalid, &Index::state) != 0) {
      return false;
    }
    add_pending_checks();
    if (target_.fixed_site == 0) add_site_check();
    ShadowTable& shadow = add_shadow_table();
    shadow.moves_rows = true;
    for (Index& index : target_.indexes) context_.replace_key_space(original_, index);
    shadow.table.indexes = target_.indexes;
    return true;
  }

  void add_site_check() {
    const std::uint32_t position = target_.get_primary_key().columns.front();
    const Column& column = target_.columns[position];
    std::vector<Expression> sites;
    for (const SiteId site : context_.get_session().get_site_map().get_sites(SiteRole::inserts))
      sites.push_back(make_constant(Value(site), TypeId::integer));
    pending_.checks.push_back(
        {{"site_column", make_in_list(make_column(position, column.type), std::move(sites))},
         {},
         fmt::format(R"(site column "{}" of relation "{}" has a value that is no site)",
                     column.name, target_.name)});
  }

  // Returns nullopt if only a gateway can compute the value of `position`.
  std::optional<Expression> find_new_value(std::uint32_t position) const {
    const Column& column = target_.columns[position];
    Expression null = make_constant({}, column.type);
    if (has_new_value(position) && column.generated_value) return null;
    if (edit_.converted_values.contains(position)) return edit_.converted_values.at(position);
    if (position < original_.columns.size()) {
      const Column& old_column = original_.columns[position];
      // A rewrite removes the values of dropped columns.
      return old_column.is_hidden && !old_column.is_not_null ? null
                                                             : make_column(position, column.type);
    }
    const auto added = edit_.added_columns.find(position);
    const Column& initial = added != edit_.added_columns.end() ? added->second : column;
    if (initial.identity != Identity::none || initial.has_text_default()) return std::nullopt;
    if (initial.default_value && differs_for_each_row(*initial.default_value))
      return initial.default_value;
    return make_constant(initial.missing_value, column.type);
  }

  bool plan_rewrite() {
    std::vector<Expression> values;
    for (std::uint32_t position = 0; position < target_.columns.size(); ++position) {
      std::optional<Expression> value = find_new_value(position);
      if (!value) return false;
      values.push_back(simplify_expression(std::move(*value)));
    }
    ShadowTable& shadow = add_shadow_table();
    shadow.values = std::move(values);
    shadow.environment = FixedEnvironment::copy_from(context_.get_session().get_environment());
    const std::vector<std::uint32_t>& key_columns = target_.get_primary_key().columns;
    const bool keeps_keys =
        key_columns == original_.get_primary_key().columns && !uses_new_value(key_columns);
    if (!keeps_keys) shadow.key_map = draw_later_key_space();
    for (Index& index : target_.indexes) {
      if (!add_rewritten_index(index, keeps_keys, shadow)) return false;
    }
    for (const CheckConstraint& check : target_.checks) {
      const auto is_validated = [&](const RowValidation& validation) {
        return validation.error.constraint_name == check.name;
      };
      if (!check.is_not_valid && (uses_new_value(get_used_columns(check.condition)) ||
                                  std::ranges::any_of(edit_.validations, is_validated))) {
        shadow.table.checks.push_back(check);
      }
    }
    shadow.input_columns = list_input_columns(shadow);
    return true;
  }

  // Sites take locks in key order, and a writer locks its row before it runs. So a copy must follow
  // its row in that order, or chunks and writers would deadlock. Only after about a million
  // rewrites do a table's key spaces wrap around, for one rewrite.
  KeySpace draw_later_key_space() {
    constexpr std::uint64_t max_distance = std::uint64_t{1} << 36;
    const std::uint64_t number =
        static_cast<std::uint64_t>(last_key_space_) + 1 + context_.draw_id() % max_distance;
    return last_key_space_ = make_key_space(number << 8);
  }

  // An index whose entries stay the same is shared by both tables, and so are the entries of a
  // global key. Returns false if those would change.
  bool add_rewritten_index(Index& index, bool keeps_keys, ShadowTable& shadow) {
    const bool has_new_entries = uses_new_value(index.list_used_columns());
    if (index.is_global() && (has_new_entries || index.state == IndexState::invalid)) return false;
    const bool is_shared = keeps_keys && !has_new_entries && &index != &target_.get_primary_key();
    if (is_added(index) && (is_shared || index.is_global())) add_building_index(index);
    if (is_shared) return true;
    const KeySpace old_key_space = std::exchange(index.key_space, draw_later_key_space());
    if (index.is_global()) plan_.renamed_entry_tables[old_key_space] = index.key_space;
    shadow.table.indexes.emplace_back(index).global_site_count = 0;
    return true;
  }

  std::vector<std::uint32_t> list_input_columns(const ShadowTable& shadow) const {
    std::set<std::uint32_t> inputs;
    const auto add_inputs = [&](const std::vector<std::uint32_t>& columns) {
      inputs.insert(columns.begin(), columns.end());
    };
    for (std::uint32_t position = 0; position < shadow.values.size(); ++position) {
      const Column& column = shadow.table.columns[position];
      if (has_new_value(position)) add_inputs(get_used_columns(shadow.values[position]));
      if (column.generated_value) add_inputs(get_used_columns(*column.generated_value));
      if (has_new_value(position) ||
          (column.is_not_null && !original_.columns[position].is_not_null)) {
        inputs.insert(position);
      }
    }
    for (const CheckConstraint& check : shadow.table.checks)
      add_inputs(get_used_columns(check.condition));
    for (const Index& index : shadow.table.indexes | std::views::drop(1))
      add_inputs(index.list_used_columns());
    if (shadow.key_map != KeySpace{}) add_inputs(shadow.table.get_primary_key().columns);
    return {inputs.begin(), inputs.lower_bound(original_.columns.size())};
  }

  SchemaContext& context_;
  const TableEdit& edit_;
  const Table& original_;
  OnlinePlan plan_;
  Table& target_;
  PendingChange pending_;
  KeySpace last_key_space_ = original_.get_primary_key().key_space;
};

}  // namespace

void skip_constant_validations(SchemaContext& context, TableEdit& edit) {
  if (edit.needs_rewrite) return;
  const Table& original = *context.get_catalog().find_table_by_id(edit.table.id);
  std::erase_if(edit.validations, [&](const RowValidation& validation) {
    const Expression violation = insert_initial_values(validation.violation, original, edit.table);
    if (!get_used_columns(violation).empty() || is_volatile(violation)) return false;
    try {
      return !evaluate_condition(violation, {{}, {}, context.get_session().get_environment()});
    } catch (const Error&) {
      return false;  // An empty table does not raise it.
    }
  });
  const auto is_null = [&](std::uint32_t column) {
    return column >= original.columns.size() && edit.table.columns[column].missing_value.is_null();
  };
  for (const ForeignKey& key : edit.table.foreign_keys) {
    if (key.is_match_full ? std::ranges::all_of(key.columns, is_null)
                          : std::ranges::any_of(key.columns, is_null)) {
      std::erase(edit.unvalidated_key_ids, key.id);
    }
  }
}

bool needs_existing_rows(const TableEdit& edit) {
  return edit.needs_rewrite || !edit.validations.empty() || !edit.added_indexes.empty() ||
         !edit.unvalidated_key_ids.empty();
}

std::optional<OnlinePlan> plan_online_change(SchemaContext& context, const TableEdit& edit,
                                             JobId job_id) {
  return OnlinePlanner(context, edit).make_plan(job_id);
}

CatalogChange make_start_change(const OnlinePlan& plan) {
  CatalogChange change;
  change.put_table(plan.pending_table);
  if (const ShadowTable* shadow = find_shadow_table(plan.pending_table, /*moves_rows=*/true)) {
    Table table = shadow->table;
    table.indexed_table_name = std::exchange(table.name, make_shadow_name(table.id, true));
    change.put_table(table);
  }
  return change;
}

CatalogChange make_switch_change(SchemaContext& context, const OnlinePlan& plan) {
  const Catalog& catalog = context.get_catalog();
  CatalogChange change;
  Table table = plan.final_table;
  table.version = context.draw_id();
  replace_table(plan.pending_table, table, change);
  for (const auto& [old_key_space, key_space] : plan.renamed_entry_tables) {
    const std::shared_ptr<const Table> stored =
        get_entry_table(catalog, Index{.key_space = old_key_space});
    if (stored == nullptr) continue;  // The job has not started.
    Table entries = *stored;
    change.erase_descriptor(entries.id);
    entries.id = get_entry_table_id(Index{.key_space = key_space});
    change.put_table(entries);
  }
  if (plan.pending_table.pending->shadow) redefine_children(context, table.id, change);
  return change;
}

void redefine_children(SchemaContext& context, std::uint64_t parent_id, CatalogChange& change) {
  for (const auto& [name, stored] : context.get_catalog().get_tables()) {
    if (stored->id == parent_id ||
        std::ranges::count(stored->foreign_keys, parent_id, &ForeignKey::parent_id) == 0)
      continue;
    Table child = *stored;
    child.version = context.draw_id();
    change.put_table(child);
  }
}

CatalogChange make_rollback_change(SchemaContext& context, const Table& table) {
  CatalogChange change;
  if (is_staging_table(table)) {
    drop_staging_table(context, table, change);
    return change;
  }
  Table original = remove_pending_change(table);
  original.version = context.draw_id();
  replace_table(table, original, change);
  update_foreign_keys(context, change);
  update_entry_tables(context, change);
  return change;
}

}  // namespace interlock::sql

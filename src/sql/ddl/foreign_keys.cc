#include "sql/ddl/foreign_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/write_binder.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/dependencies.h"
#include "sql/execute/changed_rows.h"
#include "sql/parse/quoting.h"
#include "sql/plan/deferred_checks.h"
#include "sql/types/cast.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// A value of either column is searched for in the other without a cast.
void check_key_types(const Table& child, const Table& parent, const ForeignKey& key) {
  const auto is_text = [](Type type) {
    return type.id == TypeId::text || type.id == TypeId::varchar;
  };
  for (std::size_t index = 0; index < key.columns.size(); ++index) {
    const Column& column = child.columns[key.columns[index]];
    const Column& parent_column = parent.columns[key.parent_columns[index]];
    const Type from = column.type.id;
    const Type to = parent_column.type.id;
    if ((from == to && !from.is_array()) || (from.is_integer() && to.is_integer()) ||
        (is_text(from) && is_text(to)))
      continue;
    const bool is_comparable = can_cast(from.id, to.id, CastContext::implicit) ||
                               (get_type_info(to.id).category == TypeCategory::datetime &&
                                can_cast(to.id, from.id, CastContext::implicit));
    refuse_if(is_comparable, fmt::format("a foreign key from type {} to type {}", format_type(from),
                                         format_type(to)));
    Error error(error_code::datatype_mismatch,
                fmt::format("foreign key constraint \"{}\" cannot be implemented", key.name));
    error.detail = fmt::format(R"(Key columns "{}" and "{}" are of incompatible types: {} and {}.)",
                               column.name, parent_column.name, format_type(from), format_type(to));
    throw std::move(error);
  }
}

// An action is a program at the child's sites, which can call neither a sequence nor a routine.
void check_actions(const Table& child, const ForeignKey& key, ClusterVersion version) {
  using enum ReferentialAction;
  const bool updates = key.delete_action == set_null || key.delete_action == set_default ||
                       (key.update_action != no_action && key.update_action != restrict);
  for (const std::uint32_t position : key.columns) {
    const Column& column = child.columns[position];
    if (updates && column.generated_value) {
      throw_error(error_code::syntax_error,
                  "invalid action for foreign key constraint containing generated column");
    }
    refuse_if((key.delete_action == set_default || key.update_action == set_default) &&
                  !column.default_value &&
                  (column.identity != Identity::none || !column.default_text.empty()),
              "SET DEFAULT in a foreign key whose default calls a sequence or a routine");
  }
  const std::uint32_t events =
      (updates ? Trigger::on_update : 0) | (key.delete_action == cascade ? Trigger::on_delete : 0);
  for (const Trigger& trigger : child.triggers) {
    const auto may_assign = [&](std::uint32_t column) {
      return std::ranges::count(key.columns, column) != 0 || child.columns[column].generated_value;
    };
    // The changes that a site reports do not tell which action has made them.
    const bool can_fire = (trigger.type & Trigger::before) != 0
                              ? (trigger.type & events & Trigger::on_delete) == 0
                              : !updates || std::ranges::none_of(trigger.columns, may_assign);
    const bool is_supported =
        can_fire && (trigger.type & Trigger::for_each_row) != 0 && version >= ClusterVersion::v5;
    refuse_if((trigger.type & events) != 0 && !is_supported,
              fmt::format(R"(firing trigger "{}" from the action of foreign key "{}")",
                          trigger.name, key.name));
  }
}

std::vector<std::uint32_t> resolve_parent_columns(const Table& parent,
                                                  const PgQuery__Constraint& constraint) {
  std::vector<std::uint32_t> columns;
  for (const Node* name : NodeList(constraint.pk_attrs, constraint.n_pk_attrs)) {
    columns.push_back(resolve_column(parent, get_string(*name)));
  }
  if (!columns.empty()) return columns;
  const auto primary_key = std::ranges::find_if(parent.indexes, &Index::is_primary);
  if (primary_key != parent.indexes.end()) return primary_key->columns;
  throw_error(error_code::undefined_object, "there is no primary key for referenced table \"{}\"",
              parent.name);
}

void replace_converted_keys(SchemaContext& context, CatalogChange& change) {
  const std::set<std::uint64_t> ids = std::exchange(context.converted_key_ids, {});
  if (ids.empty()) return;
  const Catalog after = context.get_catalog().apply_change(change);
  for (const auto& [name, stored] : after.get_tables()) {
    Table child = *stored;
    for (ForeignKey& key : child.foreign_keys) {
      if (!ids.contains(key.id)) continue;
      key.id = context.draw_id();
      child.version = context.draw_id();
    }
    if (child.version != stored->version) change.put_table(child);
  }
}

// True if `reference` names `table` once that has been added to `catalog`.
bool will_resolve_to(const Catalog& catalog, QualifiedName reference, const Table& table) {
  const auto [schema, name] = catalog.split_name(table.name);
  if (reference.name != name) return false;
  if (!reference.schema.empty()) return reference.schema == schema;
  const SearchPath& path = catalog.get_search_path();
  const auto position = std::ranges::find(path, schema);
  if (position == path.end()) return table.is_temporary();
  // A temporary relation precedes the whole path, unless the path names its schema.
  const std::string existing_name = catalog.resolve_name(NameKind::relation, reference);
  if (!catalog.has_object(NameKind::relation, existing_name)) return true;
  const auto existing_position = std::ranges::find(path, catalog.split_name(existing_name).schema);
  return existing_position != path.end() && position < existing_position;
}

}  // namespace

ForeignKey bind_foreign_key(SchemaContext& context, const Table& child,
                            const PgQuery__Constraint& constraint,
                            std::vector<std::uint32_t> columns) {
  // The catalog lacks a table that is being created.
  const bool is_self_reference =
      context.get_catalog().find_table(child.name)
          ? context.resolve_relation(*constraint.pktable) == child.name
          : will_resolve_to(context.get_catalog(), get_qualified_name(*constraint.pktable), child);
  const Table& parent =
      is_self_reference ? child : *context.get_bind_context().get_table(*constraint.pktable);
  ForeignKey key{.id = context.draw_id(),
                 .columns = std::move(columns),
                 .parent_id = parent.id,
                 .parent_columns = resolve_parent_columns(parent, constraint),
                 .delete_action = static_cast<ReferentialAction>(*constraint.fk_del_action),
                 .update_action = static_cast<ReferentialAction>(*constraint.fk_upd_action),
                 .is_match_full = *constraint.fk_matchtype == 'f',
                 .is_deferrable = constraint.deferrable != 0,
                 .is_initially_deferred = constraint.initdeferred != 0,
                 .is_not_valid = constraint.skip_validation != 0};
  for (const Node* name : NodeList(constraint.fk_del_set_cols, constraint.n_fk_del_set_cols)) {
    const std::uint32_t column = resolve_column(child, get_string(*name));
    if (std::ranges::count(key.cleared_columns, column) == 0) key.cleared_columns.push_back(column);
    if (std::ranges::count(key.columns, column) != 0) continue;
    throw_error(error_code::invalid_column_reference,
                "column \"{}\" referenced in ON DELETE SET action must be part of foreign key",
                get_string(*name));
  }
  if (!is_self_reference) {
    RolePrivileges(context.get_catalog(), context.get_role())
        .check_privilege({identify_object(parent),
                          privilege::references,
                          {key.parent_columns.begin(), key.parent_columns.end()}});
  }
  if (!parent.find_unique_index(key.parent_columns)) {
    throw_error(error_code::invalid_foreign_key,
                "there is no unique constraint matching given keys for referenced table \"{}\"",
                parent.name);
  }
  if (key.columns.size() != key.parent_columns.size()) {
    throw_error(error_code::invalid_foreign_key,
                "number of referencing and referenced columns for foreign key disagree");
  }
  return key;
}

std::string format_orphan_search(const Catalog& catalog, const Table& child, const ForeignKey& key,
                                 std::string_view condition) {
  const std::shared_ptr<const Table> parent = catalog.find_table_by_id(key.parent_id);
  std::vector<std::string> columns;
  std::vector<std::string> equalities;
  for (std::size_t index = 0; index < key.columns.size(); ++index) {
    columns.push_back("child." + quote_identifier(child.columns[key.columns[index]].name));
    equalities.push_back(fmt::format(
        "parent.{} = {}", quote_identifier(parent->columns[key.parent_columns[index]].name),
        columns.back()));
  }
  return fmt::format(
      "SELECT {0} FROM {1} child WHERE {5} AND pg_catalog.num_nulls({0}) < {2} AND NOT EXISTS "
      "(SELECT FROM "
      "{3} parent WHERE {4}) LIMIT 1",
      fmt::join(columns, ", "), catalog.format_qualified_name(child.name),
      key.is_match_full ? columns.size() : 1, catalog.format_qualified_name(parent->name),
      fmt::join(equalities, " AND "), condition);
}

Error make_orphan_error(const Catalog& catalog, const Table& child, const ForeignKey& key,
                        const Row& values, const TimeZone& time_zone) {
  Error error(error_code::foreign_key_violation,
              fmt::format(R"(insert or update on table "{}" violates foreign key constraint "{}")",
                          child.name, key.name));
  error.detail = fmt::format("{} is not present in table \"{}\".",
                             describe_key_values(child, key.columns, values, time_zone),
                             catalog.find_table_by_id(key.parent_id)->name);
  error.table_name = child.name;
  error.constraint_name = key.name;
  return error;
}

Task<> validate_foreign_key(SchemaContext& context, const Table& child, const ForeignKey& key) {
  const std::shared_ptr<const Table> parent = context.get_catalog().find_table_by_id(key.parent_id);
  Task<StatementResult> search = context.run_query(
      format_orphan_search(context.get_catalog(), child, key, "true"), {child.name, parent->name});
  const StatementResult result = co_await search;
  if (result.row_count == 0) co_return;
  Row values;
  std::string_view bytes = result.rows.get_bytes();
  consume_row(bytes, values);
  throw make_orphan_error(context.get_catalog(), child, key, values,
                          context.get_session().get_environment().time_zone);
}

Task<> run_checks_of_removed_keys(SchemaContext& context, const Catalog& after) {
  DeferredChecks& deferred_checks = context.get_session().get_deferred_checks();
  if (deferred_checks.is_empty()) co_return;
  const std::shared_ptr<const Statement> checks = deferred_checks.prepare_checks(
      context.get_catalog(), [&](const Table& child, const ForeignKey& key) {
        const std::shared_ptr<const Table> successor = after.find_table_by_id(child.id);
        return successor == nullptr ||
               std::ranges::count(successor->foreign_keys, key.id, &ForeignKey::id) == 0;
      });
  if (checks == nullptr) co_return;
  try {
    Task<StatementResult> execution = checks->execute(context.get_session(), {});
    co_await execution;
  } catch (const Error& violation) {
    if (violation.code != error_code::foreign_key_violation) throw;
    Error error(
        error_code::object_in_use,
        fmt::format(
            R"(cannot change table "{}" because a deferred check of constraint "{}" is pending)",
            violation.table_name, violation.constraint_name));
    error.hint = "Make the rows satisfy the constraint first.";
    throw std::move(error);
  }
}

void update_foreign_keys(SchemaContext& context, CatalogChange& change) {
  struct References {
    std::set<std::uint64_t> key_ids;
    std::set<std::uint32_t> columns;
  };
  replace_converted_keys(context, change);
  const Catalog after = context.get_catalog().apply_change(change);
  std::map<std::uint64_t, References> references;  // By parent.
  std::set<std::uint64_t> dropped_key_ids;
  for (const auto& [name, child] : after.get_tables()) {
    for (const ForeignKey& key : child->foreign_keys) {
      const std::shared_ptr<const Table> parent = after.find_table_by_id(key.parent_id);
      if (parent == nullptr || !parent->find_unique_index(key.parent_columns)) {
        report_cascade(context, fmt::format("constraint {} on table {}", key.name, name),
                       fmt::format("{}table {}", parent ? "a key of " : "",
                                   context.get_catalog().find_table_by_id(key.parent_id)->name));
        dropped_key_ids.insert(key.id);
        continue;
      }
      check_key_types(*child, *parent, key);
      check_actions(*child, key, context.get_session().get_cluster_version());
      references[parent->id].key_ids.insert(key.id);
      references[parent->id].columns.insert(key.parent_columns.begin(), key.parent_columns.end());
    }
  }
  const auto is_dropped = [&](const ForeignKey& key) { return dropped_key_ids.contains(key.id); };
  for (const auto& [name, table] : after.get_tables()) {
    const auto& [key_ids, columns] = references[table->id];
    if (std::ranges::equal(key_ids, table->referencing_key_ids) &&
        std::ranges::none_of(table->foreign_keys, is_dropped))
      continue;
    Table updated = *table;
    std::erase_if(updated.foreign_keys, is_dropped);
    updated.referencing_key_ids.assign(key_ids.begin(), key_ids.end());
    updated.referenced_columns.assign(columns.begin(), columns.end());
    updated.version = context.draw_id();
    change.put_table(updated);
  }
}

void add_referencing_tables(SchemaContext& context,
                            std::vector<std::shared_ptr<const Table>>& tables, bool cascades) {
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const auto& [name, child] : context.get_catalog().get_tables()) {
      if (std::ranges::count(child->foreign_keys, tables[index]->id, &ForeignKey::parent_id) == 0 ||
          std::ranges::count(tables, child->id, &Table::id) != 0)
        continue;
      if (!cascades) {
        Error error(error_code::feature_not_supported,
                    "cannot truncate a table referenced in a foreign key constraint");
        error.detail = fmt::format(R"(Table "{}" references "{}".)", name, tables[index]->name);
        error.hint = fmt::format(
            "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.", name);
        throw std::move(error);
      }
      context.get_session().add_notice(fmt::format("truncate cascades to table \"{}\"", name));
      tables.push_back(child);
    }
  }
}

}  // namespace interlock::sql

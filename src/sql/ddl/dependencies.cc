#include "sql/ddl/dependencies.h"

#include <algorithm>
#include <map>
#include <type_traits>

#include "sql/bind/inferred_bindings.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/view_binder.h"
#include "sql/catalog/keys.h"
#include "sql/types/zone_database.h"

namespace interlock::sql {
namespace {

// Returns what `table` has become in `catalog`, or nullptr if it was dropped.
std::shared_ptr<const Table> find_successor(const Table& table, const Catalog& catalog) {
  if (auto successor = catalog.find_table(table.name)) return successor;
  for (const auto& [name, successor] : catalog.get_tables()) {
    if (successor->id == table.id) return successor;
  }
  return nullptr;
}

// Makes `bindings` follow the change from the context's catalog to `after`. Returns the description
// of an object that it uses and that the change drops, if there is one.
std::optional<std::string> follow_change(SchemaContext& context, NameBindings& bindings,
                                         const Catalog& after) {
  const Catalog& before = context.get_catalog();
  for (const std::string& name : bindings.types) {
    if (after.find_type(name) == nullptr) return "type " + name;
  }
  for (const std::string& name : bindings.routines) {
    if (after.find_routine(name) == nullptr) return "function " + name;
  }
  for (auto& [name, relation] : bindings.relations) {
    const std::shared_ptr<const Table> table = before.find_table(relation.current_name);
    if (table == nullptr) {
      if (after.has_object(NameKind::relation, relation.current_name) ||
          !before.has_object(NameKind::relation, relation.current_name))
        continue;
      if (context.get_node().node_case == PG_QUERY__NODE__NODE_RENAME_STMT) {
        relation.current_name =
            after.make_sibling_name(relation.current_name, context.get_node().rename_stmt->newname);
      } else if (context.get_node().node_case == PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT) {
        relation.current_name =
            after.make_new_name({context.get_node().alter_object_schema_stmt->newschema,
                                 before.split_name(relation.current_name).name});
      } else if (before.find_indexed_table(relation.current_name) == nullptr) {
        // An index has no dependents, so that a failed build can always remove it.
        return (before.find_view(relation.current_name) ? "view " : "sequence ") +
               relation.current_name;
      }
      continue;
    }
    const std::shared_ptr<const Table> successor = find_successor(*table, after);
    if (successor == nullptr) return "table " + table->name;
    relation.current_name = successor->name;
    for (const auto& [position, column_name] : relation.columns) {
      if (!successor->columns[position].is_hidden) continue;
      return fmt::format("column {} of table {}", table->columns[position].name, table->name);
    }
  }
  return std::nullopt;
}

// Returns the context for a stored definition, in the catalog before the change.
BindContext make_stored_context(SchemaContext& context, BindBudget& budget) {
  return {context.get_catalog(), context.get_bind_context().system_objects, budget};
}

void complete_view(SchemaContext& context, View& view) {
  if (view.bindings.is_complete) return;
  BindBudget budget;
  if (auto bindings = infer_view_bindings(make_stored_context(context, budget), view))
    view.bindings = std::move(*bindings);
}

// Returns the descriptions of the key constraints that `after` lacks, although it has their tables.
std::map<KeySpace, std::string> list_dropped_keys(const SchemaContext& context,
                                                  const Catalog& after) {
  std::map<KeySpace, std::string> keys;
  if (context.get_node().node_case == PG_QUERY__NODE__NODE_RENAME_STMT) return keys;
  for (const auto& [name, table] : context.get_catalog().get_tables()) {
    const std::shared_ptr<const Table> successor = after.find_table(name);
    for (const Index& index : table->indexes) {
      if (index.is_constraint && successor != nullptr && !successor->has_constraint(index.name))
        keys[index.key_space] = fmt::format("constraint {} on table {}", index.name, name);
    }
  }
  return keys;
}

// Returns the description of one of `dropped_keys` that `object`, a view or a routine, needs.
template <typename Object>
std::optional<std::string> find_required_key(SchemaContext& context, const Object& object,
                                             const std::map<KeySpace, std::string>& dropped_keys) {
  if (dropped_keys.empty()) return std::nullopt;
  BindBudget budget;
  const BindContext bind_context = make_stored_context(context, budget);
  const ParsedStatement parsed = parse_query(object.definition).front();
  TextReferences references;
  if constexpr (std::is_same_v<Object, View>) {
    references = collect_view_references(bind_context, object, *parsed.node->view_stmt);
  } else {
    references = collect_body_references(bind_context, object, *parsed.node->create_function_stmt);
  }
  for (const auto& [key_space, description] : dropped_keys) {
    if (references.required_keys.contains(key_space)) return description;
  }
  return std::nullopt;
}

// Returns true if it dropped an object, which may have dependents too.
bool update_direct_dependents(SchemaContext& context, CatalogChange& change) {
  const Catalog after = context.get_catalog().apply_change(change);
  const std::map<KeySpace, std::string> dropped_keys = list_dropped_keys(context, after);
  bool has_dropped = false;
  for (const auto& [name, routine] : after.get_routines()) {
    Routine updated = complete_routine(context, *routine);
    std::optional<std::string> dropped;
    if (updated.header) dropped = follow_change(context, updated.header->bindings, after);
    if (updated.bindings && !dropped) dropped = follow_change(context, *updated.bindings, after);
    if (updated.bindings && !dropped) dropped = find_required_key(context, updated, dropped_keys);
    if (dropped) {
      report_cascade(context, (routine->is_procedure ? "procedure " : "function ") + name,
                     *dropped);
      change.drop_routine(name);
      has_dropped = true;
    } else if (updated.bindings != routine->bindings || updated.header != routine->header) {
      change.put_routine(updated);
    }
  }
  for (const auto& [name, view] : after.get_views()) {
    View updated = *view;
    complete_view(context, updated);
    std::optional<std::string> dropped = follow_change(context, updated.bindings, after);
    if (!dropped) dropped = find_required_key(context, updated, dropped_keys);
    if (dropped) {
      report_cascade(context, "view " + name, *dropped);
      change.drop_view(name);
      has_dropped = true;
    } else if (updated.bindings != view->bindings) {
      change.put_view(updated);
    }
  }
  return has_dropped;
}

// Returns true if it changed `column`, which has a text default.
bool update_default(SchemaContext& context, const Catalog& after, const Table& table,
                    Column& column) {
  std::optional<NameBindings> known = infer_default_bindings(context.get_catalog(), column);
  if (!known) return false;
  NameBindings& bindings = *known;
  if (!std::exchange(bindings.is_complete, true) && column.default_bindings)
    record_object_literals(*parse_stored_text(column.default_text).node, after, bindings, true,
                           context.get_bind_context().definer_role.has_value());
  if (const auto dropped = follow_change(context, bindings, after)) {
    report_cascade(context,
                   fmt::format("default value for column {} of table {}", column.name, table.name),
                   *dropped);
    column.default_text.clear();
    return true;
  }
  if (column.default_bindings == bindings) return false;
  column.default_bindings = std::move(bindings);
  return true;
}

void update_defaults(SchemaContext& context, CatalogChange& change) {
  const Catalog after = context.get_catalog().apply_change(change);
  for (const auto& [name, table] : after.get_tables()) {
    if (table->is_internal() || std::ranges::none_of(table->columns, &Column::has_text_default))
      continue;
    Table updated = *table;
    bool has_changed = false;
    for (Column& column : updated.columns)
      has_changed |= column.has_text_default() && update_default(context, after, updated, column);
    if (!has_changed) continue;
    // The statement may go on with the version that it has given the table.
    if (!change.writes.contains(make_table_key(table->id))) updated.version = context.draw_id();
    change.put_table(updated);
  }
}

}  // namespace

void record_environment(SchemaContext& context, NameBindings& bindings) {
  const Environment& environment = context.get_session().get_environment();
  bindings.time_zone = get_zone_name(environment.time_zone);
  bindings.timestamp = environment.transaction_timestamp;
  bindings.is_complete = true;
  bindings.binder_version = context.get_bind_context().binder_version;
}

Routine complete_routine(SchemaContext& context, Routine routine) {
  if (routine.header) return routine;
  BindBudget budget;
  return infer_routine_bindings(make_stored_context(context, budget), std::move(routine));
}

bool has_cascade(const Node& node) {
  constexpr auto cascade = PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE;
  if (node.node_case == PG_QUERY__NODE__NODE_DROP_STMT) return node.drop_stmt->behavior == cascade;
  if (node.node_case == PG_QUERY__NODE__NODE_DROP_OWNED_STMT)
    return node.drop_owned_stmt->behavior == cascade;
  return node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
         std::ranges::any_of(
             NodeList(node.alter_table_stmt->cmds, node.alter_table_stmt->n_cmds),
             [](const Node* command) { return command->alter_table_cmd->behavior == cascade; });
}

void update_dependents(SchemaContext& context, CatalogChange& change) {
  while (update_direct_dependents(context, change)) {
  }
  update_defaults(context, change);
}

void report_cascade(SchemaContext& context, std::string_view dependent, std::string_view dropped) {
  if (has_cascade(context.get_node())) {
    return context.get_session().add_notice(fmt::format("drop cascades to {}", dependent));
  }
  Error error(error_code::dependent_objects_still_exist,
              fmt::format("cannot drop {} because other objects depend on it", dropped));
  error.detail = fmt::format("{} depends on {}", dependent, dropped);
  error.hint = "Use DROP ... CASCADE to drop the dependent objects too.";
  throw std::move(error);
}

}  // namespace interlock::sql

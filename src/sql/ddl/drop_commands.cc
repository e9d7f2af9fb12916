#include <algorithm>

#include "sql/catalog/keys.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"

namespace interlock::sql {
namespace {

// Reports an object that DROP did not find: a notice with IF EXISTS, otherwise an error.
void report_missing(SchemaContext& context, std::string_view code, std::string_view kind,
                    std::string_view name) {
  if (context.get_node().drop_stmt->missing_ok == 0) {
    throw_error(code, "{} \"{}\" does not exist", kind, name);
  }
  context.get_session().add_notice(fmt::format("{} \"{}\" does not exist, skipping", kind, name));
}

void check_no_other_relation(const SchemaContext& context, std::string_view name,
                             std::string_view expected_kind) {
  if (!context.has_relation(name)) return;
  throw_error(error_code::wrong_object_type, "\"{}\" is not {}", name, expected_kind);
}

NodeList get_dropped_objects(const SchemaContext& context) {
  const PgQuery__DropStmt& node = *context.get_node().drop_stmt;
  return {node.objects, node.n_objects};
}

}  // namespace

bool matches_routine(const PgQuery__ObjectWithArgs& object, PgQuery__ObjectType kind,
                     const Routine& routine) {
  if (kind != PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE &&
      (kind == PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE) != routine.is_procedure) {
    throw_error(error_code::wrong_object_type, "{} is a {}", routine.name,
                routine.is_procedure ? "procedure" : "function");
  }
  return object.args_unspecified != 0 ||
         std::ranges::equal(NodeList(object.objargs, object.n_objargs), routine.parameters,
                            [](const Node* argument, const RoutineParameter& parameter) {
                              return bind_type(*argument->type_name).id == parameter.type.id;
                            });
}

Task<> drop_tables(SchemaContext& context) {
  CatalogChange change;
  for (const Node* object : get_dropped_objects(context)) {
    const std::string_view name = get_object_name(get_items(*object));
    if (const std::shared_ptr<const Table> table = context.get_catalog().find_table(name)) {
      change.drop_table(*table);
    } else {
      check_no_other_relation(context, name, "a table");
      report_missing(context, error_code::undefined_table, "table", name);
    }
  }
  if (!change.writes.empty())
    co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> drop_indexes(SchemaContext& context) {
  for (const Node* object : get_dropped_objects(context)) {
    const std::string_view name = get_object_name(get_items(*object));
    const std::shared_ptr<const Table> table = context.get_catalog().find_indexed_table(name);
    if (table == nullptr) {
      check_no_other_relation(context, name, "an index");
      report_missing(context, error_code::undefined_object, "index", name);
      continue;
    }
    if (std::ranges::find(table->indexes, name, &Index::name)->is_constraint) {
      throw_error(error_code::dependent_objects_still_exist,
                  "cannot drop index {0} because constraint {0} on table {1} requires it", name,
                  table->name);
    }
    TableEditor editor(context, *table);
    editor.drop_index(name);
    TableEdit edit = editor.take_edit();
    co_await apply_table_edit(context, std::move(edit));
  }
}

Task<> drop_views(SchemaContext& context) {
  CatalogChange change;
  for (const Node* object : get_dropped_objects(context)) {
    const std::string_view name = get_object_name(get_items(*object));
    if (context.get_catalog().find_view(name) != nullptr) {
      change.drop_view(name);
    } else {
      check_no_other_relation(context, name, "a view");
      report_missing(context, error_code::undefined_table, "view", name);
    }
  }
  if (change.writes.empty()) co_return;
  co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> drop_routines(SchemaContext& context) {
  const PgQuery__ObjectType kind = context.get_node().drop_stmt->remove_type;
  CatalogChange change;
  for (const Node* node : get_dropped_objects(context)) {
    const PgQuery__ObjectWithArgs& object = *node->object_with_args;
    const std::string_view name = get_object_name({object.objname, object.n_objname});
    const std::shared_ptr<const Routine> routine = context.get_catalog().find_routine(name);
    if (routine != nullptr && matches_routine(object, kind, *routine)) {
      change.drop_routine(name);
    } else {
      report_missing(context, error_code::undefined_function, "routine", name);
    }
  }
  if (!change.writes.empty())
    co_await context.apply_change(context.get_session(), std::move(change));
}

// Moves each table to new, empty key spaces, so the cost does not depend on the number of rows.
Task<> truncate_tables(SchemaContext& context) {
  const PgQuery__TruncateStmt& node = *context.get_node().truncate_stmt;
  CatalogChange change;
  std::vector<std::uint64_t> truncated_ids;
  for (const Node* relation : NodeList(node.relations, node.n_relations)) {
    Table table = *context.get_bind_context().get_table(*relation->range_var);
    if (std::ranges::count(truncated_ids, table.id) != 0) continue;
    truncated_ids.push_back(table.id);
    if (node.restart_seqs != 0) store_owned_sequences(context, table, true);
    for (Index& index : table.indexes) {
      change.drop_key_space(index.key_space);
      index.key_space = context.draw_key_space();
      index.state = IndexState::ready;
    }
    change.writes[make_truncation_marker_key(table.id)] = std::nullopt;
    table.version = context.draw_id();
    change.put_table(table);
  }
  co_await context.apply_change(context.get_session(), std::move(change));
}

}  // namespace interlock::sql

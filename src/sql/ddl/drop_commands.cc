#include <algorithm>

#include "sql/bind/routine_lookup.h"
#include "sql/bind/routine_signature.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"

namespace interlock::sql {
namespace {

void check_no_other_relation(const SchemaContext& context, std::string_view name,
                             std::string_view expected_kind) {
  if (!context.has_relation(name)) return;
  throw_error(error_code::wrong_object_type, "\"{}\" is not {}", name, expected_kind);
}

}  // namespace

Task<> drop_tables(SchemaContext& context) {
  CatalogChange change;
  for (const Node* object : get_dropped_objects(context)) {
    const std::string name = context.resolve_name(NameKind::relation, get_items(*object));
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
    const std::string name = context.resolve_name(NameKind::relation, get_items(*object));
    const std::shared_ptr<const Table> table = context.get_catalog().find_indexed_table(name);
    if (table == nullptr) {
      check_no_other_relation(context, name, "an index");
      report_missing(context, error_code::undefined_object, "index", name);
      continue;
    }
    const std::string_view index_name = context.get_catalog().split_name(name).name;
    if (std::ranges::find(table->indexes, index_name, &Index::name)->is_constraint) {
      throw_error(error_code::dependent_objects_still_exist,
                  "cannot drop index {0} because constraint {0} on table {1} requires it", name,
                  table->name);
    }
    TableEditor editor(context, *table);
    editor.drop_index(index_name);
    TableEdit edit = editor.take_edit();
    co_await apply_table_edit(context, std::move(edit));
  }
}

Task<> drop_views(SchemaContext& context) {
  CatalogChange change;
  for (const Node* object : get_dropped_objects(context)) {
    const std::string name = context.resolve_name(NameKind::relation, get_items(*object));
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
    if (const auto routine = find_named_routine(context.get_catalog(), object, kind)) {
      change.drop_routine(routine->name);
    } else {
      report_missing(context, error_code::undefined_function, "routine",
                     context.resolve_name(NameKind::routine, {object.objname, object.n_objname}));
    }
  }
  if (!change.writes.empty())
    co_await context.apply_change(context.get_session(), std::move(change));
}

// Moves each table to new, empty key spaces, so the cost does not depend on the number of rows.
Task<> truncate_tables(SchemaContext& context) {
  const PgQuery__TruncateStmt& node = *context.get_node().truncate_stmt;
  CatalogChange change;
  std::vector<std::shared_ptr<const Table>> tables;
  for (const Node* relation : NodeList(node.relations, node.n_relations)) {
    auto table = context.get_bind_context().get_table(*relation->range_var);
    if (std::ranges::count(tables, table) == 0) tables.push_back(std::move(table));
  }
  const auto is_truncated = [&](const Table& owner, const Index&) {
    return std::ranges::count(tables, owner.name, &Table::name) != 0;
  };
  co_await wait_for_index_builds(context, is_truncated);
  for (std::shared_ptr<const Table>& table : tables)  // The wait may have changed the catalog.
    table = context.get_catalog().find_table_by_id(context.get_current_table(table->name).id);
  add_referencing_tables(context, tables, node.behavior == PG_QUERY__DROP_BEHAVIOR__DROP_CASCADE);
  for (const std::shared_ptr<const Table>& original : tables) {
    Table table = *original;
    table.original_key_space = {};
    if (node.restart_seqs != 0) store_owned_sequences(context, table, true);
    for (Index& index : table.indexes) {
      check_index_is_built(index);
      change.drop_key_space(index.key_space);
      context.replace_key_space(table, index);
    }
    change.writes[make_truncation_marker_key(table.id)] = std::nullopt;
    table.version = context.draw_id();
    change.put_table(table);
  }
  co_await context.apply_change(context.get_session(), std::move(change));
}

void report_missing(SchemaContext& context, std::string_view code, std::string_view kind,
                    std::string_view name) {
  if (context.get_node().drop_stmt->missing_ok == 0) {
    throw_error(code, "{} \"{}\" does not exist", kind, name);
  }
  context.get_session().add_notice(fmt::format("{} \"{}\" does not exist, skipping", kind, name));
}

NodeList get_dropped_objects(const SchemaContext& context) {
  const PgQuery__DropStmt& node = *context.get_node().drop_stmt;
  return {node.objects, node.n_objects};
}

}  // namespace interlock::sql

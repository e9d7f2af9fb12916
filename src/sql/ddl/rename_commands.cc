#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <utility>

#include "sql/bind/write_binder.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/trigger_condition.h"
#include "sql/parse/deparser.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

Task<> store_table(SchemaContext& context, Table table) {
  table.version = context.draw_id();
  return apply_table_edit(context, {std::move(table)});
}

Task<> rename_index(SchemaContext& context, Table table, std::string_view name) {
  const char* new_name = context.get_node().rename_stmt->newname;
  context.check_new_relation(context.get_catalog().make_sibling_name(table.name, new_name), false);
  Index& index = *std::ranges::find(table.indexes, name, &Index::name);
  if (index.is_constraint) check_new_constraint_name(table, new_name);
  index.name = new_name;
  return store_table(context, std::move(table));
}

Task<> rename_view(SchemaContext& context, View view, std::string new_name) {
  CatalogChange change;
  change.drop_view(view.name);
  view.name = std::move(new_name);
  change.put_view(view);
  return context.apply_change(context.get_session(), std::move(change));
}

Task<> rename_table(SchemaContext& context) {
  const PgQuery__RenameStmt& node = *context.get_node().rename_stmt;
  const auto original = find_altered_table(context, *node.relation, node.missing_ok != 0);
  if (original == nullptr) co_return;
  Table table = *original;
  store_owned_sequences(context, table, false);
  table.name = context.get_catalog().make_sibling_name(table.name, node.newname);
  context.check_new_relation(table.name, false);
  Task<> storing = store_table(context, std::move(table));
  co_await storing;
}

// Returns the SQL `text` with `new_name` in each reference to the column `old_name`.
std::string replace_column_name(const std::string& text, std::string_view old_name,
                                char* new_name) {
  const ParsedStatement parsed = parse_stored_text(text);
  visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__column_ref__descriptor) return;
    const auto& reference = reinterpret_cast<const PgQuery__ColumnRef&>(message);
    const Node& field = *reference.fields[reference.n_fields - 1];
    if (field.node_case == PG_QUERY__NODE__NODE_STRING && get_string(field) == old_name)
      field.string->sval = new_name;
  });
  return deparse_expression(*parsed.node);
}

// Returns the definition of `routine`, with the names of `after` in ON CONFLICT ON CONSTRAINT.
std::string replace_arbiter_names(const Routine& routine, const NameBindings& bindings,
                                  const Catalog& before, const Catalog& after) {
  const ParsedStatement parsed = parse_query(routine.definition).front();
  std::map<int, std::string, std::greater<>> new_names;  // By the location of ON CONSTRAINT.
  visit_messages(parsed.node->base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__insert_stmt__descriptor) return;
    const auto& insert = reinterpret_cast<const PgQuery__InsertStmt&>(message);
    if (insert.on_conflict_clause == nullptr || insert.on_conflict_clause->infer == nullptr) return;
    const PgQuery__InferClause& clause = *insert.on_conflict_clause->infer;
    const auto table = before.find_table(before.resolve_bound_name(
        NameKind::relation, get_qualified_name(*insert.relation), bindings));
    for (std::size_t position = 0; table != nullptr && position < table->indexes.size();
         ++position) {
      const std::string& name = after.find_table_by_id(table->id)->indexes[position].name;
      if (table->indexes[position].name == clause.conname && name != clause.conname)
        new_names[clause.location] = name;
    }
  });
  std::string definition = routine.definition;
  for (const auto& [location, name] : new_names) {
    Lexer lexer(parsed.query.substr(location));
    lexer.read_token();
    lexer.read_token();
    const std::string_view old_name = lexer.read_token().text;
    definition.replace(old_name.begin() - parsed.query.begin(), old_name.size(),
                       quote_identifier(name));
  }
  return definition;
}

}  // namespace

void update_arbiter_names(SchemaContext& context, CatalogChange& change) {
  if (context.get_node().node_case != PG_QUERY__NODE__NODE_RENAME_STMT) return;
  const Catalog after = context.get_catalog().apply_change(change);
  for (const auto& [name, stored] : after.get_routines()) {
    Routine routine = *stored;
    if (!routine.bindings) continue;
    routine.definition =
        replace_arbiter_names(routine, *routine.bindings, context.get_catalog(), after);
    if (routine.definition != stored->definition) change.put_routine(routine);
  }
}

// As in PostgreSQL, ALTER TABLE renames any kind of relation.
Task<> rename_relation(SchemaContext& context) {
  const PgQuery__RenameStmt& node = *context.get_node().rename_stmt;
  const Catalog& catalog = context.get_catalog();
  const std::string name = context.resolve_relation(*node.relation);
  if (const auto view = catalog.find_view(name)) {
    std::string new_name = catalog.make_sibling_name(name, node.newname);
    context.check_new_relation(new_name, false);
    return rename_view(context, *view, std::move(new_name));
  }
  if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW && context.has_relation(name)) {
    throw_error(error_code::wrong_object_type, "\"{}\" is not a view", name);
  }
  if (const auto table = catalog.find_indexed_table(name))
    return rename_index(context, *table, node.relation->relname);
  return catalog.get_sequences().find_by_name(name) ? rename_sequence(context)
                                                    : rename_table(context);
}

Task<> rename_column(SchemaContext& context) {
  const PgQuery__RenameStmt& node = *context.get_node().rename_stmt;
  refuse_if(context.get_bind_context().find_view(*node.relation) != nullptr,
            "renaming a column of a view");
  const auto original = find_altered_table(context, *node.relation, node.missing_ok != 0);
  if (original == nullptr) co_return;
  Table table = *original;
  const std::uint32_t position = resolve_column(table, node.subname);
  if (table.find_column(node.newname)) {
    throw_error(error_code::duplicate_column, R"(column "{}" of relation "{}" already exists)",
                node.newname, table.name);
  }
  store_owned_sequences(context, table, false);
  table.columns[position].name = node.newname;
  visit_expressions(table, [&](const Expression& expression, std::string& text) {
    if (contains_kind(expression, ExpressionKind::column))
      text = replace_column_name(text, node.subname, node.newname);
  });
  update_row_references(context, *original, table);
  Task<> storing = store_table(context, std::move(table));
  co_await storing;
}

Task<> rename_constraint(SchemaContext& context) {
  const PgQuery__RenameStmt& node = *context.get_node().rename_stmt;
  const auto original = find_altered_table(context, *node.relation, node.missing_ok != 0);
  if (original == nullptr) co_return;
  Table table = *original;
  const std::string_view name = node.subname;
  if (!table.has_constraint(name)) {
    throw_error(error_code::undefined_object, R"(constraint "{}" for table "{}" does not exist)",
                name, table.name);
  }
  check_new_constraint_name(table, node.newname);
  for (CheckConstraint& check : table.checks) {
    if (check.name == name && check.domain_name.empty()) check.name = node.newname;
  }
  for (ForeignKey& key : table.foreign_keys) {
    if (key.name == name) key.name = node.newname;
  }
  Task<> storing =
      table.has_constraint(name) ? rename_index(context, table, name) : store_table(context, table);
  co_await storing;
}

// The table takes its indexes and its own sequences along.
Task<> set_table_schema(SchemaContext& context) {
  const PgQuery__AlterObjectSchemaStmt& node = *context.get_node().alter_object_schema_stmt;
  const auto original = find_altered_table(context, *node.relation, node.missing_ok != 0);
  if (original == nullptr) co_return;
  const auto make_name = [&](std::string_view stored_name) {
    const Catalog& catalog = context.get_catalog();
    return catalog.make_new_name({node.newschema, catalog.split_name(stored_name).name});
  };
  Table table = *original;
  table.name = make_name(table.name);
  const RolePrivileges privileges(context.get_catalog(), context.get_role());
  privileges.check_privilege({identify_schema(node.newschema), privilege::create});
  if (table.name == original->name) co_return;
  context.check_new_relation(table.name, false);
  for (const Index& index : table.indexes)
    context.check_new_relation(context.get_catalog().make_sibling_name(table.name, index.name),
                               false);

  std::map<std::uint64_t, std::string> sequence_names;
  for (const auto& [id, sequence] : context.get_catalog().get_sequences().get_all()) {
    if (sequence->owner_table_id == table.id) sequence_names[id] = make_name(sequence->name);
  }
  store_owned_sequences(context, table, false);
  Task<> storing = store_table(context, std::move(table));
  co_await storing;
  for (const auto& [id, name] : sequence_names) {
    Task<> renaming = set_sequence_name(context, id, name);
    co_await renaming;
  }
}

}  // namespace interlock::sql

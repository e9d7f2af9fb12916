#include "sql/ddl/dependencies.h"

#include <algorithm>

#include "sql/bind/routine_binder.h"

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

// Makes `bindings` follow the change from `before` to `after`. Returns the description of an
// object that it uses and that the change drops, if there is one.
std::optional<std::string> follow_change(NameBindings& bindings, const Catalog& before,
                                         const Catalog& after) {
  for (const std::string& name : bindings.types) {
    if (after.find_type(name) == nullptr) return "type " + name;
  }
  for (const std::string& name : bindings.routines) {
    if (after.find_routine(name) == nullptr) return "function " + name;
  }
  for (auto& [name, relation] : bindings.relations) {
    if (before.find_view(relation.current_name) != nullptr &&
        after.find_view(relation.current_name) == nullptr) {
      return "view " + relation.current_name;
    }
    const std::shared_ptr<const Table> table = before.find_table(relation.current_name);
    if (table == nullptr) continue;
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

// Version 0.2.0 stored routines without bindings. They get them before a table first changes.
std::optional<NameBindings> bind_stored_routine(SchemaContext& context, const Routine& routine) {
  const auto statement_kind = context.get_node().node_case;
  if (statement_kind != PG_QUERY__NODE__NODE_ALTER_TABLE_STMT &&
      statement_kind != PG_QUERY__NODE__NODE_RENAME_STMT) {
    return std::nullopt;
  }
  BindBudget budget;
  BindContext bind_context{context.get_catalog(), context.get_bind_context().system_objects,
                           budget};
  try {
    const ParsedStatement parsed = parse_query(routine.definition).front();
    return bind_routine_definition(bind_context, *parsed.node->create_function_stmt, parsed.text)
        .bindings;
  } catch (const Error&) {
    return std::nullopt;  // It refers to a dropped object, so every call fails already.
  }
}

// Returns true if it dropped an object, which may have dependents too.
bool update_direct_dependents(SchemaContext& context, CatalogChange& change) {
  const Catalog& before = context.get_catalog();
  const Catalog after = before.apply_change(change);
  bool has_dropped = false;
  for (const auto& [name, routine] : after.get_routines()) {
    Routine updated = *routine;
    if (!updated.bindings) updated.bindings = bind_stored_routine(context, updated);
    if (!updated.bindings) continue;
    if (const auto dropped = follow_change(*updated.bindings, before, after)) {
      report_cascade(context, (routine->is_procedure ? "procedure " : "function ") + name,
                     *dropped);
      change.drop_routine(name);
      has_dropped = true;
    } else if (updated.bindings != routine->bindings) {
      change.put_routine(updated);
    }
  }
  for (const auto& [name, view] : after.get_views()) {
    View updated = *view;
    if (const auto dropped = follow_change(updated.bindings, before, after)) {
      report_cascade(context, "view " + name, *dropped);
      change.drop_view(name);
      has_dropped = true;
    } else if (updated.bindings != view->bindings) {
      change.put_view(updated);
    }
  }
  return has_dropped;
}

}  // namespace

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
  const Catalog& catalog = context.get_catalog();
  if (catalog.get_routines().empty() && catalog.get_views().empty()) return;
  while (update_direct_dependents(context, change)) {
  }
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

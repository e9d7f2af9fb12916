#include <algorithm>
#include <bit>

#include "sql/bind/expression_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/view_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/mirrored_option.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"

namespace interlock::sql {
namespace {

struct DeclaredConstraint {
  const PgQuery__Constraint* constraint;
  std::optional<std::uint32_t> column;
};

// Returns the value of the site_column option, or an empty string.
std::string read_table_options(SchemaContext& context, NodeList options) {
  std::string site_column;
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;
    const Node* argument = node->def_elem->arg;
    if (name == "fillfactor") {
      context.get_session().add_notice("fillfactor has no effect: rows are not stored in pages");
      continue;
    }
    if (name == mirrored_option_name) continue;
    refuse_if(name != "site_column", fmt::format("the table option \"{}\"", name));
    // The grammar reports an unquoted value as a type name.
    if (argument != nullptr && argument->node_case == PG_QUERY__NODE__NODE_TYPE_NAME) {
      argument = argument->type_name->names[0];
    }
    if (argument == nullptr || argument->node_case != PG_QUERY__NODE__NODE_STRING ||
        !is_set(argument->string->sval) || !site_column.empty()) {
      throw_error(error_code::invalid_parameter_value, "site_column must name one column");
    }
    site_column = get_string(*argument);
  }
  return site_column;
}

void check_site_column(const Table& table, std::string_view name) {
  const std::uint32_t position = resolve_column(table, name);
  if (position != table.get_primary_key().columns.front() ||
      !table.columns[position].type.is_integer() ||
      table.columns[position].identity != Identity::none) {
    throw_error(
        error_code::invalid_table_definition,
        "site_column \"{}\" must be the first column of the primary key, of an integer type, "
        "and not an identity column",
        name);
  }
}

Table build_table(SchemaContext& context, const PgQuery__CreateStmt& node) {
  const std::string site_column = read_table_options(context, {node.options, node.n_options});
  TableEditor editor(
      context,
      {.id = context.draw_id(),
       .name = node.relation->relname,
       .fixed_site = site_column.empty() ? context.get_session().get_home_site() : SiteId{}});
  editor.get_table().is_mirrored =
      read_mirrored_option({node.options, node.n_options}).value_or(false);
  std::vector<DeclaredConstraint> constraints;
  for (const Node* element : NodeList(node.table_elts, node.n_table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      constraints.push_back({element->constraint});
      continue;
    }
    if (element->node_case != PG_QUERY__NODE__NODE_COLUMN_DEF) {
      throw_unsupported(describe_node(*element));
    }
    const PgQuery__ColumnDef& definition = *element->column_def;
    const std::uint32_t column = editor.add_column(definition);
    for (const Node* item : NodeList(definition.constraints, definition.n_constraints)) {
      if (is_table_constraint(*item->constraint)) constraints.push_back({item->constraint, column});
    }
  }

  const auto others = std::ranges::stable_partition(constraints, [](const auto& declared) {
    return declared.constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
  });
  if (others.size() == constraints.size()) editor.add_hidden_key();
  for (const auto& [constraint, column] : std::span(constraints.begin(), others.begin())) {
    editor.add_constraint(*constraint, column);
  }
  if (!site_column.empty()) check_site_column(editor.get_table(), site_column);
  for (const auto& [constraint, column] : others) editor.add_constraint(*constraint, column);
  return editor.take_edit().table;
}

IndexDefinition bind_index(const Table& table, const PgQuery__IndexStmt& node) {
  refuse_if(std::string_view(node.access_method) != "btree",
            fmt::format("the index method {}", node.access_method));
  refuse_if(node.where_clause != nullptr, "a partial index");
  refuse_if(node.n_index_including_params != 0, "INCLUDE");
  refuse_if(node.nulls_not_distinct != 0, "NULLS NOT DISTINCT");
  refuse_if(node.n_options != 0 || is_set(node.table_space), "WITH or TABLESPACE for an index");
  std::vector<std::string_view> names;
  IndexOrder order;
  for (const Node* item : NodeList(node.index_params, node.n_index_params)) {
    const PgQuery__IndexElem& element = *item->index_elem;
    refuse_if(element.expr != nullptr, "an index on an expression");
    refuse_if(element.n_collation != 0 || element.n_opclass != 0, "COLLATE or an operator class");
    PgQuery__SortBy item_order = PG_QUERY__SORT_BY__INIT;
    item_order.sortby_dir = element.ordering;
    item_order.sortby_nulls = element.nulls_ordering;
    const SortKey direction = bind_sort_direction(item_order, 0);
    const std::uint32_t bit = std::rotl(1U, static_cast<int>(names.size()));
    if (direction.is_descending) order.descending_mask |= bit;
    if (direction.is_nulls_first) order.nulls_first_mask |= bit;
    names.emplace_back(element.name);
  }
  return {.name = node.idxname,
          .columns = resolve_columns(table, names),
          .is_unique = node.unique != 0,
          .order = order};
}

void record_environment(SchemaContext& context, NameBindings& bindings) {
  const Environment& environment = context.get_session().get_environment();
  bindings.time_zone = environment.time_zone.name();
  bindings.timestamp = environment.transaction_timestamp;
}

}  // namespace

Task<> create_table(SchemaContext& context) {
  const PgQuery__CreateStmt& node = *context.get_node().create_stmt;
  refuse_if(node.partspec != nullptr || node.partbound != nullptr, "PARTITION BY or PARTITION OF");
  refuse_if(node.n_inh_relations != 0, "INHERITS");
  refuse_if(node.of_typename != nullptr, "CREATE TABLE OF");
  refuse_if(node.oncommit != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP, "ON COMMIT");
  refuse_if(is_set(node.tablespacename) || is_set(node.access_method), "TABLESPACE or USING");
  if (!context.check_new_relation(get_new_relation_name(*node.relation), node.if_not_exists != 0)) {
    co_return;
  }
  CatalogChange change;
  change.put_table(build_table(context, node));
  co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> create_index(SchemaContext& context) {
  const PgQuery__IndexStmt& node = *context.get_node().index_stmt;
  if (node.concurrent != 0 && !context.get_session().is_whole_transaction()) {
    throw_error(error_code::active_sql_transaction,
                "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  const std::string table_name = context.get_bind_context().get_table(*node.relation)->name;
  // Without a name, any unfinished index of the table may be an earlier attempt of this statement.
  const auto is_awaited = [&](const Table& table, const Index& index) {
    return is_set(node.idxname) ? index.name == node.idxname : table.name == table_name;
  };
  co_await wait_for_index_builds(context, is_awaited);
  TableEditor editor(context, context.get_current_table(table_name));
  IndexDefinition definition = bind_index(editor.get_table(), node);
  if (!context.check_new_relation(node.idxname, node.if_not_exists != 0)) co_return;
  editor.add_index(std::move(definition));
  TableEdit edit = editor.take_edit();
  co_await apply_index_addition(context, std::move(edit));
}

Task<> create_view(SchemaContext& context) {
  const PgQuery__ViewStmt& node = *context.get_node().view_stmt;
  const std::string_view name = get_new_relation_name(*node.view);
  View view = bind_view_definition(context.get_bind_context(), node, context.get_text());
  record_environment(context, view.bindings);
  const std::shared_ptr<const View> existing = context.get_catalog().find_view(name);
  if (node.replace != 0 && existing == nullptr && context.has_relation(name)) {
    throw_error(error_code::wrong_object_type, "\"{}\" is not a view", name);
  }
  if (node.replace == 0 || existing == nullptr) {
    context.check_new_relation(name, false);
  } else if (std::ranges::mismatch(existing->columns, view.columns).in1 !=
             existing->columns.end()) {
    throw_error(error_code::invalid_table_definition,
                "cannot drop, rename or change the type of a column of view \"{}\"", name);
  }
  CatalogChange change;
  change.put_view(view);
  co_await context.apply_change(context.get_session(), std::move(change));
}

Task<> create_routine(SchemaContext& context) {
  const PgQuery__CreateFunctionStmt& node = *context.get_node().create_function_stmt;
  Routine routine = bind_routine_definition(context.get_bind_context(), node, context.get_text());
  if (routine.bindings) record_environment(context, *routine.bindings);
  if (const auto existing = context.get_catalog().find_routine(routine.name)) {
    refuse_if(!std::ranges::equal(existing->parameters, routine.parameters, {},
                                  &RoutineParameter::type, &RoutineParameter::type),
              "overloading the name of a routine");
    if (node.replace == 0 || existing->is_procedure != routine.is_procedure) {
      throw_error(error_code::duplicate_function,
                  "function \"{}\" already exists with same argument types", routine.name);
    }
  }
  CatalogChange change;
  change.put_routine(routine);
  co_await context.apply_change(context.get_session(), std::move(change));
}

}  // namespace interlock::sql

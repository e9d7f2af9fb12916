#include <algorithm>

#include "sql/bind/catalog_overloads.h"
#include "sql/bind/column_origins.h"
#include "sql/bind/domain_checks.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/routine_lookup.h"
#include "sql/bind/view_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/overloads.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/index_definition.h"
#include "sql/ddl/like_clause.h"
#include "sql/ddl/mirrored_option.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/sequence_options.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/temporary_commands.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/lexer.h"
#include "sql/parse/quoting.h"
#include "sql/types/enum_type.h"

namespace interlock::sql {
namespace {

struct DeclaredConstraint {
  PgQuery__Constraint constraint;
  std::optional<std::uint32_t> column;
};

// Returns the value of the site_column option, or an empty string.
std::string read_table_options(SchemaContext& context, NodeList options) {
  std::string site_column;
  for (const Node* node : options) {
    const std::string_view name = node->def_elem->defname;

    if (name == "fillfactor") {
      context.get_session().add_notice("fillfactor has no effect: rows are not stored in pages");
      continue;
    }
    if (name == mirrored_option_name || name == replicated_option_name ||
        name == expiry_option_name)
      continue;
    refuse_if(name != "site_column", fmt::format("the table option \"{}\"", name));
    if (!site_column.empty())
      throw_error(error_code::invalid_parameter_value, "site_column must name one column");
    site_column = read_site_column(*node->def_elem);
  }
  return site_column;
}

// Returns the version of `type` in `catalog`. A parameter or variable can outlive its enum.
Type require_current_type(const Catalog& catalog, Type type) {
  if (!type.is_user_defined()) return type;
  const auto has_same_enum = [&](const auto& entry) {
    const Type stored = entry.second->column.type;
    return stored.is_enum() && get_enum_oid(stored.id) == get_enum_oid(type.id);
  };
  if (std::ranges::none_of(catalog.get_types(), has_same_enum))
    throw_error(error_code::undefined_object, R"(type "{}" does not exist)",
                get_enum_name(type.id));
  return find_current_type(catalog, type);
}

// Adds the columns of `query`, with the domains of their `origins`.
void add_query_columns(SchemaContext& context, const BoundQuery& query,
                       std::span<const ColumnOrigin> origins, TableEditor& editor) {
  for (std::size_t index = 0; index < origins.size(); ++index) {
    const Type type = require_current_type(context.get_catalog(), query.outputs[index].type);
    const std::uint32_t position =
        editor.append_column({query.names[index], get_column_type(query.names[index], type)});
    const auto stored = context.get_catalog().find_type(origins[index].domain_name);
    if (stored == nullptr) continue;
    // PostgreSQL stores such a NULL in spite of the domain. See require_domain_value().
    UserType domain = *stored;
    if (origins[index].may_be_missing) domain.column.is_not_null = false;
    editor.assign_domain(position, domain);
  }
}

// A routine takes other users' calls of a built-in function that it matches better, as
// lower(varchar) does, also in SECURITY DEFINER routines. So only a superuser may create one.
void check_routine_name(SchemaContext& context, const Routine& routine) {
  const std::string_view name = context.get_catalog().split_name(routine.name).name;
  if (find_extension_schema(context.get_catalog(), name)) {
    throw_error(error_code::duplicate_function, R"("{}" is a function of the extension "{}")", name,
                find_function_extension(name));
  }
  if (!is_builtin_name(context.get_bind_context(), name, routine.parameters.size())) return;
  Error error(error_code::duplicate_function,
              fmt::format("\"{}\" is the name of a built-in function", name));
  // Dumps qualify gen_random_uuid() with the schema of pgcrypto, and the literals in calls of
  // sequence functions are bound before the call is resolved.
  if (!is_catalog_name(name) || name == "gen_random_uuid" || takes_relation_name(name))
    throw std::move(error);
  if (RolePrivileges(context.get_catalog(), context.get_role()).is_superuser()) return;
  error.hint = "A superuser can create such a routine.";
  throw std::move(error);
}

// True if a stored definition calls the routine `stored_name`.
bool has_stored_caller(const Catalog& catalog, const std::string& stored_name) {
  const auto is_caller = [&](const std::optional<NameBindings>& bindings) {
    return bindings && bindings->routines.contains(stored_name);
  };
  return std::ranges::any_of(catalog.get_views(),
                             [&](const auto& entry) {
                               return entry.second->bindings.routines.contains(stored_name);
                             }) ||
         std::ranges::any_of(
             catalog.get_routines(),
             [&](const auto& entry) { return is_caller(entry.second->bindings); }) ||
         std::ranges::any_of(catalog.get_tables(), [&](const auto& entry) {
           return std::ranges::any_of(entry.second->columns, [&](const Column& column) {
             return column.has_text_default() && is_caller(column.default_bindings);
           });
         });
}

// `routine` is new, and may take calls from `other`, which has the same name.
void check_overload(SchemaContext& context, const Routine& routine, const Routine& other) {
  refuse_if(context.get_session().get_cluster_version() < ClusterVersion::v5,
            "overloading the name of a routine before every node is upgraded");
  // Otherwise it could take the calls of that owner's SECURITY DEFINER routines.
  RolePrivileges(context.get_catalog(), context.get_role()).check_owner(identify_object(other));
  // A definition is printed without casts, so a restored dump could call the new routine.
  refuse_if(
      have_common_arity(routine, other) && has_stored_caller(context.get_catalog(), other.name),
      "overloading, for as many arguments, a routine that a view, a default or a RETURN or "
      "BEGIN ATOMIC body calls");
}

BindContext make_definition_context(SchemaContext& context) {
  BindContext definition = context.get_bind_context();
  definition.text_owner = context.get_role();
  return definition;
}

// Unless `query` is nullptr, its columns precede those of `node`. Fills `like_clauses`.
Table build_table(SchemaContext& context, const PgQuery__CreateStmt& node,
                  std::vector<LikeClause>& like_clauses, const BoundQuery* query = nullptr,
                  std::span<const ColumnOrigin> origins = {}) {
  const std::string site_column = read_table_options(context, {node.options, node.n_options});
  const SiteId home_site = context.get_session().get_home_site();
  // The layout of a column's sequence depends on fixed_site.
  const std::string name = context.make_relation_name(*node.relation);
  TableEditor editor(context, {.id = context.draw_object_id(name),
                               .name = name,
                               .fixed_site = site_column.empty() ? home_site : SiteId{},
                               .database_id = context.get_catalog().get_database_id(),
                               .commit_action = bind_commit_action(node.oncommit, name)});
  editor.get_table().is_mirrored =
      read_mirrored_option({node.options, node.n_options}).value_or(false);
  if (query != nullptr) add_query_columns(context, *query, origins, editor);
  apply_replicated_option({node.options, node.n_options}, editor.get_table());
  std::vector<DeclaredConstraint> constraints;
  for (const Node* element : NodeList(node.table_elts, node.n_table_elts)) {
    if (element->node_case == PG_QUERY__NODE__NODE_TABLE_LIKE_CLAUSE) {
      like_clauses.emplace_back(context, editor, *element->table_like_clause);
      continue;
    }
    if (element->node_case == PG_QUERY__NODE__NODE_CONSTRAINT) {
      constraints.push_back({*element->constraint});
      constraints.back().constraint.skip_validation = 0;  // There is no row.
      continue;
    }
    if (element->node_case != PG_QUERY__NODE__NODE_COLUMN_DEF) {
      throw_unsupported(describe_node(*element));
    }
    const PgQuery__ColumnDef& definition = *element->column_def;
    const std::uint32_t column = editor.add_column(definition);
    for (const PgQuery__Constraint& constraint : list_table_constraints(definition)) {
      constraints.push_back({constraint, column});
    }
  }

  editor.get_table().fixed_site = home_site;  // Until set_site_column(), which needs the key.

  // A foreign key may refer to a later key of the same table.
  std::ranges::stable_partition(constraints, [](const auto& declared) {
    return declared.constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN;
  });
  const auto others = std::ranges::stable_partition(constraints, [](const auto& declared) {
    return declared.constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
  });
  for (LikeClause& clause : like_clauses) clause.copy_primary_key(editor);
  for (const auto& [constraint, column] : std::span(constraints.begin(), others.begin())) {
    editor.add_constraint(constraint, column);
  }
  if (editor.get_table().indexes.empty()) editor.add_hidden_key();
  if (!site_column.empty()) editor.set_site_column(site_column);
  for (LikeClause& clause : like_clauses) clause.copy_constraints(editor);
  for (const auto& [constraint, column] : others) editor.add_constraint(constraint, column);
  if (const auto* option = find_option({node.options, node.n_options}, expiry_option_name))
    editor.set_expiry(*option);
  return editor.take_edit().table;
}

// Returns the query of CREATE TABLE ... AS query [WITH DATA].
std::string_view get_query_text(std::string_view statement) {
  const std::string_view text = find_clause(statement, {"as"}).substr(2);
  Lexer lexer(text);
  Token previous;
  Token last;
  for (Token token = lexer.read_token(); token.kind != TokenKind::end; token = lexer.read_token())
    previous = std::exchange(last, token);
  return previous.is_keyword("with") && last.is_keyword("data")
             ? std::string_view(text.begin(), previous.text.begin())
             : text;
}

}  // namespace

Task<> create_table(SchemaContext& context) {
  const PgQuery__CreateStmt& node = *context.get_node().create_stmt;
  refuse_if(node.partspec != nullptr || node.partbound != nullptr, "PARTITION BY or PARTITION OF");
  refuse_if(node.n_inh_relations != 0, "INHERITS");
  refuse_if(node.of_typename != nullptr, "CREATE TABLE OF");
  refuse_if(is_set(node.tablespacename) || is_set(node.access_method), "TABLESPACE or USING");
  if (!context.check_new_relation(context.make_relation_name(*node.relation),
                                  node.if_not_exists != 0)) {
    co_return;
  }
  std::vector<LikeClause> like_clauses;
  const Table table = build_table(context, node, like_clauses);
  CatalogChange change;
  change.put_table(table);
  co_await context.apply_change(context.get_session(), std::move(change));
  for (const LikeClause& clause : like_clauses) co_await clause.copy_comments(table.id);
}

std::optional<Table> define_table_as(SchemaContext& context) {
  const PgQuery__CreateTableAsStmt& node = *context.get_node().create_table_as_stmt;
  const PgQuery__IntoClause& target = *node.into;
  refuse_if(node.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, "CREATE MATERIALIZED VIEW");
  refuse_if(node.query->node_case != PG_QUERY__NODE__NODE_SELECT_STMT, "CREATE TABLE AS EXECUTE");
  refuse_if(is_set(target.table_space_name) || is_set(target.access_method), "TABLESPACE or USING");
  const std::string name = context.make_relation_name(*target.rel);
  if (!context.check_new_relation(name, node.if_not_exists != 0)) return std::nullopt;

  BindContext bind_context = context.make_query_context();
  bind_context.shared->traces_types = true;
  BoundQuery query = bind_query(bind_context, *node.query->select_stmt);
  compute_outputs(bind_context, query);
  if (target.n_col_names > query.names.size())
    throw_error(error_code::syntax_error, "too many column names were specified");
  rename_outputs(query, {target.col_names, target.n_col_names}, name);
  PgQuery__CreateStmt definition = PG_QUERY__CREATE_STMT__INIT;
  definition.relation = target.rel;
  definition.oncommit = target.on_commit;
  definition.options = target.options;
  definition.n_options = target.n_options;
  std::vector<LikeClause> like_clauses;
  return build_table(context, definition, like_clauses, &query,
                     trace_column_origins(bind_context, query, true));
}

TableQuery make_table_query(const SchemaContext& context, Table table) {
  const Catalog& catalog = context.get_catalog();
  // Under its own name, the new table could hide one that the query reads.
  table.name = catalog.make_sibling_name(table.name, fmt::format("pg_create_{:x}", table.id));
  CatalogChange renaming;
  renaming.put_table(table);
  return {
      fmt::format("INSERT INTO {} SELECT * FROM ({}\n) query",
                  catalog.format_qualified_name(table.name), get_query_text(context.get_text())),
      table.name, std::make_shared<const Catalog>(catalog.apply_change(renaming))};
}

Task<> create_table_as(SchemaContext& context) {
  const std::optional<Table> table = define_table_as(context);
  if (!table) {
    context.tag = "CREATE TABLE AS";
    co_return;
  }
  CatalogChange change;
  change.put_table(*table);
  co_await context.apply_change(context.get_session(), std::move(change));
  if (context.get_node().create_table_as_stmt->into->skip_data != 0) co_return;
  const TableQuery query = make_table_query(context, context.get_current_table(table->name));
  Task<StatementResult> insert =
      context.run_query(query.text, {query.table_name}, query.catalog, /*has_parameters=*/true);
  context.row_count = (co_await insert).row_count;
}

Task<> create_index(SchemaContext& context) {
  const PgQuery__IndexStmt& node = *context.get_node().index_stmt;
  if (node.concurrent != 0 && !context.get_session().is_whole_transaction() &&
      !context.get_edit_receiver()) {
    throw_error(error_code::active_sql_transaction,
                "CREATE INDEX CONCURRENTLY cannot run inside a transaction block");
  }
  const std::shared_ptr<const Table> original =
      context.get_bind_context().get_table(*node.relation);
  if (original->pending) co_await wait_for_pending_change(context, original);
  const std::string& table_name = original->name;
  // Without a name, any unfinished index of the table may be an earlier attempt of this statement.
  const auto is_awaited = [&](const Table& table, const Index& index) {
    return is_set(node.idxname) ? index.name == node.idxname : table.name == table_name;
  };
  co_await wait_for_index_builds(context, is_awaited);
  TableEditor editor(context, context.get_current_table(table_name));
  IndexDefinition definition = bind_index(editor, node);
  if (!context.check_new_relation(context.get_catalog().make_sibling_name(table_name, node.idxname),
                                  node.if_not_exists != 0))
    co_return;
  editor.add_index(std::move(definition));
  TableEdit edit = editor.take_edit();
  co_await apply_index_addition(context, std::move(edit));
}

Task<> create_view(SchemaContext& context) {
  const PgQuery__ViewStmt& node = *context.get_node().view_stmt;
  std::string name = context.make_relation_name(*node.view);
  BindContext definition = make_definition_context(context);
  View view = bind_view_definition(definition, node, context.get_text());
  if (!is_temporary_name(name) && uses_temporary_relation(view.bindings)) {
    PgQuery__RangeVar relation = *node.view;
    std::string persistence = "t";
    relation.relpersistence = persistence.data();
    name = context.make_relation_name(relation);
    context.get_session().add_notice(
        fmt::format("view \"{}\" will be a temporary view", relation.relname));
  }
  view.name = name;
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
  BindContext definition = make_definition_context(context);
  Routine routine = bind_routine_definition(definition, node, context.get_text(),
                                            context.checks_function_bodies());
  if (routine.bindings) record_environment(context, *routine.bindings);
  record_environment(context, routine.header->bindings);
  std::string stored_name = make_overload_name(context.get_catalog(), routine);
  const std::shared_ptr<const Routine> existing = context.get_catalog().find_routine(stored_name);
  if (existing == nullptr) check_routine_name(context, routine);
  for (const auto& other : list_overloads(context.get_catalog(), routine.name)) {
    // A replacement can add defaults.
    if (existing == nullptr ||
        (have_common_arity(routine, *other) && !have_common_arity(*existing, *other)))
      check_overload(context, routine, *other);
  }
  routine.header->is_catalog_overload =
      existing != nullptr ? existing->header && existing->header->is_catalog_overload
                          : is_catalog_name(context.get_catalog().split_name(routine.name).name);
  if (existing != nullptr) {
    if (node.replace == 0 || existing->is_procedure != routine.is_procedure) {
      throw_error(error_code::duplicate_function,
                  "function \"{}\" already exists with same argument types", routine.name);
    }
    check_replacement(context.get_bind_context(), *existing, node);
  }
  routine.name = std::move(stored_name);
  CatalogChange change;
  change.put_routine(routine);
  co_await context.apply_change(context.get_session(), std::move(change));
}

}  // namespace interlock::sql

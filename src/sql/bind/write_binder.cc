#include "sql/bind/write_binder.h"

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/select_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

bool is_default(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_SET_TO_DEFAULT; }

Expression get_default(const Column& column) {
  return column.default_value ? *column.default_value : make_constant({}, column.type);
}

std::string_view get_target_name(const PgQuery__ResTarget& target) {
  refuse_if(target.n_indirection != 0, "a subscript or field in a target column");
  return target.name;
}

// Returns the value of one column in SET, which may have the form (a, b) = (1, 2).
const Node& get_assigned_value(const PgQuery__ResTarget& target) {
  if (target.val->node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) return *target.val;
  const PgQuery__MultiAssignRef& reference = *target.val->multi_assign_ref;
  refuse_if(reference.source->node_case != PG_QUERY__NODE__NODE_ROW_EXPR,
            "assigning a subquery to several columns");
  const PgQuery__RowExpr& row = *reference.source->row_expr;
  if (std::cmp_not_equal(row.n_args, reference.ncolumns)) {
    throw_error(error_code::syntax_error, "number of columns does not match number of values");
  }
  return *row.args[reference.colno - 1];
}

// Binds the clauses of one INSERT, UPDATE or DELETE.
class WriteBinder {
 public:
  WriteBinder(BindContext& context, const PgQuery__RangeVar& relation,
              const PgQuery__WithClause* with_clause, ProgramKind kind)
      : context_(context) {
    refuse_if(with_clause != nullptr, "WITH");
    table_ = context.get_table(relation);
    scope_ = make_scope(context.make_range(relation, *table_));
    definition_.kind = kind;
    context.is_write = true;
  }

  BoundStatement bind_modification(const Node* where_clause, NodeList assignments,
                                   NodeList returning) {
    BoundModification modification{.table = table_};
    if (where_clause != nullptr) {
      modification.correlated.first_column = table_->columns.size();
      ExpressionBinder binder(context_, scope_,
                              {"WHERE", &statement_.subqueries, &modification.correlated});
      append_conjuncts(binder.bind_condition(*where_clause), modification.conditions);
    }
    bind_returning(returning);
    bind_assignments(scope_, assignments);
    modification.definition = std::move(definition_);
    statement_.body = std::move(modification);
    return std::move(statement_);
  }

  BoundStatement bind_insert(const PgQuery__InsertStmt& node) {
    refuse_if(node.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE,
              "OVERRIDING USER VALUE");
    overrides_identity_ = node.override == PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE;
    std::vector<std::string_view> names;
    for (const Node* column : NodeList(node.cols, node.n_cols)) {
      names.push_back(get_target_name(*column->res_target));
    }
    targets_ = resolve_columns(*table_, names);
    has_column_list_ = !names.empty();
    std::erase_if(targets_, [&](std::uint32_t position) {
      return std::ranges::count(scope_.columns, position, &ScopeColumn::index) == 0;
    });

    BoundInsert insert{.table = table_};
    if (node.select_stmt == nullptr) {
      insert.templates.push_back(make_row_template(*table_, {}, {}));
    } else if (const PgQuery__SelectStmt& source = *node.select_stmt->select_stmt;
               is_plain_values(source)) {
      bind_values({source.values_lists, source.n_values_lists}, insert);
    } else {
      bind_source(source, insert);
    }
    if (node.on_conflict_clause != nullptr) bind_conflict_clause(*node.on_conflict_clause);
    bind_returning({node.returning_list, node.n_returning_list});
    insert.definition = std::move(definition_);
    statement_.body = std::move(insert);
    return std::move(statement_);
  }

 private:
  ExpressionBinder make_binder(const Scope& scope, std::string_view clause_name) {
    return {context_, scope, {clause_name, &statement_.subqueries}};
  }

  void record_use(std::uint32_t position) const {
    use_column(*std::ranges::find(scope_.columns, position, &ScopeColumn::index));
  }

  void bind_returning(NodeList targets) {
    ExpressionBinder binder = make_binder(scope_, "RETURNING");
    bind_targets(binder, scope_, targets, {}, definition_.outputs, statement_.columns);
  }

  void bind_assignments(const Scope& scope, NodeList targets) {
    ExpressionBinder binder = make_binder(scope, "UPDATE");
    for (const Node* node : targets) {
      const std::uint32_t position = resolve_column(*table_, get_target_name(*node->res_target));
      record_use(position);
      const Column& column = table_->columns[position];
      if (std::ranges::count(definition_.assignments, position, &Assignment::column) != 0) {
        throw_error(error_code::syntax_error, "multiple assignments to same column \"{}\"",
                    column.name);
      }
      const Node& source = get_assigned_value(*node->res_target);
      refuse_if(is_default(source) && column.identity != Identity::none,
                "updating an identity column to DEFAULT");
      if (column.identity == Identity::always) throw_generated_always(column);
      Expression value = is_default(source)
                             ? get_default(column)
                             : binder.cast_for_column(binder.bind_expression(source), column);
      check_site_unchanged(position, value);
      definition_.assignments.push_back({position, std::move(value)});
    }
  }

  // A row and the row that it conflicts with are at one site, so excluded.site is allowed too.
  void check_site_unchanged(std::uint32_t position, const Expression& value) const {
    if (table_->fixed_site != 0 || position != table_->get_primary_key().columns.front()) return;
    if (value.kind == ExpressionKind::column && value.index % table_->columns.size() == position) {
      return;
    }
    throw_unsupported(
        fmt::format("updating the site column \"{}\"", table_->columns[position].name));
  }

  [[noreturn]] static void throw_generated_always(const Column& column) {
    throw_error(error_code::generated_always,
                "column \"{}\" is an identity column defined as GENERATED ALWAYS", column.name);
  }

  void check_value_count(std::size_t value_count) const {
    if (value_count > targets_.size()) {
      throw_error(error_code::syntax_error, "INSERT has more expressions than target columns");
    }
    for (std::size_t index = 0; index < value_count; ++index) record_use(targets_[index]);
    if (value_count < targets_.size() && has_column_list_) {
      throw_error(error_code::syntax_error, "INSERT has more target columns than expressions");
    }
  }

  Expression cast_inserted_value(ExpressionBinder& binder, Expression value, std::size_t index) {
    const Column& column = table_->columns[targets_[index]];
    if (column.identity == Identity::always && !overrides_identity_) throw_generated_always(column);
    return binder.cast_for_column(std::move(value), column);
  }

  void bind_values(NodeList lists, BoundInsert& insert) {
    const Scope empty_scope;
    ExpressionBinder binder = make_binder(empty_scope, "VALUES");
    for (const Node* list : lists) {
      const NodeList items = get_items(*list);
      if (items.size() != lists.front()->list->n_items) {
        throw_error(error_code::syntax_error, "VALUES lists must all be the same length");
      }
      check_value_count(items.size());
      std::vector<std::optional<Expression>> values(items.size());
      for (std::size_t index = 0; index < items.size(); ++index) {
        if (is_default(*items[index])) continue;
        values[index] = cast_inserted_value(binder, binder.bind_expression(*items[index]), index);
      }
      insert.templates.push_back(make_row_template(*table_, targets_, std::move(values)));
      for (const Expression& value : insert.templates.back().columns) {
        context_.budget.count_copy(value);
      }
    }
  }

  void bind_source(const PgQuery__SelectStmt& node, BoundInsert& insert) {
    std::vector<Type> types;
    types.reserve(targets_.size());
    for (const std::uint32_t position : targets_) types.push_back(table_->columns[position].type);
    insert.source = std::make_shared<BoundStatement>(
        bind_query(context_, node, {.is_nested = true, .expected_types = types}));
    const std::vector<ResultColumn>& columns = insert.source->columns;
    check_value_count(columns.size());
    ExpressionBinder binder = make_binder(scope_, "INSERT");
    std::vector<std::optional<Expression>> values(columns.size());
    for (std::size_t index = 0; index < columns.size(); ++index) {
      values[index] = cast_inserted_value(binder, make_column(index, columns[index].type), index);
    }
    insert.templates.push_back(make_row_template(*table_, targets_, std::move(values)));
  }

  void bind_conflict_clause(const PgQuery__OnConflictClause& clause) {
    if (clause.infer != nullptr) definition_.conflict_index_position = find_arbiter(*clause.infer);
    definition_.conflict_action = ConflictAction::do_nothing;
    if (clause.action == PG_QUERY__ON_CONFLICT_ACTION__ONCONFLICT_NOTHING) return;
    if (clause.infer == nullptr) {
      throw_error(error_code::syntax_error,
                  "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    definition_.conflict_action = ConflictAction::do_update;
    Scope scope = scope_;
    ScopeRange excluded{"excluded", scope_.columns};
    for (ScopeColumn& column : excluded.columns) column.index += table_->columns.size();
    scope.append(make_scope(std::move(excluded)));
    bind_assignments(scope, {clause.target_list, clause.n_target_list});
    if (clause.where_clause != nullptr) {
      definition_.filter = make_binder(scope, "WHERE").bind_condition(*clause.where_clause);
    }
  }

  // Returns the position of the unique index that `clause` names.
  std::uint32_t find_arbiter(const PgQuery__InferClause& clause) const {
    refuse_if(clause.where_clause != nullptr, "an index predicate in ON CONFLICT");
    std::vector<std::uint32_t> columns;
    for (const Node* node : NodeList(clause.index_elems, clause.n_index_elems)) {
      const PgQuery__IndexElem& element = *node->index_elem;
      refuse_if(element.expr != nullptr || element.n_collation != 0 || element.n_opclass != 0,
                "an expression, collation or operator class in ON CONFLICT");
      columns.push_back(resolve_column(*table_, element.name));
    }
    for (std::uint32_t position = 0; position < table_->indexes.size(); ++position) {
      const Index& index = table_->indexes[position];
      if (index.is_unique && index.state == IndexState::ready &&
          (index.name == clause.conname || std::ranges::is_permutation(index.columns, columns))) {
        return position;
      }
    }
    if (is_set(clause.conname)) {
      throw_error(error_code::undefined_object, "constraint \"{}\" for table \"{}\" does not exist",
                  clause.conname, table_->name);
    }
    throw_error(
        error_code::invalid_column_reference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }

  BindContext& context_;
  std::shared_ptr<const Table> table_;
  Scope scope_;
  BoundStatement statement_;
  ProgramDefinition definition_;
  // For INSERT.
  std::vector<std::uint32_t> targets_;
  bool has_column_list_ = false;
  bool overrides_identity_ = false;
};

}  // namespace

BoundStatement bind_insert(BindContext& context, const PgQuery__InsertStmt& node) {
  return WriteBinder(context, *node.relation, node.with_clause, ProgramKind::insert)
      .bind_insert(node);
}

BoundStatement bind_update(BindContext& context, const PgQuery__UpdateStmt& node) {
  refuse_if(node.n_from_clause != 0, "UPDATE ... FROM");
  return WriteBinder(context, *node.relation, node.with_clause, ProgramKind::update)
      .bind_modification(node.where_clause, {node.target_list, node.n_target_list},
                         {node.returning_list, node.n_returning_list});
}

BoundStatement bind_delete(BindContext& context, const PgQuery__DeleteStmt& node) {
  refuse_if(node.n_using_clause != 0, "DELETE ... USING");
  return WriteBinder(context, *node.relation, node.with_clause, ProgramKind::erase)
      .bind_modification(node.where_clause, {}, {node.returning_list, node.n_returning_list});
}

std::uint32_t resolve_column(const Table& table, std::string_view name) {
  if (const std::optional<std::uint32_t> position = table.find_column(name)) return *position;
  throw_error(error_code::undefined_column, "column \"{}\" of relation \"{}\" does not exist", name,
              table.name);
}

std::vector<std::uint32_t> resolve_columns(const Table& table,
                                           std::span<const std::string_view> names) {
  std::vector<std::uint32_t> positions;
  for (const std::string_view name : names) {
    positions.push_back(resolve_column(table, name));
    if (std::ranges::count(positions, positions.back()) > 1) {
      throw_error(error_code::duplicate_column, "column \"{}\" specified more than once", name);
    }
  }
  for (std::uint32_t position = 0; names.empty() && position < table.columns.size(); ++position) {
    if (!table.columns[position].is_hidden) positions.push_back(position);
  }
  return positions;
}

RowTemplate make_row_template(const Table& table, std::span<const std::uint32_t> targets,
                              std::vector<std::optional<Expression>> values) {
  std::vector<std::optional<Expression>*> sources(table.columns.size());
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index]) sources[targets[index]] = &values[index];
  }
  RowTemplate row;
  row.columns.reserve(table.columns.size());
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    const Column& column = table.columns[position];
    const bool is_given = sources[position] != nullptr;
    row.columns.push_back(is_given ? std::move(**sources[position]) : get_default(column));
    if (!is_given && column.identity != Identity::none) row.identity_columns.push_back(position);
  }
  return row;
}

}  // namespace interlock::sql

#include "sql/bind/from_binder.h"

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/select_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_from_item_count = 32;

void apply_alias(const PgQuery__Alias* alias, ScopeRange& range) {
  if (alias == nullptr) return;
  range.name = alias->aliasname;
  if (alias->n_colnames > range.columns.size()) {
    throw_error(error_code::invalid_column_reference,
                "table \"{}\" has {} columns available but {} columns specified", range.name,
                range.columns.size(), alias->n_colnames);
  }
  for (std::size_t index = 0; index < alias->n_colnames; ++index) {
    use_column(range.columns[index]);
    range.columns[index].name = get_string(*alias->colnames[index]);
  }
}

ScopeColumn get_using_column(const Scope& scope, std::string_view name, std::string_view side) {
  if (const ScopeColumn* column = scope.find_column("", name)) return *column;
  throw_error(error_code::undefined_column,
              "column \"{}\" specified in USING clause does not exist in {} table", name, side);
}

class FromBinder {
 public:
  FromBinder(BindContext& context, std::vector<Subquery>& subqueries, bool allows_writes)
      : context_(context), subqueries_(subqueries), allows_writes_(allows_writes) {}

  FromClause bind_item(const Node& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return bind_relation(*node.range_var);
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION: {
        // The arguments of a function see the items before it, even without the word LATERAL.
        const Scope preceding_scope = preceding_scope_;
        FromClause function;
        const auto references = context_.bind_inside(
            preceding_scope, [&] { function = bind_function(*node.range_function); });
        refuse_if(!references.empty(), "a LATERAL function call");
        return function;
      }
      case PG_QUERY__NODE__NODE_RANGE_SUBSELECT: {
        const PgQuery__RangeSubselect& range = *node.range_subselect;
        refuse_if(range.lateral != 0, "LATERAL");
        return add_statement(
            bind_query(context_, *range.subquery->select_stmt, {.is_nested = true}), "",
            range.alias);
      }
      case PG_QUERY__NODE__NODE_JOIN_EXPR:
        return bind_join(*node.join_expr);
      default:
        throw_unsupported(describe_node(node));
    }
  }

  static FromClause make_cross_join(FromClause left, FromClause right) {
    FromItem item{left.item->first_column, left.item->column_count + right.item->column_count,
                  BoundJoin{}};
    std::get<BoundJoin>(item.source).inputs.push_back(std::move(*left.item));
    std::get<BoundJoin>(item.source).inputs.push_back(std::move(*right.item));
    left.scope.append(std::move(right.scope));
    return {std::move(item), std::move(left.scope)};
  }

 private:
  FromClause add_item(decltype(FromItem::source) source, std::uint32_t column_count,
                      ScopeRange range, const PgQuery__Alias* alias) {
    context_.budget.count_statement();
    if (++item_count_ > max_from_item_count) {
      throw_error(error_code::statement_too_complex, "FROM has more than {} items",
                  max_from_item_count);
    }
    apply_alias(alias, range);
    preceding_scope_.append(make_scope(range));
    const std::uint32_t first_column = std::exchange(next_column_, next_column_ + column_count);
    return {FromItem{first_column, column_count, std::move(source)}, make_scope(std::move(range))};
  }

  FromClause add_columns(decltype(FromItem::source) source, std::span<const ResultColumn> columns,
                         std::string_view name, const PgQuery__Alias* alias) {
    ScopeRange range{.name = std::string(name)};
    for (std::uint32_t index = 0; index < columns.size(); ++index) {
      range.columns.push_back({columns[index].name, next_column_ + index, columns[index].type});
    }
    return add_item(std::move(source), columns.size(), std::move(range), alias);
  }

  FromClause add_statement(BoundStatement statement, std::string_view name,
                           const PgQuery__Alias* alias) {
    const BoundStatementPointer pointer = std::make_shared<BoundStatement>(std::move(statement));
    return add_columns(pointer, pointer->columns, name, alias);
  }

  FromClause bind_relation(const PgQuery__RangeVar& relation) {
    if (const VirtualTable* table = context_.find_virtual_table(relation)) {
      return add_columns(table, table->columns, relation.relname, relation.alias);
    }
    const std::shared_ptr<const Table> table = context_.get_table(relation);
    const char* name = relation.alias != nullptr ? relation.alias->aliasname : relation.relname;
    return add_item(BoundTable{table, name}, table->columns.size(),
                    context_.make_range(relation, *table, next_column_), relation.alias);
  }

  FromClause bind_function(const PgQuery__RangeFunction& range) {
    refuse_if(range.ordinality != 0, "WITH ORDINALITY");
    refuse_if(range.is_rowsfrom != 0 || range.n_coldeflist != 0,
              "ROWS FROM or a column definition list");
    const Node& node = *get_items(*range.functions[0]).front();
    refuse_if(node.node_case != PG_QUERY__NODE__NODE_FUNC_CALL, "this expression in FROM");
    const PgQuery__FuncCall& call = *node.func_call;
    check_plain_call(call);
    const std::string name(get_object_name({call.funcname, call.n_funcname}));
    // The alias of a scalar function also names its column.
    const std::string column_name = range.alias != nullptr ? range.alias->aliasname : name;

    if (name == "generate_series") {
      const Scope empty_scope;
      BoundSeries series =
          ExpressionBinder(context_, empty_scope, {"FROM", &subqueries_}).bind_series(call);
      const ResultColumn column{column_name, series.first.type};
      return add_columns(std::move(series), {&column, 1}, name, range.alias);
    }
    if (is_builtin_function(name)) throw_unsupported(fmt::format("{}() in FROM", name));
    const bool was_write = std::exchange(context_.is_write, false);
    BoundStatement statement = bind_function_call(context_, call);
    refuse_if(context_.is_write && !allows_writes_,
              "calling a function that writes in a join or subquery, or with WHERE or LIMIT,");
    context_.is_write |= was_write;
    if (statement.columns.front().name == name) statement.columns.front().name = column_name;
    return add_statement(std::move(statement), name, range.alias);
  }

  FromClause bind_join(const PgQuery__JoinExpr& node) {
    refuse_if(node.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT, "RIGHT JOIN");
    refuse_if(node.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL, "FULL JOIN");
    refuse_if(node.is_natural != 0, "NATURAL JOIN");
    refuse_if(node.alias != nullptr || node.join_using_alias != nullptr, "an alias for a join");
    allows_writes_ = false;
    FromClause left = bind_item(*node.larg);
    FromClause right = bind_item(*node.rarg);

    std::vector<Expression> conditions;
    std::vector<ScopeColumn> merged_columns;
    for (const std::string_view name : get_strings({node.using_clause, node.n_using_clause})) {
      const ScopeColumn left_column = get_using_column(left.scope, name, "left");
      const ScopeColumn right_column = get_using_column(right.scope, name, "right");
      conditions.push_back(make_call("=", use_column(left_column), use_column(right_column)));
      const bool has_left_type =
          find_common_type(std::array{left_column.type, right_column.type}, "JOIN/USING").id ==
          left_column.type.id;
      refuse_if(!has_left_type && node.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT,
                "LEFT JOIN with a USING column of a narrower type on the left");
      merged_columns.push_back(has_left_type ? left_column : right_column);
      const auto has_name = [&](const ScopeColumn& column) { return column.name == name; };
      std::erase_if(left.scope.columns, has_name);
      std::erase_if(right.scope.columns, has_name);
    }
    left.scope.columns.insert(left.scope.columns.begin(), merged_columns.begin(),
                              merged_columns.end());

    FromClause result = make_cross_join(std::move(left), std::move(right));
    if (node.quals != nullptr) {
      ExpressionBinder binder(context_, result.scope, {"JOIN/ON", &subqueries_});
      append_conjuncts(binder.bind_condition(*node.quals), conditions);
    }
    auto& join = std::get<BoundJoin>(result.item->source);
    join.is_left_join = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT;
    join.conditions = std::move(conditions);
    return result;
  }

  BindContext& context_;
  std::vector<Subquery>& subqueries_;
  bool allows_writes_;
  Scope preceding_scope_;
  std::uint32_t next_column_ = 0;
  std::size_t item_count_ = 0;
};

}  // namespace

FromClause bind_from(BindContext& context, NodeList items, std::vector<Subquery>& subqueries,
                     bool allows_writes) {
  if (items.empty()) return {};
  FromBinder binder(context, subqueries, allows_writes && items.size() == 1);
  FromClause from = binder.bind_item(*items.front());
  for (const Node* item : items.subspan(1)) {
    from = FromBinder::make_cross_join(std::move(from), binder.bind_item(*item));
  }
  return from;
}

void apply_locking_clause(BindContext& context, const PgQuery__LockingClause& clause,
                          FromClause& from) {
  refuse_if(clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip, "SKIP LOCKED");
  refuse_if(clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError, "NOWAIT");
  std::vector<std::string_view> names;
  for (const Node* relation : NodeList(clause.locked_rels, clause.n_locked_rels)) {
    names.emplace_back(relation->range_var->relname);
    if (from.scope.find_range(names.back()) == nullptr) {
      throw_error(error_code::undefined_table,
                  "relation \"{}\" in FOR UPDATE clause not found in FROM clause", names.back());
    }
  }
  // Every read holds a shared lock until the transaction ends, which is all that FOR SHARE asks.
  if (!from.item || clause.strength < PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE) return;
  context.is_write = true;
  std::size_t locked_name_count = 0;
  visit_leaves(*from.item, [&](FromItem& item) {
    refuse_if(names.empty() && std::holds_alternative<BoundStatementPointer>(item.source),
              "FOR UPDATE with a subquery or function in FROM");
    auto* table = std::get_if<BoundTable>(&item.source);
    if (table == nullptr) return;
    const std::size_t match_count = std::ranges::count(names, table->alias);
    locked_name_count += match_count;
    table->is_for_update |= names.empty() || match_count != 0;
  });
  refuse_if(locked_name_count != names.size(), "FOR UPDATE OF a subquery, function or view");
}

void visit_leaves(FromItem& item, absl::FunctionRef<void(FromItem&)> visitor) {
  if (auto* join = std::get_if<BoundJoin>(&item.source)) {
    for (FromItem& input : join->inputs) visit_leaves(input, visitor);
  } else {
    visitor(item);
  }
}

}  // namespace interlock::sql

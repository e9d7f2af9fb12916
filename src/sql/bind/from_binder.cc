#include "sql/bind/from_binder.h"

#include <algorithm>
#include <array>
#include <functional>

#include "sql/bind/expression_binder.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/text_references.h"
#include "sql/bind/view_binder.h"
#include "sql/catalog/objects.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/tree_summary.h"
#include "sql/logical/window_frame.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

using logical::JoinKind;

// Makes a built-in `function` with a volatile argument a WITH query. As in PostgreSQL, it then runs
// once even in a correlated subquery (sql/rewrite/invariant_sources.h).
void store_volatile_rows(const BindContext& context, BoundQuery& function) {
  if (find_pipeline_source(function.node, false).get_if<logical::Call>() != nullptr ||
      !has_volatile_expression(function.node) || !find_free_columns(function.node).empty()) {
    return;
  }
  logical::With with{context.get_plan().allocate_columns()};
  logical::TableReference reference{with.table_index};
  for (Expression& output : function.outputs) {
    with.columns.push_back(output.index);
    with.types.push_back(output.type);
    output = context.allocate_column(output.type);
    reference.columns.push_back(output.index);
  }
  function.node = make_logical_node(std::move(with), std::move(function.node));
  function.node.inputs.push_back(make_logical_node(std::move(reference)));
}

void apply_alias(const PgQuery__Alias* alias, ScopeRange& range) {
  if (alias == nullptr) return;
  range.name = alias->aliasname;
  if (alias->n_colnames > range.columns.size()) {
    throw_error(error_code::invalid_column_reference,
                "table \"{}\" has {} columns available but {} columns specified", range.name,
                range.columns.size(), alias->n_colnames);
  }
  for (std::size_t index = 0; index < alias->n_colnames; ++index) {
    name_column(range.columns[index]);
    range.columns[index].name = get_string(*alias->colnames[index]);
  }
}

// Removes the column from the unqualified names of `scope`, and returns its value.
Expression take_using_column(Scope& scope, std::string_view name, std::string_view side) {
  const ScopeColumn* column = scope.find_column("", name);
  if (column == nullptr) {
    throw_error(error_code::undefined_column,
                "column \"{}\" specified in USING clause does not exist in {} table", name, side);
  }
  Expression value = use_column(*column);
  scope.columns.erase(scope.columns.begin() + (column - scope.columns.data()));
  return value;
}

std::vector<std::string> list_using_names(const PgQuery__JoinExpr& node, const Scope& left,
                                          const Scope& right) {
  std::vector<std::string> names;
  for (const std::string_view name : get_strings({node.using_clause, node.n_using_clause})) {
    if (std::ranges::count(names, name) != 0) {
      throw_error(error_code::duplicate_column,
                  "column name \"{}\" appears more than once in USING clause", name);
    }
    names.emplace_back(name);
  }
  for (std::size_t index = 0; node.is_natural != 0 && index < left.columns.size(); ++index) {
    const std::string& name = left.columns[index].name;
    if (right.find_column("", name) != nullptr) names.push_back(name);
  }
  return names;
}

Expression merge_using_columns(PgQuery__JoinType join_type, Expression left, Expression right) {
  if (join_type == PG_QUERY__JOIN_TYPE__JOIN_FULL) {
    return make_coalesce(make_list(std::move(left), std::move(right)));
  }
  const Type type = find_common_type(std::array{left.type, right.type}, "JOIN/USING");
  const bool uses_right =
      join_type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ||
      (join_type == PG_QUERY__JOIN_TYPE__JOIN_INNER && left.type != type && right.type == type);
  return make_cast(std::move(uses_right ? right : left), type, CastContext::implicit);
}

LogicalNode join_nodes(PgQuery__JoinType join_type, LogicalNode left, LogicalNode right,
                       Conditions conditions) {
  JoinKind kind = join_type == PG_QUERY__JOIN_TYPE__JOIN_INNER ? JoinKind::inner : JoinKind::left;
  if (join_type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT || join_type == PG_QUERY__JOIN_TYPE__JOIN_FULL) {
    const ColumnSet free_columns = find_free_columns(right);
    if (std::ranges::any_of(get_output_columns(left),
                            [&](ColumnId id) { return free_columns.contains(id); })) {
      throw_error(error_code::invalid_column_reference,
                  "the combining JOIN type must be INNER or LEFT for a LATERAL reference");
    }
    if (join_type == PG_QUERY__JOIN_TYPE__JOIN_RIGHT) std::swap(left, right);
    if (join_type == PG_QUERY__JOIN_TYPE__JOIN_FULL) kind = JoinKind::full;
  }
  return make_join(kind, std::move(left), std::move(right), std::move(conditions));
}

class FromBinder {
 public:
  explicit FromBinder(BindContext& context) : context_(context) {}

  FromClause bind_list(NodeList items) {
    FromClause from = bind_item(*items.front());
    for (const Node* item : items.subspan(1)) {
      FromClause right = bind_item_after(from.scope, *item);
      from.node = make_join(JoinKind::inner, std::move(from.node), std::move(right.node));
      from.scope.append(std::move(right.scope));
    }
    return from;
  }

 private:
  FromClause bind_item(const Node& node) {
    if (node.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) return bind_join(*node.join_expr);
    context_.budget.count_statement();
    const ColumnId first_column = context_.get_plan().frame_size;
    FromClause item = bind_leaf(node);
    item.scope.ranges.front().first_column = first_column;
    item.scope.ranges.front().end_column = context_.get_plan().frame_size;
    return item;
  }

  FromClause bind_item_after(const Scope& preceding_scope, const Node& node) {
    preceding_scopes_.push_back(&preceding_scope);
    FromClause item = bind_item(node);
    preceding_scopes_.pop_back();
    return item;
  }

  Scope make_lateral_scope() const {
    Scope scope;
    for (const Scope* preceding : preceding_scopes_) scope.append(*preceding);
    return scope;
  }

  FromClause bind_leaf(const Node& node) {
    switch (node.node_case) {
      case PG_QUERY__NODE__NODE_RANGE_VAR:
        return bind_relation(*node.range_var);
      case PG_QUERY__NODE__NODE_RANGE_FUNCTION:
        return bind_functions(*node.range_function);
      case PG_QUERY__NODE__NODE_RANGE_SUBSELECT: {
        const PgQuery__RangeSubselect& range = *node.range_subselect;
        const Scope scope = range.lateral != 0 ? make_lateral_scope() : Scope();
        return add_query(
            ExpressionBinder(context_, scope, {"FROM"}).bind_nested_query(*range.subquery), "",
            range.alias);
      }
      default:
        throw_unsupported(describe_node(node));
    }
  }

  std::vector<ScopeColumn> compute_columns(BoundQuery& query) {
    compute_outputs(context_, query);
    // Two outputs of one column are two columns here: a grouping set may have only one of them.
    ColumnSet ids;
    std::vector<ComputedColumn> copies;
    for (Expression& output : query.outputs) {
      if (ids.insert(output.index).second) continue;
      const Expression copy = context_.allocate_column(output.type);
      copies.push_back({copy.index, std::exchange(output, copy)});
    }
    query.node = make_project(std::move(query.node), std::move(copies));
    std::vector<ScopeColumn> columns;
    columns.reserve(query.outputs.size());
    for (std::size_t index = 0; index < query.outputs.size(); ++index) {
      columns.push_back({query.names[index], query.outputs[index]});
    }
    return columns;
  }

  static FromClause add_range(LogicalNode node, ScopeRange range, const PgQuery__Alias* alias) {
    apply_alias(alias, range);
    return {std::move(node), make_scope(std::move(range))};
  }

  FromClause add_query(BoundQuery query, std::string name, const PgQuery__Alias* alias) {
    ScopeRange range{std::move(name), compute_columns(query)};
    return add_range(std::move(query.node), std::move(range), alias);
  }

  FromClause bind_relation(const PgQuery__RangeVar& relation) {
    if (std::optional<BoundQuery> query = bind_common_table(context_, relation)) {
      if (context_.text_references != nullptr)
        context_.text_references->common_tables.insert(relation.location);
      return add_query(std::move(*query), relation.relname, relation.alias);
    }
    if (const VirtualTable* table = context_.find_virtual_table(relation)) {
      if (!table->query.empty()) {
        BoundQuery query = bind_system_query(context_, table->name, table->query);
        // PostgreSQL's information_schema has domains over varchar.
        for (Expression& output : query.outputs) {
          if (output.type.id == TypeId::text &&
              std::string_view(relation.schemaname) == "information_schema") {
            output.type = TypeId::opaque_text;
          }
        }
        return add_query(std::move(query), relation.relname, relation.alias);
      }
      ScopeRange range{relation.relname};
      range.system_table_oid = table->oid;
      logical::ExternalScan scan{
          context_.system_objects.bind_scope(*table, context_.use_routine_scope())};
      scan.is_in_volatile_routine = context_.is_in_volatile_routine;
      for (const ResultColumn& column : table->columns) {
        range.columns.push_back({column.name, context_.allocate_column(column.type)});
        scan.columns.push_back(range.columns.back().value.index);
      }
      return add_range(make_logical_node(std::move(scan)), std::move(range), relation.alias);
    }
    if (const auto sequence =
            context_.catalog.get_sequences().find_by_name(context_.resolve_relation(relation))) {
      const std::string text = fmt::format(
          "SELECT state[1] AS last_value, 0::bigint AS log_cnt, state[2] = 1 AS is_called FROM "
          "interlock_sequence_state({}) state",
          quote_literal(context_.catalog.format_qualified_name(sequence->name)));
      context_.shared->privileges.add_privilege({identify_object(*sequence),
                                                 privilege::select,
                                                 {},
                                                 context_.relation_role,
                                                 context_.stored_bindings == nullptr});
      return add_query(bind_system_query(context_, sequence->name, text), relation.relname,
                       relation.alias);
    }
    if (const auto view = context_.find_view(relation)) {
      const ColumnId first_column = context_.get_plan().frame_size;
      BoundQuery query = bind_view(context_, *view);
      ScopeRange range = context_.make_range(relation, compute_columns(query));
      const std::uint32_t oid = get_object_oid(
          context_.catalog, {ObjectClass::view, context_.catalog.split_name(view->name)});
      for (std::uint32_t number = 1; number <= query.outputs.size(); ++number) {
        ColumnOrigin& origin = context_.shared->view_columns[query.outputs[number - 1].index];
        origin.relation_oid = oid;
        origin.column_number = number;
      }
      context_.require_relation(identify_object(*view), privilege::select, range, first_column);
      return add_range(std::move(query.node), std::move(range), relation.alias);
    }
    const logical::Scan scan{context_.allocate_columns(context_.get_table(relation))};
    ScopeRange range = context_.make_range(relation, scan);
    context_.require_relation(identify_object(*scan.table), privilege::select, range,
                              scan.first_column);
    return add_range(make_logical_node(scan), std::move(range), relation.alias);
  }

  FromClause bind_functions(const PgQuery__RangeFunction& range) {
    // The arguments of a function see the items before it, even without the word LATERAL.
    const Scope scope = make_lateral_scope();
    ExpressionBinder binder(context_, scope, {"functions in FROM", true});
    BoundQuery result;
    std::vector<std::function<void()>> use_recorders;
    std::vector<ScopeColumn> current_columns;  // With those that the text cannot see.
    bool has_relation_row = false;
    std::vector<LogicalNode> nodes;
    const NodeList items(range.functions, range.n_functions);
    for (const Node* item : items) {
      refuse_if(range.n_coldeflist != 0 ||
                    get_items(*item).back()->node_case == PG_QUERY__NODE__NODE_LIST,
                "a column definition list");
      if (items.size() > 1) context_.budget.count_statement();
      BoundQuery function = binder.bind_table_function(*get_items(*item).front());
      has_relation_row |= !function.row_relation.empty();
      if (TextReferences* references = context_.text_references)
        references->function_columns[get_location(*get_items(*item).front())] = function.names;
      if (auto* call = function.node.get_if<logical::Call>()) call->is_in_from = true;
      compute_outputs(context_, function);
      store_volatile_rows(context_, function);
      for (std::size_t index = 0; index < function.outputs.size(); ++index)
        current_columns.push_back({function.names[index], function.outputs[index]});
      for (ScopeColumn& column : context_.list_result_columns(function)) {
        result.outputs.push_back(std::move(column.value));
        result.names.push_back(std::move(column.name));
        use_recorders.push_back(std::move(column.record_use));
      }
      nodes.push_back(std::move(function.node));
    }
    std::string name = get_column_name(*get_items(*items.front()).front());
    // The alias of a scalar function also names its column.
    if (range.alias != nullptr && !has_relation_row && result.names == std::vector{name}) {
      result.names.front() = range.alias->aliasname;
    }
    if (range.ordinality != 0) result.names.emplace_back("ordinality");
    result.node = zip_rows(context_, std::move(nodes),
                           range.ordinality != 0 ? &result.outputs.emplace_back() : nullptr);
    ScopeRange outputs{.name = std::move(name), .columns = compute_columns(result)};
    if (range.ordinality != 0) current_columns.push_back(outputs.columns.back());
    outputs.is_scalar = current_columns.size() == 1 && !has_relation_row;
    if (has_relation_row) outputs.current_columns = std::move(current_columns);
    for (std::size_t index = 0; index < use_recorders.size(); ++index)
      outputs.columns[index].record_use = std::move(use_recorders[index]);
    return add_range(std::move(result.node), std::move(outputs), range.alias);
  }

  // `side` is an input that an outer join can replace with NULLs.
  void add_row_markers(FromClause& side) {
    Expression marker = make_constant(Value(true), TypeId::boolean);
    for (ScopeRange& range : side.scope.ranges) {
      if (range.row_marker) continue;
      if (range.table != nullptr) {
        const std::uint32_t position = range.table->get_primary_key().columns.front();
        range.row_marker =
            make_column(range.first_column + position, range.table->columns[position].type);
      } else {
        context_.project_values(side.node, {&marker, 1});
        range.row_marker = marker;
      }
    }
  }

  FromClause bind_join(const PgQuery__JoinExpr& node) {
    const ColumnId first_column = context_.get_plan().frame_size;
    FromClause left = bind_item(*node.larg);
    FromClause right = bind_item_after(left.scope, *node.rarg);
    const bool is_full = node.jointype == PG_QUERY__JOIN_TYPE__JOIN_FULL;
    if (is_full || node.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT) add_row_markers(right);
    if (is_full || node.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT) add_row_markers(left);

    Conditions conditions;
    Scope scope;
    for (std::string& name : list_using_names(node, left.scope, right.scope)) {
      Expression left_value = take_using_column(left.scope, name, "left");
      Expression right_value = take_using_column(right.scope, name, "right");
      Expression merged = merge_using_columns(node.jointype, left_value, right_value);
      context_.budget.count_copy(merged);
      conditions.push_back(make_call("=", std::move(left_value), std::move(right_value)));
      scope.columns.push_back({std::move(name), std::move(merged)});
    }
    if (node.join_using_alias != nullptr) {
      scope.ranges.push_back({node.join_using_alias->aliasname, scope.columns});
    }
    scope.append(std::move(left.scope));
    scope.append(std::move(right.scope));
    if (node.quals != nullptr) {
      ExpressionBinder binder(context_, scope, {"JOIN/ON", true});
      append_conjuncts(binder.bind_condition(*node.quals), conditions);
    }
    LogicalNode join = join_nodes(node.jointype, std::move(left.node), std::move(right.node),
                                  std::move(conditions));
    if (node.alias == nullptr) return {std::move(join), std::move(scope)};
    return add_range(std::move(join),
                     {.columns = std::move(scope.columns),
                      .first_column = first_column,
                      .end_column = context_.get_plan().frame_size},
                     node.alias);
  }

  BindContext& context_;
  std::vector<const Scope*> preceding_scopes_;  // What a LATERAL item can see.
};

// A routine and a WITH query do not inherit the locking clause of the query that uses them.
void lock_scans(BindContext& context, LogicalNode& node, const ScopeRange& range, bool is_exclusive,
                LockWait lock_wait) {
  if (auto* scan = node.get_if<logical::Scan>()) {
    if (scan->first_column < range.first_column || scan->first_column >= range.end_column) return;
    context.shared->privileges.add_row_lock(scan->first_column);
    (is_exclusive ? scan->is_for_update : scan->is_for_share) = true;
    scan->lock_wait = std::max(scan->lock_wait, lock_wait);
  } else if (node.get_if<logical::With>() != nullptr) {
    lock_scans(context, node.inputs[1], range, is_exclusive, lock_wait);
  } else if (node.get_if<logical::Call>() == nullptr) {
    for (LogicalNode& input : node.inputs)
      lock_scans(context, input, range, is_exclusive, lock_wait);
  }
}

}  // namespace

FromClause bind_from(BindContext& context, NodeList items) {
  return items.empty() ? FromClause{make_single_row()} : FromBinder(context).bind_list(items);
}

void apply_locking_clause(BindContext& context, const PgQuery__LockingClause& clause,
                          const Scope& scope, LogicalNode& node) {
  LockWait lock_wait = LockWait::wait;
  if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitSkip) lock_wait = LockWait::skip;
  if (clause.wait_policy == PG_QUERY__LOCK_WAIT_POLICY__LockWaitError) lock_wait = LockWait::fail;
  std::vector<const ScopeRange*> ranges;
  for (const Node* relation : NodeList(clause.locked_rels, clause.n_locked_rels)) {
    const std::string_view name = relation->range_var->relname;
    if (ranges.emplace_back(scope.find_range(name)) != nullptr) continue;
    throw_error(error_code::undefined_table,
                "relation \"{}\" in FOR UPDATE clause not found in FROM clause", name);
  }
  if (ranges.empty()) {
    for (const ScopeRange& range : scope.ranges) ranges.push_back(&range);
  }
  // Only a transaction that has written is certain to keep its locks.
  context.shared->is_write |= !ranges.empty();
  const bool is_exclusive = clause.strength >= PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORNOKEYUPDATE;
  for (const ScopeRange* range : ranges) lock_scans(context, node, *range, is_exclusive, lock_wait);
}

LogicalNode zip_rows(BindContext& context, std::vector<LogicalNode> inputs,
                     Expression* ordinality) {
  if (inputs.size() == 1 && ordinality == nullptr) return std::move(inputs.front());
  std::optional<LogicalNode> result;
  Expression result_number;
  for (LogicalNode& input : inputs) {
    Expression number = context.allocate_column(TypeId::bigint);
    logical::Window window{.functions = {{.result = number.index,
                                          .kind = logical::WindowFunctionKind::row_number,
                                          .frame_options = frame_option::defaults}}};
    input = make_logical_node(std::move(window), std::move(input));
    if (result) {
      input = make_join(JoinKind::full, std::move(*result), std::move(input),
                        {make_call("=", result_number, number)});
      number = make_coalesce({result_number, number});
      context.project_values(input, {&number, 1});
      input = make_logical_node(logical::Sort{{{number.index}}}, std::move(input));
    }
    result = std::move(input);
    result_number = std::move(number);
  }
  if (ordinality != nullptr) *ordinality = std::move(result_number);
  return std::move(*result);
}

}  // namespace interlock::sql

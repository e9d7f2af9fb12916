#include "sql/bind/select_binder.h"

#include <algorithm>

#include "sql/bind/column_origins.h"
#include "sql/bind/from_binder.h"
#include "sql/bind/grouping.h"
#include "sql/bind/subquery_errors.h"
#include "sql/bind/window.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

// Returns the name if `node` is one unqualified identifier, otherwise an empty view.
std::string_view get_bare_name(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1 ||
      node.column_ref->fields[0]->node_case != PG_QUERY__NODE__NODE_STRING) {
    return {};
  }
  return get_string(*node.column_ref->fields[0]);
}

// Until the end, query_.outputs has the result columns and then the expressions that only ORDER BY
// and DISTINCT ON need.
class SelectBinder {
 public:
  SelectBinder(BindContext& context, const PgQuery__SelectStmt& node)
      : context_(context), node_(node) {
    check_target_count(std::max(
        {node.n_sort_clause, node.n_group_clause, node.n_distinct_clause, node.n_window_clause}));
  }

  BoundQuery bind_select() {
    FromClause from = bind_from(context_, {node_.from_clause, node_.n_from_clause});
    scope_ = std::move(from.scope);
    query_.node = std::move(from.node);
    ExpressionBinder binder = make_output_binder("SELECT");
    bind_targets(binder, {node_.target_list, node_.n_target_list}, query_);
    Conditions conditions = bind_conditions(node_.where_clause, {"WHERE", true});
    having_ = bind_conditions(node_.having_clause, {"HAVING", true, &aggregation_});
    bind_order();
    aggregation_.sets =
        expand_grouping_sets({node_.group_clause, node_.n_group_clause}, node_.group_distinct != 0,
                             [&](const Node& key) { return bind_group_key(key); });
    bind_distinct();
    bind_locking();

    query_.node = make_filter(std::move(query_.node), std::move(conditions));
    if (is_aggregate()) add_grouping();
    query_.node = compute_windows(context_, std::move(query_.node), std::move(window_calls_));
    if (!expands_sets_last()) expand_sets();
    BoundQuery query = finish_query();
    restore_casts(context_, query);
    return query;
  }

  BoundQuery bind_result_clauses(BoundQuery query) {
    query_ = std::move(query);
    ScopeRange range{.name = "*VALUES*"};
    for (std::size_t index = 0; index < query_.outputs.size(); ++index) {
      range.columns.push_back({query_.names[index], query_.outputs[index]});
    }
    scope_ = make_scope(std::move(range));
    bind_order();
    refuse_if(is_aggregate() || !window_calls_.empty() || !set_returning_calls_.empty() ||
                  (node_.n_values_lists == 0 && query_.outputs.size() > query_.names.size()),
              "this expression in the ORDER BY of VALUES, UNION, INTERSECT or EXCEPT");
    return finish_query();
  }

 private:
  ExpressionBinder make_output_binder(std::string_view name) {
    return {context_,
            scope_,
            {name, true, &aggregation_, &window_calls_,
             NodeList(node_.window_clause, node_.n_window_clause), &set_returning_calls_}};
  }

  Conditions bind_conditions(const Node* node, Clause clause) {
    Conditions conditions;
    if (node == nullptr) return conditions;
    append_conjuncts(ExpressionBinder(context_, scope_, clause).bind_condition(*node), conditions);
    return conditions;
  }

  bool is_aggregate() const {
    return !aggregation_.aggregates.empty() || !aggregation_.grouping_calls.empty() ||
           !aggregation_.sets.empty() || node_.having_clause != nullptr;
  }

  // Resolves a position or the name of a result column.
  std::optional<std::uint32_t> find_output(const Node& node, std::string_view clause_name) const {
    if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
      if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
        throw_error(error_code::syntax_error, "non-integer constant in {}", clause_name);
      }
      const int position = node.a_const->ival->ival;
      if (position >= 1 && position <= std::ssize(query_.names)) return position - 1;
      throw_error(error_code::invalid_column_reference, "{} position {} is not in select list",
                  clause_name, position);
    }
    const std::string_view name = get_bare_name(node);
    std::optional<std::uint32_t> match;
    for (std::uint32_t index = 0; index < query_.names.size(); ++index) {
      if (query_.names[index] != name) continue;
      if (match && !context_.are_equivalent(query_.outputs[*match], query_.outputs[index])) {
        throw_error(error_code::ambiguous_column, "{} \"{}\" is ambiguous", clause_name, name);
      }
      match = match.value_or(index);
    }
    return match;
  }

  // Returns the index of `value` in `list`, to which it is added if it is missing.
  std::size_t add_unique(std::vector<Expression>& list, Expression value) const {
    for (std::size_t index = 0; index < list.size(); ++index) {
      if (context_.are_equivalent(list[index], value)) return index;
    }
    list.push_back(std::move(value));
    return list.size() - 1;
  }

  // Returns the index of the output that an item of ORDER BY or DISTINCT ON stands for.
  std::uint32_t bind_output_key(const Node& node, std::string_view clause_name) {
    ExpressionBinder binder = make_output_binder(clause_name);
    const std::optional<std::uint32_t> index = find_output(node, clause_name);
    if (!index) return add_unique(query_.outputs, binder.bind_value(node));
    query_.outputs[*index] = binder.resolve_unknown(std::move(query_.outputs[*index]));
    return *index;
  }

  void bind_order() {
    for (const Node* item : NodeList(node_.sort_clause, node_.n_sort_clause)) {
      sort_keys_.push_back(
          bind_sort_direction(*item->sort_by, bind_output_key(*item->sort_by->node, "ORDER BY")));
    }
  }

  std::size_t bind_group_key(const Node& node) {
    // Unlike ORDER BY, GROUP BY prefers an input column to a result column.
    const bool is_input_column = scope_.find_column("", get_bare_name(node)) != nullptr;
    const auto output = is_input_column ? std::nullopt : find_output(node, "GROUP BY");
    ExpressionBinder binder(context_, scope_, {"GROUP BY", true});
    if (!output) return add_unique(aggregation_.keys, binder.bind_value(node));

    Expression& key = query_.outputs[*output];
    key = binder.resolve_unknown(std::move(key));
    context_.budget.count_copy(key);
    if (aggregation_.is_used_by(key)) {
      throw_error(error_code::grouping_error, "aggregate functions are not allowed in GROUP BY");
    }
    const ColumnSet columns = find_columns(key);
    for (const WindowCall& call : window_calls_) {
      if (!columns.contains(call.function.result)) continue;
      throw_error(error_code::windowing_error, "window functions are not allowed in GROUP BY");
    }
    refuse_if(uses_set(key), "a set-returning function in GROUP BY");
    // Two equal result columns are two keys, and a grouping set may have only one of them.
    const bool has_sets =
        std::ranges::count(NodeList(node_.group_clause, node_.n_group_clause),
                           PG_QUERY__NODE__NODE_GROUPING_SET, &Node::node_case) != 0;
    const std::size_t index = add_unique(aggregation_.keys, key);
    if (!has_sets || key_outputs_.try_emplace(index, *output).first->second == *output)
      return index;
    // Evaluation ignores `index`, which makes the key differ from all others.
    key = {.kind = ExpressionKind::coalesce,
           .type = key.type,
           .index = *output + 1,
           .arguments = {key}};
    return add_unique(aggregation_.keys, key);
  }

  void bind_distinct() {
    const NodeList items(node_.distinct_clause, node_.n_distinct_clause);
    if (items.empty()) return;
    if (items.front()->node_case == PG_QUERY__NODE__NODE__NOT_SET) {
      is_distinct_ = true;
      if (query_.outputs.size() == query_.names.size()) return;
      throw_error(error_code::invalid_column_reference,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    for (const Node* item : items) unique_outputs_.insert(bind_output_key(*item, "DISTINCT ON"));
    ColumnSet unsorted = unique_outputs_;
    for (const SortKey& key : sort_keys_) {
      if (!unsorted.empty() && !unique_outputs_.contains(key.column)) {
        throw_error(error_code::invalid_column_reference,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
      unsorted.erase(key.column);
    }
    for (const std::uint32_t index : unsorted) sort_keys_.push_back({index});
  }

  void bind_locking() {
    for (const Node* clause : NodeList(node_.locking_clause, node_.n_locking_clause)) {
      refuse_if(is_aggregate() || node_.n_distinct_clause != 0 || !window_calls_.empty(),
                "FOR UPDATE or FOR SHARE with DISTINCT, GROUP BY, an aggregate or a window");
      apply_locking_clause(context_, *clause->locking_clause, scope_, query_.node);
    }
  }

  void add_grouping() {
    std::vector<Expression*> expressions;
    const auto add_expression = [&](Expression& expression) { expressions.push_back(&expression); };
    std::ranges::for_each(query_.outputs, add_expression);
    std::ranges::for_each(having_, add_expression);
    for (WindowCall& call : window_calls_) call.list_expressions(expressions);
    for (LogicalNode& call : set_returning_calls_) {
      visit_tree(call, [&](LogicalNode& node) { visit_expressions(node, add_expression); });
    }
    query_.node =
        group_rows(context_, std::move(query_.node), scope_, std::move(aggregation_), expressions);
    query_.node = make_filter(std::move(query_.node), std::move(having_));
  }

  // As in PostgreSQL, DISTINCT ON with ORDER BY precedes the set-returning calls that it does not
  // use.
  bool expands_sets_last() const {
    return !unique_outputs_.empty() && node_.n_sort_clause != 0 &&
           std::ranges::none_of(sort_keys_, [&](const SortKey& key) {
             return uses_set(query_.outputs[key.column]);
           });
  }

  bool uses_set(const Expression& expression) const {
    return std::ranges::any_of(set_returning_calls_, [&](const LogicalNode& call) {
      return uses_any(expression, get_output_set(call));
    });
  }

  // The set-returning calls of a select list advance together. One that is the argument of another
  // is expanded before it.
  void expand_sets() {
    std::vector<LogicalNode> level;
    ColumnSet level_columns;
    const auto join_level = [&] {
      if (level.empty()) return;
      // Only a routine can show when its rows are computed. Other sets can be joined at a site.
      bool has_routine = false;
      for (const LogicalNode& call : level) {
        visit_tree(call, [&](const LogicalNode& node) {
          has_routine |= node.get_if<logical::Call>() != nullptr;
        });
      }
      LogicalNode rows = has_routine && level.size() > 1
                             ? LogicalNode{logical::Zip{}, std::exchange(level, {})}
                             : zip_rows(context_, std::exchange(level, {}));
      if (!is_single_row(query_.node)) {
        // The gate makes the join lateral, so it keeps the order of the input, and a volatile call
        // runs for each row.
        Expression marker = make_constant(Value(true), TypeId::boolean);
        context_.project_values(query_.node, {&marker, 1});
        rows = make_gate(std::move(rows), {marker});
      }
      query_.node = make_join(logical::JoinKind::inner, std::move(query_.node), std::move(rows));
      level_columns.clear();
    };
    for (LogicalNode& call : set_returning_calls_) {
      if (std::ranges::any_of(find_free_columns(call),
                              [&](ColumnId id) { return level_columns.contains(id); })) {
        refuse_if(set_returning_calls_.size() > 2,
                  "a nested set-returning function beside another one");
        join_level();
      }
      for (const ColumnId id : get_output_columns(call)) level_columns.insert(id);
      level.push_back(std::move(call));
    }
    join_level();
    set_returning_calls_.clear();
  }

  // Adds DISTINCT, ORDER BY and LIMIT. As in PostgreSQL, the outputs that they do not need are
  // computed after the sort, and only for the rows that OFFSET skips or LIMIT keeps.
  BoundQuery finish_query() {
    if (is_distinct_) {
      ExpressionBinder binder = make_output_binder("DISTINCT");
      for (Expression& output : query_.outputs) output = binder.resolve_unknown(std::move(output));
      query_.node = remove_duplicates(context_, std::move(query_.node), query_.outputs);
    }
    for (SortKey& key : sort_keys_) key.column = project_output(key.column);
    if (!sort_keys_.empty()) add_node(logical::Sort{sort_keys_});
    if (!unique_outputs_.empty()) {
      logical::Unique unique;
      for (const std::uint32_t index : unique_outputs_) {
        unique.columns.push_back(query_.outputs[index].index);
      }
      add_node(std::move(unique));
      expand_sets();
    }
    query_.outputs.resize(query_.names.size());
    if (node_.limit_count != nullptr || node_.limit_offset != nullptr) add_limit();
    return std::move(query_);
  }

  void add_limit() {
    const auto bind_count = [&](const Node* node, std::string_view name) {
      return node == nullptr
                 ? std::nullopt
                 : std::optional(
                       ExpressionBinder(context_, scope_, {name, true}).bind_row_count(*node));
    };
    logical::Limit limit{bind_count(node_.limit_count, "LIMIT"),
                         bind_count(node_.limit_offset, "OFFSET")};
    if (node_.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) {
      if (limit.count->kind == ExpressionKind::constant && limit.count->value.is_null()) {
        throw_error(error_code::invalid_row_count_in_limit_clause,
                    "row count cannot be null in FETCH FIRST ... WITH TIES clause");
      }
      for (const SortKey& key : std::span(sort_keys_).first(node_.n_sort_clause)) {
        limit.tie_columns.push_back(key.column);
      }
    }
    for (std::uint32_t index = 0; limit.offset && index < query_.outputs.size(); ++index) {
      const Expression& output = query_.outputs[index];
      // A subquery takes rounds for the skipped rows, so it runs for them only if it may fail.
      if (is_volatile(output) || may_fail_in_plan(context_.get_plan(), output))
        project_output(index);
    }
    add_node(std::move(limit));
  }

  ColumnId project_output(std::uint32_t index) {
    return context_.project_values(query_.node, {&query_.outputs[index], 1}).front();
  }

  template <typename Operation>
  void add_node(Operation operation) {
    query_.node = make_logical_node(std::move(operation), std::move(query_.node));
  }

  BindContext& context_;
  const PgQuery__SelectStmt& node_;
  Scope scope_;
  BoundQuery query_;
  Aggregation aggregation_;
  absl::flat_hash_map<std::size_t, std::uint32_t> key_outputs_;  // By index in Aggregation::keys.
  Conditions having_;
  std::vector<WindowCall> window_calls_;
  std::vector<LogicalNode> set_returning_calls_;
  bool is_distinct_ = false;
  // These hold indexes into query_.outputs.
  ColumnSet unique_outputs_;
  std::vector<SortKey> sort_keys_;
};

}  // namespace

BoundQuery bind_select(BindContext& context, const PgQuery__SelectStmt& node) {
  return SelectBinder(context, node).bind_select();
}

BoundQuery bind_result_clauses(BindContext& context, const PgQuery__SelectStmt& node,
                               BoundQuery query) {
  return SelectBinder(context, node).bind_result_clauses(std::move(query));
}

void bind_targets(ExpressionBinder& binder, NodeList targets, BoundQuery& query) {
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (const std::vector<ScopeColumn>* star_columns = binder.find_star_columns(*target.val)) {
      for (const ScopeColumn& column : *star_columns) {
        query.outputs.push_back(use_column(column));
        query.names.push_back(column.name);
      }
    } else {
      query.outputs.push_back(binder.bind_expression(*target.val));
      query.names.push_back(is_set(target.name) ? target.name : get_column_name(*target.val));
    }
    check_target_count(query.names.size());
  }
}

}  // namespace interlock::sql

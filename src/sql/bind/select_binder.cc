#include "sql/bind/select_binder.h"

#include <algorithm>

#include "sql/bind/from_binder.h"
#include "sql/bind/grouping.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

// Returns the columns that `node` expands to if it is "*" or "table.*", otherwise nullptr.
const std::vector<ScopeColumn>* find_star_columns(const Scope& scope, const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return nullptr;
  const NodeList fields(node.column_ref->fields, node.column_ref->n_fields);
  if (fields.back()->node_case != PG_QUERY__NODE__NODE_A_STAR) return nullptr;
  if (fields.size() == 1) {
    if (!scope.ranges.empty()) return &scope.columns;
    throw_error(error_code::syntax_error, "SELECT * with no tables specified is not valid");
  }
  const std::string_view name = get_object_name(fields.first(fields.size() - 1));
  if (const ScopeRange* range = scope.find_range(name)) return &range->columns;
  throw_error(error_code::undefined_table, "missing FROM-clause entry for table \"{}\"", name);
}

Expression resolve_unknown(ExpressionBinder& binder, Expression expression, Type type) {
  if (expression.type.id != TypeId::unknown) return expression;
  // An interval's fields give a literal its unit. Other modifiers apply when the value is stored.
  const Type literal_type = type.id == TypeId::interval ? type : Type(type.id);
  return binder.cast_expression(std::move(expression), literal_type, CastContext::implicit);
}

// Returns the name if `node` is one unqualified identifier, otherwise an empty view.
std::string_view get_bare_name(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF || node.column_ref->n_fields != 1 ||
      node.column_ref->fields[0]->node_case != PG_QUERY__NODE__NODE_STRING) {
    return {};
  }
  return get_string(*node.column_ref->fields[0]);
}

BoundStatement bind_values(BindContext& context, NodeList lists) {
  BoundStatement statement;
  const Scope scope;
  ExpressionBinder binder(context, scope, {"VALUES", &statement.subqueries});
  BoundValues values;
  for (const Node* list : lists) {
    values.rows.push_back(binder.bind_list(get_items(*list)));
    if (values.rows.back().size() != values.rows.front().size()) {
      throw_error(error_code::syntax_error, "VALUES lists must all be the same length");
    }
  }
  for (std::size_t index = 0; index < values.rows.front().size(); ++index) {
    std::vector<Type> types;
    types.reserve(values.rows.size());
    for (const std::vector<Expression>& row : values.rows) types.push_back(row[index].type);
    const Type type = find_common_type(types, "VALUES");
    for (std::vector<Expression>& row : values.rows) {
      row[index] = binder.cast_expression(std::move(row[index]), type, CastContext::implicit);
    }
    statement.columns.push_back({fmt::format("column{}", index + 1), type});
  }
  statement.body = std::move(values);
  return statement;
}

class SelectBinder {
 public:
  SelectBinder(BindContext& context, const PgQuery__SelectStmt& node, QueryOptions options)
      : context_(context), node_(node), options_(options) {}

  BoundStatement bind_select() {
    from_ = bind_from(
        context_, {node_.from_clause, node_.n_from_clause}, statement_.subqueries,
        !options_.is_nested && node_.where_clause == nullptr && node_.limit_count == nullptr);
    if (from_.item) select_.correlated.first_column = from_.item->column_count;
    check_target_count(std::max(node_.n_sort_clause, node_.n_group_clause));
    bind_select_list();
    if (node_.where_clause != nullptr) {
      append_conjuncts(make_binder("WHERE").bind_condition(*node_.where_clause),
                       select_.conditions);
    }
    if (node_.having_clause != nullptr) {
      select_.having.push_back(
          make_binder("HAVING", &select_.aggregates).bind_condition(*node_.having_clause));
    }
    select_.is_distinct = node_.n_distinct_clause != 0;
    for (const Node* item : NodeList(node_.sort_clause, node_.n_sort_clause)) {
      bind_sort_key(*item->sort_by);
    }
    for (const Node* item : NodeList(node_.group_clause, node_.n_group_clause)) {
      bind_group_key(*item);
    }
    select_.limit = {bind_row_count(node_.limit_count, "LIMIT"),
                     bind_row_count(node_.limit_offset, "OFFSET")};
    select_.is_aggregate =
        !select_.aggregates.empty() || !select_.group_keys.empty() || !select_.having.empty();
    bind_series_target();
    if (select_.is_aggregate) resolve_grouping(select_, from_);
    bind_locking();
    select_.from = std::move(from_.item);
    statement_.body = std::move(select_);
    return std::move(statement_);
  }

 private:
  ExpressionBinder make_binder(std::string_view name,
                               std::vector<Aggregate>* aggregates = nullptr) {
    return {context_, from_.scope, {name, &statement_.subqueries, &select_.correlated, aggregates}};
  }

  void bind_select_list() {
    const bool is_evaluated_once = !options_.is_nested && !from_.item &&
                                   node_.where_clause == nullptr && node_.limit_count == nullptr &&
                                   node_.having_clause == nullptr;
    ExpressionBinder binder(
        context_, from_.scope,
        {"SELECT", &statement_.subqueries, &select_.correlated, &select_.aggregates,
         from_.item ? nullptr : &series_target_, is_evaluated_once});
    const bool was_write = std::exchange(context_.is_write, false);
    bind_targets(binder, from_.scope, {node_.target_list, node_.n_target_list},
                 options_.expected_types, select_.outputs, statement_.columns);
    refuse_if(context_.is_write && series_target_,
              "a function that writes beside generate_series()");
    context_.is_write |= was_write;
  }

  void bind_series_target() {
    if (!series_target_) return;
    refuse_if(select_.is_aggregate, "generate_series() in an aggregated select list");
    from_.item = FromItem{0, 1, std::move(*series_target_)};
  }

  // Resolves a position or the name of a result column.
  std::optional<std::uint32_t> find_output(const Node& node, std::string_view clause_name) const {
    if (node.node_case == PG_QUERY__NODE__NODE_A_CONST) {
      if (node.a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
        throw_error(error_code::syntax_error, "non-integer constant in {}", clause_name);
      }
      const int position = node.a_const->ival->ival;
      if (position >= 1 && position <= std::ssize(statement_.columns)) return position - 1;
      throw_error(error_code::invalid_column_reference, "{} position {} is not in select list",
                  clause_name, position);
    }
    const std::string_view name = get_bare_name(node);
    std::optional<std::uint32_t> match;
    for (std::uint32_t index = 0; index < statement_.columns.size(); ++index) {
      if (statement_.columns[index].name != name) continue;
      if (match && select_.outputs[*match] != select_.outputs[index]) {
        throw_error(error_code::ambiguous_column, "{} \"{}\" is ambiguous", clause_name, name);
      }
      match = index;
    }
    return match;
  }

  void bind_sort_key(const PgQuery__SortBy& item) {
    refuse_if(item.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING, "ORDER BY USING");
    std::optional<std::uint32_t> column = find_output(*item.node, "ORDER BY");
    if (!column) {
      ExpressionBinder binder = make_binder("ORDER BY", &select_.aggregates);
      Expression key = resolve_unknown(binder, binder.bind_expression(*item.node), TypeId::text);
      column = std::ranges::find(select_.outputs, key) - select_.outputs.begin();
      if (*column == select_.outputs.size()) select_.outputs.push_back(std::move(key));
    }
    if (select_.is_distinct && *column >= statement_.columns.size()) {
      throw_error(error_code::invalid_column_reference,
                  "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    const bool is_descending = item.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
    const bool is_nulls_first =
        item.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
            ? is_descending
            : item.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
    select_.sort_keys.push_back({*column, is_descending, is_nulls_first});
  }

  void bind_group_key(const Node& node) {
    // Unlike ORDER BY, GROUP BY prefers an input column to a result column.
    const bool is_input_column = from_.scope.find_column("", get_bare_name(node)) != nullptr;
    const auto output = is_input_column ? std::nullopt : find_output(node, "GROUP BY");
    ExpressionBinder binder = make_binder("GROUP BY");
    Expression key = output ? select_.outputs[*output]
                            : resolve_unknown(binder, binder.bind_expression(node), TypeId::text);
    context_.budget.count_copy(key);
    if (contains_aggregate(key)) {
      throw_error(error_code::grouping_error, "aggregate functions are not allowed in GROUP BY");
    }
    select_.group_keys.push_back(std::move(key));
  }

  std::optional<Expression> bind_row_count(const Node* node, std::string_view clause_name) {
    if (node == nullptr) return std::nullopt;
    ExpressionBinder binder = make_binder(clause_name);
    Expression count = binder.bind_expression(*node);
    if (contains_kind(count, ExpressionKind::column)) {
      throw_error(error_code::invalid_column_reference, "argument of {} must not contain variables",
                  clause_name);
    }
    if (!can_cast(count.type.id, TypeId::bigint, CastContext::assignment)) {
      throw_error(error_code::datatype_mismatch, "argument of {} must be type bigint, not type {}",
                  clause_name, format_type(count.type));
    }
    return binder.cast_expression(std::move(count), TypeId::bigint, CastContext::assignment);
  }

  void bind_locking() {
    for (const Node* clause : NodeList(node_.locking_clause, node_.n_locking_clause)) {
      refuse_if(select_.is_aggregate || select_.is_distinct,
                "FOR UPDATE or FOR SHARE with DISTINCT, GROUP BY or an aggregate");
      apply_locking_clause(context_, *clause->locking_clause, from_);
    }
  }

  BindContext& context_;
  const PgQuery__SelectStmt& node_;
  QueryOptions options_;
  BoundStatement statement_;
  BoundSelect select_;
  FromClause from_;
  std::optional<BoundSeries> series_target_;
};

}  // namespace

BoundStatement bind_query(BindContext& context, const PgQuery__SelectStmt& node,
                          QueryOptions options) {
  refuse_if(node.with_clause != nullptr, "WITH");
  refuse_if(node.op != PG_QUERY__SET_OPERATION__SETOP_NONE, "UNION, INTERSECT or EXCEPT");
  refuse_if(node.into_clause != nullptr, "SELECT INTO");
  refuse_if(node.n_window_clause != 0, "WINDOW");
  refuse_if(node.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES, "WITH TIES");
  refuse_if(node.n_distinct_clause != 0 &&
                node.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET,
            "DISTINCT ON");
  if (node.n_values_lists == 0) return SelectBinder(context, node, options).bind_select();
  refuse_if(!is_plain_values(node), "ORDER BY, LIMIT or FOR UPDATE on VALUES");
  return bind_values(context, {node.values_lists, node.n_values_lists});
}

bool is_plain_values(const PgQuery__SelectStmt& node) {
  return node.n_values_lists != 0 && node.n_sort_clause == 0 && node.limit_count == nullptr &&
         node.limit_offset == nullptr && node.n_locking_clause == 0 && node.with_clause == nullptr;
}

void bind_targets(ExpressionBinder& binder, const Scope& scope, NodeList targets,
                  std::span<const Type> expected_types, std::vector<Expression>& outputs,
                  std::vector<ResultColumn>& columns) {
  for (const Node* node : targets) {
    const PgQuery__ResTarget& target = *node->res_target;
    if (const std::vector<ScopeColumn>* star_columns = find_star_columns(scope, *target.val)) {
      for (const ScopeColumn& column : *star_columns) {
        outputs.push_back(use_column(column));
        columns.push_back({column.name, column.type});
      }
    } else {
      const Type type =
          outputs.size() < expected_types.size() ? expected_types[outputs.size()] : TypeId::text;
      outputs.push_back(resolve_unknown(binder, binder.bind_expression(*target.val), type));
      columns.push_back(
          {is_set(target.name) ? target.name : get_column_name(*target.val), outputs.back().type});
    }
    check_target_count(columns.size());
  }
}

}  // namespace interlock::sql

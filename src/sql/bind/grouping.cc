#include "sql/bind/grouping.h"

#include <algorithm>

#include "kv/query_meter.h"
#include "sql/bind/column_origins.h"
#include "sql/bind/text_references.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using GroupingSets = std::vector<GroupingSet>;
using KeyBinder = absl::FunctionRef<std::size_t(const Node&)>;

void check_set_count(std::size_t count) {
  constexpr std::size_t max_set_count = 4096;
  if (count <= max_set_count) return;
  throw_error(error_code::statement_too_complex, "too many grouping sets present (maximum {})",
              max_set_count);
}

// Returns the union of each of `left` with each of `right`.
GroupingSets multiply_sets(const GroupingSets& left, const GroupingSets& right) {
  check_set_count(left.size() * right.size());
  GroupingSets product;
  for (const GroupingSet& left_set : left) {
    for (const GroupingSet& right_set : right) {
      kv::QueryMeter::count_value(left_set.size() * sizeof(std::size_t));
      std::ranges::set_union(left_set, right_set, std::back_inserter(product.emplace_back()));
    }
  }
  return product;
}

GroupingSets expand_item(const Node& node, KeyBinder bind_key) {
  GroupingSets sets(1);
  if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR &&
      node.row_expr->row_format == PG_QUERY__COERCION_FORM__COERCE_IMPLICIT_CAST) {
    for (const Node* field : NodeList(node.row_expr->args, node.row_expr->n_args)) {
      sets = multiply_sets(sets, expand_item(*field, bind_key));
    }
    return sets;
  }
  if (node.node_case != PG_QUERY__NODE__NODE_GROUPING_SET) return {{bind_key(node)}};

  const PgQuery__GroupingSetKind kind = node.grouping_set->kind;
  if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_SETS) sets.clear();
  for (const Node* item : NodeList(node.grouping_set->content, node.grouping_set->n_content)) {
    GroupingSets item_sets = expand_item(*item, bind_key);
    if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_ROLLUP) {
      sets.insert(sets.begin(), multiply_sets({sets.front()}, item_sets).front());
    } else if (kind == PG_QUERY__GROUPING_SET_KIND__GROUPING_SET_CUBE) {
      item_sets.emplace_back();
      sets = multiply_sets(sets, item_sets);
    } else {
      std::ranges::move(item_sets, std::back_inserter(sets));
    }
    check_set_count(sets.size());
  }
  return sets;
}

Expression make_integer(std::size_t value) { return make_constant(Value(value), TypeId::integer); }

class GroupBuilder {
 public:
  GroupBuilder(BindContext& context, const LogicalNode& input, const Scope& scope,
               Aggregation aggregation)
      : context_(context),
        scope_(scope),
        aggregation_(std::move(aggregation)),
        input_columns_(get_output_set(input)) {
    if (aggregation_.sets.empty()) aggregation_.sets.emplace_back();
    for (const Expression& key : aggregation_.keys) add_key(key);
  }

  // Replaces the largest subtrees that are group keys.
  void replace_keys(Expression& expression) {
    std::size_t index = find_key(expression);
    if (index == group_.keys.size()) {
      if (expression.kind != ExpressionKind::column || !input_columns_.contains(expression.index)) {
        for (Expression& argument : expression.arguments) replace_keys(argument);
        return;
      }
      check_determined_by_keys(expression.index);
      add_key(expression);
      for (GroupingSet& set : aggregation_.sets) set.push_back(index);
    } else if (may_differ_in_domain(group_.keys[index].value, expression)) {
      for (GroupingSet& set : aggregation_.sets) {
        if (std::ranges::binary_search(set, index)) set.push_back(group_.keys.size());
      }
      index = group_.keys.size();
      add_key(expression);
    }
    const std::uint32_t mark = expression.origin_mark;
    expression = make_column(group_.keys[index].id, expression.type);
    expression.origin_mark = mark;
  }

  LogicalNode build_node(LogicalNode input) {
    group_.aggregates = std::move(aggregation_.aggregates);
    group_.results = std::move(aggregation_.results);
    if (aggregation_.sets.size() > 1) return group_by_sets(std::move(input));
    std::vector<ComputedColumn> columns;
    columns.reserve(aggregation_.grouping_calls.size());
    for (const GroupingCall& call : aggregation_.grouping_calls) {
      columns.push_back({call.result, compute_grouping(call, aggregation_.sets.front())});
    }
    return make_project(make_logical_node(std::move(group_), std::move(input)), std::move(columns));
  }

 private:
  void add_key(Expression value) {
    value.origin_mark = 0;  // A value and its cast share the key, so each use keeps its own mark.
    group_.keys.push_back({context_.get_plan().allocate_columns(), std::move(value)});
  }

  // As coalesce(a::int, b) and coalesce(a, b) may. Such a `value` needs a key of its own.
  bool may_differ_in_domain(const Expression& key, const Expression& value) const {
    return (context_.shared->traces_types || context_.shared->has_routine) &&
           !std::ranges::equal(key.arguments, value.arguments, have_same_marks) &&
           !is_declared_volatile(value);
  }

  std::size_t find_key(const Expression& expression) const {
    const auto is_equivalent = [&](const ComputedColumn& key) {
      return context_.are_equivalent(key.value, expression);
    };
    return std::ranges::find_if(group_.keys, is_equivalent) - group_.keys.begin();
  }

  bool is_in_every_set(std::size_t key_index) const {
    return std::ranges::all_of(aggregation_.sets, [&](const GroupingSet& set) {
      return std::ranges::binary_search(set, key_index);
    });
  }

  void check_determined_by_keys(ColumnId column) const {
    std::string name;
    for (const ScopeRange& range : scope_.ranges) {
      for (const ScopeColumn& candidate : range.columns) {
        if (candidate.value.index == column) name = range.name + "." + candidate.name;
      }
      if (range.table == nullptr || column < range.first_column || column >= range.end_column) {
        continue;
      }
      const auto is_grouped = [&](std::uint32_t position) {
        return is_in_every_set(find_key(
            make_column(range.first_column + position, range.table->columns[position].type)));
      };
      for (const Index& index : range.table->indexes) {
        if (!index.is_primary || !std::ranges::all_of(index.columns, is_grouped)) continue;
        if (context_.text_references != nullptr)
          context_.text_references->required_keys.insert(index.key_space);
        return;
      }
    }
    throw_error(error_code::grouping_error,
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate "
                "function",
                name);
  }

  // Returns the value of `call` in the rows of `set`: a bit for each argument that `set` lacks.
  Expression compute_grouping(const GroupingCall& call, const GroupingSet& set) const {
    std::size_t mask = 0;
    for (const Expression& argument : call.arguments) {
      const std::size_t key_index = find_key(argument);
      if (key_index >= aggregation_.keys.size()) {
        throw_error(error_code::grouping_error,
                    "arguments to GROUPING must be grouping expressions of the associated query "
                    "level");
      }
      mask = 2 * mask + (std::ranges::binary_search(set, key_index) ? 0 : 1);
    }
    return make_integer(mask);
  }

  // Adds a column to `sets`, which has a row for each grouping set.
  Expression add_set_column(logical::Values& sets,
                            absl::FunctionRef<Expression(const GroupingSet&)> compute_value) const {
    for (std::size_t index = 0; index < sets.rows.size(); ++index) {
      context_.budget.count_copy(
          sets.rows[index].emplace_back(compute_value(aggregation_.sets[index])));
    }
    Expression column = context_.allocate_column(sets.rows.front().back().type);
    sets.columns.push_back(column.index);
    return column;
  }

  // Repeats each row for each set, with NULL for the keys outside that set, and groups once.
  LogicalNode group_by_sets(LogicalNode input) {
    std::vector<Expression> values;
    values.reserve(group_.keys.size());
    for (const ComputedColumn& key : group_.keys) values.push_back(key.value);
    context_.project_values(input, values);
    for (Aggregate& aggregate : group_.aggregates) {
      if (is_volatile(aggregate.argument)) context_.project_values(input, {&aggregate.argument, 1});
    }
    logical::Values sets{.rows = std::vector<std::vector<Expression>>(aggregation_.sets.size())};
    for (std::size_t index = 0; index < values.size(); ++index) {
      const Expression is_member = add_set_column(sets, [&](const GroupingSet& set) {
        return make_constant(Value(std::ranges::binary_search(set, index)), TypeId::boolean);
      });
      values[index] = make_case({is_member, values[index], make_constant({}, values[index].type)});
      values[index].arguments.back().origin_mark = origin_mark::missing_value;
    }

    // An empty set has a row even without input. A full join supplies it, with NULL in each column
    // of the Group, so counts and GROUPING() need a correction.
    std::vector<ComputedColumn> corrections;
    for (std::size_t index = 0; index < group_.aggregates.size(); ++index) {
      if (group_.aggregates[index].kind != AggregateKind::count) continue;
      const Expression count = context_.allocate_column(TypeId::bigint);
      corrections.push_back({std::exchange(group_.results[index], count.index),
                             make_coalesce({count, make_integer(0)})});
    }
    for (const GroupingCall& call : aggregation_.grouping_calls) {
      const Expression mask = context_.allocate_column(TypeId::integer);
      group_.keys.push_back({mask.index, add_set_column(sets, [&](const GroupingSet& set) {
                               return compute_grouping(call, set);
                             })});
      corrections.push_back({call.result, make_coalesce({mask, compute_grouping(call, {})})});
    }
    for (std::size_t index = 0; index < values.size(); ++index)
      group_.keys[index].value = values[index];
    const Expression set_index = context_.allocate_column(TypeId::integer);
    const Expression empty_set_index = context_.allocate_column(TypeId::integer);
    logical::Values empty_sets{{empty_set_index.index}};
    group_.keys.push_back({set_index.index, add_set_column(sets, [&](const GroupingSet& set) {
                             Expression index = make_integer(&set - aggregation_.sets.data());
                             if (set.empty()) empty_sets.rows.push_back({index});
                             return index;
                           })});

    LogicalNode groups = make_logical_node(
        std::move(group_),
        make_join(logical::JoinKind::inner, std::move(input), make_logical_node(std::move(sets))));
    return make_project(make_join(logical::JoinKind::full, std::move(groups),
                                  make_logical_node(std::move(empty_sets)),
                                  {make_call("=", set_index, empty_set_index)}),
                        std::move(corrections));
  }

  BindContext& context_;
  const Scope& scope_;
  Aggregation aggregation_;
  ColumnSet input_columns_;
  logical::Group group_;
};

}  // namespace

bool Aggregation::is_used_by(const Expression& expression) const {
  return std::ranges::any_of(find_columns(expression), [&](ColumnId id) {
    return std::ranges::count(results, id) != 0 ||
           std::ranges::count(grouping_calls, id, &GroupingCall::result) != 0;
  });
}

GroupingSets expand_grouping_sets(NodeList items, bool is_distinct, KeyBinder bind_key) {
  if (items.empty()) return {};
  GroupingSets sets(1);
  GroupingSets common_keys(1);  // They join last, so that each set is copied once for all of them.
  for (const Node* item : items) {
    const GroupingSets item_sets = expand_item(*item, bind_key);
    GroupingSets& product = item_sets.size() == 1 ? common_keys : sets;
    product = multiply_sets(product, item_sets);
  }
  sets = multiply_sets(sets, common_keys);
  if (is_distinct) {
    std::ranges::sort(sets);
    sets.erase(std::unique(sets.begin(), sets.end()), sets.end());
  }
  return sets;
}

LogicalNode group_rows(BindContext& context, LogicalNode input, const Scope& scope,
                       Aggregation aggregation, std::span<Expression* const> expressions) {
  GroupBuilder builder(context, input, scope, std::move(aggregation));
  for (Expression* expression : expressions) builder.replace_keys(*expression);
  return builder.build_node(std::move(input));
}

LogicalNode remove_duplicates(BindContext& context, LogicalNode input,
                              std::span<Expression> values) {
  logical::Group group;
  for (Expression& value : values) {
    const Expression column = context.allocate_column(value.type);
    group.keys.push_back({column.index, std::exchange(value, column)});
  }
  // Without a key there would be a row for an empty input too.
  if (values.empty())
    group.keys.push_back({context.get_plan().allocate_columns(), make_integer(0)});
  return make_logical_node(std::move(group), std::move(input));
}

}  // namespace interlock::sql

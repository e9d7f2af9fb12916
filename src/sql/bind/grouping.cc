#include "sql/bind/grouping.h"

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

class GroupingResolver {
 public:
  GroupingResolver(std::vector<Expression>& keys, FromClause& from) : keys_(keys), from_(from) {}

  // Replaces the largest subtrees that are group keys.
  void replace_keys(Expression& expression) {
    const std::size_t index = std::ranges::find(keys_, expression) - keys_.begin();
    if (index == keys_.size()) {
      if (expression.kind != ExpressionKind::column || expression.index >= first_aggregate_column) {
        for (Expression& argument : expression.arguments) replace_keys(argument);
        return;
      }
      refuse_if(expression.index >= from_.item->column_count,
                "a correlated subquery that is evaluated after grouping");
      if (!is_determined_by_keys(expression.index)) throw_ungrouped(expression.index);
      keys_.push_back(expression);
    }
    expression = make_column(index, expression.type);
  }

 private:
  bool is_determined_by_keys(std::uint32_t column) const {
    bool is_determined = false;
    visit_leaves(*from_.item, [&](const FromItem& item) {
      const auto* source = std::get_if<BoundTable>(&item.source);
      if (source == nullptr || column - item.first_column >= item.column_count) return;
      is_determined = std::ranges::all_of(source->table->get_primary_key().columns, [&](auto key) {
        const Type type = source->table->columns[key].type;
        return std::ranges::count(keys_, make_column(item.first_column + key, type)) != 0;
      });
    });
    return is_determined;
  }

  [[noreturn]] void throw_ungrouped(std::uint32_t column) const {
    std::string name;
    for (const ScopeRange& range : from_.scope.ranges) {
      const auto match = std::ranges::find(range.columns, column, &ScopeColumn::index);
      if (match != range.columns.end()) name = range.name + "." + match->name;
    }
    throw_error(error_code::grouping_error,
                "column \"{}\" must appear in the GROUP BY clause or be used in an aggregate "
                "function",
                name);
  }

  std::vector<Expression>& keys_;
  FromClause& from_;
};

}  // namespace

void resolve_grouping(BoundSelect& select, FromClause& from) {
  GroupingResolver resolver(select.group_keys, from);
  for (std::vector<Expression>* expressions : {&select.outputs, &select.having}) {
    for (Expression& expression : *expressions) resolver.replace_keys(expression);
  }
  for (std::vector<Expression>* expressions : {&select.outputs, &select.having}) {
    for (Expression& expression : *expressions) {
      rewrite_nodes(expression, [&](Expression& node) {
        if (node.kind == ExpressionKind::column && node.index >= first_aggregate_column) {
          node.index = node.index - first_aggregate_column + select.group_keys.size();
        }
      });
    }
  }
}

}  // namespace interlock::sql

#include "sql/bind/bound_statement.h"

namespace interlock::sql {
namespace {

struct RootVisitor {
  template <typename T>
  void operator()(std::vector<T>& items) const {
    for (T& item : items) (*this)(item);
  }
  template <typename T>
  void operator()(std::optional<T>& item) const {
    if (item) (*this)(*item);
  }
  template <typename... T>
  void visit_all(T&... items) const {
    ((*this)(items), ...);
  }

  void operator()(Expression& expression) const { visitor(expression); }
  void operator()(ProgramDefinition& definition) const { visit_expressions(definition, visitor); }
  void operator()(Aggregate& aggregate) const { visitor(aggregate.argument); }
  void operator()(RowTemplate& row) const { visit_all(row.columns); }
  void operator()(CorrelatedSubquery& subquery) const { visit_all(subquery.test); }
  void operator()(FromItem& item) const {
    if (auto* series = std::get_if<BoundSeries>(&item.source)) {
      visit_all(series->first, series->last, series->step);
    } else if (auto* join = std::get_if<BoundJoin>(&item.source)) {
      visit_all(join->inputs, join->conditions);
    }
  }
  void operator()(BoundSelect& select) const {
    visit_all(select.from, select.correlated.subqueries, select.conditions, select.group_keys,
              select.aggregates, select.having, select.outputs, select.limit.count,
              select.limit.offset);
  }
  void operator()(BoundValues& values) const { visit_all(values.rows); }
  void operator()(BoundArrayElements& elements) const { visit_all(elements.array); }
  void operator()(BoundInsert& insert) const { visit_all(insert.templates, insert.definition); }
  void operator()(BoundModification& write) const {
    visit_all(write.correlated.subqueries, write.conditions, write.definition);
  }
  void operator()(BoundSessionCall& call) const { visit_all(call.arguments); }
  void operator()(BoundRoutineCall& call) const { visit_all(call.arguments); }

  ExpressionVisitor visitor;
};

}  // namespace

void visit_expressions(BoundStatement& statement, ExpressionVisitor visitor) {
  std::visit(RootVisitor{visitor}, statement.body);
}

void append_conjuncts(const Expression& condition, std::vector<Expression>& conjuncts) {
  for (const Expression* conjunct : split_conjuncts(condition)) conjuncts.push_back(*conjunct);
}

Expression substitute_columns(Expression expression, std::span<const Expression> values) {
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind == ExpressionKind::column) node = values[node.index];
  });
  return expression;
}

bool is_row_independent(const Expression& expression) {
  return !contains_kind(expression, ExpressionKind::column) && !is_volatile(expression);
}

}  // namespace interlock::sql

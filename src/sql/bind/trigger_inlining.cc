#include "sql/bind/trigger_inlining.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstddef>
#include <iterator>
#include <ranges>
#include <set>
#include <span>
#include <utility>

#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/parse/nodes.h"

namespace interlock::sql {
namespace {

using procedure::Step;
using procedure::StepKind;
using Values = std::vector<Expression>;

// Each of a series of triggers that use a column twice would double its expression.
constexpr std::size_t max_copied_node_count = 2000;
constexpr std::size_t max_check_node_count = 10'000;

bool is_domain_check(const Expression& value) {
  return value.kind == ExpressionKind::call && value.function->name == raise_error_function_name;
}

// True if every evaluation of `root` evaluates `value`.
bool always_evaluates(const Expression& root, const Expression& value) {
  // Any other operator may skip each of its operands, as a strict function does beside a NULL.
  const bool evaluates_first =
      root.kind == ExpressionKind::coalesce || root.kind == ExpressionKind::case_when ||
      (root.arguments.size() == 1 && root.kind != ExpressionKind::subquery);
  return root == value || (evaluates_first && always_evaluates(root.arguments.front(), value));
}

// Follows `steps` for as long as they only assign. Returns false if they do anything else before
// they return a row, which then is in `row`. Appends each value that they assign to
// `assigned_values`.
bool evaluate_symbolically(std::span<const Step> steps, ColumnValues& variables,
                           Values& assigned_values, std::optional<Values>& row) {
  for (const Step& step : steps) {
    Values values = step.values;
    for (std::size_t index = 0; index < values.size(); ++index) {
      replace_columns(values[index], variables);
      // The check of a domain is NULL unless it fails, so it is never copied and may be larger.
      const bool is_check = is_domain_check(values[index]);
      if (is_volatile(values[index]) ||
          count_nodes(values[index]) > (is_check ? max_check_node_count : max_inlined_node_count))
        return false;
      if (step.kind != StepKind::assign) continue;
      variables.insert_or_assign(step.targets[index],
                                 is_check ? make_constant({}, values[index].type) : values[index]);
      assigned_values.push_back(values[index]);
    }
    if (step.kind == StepKind::return_row) {
      row = std::move(values);
    } else if (step.kind == StepKind::branch && values[0].kind == ExpressionKind::constant) {
      const auto& taken = values[0].value.is_true() ? step.body : step.alternatives;
      if (!evaluate_symbolically(taken, variables, assigned_values, row)) return false;
    } else if (step.kind != StepKind::assign &&
               (step.kind != StepKind::block || !step.alternatives.empty() ||
                !evaluate_symbolically(step.body, variables, assigned_values, row))) {
      return false;
    }
    if (row) break;
  }
  return true;
}

// Returns the parameters of `value` that are among `ids`.
template <typename Ids>
std::set<ColumnId> find_parameters(const Expression& value, const Ids& ids) {
  std::set<ColumnId> found;
  visit_nodes(value, [&](const Expression& node) {
    if (node.kind == ExpressionKind::parameter && std::ranges::count(ids, node.index) != 0)
      found.insert(node.index);
  });
  return found;
}

// If `root` has the only use of a volatile argument, makes it evaluate that once for itself and for
// those `checks` that use it, and removes them. A check stays if it also needs another volatile
// argument, an unassigned variable or a subquery.
void take_volatile_checks(Expression& root, Values& checks,
                          const absl::flat_hash_set<ColumnId>& volatile_arguments,
                          const ColumnIds& variables) {
  const std::set<ColumnId> ids = find_parameters(root, volatile_arguments);
  if (ids.size() != 1) return;
  Values own_checks;
  for (Expression& check : std::exchange(checks, {})) {
    const bool is_own = find_parameters(check, volatile_arguments) == ids &&
                        find_parameters(check, variables).empty() &&
                        !contains_kind(check, ExpressionKind::subquery);
    (is_own ? own_checks : checks).push_back(std::move(check));
  }
  if (own_checks.empty()) return;
  Expression let{.kind = ExpressionKind::checked_let, .type = root.type};
  let.arguments.push_back(
      make_evaluation_sequence(std::move(own_checks), make_constant({}, TypeId::boolean)));
  let.arguments.push_back(std::move(root));
  Expression argument;
  rewrite_nodes(let, [&](Expression& node) {
    if (node.kind == ExpressionKind::parameter && ids.contains(node.index))
      argument = std::exchange(node, {.kind = ExpressionKind::bound_value, .type = node.type});
  });
  let.arguments.insert(let.arguments.begin(), std::move(argument));
  root = std::move(let);
}

// A value that is no expression, such as the result of a query, is listed as a constant.
Values list_assigned_values(const Step& block, ColumnId variable) {
  Values values;
  procedure::visit_steps(block, [&](const Step& step) {
    for (std::size_t index = 0; index < step.targets.size(); ++index) {
      if (step.targets[index] == variable)
        values.push_back(step.kind == StepKind::assign ? step.values[index] : Expression());
    }
  });
  return values;
}

}  // namespace

std::optional<InlinedTrigger> inline_trigger(
    const logical::Call& call, bool uses_row, bool allows_let,
    absl::FunctionRef<bool(const Expression&, const Values&)> can_omit_check) {
  const procedure::Procedure& procedure = call.procedure.value();
  Values values;  // All that the call computes.
  for (const auto& [id, value] : call.arguments) {
    if (may_fail(value) || is_volatile(value)) values.push_back(make_parameter(id, value.type));
  }
  ColumnValues variables;
  Values assigned_values;
  std::optional<Values> row;
  if (!evaluate_symbolically({&procedure.block, 1}, variables, assigned_values, row) || !row)
    return std::nullopt;
  absl::flat_hash_set<ColumnId> volatile_arguments;
  for (const auto& [id, value] : call.arguments) {
    if (is_volatile(value)) volatile_arguments.insert(id);
  }
  Values volatile_checks;
  std::erase_if(assigned_values, [&](const Expression& value) {
    if (!is_domain_check(value)) return false;
    bool uses_volatile_argument = false;
    visit_nodes(value, [&](const Expression& node) {
      uses_volatile_argument |=
          node.kind == ExpressionKind::parameter && volatile_arguments.contains(node.index);
    });
    if (!uses_volatile_argument) return false;
    if (can_omit_check(value, *row)) return true;
    if (allows_let) volatile_checks.push_back(value);
    return allows_let;
  });
  std::ranges::copy_if(assigned_values, std::back_inserter(values), may_fail);

  InlinedTrigger inlined{uses_row ? std::move(*row) : Values()};
  const auto lists = {&inlined.row, &inlined.dropped_values};
  for (Expression& value : values | std::views::reverse) {
    const auto evaluates_value = [&](const Expression& root) {
      return always_evaluates(root, value);
    };
    if (std::ranges::none_of(inlined.row, evaluates_value) &&
        std::ranges::none_of(inlined.dropped_values, evaluates_value)) {
      inlined.dropped_values.insert(inlined.dropped_values.begin(), std::move(value));
    }
    if (inlined.dropped_values.size() > max_inlined_node_count) return std::nullopt;
  }

  absl::flat_hash_map<ColumnId, std::size_t> use_counts;
  for (const Values* list : lists) {
    for (const Expression& value : *list) {
      visit_nodes(value, [&](const Expression& node) {
        if (node.kind == ExpressionKind::parameter) ++use_counts[node.index];
      });
    }
  }
  if (std::ranges::any_of(procedure.variables, [&](ColumnId id) { return use_counts[id] != 0; }))
    return std::nullopt;
  ColumnValues arguments;
  for (const auto& [id, value] : call.arguments) {
    if (is_volatile(value) && use_counts[id] != 1) return std::nullopt;
    if (use_counts[id] > 1 && use_counts[id] * count_nodes(value) > max_copied_node_count)
      return std::nullopt;
    arguments.emplace(id, value);
  }
  for (Values* list : lists) {
    for (Expression& value : *list) {
      take_volatile_checks(value, volatile_checks, volatile_arguments, procedure.variables);
      replace_columns(value, arguments);
      if (compute_depth(value) > max_expression_depth) return std::nullopt;
    }
  }
  refuse_if(!volatile_checks.empty(),
            "ON CONFLICT DO UPDATE with a trigger that computes a value of a domain from a "
            "volatile value and another one, or a subquery,");
  return inlined;
}

bool returns_argument(const logical::Call& call, std::size_t index, const Expression& value) {
  const Step& block = call.procedure.value().block;
  const auto is_argument = [&](const Expression& source) {
    const auto argument = std::ranges::find(call.arguments, source.index, &ComputedColumn::id);
    return source.kind == ExpressionKind::parameter && argument != call.arguments.end() &&
           argument->value == value && list_assigned_values(block, source.index).empty();
  };
  bool is_copy = !call.procedure.value().is_late;
  absl::flat_hash_set<ColumnId> results;
  procedure::visit_steps(block, [&](const Step& step) {
    if (!is_copy || step.kind != StepKind::return_row || is_argument(step.values[index])) return;
    // RETURN assigns the variables of the result just before it returns them.
    is_copy =
        step.values[index].kind == ExpressionKind::parameter &&
        std::ranges::count(call.arguments, step.values[index].index, &ComputedColumn::id) == 0;
    results.insert(step.values[index].index);
  });
  return is_copy && std::ranges::all_of(results, [&](ColumnId result) {
           return std::ranges::all_of(list_assigned_values(block, result), is_argument);
         });
}

Expression make_evaluation_sequence(Values discarded_values, Expression result) {
  Expression sequence{.kind = ExpressionKind::case_when, .type = result.type};
  for (Expression& value : discarded_values) {
    sequence.arguments.push_back(make_is_null(make_is_null(std::move(value))));  // Never true.
    sequence.arguments.push_back(make_constant({}, result.type));
  }
  sequence.arguments.push_back(std::move(result));
  return sequence;
}

}  // namespace interlock::sql

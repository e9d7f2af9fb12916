#include "sql/execute/plan_compiler.h"

#include <ranges>

#include "base/overloaded.h"
#include "sql/expression/expression_builder.h"
#include "sql/operators/grouping.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/row_sources.h"
#include "sql/operators/window.h"

namespace interlock::sql {
namespace {

// Returns true if `expression` uses some of `columns` and none of `other_columns`.
bool uses_only(const Expression& expression, const ColumnSet& columns,
               const ColumnSet& other_columns) {
  const ColumnSet used = find_columns(expression);
  return !is_volatile(expression) &&
         std::ranges::any_of(used, [&](ColumnId id) { return columns.contains(id); }) &&
         std::ranges::none_of(used, [&](ColumnId id) { return other_columns.contains(id); });
}

// Such a tree must not read ahead, which shares one result between reads with equal arguments.
bool computes_volatile_value(const LogicalNode& node) {
  bool is_found = false;
  visit_expressions(node, [&](const Expression& root) { is_found |= is_volatile(root); });
  return is_found || std::ranges::any_of(node.inputs, computes_volatile_value);
}

// True if each run of `query` within one execution of `plan` gives the same rows.
bool is_repeatable(const LogicalPlan& plan, const LogicalNode& query) {
  const TreeSummary summary = summarize_tree(plan, query);
  const auto is_volatile_subquery = [&](std::uint32_t index) {
    return computes_volatile_value(plan.subqueries[index].query);
  };
  return !summary.has_side_effects && !summary.reads_clock && !computes_volatile_value(query) &&
         std::ranges::none_of(summary.subqueries, is_volatile_subquery) &&
         (summary.scans.empty() || !summarize_tree(plan, plan.root).has_write);
}

// Moves the equalities between the two inputs from the join's conditions to its keys.
void extract_keys(JoinPlan& join, const ColumnSet& left_columns, const ColumnSet& right_columns) {
  std::erase_if(join.conditions, [&](const Expression& condition) {
    for (std::size_t side = 0; condition.kind == ExpressionKind::equal && side < 2; ++side) {
      if (uses_only(condition.arguments[side], left_columns, right_columns) &&
          uses_only(condition.arguments[1 - side], right_columns, left_columns)) {
        join.left_keys.push_back(condition.arguments[side]);
        join.right_keys.push_back(condition.arguments[1 - side]);
        return true;
      }
    }
    return false;
  });
}

// Replaces the columns that the Project nodes of `pipeline` only rename or cast.
Expression resolve_aliases(Expression expression, const LogicalNode& pipeline) {
  for (const LogicalNode* node = &pipeline; !node->inputs.empty(); node = node->inputs.data()) {
    const auto* project = node->get_if<logical::Project>();
    if (project == nullptr) continue;
    for (const auto& [id, value] : project->columns | std::views::reverse) {
      if (value.kind == ExpressionKind::column || value.kind == ExpressionKind::cast) {
        replace_columns(expression, {{id, value}});
      }
    }
  }
  return expression;
}

// Returns null unless the keys of `join` narrow the scan of its right input.
std::shared_ptr<const KeyLookup> find_lookup(const JoinPlan& join, const LogicalNode& right) {
  const auto* scan = find_pipeline_source(right, false).get_if<logical::Scan>();
  if (scan == nullptr || join.kind == logical::JoinKind::full) return nullptr;
  auto lookup = std::make_shared<KeyLookup>();
  for (std::size_t index = 0; index < join.left_keys.size(); ++index) {
    Expression key = resolve_aliases(join.right_keys[index], right);
    const ColumnSet columns = find_columns(key);
    if (columns.size() != 1 || !scan->contains(*columns.begin()) ||
        contains_kind(join.left_keys[index], ExpressionKind::subquery)) {
      continue;
    }
    lookup->conditions.push_back({.kind = ExpressionKind::equal,
                                  .type = TypeId::boolean,
                                  .arguments = {std::move(key), join.left_keys[index]}});
  }
  const Conditions conditions = get_scan_conditions(right);
  const auto get_score = [&](const Demand& demand) {
    return choose_access_path(make_access_request(*scan, conditions, demand)).score;
  };
  // The site alone does not justify another round.
  return get_score({.lookup = lookup}) > get_score({}) + site_score ? lookup : nullptr;
}

}  // namespace

ColumnIds select_output_columns(const LogicalNode& node, const ColumnSet& columns) {
  ColumnIds selected = get_output_columns(node);
  std::erase_if(selected, [&](ColumnId column) { return !columns.contains(column); });
  return selected;
}

void add_used_columns(const Expression& expression, ColumnSet& columns) {
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) columns.insert(node.index);
  });
}

const logical::Scan* find_skipping_scan(const LogicalNode& node,
                                        absl::FunctionRef<bool(const logical::Scan&)> is_claimed) {
  if (const auto* scan = node.get_if<logical::Scan>()) {
    return scan->lock_wait == LockWait::skip && !is_claimed(*scan) ? scan : nullptr;
  }
  const auto* join = node.get_if<logical::Join>();
  const bool keeps_rows = node.get_if<logical::Filter>() != nullptr ||
                          node.get_if<logical::Project>() != nullptr ||
                          node.get_if<logical::Sort>() != nullptr ||
                          (join != nullptr && join->kind != logical::JoinKind::full);
  if (!keeps_rows) return nullptr;
  const logical::Scan* scan = find_skipping_scan(node.inputs[0], is_claimed);
  if (scan != nullptr || join == nullptr || join->kind != logical::JoinKind::inner) return scan;
  return find_skipping_scan(node.inputs[1], is_claimed);
}

bool has_skipping_scan(const LogicalPlan& plan, const LogicalNode& root) {
  return std::ranges::count(summarize_tree(plan, root).scans, LockWait::skip,
                            &logical::Scan::lock_wait) != 0;
}

AccessRequest make_access_request(const logical::Scan& scan, Conditions conditions,
                                  const Demand& demand) {
  AccessRequest request{
      .table = scan.table,
      .conditions = std::move(conditions),
      .order = demand.order,
      // An index entry that is read without a lock may not match its row.
      .tests_all_conditions = scan.lock_wait == LockWait::skip || scan.lock_wait == LockWait::peek,
      .prefers_order = demand.may_stop_early};
  if (demand.lookup) request.optional_conditions = demand.lookup->conditions;
  for (Conditions* list : {&request.conditions, &request.optional_conditions}) {
    for (Expression& condition : *list) localize_columns(condition, scan);
  }
  for (SortKey& key : request.order) key.column -= scan.first_column;
  return request;
}

bool selects_single_row(const logical::Scan& scan, const Conditions& conditions) {
  const AccessPath path = choose_access_path(make_access_request(scan, conditions, {}));
  const auto is_list = [](const KeyConditionPointer& condition) {
    return condition != nullptr && (condition->is_array || condition->values.size() > 1);
  };
  return path.selects_unique_keys() && path.patterns.size() == 1 &&
         !is_list(path.patterns.front().site) &&
         std::ranges::none_of(path.patterns.front().prefix, is_list);
}

Conditions get_scan_conditions(const LogicalNode& pipeline) {
  if (pipeline.inputs.empty()) return {};
  const auto* filter = pipeline.get_if<logical::Filter>();
  const bool is_last = filter != nullptr && pipeline.inputs[0].inputs.empty();
  return is_last ? filter->conditions : get_scan_conditions(pipeline.inputs[0]);
}

Demand PlanCompiler::make_input_demand(const LogicalNode& node, Demand demand) {
  demand.row_bound.reset();
  visit_read_columns(node, [&](ColumnId column) { demand.columns.insert(column); });
  visit_expressions(
      node, [&](const Expression& expression) { add_used_columns(expression, demand.columns); });
  return demand;
}

OperatorPointer PlanCompiler::compile_node(const LogicalNode& node, const Demand& demand) {
  const auto compile_input = [&](bool may_stop_early) {
    return compile(node.inputs[0], make_input_demand(node, {.columns = demand.columns,
                                                            .may_stop_early = may_stop_early}));
  };
  return std::visit(
      Overloaded{[&](const logical::Values& values) { return make_values(values); },
                 [&](const logical::Series& series) { return make_series(series); },
                 [&](const logical::Unnest& unnest) { return make_unnest(unnest); },
                 [&](const logical::Filter& filter) {
                   const Demand input_demand = make_input_demand(node, demand);
                   return add_filter(compile(node.inputs[0], input_demand), filter.conditions,
                                     node.inputs[0], input_demand);
                 },
                 [&](const logical::Project& project) {
                   return add_projection(node.inputs[0], project.columns, demand);
                 },
                 [&](const logical::Join&) { return compile_join(node, demand); },
                 [&](const logical::Group&) { return compile_group(node, demand); },
                 [&](const logical::Sort&) { return compile_sort(node, demand); },
                 [&](const logical::Limit& limit) {
                   return compile_limit(node.inputs[0], limit, make_input_demand(node, demand));
                 },
                 [&](const logical::Unique& unique) {
                   return make_unique_filter(compile_input(demand.may_stop_early), unique.columns);
                 },
                 [&](const logical::Window& window) {
                   const ColumnSet columns = make_input_demand(node, demand).columns;
                   return make_window(compile_input(false), window,
                                      select_output_columns(node.inputs[0], columns));
                 },
                 [&](const logical::Append&) { return compile_append(node, demand); },
                 [&](const logical::With&) { return compile_with(node, demand); },
                 [&](const logical::Recursion&) { return compile_recursion(node, demand); },
                 [&](const logical::TableReference& reference) {
                   CommonTablePlan& table = *get_table(reference.table_index);
                   table.is_referenced = true;
                   return make_table_reference(table, reference.columns, demand.may_stop_early);
                 },
                 [](const auto&) -> OperatorPointer { throw_malformed_encoding(); }},
      node.operation);
}

bool PlanCompiler::benefits_from_read_ahead(std::span<const Expression> expressions) const {
  bool reads_for_each_row = false;
  bool has_volatile_subquery = false;
  for (const Expression& expression : expressions) {
    visit_nodes(expression, [&](const Expression& node) {
      if (node.kind != ExpressionKind::subquery) return;
      const Subquery& subquery = plan_.subqueries[node.index];
      const TreeSummary summary = summarize(subquery.query);
      has_volatile_subquery |= summary.has_side_effects || node.value.is_true();
      reads_for_each_row |=
          subquery.inputs.size() > subquery.operand_count && !summary.scans.empty();
    });
  }
  return reads_for_each_row && !has_volatile_subquery;
}

OperatorPointer PlanCompiler::add_probes(OperatorPointer input, const LogicalNode& input_node,
                                         const Demand& input_demand, std::vector<Expression> values,
                                         ColumnIds columns) {
  if (std::ranges::none_of(values, has_subquery)) return input;
  if (!benefits_from_read_ahead(values)) {
    // The others' reads can still precede the volatile values, if no write changes their results.
    ColumnSet omitted_columns;
    bool has_stable_read = false;
    for (std::size_t index = 0; index < values.size(); ++index) {
      const TreeSummary summary = summarize(LogicalNode{logical::Filter{{values[index]}}});
      if (summary.has_side_effects || is_volatile(values[index]) ||
          uses_any(values[index], omitted_columns)) {
        if (!columns.empty()) omitted_columns.insert(columns[index]);
        values[index] = make_constant(Value(true), TypeId::boolean);
        continue;
      }
      has_stable_read |= std::ranges::any_of(summary.scans, [&](const logical::Scan* scan) {
        return is_for_cursor() || scan->statement_index;
      });
    }
    if (!has_stable_read || !benefits_from_read_ahead(values) || has_side_effects(input_node))
      return input;
  }
  const auto probe = [values = std::move(values), columns = std::move(columns)](Frame& frame) {
    if (columns.empty()) frame.evaluate_all(values);
    for (std::size_t index = 0; index < columns.size(); ++index)
      frame.values[columns[index]] = frame.evaluate(values[index]);
  };
  return add_read_ahead(std::move(input), input_node, input_demand, probe);
}

OperatorPointer PlanCompiler::add_filter(OperatorPointer input, Conditions conditions,
                                         const LogicalNode& input_node,
                                         const Demand& input_demand) {
  input = add_probes(std::move(input), input_node, input_demand, conditions, {});
  return make_filter(std::move(input), std::move(conditions));
}

OperatorPointer PlanCompiler::add_projection(const LogicalNode& input_node,
                                             const std::vector<ComputedColumn>& all_columns,
                                             Demand demand) {
  std::vector<ComputedColumn> columns;
  for (const ComputedColumn& column : all_columns | std::views::reverse) {
    if (!demand.columns.contains(column.id) && !is_declared_volatile(column.value)) continue;
    add_used_columns(column.value, demand.columns);
    columns.push_back(column);
  }
  std::ranges::reverse(columns);
  std::vector<Expression> values;
  ColumnIds ids;
  for (const auto& [id, value] : columns) {
    ids.push_back(id);
    values.push_back(value);
  }
  OperatorPointer input = add_probes(compile(input_node, demand), input_node, demand,
                                     std::move(values), std::move(ids));
  return make_projection(std::move(input), std::move(columns));
}

OperatorPointer PlanCompiler::compile_sort(const LogicalNode& node, Demand demand) {
  const std::vector<SortKey>& keys = node.get_if<logical::Sort>()->keys;
  const LogicalNode& input = node.inputs[0];
  const auto* scan = find_pipeline_source(input, true).get_if<logical::Scan>();
  const auto is_scan_column = [&](const SortKey& key) { return scan->contains(key.column); };
  if (scan != nullptr && std::ranges::all_of(keys, is_scan_column)) {
    Demand ordered = make_input_demand(node, demand);
    ordered.row_bound = demand.row_bound;
    ordered.order = keys;
    if (choose_access_path(make_access_request(*scan, get_scan_conditions(input), ordered))
            .is_ordered) {
      return compile(input, ordered);
    }
  }
  SortPlan plan{keys, select_output_columns(input, demand.columns), demand.row_bound};
  configure_sort(node, plan);
  demand.may_stop_early = false;
  return make_sort(compile(input, make_input_demand(node, std::move(demand))), std::move(plan));
}

OperatorPointer PlanCompiler::compile_limit(const LogicalNode& input, logical::Limit limit,
                                            Demand demand) {
  const ColumnId bound_column = allocate_column();
  demand.placed_scan_count = 0;
  demand.row_bound.reset();
  if (limit.count) demand.row_bound = bound_column;
  demand.may_stop_early |= limit.count.has_value();
  return make_limit(compile(input, demand), std::move(limit), bound_column);
}

OperatorPointer PlanCompiler::compile_leading_rows(const LogicalNode& node, Demand demand,
                                                   int row_count) {
  return compile_limit(node, {.count = make_constant(Value(row_count), TypeId::bigint)},
                       std::move(demand));
}

OperatorPointer PlanCompiler::compile_group(const LogicalNode& node, const Demand& group_demand) {
  const Demand demand =
      make_input_demand(node, {.placed_scan_count = group_demand.placed_scan_count});
  OperatorPointer input = compile(node.inputs[0], demand);
  std::vector<Expression> expressions;
  visit_expressions(node, [&](const Expression& expression) { expressions.push_back(expression); });
  if (benefits_from_read_ahead(expressions)) {
    input = add_read_ahead(std::move(input), node.inputs[0], demand, [expressions](Frame& frame) {
      for (const Expression& expression : expressions) frame.evaluate(expression);
    });
  }
  return make_grouping(std::move(input), {*node.get_if<logical::Group>()});
}

OperatorPointer PlanCompiler::compile_join(const LogicalNode& node, const Demand& demand) {
  const auto& join = *node.get_if<logical::Join>();
  const LogicalNode& left = node.inputs[0];
  const LogicalNode& right = node.inputs[1];
  const TreeSummary right_summary = summarize(right);
  const ColumnSet left_outputs = get_output_set(left);

  Demand left_demand = make_input_demand(node, demand);
  Demand right_demand{left_demand.columns};
  left_demand.columns.insert(right_summary.free_columns.begin(), right_summary.free_columns.end());
  left_demand.placed_scan_count = 0;
  JoinPlan plan{.kind = join.kind,
                .left = compile(left, left_demand),
                .left_columns = select_output_columns(left, left_demand.columns),
                .right_columns = select_output_columns(right, right_demand.columns),
                .conditions = join.conditions,
                .defers_right = right_summary.has_side_effects,
                .keeps_left_order = !demand.order.empty()};

  const auto is_left_column = [&](ColumnId column) { return left_outputs.contains(column); };
  if (std::ranges::any_of(right_summary.free_columns, is_left_column)) {
    right_demand.may_stop_early = demand.may_stop_early || join.kind >= logical::JoinKind::semi;
    plan.right = compile(right, right_demand);
    if (!right_summary.scans.empty() && !right_summary.has_side_effects &&
        !computes_volatile_value(right)) {
      plan.left = add_read_ahead(std::move(plan.left), left, left_demand,
                                 [input = plan.right.get()](Frame& frame) {
                                   input->start_and_run(frame, [] { return true; });
                                 });
    }
    return make_lateral_join(std::move(plan));
  }

  extract_keys(plan, left_outputs, get_output_set(right));
  // A lookup may compute one right row several times.
  if (!right_summary.has_side_effects && !computes_volatile_value(right))
    plan.lookup = find_lookup(plan, right);
  if (plan.lookup) {
    plan.right_by_key = compile(right, {.columns = right_demand.columns,
                                        .lookup = plan.lookup,
                                        .placed_scan_count = right_summary.scans.size()});
    configure_lookup(plan, demand.may_stop_early);
    plan.is_bounded_by_fetch = must_wait_for_fetch(left);
    if (demand.may_stop_early && has_side_effects(left)) {
      plan.first_chunk_size = 1;
      if (summarize(left).has_side_effects) plan.max_chunk_size = 1;
      plan.uses_chunk_sizer = true;
      plan.row_bound = demand.row_bound;
    }
    right_demand.may_stop_early = true;
  }
  plan.right = compile(right, right_demand);
  return make_hash_join(std::move(plan));
}

OperatorPointer PlanCompiler::compile_append(const LogicalNode& node, const Demand& demand) {
  const auto& all_columns = *node.get_if<logical::Append>();
  logical::Append append{.input_columns = std::vector<ColumnIds>(node.inputs.size())};
  for (std::size_t index = 0; index < all_columns.columns.size(); ++index) {
    if (!demand.columns.contains(all_columns.columns[index])) continue;
    append.columns.push_back(all_columns.columns[index]);
    for (std::size_t input = 0; input < node.inputs.size(); ++input) {
      append.input_columns[input].push_back(all_columns.input_columns[input][index]);
    }
  }
  std::vector<OperatorPointer> inputs;
  inputs.reserve(append.input_columns.size());
  inputs.reserve(append.input_columns.size());
  for (const ColumnIds& columns : append.input_columns) {
    inputs.push_back(
        compile(node.inputs[inputs.size()],
                {{columns.begin(), columns.end()}, demand.row_bound, demand.may_stop_early}));
  }
  return make_append(
      std::move(inputs), std::move(append),
      summarize(node).has_side_effects || has_row_by_row_write() || must_wait_for_fetch(node));
}

std::shared_ptr<CommonTablePlan> PlanCompiler::get_table(std::uint32_t index) {
  return tables_.try_emplace(index, std::make_shared<CommonTablePlan>()).first->second;
}

std::shared_ptr<CommonTablePlan> PlanCompiler::define_table(std::uint32_t index,
                                                            const LogicalNode& owner) {
  std::shared_ptr<CommonTablePlan> table = get_table(index);
  for (const std::uint32_t subquery : summarize(owner).subqueries) {
    if (summarize(plan_.subqueries[subquery].query).free_tables.contains(index)) {
      table->subqueries.push_back(subquery);
    }
  }
  return table;
}

bool PlanCompiler::has_side_effects(const LogicalNode& node) const {
  const TreeSummary summary = summarize(node);
  return summary.has_side_effects ||
         std::ranges::any_of(summary.free_tables, [&](std::uint32_t index) {
           const auto table = tables_.find(index);
           return table != tables_.end() && table->second->has_side_effects;
         });
}

bool PlanCompiler::must_wait_for_fetch(const LogicalNode& node) const {
  return is_for_cursor() && (summarize(node).has_routine_read || has_side_effects(node));
}

bool PlanCompiler::reads_streaming_write(const LogicalNode& node) const {
  return std::ranges::any_of(summarize(node).free_tables, [&](std::uint32_t index) {
    const auto table = tables_.find(index);
    return table != tables_.end() && table->second->is_streaming_write;
  });
}

OperatorPointer PlanCompiler::compile_with(const LogicalNode& node, const Demand& demand) {
  const auto& with = *node.get_if<logical::With>();
  const std::shared_ptr<CommonTablePlan> table = define_table(with.table_index, node);
  table->columns = with.columns;
  bool is_recursive = false;
  visit_tree(node.inputs[0], [&](const LogicalNode& member) {
    const auto* reference = member.get_if<logical::TableReference>();
    is_recursive |=
        member.get_if<logical::Recursion>() != nullptr ||
        (reference != nullptr && (get_table(reference->table_index)->allows_partial_runs ||
                                  get_table(reference->table_index)->allows_suspension));
  });
  table->allows_partial_runs =
      is_recursive && !with.is_eager && is_repeatable(plan_, node.inputs[0]);
  table->has_side_effects =
      !with.is_eager && (has_side_effects(node.inputs[0]) || must_wait_for_fetch(node.inputs[0]));
  table->is_streaming_write = with.is_eager && with.is_incremental;
  table->is_incremental =
      has_coroutines() &&
      (with.is_incremental ||
       (table->has_side_effects && (is_for_cursor() || has_volatile_expression(node.inputs[1]))));
  table->allows_suspension =
      table->is_incremental ||
      (has_coroutines() && !with.is_eager &&
       (table->has_side_effects || (is_recursive && !table->allows_partial_runs)));
  table->query = compile(node.inputs[0], {.columns = {with.columns.begin(), with.columns.end()},
                                          .may_stop_early = with.is_incremental && !with.is_eager});
  return make_with(
      compile(node.inputs[1], {demand.columns, demand.row_bound, demand.may_stop_early}), table,
      with.is_eager);
}

OperatorPointer PlanCompiler::compile_recursion(const LogicalNode& node, const Demand& demand) {
  const auto& recursion = *node.get_if<logical::Recursion>();
  const std::shared_ptr<CommonTablePlan> table = define_table(recursion.table_index, node);
  const Demand input_demand = make_input_demand(node, {.may_stop_early = demand.may_stop_early});
  OperatorPointer first_input = compile(node.inputs[0], input_demand);
  return make_recursion(std::move(first_input), compile(node.inputs[1], input_demand), recursion,
                        table);
}

std::shared_ptr<const SubqueryPlan> PlanCompiler::compile_subquery(const Subquery& subquery) {
  if (subquery.use == SubqueryUse::session_function) {
    return std::make_shared<SubqueryPlan>(subquery, compile_function(*subquery.function));
  }
  const Demand demand{find_columns(subquery.result)};
  const ColumnSet free_columns = summarize(subquery.query).free_columns;
  return std::make_shared<SubqueryPlan>(subquery,
                                        subquery.use == SubqueryUse::exists
                                            ? compile_leading_rows(subquery.query, demand, 1)
                                            : compile(subquery.query, demand),
                                        ColumnIds(free_columns.begin(), free_columns.end()));
}

CompiledPlan PlanCompiler::finish_plan(OperatorPointer root) {
  CompiledPlan compiled{std::move(root), SubqueryPlans(plan_.subqueries.size())};
  if (!plan_.subqueries.empty()) {
    for (const std::uint32_t index : summarize(plan_.root).subqueries) {
      compiled.subqueries[index] = compile_subquery(plan_.subqueries[index]);
    }
  }
  compiled.frame_size = frame_size_;
  return compiled;
}

}  // namespace interlock::sql

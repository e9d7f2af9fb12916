// The part of GatewayCompiler that places the reads of one table.

#include <ranges>

#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/operators/row_operators.h"
#include "sql/plan/gateway_operators.h"
#include "sql/plan/guessed_lookup.h"
#include "sql/plan/placement.h"
#include "sql/plan/read_ahead.h"
#include "sql/plan/remote_claim.h"

namespace interlock::sql {
namespace {

// Returns a reference to `column`, whose type matters only if it is one of `table`.
Expression refer_to_column(ColumnId column, const TableColumns& table) {
  return make_column(column, table.contains(column)
                                 ? table.table->columns[column - table.first_column].type
                                 : Type());
}

// True if `condition` compares a column of an index of `table`, and so may select keys.
bool compares_indexed_column(const Expression& condition, const TableColumns& table) {
  return condition.kind != ExpressionKind::call &&
         std::ranges::any_of(condition.arguments, [&](const Expression& operand) {
           return operand.kind == ExpressionKind::column &&
                  std::ranges::any_of(table.table->indexes, [&](const Index& index) {
                    return std::ranges::count(index.columns, operand.index - table.first_column) !=
                           0;
                  });
         });
}

}  // namespace

bool GatewayCompiler::convert_expression(Expression& expression, const TableColumns& table,
                                         SubqueryExtractor& subqueries) const {
  // The routine must see the writes between two fetches.
  bool has_routine_read = false;
  visit_nodes(expression, [&](const Expression& node) {
    has_routine_read |= is_for_cursor_ && node.kind == ExpressionKind::subquery &&
                        has_repeated_routine_read(get_plan(), get_plan().subqueries[node.index]);
  });
  if (has_routine_read) return false;
  // As in PostgreSQL, only an index condition runs its subquery before a row reaches it.
  const bool is_lazy = subquery_timing_ == SubqueryTiming::lazy
                           ? has_subquery(expression)
                           : has_subquery_with_side_effects(get_plan(), expression);
  if (is_lazy && !compares_indexed_column(expression, table)) return false;
  if (!subqueries.extract(expression, [&](ColumnId column) { return table.contains(column); })) {
    return false;
  }
  localize_columns(expression, table);
  return true;
}

bool GatewayCompiler::convert_list(std::vector<Expression>& expressions, const TableColumns& table,
                                   SubqueryExtractor& subqueries) const {
  return std::ranges::all_of(expressions, [&](Expression& expression) {
    return convert_expression(expression, table, subqueries);
  });
}

SiteReadPlan GatewayCompiler::plan_read(const logical::Scan& scan, Conditions conditions,
                                        const Demand& demand,
                                        Conditions optional_conditions) const {
  AccessRequest request = make_access_request(scan, {}, demand);
  request.conditions = std::move(conditions);
  std::ranges::move(optional_conditions, std::back_inserter(request.optional_conditions));
  return {.path = choose_access_path(std::move(request)),
          .row_bound = demand.row_bound,
          .may_stop_early = demand.may_stop_early,
          .allows_paging = allows_paging_,
          .lookup = demand.lookup,
          .statement_index = scan.statement_index};
}

// For a select whose only subquery is that of route_by_global_keys(), and which can run twice.
OperatorPointer GatewayCompiler::place_global_lookup(const LogicalNode& node,
                                                     const Demand& demand) {
  const LogicalNode& input = node.get_if<logical::Sort>() != nullptr ? node.inputs[0] : node;
  const auto* scan = find_pipeline_source(input, false).get_if<logical::Scan>();
  if (scan == nullptr || demand.lookup || is_for_cursor_ ||
      std::ranges::none_of(scan->table->indexes, &Index::is_global)) {
    return nullptr;
  }
  const TreeSummary summary = summarize(node);
  if (summary.subqueries.size() != 1 || summary.reads_clock || has_volatile_expression(node))
    return nullptr;
  const Subquery& lookup = get_plan().subqueries[*summary.subqueries.begin()];
  const auto* entry_filter = lookup.query.get_if<logical::Filter>();
  if (!lookup.is_site_lookup || entry_filter == nullptr) return nullptr;
  const auto* entry_scan = lookup.query.inputs[0].get_if<logical::Scan>();
  if (entry_scan == nullptr) return nullptr;

  GuessedLookupPlan plan{.entry_path = choose_access_path(
                             make_access_request(*entry_scan, entry_filter->conditions, {})),
                         .site_column = allocate_column(),
                         .routed_read = place_select(node, demand)};
  if (!plan.routed_read) return nullptr;
  LogicalNode& guessed = derived_nodes_.emplace_back(node);
  visit_tree(guessed, [&](LogicalNode& member) {
    visit_expressions(member, [&](Expression& root) {
      rewrite_nodes(root, [&](Expression& part) {
        if (part.kind == ExpressionKind::subquery) part = make_column(plan.site_column, part.type);
      });
    });
  });
  plan.guessed_read = place_select(guessed, demand);
  if (!plan.guessed_read) return std::move(plan.routed_read);
  ColumnSet columns = demand.columns;
  for (const SortKey& key : demand.order) columns.insert(key.column);
  plan.columns = select_output_columns(node, columns);
  return make_guessed_lookup(std::move(plan));
}

// Each site filters and computes the outputs. For a sort it reads an index in that order, or sorts
// if there is a limit.
OperatorPointer GatewayCompiler::place_select(const LogicalNode& node, const Demand& demand) {
  const auto* sort = node.get_if<logical::Sort>();
  const LogicalNode& input = sort != nullptr ? node.inputs[0] : node;
  const auto* scan = find_pipeline_source(input, false).get_if<logical::Scan>();
  if (scan == nullptr) return nullptr;
  FlatPipeline pipeline(input);
  const std::vector<SortKey>& keys = sort != nullptr ? sort->keys : demand.order;
  ColumnSet needed = demand.columns;
  for (const SortKey& key : keys) needed.insert(key.column);
  ColumnIds columns = select_output_columns(input, needed);
  const bool is_result = arrange_as_result(node, columns);

  ProgramDefinition definition{.is_for_update = scan->is_for_update,
                               .is_for_share = scan->is_for_share,
                               .lock_wait = scan->lock_wait};
  for (const ColumnId column : columns) {
    definition.outputs.push_back(pipeline.expand(refer_to_column(column, *scan)));
  }
  std::vector<SortKey> output_keys = keys;
  Demand scan_demand = demand;
  scan_demand.order = keys;
  bool has_computed_key = false;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    output_keys[index].column = std::ranges::find(columns, keys[index].column) - columns.begin();
    const Expression& value = definition.outputs.at(output_keys[index].column);
    has_computed_key |= value.kind != ExpressionKind::column || !scan->contains(value.index);
    scan_demand.order[index].column = value.index;
  }
  if (has_computed_key) scan_demand.order.clear();

  SubqueryExtractor subqueries(*this);
  Conditions conditions = pipeline.get_conditions();
  // A subquery of the outputs must not run, or fail, unless there is a row.
  if (!pipeline.is_valid() || std::ranges::any_of(definition.outputs, has_subquery) ||
      clock_conditions_.needs_gateway(*scan, conditions) ||
      !convert_list(conditions, *scan, subqueries) ||
      !convert_list(definition.outputs, *scan, subqueries)) {
    return nullptr;
  }
  SiteReadPlan plan = plan_read(*scan, std::move(conditions), scan_demand);
  plan.columns = columns;
  plan.is_result = is_result;
  SortPlan sort_plan{{}, columns, demand.row_bound};
  if (plan.path.is_ordered) {
    plan.merge_keys = keys;
  } else if (!keys.empty()) {
    plan.is_result = false;
    sort_plan.keys = keys;
    plan.may_stop_early = false;
    if (demand.row_bound) definition.sort_keys = std::move(output_keys);
  }
  return subqueries.add_subqueries(
      make_sort(make_program_read(std::move(plan), std::move(definition)), std::move(sort_plan)));
}

// For SKIP LOCKED under a limit, a join or a filter that cannot reach its site, which would
// otherwise lock every row.
OperatorPointer GatewayCompiler::place_claim(const LogicalNode& node, const Demand& demand) {
  const logical::Scan* scan = find_skipping_scan(node, [](const logical::Scan&) { return false; });
  const auto* join = node.get_if<logical::Join>();
  const bool omits_rows = node.get_if<logical::Filter>() != nullptr ||
                          (join != nullptr && join->kind != logical::JoinKind::left);
  const bool is_limited = demand.may_stop_early || demand.row_bound;
  if (scan == nullptr || !(is_limited || omits_rows)) return nullptr;
  LogicalNode& input = derived_nodes_.emplace_back(node);
  visit_tree(input, [&](LogicalNode& descendant) {
    auto* copy = descendant.get_if<logical::Scan>();
    if (copy != nullptr && copy->first_column == scan->first_column)
      copy->lock_wait = LockWait::peek;
  });
  Demand input_demand = demand;
  input_demand.row_bound.reset();
  input_demand.may_stop_early = is_limited;
  for (ColumnId column = scan->first_column; scan->contains(column); ++column) {
    input_demand.columns.insert(column);
  }
  return make_remote_claim(compile(input, input_demand), *scan,
                           select_output_columns(node, input_demand.columns), demand.row_bound,
                           is_limited);
}

// For a Filter above a Scan, with conditions that only the gateway can test.
OperatorPointer GatewayCompiler::place_partial_filter(const LogicalNode& node,
                                                      const Demand& demand) {
  const auto* filter = node.get_if<logical::Filter>();
  const auto* scan = filter != nullptr ? node.inputs[0].get_if<logical::Scan>() : nullptr;
  if (scan == nullptr) return nullptr;
  SubqueryExtractor subqueries(*this);
  Conditions site_conditions;
  Conditions optional_conditions;
  Conditions gateway_conditions;
  Demand input_demand = demand;
  input_demand.row_bound.reset();
  const bool tests_clock = clock_conditions_.needs_gateway(*scan, filter->conditions);
  for (Expression condition : filter->conditions) {
    const bool needs_clock =
        tests_clock && clock_conditions_.is_gateway_condition(*scan, condition);
    if (!needs_clock && convert_expression(condition, *scan, subqueries)) {
      site_conditions.push_back(std::move(condition));
      continue;
    }
    add_used_columns(gateway_conditions.emplace_back(condition), input_demand.columns);
    if (!has_subquery(condition) &&
        !(needs_clock && clock_conditions_.needs_running_clock(*scan, condition)))
      localize_columns(optional_conditions.emplace_back(condition), *scan);
  }
  for (const SortKey& key : demand.order) input_demand.columns.insert(key.column);

  SiteReadPlan plan =
      plan_read(*scan, std::move(site_conditions), input_demand, std::move(optional_conditions));
  plan.columns = select_output_columns(node, input_demand.columns);
  ProgramDefinition definition{.is_for_update = scan->is_for_update,
                               .is_for_share = scan->is_for_share,
                               .lock_wait = scan->lock_wait};
  for (const ColumnId column : plan.columns) {
    localize_columns(definition.outputs.emplace_back(refer_to_column(column, *scan)), *scan);
  }
  SortPlan sort_plan{.columns = plan.columns};
  (plan.path.is_ordered ? plan.merge_keys : sort_plan.keys) = demand.order;
  OperatorPointer read = subqueries.add_subqueries(
      make_sort(make_program_read(std::move(plan), std::move(definition)), std::move(sort_plan)));
  return add_filter(std::move(read), std::move(gateway_conditions), node, input_demand);
}

// For subqueries in a Filter between a Limit and a projection with side effects, whose rows no
// read-ahead may take. Unless they use its volatile columns, they are probed for its input.
void GatewayCompiler::probe_before_side_effects(const LogicalNode& node, const Demand& demand) {
  const auto* filter = node.get_if<logical::Filter>();
  if (filter == nullptr || !demand.may_stop_early ||
      !benefits_from_read_ahead(filter->conditions) ||
      !summarize(node.inputs[0]).has_side_effects) {
    return;
  }
  ColumnSet used_columns;
  for (const Expression& condition : filter->conditions) add_used_columns(condition, used_columns);
  std::vector<ComputedColumn> columns;  // In the reverse of their order.
  const LogicalNode* source = node.inputs.data();
  for (; summarize(*source).has_side_effects; source = source->inputs.data()) {
    if (const auto* limit = source->get_if<logical::Limit>(); limit && !limit->count) continue;
    const auto* project = source->get_if<logical::Project>();
    if (project == nullptr) return;
    for (const ComputedColumn& column : std::views::reverse(project->columns)) {
      if (!used_columns.contains(column.id)) continue;
      if (is_volatile(column.value) || has_subquery(column.value)) return;
      add_used_columns(columns.emplace_back(column).value, used_columns);
    }
  }
  const TreeSummary summary = summarize(node);
  const auto locks_rows = [](const logical::Scan* scan) {
    return scan->is_for_update || scan->is_for_share;
  };
  if (summary.has_write || std::ranges::any_of(summary.scans, locks_rows)) return;
  early_probes_[source] = [columns, conditions = filter->conditions](Frame& frame) {
    for (const auto& [id, value] : std::views::reverse(columns))
      frame.values[id] = frame.evaluate(value);
    frame.evaluate_all(conditions);
  };
}

// For subqueries in a Filter between a Limit and a WITH query with side effects. Their read-ahead
// takes only the rows that the Limit still needs, so it must count those that pass.
OperatorPointer GatewayCompiler::place_limited_filter(const LogicalNode& node,
                                                      const Demand& demand) {
  const auto* filter = node.get_if<logical::Filter>();
  if (filter == nullptr || !demand.row_bound || !benefits_from_read_ahead(filter->conditions) ||
      !has_side_effects(node.inputs[0]) || !allows_read_ahead(node.inputs[0], true)) {
    return nullptr;
  }
  const Demand input_demand = make_input_demand(node, demand);
  return make_read_ahead(
      compile(node.inputs[0], input_demand),
      {.columns = select_output_columns(node.inputs[0], input_demand.columns),
       .probe = [conditions = filter->conditions](Frame& frame) { frame.evaluate_all(conditions); },
       .row_bound = demand.row_bound,
       .uses_chunk_sizer = true,
       .conditions = filter->conditions});
}

}  // namespace interlock::sql

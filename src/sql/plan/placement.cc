#include "sql/plan/placement.h"

#include "base/stack_guard.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/operators/grouping.h"
#include "sql/operators/row_operators.h"
#include "sql/operators/row_sources.h"
#include "sql/parse/nodes.h"
#include "sql/plan/clock_wait.h"
#include "sql/plan/colocation.h"
#include "sql/plan/gateway_operators.h"
#include "sql/plan/locked_row_check.h"
#include "sql/plan/numbered_statements.h"
#include "sql/plan/read_ahead.h"
#include "sql/plan/zip.h"
#include "sql/rewrite/effects.h"
#include "sql/rewrite/estimation.h"
#include "sql/rewrite/invariant_sources.h"
#include "sql/rewrite/statement_visibility.h"

namespace interlock::sql {
namespace {

constexpr double max_fragment_row_count = 2e6;

// True if a write may run between two pages of a read, which the later page would see.
bool has_interleaved_write(const LogicalPlan& plan) {
  const auto has_write = [&](const LogicalNode& node) {
    return summarize_tree(plan, node).has_write;
  };
  bool is_found = std::ranges::any_of(plan.subqueries, has_write, &Subquery::query);
  visit_tree(plan.root, [&](const LogicalNode& node) {
    is_found =
        is_found || get_write_mode(node) != logical::WriteMode::batch ||
        node.get_if<logical::Triggers>() != nullptr ||
        ((node.get_if<logical::Join>() != nullptr || node.get_if<logical::Zip>() != nullptr) &&
         has_write(node));
  });
  return is_found;
}

// True if `node` is the top of a program whose subqueries can run twice, and one of them uses no
// row.
bool has_fallible_invariant_subquery(const LogicalPlan& plan, const LogicalNode& node) {
  if (plan.subqueries.empty()) return false;
  const auto* insert = find_pipeline_source(node, false).get_if<logical::Insert>();
  const bool has_conflict_subquery =
      insert != nullptr &&
      (std::ranges::any_of(insert->assignments, has_subquery, &Assignment::value) ||
       std::ranges::any_of(insert->conditions, has_subquery));
  if (!has_conflict_subquery) {
    if (node.inputs.size() != 1) return false;
    const LogicalNode& source = find_pipeline_source(node.inputs[0], false);
    if (source.get_if<logical::Scan>() == nullptr && source.get_if<logical::Series>() == nullptr)
      return false;
  }
  bool is_found = false;
  bool has_side_effects = false;
  visit_tree(node, [&](const LogicalNode& member) {
    visit_expressions(member, [&](const Expression& root) {
      has_side_effects |= has_subquery_with_side_effects(plan, root);
      visit_nodes(root, [&](const Expression& part) {
        is_found |= part.kind == ExpressionKind::subquery &&
                    plan.subqueries[part.index].function == nullptr &&
                    !contains_kind(part, ExpressionKind::column);
      });
    });
  });
  return is_found && !has_side_effects;
}

ColumnIds list_partial_row(const logical::Group& group, const ColumnIds& partial_columns) {
  ColumnIds columns;
  for (const ComputedColumn& key : group.keys) columns.push_back(key.id);
  columns.insert(columns.end(), partial_columns.begin(), partial_columns.end());
  return columns;
}

}  // namespace

bool is_fallible_projection(const LogicalNode& node) {
  const auto* project = node.get_if<logical::Project>();
  return project != nullptr && classify_work(project->columns) != Continuation::cannot_fail;
}

bool has_subquery_with_side_effects(const LogicalPlan& plan, const Expression& expression) {
  return has_subquery(expression) &&
         summarize_tree(plan, LogicalNode{logical::Filter{{expression}}}).has_side_effects;
}

bool has_repeated_routine_read(const LogicalPlan& plan, const Subquery& subquery) {
  return (subquery.is_call || is_correlated(subquery)) &&
         summarize_tree(plan, subquery.query).has_routine_read;
}

bool must_run_to_end(const LogicalNode& statement) {
  if (statement.get_if<logical::With>() != nullptr ||
      statement.get_if<logical::Project>() != nullptr) {
    return must_run_to_end(statement.inputs.back());
  }
  return find_written_table(statement) != nullptr ||
         statement.get_if<logical::Triggers>() != nullptr;
}

GatewayCompiler::GatewayCompiler(const LogicalPlan& plan, ClusterVersion version, SiteId only_site,
                                 bool is_for_cursor)
    : PlanCompiler(plan),
      version_(version),
      only_site_(only_site),
      allows_paging_(!has_interleaved_write(plan)),
      is_for_cursor_(is_for_cursor),
      clock_conditions_(plan, version),
      statements_{{&plan.root, plan.reads_after_write ? std::optional(0U) : std::nullopt}} {
  if (!plan.version_5_feature.empty() && version < ClusterVersion::v5)
    throw_unsupported(fmt::format("{} before cluster version 5", plan.version_5_feature));
  const TreeSummary summary = summarize(plan.root);
  has_scan_that_omits_rows_ =
      std::ranges::any_of(summary.scans, &logical::Scan::omits_changed_rows);
  if (is_for_cursor && version >= ClusterVersion::v5 && !summary.has_write)
    locked_cursor_rows_ = find_locked_rows(plan.root);
}

OperatorPointer GatewayCompiler::compile(const LogicalNode& node, const Demand& demand) {
  check_stack_depth();
  if (auto probe = early_probes_.extract(&node))
    return add_read_ahead(compile(node, demand), node, demand, std::move(probe.mapped()));
  probe_before_side_effects(node, demand);
  return statements_.contains(&node) ? compile_statement(node, demand)
                                     : compile_query(node, demand);
}

OperatorPointer GatewayCompiler::compile_statement(const LogicalNode& node, const Demand& demand) {
  const ScopedValue scope(scope_, find_statement_scope(get_plan(), node));
  OperatorPointer statement = compile_query(node, demand);
  if (scope_)
    statement =
        add_statement_completion(std::move(statement), completion_, scope_->has_routine_write);
  const std::optional<std::uint32_t> index = statements_.at(&node);
  return index ? add_statement_number(std::move(statement), *index) : std::move(statement);
}

OperatorPointer GatewayCompiler::place_query(const LogicalNode& node, const Demand& demand) {
  const bool stays_at_gateway =
      (is_for_cursor_ && is_fallible_projection(node) && !is_single_row(node.inputs[0])) ||
      (locked_cursor_rows_ != nullptr && locked_cursor_rows_ != &node &&
       locked_cursor_rows_ == find_locked_rows(node));
  OperatorPointer placed =
      stays_at_gateway ? compile_node(node, demand) : place_fragment(node, demand);
  return placed ? std::move(placed) : compile_in_parts(node, demand);
}

// The check is above all nodes that pass on the locked rows, so that it follows their writes.
OperatorPointer GatewayCompiler::place_locked_row_check(const LogicalNode& node, Demand demand) {
  const bool is_cursor = &node == locked_cursor_rows_;
  if (!is_cursor && !has_scan_that_omits_rows_) return nullptr;
  std::vector<const logical::Scan*> scans = list_locked_scans(node, /*enters_limits=*/is_cursor);
  std::erase_if(scans, [&](const logical::Scan* scan) {
    return !(is_cursor || scan->omits_changed_rows) || checked_scans_.contains(scan->first_column);
  });
  if (scans.empty()) return nullptr;
  const ScopedValue outer_scans(checked_scans_, checked_scans_);
  for (const logical::Scan* scan : scans) checked_scans_.insert(scan->first_column);
  const std::shared_ptr<const LockedRowCheck> check =
      make_locked_row_check(scans, is_cursor ? cursor_index_ : *scans.front()->statement_index);
  demand.columns.insert(check->get_key_columns().begin(), check->get_key_columns().end());
  const bool reads_ahead = !must_wait_for_fetch(node) && !has_side_effects(node);
  const bool replaces_rows =
      is_cursor && demand.row_bound && reads_ahead && !has_volatile_expression(node);
  // SKIP LOCKED may omit any row, and must not claim more than the limit.
  if (!replaces_rows && !has_skipping_scan(get_plan(), node)) demand.row_bound.reset();
  const bool would_count_omitted_row =
      is_cursor && ((demand.row_bound && !replaces_rows) ||
                    list_locked_scans(node, false) != list_locked_scans(node, true));

  const auto is_unchanged = [check, would_count_omitted_row](Frame& frame) {
    Execution& execution = Execution::from(frame);
    if (LockedRowCheck::are_rows_unchanged(execution, check->submit_reads(execution))) return true;
    refuse_if(would_count_omitted_row,
              "fetching a changed row from a locking cursor with LIMIT in this form");
    return false;
  };
  const auto add_check = [&](OperatorPointer rows) {
    if (reads_ahead) rows = add_read_ahead(std::move(rows), node, demand, is_unchanged);
    return add_unchanged_row_filter(std::move(rows), is_unchanged);
  };
  OperatorPointer rows = place_query(node, demand);
  ColumnIds columns = select_output_columns(node, demand.columns);
  if (replaces_rows)
    return make_limited_locked_rows(std::move(rows), std::move(columns), *demand.row_bound,
                                    add_check);
  if (is_cursor && reads_ahead) rows = add_materialization(std::move(rows), {std::move(columns)});
  return add_check(std::move(rows));
}

std::shared_ptr<const LockedRowCheck> GatewayCompiler::make_locked_row_check(
    std::span<const logical::Scan* const> scans, std::uint32_t statement_index) {
  has_locked_row_check_ = true;
  return std::make_shared<const LockedRowCheck>(scans, statement_index);
}

OperatorPointer GatewayCompiler::compile_query(const LogicalNode& node, const Demand& demand) {
  OperatorPointer placed = place_locked_row_check(node, demand);
  if (!placed) placed = place_query(node, demand);
  MaterializationPlan plan;
  if (const auto* call = node.get_if<logical::Call>(); call != nullptr && call->is_cacheable) {
    const ColumnSet arguments = summarize(node).free_columns;
    plan.cache_key.emplace(arguments.begin(), arguments.end());
  } else if (!scope_ || scope_->materialized_query != &node) {
    return placed;
  } else if (!must_run_to_end(node)) {
    plan.row_bound = demand.row_bound;
  }
  plan.columns = select_output_columns(node, demand.columns);
  return add_materialization(std::move(placed), std::move(plan));
}

OperatorPointer GatewayCompiler::place_program(const LogicalNode& node, const Demand& demand) {
  if (OperatorPointer placed = place_global_lookup(node, demand)) return placed;
  if (OperatorPointer placed = place_select(node, demand)) return placed;
  if (OperatorPointer placed = place_claim(node, demand)) return placed;
  if (OperatorPointer placed = place_partial_filter(node, demand)) return placed;
  if (OperatorPointer placed = place_group(node)) return placed;
  return place_write(node, demand);
}

OperatorPointer GatewayCompiler::compile_in_parts(const LogicalNode& node, const Demand& demand) {
  if (subquery_timing_ != SubqueryTiming::undecided ||
      !has_fallible_invariant_subquery(get_plan(), node)) {
    if (OperatorPointer placed = place_program(node, demand)) return placed;
  } else {
    const ScopedValue timing(subquery_timing_, SubqueryTiming::eager);
    if (OperatorPointer eager = place_program(node, demand)) {
      subquery_timing_ = SubqueryTiming::lazy;
      return make_subquery_fallback(std::move(eager), compile_in_parts(node, demand));
    }
  }
  if (OperatorPointer placed = place_single_row(node, demand)) return placed;
  if (OperatorPointer placed = place_limited_filter(node, demand)) return placed;
  if (node.get_if<logical::Call>() != nullptr) return compile_call(node, demand);
  if (node.get_if<logical::Triggers>() != nullptr) return compile_triggers(node, demand);
  if (const auto* rows = node.get_if<logical::UnwrittenRows>())
    return add_written_row_filter(compile(node.inputs[0], make_input_demand(node, demand)), *rows);
  if (node.get_if<logical::Zip>() != nullptr) {
    std::vector<ZipInput> inputs;
    inputs.reserve(node.inputs.size());
    for (const LogicalNode& input : node.inputs) {
      inputs.push_back({compile(input, {demand.columns, demand.row_bound, demand.may_stop_early}),
                        select_output_columns(input, demand.columns)});
    }
    return make_zip(std::move(inputs));
  }
  if (const auto* scan = node.get_if<logical::ExternalScan>())
    return make_external_scan(*scan, demand.columns);
  return compile_node(node, demand);
}

Fragment GatewayCompiler::make_fragment(LogicalNode root, const TreeSummary& summary) const {
  Fragment fragment{.plan = {.root = std::move(root), .frame_size = get_frame_size()},
                    .parameters = {summary.free_columns.begin(), summary.free_columns.end()}};
  for (const std::uint32_t index : summary.subqueries) {
    fragment.plan.subqueries.resize(index + 1);
    fragment.plan.subqueries[index] = get_plan().subqueries[index];
  }
  return fragment;
}

OperatorPointer GatewayCompiler::place_fragment(const LogicalNode& node, const Demand& demand) {
  const auto* sort = node.get_if<logical::Sort>();
  const auto* group = node.get_if<logical::Group>();
  const LogicalNode& pipeline = sort != nullptr || group != nullptr ? node.inputs[0] : node;
  const auto* scan = find_pipeline_source(pipeline, true).get_if<logical::Scan>();
  if (scan == nullptr || !demand.order.empty() || demand.lookup ||
      (group != nullptr && !has_partial_form(*group))) {
    return nullptr;
  }
  // Without a limit, sorting at the sites would save nothing.
  const LogicalNode& root = sort != nullptr && !demand.row_bound ? pipeline : node;
  const TreeSummary summary = summarize(root);
  if (summary.scans.size() < 2 || summary.scans.size() == demand.placed_scan_count ||
      summary.needs_gateway || summary.shares_volatile_value || summary.reads_clock) {
    return nullptr;
  }
  const std::optional<std::uint32_t> statement_index = find_statement_index(summary);
  if (statement_index && std::ranges::any_of(summary.scans, &logical::Scan::needs_later_writes))
    return nullptr;
  // A site would hash the other tables again for each page, or search them for every row.
  if (!demand.row_bound && (group == nullptr || !group->keys.empty()) &&
      estimate_node(root).row_count > max_fragment_row_count) {
    return nullptr;
  }
  std::optional<std::vector<Expression>> required_sites =
      only_site_ != 0 ? std::vector<Expression>()
                      : find_required_sites(get_plan(), root, scan, summary.free_columns);
  if (!required_sites) return nullptr;

  Fragment fragment = make_fragment(root, summary);
  Conditions conditions = get_scan_conditions(pipeline);
  const bool knows_spans =
      std::erase_if(conditions, has_subquery) == 0 && (sort == nullptr || !demand.row_bound);
  SiteReadPlan plan{.path = choose_access_path(make_access_request(*scan, conditions, {})),
                    .allows_paging = allows_paging_,
                    .statement_index = statement_index};
  ColumnIds partial_columns;
  if (group != nullptr) {
    partial_columns = allocate_partial_columns(*group);
    while (fragment.partial_columns.size() < partial_columns.size()) {
      fragment.partial_columns.push_back(fragment.plan.allocate_columns());
    }
    fragment.plan.result_columns = list_partial_row(*group, fragment.partial_columns);
    plan.columns = list_partial_row(*group, partial_columns);
    plan.allows_paging &= !group->keys.empty();
  } else {
    const ColumnSet columns =
        sort != nullptr ? make_input_demand(node, demand).columns : demand.columns;
    plan.columns = select_output_columns(node, columns);
    plan.is_result = sort == nullptr && arrange_as_result(node, plan.columns);
    fragment.plan.result_columns = plan.columns;
    plan.row_bound = demand.row_bound;
    plan.may_stop_early = demand.may_stop_early && sort == nullptr;
  }
  const auto add_last_step = [&](OperatorPointer read) {
    if (group != nullptr) return make_grouping(std::move(read), {*group, partial_columns});
    if (sort == nullptr) return read;
    return make_sort(std::move(read),
                     {sort->keys, select_output_columns(node, demand.columns), demand.row_bound});
  };
  Demand alternative_demand = demand;
  alternative_demand.placed_scan_count = summary.scans.size();
  return make_fragment_read(std::move(plan), fragment, knows_spans, std::move(*required_sites),
                            add_last_step, compile_in_parts(node, alternative_demand));
}

bool GatewayCompiler::arrange_as_result(const LogicalNode& node, ColumnIds& columns) const {
  const ColumnIds& result = get_plan().result_columns;
  // A LockedRowCheck above the root must see each row.
  if (&node != &get_plan().root || !checked_scans_.empty() ||
      !std::ranges::is_permutation(columns, result)) {
    return false;
  }
  columns = result;
  return true;
}

ColumnIds GatewayCompiler::allocate_partial_columns(const logical::Group& group) {
  ColumnIds columns(2 * group.aggregates.size());
  for (ColumnId& column : columns) column = allocate_column();
  return columns;
}

OperatorPointer GatewayCompiler::place_group(const LogicalNode& node) {
  const auto* group = node.get_if<logical::Group>();
  if (group == nullptr || !has_partial_form(*group)) return nullptr;
  const auto* scan = find_pipeline_source(node.inputs[0], false).get_if<logical::Scan>();
  if (scan == nullptr || scan->omits_changed_rows) return nullptr;
  FlatPipeline pipeline(node.inputs[0]);
  SubqueryExtractor subqueries(*this);
  ProgramDefinition definition{.is_for_update = scan->is_for_update,
                               .is_for_share = scan->is_for_share,
                               .lock_wait = scan->lock_wait,
                               .is_aggregate = true,
                               .aggregates = group->aggregates};
  for (const ComputedColumn& key : group->keys) definition.outputs.push_back(key.value);
  Conditions conditions = pipeline.get_conditions();
  bool is_convertible = !clock_conditions_.needs_gateway(*scan, conditions) &&
                        convert_list(conditions, *scan, subqueries);
  visit_expressions(definition, [&](Expression& expression) {
    expression = pipeline.expand(std::move(expression));
    is_convertible = is_convertible && !reads_clock(expression) &&
                     !has_subquery_with_side_effects(get_plan(), expression) &&
                     convert_expression(expression, *scan, subqueries);
  });
  if (!is_convertible || !pipeline.is_valid()) return nullptr;

  const ColumnIds partial_columns = allocate_partial_columns(*group);
  SiteReadPlan plan = plan_read(*scan, std::move(conditions), {});
  plan.columns = list_partial_row(*group, partial_columns);
  plan.allows_paging &= !group->keys.empty();
  return subqueries.add_subqueries(make_grouping(
      make_program_read(std::move(plan), std::move(definition)), {*group, partial_columns}));
}

// The subqueries of a select list without FROM share their rounds, and the last can be the
// statement's last.
OperatorPointer GatewayCompiler::place_single_row(const LogicalNode& node, const Demand& demand) {
  std::vector<ComputedColumn> columns;
  if (const auto* values = node.get_if<logical::Values>(); values && values->rows.size() == 1) {
    for (const ColumnId id : values->columns)
      columns.push_back({id, values->rows[0][columns.size()]});
  } else if (node.get_if<logical::Project>() != nullptr && is_single_row(node.inputs[0])) {
    columns = node.get_if<logical::Project>()->columns;
  }
  ColumnSet own_columns;
  ColumnSet needed = demand.columns;
  for (const auto& [id, value] : columns) {
    own_columns.insert(id);
    add_used_columns(value, needed);
  }
  std::erase_if(columns, [&](const ComputedColumn& column) {
    return !needed.contains(column.id) && !is_declared_volatile(column.value);
  });
  if (std::ranges::none_of(columns, has_subquery, &ComputedColumn::value)) return nullptr;
  SubqueryExtractor subqueries(*this);
  for (ComputedColumn& column : columns) {
    const auto is_own_column = [&](ColumnId id) { return own_columns.contains(id); };
    if (!subqueries.extract(column.value, is_own_column, SubqueryExtractor::Policy::certain)) {
      return nullptr;
    }
  }
  const Continuation work = classify_work(columns);
  return subqueries.add_subqueries(make_projection(make_values({.rows = {{}}}), std::move(columns)),
                                   work);
}

OperatorPointer GatewayCompiler::compile_call(const LogicalNode& node, const Demand& demand) {
  const auto& call = *node.get_if<logical::Call>();
  for (std::size_t position = 0; position < node.inputs.size(); ++position)
    statements_[&node.inputs[position]] = call.statements[position].index;
  if (call.procedure) return compile_procedure(node);
  CallPlan plan{.call = call};
  for (const LogicalNode& statement : node.inputs) {
    const TreeSummary summary = summarize(statement);
    plan.subqueries.insert(plan.subqueries.end(), summary.subqueries.begin(),
                           summary.subqueries.end());
    const bool is_result = &statement == &node.inputs.back() && call.returns_rows;
    Demand outputs{is_result ? demand.columns : ColumnSet()};
    // PostgreSQL inlines any other function, and so omits its unused outputs.
    if (!is_result || call.is_volatile || !call.returns_set) {
      const ColumnIds& computed = call.statements[&statement - node.inputs.data()].computed_outputs;
      outputs.columns.insert(computed.begin(), computed.end());
    }
    if (!is_result) {
      plan.statements.push_back(compile(statement, outputs));
    } else if (call.returns_set || must_run_to_end(statement)) {
      // The statement of a VOLATILE routine sees no write that follows its first row. So it ends
      // first, unless it has a number (assign_statement_indexes()).
      const bool may_overlap_write =
          call.is_volatile && call.returns_set && (is_for_cursor_ || !allows_paging_);
      const bool has_effects =
          summary.has_side_effects && (call.returns_set || !summary.subqueries.empty());
      const bool is_incremental = is_incremental_call(node);
      if (is_incremental &&
          (!may_overlap_write || (has_effects && version_ >= ClusterVersion::v5))) {
        outputs.row_bound = demand.row_bound;
        outputs.may_stop_early = demand.may_stop_early;
      } else if (may_overlap_write || has_effects) {
        plan.materialized_columns = select_output_columns(statement, demand.columns);
        plan.defers_error = is_incremental && !has_effects;
      }
      plan.last_statement = compile(statement, outputs);
    } else {
      plan.last_statement = compile_leading_rows(statement, outputs, 1);
    }
    OperatorPointer& root = is_result ? plan.last_statement : plan.statements.back();
    if (summary.observes_clock) root = add_lock_wait(std::move(root));
    plan.may_lock_rows |= summary.may_lock_existing_rows();
  }
  return make_routine_call(std::move(plan));
}

void GatewayCompiler::configure_lookup(JoinPlan& join, bool may_stop_early) const {
  // Each chunk takes a round.
  join.max_chunk_size = 32'768;
  join.first_scan_attempt =
      has_skipping_scan(get_plan(), get_plan().root) ? SIZE_MAX : join.max_chunk_size;
  join.first_chunk_size = may_stop_early ? 128 : join.max_chunk_size;
}

SubqueryPlan::FunctionCall GatewayCompiler::compile_function(
    const SessionFunction& function) const {
  return std::bind_front(call_session_function, std::cref(function));
}

bool GatewayCompiler::allows_read_ahead(const LogicalNode& input, bool may_stop_early) const {
  if (may_stop_early && summarize(input).has_side_effects) return false;
  // The calls for a row must follow the write of the row before it.
  return !(has_row_by_row_write() && has_volatile_expression(input)) &&
         !reads_streaming_write(input);
}

OperatorPointer GatewayCompiler::add_read_ahead(OperatorPointer input,
                                                const LogicalNode& input_node,
                                                const Demand& input_demand, Probe probe) {
  if (!allows_read_ahead(input_node, input_demand.may_stop_early)) return input;
  // A row that has passed a cursor's LockedRowCheck must not wait for a later fetch.
  const bool has_cursor_check = locked_cursor_rows_ != nullptr && checked_scans_.empty() &&
                                find_locked_rows(input_node) == locked_cursor_rows_;
  return make_read_ahead(std::move(input),
                         {select_output_columns(input_node, input_demand.columns), std::move(probe),
                          input_demand.row_bound, input_demand.may_stop_early,
                          input_demand.may_stop_early && has_side_effects(input_node),
                          has_cursor_check || must_wait_for_fetch(input_node)});
}

}  // namespace interlock::sql

// The part of GatewayCompiler that places INSERT, UPDATE and DELETE.

#include "sql/execute/update_plan.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"
#include "sql/operators/row_operators.h"
#include "sql/parse/nodes.h"
#include "sql/plan/clock_wait.h"
#include "sql/plan/colocation.h"
#include "sql/plan/gateway_operators.h"
#include "sql/plan/placement.h"
#include "sql/plan/site_write.h"
#include "sql/plan/upsert_batches.h"
#include "sql/rewrite/effects.h"

namespace interlock::sql {
namespace {

// Localizes an expression of ON CONFLICT DO UPDATE, in which the proposed row follows the table's.
void convert_conflict_expression(Expression& expression, const logical::Insert& insert,
                                 SubqueryExtractor& subqueries, bool is_lazy) {
  const TableColumns excluded{insert.table, insert.first_excluded_column};
  const auto is_row_column = [&](ColumnId id) {
    return insert.contains(id) || excluded.contains(id);
  };
  refuse_if(is_lazy
                ? !subqueries.extract_guarded(expression, is_row_column)
                : !subqueries.extract(expression, is_row_column, SubqueryExtractor::Policy::forced),
            "a correlated subquery or a volatile call in ON CONFLICT DO UPDATE");
  rewrite_nodes(expression, [&](Expression& node) {
    if (node.kind != ExpressionKind::column) return;
    if (!excluded.contains(node.index)) return localize_columns(node, insert);
    node.index = node.index - excluded.first_column + insert.table->columns.size();
  });
}

// Only a trigger can assign the site column another value than that of one of the two rows. Those
// differ only if the arbiter is a global key, whose changes the site reports anyway.
bool has_trigger_that_moves_rows(const logical::Insert& insert) {
  const std::uint32_t position = insert.table->get_primary_key().columns.front();
  const auto site = std::ranges::find(insert.assignments, position, &Assignment::column);
  return insert.table->fixed_site == 0 && site != insert.assignments.end() &&
         site->value != make_column(insert.first_column + position, site->value.type) &&
         site->value != make_column(insert.first_excluded_column + position, site->value.type);
}

// True if `write`, an Insert, may change the primary key of a row that another write of `scope`
// verifies. That write must skip the row, and not take its absence for a routine's change.
bool must_report_old_keys(const LogicalNode& write, const std::optional<StatementScope>& scope) {
  return scope &&
         may_remove_values(write, find_written_table(write)->table->get_primary_key().columns) &&
         std::ranges::any_of(scope->list_other_writes(write), [](const LogicalNode* other) {
           const auto* modify = other->get_if<logical::Modify>();
           return modify != nullptr && modify->verifies_rows;
         });
}

ProgramDefinition define_insertion(const LogicalNode& write,
                                   const std::optional<StatementScope>& scope) {
  const auto& insert = *write.get_if<logical::Insert>();
  return {.kind = ProgramKind::insert,
          .assignments = insert.assignments,
          .conflict_action = insert.conflict_action,
          .conflict_index_positions = insert.conflict_index_positions,
          .moves_conflicting_rows = has_trigger_that_moves_rows(insert),
          .reports_old_keys = must_report_old_keys(write, scope),
          .reports_whole_rows = insert.reports_whole_rows};
}

// Returns the condition that the stored row equals the one that the gateway has read.
Expression make_unchanged_row_filter(const logical::Modify& modify) {
  Conditions conditions;
  for (const Column& column : modify.table->columns) {
    const std::uint32_t position = conditions.size();
    conditions.push_back(
        make_not({.kind = ExpressionKind::is_distinct,
                  .type = TypeId::boolean,
                  .arguments = {make_column(position, column.type),
                                make_parameter(modify.first_column + position, column.type)}}));
  }
  return make_and(std::move(conditions));
}

ProgramDefinition define_modification(const logical::Modify& modify,
                                      std::vector<Expression> outputs, bool advances_clock) {
  return {.kind = modify.assignments.empty() ? ProgramKind::erase : ProgramKind::update,
          .filter =
              modify.conditions.empty() ? std::nullopt : std::optional(make_and(modify.conditions)),
          .outputs = std::move(outputs),
          .assignments = modify.assignments,
          .advances_clock = advances_clock};
}

// False if `write` certainly has at most one row in each operation.
bool may_write_several_rows(const LogicalNode& write) {
  if (get_write_mode(write) != logical::WriteMode::batch) return false;
  if (const auto* insert = write.get_if<logical::Insert>())
    return !write.inputs.empty() || insert->templates.size() > 1;
  const auto* scan = find_pipeline_source(write.inputs[0], false).get_if<logical::Scan>();
  return scan == nullptr || !selects_single_row(*scan, get_scan_conditions(write.inputs[0]));
}

// True if `write` reads the clock for the rows that it writes, other than in its input.
bool reads_clock_for_rows(const LogicalNode& write) {
  const auto* insert = write.get_if<logical::Insert>();
  return std::ranges::any_of(
             insert != nullptr ? insert->assignments : write.get_if<logical::Modify>()->assignments,
             reads_clock, &Assignment::value) ||
         (insert != nullptr && std::ranges::any_of(insert->conditions, reads_clock));
}

// Visits the expressions of `definition` that define_modification() has not localized.
void visit_inputs(ProgramDefinition& definition, absl::FunctionRef<void(Expression&)> visitor) {
  if (definition.filter) visitor(*definition.filter);
  for (Assignment& assignment : definition.assignments) visitor(assignment.value);
}

// Calls `extract` for `value`, an assigned expression, if it `needs_input`. In a sum with a column
// of `table` only the operands are extracted, so that the site can still reserve that column.
void extract_inputs(Expression& value, const TableColumns& table,
                    absl::FunctionRef<bool(const Expression&)> needs_input,
                    absl::FunctionRef<void(Expression&)> extract) {
  if (!needs_input(value)) return;
  const auto is_exact = [](const Expression& node) {
    return node.type.is_integer() || node.type.id == TypeId::numeric;
  };
  const bool is_sum = value.kind == ExpressionKind::cast ||
                      (value.kind == ExpressionKind::call &&
                       (value.function->name == "+" || value.function->name == "-"));
  if (!is_sum || !is_exact(value) || !std::ranges::all_of(value.arguments, is_exact) ||
      std::ranges::none_of(find_columns(value), [&](ColumnId id) { return table.contains(id); })) {
    return extract(value);
  }
  for (Expression& operand : value.arguments) extract_inputs(operand, table, needs_input, extract);
}

// True if `write`, a Modify above a pipeline of one scan, adds to counters that this scan locks.
bool locks_counter_in_scan(const LogicalNode& write) {
  const auto& modify = *write.get_if<logical::Modify>();
  return find_pipeline_source(write.inputs[0], false).get_if<logical::Scan>()->is_for_update &&
         !estimate_update_access(modify).adds.empty();
}

}  // namespace

// `node` is a write, or the Project nodes of its RETURNING, which the site computes if it can.
OperatorPointer GatewayCompiler::place_write(const LogicalNode& node, const Demand& demand) {
  const LogicalNode& write = find_pipeline_source(node, false);
  const TableColumns* table = write.get_if<logical::Insert>();
  if (table == nullptr) table = write.get_if<logical::Modify>();
  if (table == nullptr) return nullptr;

  std::vector<std::uint32_t> recorded_indexes;
  if (scope_) recorded_indexes = scope_->list_recorded_indexes(write);
  ColumnSet needed_columns = demand.columns;
  for (const std::uint32_t index_position : recorded_indexes) {
    for (const std::uint32_t position : table->table->indexes[index_position].list_used_columns())
      needed_columns.insert(table->first_column + position);
  }

  const auto* insert = write.get_if<logical::Insert>();
  const bool logs_keys =
      insert != nullptr ? insert->logs_keys : write.get_if<logical::Modify>()->logs_keys;
  for (const std::uint32_t position : table->table->get_primary_key().columns) {
    if (logs_keys) needed_columns.insert(table->first_column + position);
  }

  FlatPipeline pipeline(node);
  Returning returning;
  ColumnSet used_columns;
  for (const ColumnId column : select_output_columns(node, needed_columns)) {
    if (table->contains(column)) {
      returning.outputs.push_back(
          make_column(column, table->table->columns[column - table->first_column].type));
    } else if (pipeline.defines_column(column)) {
      returning.outputs.push_back(pipeline.expand(make_column(column, {})));
      add_used_columns(returning.outputs.back(), used_columns);
    } else {
      used_columns.insert(column);
      returning.passes_input_columns = true;
      continue;
    }
    returning.columns.push_back(column);
  }
  for (const ColumnId column : select_output_columns(write, used_columns)) {
    if (!table->contains(column)) returning.input_columns.insert(column);
  }
  SubqueryExtractor subqueries(*this);
  const auto is_row_column = [&](ColumnId column) {
    return table->contains(column) || returning.input_columns.contains(column);
  };
  const auto convert_output = [&](Expression& output) {
    if (subquery_timing_ == SubqueryTiming::lazy && has_subquery(output)) return false;
    return !has_subquery_with_side_effects(get_plan(), output) &&
           subqueries.extract(output, is_row_column) &&
           convert_expression(output, *table, subqueries);
  };
  if (!pipeline.is_valid() || !pipeline.get_conditions().empty() ||
      !std::ranges::all_of(returning.outputs, convert_output)) {
    return nullptr;
  }

  const ChangeReporter reporter(
      *table->table, insert != nullptr
                         ? define_insertion(write, scope_)
                         : define_modification(*write.get_if<logical::Modify>(), {}, false));
  const WriteCompletion::TablePlan* completion = nullptr;
  if (reporter.is_needed()) {
    completion = &completion_->add_table(get_plan(), table->table,
                                         insert == nullptr || !insert->assignments.empty());
  }
  const bool advances_clock = reads_clock_for_rows(write) && may_write_several_rows(write);
  returning.advances_clock = advances_clock;
  OperatorPointer placed;
  if (insert != nullptr) {
    placed = compile_insert(write, std::move(returning), subqueries, completion);
  } else {
    const bool is_batch = get_write_mode(write) == logical::WriteMode::batch;
    if (is_batch) placed = place_modify(write, returning);
    // A second round costs less than an exclusive lock on a counter that could be reserved.
    const bool keeps_reservation = placed && locks_counter_in_scan(write);
    if (!placed) placed = compile_keyed_modify(write, returning);
    if (is_batch && !keeps_reservation)
      placed = add_write_fragment(write, returning, std::move(placed));
  }
  if (completion != nullptr && get_write_mode(write) == logical::WriteMode::batch) {
    placed = add_write_completion(std::move(placed), reporter.runs_at_site());
    if (!scope_) placed = add_statement_completion(std::move(placed), completion_);
  }
  const bool must_read_rows = advances_clock || logs_keys || !recorded_indexes.empty();
  if (advances_clock) placed = add_clock_wait(std::move(placed));
  if (logs_keys) placed = add_key_logging(std::move(placed), *table);
  if (!recorded_indexes.empty())
    placed = add_key_recording(std::move(placed), *table, std::move(recorded_indexes));
  // The next write may start before anything has read these rows.
  if (must_read_rows && get_write_mode(write) != logical::WriteMode::streaming) {
    placed = add_materialization(std::move(placed),
                                 {.columns = select_output_columns(node, demand.columns)});
  }
  return subqueries.add_subqueries(std::move(placed));
}

OperatorPointer GatewayCompiler::compile_triggers(const LogicalNode& node, const Demand& demand) {
  Demand write_demand;
  std::vector<CompiledTrigger> calls;
  for (const logical::TriggerCall& trigger : node.get_if<logical::Triggers>()->calls) {
    refuse_if(
        trigger.source == logical::TriggerSource::upserted_row && version_ < ClusterVersion::v5,
        "ON CONFLICT DO UPDATE with an AFTER trigger before every node is upgraded");
    const LogicalNode& call = node.inputs[calls.size() + 1];
    write_demand.columns.merge(summarize(call).free_columns);
    calls.push_back({trigger, compile(call, {})});
  }
  ColumnIds columns = select_output_columns(node.inputs[0], write_demand.columns);
  write_demand.columns.insert(demand.columns.begin(), demand.columns.end());
  return add_trigger_calls(compile(node.inputs[0], write_demand), std::move(columns),
                           std::move(calls));
}

OperatorPointer GatewayCompiler::compile_insert(const LogicalNode& node, Returning returning,
                                                SubqueryExtractor& subqueries,
                                                const WriteCompletion::TablePlan* completion) {
  const auto& insert = *node.get_if<logical::Insert>();
  ProgramDefinition definition = define_insertion(node, scope_);
  if (!insert.conditions.empty()) definition.filter = make_and(insert.conditions);
  definition.advances_clock = returning.advances_clock;
  definition.reports_rejected_rows =
      definition.filter && completion != nullptr &&
      (insert.reports_whole_rows ||
       !list_assigned_global_keys(*completion, insert.assignments).empty());
  const bool is_batch = insert.mode == logical::WriteMode::batch;
  std::vector<ComputedColumn> row_parameters;
  visit_expressions(definition, [&](Expression& expression) {
    refuse_if(has_subquery_with_side_effects(get_plan(), expression),
              "a volatile call in ON CONFLICT DO UPDATE");
    rewrite_nodes(expression, [&](Expression& part) {
      if (is_batch || part.kind != ExpressionKind::subquery || !find_columns(part).empty()) return;
      const ColumnId id = allocate_column();
      row_parameters.push_back({id, std::exchange(part, make_parameter(id, part.type))});
    });
    convert_conflict_expression(expression, insert, subqueries,
                                subquery_timing_ == SubqueryTiming::lazy);
  });
  definition.outputs = std::move(returning.outputs);
  const Table& table = *insert.table;
  const bool has_other_write = scope_ && !scope_->list_other_writes(node).empty();
  if (insert.conflict_action == ConflictAction::do_update &&
      (!node.inputs.empty() || insert.templates.size() > 1) &&
      (!is_batch || definition.moves_conflicting_rows ||
       (has_other_write && definition.conflict_index_positions.size() > 1) ||
       std::ranges::any_of(definition.conflict_index_positions, [&](std::uint32_t position) {
         return table.indexes[position].is_global();
       }))) {
    for (const std::uint32_t position : list_arbiter_columns(table, definition)) {
      definition.outputs.push_back(make_column(position, table.columns[position].type));
      returning.columns.push_back(allocate_column());
    }
  }

  std::vector<logical::RowTemplate> templates = insert.templates;
  OperatorPointer input;
  if (node.inputs.empty()) {
    for (logical::RowTemplate& row : templates) {
      for (Expression& column : row.columns) {
        if (is_batch) subqueries.extract(column, [](ColumnId) { return false; });
      }
    }
  } else if (OperatorPointer placed =
                 completion != nullptr || !is_batch || get_plan().is_staged
                     ? nullptr
                     : place_series_insert(node, definition, returning.columns)) {
    return placed;
  } else {
    input = compile(node.inputs[0], make_input_demand(node, {}));
    templates.front().follows_side_effects = has_side_effects(node.inputs[0]);
  }
  return make_row_insert(std::move(input), std::move(templates),
                         Program(insert.table, std::move(definition)), std::move(returning.columns),
                         completion, insert.mode, std::move(row_parameters), has_other_write);
}

// For rows that depend only on a series of integers, and all go to one site.
OperatorPointer GatewayCompiler::place_series_insert(const LogicalNode& node,
                                                     ProgramDefinition definition,
                                                     const ColumnIds& columns) {
  const auto& insert = *node.get_if<logical::Insert>();
  const auto* series = find_pipeline_source(node.inputs[0], false).get_if<logical::Series>();
  if (series == nullptr || !series->first.type.is_integer() ||
      !insert.templates.front().identity_columns.empty() ||
      insert.conflict_action == ConflictAction::do_update) {
    return nullptr;
  }
  FlatPipeline pipeline(node.inputs[0]);
  std::vector<Expression> conditions = pipeline.get_conditions();
  for (const Expression& column : insert.templates.front().columns) {
    definition.series_columns.push_back(pipeline.expand(column));
  }
  // To the program, the number is the only column of a table.
  const TableColumns number{std::make_shared<const Table>(Table{.columns = {Column()}}),
                            series->column};
  SubqueryExtractor subqueries(*this);
  if (!pipeline.is_valid() || std::ranges::any_of(definition.series_columns, reads_clock) ||
      std::ranges::any_of(conditions, reads_clock) ||
      !convert_list(conditions, number, subqueries) ||
      !convert_list(definition.series_columns, number, subqueries)) {
    return nullptr;
  }
  Expression site =
      insert.table->fixed_site != 0
          ? Expression()
          : definition.series_columns[insert.table->get_primary_key().columns.front()];
  if (!is_row_independent(site)) return nullptr;
  definition.kind = ProgramKind::insert_series;
  if (!conditions.empty()) definition.filter = make_and(std::move(conditions));
  return subqueries.add_subqueries(make_series_insert(
      *series, std::move(site), Program(insert.table, std::move(definition)), columns));
}

// For a write with joins or subqueries, in case all their rows are at one site.
OperatorPointer GatewayCompiler::add_write_fragment(const LogicalNode& node,
                                                    const Returning& returning,
                                                    OperatorPointer alternative) {
  if (const TreeSummary whole = summarize(node); returning.passes_input_columns ||
                                                 whole.scans.size() < 2 ||
                                                 (whole.reads_clock && !returning.advances_clock)) {
    return alternative;
  }
  const auto& modify = *node.get_if<logical::Modify>();
  if (modify.table->is_replicated) return alternative;  // That writes the home site's copy.
  ProgramDefinition definition =
      define_modification(modify, returning.outputs, returning.advances_clock);
  logical::Project project;
  visit_inputs(definition, [&](Expression& expression) {
    extract_inputs(expression, modify, has_subquery, [&](Expression& value) {
      const ColumnId column = allocate_column();
      project.columns.push_back({column, std::exchange(value, make_column(column, value.type))});
    });
    localize_columns(expression, modify);
  });
  if (version_ < ClusterVersion::v5 && must_sample_clock(definition)) return alternative;
  LogicalNode root = node.inputs[0];
  if (!project.columns.empty()) root = make_logical_node(std::move(project), std::move(root));
  TreeSummary summary = summarize(root);
  std::optional<std::vector<Expression>> sites =
      only_site_ != 0 ? std::vector{make_constant(Value(only_site_), TypeId::integer)}
                      : find_required_sites(get_plan(), root, nullptr, summary.free_columns);
  if (summary.needs_gateway || summary.reads_clock || find_statement_index(summary) || !sites ||
      sites->empty())
    return alternative;

  const ColumnSet outputs = get_output_set(root);
  ColumnIds input_columns;
  for (const ColumnId column : find_used_parameters(definition)) {
    if (outputs.contains(column)) {
      input_columns.push_back(column);
    } else {
      summary.free_columns.insert(column);
    }
  }
  Fragment fragment = make_fragment(std::move(root), summary);
  fragment.plan.result_columns = std::move(input_columns);
  fragment.write = {modify, std::move(definition)};
  return make_fragment_write(fragment, std::move(*sites), returning.columns,
                             std::move(alternative));
}

// For rows that their site can select and change by itself, in one round.
OperatorPointer GatewayCompiler::place_modify(const LogicalNode& node, const Returning& returning) {
  const auto* scan = find_pipeline_source(node.inputs[0], false).get_if<logical::Scan>();
  if (scan == nullptr || scan->statement_index || !returning.input_columns.empty()) return nullptr;
  FlatPipeline pipeline(node.inputs[0]);
  SubqueryExtractor subqueries(*this);
  Conditions conditions = pipeline.get_conditions();
  ProgramDefinition definition = define_modification(*node.get_if<logical::Modify>(),
                                                     returning.outputs, returning.advances_clock);
  if (definition.filter)
    conditions.push_back(pipeline.expand(*std::exchange(definition.filter, {})));
  if (clock_conditions_.needs_gateway(*scan, conditions) ||
      !convert_list(conditions, *scan, subqueries))
    return nullptr;
  for (Assignment& assignment : definition.assignments) {
    assignment.value = pipeline.expand(std::move(assignment.value));
    if (has_subquery_with_side_effects(get_plan(), assignment.value) ||
        !convert_expression(assignment.value, *scan, subqueries)) {
      return nullptr;
    }
  }
  if (!pipeline.is_valid() || (version_ < ClusterVersion::v5 && must_sample_clock(definition)))
    return nullptr;
  SiteReadPlan plan = plan_read(*scan, std::move(conditions), {});
  if (!plan.path.selects_unique_keys() && !definition.advances_clock &&
      std::ranges::any_of(definition.assignments, reads_clock, &Assignment::value)) {
    return nullptr;
  }
  plan.columns = returning.columns;
  plan.allows_paging = false;
  return subqueries.add_subqueries(make_program_read(std::move(plan), std::move(definition)));
}

// The gateway reads and locks the rows, and then changes them by their primary keys.
OperatorPointer GatewayCompiler::compile_keyed_modify(const LogicalNode& node,
                                                      Returning returning) {
  const auto& modify = *node.get_if<logical::Modify>();
  ProgramDefinition definition =
      define_modification(modify, std::move(returning.outputs), returning.advances_clock);
  ColumnIds input_columns(returning.input_columns.begin(), returning.input_columns.end());
  const ColumnIds outputs = get_output_columns(node.inputs[0]);
  const auto is_other_input = [&](ColumnId column) {
    return !modify.contains(column) && std::ranges::count(outputs, column) != 0;
  };
  logical::Project project;
  Demand demand{std::move(returning.input_columns)};
  const auto needs_gateway = [&](const Expression& value) {
    // A mirror may answer the read, so the site could compare the clock with a newer row.
    if (compares_clock_with_column(value)) return true;
    // An assignment must not fail for a row that the site's conditions reject.
    return has_subquery(value) || (reads_clock(value) && !definition.advances_clock) ||
           (modify.conditions.empty() && std::ranges::any_of(find_columns(value), is_other_input));
  };
  visit_inputs(definition, [&](Expression& expression) {
    extract_inputs(expression, modify, needs_gateway, [&](Expression& value) {
      const ColumnId column = input_columns.emplace_back(allocate_column());
      demand.columns.insert(column);
      project.columns.push_back({column, std::exchange(value, make_column(column, value.type))});
    });
    for (const ColumnId column : find_columns(expression)) {
      if (is_other_input(column) && demand.columns.insert(column).second)
        input_columns.push_back(column);
    }
    localize_columns(expression, modify);
  });
  visit_read_columns(node, [&](ColumnId column) { demand.columns.insert(column); });
  if (modify.verifies_rows) {
    definition.filter = make_unchanged_row_filter(modify);
    for (ColumnId column = modify.first_column; modify.contains(column); ++column)
      demand.columns.insert(column);
  }
  // The new columns are beyond the frame of a fragment, so the Project stays at the gateway.
  OperatorPointer input = add_projection(node.inputs[0], project.columns, demand);
  return make_keyed_write(std::move(input), modify, std::move(input_columns),
                          Program(modify.table, std::move(definition)),
                          std::move(returning.columns));
}

}  // namespace interlock::sql

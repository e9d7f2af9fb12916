#include "sql/bind/plpgsql_binder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <iterator>
#include <ranges>

#include "sql/bind/expression_binder.h"
#include "sql/bind/late_binding.h"
#include "sql/bind/plpgsql_expressions.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/deparser.h"
#include "sql/parse/option_text.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

using plpgsql::Statement;
using plpgsql::StatementKind;
using procedure::Step;
using procedure::StepKind;

// In the order of procedure::error_fields.
constexpr auto diagnostic_names = std::to_array<std::string_view>(
    {"returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint", "table_name",
     "column_name", "constraint_name"});

Expression make_boolean(bool value) { return make_constant(Value(value), TypeId::boolean); }

// False if the last of `statements` always returns, jumps or raises an error.
bool may_reach_end(std::span<const Statement> statements) {
  if (statements.empty()) return true;
  const Statement& last = statements.back();
  if (last.kind == StatementKind::return_value) return !last.word.empty();
  if (last.kind == StatementKind::raise) return !last.word.empty() && last.word != "exception";
  return last.kind != StatementKind::jump || last.sql[0].has_value();
}

// `utility` is a statement for which is_utility_statement() holds.
bool returns_rows(const Node& utility) {
  return utility.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT ||
         utility.node_case == PG_QUERY__NODE__NODE_EXPLAIN_STMT ||
         utility.node_case == PG_QUERY__NODE__NODE_FETCH_STMT ||
         utility.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT;
}

// Returns SET or RESET as a call of set_config().
ParsedStatement convert_setting(const PgQuery__VariableSetStmt& node) {
  const bool has_value = node.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE;
  refuse_if(!has_value && node.kind != PG_QUERY__VARIABLE_SET_KIND__VAR_SET_DEFAULT &&
                node.kind != PG_QUERY__VARIABLE_SET_KIND__VAR_RESET,
            "this form of SET or RESET in PL/pgSQL");
  return parse_query(fmt::format("SELECT pg_catalog.set_config({}, {}, {})",
                                 quote_literal(node.name),
                                 has_value ? quote_literal(get_assigned_text(node)) : "NULL",
                                 node.is_local != 0))
      .front();
}

// What the late statements of a routine share.
struct LateRoutine {
  SavedRoutineContext context;
  Signature signature;
};

// Lowers the control flow to procedure::Step.
class ProcedureBinder {
 public:
  // `late_routine` is null unless the routine is late. `source` owns the statements.
  ProcedureBinder(BindContext& context, const Signature& signature, LogicalNode& node,
                  std::shared_ptr<const LateRoutine> late_routine,
                  std::shared_ptr<const void> source)
      : context_(context),
        signature_(signature),
        builder_(context, node),
        late_routine_(std::move(late_routine)),
        sources_{std::move(source)} {
    builder_.is_late = late_routine_ != nullptr;
  }

  // Returns the variables of the results.
  ColumnIds bind_program(const plpgsql::Program& program) {
    builder_.scope.conflict_rule = program.variable_conflict;
    Steps& steps = builder_.procedure.block.body;
    declare_parameters(steps);
    if (signature_.has_row_flag()) {
      state_.row_flag = builder_.allocate_variable(TypeId::boolean);
      if (!needs_value()) steps.push_back(make_assignment(*state_.row_flag, make_boolean(true)));
    }
    state_.found =
        builder_.declare_variable("found", builder_.allocate_variable(TypeId::boolean)).value;
    state_.row_count = builder_.allocate_variable(TypeId::bigint);
    builder_.procedure.found = state_.found.index;
    builder_.procedure.row_count = state_.row_count.index;
    steps.push_back(make_assignment(state_.found, make_boolean(false)));
    steps.push_back(make_assignment(state_.row_count, make_constant(Value(0), TypeId::bigint)));
    try {
      bind_statement(program.block, steps);
    } catch (const Error& error) {
      // This may be a consequence, such as a record that has no fields.
      throw builder_.first_deferred_error.value_or(error);
    }
    builder_.replace_refused_queries();
    if (needs_value() && !signature_.returns_set) {
      steps.push_back(make_failure(error_code::function_executed_no_return_statement,
                                   "control reached end of function without RETURN"));
    }
    ColumnIds ids;
    for (const Variable& result : state_.results) ids.push_back(result.value.index);
    if (state_.row_flag) ids.push_back(state_.row_flag->index);
    return ids;
  }

 private:
  struct Label {
    std::string name;
    std::uint32_t number = 0;
    bool is_loop = false;
  };

  // What a statement has of the enclosing ones, besides their variables.
  struct State {
    std::vector<Variable> results;
    std::optional<Expression> row_flag;  // See Signature::has_row_flag().
    Expression found;
    Expression row_count;
    std::vector<Expression> current_error;  // The error_fields, inside a handler.
    std::vector<Label> labels;
  };

  // The values of USING, which are consecutive variables.
  struct DynamicParameters {
    ColumnId first_id = 0;
    std::vector<Type> types;
  };

  using LateBinder = std::function<void(ProcedureBinder&, const Row& values, Steps&)>;

  // Returns a step that calls `bind` when it is reached, with a binder in the state of this one.
  Step make_late_step(LateBinder bind) {
    const auto bind_call = [bind = std::move(bind), routine = late_routine_, sources = sources_,
                            scope = builder_.scope, label_count = builder_.label_count,
                            state = state_](BindContext& context, const LateInput& input) {
      routine->context.restore_context(context);
      LogicalNode node{logical::Call{.is_volatile = routine->signature.is_volatile}};
      bind_in_routine(context, routine->signature, [&] {
        ProcedureBinder binder(context, routine->signature, node, routine, nullptr);
        binder.sources_ = sources;
        binder.state_ = state;
        ProcedureBuilder& builder = binder.builder_;
        builder.is_trigger = routine->signature.returns_trigger;
        builder.label_count = label_count;
        builder.scope.conflict_rule = scope.conflict_rule;
        builder.procedure.found = state.found.index;
        builder.procedure.row_count = state.row_count.index;
        builder.restore_variables(scope.variables, input.records, builder.procedure.block.body);
        bind(binder, input.values, builder.procedure.block.body);
        builder.replace_refused_queries();
        context.variables = nullptr;
      });
      refuse_if(
          routine->context.has_own_scope() && !context.shared->scopes.get_changes().changes.empty(),
          "changing search_path or role in a routine with EXECUTE and its own search_path");
      return node;
    };
    builder_.procedure.is_late = true;
    return {.kind = StepKind::bind_late,
            .late_statement = std::make_shared<LateStatement>(LateStatement{.bind = bind_call})};
  }

  // Evaluates the text and the parameters of EXECUTE. A late step then binds that text.
  void bind_dynamic_sql(const Statement& statement, Steps& steps) {
    const Expression text = builder_.bind_value(statement.dynamic_sql[0], TypeId::text, steps);
    steps.push_back(make_branch(make_is_null(text),
                                {make_failure(error_code::null_value_not_allowed,
                                              "query string argument of EXECUTE is null")}));
    std::vector<Expression> arguments;
    for (const plpgsql::Sql& argument : std::span(statement.dynamic_sql).subspan(1))
      arguments.push_back(builder_.bind_value(argument, {}, steps));
    DynamicParameters parameters{context_.get_plan().frame_size};
    for (const Expression& argument : arguments) {
      parameters.types.push_back(argument.type);
      steps.push_back(make_assignment(builder_.allocate_variable(argument.type), argument));
    }
    Step step = make_late_step(
        [&statement, parameters](ProcedureBinder& binder, const Row& values, Steps& body) {
          const auto commands = plpgsql::parse_dynamic_sql(values.front().get_string());
          if (commands.size() != 1 && statement.kind != StatementKind::query)
            throw Error(error_code::invalid_cursor_definition, "a cursor needs exactly one query");
          if (commands.empty() && !statement.targets.empty()) throw make_into_error();
          for (const ParsedStatement& command : commands) {
            const auto copy = std::make_shared<Statement>(statement);
            copy->dynamic_sql.clear();
            copy->sql[0] = command;
            if (&command != &commands.back()) *copy = {.kind = copy->kind, .sql = {command}};
            binder.bind_command(copy, parameters, commands.size() > 1, body);
          }
        });
    step.values = {text};
    steps.push_back(std::move(step));
  }

  // `statement` has the text of EXECUTE. With `is_late`, an earlier command may change its meaning.
  void bind_command(const std::shared_ptr<const Statement>& statement,
                    const DynamicParameters& parameters, bool is_late, Steps& steps) {
    if (is_late) {
      return steps.push_back(make_late_step([=](ProcedureBinder& binder, const Row&, Steps& body) {
        binder.bind_command(statement, parameters, false, body);
      }));
    }
    sources_.push_back(statement);
    dynamic_parameters_ = parameters;
    if (statement->kind != StatementKind::query) return bind_variant(*statement, steps);
    const Expression was_found = builder_.allocate_variable(TypeId::boolean);
    steps.push_back(make_assignment(was_found, state_.found));
    bind_variant(*statement, steps);
    steps.push_back(make_assignment(state_.found, was_found));
  }

  // Binds sql[0] of `statement`. The text of EXECUTE sees its parameters instead of the variables.
  BoundQuery bind_source(const Statement& statement) {
    const Node& node = *statement.sql[0].value().node;
    if (!dynamic_parameters_) return sql::bind_statement(context_, node);
    BindContext context = context_;
    context.variables = nullptr;
    context.first_parameter = dynamic_parameters_->first_id;
    context.parameter_types = dynamic_parameters_->types;
    context.parameter_names.assign(context.parameter_types.size(), "");
    return sql::bind_statement(context, node);
  }

  static Error make_into_error() {
    return {error_code::syntax_error, "INTO used with a command that cannot return data"};
  }

  bool needs_value() const {
    return !signature_.results.empty() && signature_.output_parameters.empty();
  }

  void declare_trigger_variables(Steps& steps) {
    builder_.is_trigger = true;
    const std::size_t column_count = signature_.trigger_column_count;
    std::array<std::vector<Variable>, 2> records;
    for (std::size_t index = 0; index < signature_.parameters.size(); ++index) {
      const auto& [name, type] = signature_.parameters[index];
      const Expression value = make_parameter(context_.first_parameter + index, type);
      if (index < 2 * column_count) {
        records.at(index / column_count)
            .push_back(
                {.name = name, .value = value, .domain = signature_.parameter_domains[index]});
      } else {
        builder_.declare_variable(name, value);
      }
    }
    for (std::size_t index = 0; index < records.size(); ++index) {
      Variable& record = builder_.declare_variable(index == 0 ? "old" : "new",
                                                   builder_.allocate_variable(TypeId::boolean));
      steps.push_back(make_assignment(
          record.value,
          make_boolean(signature_.null_record.find(record.name) == std::string_view::npos)));
      record.kind = Variable::Kind::row;
      record.fields = std::move(records.at(index));
    }
    for (const auto& [name, type] : signature_.results)
      state_.results.push_back({name, builder_.allocate_variable(type)});
  }

  void return_unless_null(const plpgsql::Sql& sql, Steps& steps) {
    BoundQuery row = builder_.bind_row(sql);
    if (row.outputs.empty()) return;
    check_result_types(row);
    Expression is_row = builder_.assign_row_value(state_.results, sql, std::move(row), steps);
    Step step{StepKind::return_row};
    for (const Variable& result : state_.results) step.values.push_back(result.value);
    steps.push_back(make_branch(std::move(is_row), {std::move(step), {StepKind::finish}}));
  }

  // A trigger function returns one row, or none for NULL.
  void bind_trigger_return(const Statement& statement, Steps& steps) {
    if (!statement.word.empty() || !statement.sql[0])
      throw_error(error_code::syntax_error, "RETURN in a trigger function needs one expression");
    const Node* node = statement.sql[0]->node->select_stmt->target_list[0]->res_target->val;
    if (node->node_case == PG_QUERY__NODE__NODE_COALESCE_EXPR) {
      for (const Node* operand : NodeList(node->coalesce_expr->args, node->coalesce_expr->n_args))
        return_unless_null(parse_query("SELECT " + deparse_expression(*operand)).front(), steps);
    } else {
      return_unless_null(statement.sql[0], steps);
    }
    steps.push_back({StepKind::finish});
  }

  // Declares `parameter` by its name and as $`number`.
  void declare_parameter(const Variable& parameter, std::size_t number) {
    builder_.declare_variable(parameter.name, parameter.value, signature_.name).domain =
        parameter.domain;
    builder_.declare_variable(fmt::format("${}", number), parameter.value).domain =
        parameter.domain;
  }

  void declare_parameters(Steps& steps) {
    if (signature_.returns_trigger) return declare_trigger_variables(steps);
    std::vector<Expression> arguments;
    std::vector<Expression> null_tests;
    for (const auto& [name, type] : signature_.parameters) {
      arguments.push_back(make_parameter(context_.first_parameter + arguments.size(), type));
      null_tests.push_back(make_is_null(arguments.back()));
      const std::size_t index = arguments.size() - 1;
      declare_parameter(
          {.name = name, .value = arguments.back(), .domain = signature_.parameter_domains[index]},
          signature_.input_numbers[index]);
      builder_.check_constraints(builder_.scope.variables.front(), steps);
    }
    for (const auto& [name, type] : signature_.results) {
      const bool is_input = !needs_value() && signature_.output_parameters[state_.results.size()];
      state_.results.push_back(
          {name, is_input
                     ? arguments[signature_.output_parameters[state_.results.size()].value_or(0)]
                     : builder_.allocate_variable(type)});
      const std::size_t index = state_.results.size() - 1;
      state_.results.back().domain = signature_.result_domains[index];
      if (!needs_value())
        declare_parameter(state_.results.back(), signature_.output_numbers[index]);
    }
    if (!signature_.is_strict) return;
    Step finish{StepKind::finish};
    for (const Variable& result : state_.results) {
      finish.targets.push_back(result.value.index);
      finish.values.push_back(make_constant({}, result.value.type));
    }
    steps.push_back(make_branch(make_or(std::move(null_tests)), {std::move(finish)}));
  }

  // Until the result is destroyed, jumps can refer to `step`, and declarations are local.
  auto enter_scope(const Statement& statement, Step& step) {
    step.label = builder_.allocate_label();
    state_.labels.push_back({statement.label, step.label, statement.kind != StatementKind::block});
    return absl::Cleanup([this, size = builder_.scope.variables.size()] {
      state_.labels.pop_back();
      while (builder_.scope.variables.size() > size) builder_.scope.variables.pop_front();
    });
  }

  void bind_statements(std::span<const Statement> statements, Steps& steps) {
    // A loop must not check the records of its body before it starts.
    builder_.scope.unchecked_records = nullptr;
    // They are the body of a branch, a loop or a handler.
    context_.shared->scopes.bind_conditionally([&] {
      for (const Statement& statement : statements) bind_statement(statement, steps);
    });
    context_.update_search_path();
  }

  void bind_statement(const Statement& statement, Steps& steps) {
    if (late_routine_) {
      return steps.push_back(
          make_late_step([&statement](ProcedureBinder& binder, const Row&, Steps& body) {
            binder.bind_variant(statement, body);
          }));
    }
    builder_.bind_variants(steps, [&](Steps& variant) { bind_variant(statement, variant); });
  }

  void bind_variant(const Statement& statement, Steps& steps) {
    if (!statement.dynamic_sql.empty()) return bind_dynamic_sql(statement, steps);
    switch (statement.kind) {
      case StatementKind::assignment:
        return builder_.defer_errors(steps, [&] { builder_.bind_assignment(statement, steps); });
      case StatementKind::cursor:
        return builder_.defer_errors(steps, [&] { bind_cursor_statement(statement, steps); });
      case StatementKind::conditional:
        return bind_conditional(statement, steps);
      case StatementKind::loop:
        return bind_loop(statement, steps);
      case StatementKind::integer_loop:
        return bind_integer_loop(statement, steps);
      case StatementKind::query_loop:
        return builder_.defer_errors(steps, [&] { bind_query_loop(statement, steps); });
      case StatementKind::jump:
        return bind_jump(statement, steps);
      case StatementKind::query:
        return builder_.defer_errors(steps, [&] { bind_sql(statement, steps); });
      case StatementKind::return_value:
        return builder_.defer_errors(steps, [&] { bind_return(statement, steps); });
      case StatementKind::raise:
        if (!statement.word.empty())
          return builder_.defer_errors(steps, [&] { builder_.bind_raise(statement, steps); });
        return steps.push_back(
            {StepKind::raise_error, {}, get_current_error("RAISE without parameters")});
      case StatementKind::transaction_end:
        if (signature_.is_security_definer || signature_.search_path) {
          return steps.push_back(make_failure(error_code::invalid_transaction_termination,
                                              "invalid transaction termination"));
        }
        return steps.push_back(
            {statement.word == "commit" ? StepKind::commit : StepKind::rollback});
      case StatementKind::diagnostics:
        return builder_.defer_errors(steps, [&] { bind_diagnostics(statement, steps); });
      default:
        return bind_block(statement, steps);
    }
  }

  // Adds to `results` the layouts with which `statements` reach their end. The target of a jump
  // merges all layouts of its region instead.
  void bind_branch(std::span<const Statement> statements, Steps& steps,
                   RecordTracker::Layouts& results) {
    RecordTracker::Layouts unused;
    builder_.records.bind_branch(may_reach_end(statements) ? results : unused,
                                 [&] { bind_statements(statements, steps); });
  }

  // The handlers of a block do not cover its declarations.
  void bind_block(const Statement& statement, Steps& steps) {
    const RecordTracker::Region region = builder_.records.begin_region();
    Step block{StepKind::block};
    const auto scope = enter_scope(statement, block);
    for (const Statement& member : statement.body) {
      if (member.kind == StatementKind::declaration) {
        // It would have to stay open until the next iteration, beyond the plan of its block.
        refuse_if(late_routine_ && member.word == "cursor" && member.sql[1] &&
                      std::ranges::any_of(state_.labels, &Label::is_loop),
                  "declaring a cursor with a query inside a loop of a routine with EXECUTE");
        builder_.bind_declaration(member, statement.label, steps);
      } else {
        bind_statement(member, block.body);
      }
    }
    RecordTracker::Layouts final_layouts = builder_.records.get_layouts();
    // An error or an EXIT can skip the rest of the body.
    if (!statement.alternatives.empty() || !statement.label.empty())
      builder_.records.merge_region(region);
    if (statement.alternatives.empty()) return steps.push_back(std::move(block));

    const std::vector<Expression> outer_error = std::exchange(state_.current_error, {});
    while (state_.current_error.size() < procedure::error_fields.size()) {
      block.targets.push_back(
          state_.current_error.emplace_back(builder_.allocate_variable(TypeId::text)).index);
    }
    builder_.declare_variable("sqlstate", state_.current_error[0]);
    builder_.declare_variable("sqlerrm", state_.current_error[1]);
    for (const Statement& handler : statement.alternatives) {
      Step& alternative = block.alternatives.emplace_back();
      for (const std::string& condition : handler.words) {
        alternative.conditions.push_back(
            condition == "others" ? std::string() : procedure::resolve_condition(condition));
      }
      bind_branch(handler.body, alternative.body, final_layouts);
    }
    builder_.records.set_layouts(std::move(final_layouts));
    if (!statement.label.empty()) builder_.records.merge_region(region);
    state_.current_error = outer_error;
    steps.push_back(std::move(block));
  }

  // The condition has its own variants, so that they do not copy the statements that it controls.
  Expression bind_condition(const plpgsql::Sql& sql, Steps& steps) {
    std::optional<Expression> result;
    if (late_routine_) {
      result = builder_.allocate_variable(TypeId::boolean);
      steps.push_back(make_late_step(
          [&sql, target = *result](ProcedureBinder& binder, const Row&, Steps& body) {
            Expression value = binder.builder_.bind_value(sql, TypeId::boolean, body);
            body.push_back(make_assignment(target, std::move(value)));
          }));
      return *result;
    }
    builder_.bind_variants(steps, [&](Steps& variant) {
      Expression value = builder_.bind_value(sql, TypeId::boolean, variant);
      if (!builder_.records.has_variants()) {
        result = std::move(value);
        return;
      }
      if (!result) result = builder_.allocate_variable(TypeId::boolean);
      variant.push_back(make_assignment(*result, std::move(value)));
    });
    return std::move(result).value();
  }

  // The branches follow each other in a block, so that a long ELSIF chain does not nest.
  void bind_conditional(const Statement& statement, Steps& steps) {
    if (statement.sql[0]) {
      const Expression operand = builder_.bind_value(statement.sql[0], {}, steps);
      builder_.declare_variable(std::string(plpgsql::case_operand_name), operand);
    }
    const std::vector<Statement>& alternatives = statement.alternatives;
    const bool has_else = !alternatives.back().sql[0];
    const bool is_single = alternatives.size() == (has_else ? 2 : 1);
    Step chain{.kind = StepKind::block, .label = builder_.allocate_label()};
    RecordTracker::Layouts branch_layouts;
    Steps* otherwise = is_single ? &steps : &chain.body;
    for (const Statement& alternative :
         std::span(alternatives).first(alternatives.size() - (has_else ? 1 : 0))) {
      Step branch = make_branch(bind_condition(alternative.sql[0], *otherwise), {});
      bind_branch(alternative.body, branch.body, branch_layouts);
      if (!is_single) branch.body.push_back({.kind = StepKind::exit, .label = chain.label});
      otherwise->push_back(std::move(branch));
    }
    if (is_single) otherwise = &steps.back().alternatives;
    if (has_else) {
      bind_statements(alternatives.back().body, *otherwise);
    } else if (statement.word == "case") {
      otherwise->push_back(make_failure(error_code::case_not_found, "case not found"));
    }
    builder_.records.add_layouts(branch_layouts);
    if (!is_single) steps.push_back(std::move(chain));
    if (statement.sql[0]) builder_.scope.variables.pop_front();
  }

  static void exit_unless(Expression condition, std::uint32_t label, Steps& steps) {
    steps.push_back(make_branch(std::move(condition), {}));
    steps.back().alternatives.push_back({.kind = StepKind::exit, .label = label});
  }

  // Appends the steps of `bind` to the body of `loop`.
  void bind_iterations(Step& loop, absl::FunctionRef<void(Steps&)> bind) {
    std::ranges::move(builder_.records.bind_iterations(bind), std::back_inserter(loop.body));
  }

  void bind_loop(const Statement& statement, Steps& steps) {
    Step loop{StepKind::loop};
    const auto scope = enter_scope(statement, loop);
    bind_iterations(loop, [&](Steps& body) {
      if (statement.sql[0]) exit_unless(bind_condition(statement.sql[0], body), loop.label, body);
      bind_statements(statement.body, body);
    });
    steps.push_back(std::move(loop));
  }

  void bind_integer_loop(const Statement& statement, Steps& steps) {
    // As bigint, the counter cannot overflow.
    std::vector<Expression> bounds;
    for (const plpgsql::Sql& sql : statement.sql) {
      const Variable bound{.name = "FOR loop bound",
                           .value = builder_.allocate_variable(TypeId::bigint),
                           .is_not_null = true};
      builder_.assign_value(bound, builder_.bind_value(sql, TypeId::integer, steps), steps);
      bounds.push_back(bound.value);
    }
    steps.push_back(make_branch(make_call("<=", bounds[2], make_constant(Value(0), TypeId::bigint)),
                                {make_failure(error_code::invalid_parameter_value,
                                              "BY value of FOR loop must be greater than zero")}));
    const bool is_reverse = statement.word == "reverse";
    const Expression has_next = make_call(is_reverse ? ">=" : "<=", bounds[0], bounds[1]);
    Step loop{StepKind::loop};
    const auto scope = enter_scope(statement, loop);
    exit_unless(has_next, loop.label, loop.body);
    builder_.assign_value(
        builder_.declare_variable(statement.targets[0][0],
                                  builder_.allocate_variable(TypeId::integer), statement.label),
        bounds[0], loop.body);
    loop.body.push_back(
        make_assignment(bounds[0], make_call(is_reverse ? "-" : "+", bounds[0], bounds[2])));
    bind_iterations(loop, [&](Steps& body) { bind_statements(statement.body, body); });
    const Expression has_run = builder_.allocate_variable(TypeId::boolean);
    steps.push_back(make_assignment(has_run, has_next));
    loop.alternatives.push_back(make_assignment(state_.found, has_run));
    steps.push_back(std::move(loop));
  }

  BoundQuery bind_elements(const plpgsql::Sql& sql, Steps& steps) {
    Expression array = builder_.bind_value(sql, {}, steps);
    if (!array.type.is_array()) {
      throw_error(error_code::datatype_mismatch,
                  "FOREACH expression must yield an array, not type {}", format_type(array.type));
    }
    steps.push_back(make_branch(
        make_is_null(array),
        {make_failure(error_code::null_value_not_allowed, "FOREACH expression must not be null")}));
    const Expression element = context_.allocate_column(get_element_type(array.type.id));
    return {make_logical_node(logical::Unnest{{element.index}, std::move(array)}),
            {element},
            {"element"}};
  }

  Variable& get_cursor(const Statement& statement) {
    Variable& cursor = builder_.get_target(statement.words);
    if (cursor.kind == Variable::Kind::cursor) return cursor;
    throw_error(error_code::datatype_mismatch,
                "variable \"{}\" must be of type cursor or refcursor", cursor.name);
  }

  // `statement` is an OPEN, or a FOR loop over a cursor.
  BoundQuery bind_cursor_query(const Statement& statement, Steps& steps) {
    const Statement& declaration = *get_cursor(statement).declaration;
    if (statement.sql[0].has_value() == declaration.sql[1].has_value() ||
        statement.sql.size() != declaration.body.size() + 1) {
      throw_error(error_code::syntax_error,
                  "cursor \"{}\" needs exactly one query, and an argument for each parameter",
                  statement.words.back());
    }
    if (statement.sql[0]) return bind_source(statement);
    std::vector<Expression> arguments;
    for (const plpgsql::Sql& argument : std::span(statement.sql).subspan(1))
      arguments.push_back(builder_.bind_value(argument, {}, steps));
    // The query sees its parameters, and the variables that were declared before it.
    std::list<Variable>& variables = builder_.scope.variables;
    std::list<Variable> later_variables;
    later_variables.splice(later_variables.end(), variables, variables.begin(),
                           std::ranges::find(variables, &declaration, &Variable::declaration));
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      builder_.bind_declaration(declaration.body[index], "", steps);
      builder_.assign_value(variables.front(), arguments[index], steps);
    }
    const absl::Cleanup restore_scope = [&] {
      variables.erase(variables.begin(), std::next(variables.begin(), std::ssize(arguments)));
      variables.splice(variables.begin(), later_variables);
    };
    return sql::bind_statement(context_, *declaration.sql[1]->node);
  }

  void bind_cursor_statement(const Statement& statement, Steps& steps) {
    Variable& cursor = get_cursor(statement);
    Step step{statement.word == "close" ? StepKind::close_cursor : StepKind::fetch_row};
    if (statement.word == "open") {
      BoundQuery query = bind_cursor_query(statement, steps);
      compute_outputs(context_, query);
      const std::vector<Variable> fields = builder_.define_fields(cursor, query);
      step = builder_.add_query(std::move(query), fields);
      step.kind = StepKind::open_cursor;
    } else if (!cursor.declaration->sql[1]) {
      steps.push_back(
          make_branch(make_is_null(cursor.value),
                      {make_failure(error_code::null_value_not_allowed,
                                    fmt::format("cursor variable \"{}\" is null", cursor.name))}));
    }
    step.cursor = cursor.value.index;
    if (late_routine_ && step.kind == StepKind::fetch_row) {
      for (const Variable& field : cursor.read_fields()) step.targets.push_back(field.value.index);
    }
    steps.push_back(std::move(step));
    if (statement.word == "open") builder_.mark_assigned(cursor, steps);
    if (statement.word == "close")
      steps.push_back(make_assignment(cursor.value, make_boolean(false)));
    if (statement.targets.empty()) return;
    BoundQuery row{make_single_row()};
    for (const Variable& field : cursor.read_fields()) {
      row.outputs.push_back(field.value);
      row.names.push_back(field.name);
    }
    const std::vector<Variable> targets = builder_.resolve_targets(statement.targets, row);
    builder_.assign_row(targets, std::move(row), steps);
    builder_.check_targets(statement.targets, targets, steps);
    builder_.mark_assigned(statement.targets, steps);
  }

  void bind_query_loop(const Statement& statement, Steps& steps) {
    BoundQuery query = statement.word == "array"    ? bind_elements(statement.sql[0], steps)
                       : statement.word == "cursor" ? bind_cursor_query(statement, steps)
                                                    : bind_source(statement);
    Step labeled;
    const auto scope = enter_scope(statement, labeled);
    if (statement.word == "cursor") {
      builder_.scope.variables
          .emplace_front(builder_.make_record(statement, Variable::Kind::record, steps))
          .name = statement.targets[0][0];
    }
    const std::vector<Variable> targets = builder_.resolve_targets(statement.targets, query);
    Step loop = builder_.add_query(std::move(query), targets);
    loop.kind = StepKind::query_loop;
    loop.label = labeled.label;
    loop.keeps_targets = statement.word == "array";
    loop.is_cursor_loop = statement.word == "cursor";
    builder_.assign_checked_targets(statement.targets, targets, loop.body);
    // A query without rows assigns a row of NULLs.
    if (!loop.keeps_targets &&
        builder_.get_target(statement.targets[0]).kind == Variable::Kind::scalar)
      builder_.assign_checked_targets(statement.targets, targets, loop.alternatives);
    if (!loop.keeps_targets) builder_.mark_assigned(statement.targets, loop.alternatives);
    builder_.mark_assigned(statement.targets, loop.body);
    TrackedRecord* record = builder_.get_target(statement.targets[0]).record;
    // Unlike `targets`, these have their modifiers and domains.
    const std::vector<Variable> fields =
        record != nullptr ? builder_.records.read_declared_fields(*record) : targets;
    bind_iterations(loop, [&](Steps& body) {
      if (record != nullptr) builder_.records.assign_fields(*record, fields);
      bind_statements(statement.body, body);
    });
    steps.push_back(std::move(loop));
  }

  void bind_jump(const Statement& statement, Steps& steps) {
    const bool is_exit = statement.word == "exit";
    const auto target =
        std::find_if(state_.labels.rbegin(), state_.labels.rend(), [&](const Label& label) {
          return statement.label.empty() ? label.is_loop : label.name == statement.label;
        });
    if (target == state_.labels.rend() || (!is_exit && !target->is_loop)) {
      throw_error(error_code::syntax_error, "{} {} has no enclosing loop or block",
                  is_exit ? "EXIT" : "CONTINUE", statement.label);
    }
    Step jump{.kind = is_exit ? StepKind::exit : StepKind::next, .label = target->number};
    if (statement.sql[0])
      jump = make_branch(builder_.bind_value(statement.sql[0], TypeId::boolean, steps), {jump});
    steps.push_back(std::move(jump));
  }

  static std::vector<plpgsql::Name> list_output_variables(const PgQuery__FuncCall& call,
                                                          const BoundQuery& query) {
    std::vector<plpgsql::Name> names;
    const MatchedArguments arguments =
        match_arguments(*query.node.get_if<logical::Call>()->routine, call)
            .value_or(MatchedArguments());
    for (const Node* argument : arguments.outputs) {
      if (argument == nullptr || argument->node_case != PG_QUERY__NODE__NODE_COLUMN_REF) {
        throw_error(error_code::syntax_error,
                    "the argument of a procedure's output parameter must be a variable");
      }
      const auto parts =
          get_strings({argument->column_ref->fields, argument->column_ref->n_fields});
      names.emplace_back(parts.begin(), parts.end());
    }
    return names;
  }

  void bind_setting(const PgQuery__VariableSetStmt& node, Steps& steps) {
    refuse_if(!signature_.is_volatile, "SET in a non-volatile function");
    steps.push_back(
        builder_.add_query(sql::bind_statement(context_, *convert_setting(node).node), {}));
    steps.push_back(make_assignment(state_.row_count, make_constant(Value(0), TypeId::bigint)));
  }

  void bind_utility(const ParsedStatement& parsed, Steps& steps) {
    if (!signature_.is_volatile || late_routine_->context.has_own_scope()) {
      throw_unsupported(
          fmt::format("{} in a routine that is not VOLATILE, or has its own role or search_path,",
                      describe_node(*parsed.node)));
    }
    Step step{StepKind::bind_late};
    UtilityStatement utility{parsed};
    if (parsed.node->node_case == PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT)
      utility.parameters = std::make_shared<QueryParameters>(list_query_parameters(step.values));
    step.late_statement = std::make_shared<LateStatement>(LateStatement{.utility = utility});
    steps.push_back(std::move(step));
  }

  // Returns what bind_source() would see, and appends the expression of each value to `sources`.
  QueryParameters list_query_parameters(std::vector<Expression>& sources) {
    if (!dynamic_parameters_) {
      QueryParameters parameters;
      parameters.add_variables(builder_.scope, sources);
      return parameters;
    }
    for (const Type type : dynamic_parameters_->types)
      sources.push_back(make_parameter(dynamic_parameters_->first_id + sources.size(), type));
    return {dynamic_parameters_->types};
  }

  void bind_sql(const Statement& statement, Steps& steps) {
    const Node& node = *statement.sql[0]->node;
    const bool is_setting = node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SET_STMT;
    if (is_setting || is_utility_statement(node)) {
      if (!statement.targets.empty()) {
        refuse_if(returns_rows(node), fmt::format("{} with INTO in PL/pgSQL", describe_node(node)));
        throw make_into_error();
      }
      return is_setting ? bind_setting(*node.variable_set_stmt, steps)
                        : bind_utility(*statement.sql[0], steps);
    }
    const bool is_call = node.node_case == PG_QUERY__NODE__NODE_CALL_STMT && !dynamic_parameters_;
    BoundQuery query = bind_source(statement);
    if (!is_call && !statement.targets.empty() && query.outputs.empty()) throw make_into_error();
    if (!is_call && statement.word != "perform" && !dynamic_parameters_ &&
        statement.targets.empty() && !query.outputs.empty()) {
      throw Error(error_code::syntax_error, "query has no destination for result data");
    }
    const std::vector<plpgsql::Name> names =
        is_call ? list_output_variables(*node.call_stmt->funccall, query) : statement.targets;
    const std::vector<Variable> targets = builder_.resolve_targets(names, query);
    Step& step = steps.emplace_back(builder_.add_query(std::move(query), targets));
    step.sets_status = !is_call && node.node_case != PG_QUERY__NODE__NODE_NOTIFY_STMT;
    step.needs_row = statement.word == "strict";
    step.runs_to_end = dynamic_parameters_.has_value();
    step.refuses_second_row =
        step.needs_row || (!targets.empty() && !dynamic_parameters_ &&
                           node.node_case != PG_QUERY__NODE__NODE_SELECT_STMT);
    builder_.check_targets(names, targets, steps);
    builder_.mark_assigned(names, steps);
  }

  void check_result_types(const BoundQuery& query) const {
    const auto has_type = [](const Expression& output, const Variable& result) {
      return output.type.get_oid() == result.value.type.get_oid() ||
             (output.type.id == TypeId::unknown && result.value.type.id == TypeId::text);
    };
    if (!std::ranges::equal(query.outputs, state_.results, has_type)) {
      throw_error(error_code::datatype_mismatch,
                  "structure of query does not match function result type");
    }
  }

  void bind_return_query(const Statement& statement, Steps& steps) {
    BoundQuery query = bind_source(statement);
    check_result_types(query);
    std::vector<Variable> targets;
    targets.reserve(state_.results.size());
    Step row{StepKind::return_row};
    for (const Variable& result : state_.results) {
      targets.push_back(
          {.value = row.values.emplace_back(builder_.allocate_variable(result.value.type))});
    }
    Step& loop = steps.emplace_back(builder_.add_query(std::move(query), targets));
    loop.kind = StepKind::query_loop;
    loop.sets_status = true;
    loop.body.push_back(std::move(row));
  }

  void bind_return(const Statement& statement, Steps& steps) {
    if (signature_.returns_trigger) return bind_trigger_return(statement, steps);
    const bool is_row = !statement.word.empty();
    if (is_row && !signature_.returns_set) {
      throw_error(error_code::datatype_mismatch,
                  "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function");
    }
    if (statement.word == "query") return bind_return_query(statement, steps);
    if (statement.sql[0].has_value() != (needs_value() && is_row == signature_.returns_set)) {
      if (!statement.sql[0]) throw_error(error_code::syntax_error, "missing expression in RETURN");
      throw_error(error_code::datatype_mismatch, "RETURN cannot have a parameter in this routine");
    }
    Step step{is_row ? StepKind::return_row : StepKind::finish};
    if (statement.sql[0] && signature_.returns_row) {
      BoundQuery row = builder_.bind_row(statement.sql[0]);
      if (!row.outputs.empty()) check_result_types(row);
      Expression state =
          builder_.assign_row_value(state_.results, statement.sql[0], std::move(row), steps);
      if (state_.row_flag) steps.push_back(make_assignment(*state_.row_flag, std::move(state)));
    }
    if (statement.sql[0] && !signature_.returns_row) {
      step.values.push_back(
          builder_.bind_value(statement.sql[0], state_.results[0].value.type, steps));
      step.targets.push_back(state_.results[0].value.index);
      builder_.check_constraints({.value = step.values[0], .domain = state_.results[0].domain},
                                 steps);
    } else if (is_row) {
      for (const Variable& result : state_.results) step.values.push_back(result.value);
    }
    steps.push_back(std::move(step));
  }

  const std::vector<Expression>& get_current_error(std::string_view construct) const {
    if (!state_.current_error.empty()) return state_.current_error;
    throw_error(error_code::stacked_diagnostics_accessed_without_active_handler,
                "{} cannot be used outside an exception handler", construct);
  }

  void bind_diagnostics(const Statement& statement, Steps& steps) {
    for (std::size_t index = 0; index < statement.words.size(); ++index) {
      const std::string& item = statement.words[index];
      const auto* field = std::ranges::find(diagnostic_names, item);
      refuse_if(item != "row_count" && field == diagnostic_names.end(),
                "the diagnostics item " + item);
      builder_.assign_value(
          builder_.get_target(statement.targets[index]),
          item == "row_count"
              ? state_.row_count
              : get_current_error("GET STACKED DIAGNOSTICS")[field - diagnostic_names.begin()],
          steps);
    }
    builder_.mark_assigned(statement.targets, steps);
  }

  BindContext& context_;
  const Signature& signature_;
  ProcedureBuilder builder_;
  State state_;
  const std::shared_ptr<const LateRoutine> late_routine_;
  std::vector<std::shared_ptr<const void>> sources_;
  std::optional<DynamicParameters> dynamic_parameters_;  // Set if it binds the text of EXECUTE.
};

}  // namespace

void bind_procedure(BindContext& context, const Signature& signature, LogicalNode& node) {
  const auto program =
      std::make_shared<const plpgsql::Program>(plpgsql::parse_program(signature.source_text));
  auto& call = *node.get_if<logical::Call>();
  const auto bind_program = [&](std::shared_ptr<const LateRoutine> late_routine) {
    const absl::Cleanup remove_variables = [&] { context.variables = nullptr; };
    call.result_columns =
        ProcedureBinder(context, signature, node, std::move(late_routine), program)
            .bind_program(*program);
  };
  PlanUnderConstruction& shared = *context.shared;
  const LateNeeds needs = find_late_needs(program->block);
  if (!needs.is_late) {
    const std::vector<PathFrameId>& changes = shared.scopes.get_changes().changes;
    // Nothing runs beside the client's DO block, so it need not predict its search path.
    const bool follows_scope = context.enclosing_objects == std::vector<std::string>{"DO block"};
    const auto count_causes = [&] {
      return shared.late_routine_count +
             (follows_scope ? std::ranges::count(changes, session_path_frame) : 0);
    };
    const std::size_t earlier_count = count_causes();
    const std::size_t object_count = shared.scopes.get_changes().routine_objects.size();
    try {
      bind_program(nullptr);
      if (count_causes() == earlier_count) return;
    } catch (const Error&) {
      if (count_causes() == earlier_count) throw;
    }
    shared.scopes.get_changes().routine_objects.resize(object_count);
    node.inputs.clear();
    call.statements.clear();
    context.common_tables.clear();
    context.subquery_depth = 0;
    shared.is_write = shared.has_routine_write = false;
  }
  bind_program(std::make_shared<LateRoutine>(LateRoutine{SavedRoutineContext(context), signature}));
  ++shared.late_routine_count;
  if (needs.may_change_schema && signature.is_volatile) ++shared.schema_change_count;
  shared.has_routine_write |= signature.is_volatile;
  // It may change the search path or the role, so later statements of the plan verify theirs.
  if (context.path_frame == session_path_frame)
    shared.scopes.add_change(session_path_frame, {}, {});
}

}  // namespace interlock::sql

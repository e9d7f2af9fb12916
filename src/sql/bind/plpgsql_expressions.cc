#include "sql/bind/plpgsql_expressions.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstddef>
#include <utility>

#include "sql/bind/catalog_overloads.h"
#include "sql/bind/column_origins.h"
#include "sql/bind/domain_checks.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/query_binder.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/statement_binder.h"
#include "sql/catalog/keys.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

using procedure::Step;
using procedure::StepKind;

Expression make_text(std::string_view text) {
  return make_constant(Value(std::string(text)), TypeId::text);
}

const Node& get_only_target(const plpgsql::Sql& sql) {
  const PgQuery__SelectStmt& select = *sql.value().node->select_stmt;
  if (select.n_target_list == 1) return *select.target_list[0]->res_target->val;
  throw_error(error_code::syntax_error, "query returned {} columns", select.n_target_list);
}

// Removes the domain of each target whose value in `query` already has it. PostgreSQL does not
// check such a value, which may be NULL despite NOT NULL, and a check would wait for the query's
// round. Unless they are a row's fields, the targets must also refuse the NULL of a missing row.
void skip_domain_checks(const BindContext& context, const BoundQuery& query,
                        std::vector<Variable>& targets, bool is_row) {
  OriginTracer tracer(context, query.node);
  for (std::size_t index = 0; index < std::min(targets.size(), query.outputs.size()); ++index) {
    std::shared_ptr<const UserType>& domain = targets[index].domain;
    if (domain && (is_row || !domain->column.is_not_null) &&
        tracer.trace_value(query.outputs[index]).domain_name == domain->name) {
      domain = nullptr;
    }
  }
}

void check_not_constant(const Variable& target) {
  if (!target.is_constant) return;
  throw_error(error_code::error_in_assignment, "variable \"{}\" is declared CONSTANT", target.name);
}

}  // namespace

Step make_assignment(const Expression& variable, Expression value) {
  return {StepKind::assign, {variable.index}, make_list(std::move(value))};
}

Step make_branch(Expression condition, Steps body) {
  return {StepKind::branch, {}, make_list(std::move(condition)), std::move(body)};
}

Step make_failure(std::string_view code, std::string_view message) {
  Step step{StepKind::raise_error, {}, {make_text(code), make_text(message)}};
  step.values.resize(procedure::error_fields.size(), make_text(""));
  return step;
}

ProcedureBuilder::ProcedureBuilder(BindContext& context, LogicalNode& node)
    : procedure(node.get_if<logical::Call>()->procedure.emplace()), context_(context), node_(node) {
  context.variables = &scope;
}

Expression ProcedureBuilder::allocate_variable(Type type) {
  return make_parameter(procedure.variables.emplace_back(context_.get_plan().allocate_columns()),
                        type);
}

Variable& ProcedureBuilder::declare_variable(std::string name, Expression value,
                                             std::string label) {
  return scope.variables.emplace_front(
      Variable{.name = std::move(name), .value = std::move(value), .label = std::move(label)});
}

std::vector<Variable> ProcedureBuilder::allocate_fields(const std::string& stored_name) {
  const Catalog& catalog = context_.catalog;
  std::vector<Variable> fields;
  for (const auto& [name, type] : list_relation_columns(catalog, stored_name)) {
    fields.push_back(
        {.name = name,
         .value = allocate_variable(type),
         .domain = find_domain(catalog, find_column_domain_name(context_, stored_name, name))});
  }
  return fields;
}

std::vector<Variable> ProcedureBuilder::define_row_fields(const Variable& row) {
  if (row.record == nullptr) return row.fields;
  std::vector<Variable> fields = allocate_fields(row.relation_name);
  if (fields.empty()) {
    throw_error(error_code::undefined_object, "type \"{}\" does not exist", row.relation_name);
  }
  records.assign_fields(*row.record, fields);
  return fields;
}

std::optional<std::string> ProcedureBuilder::resolve_row_type(const plpgsql::Statement& statement) {
  QualifiedName name;
  if (statement.word == "rowtype") {
    const std::vector<std::string>& words = statement.words;
    name = {words.size() > 1 ? std::string_view(words[words.size() - 2]) : "", words.back()};
  } else {
    if (!statement.sql[0]) return std::nullopt;
    const PgQuery__TypeName& type = *get_only_target(statement.sql[0]).type_cast->type_name;
    name = get_qualified_name({type.names, type.n_names});
    if (type.n_array_bounds != 0 || name.schema == "pg_catalog" ||
        (name.schema.empty() && find_type_by_name(name.name))) {
      return std::nullopt;
    }
  }
  std::string stored_name = context_.resolve_name(NameKind::relation, name);
  if (list_relation_columns(context_.catalog, stored_name).empty()) {
    if (statement.word != "rowtype") return std::nullopt;
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name.name);
  }
  return stored_name;
}

Type ProcedureBuilder::resolve_declared_type(const plpgsql::Statement& statement,
                                             std::shared_ptr<const UserType>& domain) {
  if (statement.sql[0])
    return context_.resolve_type(*get_only_target(statement.sql[0]).type_cast->type_name);
  const std::span<const std::string> name = statement.words;
  if (name.size() == 1 || scope.find_variable(name) != nullptr) {
    const Variable& original = get_target(statement.words);
    domain = original.domain;
    return original.get_declared_type();
  }
  domain = find_column_domain(context_, {name.begin(), name.end() - 1}, name.back());
  if (domain) require_current_catalog();
  for (const ResultColumn& column : find_row_type(context_, {name.begin(), name.end() - 1})) {
    if (column.name == name.back()) return column.type;
  }
  throw_error(error_code::undefined_column, "column {} does not exist", fmt::join(name, "."));
}

void ProcedureBuilder::bind_declaration(const plpgsql::Statement& statement,
                                        const std::string& label, Steps& steps) {
  Variable variable{.is_not_null = statement.is_not_null};
  if (statement.word == "alias") {
    variable = get_target(statement.words);
  } else if (statement.word == "cursor") {
    variable = make_record(statement, Variable::Kind::cursor, steps);
  } else if (const std::optional<std::string> relation = resolve_row_type(statement);
             relation || statement.word == "record") {
    if (!relation) {
      variable = make_record(statement, Variable::Kind::record, steps);
    } else if (is_late) {
      variable = make_record(statement, Variable::Kind::row, steps);
      variable.relation_name = *relation;
    } else {
      variable.kind = Variable::Kind::row;
      variable.value = allocate_variable(TypeId::boolean);
      variable.fields = allocate_fields(*relation);
    }
    bind_variants(steps, [&](Steps& variant) {
      defer_errors(variant, [&] { assign_record(variable, statement.sql[1], variant); });
    });
  } else {
    Type type;
    bind_variants(steps, [&](Steps&) { type = resolve_declared_type(statement, variable.domain); });
    variable.name = statement.targets[0][0];
    variable.value = allocate_variable(type);
    bind_variants(steps, [&](Steps& variant) {
      if (statement.sql[1]) return assign_expression(variable, statement.sql[1], variant);
      assign_value(variable, make_constant({}, type), variant);
    });
  }
  variable.name = statement.targets[0][0];
  variable.label = label;
  variable.is_constant |= statement.is_constant;
  scope.variables.push_front(std::move(variable));
}

Variable ProcedureBuilder::make_record(const plpgsql::Statement& declaration, Variable::Kind kind,
                                       Steps& steps) {
  Variable variable{
      .value = allocate_variable(TypeId::boolean),
      .kind = kind,
      .record = &records.declare_record(declaration, allocate_variable(TypeId::integer)),
      .declaration = &declaration};
  const bool is_cursor = kind == Variable::Kind::cursor;
  // A cursor with a query has a fixed name, so it stays open when its block is entered again.
  if (is_cursor && declaration.sql[1]) return variable;
  if (is_cursor) {
    steps.push_back(make_branch(
        variable.value, {{.kind = StepKind::close_cursor, .cursor = variable.value.index}}));
  }
  records.assign_fields(*variable.record, {});
  steps.push_back(make_record_store(variable));
  steps.push_back(make_assignment(variable.value, make_constant({}, TypeId::boolean)));
  return variable;
}

Step ProcedureBuilder::make_record_store(const Variable& record) const {
  if (!is_late) return records.make_layout_assignment(*record.record);
  Step step{.kind = StepKind::store_record, .cursor = record.value.index};
  step.layout =
      std::make_shared<RecordLayout>(RecordLayout{records.get_assigned_fields(*record.record)});
  for (const Variable& field : step.layout->fields) step.values.push_back(field.value);
  return step;
}

void ProcedureBuilder::restore_variables(std::list<Variable> variables, const RecordValues& values,
                                         Steps& steps) {
  scope.variables = std::move(variables);
  for (Variable& variable : scope.variables) {
    variable.value.type = find_current_type(context_.catalog, variable.value.type);
    if (variable.record == nullptr) continue;
    variable.record = &records.declare_record(*variable.declaration, {});
    const auto stored = values.find(variable.value.index);
    if (stored == values.end()) {
      records.assign_fields(*variable.record, {});
    } else if (variable.kind == Variable::Kind::row) {
      restore_row(variable, stored->second, steps);
    } else {
      records.assign_fields(*variable.record, restore_fields(stored->second, steps));
    }
    records.allow_unassigned(*variable.record);
  }
}

std::vector<Variable> ProcedureBuilder::restore_fields(const RecordValue& stored, Steps& steps) {
  std::vector<Variable> fields = stored.layout->fields;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    Expression& value = fields[index].value;
    value = allocate_variable(find_current_type(context_.catalog, value.type));
    steps.push_back(make_assignment(value, make_constant(stored.fields[index], value.type)));
  }
  return fields;
}

// As in PostgreSQL, a row keeps the fields of its value until the whole row is assigned again.
void ProcedureBuilder::restore_row(Variable& row, const RecordValue& stored, Steps& steps) {
  std::vector<Variable> fields = allocate_fields(row.relation_name);
  row.has_outdated_fields = false;
  if (fields.empty() || !std::ranges::all_of(stored.fields, &Value::is_null)) {
    const auto is_same_column = [](const Variable& left, const Variable& right) {
      return left.name == right.name && left.value.type.get_oid() == right.value.type.get_oid();
    };
    row.has_outdated_fields = !std::ranges::equal(fields, stored.layout->fields, is_same_column);
    fields = restore_fields(stored, steps);
  }
  records.assign_fields(*row.record, std::move(fields));
}

Variable& ProcedureBuilder::get_target(const plpgsql::Name& name) {
  const Variable* record =
      name.size() > 1 ? scope.find_variable(std::span(name).first(name.size() - 1)) : nullptr;
  const bool is_field = record != nullptr && record->kind == Variable::Kind::record;
  if (is_field) records.read_declared_fields(*record->record);
  if (Variable* variable = scope.find_variable(name)) return *variable;
  if (is_field) record->throw_missing_field(name.back());
  throw_error(error_code::syntax_error, "\"{}\" is not a known variable", fmt::join(name, "."));
}

Expression ProcedureBuilder::convert_value(Expression value, Type type) {
  if (can_cast(value.type.id, type.id, CastContext::assignment)) {
    return make_cast(std::move(value), type, CastContext::assignment);
  }
  value = make_cast(std::move(value), TypeId::text, CastContext::explicit_cast);
  return make_cast(make_cast(std::move(value), type.id, CastContext::explicit_cast), type,
                   CastContext::assignment);
}

Expression ProcedureBuilder::convert_for_target(Expression value, const Variable& target) {
  return convert_value(convert_value(std::move(value), target.get_declared_type()),
                       target.value.type);
}

Expression ProcedureBuilder::bind_value(const plpgsql::Sql& sql, std::optional<Type> type,
                                        Steps& steps,
                                        std::shared_ptr<const UserType>* checked_domain) {
  Expression value = make_constant({}, type.value_or(TypeId::unknown));
  defer_errors(steps, [&] {
    const int earlier_subquery_count = scope.bound_subquery_count;
    BoundQuery query = bind_query(context_, *sql.value().node->select_stmt);
    if (query.outputs.size() != 1) {
      throw_error(error_code::syntax_error, "query returned {} columns", query.outputs.size());
    }
    Expression& output = query.outputs.front();
    if (checked_domain != nullptr && *checked_domain != nullptr &&
        OriginTracer(context_, query.node).trace_value(output).domain_name ==
            (*checked_domain)->name) {
      checked_domain->reset();
    }
    const Type output_type = output.type.id == TypeId::unknown ? TypeId::text : output.type;
    output = convert_value(std::move(output), type.value_or(output_type));
    // PostgreSQL runs an expression with a subquery as a query, which sets ROW_COUNT.
    const bool sets_row_count =
        scope.bound_subquery_count != earlier_subquery_count && is_single_row(query.node);
    value = materialize_value(std::move(query), steps);
    if (sets_row_count) {
      steps.push_back(make_assignment(make_parameter(procedure.row_count, TypeId::bigint),
                                      make_constant(Value(1), TypeId::bigint)));
    }
  });
  return value;
}

void ProcedureBuilder::require_current_catalog() {
  context_.require_definition(make_catalog_version_key(),
                              encode_version(context_.catalog.get_version()));
}

void ProcedureBuilder::defer_errors(Steps& steps, absl::FunctionRef<void()> bind) {
  if (is_late) return check_records(steps, bind);
  const bool had_routine_write = context_.shared->has_routine_write;
  try {
    check_records(steps, bind);
  } catch (const Error& error) {
    const bool depends_on_layout = records.is_layout_uncertain() &&
                                   (error.code.starts_with("42") ||
                                    error.code == error_code::object_not_in_prerequisite_state);
    if (error.code == error_code::undefined_table || error.code == error_code::undefined_column ||
        is_missing_function_error(error)) {
      // Another node may have created the object, so the plan is valid only for this catalog.
      if (context_.catalog.get_version() == 0) throw;
      require_current_catalog();
    } else if (!error.code.starts_with("22") && !depends_on_layout) {
      throw;
    }
    if (!first_deferred_error && !depends_on_layout) first_deferred_error = error;
    refuse_query();  // The query never runs, so its privileges must not count for the next one.
    context_.common_tables.clear();
    context_.subquery_depth = 0;
    context_.shared->is_write = false;
    context_.shared->has_routine_write |= had_routine_write;
    steps.push_back(make_failure(error.code, error.message));
  }
}

void ProcedureBuilder::check_records(Steps& steps, absl::FunctionRef<void()> bind) {
  const std::ptrdiff_t first_step_index = std::ssize(steps);
  std::vector<UncheckedRecord> unchecked_records;
  const absl::Cleanup restore_collector =
      [this, outer = std::exchange(scope.unchecked_records, &unchecked_records)] {
        scope.unchecked_records = outer;
      };
  bind();
  for (const auto& [record, needs_assignment] : unchecked_records) {
    Steps body;
    if (needs_assignment) {
      // As in PostgreSQL, the statement fails even if its evaluation would not reach the field.
      body.push_back(make_failure(error_code::object_not_in_prerequisite_state,
                                  fmt::format("record \"{}\" is not assigned yet", record.name)));
    } else {
      assign_row(record.fields, {make_single_row()}, body);  // They may hold an earlier row.
    }
    steps.insert(steps.begin() + first_step_index,
                 make_branch(make_is_null(record.value), std::move(body)));
  }
}

Expression ProcedureBuilder::materialize_value(BoundQuery query, Steps& steps) {
  Expression& output = query.outputs.front();
  const bool is_expression = is_single_row(query.node) && !has_subquery(output);
  if (is_expression && !is_volatile(output)) return std::move(output);
  const Variable result{.value = allocate_variable(output.type)};
  if (is_expression) {
    steps.push_back(make_assignment(result.value, std::move(output)));
  } else {
    const bool has_one_row = is_single_row(query.node);
    steps.push_back(add_query(std::move(query), {&result, 1}));
    steps.back().refuses_second_row = !has_one_row;
  }
  return result.value;
}

void ProcedureBuilder::assign_value(const Variable& target, Expression value, Steps& steps) {
  refuse_if(target.kind != Variable::Kind::scalar, "assigning an expression to a record");
  check_not_constant(target);
  value = convert_for_target(std::move(value), target);
  check_constraints({.name = target.name,
                     .value = value,
                     .is_not_null = target.is_not_null,
                     .domain = target.domain},
                    steps);
  steps.push_back(make_assignment(target.value, std::move(value)));
}

// As in PostgreSQL, a value of the target's own domain is not checked, and so may be NULL.
void ProcedureBuilder::assign_expression(Variable target, const plpgsql::Sql& sql, Steps& steps) {
  Expression value = bind_value(sql, target.get_declared_type(), steps, &target.domain);
  assign_value(target, std::move(value), steps);
}

void ProcedureBuilder::bind_assignment(const plpgsql::Statement& statement, Steps& steps) {
  Variable& target = get_target(statement.targets[0]);
  if (target.kind != Variable::Kind::scalar) {
    check_not_constant(target);
    refuse_if(target.kind == Variable::Kind::cursor, "assigning to a cursor");
    return assign_record(target, statement.sql[0], steps);
  }
  if (statement.sql[1]) {
    assign_value(target, bind_changed_array(statement, target, steps), steps);
  } else {
    assign_expression(target, statement.sql[0], steps);
  }
  mark_assigned(statement.targets, steps);
}

Expression ProcedureBuilder::bind_changed_array(const plpgsql::Statement& statement,
                                                const Variable& target, Steps& steps) {
  const Type type = target.value.type;
  Expression element =
      bind_value(statement.sql[0], type.is_array() ? type.get_element() : type, steps);
  const PgQuery__AIndirection& subscripts = *get_only_target(statement.sql[1]).a_indirection;
  const Scope no_columns;
  Expression array =
      ExpressionBinder(context_, no_columns, {"an assignment", true})
          .bind_element_assignment(target.value, {subscripts.indirection, subscripts.n_indirection},
                                   std::move(element));
  return materialize_value({make_single_row(), make_list(std::move(array)), {"array"}}, steps);
}

Variable* ProcedureBuilder::find_record(const Node& node) {
  if (node.node_case != PG_QUERY__NODE__NODE_COLUMN_REF) return nullptr;
  Variable* variable = scope.find_reference(*node.column_ref);
  return variable != nullptr && variable->kind != Variable::Kind::scalar ? variable : nullptr;
}

Expression ProcedureBuilder::assign_row_value(std::span<const Variable> fields,
                                              const plpgsql::Sql& sql, BoundQuery row,
                                              Steps& steps) {
  Expression is_no_row = make_constant(Value(false), TypeId::boolean);
  const auto* call = row.node.get_if<logical::Call>();
  if (call == nullptr) {
    const bool is_null = row.outputs.empty();
    assign_row(fields, std::move(row), steps);
    if (is_null) return is_no_row;
    const Variable* record = find_record(get_only_target(sql));
    return record != nullptr ? record->value : make_constant(Value(true), TypeId::boolean);
  }
  std::vector<Variable> targets(fields.begin(), fields.end());
  targets.push_back({.value = allocate_variable(TypeId::boolean)});
  row.outputs.resize(fields.size());
  row.outputs.push_back(make_column(call->result_columns.back(), TypeId::boolean));
  steps.push_back(add_query(std::move(row), targets));
  return make_coalesce({targets.back().value, std::move(is_no_row)});
}

// An absent `source` stands for NULL.
void ProcedureBuilder::assign_record(Variable& target, const plpgsql::Sql& source, Steps& steps) {
  BoundQuery row = source ? bind_row(source) : BoundQuery{make_single_row()};
  const Variable* original = source ? find_record(get_only_target(source)) : nullptr;
  const bool is_null = row.outputs.empty();
  const bool may_be_unassigned = is_null || (original != nullptr && original->may_be_unassigned());
  const bool defines_fields = target.kind == Variable::Kind::record && !is_null;
  std::vector<Variable> fields = defines_fields                       ? define_fields(target, row)
                                 : target.kind == Variable::Kind::row ? define_row_fields(target)
                                                                      : std::vector<Variable>();
  // Only ROW(...) converts its fields. A row or a function's result already has its own type.
  const bool is_converted =
      source && get_only_target(source).node_case == PG_QUERY__NODE__NODE_ROW_EXPR;
  if (is_converted) skip_domain_checks(context_, row, fields, true);
  Expression state = assign_row_value(fields, source, std::move(row), steps);
  for (const Variable& field : fields) {
    if (is_converted) check_constraints(field, steps);
  }
  if (target.record != nullptr && !fields.empty()) steps.push_back(make_record_store(target));
  if (is_null) state = make_constant({}, TypeId::boolean);
  if (may_be_unassigned && target.kind == Variable::Kind::record) {
    records.allow_unassigned(*target.record);
  } else if (may_be_unassigned) {
    const Expression is_no_row = make_constant(Value(false), TypeId::boolean);
    state = is_null ? is_no_row : make_coalesce({std::move(state), is_no_row});
  }
  steps.push_back(make_assignment(target.value, std::move(state)));
}

BoundQuery ProcedureBuilder::bind_row(const plpgsql::Sql& sql) {
  const PgQuery__SelectStmt& select = *sql.value().node->select_stmt;
  const Node& node = get_only_target(sql);
  const Scope no_columns;
  ExpressionBinder binder(context_, no_columns, {"a row", true});
  BoundQuery row{make_single_row()};
  refuse_if(select.n_from_clause != 0 || select.where_clause != nullptr,
            "a query as the value of a record");
  if (Variable* record = find_record(node)) {
    for (const Variable& field : scope.read_record(*record)) {
      row.outputs.push_back(field.value);
      row.names.push_back(field.name);
    }
  } else if (node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR) {
    row.outputs = binder.bind_fields(node);
    while (row.names.size() < row.outputs.size())
      row.names.push_back(fmt::format("f{}", row.names.size() + 1));
  } else if (node.node_case != PG_QUERY__NODE__NODE_A_CONST || node.a_const->isnull == 0) {
    row = binder.bind_table_function(node);
    const auto* call = row.node.get_if<logical::Call>();
    refuse_if(call == nullptr || call->returns_set || row.outputs.size() == 1,
              "this expression as the value of a record");
  }
  return row;
}

void ProcedureBuilder::assign_row(std::span<const Variable> targets, BoundQuery row, Steps& steps) {
  // One step assigns in order, so no value may fail or read a target.
  const auto is_independent = [&](const Expression& value, const Variable& target) {
    return value.kind == ExpressionKind::parameter && value.type == target.value.type &&
           target.modifier < 0 && std::ranges::count(targets, value, &Variable::value) == 0;
  };
  if (!row.outputs.empty() && !std::ranges::equal(row.outputs, targets, is_independent)) {
    return steps.push_back(add_query(std::move(row), targets));
  }
  Step step{.kind = StepKind::assign, .values = std::move(row.outputs)};
  for (const Variable& target : targets) {
    if (step.values.size() == step.targets.size())
      step.values.push_back(make_constant({}, target.value.type));
    step.targets.push_back(target.value.index);
  }
  steps.push_back(std::move(step));
}

std::vector<Variable> ProcedureBuilder::define_fields(const Variable& record, BoundQuery& query) {
  for (Expression& output : query.outputs) {
    if (output.type.id == TypeId::unknown) output = convert_value(std::move(output), TypeId::text);
  }
  OriginTracer tracer(context_, query.node);
  std::vector<Variable> fields;
  for (const Expression& output : query.outputs) {
    const std::string& name = query.names[fields.size()];
    // A reference finds the first of several columns of one name.
    const std::string key =
        fmt::format("{} {}", std::ranges::count(fields, name, &Variable::name), name);
    const auto [entry, is_new] =
        field_values_.try_emplace({record.record->id, key, output.type.id});
    if (is_new) entry->second = allocate_variable(output.type.id);
    const ColumnOrigin origin = tracer.trace_value(output);
    fields.push_back({.name = name,
                      .value = entry->second,
                      .domain = find_domain(context_.catalog, origin.domain_name),
                      .modifier = origin.modifier});
  }
  records.assign_fields(*record.record, fields);
  // Only a later assignment needs a conversion or a check.
  for (Variable& field : fields) field = {.name = field.name, .value = field.value};
  return fields;
}

void ProcedureBuilder::check_constraints(const Variable& target, Steps& steps) {
  const UserType* domain = target.domain.get();
  if (is_trigger && domain != nullptr && has_constraints(*domain)) {
    // A branch would keep the trigger from being inlined, and so cost its write a round trip.
    steps.push_back(make_assignment(allocate_variable(TypeId::boolean),
                                    make_domain_check(*domain, target.value)));
    domain = nullptr;
  }
  for (auto& [condition, error] : list_domain_violations(domain, target.value)) {
    Step failure = make_failure(error.code, error.message);
    static_assert(procedure::error_fields.back() == "constraint");
    failure.values.back() = make_text(error.constraint_name);
    steps.push_back(make_branch(std::move(condition), {std::move(failure)}));
  }
  if (!target.is_not_null) return;
  steps.push_back(make_branch(
      make_is_null(target.value),
      {make_failure(
          error_code::null_value_not_allowed,
          fmt::format("null value cannot be assigned to variable \"{}\" declared NOT NULL",
                      target.name))}));
}

std::vector<Variable> ProcedureBuilder::resolve_targets(std::span<const plpgsql::Name> names,
                                                        BoundQuery& query) {
  std::vector<Variable> targets;
  for (const plpgsql::Name& name : names) {
    Variable& variable = get_target(name);
    check_not_constant(variable);
    if (variable.kind != Variable::Kind::scalar && names.size() > 1) {
      throw_error(error_code::syntax_error,
                  "record variable cannot be part of multiple-item INTO list");
    }
    refuse_if(variable.kind == Variable::Kind::cursor, "assigning to a cursor");
    if (variable.kind == Variable::Kind::record) return define_fields(variable, query);
    if (variable.kind != Variable::Kind::scalar) {
      targets = define_row_fields(variable);
    } else {
      targets.push_back(variable);
    }
  }
  skip_domain_checks(context_, query, targets,
                     names.size() == 1 && get_target(names[0]).kind == Variable::Kind::row);
  if (names.empty() || get_target(names[0]).kind != Variable::Kind::scalar) return targets;
  // If a value is rejected, its target and all later ones must keep their values.
  bool needs_temporary = false;
  for (Variable& target : targets) {
    needs_temporary |= target.is_not_null || (target.domain && has_constraints(*target.domain));
    if (needs_temporary) target.value = allocate_variable(target.value.type);
  }
  return targets;
}

void ProcedureBuilder::assign_checked_targets(std::span<const plpgsql::Name> names,
                                              std::span<const Variable> targets, Steps& steps) {
  for (std::size_t index = 0; index < targets.size(); ++index) {
    check_constraints(targets[index], steps);
    if (get_target(names[0]).kind != Variable::Kind::scalar) continue;
    if (const Expression& variable = get_target(names[index]).value;
        variable.index != targets[index].value.index)
      steps.push_back(make_assignment(variable, targets[index].value));
  }
}

void ProcedureBuilder::check_targets(std::span<const plpgsql::Name> names,
                                     std::span<const Variable> targets, Steps& steps) {
  Steps checks;
  const bool is_row = names.size() == 1 && get_target(names[0]).kind == Variable::Kind::row;
  assign_checked_targets(names, targets, is_row ? checks : steps);
  if (checks.empty()) return;
  steps.push_back(make_branch(make_parameter(procedure.found, TypeId::boolean), std::move(checks)));
}

void ProcedureBuilder::mark_assigned(std::span<const plpgsql::Name> names, Steps& steps) {
  for (const std::span<const std::string> name : names) {
    const Variable* record = scope.find_variable(name);
    if (record != nullptr && record->kind == Variable::Kind::scalar && name.size() > 1)
      record = scope.find_variable(name.first(name.size() - 1));
    if (record != nullptr && record->kind != Variable::Kind::scalar) mark_assigned(*record, steps);
  }
}

void ProcedureBuilder::mark_assigned(const Variable& record, Steps& steps) const {
  steps.push_back(make_assignment(record.value, make_constant(Value(true), TypeId::boolean)));
  if (record.record != nullptr) steps.push_back(make_record_store(record));
}

Step ProcedureBuilder::add_query(BoundQuery query, std::span<const Variable> targets) {
  Step step{.kind = StepKind::query, .index = node_.inputs.size()};
  for (const Variable& target : targets) {
    if (step.targets.size() == query.outputs.size()) query.outputs.emplace_back();
    Expression& output = query.outputs[step.targets.size()];
    output = convert_for_target(std::move(output), target);
    step.targets.push_back(target.value.index);
  }
  step.columns = add_routine_statement(context_, std::move(query), node_);
  step.columns.resize(targets.size());
  if (const std::optional<Error> error = refuse_query()) refusals_.emplace(step.index, *error);
  return step;
}

std::optional<Error> ProcedureBuilder::refuse_query() {
  PrivilegeCollector& privileges = context_.shared->privileges;
  return privileges.refuse_statement(context_.catalog,
                                     std::exchange(first_privilege_, privileges.get_count()));
}

void ProcedureBuilder::replace_refused_queries() {
  procedure::visit_steps(procedure.block, [&](Step& step) {
    if (step.kind != StepKind::query && step.kind != StepKind::query_loop &&
        step.kind != StepKind::open_cursor)
      return;
    if (const auto refusal = refusals_.find(step.index); refusal != refusals_.end())
      step = make_failure(refusal->second.code, refusal->second.message);
  });
}

Expression ProcedureBuilder::bind_raise_argument(const plpgsql::Sql& sql, Steps& steps) {
  const Variable* record = find_record(get_only_target(sql));
  if (record == nullptr) return bind_value(sql, {}, steps);
  std::vector<Expression> fields = bind_row(sql).outputs;
  if (fields.empty()) return make_constant({}, TypeId::text);
  return record->guard_null(make_call(record_text_function_name, std::move(fields)));
}

// Each % of the format takes one argument, and %% stands for itself.
Expression ProcedureBuilder::format_message(const plpgsql::Statement& statement, Steps& steps) {
  const std::string_view literal = get_only_target(statement.sql[0]).a_const->sval->sval;
  std::vector<Expression> parts;
  std::size_t used_count = 0;
  std::string text;
  for (std::string_view format = literal; !format.empty(); format.remove_prefix(1)) {
    if (format.front() != '%' || format.starts_with("%%")) {
      text += format.front();
      if (format.front() == '%') format.remove_prefix(1);
    } else {
      const Expression argument = bind_raise_argument(statement.sql.at(++used_count), steps);
      parts.push_back(make_text(std::exchange(text, {})));
      parts.push_back(make_case(
          {make_is_null(argument), make_text("<NULL>"), make_call("concat", {argument})}));
    }
  }
  parts.push_back(make_text(text));
  return make_call("concat", std::move(parts));
}

void ProcedureBuilder::bind_raise(const plpgsql::Statement& statement, Steps& steps) {
  const std::string condition = statement.label.empty() ? "P0001" : statement.label;
  Step step = make_failure(procedure::resolve_condition(condition), condition);
  absl::btree_set<std::string_view> given_fields;
  if (!statement.label.empty()) given_fields.insert("errcode");
  for (std::size_t index = 0; index < statement.words.size(); ++index) {
    const std::string& option = statement.words[index];
    if (option.empty() || option == "schema" || option == "datatype") continue;
    const auto* field =
        std::ranges::find(procedure::error_fields, option == "format" ? "message" : option);
    if (field == procedure::error_fields.end()) {
      throw_error(error_code::syntax_error, "unrecognized RAISE statement option \"{}\"", option);
    }
    if (!given_fields.insert(*field).second) {
      throw_error(error_code::syntax_error, "RAISE option already specified: {}", *field);
    }
    step.values[field - procedure::error_fields.begin()] =
        option == "format" ? format_message(statement, steps)
                           : bind_value(statement.sql[index], TypeId::text, steps);
    if (!given_fields.contains("message") && option == "errcode") step.values[1] = step.values[0];
  }
  if (statement.word == "debug" || statement.word == "log") {
    step = make_assignment(allocate_variable(TypeId::text), step.values[1]);  // It may fail.
  } else if (statement.word != "exception") {
    step.kind = statement.word == "warning" ? StepKind::send_warning : StepKind::send_notice;
  }
  steps.push_back(std::move(step));
}

}  // namespace interlock::sql

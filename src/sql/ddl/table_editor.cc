#include "sql/ddl/table_editor.h"

#include <algorithm>
#include <ranges>

#include "sql/bind/default_binder.h"
#include "sql/bind/expression_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/enum_conversion.h"
#include "sql/ddl/row_expiry.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/trigger_condition.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/logical/node_builder.h"
#include "sql/parse/deparser.h"
#include "sql/parse/lexer.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

// Balanced parentheses keep `text` from ending the expression.
ParsedStatement parse_client_expression(std::string_view text) {
  Lexer lexer(text);
  int depth = 0;
  for (Token token = lexer.read_token(); token.kind != TokenKind::end && depth >= 0;
       token = lexer.read_token()) {
    depth += token.text == "(" ? 1 : token.text == ")" ? -1 : 0;
  }
  if (depth != 0) throw_error(error_code::syntax_error, "unbalanced parentheses in \"{}\"", text);
  ParsedStatement parsed = parse_query(fmt::format("SELECT ({}\n)", text)).front();
  parsed.node = parsed.node->select_stmt->target_list[0]->res_target->val;
  return parsed;
}

constexpr std::size_t max_column_count = 1600;

std::optional<TypeId> find_serial_type(const PgQuery__TypeName& type_name) {
  if (type_name.n_names != 1 || type_name.n_array_bounds != 0) return std::nullopt;
  const std::string_view name = get_string(*type_name.names[0]);
  if (name == "smallserial" || name == "serial2") return TypeId::smallint;
  if (name == "serial" || name == "serial4") return TypeId::integer;
  if (name == "bigserial" || name == "serial8") return TypeId::bigint;
  return std::nullopt;
}

// A generation expression counts, because it may use later columns.
bool is_table_constraint(const PgQuery__Constraint& constraint) {
  return constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION;
}

// The value of a reg* type has the name that its object had.
void check_storable(Type type) {
  refuse_if((type.is_array() ? type.get_element() : type).is_object_reference() ||
                type.is_vector() || type.id == TypeId::numbered_element,
            fmt::format("a column of type {}", format_type(type)));
}

}  // namespace

RowValidation make_not_null_validation(const Table& table, std::uint32_t position) {
  const Column& column = table.columns[position];
  Error error(error_code::not_null_violation,
              fmt::format("column \"{}\" of relation \"{}\" contains null values", column.name,
                          table.name));
  error.table_name = table.name;
  error.column_name = column.name;
  return {make_is_null(make_column(position, column.type)), std::move(error)};
}

std::vector<PgQuery__Constraint> list_table_constraints(const PgQuery__ColumnDef& definition) {
  std::vector<PgQuery__Constraint> constraints;
  bool accepts_clause = false;
  for (const Node* node : NodeList(definition.constraints, definition.n_constraints)) {
    const PgQuery__ConstrType type = node->constraint->contype;
    if (type < PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) {
      accepts_clause =
          is_table_constraint(*node->constraint) && type != PG_QUERY__CONSTR_TYPE__CONSTR_CHECK;
      if (is_table_constraint(*node->constraint)) constraints.push_back(*node->constraint);
    } else if (!accepts_clause) {
      throw_error(error_code::syntax_error, "misplaced DEFERRABLE or INITIALLY clause");
    } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE) {
      constraints.back().deferrable = 1;
    } else if (type == PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED) {
      constraints.back().deferrable = constraints.back().initdeferred = 1;
    }
  }
  return constraints;
}

std::uint32_t TableEditor::append_column(Column column) {
  Table& table = edit_.table;
  if (table.find_column(column.name)) {
    throw_error(error_code::duplicate_column, R"(column "{}" of relation "{}" already exists)",
                column.name, table.name);
  }
  if (table.columns.size() >= max_column_count) {
    throw_error(error_code::too_many_columns, "tables can have at most {} columns",
                max_column_count);
  }
  check_storable(column.type);
  table.columns.push_back(std::move(column));
  return table.columns.size() - 1;
}

void TableEditor::assign_type(std::uint32_t position, const PgQuery__TypeName& type_name) {
  const std::shared_ptr<const UserType> domain =
      context_.get_bind_context().find_user_type(type_name);
  if (domain != nullptr && domain->is_domain) return assign_domain(position, *domain);
  Column& column = edit_.table.columns[position];
  column.type = context_.get_bind_context().resolve_type(type_name);
  column.domain_name.clear();
  check_storable(column.type);
}

void TableEditor::assign_domain(std::uint32_t position, const UserType& domain) {
  Table& table = edit_.table;
  Column& column = table.columns[position];
  column.type = domain.column.type;
  column.domain_name = domain.name;
  if (column.default_text.empty()) column.default_value = domain.column.default_value;
  for (CheckConstraint check : domain.checks | std::views::reverse) {
    rewrite_nodes(check.condition, [&](Expression& node) {
      if (node.kind == ExpressionKind::column) node.index = position;
    });
    edit_.validations.push_back(make_check_validation(table, check));
    table.checks.insert(table.checks.begin(), std::move(check));
  }
  if (!domain.column.is_not_null || column.is_not_null) return;
  set_not_null(position, true);
  column.is_not_null_inherited = true;
}

Expression TableEditor::bind_row_expression(const Table& table, const Node& node,
                                            std::string_view construct) {
  const Scope scope =
      make_scope(make_table_range(table, context_.get_catalog().split_name(table.name).name));
  return convert_literals(
      ExpressionBinder(context_.get_bind_context(), scope, {construct}).bind_expression(node),
      context_.get_session().get_environment());
}

StoredExpression TableEditor::bind_immutable(const Node& node, std::string_view construct) {
  Expression value = bind_row_expression(edit_.table, node, construct);
  if (uses_environment(value) || converts_enum_label(value)) {
    throw_error(error_code::invalid_object_definition, "functions in {} must be marked IMMUTABLE",
                construct);
  }
  return {std::move(value), deparse_expression(node)};
}

void TableEditor::set_expiry(const PgQuery__DefElem& option) {
  if (option.arg == nullptr || option.arg->node_case != PG_QUERY__NODE__NODE_STRING)
    throw Error(error_code::invalid_parameter_value, "ttl_expression must be a string");
  try {
    const ParsedStatement parsed = parse_client_expression(option.arg->string->sval);
    set_expiry(*parsed.node);
  } catch (Error& error) {
    error.position = 0;  // It is relative to the string.
    throw;
  }
}

void TableEditor::set_expiry(const Node& time) {
  refuse_if(context_.get_session().get_cluster_version() < ClusterVersion::v5,
            "ttl_expression before every node is upgraded");
  edit_.table.expiry = {bind_row_expression(edit_.table, time, "ttl_expression"),
                        deparse_expression(time)};
  check_expiry();
}

void TableEditor::check_expiry() const {
  const Expression& value = edit_.table.expiry->value;
  const TypeId type = value.type.id;
  if (type != TypeId::timestamptz && type != TypeId::timestamp && type != TypeId::date) {
    throw_error(error_code::datatype_mismatch,
                "ttl_expression has type {}, but must be a timestamp or a date",
                format_type(value.type));
  }
  if (is_volatile(value) || get_used_columns(value).empty()) {
    throw Error(error_code::invalid_parameter_value,
                "ttl_expression must use a column, and no volatile function");
  }
  if (uses_local_time(value) && (!original_.expiry || original_.expiry->value != value)) {
    context_.get_session().add_warning(
        "ttl_expression uses a time without a time zone, so rows expire 12 hours after that time "
        "in UTC: use timestamptz or AT TIME ZONE for an exact time");
  }
}

std::uint32_t TableEditor::add_column(const PgQuery__ColumnDef& definition) {
  if (definition.coll_clause != nullptr)
    check_collation({definition.coll_clause->collname, definition.coll_clause->n_collname});
  refuse_if(is_set(definition.compression) || definition.n_fdwoptions != 0,
            "COMPRESSION or OPTIONS for a column");
  Table& table = edit_.table;
  const std::optional<TypeId> serial_type = find_serial_type(*definition.type_name);
  const std::uint32_t position =
      append_column({.name = definition.colname,
                     .type = serial_type.value_or(TypeId::text),
                     .identity = serial_type ? Identity::by_default : Identity::none});
  if (!serial_type) assign_type(position, *definition.type_name);
  if (serial_type)
    add_owned_sequence(context_, table, position, generate_name({&position, 1}, "seq"), {}, false);
  bool is_declared_nullable = false;
  for (const Node* node : NodeList(definition.constraints, definition.n_constraints)) {
    is_declared_nullable |= node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL;
    apply_column_constraint(*node->constraint, position);
  }
  if (serial_type) set_not_null(position, true);
  if (is_declared_nullable && table.columns[position].is_not_null) {
    throw_error(error_code::syntax_error,
                "conflicting NULL/NOT NULL declarations for column \"{}\"", definition.colname);
  }
  return position;
}

void TableEditor::apply_column_constraint(const PgQuery__Constraint& constraint,
                                          std::uint32_t position) {
  Column& column = edit_.table.columns[position];
  const bool is_default = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT;
  const bool is_identity = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY;
  const bool is_generated = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED;
  if ((is_default || is_identity || is_generated) &&
      (!column.default_text.empty() || column.identity != Identity::none)) {
    throw_error(error_code::syntax_error, "multiple default values specified for column \"{}\"",
                column.name);
  }
  switch (constraint.contype) {
    case PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL:
      return set_not_null(position, true);
    case PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT:
      return set_default(position, constraint.raw_expr);
    case PG_QUERY__CONSTR_TYPE__CONSTR_IDENTITY:
      set_not_null(position, true);
      return add_identity(position, constraint);
    case PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED:
      column.default_text = deparse_expression(*constraint.raw_expr);
      return;
    default:  // NULL, or something that list_table_constraints() returns.
      return;
  }
}

void TableEditor::set_generated_value(std::uint32_t position, const Node& expression) {
  std::vector<Column>& columns = edit_.table.columns;
  const Scope scope;
  columns[position].default_value.reset();
  columns[position].generated_value =
      ExpressionBinder(context_.get_bind_context(), scope, {})
          .cast_for_column(bind_immutable(expression, "expression of a generated column").value,
                           columns[position]);
  for (const Column& column : columns) {
    for (const std::uint32_t used :
         get_used_columns(column.generated_value.value_or(Expression()))) {
      if (!columns[used].generated_value) continue;
      throw_error(error_code::invalid_object_definition,
                  "cannot use generated column \"{}\" in column generation expression",
                  columns[used].name);
    }
  }
  refuse_if(std::ranges::count(edit_.table.get_primary_key().columns, position) != 0,
            "a generated column in the primary key");
}

void TableEditor::add_identity(std::uint32_t position, const PgQuery__Constraint& constraint) {
  Column& column = edit_.table.columns[position];
  if (!column.type.is_integer()) {
    throw_error(error_code::invalid_parameter_value,
                "identity column type must be smallint, integer, or bigint");
  }
  if (!column.is_not_null || column.identity != Identity::none || !column.default_text.empty()) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "column \"{}\" must be NOT NULL, and have no default, before it can be an identity",
                column.name);
  }
  column.identity = *constraint.generated_when == 'a' ? Identity::always : Identity::by_default;
  add_owned_sequence(context_, edit_.table, position, generate_name({&position, 1}, "seq"),
                     {constraint.options, constraint.n_options}, true);
}

void TableEditor::set_default(std::uint32_t position, const Node* expression) {
  Column& column = edit_.table.columns[position];
  // A column with an implicit sequence may have been serial.
  if (column.sequence_id != 0 && column.default_text.empty()) {
    throw_error(error_code::syntax_error, "column \"{}\" of relation \"{}\" is an identity column",
                column.name, edit_.table.name);
  }
  if (column.generated_value) {
    throw_error(error_code::syntax_error, R"(column "{}" of relation "{}" is a generated column)",
                column.name, edit_.table.name);
  }
  column.identity = Identity::none;
  column.sequence_id = 0;
  column.default_value.reset();
  column.default_text.clear();
  if (const auto domain = context_.get_catalog().find_type(column.domain_name);
      domain && expression == nullptr) {
    column.default_value = domain->column.default_value;
  }
  if (expression == nullptr || set_sequence_default(context_, column, *expression)) return;
  visit_messages(expression->base, [](const ProtobufCMessage& message) {
    refuse_if(message.descriptor == &pg_query__sub_link__descriptor, "a subquery in DEFAULT");
  });
  NameBindings bindings;
  BindContext nested = context_.get_bind_context().make_nested("default", nullptr);
  nested.query = context_.get_bind_context().query;
  nested.recorded_bindings = &bindings;
  const Scope scope;
  ExpressionBinder binder(nested, scope, {"DEFAULT", true});
  Expression value = binder.cast_for_column(binder.bind_expression(*expression), column);
  column.default_text = deparse_expression(*expression);
  // Each plan binds the text of a default that calls a routine or a session function.
  if (has_subquery(value)) {
    refuse_if(!bindings.types.empty(),
              "a user's type beside a routine or session function in DEFAULT");
    refuse_if(!bindings.routines.empty() &&
                  context_.get_session().get_cluster_version() < ClusterVersion::v5,
              "a routine in DEFAULT before every node is upgraded");
    // update_dependents() completes them, because a literal may name a sequence or table that this
    // statement creates.
    bindings.search_path = nested.get_search_path();
    record_environment(context_, bindings);
    column.default_text = add_default_casts(nested, context_.get_role(), column, bindings);
    if (std::exchange(bindings.is_complete, false)) column.default_bindings = std::move(bindings);
  } else {
    column.default_value =
        convert_literals(std::move(value), context_.get_session().get_environment());
  }
}

void TableEditor::set_not_null(std::uint32_t position, bool is_not_null) {
  Table& table = edit_.table;
  Column& column = table.columns[position];
  column.is_not_null_inherited = false;
  if (column.is_not_null == is_not_null) return;
  column.is_not_null = is_not_null;
  if (!is_not_null) {
    if (column.identity != Identity::none) {
      throw_error(error_code::syntax_error, "column \"{}\" is an identity column", column.name);
    }
    const auto domain = context_.get_catalog().find_type(column.domain_name);
    column.is_not_null = domain != nullptr && domain->column.is_not_null;
    column.is_not_null_inherited = column.is_not_null;
    const auto key = std::ranges::find_if(table.indexes, &Index::is_primary);
    if (key == table.indexes.end() || std::ranges::count(key->columns, position) == 0) return;
    throw_error(error_code::invalid_table_definition, "column \"{}\" is in a primary key",
                column.name);
  }
  edit_.validations.push_back(make_not_null_validation(table, position));
}

void TableEditor::skip_not_null_validation(std::uint32_t position) {
  const Expression violation =
      make_is_null(make_column(position, edit_.table.columns[position].type));
  std::erase_if(edit_.validations, [&](const auto& entry) { return entry.violation == violation; });
}

void TableEditor::drop_column(std::uint32_t position) {
  Table& table = edit_.table;
  const std::string description =
      fmt::format("column {} of table {}", table.columns[position].name, table.name);
  for (std::uint32_t other = 0; other < table.columns.size(); ++other) {
    const Column& dependent = table.columns[other];
    if (!dependent.generated_value ||
        std::ranges::count(get_used_columns(*dependent.generated_value), position) == 0)
      continue;
    report_cascade(context_, fmt::format("column {} of table {}", dependent.name, table.name),
                   description);
    drop_column(other);
  }
  std::erase_if(table.triggers, [&](const Trigger& trigger) {
    const bool is_dependent = depends_on_column(context_, original_, trigger, position);
    if (is_dependent) report_cascade(context_, "trigger " + trigger.name, description);
    return is_dependent;
  });
  if (table.expiry && std::ranges::count(get_used_columns(table.expiry->value), position) != 0) {
    report_cascade(context_, "ttl_expression", description);
    table.expiry.reset();
  }
  refuse_if(table.fixed_site == 0 && position == table.get_primary_key().columns.front(),
            "dropping the site column");
  const auto has_column = [&](const Index& index) {
    return index.uses_column(position) || std::ranges::count(index.included_columns, position) != 0;
  };
  for (const Index& index : table.indexes) {
    if (index.is_exclusion && index.uses_column(position) &&
        std::ranges::count(index.columns, position) == 0) {
      report_cascade(context_, fmt::format("constraint {} on table {}", index.name, table.name),
                     description);
    }
  }
  while (std::ranges::any_of(table.indexes, has_column))
    drop_index(std::string(std::ranges::find_if(table.indexes, has_column)->name));
  std::erase_if(table.foreign_keys, [&](const ForeignKey& key) {
    return std::ranges::count(key.columns, position) != 0;
  });
  std::erase_if(table.checks, [&](const CheckConstraint& check) {
    return std::ranges::count(get_used_columns(check.condition), position) != 0;
  });
  Column& column = table.columns[position];
  column = {.name = column.name, .type = column.type, .is_hidden = true};
}

}  // namespace interlock::sql

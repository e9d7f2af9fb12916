#include "sql/ddl/type_commands.h"

#include <absl/functional/function_ref.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/expression_binder.h"
#include "sql/catalog/expression_text.h"
#include "sql/catalog/objects.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/enum_conversion.h"
#include "sql/ddl/table_change.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"
#include "sql/types/array_format.h"
#include "sql/types/enum_type.h"

namespace interlock::sql {
namespace {

// A label that is added between two others takes the middle of their gap.
constexpr std::int64_t enum_value_gap = std::int64_t{1} << 24;

std::string make_type_name(SchemaContext& context, QualifiedName name) {
  const Catalog& catalog = context.get_catalog();
  std::string stored_name = catalog.make_new_name(name);
  if (catalog.find_type(stored_name) || catalog.find_table(stored_name) ||
      catalog.find_view(stored_name)) {
    throw_error(error_code::duplicate_object, "type \"{}\" already exists", name.name);
  }
  return stored_name;
}

UserType get_type(SchemaContext& context, NodeList names) {
  const std::string name = context.resolve_name(NameKind::type, names);
  if (const auto type = context.get_catalog().find_type(name)) return *type;
  throw_error(error_code::undefined_object, "type \"{}\" does not exist", name);
}

void check_new_label(const EnumType& definition, std::string_view label) {
  if (label.size() > 63) throw_error(error_code::invalid_name, "invalid enum label \"{}\"", label);
  if (std::ranges::count(definition.labels, label) == 0) return;
  throw_error(error_code::duplicate_object, "enum label \"{}\" already exists", label);
}

std::ptrdiff_t find_label(const EnumType& definition, std::string_view label) {
  const auto match = std::ranges::find(definition.labels, label);
  if (match != definition.labels.end()) return match - definition.labels.begin();
  throw_error(error_code::invalid_parameter_value, "\"{}\" is not an existing enum label", label);
}

void insert_label(EnumType& definition, std::ptrdiff_t index, std::string_view label) {
  check_new_label(definition, label);
  std::vector<std::int64_t>& values = definition.values;
  std::int64_t value = values.empty() ? 0
                       : index == 0   ? values.front() - enum_value_gap
                                      : values[index - 1] + enum_value_gap;
  if (index > 0 && index < std::ssize(values)) {
    value = values[index - 1] + (values[index] - values[index - 1]) / 2;
    if (value == values[index - 1]) {
      throw_error(error_code::program_limit_exceeded,
                  R"(no further label fits between "{}" and "{}")", definition.labels[index - 1],
                  definition.labels[index]);
    }
  }
  values.insert(values.begin() + index, value);
  definition.labels.emplace(definition.labels.begin() + index, label);
}

bool is_of_enum(Type type, const UserType& user_type) {
  return !user_type.is_domain && type.is_user_defined() &&
         get_enum_oid(type.id) == user_type.column.type.get_oid();
}

bool uses_enum(const Expression& expression, const UserType& type) {
  bool is_used = false;
  visit_nodes(expression, [&](const Expression& node) { is_used |= is_of_enum(node.type, type); });
  return is_used;
}

// Prints the expressions of `table` that use `type` again, because the change feed shows their
// text.
void refresh_expression_texts(Catalog catalog, const UserType& type, Table& table) {
  catalog.set_search_path({std::string(public_schema)});
  const auto refresh_text = [&](const Expression& expression, std::string& text) {
    if (text.empty() || !uses_enum(expression, type)) return;
    text = format_expression(catalog, expression, text, table, true);
  };
  for (Column& column : table.columns) {
    if (column.default_value) refresh_text(*column.default_value, column.default_text);
    if (column.generated_value) refresh_text(*column.generated_value, column.default_text);
  }
  for (CheckConstraint& check : table.checks) {
    if (check.domain_name.empty()) refresh_text(check.condition, check.text);
  }
  for (Index& index : table.indexes) {
    for (auto& [value, text] : index.expressions) refresh_text(value, text);
    if (index.predicate) refresh_text(index.predicate->value, index.predicate->text);
  }
  if (table.expiry) refresh_text(table.expiry->value, table.expiry->text);
}

// Stores `updated` in place of `original`, also in every descriptor that has a copy of it.
Task<> replace_type(SchemaContext& context, const UserType& original, const UserType& updated,
                    bool is_label_renamed = false) {
  bool has_changed = false;
  const auto update_type = [&](Type& type) {
    if (!is_of_enum(type, original)) return;
    type = type.is_array() ? get_array_type(updated.column.type.id) : updated.column.type.id;
    has_changed = true;
  };
  const auto update_name = [&](std::string& domain_name) {
    if (domain_name != original.name) return;
    domain_name = updated.name;
    has_changed = true;
  };
  const auto update_table = [&](Table& table) {
    std::ranges::for_each(table.columns, update_type, &Column::type);
    std::ranges::for_each(table.columns, update_name, &Column::domain_name);
    std::ranges::for_each(table.checks, update_name, &CheckConstraint::domain_name);
    visit_expressions(table, [&](Expression& expression, const std::string&) {
      rewrite_nodes(expression, [&](Expression& node) { update_type(node.type); });
    });
    return std::exchange(has_changed, false);
  };

  const Catalog& catalog = context.get_catalog();
  CatalogChange change;
  for (const auto& [name, stored] : catalog.get_tables()) {
    Table table = *stored;
    table.version = context.draw_id();
    if (!update_table(table)) continue;
    if (is_label_renamed) refresh_expression_texts(catalog, original, table);
    change.put_table(table);
  }
  for (const auto& [name, type] : catalog.get_types()) {
    Table parts{.columns = {type->column}, .checks = type->checks};
    if (type->is_domain && update_table(parts))
      change.put_type({name, true, parts.columns[0], parts.checks});
  }
  for (const auto& [name, stored] : catalog.get_views()) {
    View view = *stored;
    std::ranges::for_each(view.columns, update_type, &ViewColumn::type);
    if (std::exchange(has_changed, false)) change.put_view(view);
  }
  for (const auto& [name, stored] : catalog.get_routines()) {
    Routine routine = *stored;
    std::ranges::for_each(routine.parameters, update_type, &RoutineParameter::type);
    if (routine.header) std::ranges::for_each(routine.header->result_types, update_type);
    if (std::exchange(has_changed, false)) change.put_routine(routine);
  }
  change.drop_type(original.name);
  change.put_type(updated);
  return context.apply_change(context.get_session(), std::move(change));
}

// Views, routines and the defaults that call one are stored as text, which cannot follow a new
// name.
void refuse_if_stored_text(const Catalog& catalog, std::string_view action,
                           absl::FunctionRef<bool(const Node&, const NameBindings&)> is_affected) {
  for (const auto& [name, view] : catalog.get_views()) {
    refuse_if(is_affected(*parse_query(view->definition).front().node, view->bindings),
              fmt::format("{} that view \"{}\" names", action, name));
  }
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Column& column : table->columns) {
      // Only the parameter of a routine can give a literal of such a default a user's type.
      if (!column.has_text_default() || !column.default_bindings ||
          column.default_bindings->routines.empty())
        continue;
      refuse_if(is_affected(*parse_stored_text(column.default_text).node, *column.default_bindings),
                fmt::format(R"({} that the default of column "{}" of table "{}" names)", action,
                            column.name, name));
    }
  }
  for (const auto& [name, routine] : catalog.get_routines()) {
    // A body in the form AS '...' is bound for each call, but its default arguments are not.
    const ParsedStatement parsed = parse_query(routine->definition).front();
    const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
    const bool has_affected_default = std::ranges::any_of(
        NodeList(node.parameters, node.n_parameters), [&](const Node* parameter) {
          const Node* value = parameter->function_parameter->defexpr;
          return value != nullptr &&
                 (!routine->header || !routine->header->bindings.types.empty()) &&
                 is_affected(*value, {});
        });
    refuse_if(has_affected_default ||
                  (routine->bindings && is_affected(*parsed.node, *routine->bindings)),
              fmt::format("{} that routine \"{}\" names", action, name));
  }
}

// Index entries and generated values are stored, so they cannot follow a new label.
void refuse_if_stored_label(const Catalog& catalog, Type enum_type) {
  const auto stores_label = [&](const Expression& value) {
    return converts_enum_label(value, enum_type);
  };
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Index& index : table->indexes) {
      refuse_if(std::ranges::any_of(index.expressions, stores_label, &StoredExpression::value) ||
                    (index.predicate && stores_label(index.predicate->value)),
                fmt::format("renaming a label whose text index \"{}\" uses", index.name));
    }
    for (const Column& column : table->columns) {
      refuse_if(column.generated_value && stores_label(*column.generated_value),
                fmt::format("renaming a label whose text column \"{}\" of table \"{}\" uses",
                            column.name, name));
    }
  }
}

bool has_array_element(std::string_view literal, std::string_view element) {
  if (literal.find('{') == std::string_view::npos) return false;
  try {
    const Value array = parse_text_array(literal, TypeId::text_array, {});
    return std::ranges::any_of(array.get_array().elements, [&](const Value& value) {
      return !value.is_null() && value.get_string() == element;
    });
  } catch (const Error& error) {
    if (error.code.starts_with("57") || error.is_retryable()) throw;
    return false;
  }
}

// True if a literal of `root`, in any spelling, is `label` or an array that has it.
bool names_label(const Node& root, std::string_view label) {
  bool is_found = false;
  visit_messages(root.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor != &pg_query__a__const__descriptor) return;
    const auto& constant = reinterpret_cast<const PgQuery__AConst&>(message);
    if (constant.val_case != PG_QUERY__A__CONST__VAL_SVAL) return;
    is_found |= constant.sval->sval == label || has_array_element(constant.sval->sval, label);
  });
  return is_found;
}

// Returns the routines that have `type` in their signature.
std::vector<std::string> list_routines_of_type(SchemaContext& context, const UserType& type) {
  std::vector<std::string> names;
  for (const auto& [name, routine] : context.get_catalog().get_routines()) {
    bool is_used = std::ranges::any_of(routine->parameters, [&](const RoutineParameter& parameter) {
      return is_of_enum(parameter.type, type);
    });
    const std::optional<RoutineHeader> header = complete_routine(context, *routine).header;
    is_used |= header && header->bindings.types.contains(type.name);
    if (is_used) names.push_back(name);
  }
  return names;
}

// Drops the defaults, generated columns, checks, indexes and triggers whose expressions use `type`.
void drop_enum_expressions(SchemaContext& context, TableEditor& editor, const UserType& type) {
  Table& table = editor.get_table();
  const auto report_if_used = [&](const Expression& expression, std::string_view kind,
                                  std::string_view name) {
    if (!uses_enum(expression, type)) return false;
    report_cascade(context, fmt::format("{} {} of {}", kind, name, table.name),
                   "type " + type.name);
    return true;
  };
  for (std::uint32_t position = 0; position < table.columns.size(); ++position) {
    Column& column = table.columns[position];
    if (column.default_value &&
        report_if_used(*column.default_value, "default value for column", column.name)) {
      column.default_value.reset();
      column.default_text.clear();
    } else if (column.generated_value &&
               report_if_used(*column.generated_value, "column", column.name)) {
      editor.drop_column(position);
    }
  }
  std::erase_if(table.checks, [&](const CheckConstraint& check) {
    return report_if_used(check.condition, "constraint", check.name);
  });
  if (table.expiry && report_if_used(table.expiry->value, "option", "ttl_expression"))
    table.expiry.reset();
  std::erase_if(table.triggers, [&](const Trigger& trigger) {
    return trigger.condition && report_if_used(trigger.condition->value, "trigger", trigger.name);
  });
  for (Index index : std::vector(table.indexes)) {
    if (index.predicate) index.expressions.push_back(*index.predicate);
    if (std::ranges::any_of(index.expressions, [&](const StoredExpression& stored) {
          return report_if_used(stored.value, "index", index.name);
        }))
      editor.drop_index(index.name);
  }
}

}  // namespace

Task<> create_enum(SchemaContext& context) {
  const PgQuery__CreateEnumStmt& node = *context.get_node().create_enum_stmt;
  UserType type{make_type_name(context, get_qualified_name({node.type_name, node.n_type_name}))};
  CatalogChange change;
  EnumType definition{type.name, reserve_type_oid(context.get_catalog(), type.name, change)};
  for (const Node* label : NodeList(node.vals, node.n_vals))
    insert_label(definition, std::ssize(definition.labels), get_string(*label));
  type.column.type = intern_enum_type(std::move(definition));
  change.put_type(type);
  return context.apply_change(context.get_session(), std::move(change));
}

Task<> alter_enum(SchemaContext& context) {
  const PgQuery__AlterEnumStmt& node = *context.get_node().alter_enum_stmt;
  const UserType original = get_type(context, {node.type_name, node.n_type_name});
  if (original.is_domain)
    throw_error(error_code::wrong_object_type, "{} is not an enum", original.name);
  EnumType definition = *get_enum_type(original.column.type.id);
  if (is_set(node.old_val)) {
    const std::ptrdiff_t index = find_label(definition, node.old_val);
    check_new_label(definition, node.new_val);
    refuse_if_stored_text(
        context.get_catalog(), "renaming a label",
        [&](const Node& root, const NameBindings&) { return names_label(root, node.old_val); });
    refuse_if_stored_label(context.get_catalog(), original.column.type);
    definition.labels[index] = node.new_val;
  } else if (node.skip_if_new_val_exists != 0 &&
             std::ranges::count(definition.labels, node.new_val) != 0) {
    co_return context.get_session().add_notice(
        fmt::format("enum label \"{}\" already exists, skipping", node.new_val));
  } else {
    insert_label(definition,
                 is_set(node.new_val_neighbor)
                     ? find_label(definition, node.new_val_neighbor) + node.new_val_is_after
                     : std::ssize(definition.labels),
                 node.new_val);
  }
  UserType updated = original;
  updated.column.type = intern_enum_type(std::move(definition));
  co_await replace_type(context, original, updated, is_set(node.old_val));
}

Task<> create_domain(SchemaContext& context) {
  const PgQuery__CreateDomainStmt& node = *context.get_node().create_domain_stmt;
  const std::string name =
      make_type_name(context, get_qualified_name({node.domainname, node.n_domainname}));
  // A domain is defined as the only column of a table, which is named as the keyword VALUE.
  std::string column_name = "value";
  PgQuery__ColumnDef definition = PG_QUERY__COLUMN_DEF__INIT;
  definition.colname = column_name.data();
  definition.type_name = node.type_name;
  definition.coll_clause = node.coll_clause;
  definition.constraints = node.constraints;
  definition.n_constraints = node.n_constraints;
  TableEditor editor(context, {.name = name, .fixed_site = context.get_session().get_home_site()});
  editor.add_column(definition);
  Table& table = editor.get_table();
  const Column& column = table.columns.front();
  refuse_if(
      column.identity != Identity::none || (!column.default_text.empty() && !column.default_value),
      "a domain whose default calls a sequence or a session function");
  int unnamed_count = 0;
  for (PgQuery__Constraint constraint : list_table_constraints(definition)) {
    if (constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_CHECK)
      throw_error(error_code::syntax_error,
                  "only CHECK and NOT NULL constraints are possible for domains");
    std::string generated_name =
        fmt::format("{}_check", context.get_catalog().split_name(name).name);
    if (!is_set(constraint.conname)) {
      if (unnamed_count++ > 0) generated_name += std::to_string(unnamed_count - 1);
      constraint.conname = generated_name.data();
    }
    editor.add_constraint(constraint, 0);
  }
  for (CheckConstraint& check : table.checks) {
    if (check.domain_name.empty()) check.domain_name = name;
  }
  CatalogChange change;
  change.put_type({name, true, column, table.checks});
  return context.apply_change(context.get_session(), std::move(change));
}

Task<> rename_type(SchemaContext& context) {
  const PgQuery__RenameStmt& node = *context.get_node().rename_stmt;
  const UserType original = get_type(context, get_items(*node.object));
  refuse_if_stored_text(context.get_catalog(), "renaming a type",
                        [&](const Node&, const NameBindings& bindings) {
                          return bindings.types.contains(original.name);
                        });
  refuse_if(!list_routines_of_type(context, original).empty(),
            "renaming a type that a routine names");
  UserType updated = original;
  updated.name = make_type_name(
      context, {context.get_catalog().split_name(original.name).schema, node.newname});
  for (CheckConstraint& check : updated.checks) {
    if (check.domain_name == original.name) check.domain_name = updated.name;
  }
  if (!original.is_domain) {
    EnumType definition = *get_enum_type(original.column.type.id);
    definition.name = updated.name;
    updated.column.type = intern_enum_type(std::move(definition));
  }
  return replace_type(context, original, updated);
}

Task<> drop_types(SchemaContext& context) {
  for (const Node* object : get_dropped_objects(context)) {
    std::string name = context.resolve_name(NameKind::type,
                                            {object->type_name->names, object->type_name->n_names});
    const auto type = context.get_catalog().find_type(name);
    if (type == nullptr) {
      report_missing(context, error_code::undefined_object, "type", name);
    } else if (!type->is_domain &&
               context.get_node().drop_stmt->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN) {
      throw_error(error_code::wrong_object_type, "\"{}\" is not a domain", name);
    }
    co_await drop_type(context, std::move(name));
  }
}

Task<> drop_type(SchemaContext& context, std::string name) {
  const auto type = context.get_catalog().find_type(name);
  if (type == nullptr) co_return;
  const std::string description = "type " + name;
  const auto has_type = [&](const Column& column) {
    return !column.is_hidden && (column.domain_name == name || is_of_enum(column.type, *type));
  };
  const auto types = context.get_catalog().get_types();
  for (const auto& [other_name, other] : types) {
    if (!other->is_domain || !has_type(other->column)) continue;
    report_cascade(context, "type " + other_name, description);
    Task<> cascade = drop_type(context, other_name);
    co_await cascade;
  }
  const auto tables = context.get_catalog().get_tables();
  for (const auto& [table_name, table] : tables) {
    if (table->is_internal()) continue;
    TableEditor editor(context, context.get_current_table(table_name));
    for (std::uint32_t position = 0; position < table->columns.size(); ++position) {
      if (!has_type(editor.get_table().columns[position])) continue;
      report_cascade(
          context, fmt::format("column {} of table {}", table->columns[position].name, table_name),
          description);
      editor.drop_column(position);
    }
    drop_enum_expressions(context, editor, *type);
    if (encode_table(editor.get_table()) == encode_table(context.get_current_table(table_name)))
      continue;
    Task<> edit = apply_table_edit(context, editor.take_edit());
    co_await edit;
  }
  CatalogChange change;
  for (const std::string& routine : list_routines_of_type(context, *type)) {
    report_cascade(context, "function " + routine, description);
    change.drop_routine(routine);
  }
  for (const auto& [domain_name, domain] : context.get_catalog().get_types()) {
    TableEditor editor(
        context, {.name = domain_name, .columns = {domain->column}, .checks = domain->checks});
    drop_enum_expressions(context, editor, *type);
    const UserType updated{domain_name, domain->is_domain, editor.get_table().columns.front(),
                           editor.get_table().checks};
    if (encode_user_type(updated) != encode_user_type(*domain)) change.put_type(updated);
  }
  change.drop_type(name);
  co_await context.apply_change(context.get_session(), std::move(change));
}

}  // namespace interlock::sql

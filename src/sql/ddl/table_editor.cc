#include "sql/ddl/table_editor.h"

#include <algorithm>

#include "sql/bind/expression_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/expression/evaluator.h"
#include "sql/expression/expression_builder.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_column_count = 1600;
constexpr std::size_t max_index_column_count = 32;
constexpr std::size_t max_index_count = 64;

std::optional<TypeId> find_serial_type(const PgQuery__TypeName& type_name) {
  if (type_name.n_names != 1 || type_name.n_array_bounds != 0) return std::nullopt;
  const std::string_view name = get_string(*type_name.names[0]);
  if (name == "smallserial" || name == "serial2") return TypeId::smallint;
  if (name == "serial" || name == "serial4") return TypeId::integer;
  if (name == "bigserial" || name == "serial8") return TypeId::bigint;
  return std::nullopt;
}

std::vector<std::uint32_t> get_used_columns(const Expression& expression) {
  std::vector<std::uint32_t> columns;
  visit_nodes(expression, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column && std::ranges::count(columns, node.index) == 0) {
      columns.push_back(node.index);
    }
  });
  return columns;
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

bool is_table_constraint(const PgQuery__Constraint& constraint) {
  return constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_UNIQUE ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN ||
         constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION;
}

std::uint32_t TableEditor::add_column(const PgQuery__ColumnDef& definition) {
  refuse_if(definition.coll_clause != nullptr, "COLLATE");
  refuse_if(is_set(definition.compression) || definition.n_fdwoptions != 0,
            "COMPRESSION or OPTIONS for a column");
  Table& table = edit_.table;
  if (table.find_column(definition.colname)) {
    throw_error(error_code::duplicate_column, "column \"{}\" of relation \"{}\" already exists",
                definition.colname, table.name);
  }
  if (table.columns.size() >= max_column_count) {
    throw_error(error_code::too_many_columns, "tables can have at most {} columns",
                max_column_count);
  }
  const std::optional<TypeId> serial_type = find_serial_type(*definition.type_name);
  const auto position = static_cast<std::uint32_t>(table.columns.size());
  table.columns.push_back({.name = definition.colname,
                           .type = serial_type ? *serial_type : bind_type(*definition.type_name),
                           .identity = serial_type ? Identity::by_default : Identity::none});
  if (serial_type)
    add_owned_sequence(context_, table, position, generate_name({&position, 1}, "seq"), {}, false);
  bool is_declared_nullable = false;
  for (const Node* node : NodeList(definition.constraints, definition.n_constraints)) {
    is_declared_nullable |= node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_NULL;
    if (!is_table_constraint(*node->constraint))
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
  if ((is_default || is_identity) && (column.default_value || column.identity != Identity::none)) {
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
      throw_unsupported("a generated column");
    case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRABLE:
    case PG_QUERY__CONSTR_TYPE__CONSTR_ATTR_DEFERRED:
      throw_unsupported("a deferrable constraint");
    default:  // NULL, NOT DEFERRABLE and INITIALLY IMMEDIATE are the defaults.
      return;
  }
}

void TableEditor::add_constraint(const PgQuery__Constraint& constraint,
                                 std::optional<std::uint32_t> column) {
  refuse_if(constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN, "FOREIGN KEY");
  refuse_if(constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION, "EXCLUDE");
  refuse_if(constraint.deferrable != 0, "a deferrable constraint");
  refuse_if(constraint.skip_validation != 0, "NOT VALID");
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
    add_check(constraint);
  } else {
    add_key(constraint, column);
  }
}

void TableEditor::add_check(const PgQuery__Constraint& constraint) {
  Table& table = edit_.table;
  const Scope scope = make_scope(make_table_range(table, table.name));
  ExpressionBinder binder(context_.get_bind_context(), scope, {"CHECK"});
  Expression condition = convert_literals(binder.bind_condition(*constraint.raw_expr),
                                          context_.get_session().get_environment());
  std::vector<std::uint32_t> columns = get_used_columns(condition);
  if (columns.size() != 1) columns.clear();
  const std::string name =
      is_set(constraint.conname) ? constraint.conname : generate_name(columns, "check");
  if (std::ranges::count(table.checks, name, &CheckConstraint::name) != 0) {
    throw_error(error_code::duplicate_object,
                "constraint \"{}\" for relation \"{}\" already exists", name, table.name);
  }
  Error error(error_code::check_violation,
              fmt::format("check constraint \"{}\" of relation \"{}\" is violated by some row",
                          name, table.name));
  error.table_name = table.name;
  error.constraint_name = name;
  edit_.validations.push_back({make_not(condition), std::move(error)});
  table.checks.insert(std::ranges::lower_bound(table.checks, name, {}, &CheckConstraint::name),
                      {name, std::move(condition), deparse_expression(*constraint.raw_expr)});
}

void TableEditor::add_key(const PgQuery__Constraint& constraint,
                          std::optional<std::uint32_t> column) {
  refuse_if(constraint.nulls_not_distinct != 0, "NULLS NOT DISTINCT");
  refuse_if(constraint.n_including != 0, "INCLUDE");
  refuse_if(
      constraint.n_options != 0 || is_set(constraint.indexspace) || is_set(constraint.indexname),
      "WITH or USING INDEX in a constraint");
  Table& table = edit_.table;
  IndexDefinition definition{.name = constraint.conname, .is_unique = true, .is_constraint = true};
  definition.columns =
      column ? std::vector{*column}
             : resolve_columns(table, get_strings({constraint.keys, constraint.n_keys}));
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
    // Rows keep their hidden key, so a primary key added later is a unique index on NOT NULL
    // columns.
    if (std::ranges::any_of(table.indexes, &Index::is_primary)) {
      throw_error(error_code::invalid_table_definition,
                  "multiple primary keys for table \"{}\" are not allowed", table.name);
    }
    definition.is_primary = true;
    if (definition.name.empty()) definition.name = generate_name({}, "pkey");
    for (const std::uint32_t position : definition.columns) set_not_null(position, true);
  }
  add_index(std::move(definition));
}

void TableEditor::add_hidden_key() {
  Table& table = edit_.table;
  table.columns.push_back(make_hidden_key_column());
  add_index({.name = generate_name({}, "hidden_key"),
             .columns = {static_cast<std::uint32_t>(table.columns.size() - 1)},
             .is_unique = true});
}

void TableEditor::add_index(IndexDefinition definition) {
  Table& table = edit_.table;
  if (definition.columns.size() > max_index_column_count ||
      table.indexes.size() >= max_index_count) {
    throw_error(error_code::program_limit_exceeded,
                "a table can have at most {} indexes, of at most {} columns each", max_index_count,
                max_index_column_count);
  }
  if (definition.name.empty()) {
    definition.name = generate_name(definition.columns, definition.is_constraint ? "key" : "idx");
  } else if (is_name_used(definition.name)) {
    throw_error(error_code::duplicate_table, "relation \"{}\" already exists", definition.name);
  }
  if (definition.is_unique && table.fixed_site == 0 && !table.indexes.empty()) {
    const std::uint32_t site_column = table.get_primary_key().columns.front();
    if (std::ranges::count(definition.columns, site_column) == 0) {
      throw_unsupported(fmt::format("a unique key without the site column \"{}\"",
                                    table.columns[site_column].name));
    }
  }
  table.indexes.push_back({std::move(definition.name), context_.draw_key_space(),
                           std::move(definition.columns), definition.is_unique,
                           definition.is_constraint, IndexState::ready, definition.is_primary,
                           definition.order});
  edit_.added_indexes.push_back(table.indexes.back().key_space);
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
  column.identity = Identity::none;
  column.sequence_id = 0;
  column.default_value.reset();
  column.default_text.clear();
  if (expression == nullptr || set_sequence_default(context_, column, *expression)) return;
  const Scope scope;
  ExpressionBinder binder(context_.get_bind_context(), scope, {"DEFAULT"});
  column.default_value =
      convert_literals(binder.cast_for_column(binder.bind_expression(*expression), column),
                       context_.get_session().get_environment());
  column.default_text = deparse_expression(*expression);
}

void TableEditor::set_not_null(std::uint32_t position, bool is_not_null) {
  Table& table = edit_.table;
  Column& column = table.columns[position];
  if (column.is_not_null == is_not_null) return;
  column.is_not_null = is_not_null;
  if (!is_not_null) {
    if (column.identity != Identity::none) {
      throw_error(error_code::syntax_error, "column \"{}\" is an identity column", column.name);
    }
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
  std::vector<std::string> index_names;
  for (const Index& index : table.indexes) {
    if (std::ranges::count(index.columns, position) != 0) index_names.push_back(index.name);
  }
  for (const std::string& name : index_names) drop_index(name);
  std::erase_if(table.checks, [&](const CheckConstraint& check) {
    return std::ranges::count(get_used_columns(check.condition), position) != 0;
  });
  Column& column = table.columns[position];
  column = {.name = column.name, .type = column.type, .is_hidden = true};
}

bool TableEditor::drop_constraint(std::string_view name) {
  Table& table = edit_.table;
  if (std::erase_if(table.checks, [&](const auto& check) { return check.name == name; }) != 0) {
    return true;
  }
  const auto index = std::ranges::find(table.indexes, name, &Index::name);
  if (index == table.indexes.end() || !index->is_constraint) return false;
  drop_index(name);
  return true;
}

void TableEditor::drop_index(std::string_view name) {
  std::vector<Index>& indexes = edit_.table.indexes;
  const auto index = std::ranges::find(indexes, name, &Index::name);
  refuse_if(index == indexes.begin(), "dropping the primary key or one of its columns");
  std::erase(edit_.added_indexes, index->key_space);
  edit_.dropped_indexes.push_back(index->key_space);
  indexes.erase(index);
}

TableEdit TableEditor::take_edit() {
  edit_.table.version = context_.draw_id();
  return std::move(edit_);
}

bool TableEditor::is_name_used(std::string_view name) const {
  const Table& table = edit_.table;
  if (name == table.name || std::ranges::count(table.indexes, name, &Index::name) != 0 ||
      std::ranges::count(table.checks, name, &CheckConstraint::name) != 0) {
    return true;
  }
  // The catalog still has the indexes that this edit has dropped.
  const std::shared_ptr<const Table> owner = context_.get_catalog().find_indexed_table(name);
  return context_.has_relation(name) && (owner == nullptr || owner->id != table.id);
}

std::string TableEditor::generate_name(std::span<const std::uint32_t> columns,
                                       std::string_view suffix) const {
  std::string base = edit_.table.name;
  for (const std::uint32_t column : columns) base += "_" + edit_.table.columns[column].name;
  // The parser truncates identifiers to 63 bytes, so a longer name could never be dropped.
  constexpr std::size_t max_stem_size = 59;
  while (base.size() + suffix.size() > max_stem_size) {
    base.resize(get_prefix_size(base, count_characters(base) - 1));
  }
  std::string name = fmt::format("{}_{}", base, suffix);
  for (int number = 1; is_name_used(name); ++number) {
    name = fmt::format("{}_{}{}", base, suffix, number);
  }
  return name;
}

}  // namespace interlock::sql

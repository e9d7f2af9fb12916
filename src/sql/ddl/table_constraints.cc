// The members of TableEditor that change constraints and indexes.
#include <algorithm>
#include <ranges>
#include <set>

#include "sql/bind/expression_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/catalog/generated_name.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/index_definition.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/trigger_condition.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/deparser.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_index_column_count = 32;
constexpr std::size_t max_index_count = 64;

// Gateways route rows, and sites bound their scans, by the integer in the site column. Returns the
// error for a table whose site column may lack one when a row is routed.
std::optional<Error> find_site_column_error(const Table& table) {
  if (table.fixed_site != 0 || table.indexes.empty()) return std::nullopt;
  const Column& column = table.columns[table.get_primary_key().columns.front()];
  if (column.type.is_integer() && column.is_not_null && column.identity == Identity::none &&
      !column.generated_value) {
    return std::nullopt;
  }
  return Error(error_code::invalid_table_definition,
               fmt::format("site_column \"{}\" must have an integer type, be NOT NULL, and be "
                           "neither an identity nor generated",
                           column.name));
}

}  // namespace

RowValidation make_check_validation(const Table& table, const CheckConstraint& check) {
  Error error(error_code::check_violation,
              fmt::format(R"(check constraint "{}" of relation "{}" is violated by some row)",
                          check.name, table.name));
  error.table_name = table.name;
  error.constraint_name = check.name;
  return {make_not(check.condition), std::move(error)};
}

void TableEditor::add_constraint(const PgQuery__Constraint& constraint,
                                 std::optional<std::uint32_t> column) {
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_FOREIGN)
    return add_foreign_key(constraint, column);
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED)
    return set_generated_value(column.value_or(0), *constraint.raw_expr);
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_EXCLUSION) {
    refuse_if(context_.get_session().get_cluster_version() < ClusterVersion::v5,
              "EXCLUDE before cluster version 5");
    return add_index(bind_exclusion(*this, constraint));
  }
  refuse_if(constraint.deferrable != 0, "a deferrable unique key");
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_CHECK) {
    add_check(constraint);
  } else {
    add_key(constraint, column);
  }
}

void TableEditor::add_check(const PgQuery__Constraint& constraint) {
  Table& table = edit_.table;
  Expression condition =
      make_condition(bind_row_expression(edit_.table, *constraint.raw_expr, "CHECK"), "CHECK");
  std::vector<std::uint32_t> columns = get_used_columns(condition);
  if (columns.size() != 1) columns.clear();
  const std::string name =
      is_set(constraint.conname) ? constraint.conname : generate_name(columns, "check");
  CheckConstraint check{name, std::move(condition), deparse_expression(*constraint.raw_expr),
                        constraint.skip_validation != 0};
  if (!check.is_not_valid) {
    edit_.validations.push_back(make_check_validation(table, check));
  }
  insert_check(std::move(check));
}

void TableEditor::insert_check(CheckConstraint check) {
  Table& table = edit_.table;
  check_new_constraint_name(edit_.table, check.name);
  const auto follows = [&](const CheckConstraint& other) {
    return other.domain_name.empty() && other.name > check.name;
  };
  const auto position = std::ranges::find_if(table.checks, follows);
  table.checks.insert(position, std::move(check));
}

void TableEditor::add_foreign_key(const PgQuery__Constraint& constraint,
                                  std::optional<std::uint32_t> column) {
  Table& table = edit_.table;
  ForeignKey key = bind_foreign_key(
      context_, table, constraint,
      column ? std::vector{*column}
             : resolve_columns(table, get_strings({constraint.fk_attrs, constraint.n_fk_attrs})));
  key.name = is_set(constraint.conname) ? constraint.conname : generate_name(key.columns, "fkey");
  check_new_constraint_name(edit_.table, key.name);
  if (!key.is_not_valid) edit_.unvalidated_key_ids.push_back(key.id);
  table.foreign_keys.push_back(std::move(key));
}

void check_new_constraint_name(const Table& table, std::string_view name) {
  if (!table.has_constraint(name)) return;
  throw_error(error_code::duplicate_object, R"(constraint "{}" for relation "{}" already exists)",
              name, table.name);
}

void TableEditor::check_constraint_exists(std::string_view name) const {
  if (edit_.table.has_constraint(name)) return;
  throw_error(error_code::undefined_object, R"(constraint "{}" of relation "{}" does not exist)",
              name, edit_.table.name);
}

void TableEditor::validate_constraint(std::string_view name) {
  Table& table = edit_.table;
  check_constraint_exists(name);
  if (const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
      key != table.foreign_keys.end()) {
    if (std::exchange(key->is_not_valid, false)) edit_.unvalidated_key_ids.push_back(key->id);
  } else if (const auto check = std::ranges::find(table.checks, name, &CheckConstraint::name);
             check != table.checks.end()) {
    if (std::exchange(check->is_not_valid, false))
      edit_.validations.push_back(make_check_validation(table, *check));
  } else {
    throw_error(error_code::wrong_object_type,
                R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)",
                name, table.name);
  }
}

void TableEditor::alter_constraint(const PgQuery__Constraint& constraint) {
  Table& table = edit_.table;
  const std::string_view name = constraint.conname;
  check_constraint_exists(name);
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
  if (key == table.foreign_keys.end()) {
    throw_error(error_code::wrong_object_type,
                R"(constraint "{}" of relation "{}" is not a foreign key constraint)", name,
                table.name);
  }
  key->is_deferrable = constraint.deferrable != 0;
  key->is_initially_deferred = constraint.initdeferred != 0;
}

void TableEditor::add_key(const PgQuery__Constraint& constraint,
                          std::optional<std::uint32_t> column) {
  refuse_if(constraint.nulls_not_distinct != 0, "NULLS NOT DISTINCT");
  refuse_if(constraint.n_options != 0 || is_set(constraint.indexspace),
            "WITH or TABLESPACE in a constraint");
  if (is_set(constraint.indexname)) return adopt_index(constraint);
  Table& table = edit_.table;
  IndexDefinition definition{.name = constraint.conname, .is_unique = true, .is_constraint = true};
  definition.columns =
      column ? std::vector{*column}
             : resolve_columns(table, get_strings({constraint.keys, constraint.n_keys}));
  if (constraint.n_including != 0)
    definition.included_columns =
        resolve_columns(table, get_strings({constraint.including, constraint.n_including}));
  definition.is_primary = constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY;
  add_index(std::move(definition));
}

// Rows keep their hidden key, so a primary key added later is a unique index on NOT NULL columns.
void TableEditor::prepare_primary_key(std::span<const std::uint32_t> columns) {
  if (std::ranges::any_of(edit_.table.indexes, &Index::is_primary)) {
    throw_error(error_code::invalid_table_definition,
                "multiple primary keys for table \"{}\" are not allowed", edit_.table.name);
  }
  for (const std::uint32_t position : columns) set_not_null(position, true);
}

void TableEditor::adopt_index(const PgQuery__Constraint& constraint) {
  refuse_if(original_.indexes.empty(), "USING INDEX in CREATE TABLE");
  std::vector<Index>& indexes = edit_.table.indexes;
  const std::string_view name = constraint.indexname;
  const auto index = std::ranges::find(indexes, name, &Index::name);
  // The first index is a constraint already, or hidden.
  if (index == indexes.end() || (index == indexes.begin() && !index->is_constraint))
    throw_error(error_code::undefined_object, "index \"{}\" does not exist", name);
  if (index->is_constraint || index->state != IndexState::ready) {
    throw_error(error_code::object_not_in_prerequisite_state, "index \"{}\" is {}", name,
                index->is_constraint ? "already associated with a constraint" : "not valid");
  }
  if (!index->is_unique || !index->is_plain() || index->order != IndexOrder()) {
    throw_error(error_code::wrong_object_type,
                "index \"{}\" must be unique, and have no expression, predicate or sort option",
                name);
  }
  if (is_set(constraint.conname) && constraint.conname != name) {
    if (is_relation_name_used(constraint.conname))
      throw_error(error_code::duplicate_table, "relation \"{}\" already exists",
                  constraint.conname);
    index->name = constraint.conname;
  }
  check_new_constraint_name(edit_.table, index->name);
  if (constraint.contype == PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY) {
    prepare_primary_key(index->columns);
    index->is_primary = true;
  }
  index->is_constraint = true;
}

void TableEditor::add_hidden_key() {
  Table& table = edit_.table;
  table.columns.push_back(make_hidden_key_column());
  add_index({.name = generate_name({}, "hidden_key"),
             .columns = {static_cast<std::uint32_t>(table.columns.size() - 1)},
             .is_unique = true});
  std::ranges::rotate(table.indexes, table.indexes.end() - 1);
}

void TableEditor::add_index(IndexDefinition definition) {
  Table& table = edit_.table;
  if (definition.columns.size() > max_index_column_count ||
      table.indexes.size() >= max_index_count) {
    throw_error(error_code::program_limit_exceeded,
                "a table can have at most {} indexes, of at most {} columns each", max_index_count,
                max_index_column_count);
  }
  if (definition.is_primary) prepare_primary_key(definition.columns);
  if (definition.name.empty() && definition.is_primary) {
    definition.name = generate_name({}, "pkey");
  } else if (definition.name.empty()) {
    std::vector<std::uint32_t> columns = definition.columns;
    columns.insert(columns.end(), definition.included_columns.begin(),
                   definition.included_columns.end());
    const std::string_view suffix =
        definition.is_exclusion ? "excl" : (definition.is_constraint ? "key" : "idx");
    definition.name = generate_name(columns, suffix, definition.expressions);
  } else if (is_relation_name_used(definition.name)) {
    throw_error(error_code::duplicate_table, "relation \"{}\" already exists", definition.name);
  } else if (definition.is_constraint) {
    check_new_constraint_name(edit_.table, definition.name);
  }
  check_key_types(definition);
  if (!table.indexes.empty()) place_unique_key(definition);
  definition.key_space = context_.draw_key_space(edit_.table);
  table.indexes.push_back(std::move(definition));
  edit_.added_indexes.push_back(table.indexes.back().key_space);
}

void TableEditor::check_key_types(const Index& index) const {
  if (index.is_exclusion) return check_exclusion(context_.get_catalog(), edit_.table, index);
  for (const Expression& key : index.list_keys(edit_.table)) {
    if (key.type.id != TypeId::json && key.type.id != TypeId::xid && key.type.id != TypeId::unknown)
      continue;
    throw_error(error_code::undefined_object,
                R"(data type {} has no default operator class for access method "btree")",
                format_type(key.type));
  }
}

void TableEditor::place_unique_key(Index& index) {
  const Table& table = edit_.table;
  const bool is_global =
      index.is_unique && table.fixed_site == 0 &&
      std::ranges::count(index.columns, table.get_primary_key().columns.front()) == 0;
  // The entries that the key has stay at the sites of its old modulus.
  const auto stored = std::ranges::find(original_.indexes, index.key_space, &Index::key_space);
  const SiteId modulus = stored != original_.indexes.end() && stored->is_global()
                             ? stored->global_site_count
                             : context_.get_session().get_site_map().get_modulus();
  index.global_site_count = is_global ? modulus : SiteId{};
  for (const Expression& key : index.list_keys(table)) {
    refuse_if(is_global && key.type.is_array(), "an array in a unique key without the site column");
  }
}

void TableEditor::set_site_column(std::string_view name) {
  Table& table = edit_.table;
  const Index key = table.get_primary_key();
  const std::uint32_t position = name.empty() ? key.columns.front() : resolve_column(table, name);
  if (!name.empty()) set_not_null(position, true);
  if (name.empty() == (table.fixed_site != 0) && position == key.columns.front()) return;
  table.fixed_site = name.empty() ? context_.get_session().get_home_site() : SiteId{};
  // The key that holds the rows starts with the site column. A declared key that does not becomes a
  // secondary index.
  if (position != key.columns.front()) {
    Index row_key{.name = key.is_primary ? generate_name({}, "hidden_key") : key.name,
                  .key_space = context_.draw_key_space(edit_.table),
                  .columns = {position},
                  .is_unique = true};
    std::ranges::remove_copy(key.columns, std::back_inserter(row_key.columns), position);
    if (!key.is_primary) table.indexes.erase(table.indexes.begin());
    table.indexes.insert(table.indexes.begin(), std::move(row_key));
  }
  for (Index& index : table.indexes) {
    if (index.is_exclusion) check_key_types(index);
    place_unique_key(index);
  }
  request_rewrite();
}

bool TableEditor::drop_constraint(std::string_view name) {
  Table& table = edit_.table;
  if (std::erase_if(table.checks,
                    [&](const auto& check) {
                      return check.name == name && check.domain_name.empty();
                    }) != 0 ||
      std::erase_if(table.foreign_keys, [&](const auto& key) { return key.name == name; }) != 0) {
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
  // The key that holds the rows may be derived from the primary key, and is unique only with it.
  const bool is_first = index == indexes.begin();
  const bool holds_rows = is_first || (index->is_primary && !edit_.table.has_hidden_key());
  const std::uint32_t site_column = indexes.front().columns.front();
  std::erase(edit_.added_indexes, index->key_space);
  edit_.dropped_indexes.push_back(index->key_space);
  indexes.erase(index);
  if (!holds_rows) return;
  if (!is_first) indexes.erase(indexes.begin());
  const SiteId fixed_site =
      std::exchange(edit_.table.fixed_site, context_.get_session().get_home_site());
  add_hidden_key();
  edit_.table.fixed_site = fixed_site;
  if (fixed_site == 0) indexes.front().columns.insert(indexes.front().columns.begin(), site_column);
  request_rewrite();
}

TableEdit TableEditor::take_edit() {
  // Release 0.3.0 could store an invalid site column. Such a table must stay open to its repair.
  if (std::optional<Error> error = find_site_column_error(edit_.table);
      error && (edit_.needs_rewrite || !find_site_column_error(original_))) {
    throw std::move(*error);
  }
  update_row_references(context_, original_, edit_.table);
  edit_.table.version = context_.draw_id();
  return std::move(edit_);
}

bool TableEditor::is_relation_name_used(std::string_view name) const {
  const Table& table = edit_.table;
  const std::string stored_name = context_.get_catalog().make_sibling_name(table.name, name);
  if (stored_name == table.name || std::ranges::count(table.indexes, name, &Index::name) != 0)
    return true;
  // The catalog still has the indexes that this edit has dropped.
  const std::shared_ptr<const Table> owner = context_.get_catalog().find_indexed_table(stored_name);
  return context_.has_relation(stored_name) && (owner == nullptr || owner->id != table.id);
}

std::string TableEditor::generate_name(std::span<const std::uint32_t> columns,
                                       std::string_view suffix,
                                       std::span<const StoredExpression> expressions) const {
  std::string column_names;
  std::set<std::string> used_names;
  for (const std::uint32_t column : columns) {
    std::string base_name =
        column < first_expression_column
            ? edit_.table.columns[column].name
            : get_column_name(
                  *parse_stored_text(expressions[column - first_expression_column].text).node);
    // As in PostgreSQL, an expression without a name is "expr", and a repeated name gets a number.
    if (column >= first_expression_column && base_name == "?column?") base_name = "expr";
    std::string column_name = base_name;
    for (int number = 1; !used_names.insert(column_name).second; ++number)
      column_name = fmt::format("{}{}", base_name, number);
    if (!column_names.empty()) column_names += '_';
    column_names += column_name;
  }
  const std::string_view table_name = context_.get_catalog().split_name(edit_.table.name).name;
  std::string name = join_name(table_name, column_names, suffix);
  for (int number = 1; is_relation_name_used(name) || edit_.table.has_constraint(name); ++number)
    name = join_name(table_name, column_names, fmt::format("{}{}", suffix, number));
  return name;
}

}  // namespace interlock::sql

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "sql/expression/builtin_function.h"
#include "sql/system/system_rows.h"

namespace interlock::sql {
namespace {

// An expression has the number 0.
Value make_attribute_numbers(std::span<const std::uint32_t> columns, std::int32_t lower_bound = 1) {
  Row numbers;
  for (const std::uint32_t column : columns)
    numbers.emplace_back(column < first_expression_column ? column + 1 : 0);
  return make_array(std::move(numbers), lower_bound);
}

// Returns what pg_get_expr() takes. `part` tells the two expressions of an index apart.
std::string make_expression_handle(const CatalogObject& object, char part = 'e') {
  return fmt::format("{}{}", part, object.oid);
}

// Returns the keys of `index` and then its included columns.
std::vector<Column> list_index_columns(const Table& table, const Index& index) {
  std::vector<Column> columns;
  for (const auto& positions : {index.columns, index.included_columns}) {
    for (const std::uint32_t position : positions) {
      if (position < first_expression_column) {
        const Column& column = table.columns[position];
        columns.push_back(
            {.name = column.name, .type = column.type, .domain_name = column.domain_name});
        continue;
      }
      const Expression& value = index.expressions[position - first_expression_column].value;
      const bool is_named =
          value.function != nullptr && absl::ascii_isalpha(value.function->name.front());
      columns.push_back({std::string(is_named ? value.function->name : "expr"), value.type});
    }
  }
  return columns;
}

// Returns the columns of a relation. Those that are not a table's are put in `storage`.
std::span<const Column> list_columns(const CatalogObject& object, std::vector<Column>& storage) {
  storage.clear();
  if (object.kind == ObjectClass::table) {
    const Table& table = *object.table;
    const bool ends_with_hidden_key =
        table.has_hidden_key() &&
        table.get_primary_key().columns.back() + 1 == table.columns.size();
    return std::span(table.columns).first(table.columns.size() - (ends_with_hidden_key ? 1 : 0));
  }
  if (object.kind == ObjectClass::index)
    storage = list_index_columns(*object.table, object.table->indexes[object.position]);
  if (object.kind == ObjectClass::sequence) {
    storage = {{"last_value", TypeId::bigint, true},
               {"log_cnt", TypeId::bigint, true},
               {"is_called", TypeId::boolean, true}};
  }
  if (object.kind == ObjectClass::view) {
    for (const auto& [name, type] : object.view->columns) storage.push_back({name, type});
  }
  return storage;
}

void add_attribute(const CatalogSnapshot& snapshot, std::uint32_t relation_oid, std::size_t number,
                   const Column& column, SystemRows& rows) {
  const auto domain = snapshot.get_catalog().find_type(column.domain_name);
  rows.add_row({{"attrelid", relation_oid},
                {"attname", column.name},
                {"atttypid", snapshot.get_type_oid(column)},
                {"attstattarget", -1},
                {"attlen", get_type_info(column.type.id).size},
                {"attnum", number},
                {"attndims", column.type.is_array()},
                {"attcacheoff", -1},
                {"atttypmod", domain ? -1 : column.type.modifier},
                {"attalign", 'i'},
                {"attstorage", get_storage_code(column.type)},
                {"attnotnull", column.is_not_null && !(domain && domain->column.is_not_null)},
                {"atthasdef", !column.default_text.empty()},
                {"attislocal", true},
                {"attcollation", get_collation_oid(column.type)}});
  if (column.identity != Identity::none && column.default_text.empty()) {
    rows.set_fields({{"attidentity", column.identity == Identity::always ? 'a' : 'd'}});
  }
  if (column.generated_value) rows.set_fields({{"attgenerated", 's'}});
  if (column.is_hidden) {
    rows.set_fields({{"attname", fmt::format("........pg.dropped.{}........", number)},
                     {"atttypid", 0},
                     {"attnotnull", false},
                     {"attisdropped", true}});
  }
}

void set_foreign_key_fields(const CatalogSnapshot& snapshot, const ForeignKey& key,
                            SystemRows& rows) {
  const std::shared_ptr<const Table> parent =
      snapshot.get_catalog().find_table_by_id(key.parent_id);
  rows.set_fields(
      {{"contype", 'f'},
       {"condeferrable", key.is_deferrable},
       {"condeferred", key.is_initially_deferred},
       {"convalidated", !key.is_not_valid},
       {"conindid",
        snapshot.get_oid(
            *parent, parent->indexes[parent->find_unique_index(key.parent_columns).value_or(0)])},
       {"confrelid", snapshot.get_oid(*parent)},
       {"confupdtype", static_cast<char>(key.update_action)},
       {"confdeltype", static_cast<char>(key.delete_action)},
       {"confmatchtype", key.is_match_full ? 'f' : 's'},
       {"connoinherit", true},
       {"conkey", make_attribute_numbers(key.columns)},
       {"confkey", make_attribute_numbers(key.parent_columns)}});
  if (!key.cleared_columns.empty())
    rows.set_fields({{"confdelsetcols", make_attribute_numbers(key.cleared_columns)}});
}

}  // namespace

void list_classes(const CatalogSnapshot& snapshot, SystemRows& rows) {
  const auto add_class = [&](std::uint32_t oid, QualifiedName name, char kind,
                             std::size_t column_count) {
    rows.add_row({{"oid", oid},
                  {"relname", name.name},
                  {"relnamespace", snapshot.get_schema_oid(name.schema)},
                  {"relowner", system_oid::administrator},
                  {"reltuples", Value(-1.0)},
                  {"relpersistence", name.schema == temporary_schema ? 't' : 'p'},
                  {"relkind", kind},
                  {"relnatts", column_count},
                  {"relispopulated", true},
                  {"relreplident", kind == 'r' ? 'd' : 'n'}});
    if (kind == 'r' || kind == 'i')
      rows.set_fields({{"relam", kind == 'r' ? system_oid::heap : system_oid::btree}});
  };
  for (const SystemTable& table : get_system_tables())
    add_class(table.oid, {"pg_catalog", table.name}, 'r', table.columns.size());
  std::vector<Column> storage;
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (get_name_kind(object.kind) != NameKind::relation) continue;
    const char kind = object.kind == ObjectClass::table      ? 'r'
                      : object.kind == ObjectClass::sequence ? 'S'
                                                             : static_cast<char>(object.kind);
    add_class(object.oid, object.name, kind, list_columns(object, storage).size());
    if (object.table == nullptr) continue;
    const Table& table = *object.table;
    // As in PostgreSQL, TRUNCATE changes it. A rewrite keeps a table's, because `interlock import`
    // records its progress under it.
    const KeySpace key_space = object.kind == ObjectClass::table
                                   ? table.get_original_key_space()
                                   : table.indexes[object.position].key_space;
    rows.set_fields(
        {{"relfilenode", static_cast<std::uint64_t>(key_space) % (INT32_MAX - 16384) + 16384}});
    if (object.kind == ObjectClass::index && table.indexes[object.position].is_exclusion)
      rows.set_fields({{"relam", system_oid::gist}});
    if (object.kind != ObjectClass::table) continue;
    // psql shows foreign keys only if there are triggers, which enforce them in PostgreSQL.
    rows.set_fields(
        {{"relhasindex", table.indexes.size() > 1 || table.get_primary_key().is_primary},
         {"relchecks", std::ranges::count(table.checks, "", &CheckConstraint::domain_name)},
         {"relhastriggers", !table.triggers.empty() || !table.foreign_keys.empty() ||
                                !table.referencing_key_ids.empty()}});
  }
}

void list_attributes(const CatalogSnapshot& snapshot, SystemRows& rows) {
  std::vector<Column> storage;
  for (const CatalogObject& object : snapshot.get_objects()) {
    std::size_t number = 0;
    for (const Column& column : list_columns(object, storage))
      add_attribute(snapshot, object.oid, ++number, column, rows);
  }
  for (const SystemTable& table : get_system_tables()) {
    std::size_t number = 0;
    for (const auto& [name, type] : table.columns)
      add_attribute(snapshot, table.oid, ++number, {name, type}, rows);
  }
}

void list_defaults(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::column_default) continue;
    rows.add_row({{"oid", object.oid},
                  {"adrelid", snapshot.get_oid(*object.table)},
                  {"adnum", object.position + 1},
                  {"adbin", make_expression_handle(object)}});
  }
}

void list_indexes(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::index) continue;
    const Index& index = object.table->indexes[object.position];
    const std::vector<Column> columns = list_index_columns(*object.table, index);
    std::vector<std::uint32_t> positions = index.columns;
    positions.insert(positions.end(), index.included_columns.begin(), index.included_columns.end());
    Row collations;
    Row options;
    for (std::size_t position = 0; position < index.columns.size(); ++position) {
      collations.emplace_back(get_collation_oid(columns[position].type));
      options.emplace_back((index.order.is_descending(position) ? 1 : 0) +
                           (index.order.is_nulls_first(position) ? 2 : 0));
    }
    rows.add_row({{"indexrelid", object.oid},
                  {"indrelid", snapshot.get_oid(*object.table)},
                  {"indnatts", columns.size()},
                  {"indnkeyatts", index.columns.size()},
                  {"indisunique", index.is_unique},
                  {"indisprimary", index.is_primary},
                  {"indisexclusion", index.is_exclusion},
                  {"indimmediate", true},
                  {"indisvalid", index.state == IndexState::ready},
                  {"indisready", true},
                  {"indislive", true},
                  {"indkey", make_attribute_numbers(positions, 0)},
                  {"indcollation", make_array(collations, 0)},
                  {"indclass", make_array(Row(index.columns.size(), Value(operator_class_oid)), 0)},
                  {"indoption", make_array(options, 0)}});
    if (!index.expressions.empty()) rows.set_fields({{"indexprs", make_expression_handle(object)}});
    if (index.predicate) rows.set_fields({{"indpred", make_expression_handle(object, 'p')}});
  }
}

void list_constraints(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (get_class_oid(object.kind) != system_oid::pg_constraint) continue;
    rows.add_row({{"oid", object.oid},
                  {"conname", object.name.name},
                  {"connamespace", snapshot.get_schema_oid(object.name.schema)},
                  {"contype", 'c'},
                  {"convalidated", true},
                  {"confupdtype", ' '},
                  {"confdeltype", ' '},
                  {"confmatchtype", ' '},
                  {"conislocal", true}});
    if (object.kind == ObjectClass::domain_constraint) {
      rows.set_fields({{"contypid", snapshot.get_oid(NameKind::type, object.type->name)},
                       {"conbin", make_expression_handle(object)}});
      continue;
    }
    const Table& table = *object.table;
    rows.set_fields({{"conrelid", snapshot.get_oid(table)}});
    if (object.kind == ObjectClass::foreign_key) {
      set_foreign_key_fields(snapshot, table.foreign_keys[object.position], rows);
    } else if (object.kind == ObjectClass::key_constraint) {
      const Index& index = table.indexes[object.position];
      rows.set_fields({{"contype", index.is_exclusion ? 'x' : (index.is_primary ? 'p' : 'u')},
                       {"convalidated", index.state == IndexState::ready},
                       {"conindid", snapshot.get_oid(table, index)},
                       {"connoinherit", true},
                       {"conkey", make_attribute_numbers(index.columns)}});
    } else {
      const CheckConstraint& check = table.checks[object.position];
      rows.set_fields({{"convalidated", !check.is_not_valid},
                       {"conkey", make_attribute_numbers(get_used_columns(check.condition))},
                       {"conbin", make_expression_handle(object)}});
    }
  }
}

void list_sequences(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::sequence) continue;
    const Sequence& sequence = *object.sequence;
    rows.add_row({{"seqrelid", object.oid},
                  {"seqtypid", Type(sequence.type).get_oid()},
                  {"seqstart", sequence.start},
                  {"seqincrement", sequence.increment},
                  {"seqmax", sequence.max_value},
                  {"seqmin", sequence.min_value},
                  {"seqcache", sequence.cache_size},
                  {"seqcycle", sequence.is_cycling}});
  }
}

// A policy has the OID of its table.
void list_expiry_policies(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::table || !object.table->expiry) continue;
    rows.add_row({{"oid", object.oid},
                  {"polname", "ttl_expression"},
                  {"polrelid", object.oid},
                  {"polcmd", 'd'},
                  {"polpermissive", true},
                  {"polroles", make_array(Row{Value(0)})},
                  {"polqual", make_expression_handle(object)}});
  }
}

void list_triggers(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::trigger) continue;
    const Trigger& trigger = object.table->triggers[object.position];
    std::string arguments;
    for (const std::string& argument : trigger.arguments)
      arguments.append(argument).push_back('\0');
    rows.add_row({{"oid", object.oid},
                  {"tgrelid", snapshot.get_oid(*object.table)},
                  {"tgname", trigger.name},
                  {"tgfoid", snapshot.get_oid(NameKind::routine, trigger.function_name)},
                  {"tgtype", trigger.type},
                  {"tgenabled", trigger.is_disabled ? 'D' : 'O'},
                  {"tgnargs", trigger.arguments.size()},
                  {"tgattr", make_attribute_numbers(trigger.columns, 0)},
                  {"tgargs", arguments}});
  }
}

}  // namespace interlock::sql

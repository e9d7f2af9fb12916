#include <cstdint>
#include <span>
#include <string>

#include "sql/system/stored_text.h"
#include "sql/system/system_rows.h"

namespace interlock::sql {
namespace {

// Lists what one object depends on, by which pg_dump orders its output.
class DependencyLister {
 public:
  DependencyLister(const CatalogSnapshot& snapshot, const CatalogObject& object, SystemRows& rows)
      : snapshot_(snapshot), catalog_(snapshot.get_catalog()), object_(object), rows_(rows) {}

  void list_dependencies() {
    if (get_name_kind(object_.kind) && object_.kind != ObjectClass::index) {
      add_dependency(system_oid::pg_namespace, snapshot_.get_schema_oid(object_.name.schema));
    }
    if (object_.table != nullptr) add_table_dependencies(*object_.table);
    if (object_.view != nullptr) add_bindings(object_.view->bindings);
    if (object_.kind == ObjectClass::type && object_.type->is_domain)
      add_type(snapshot_.get_type_oid(object_.type->column));
    if (object_.kind == ObjectClass::domain_constraint)
      add_dependency(system_oid::pg_type, snapshot_.get_oid(NameKind::type, object_.type->name),
                     'a');
    if (object_.routine != nullptr) {
      if (object_.routine->bindings) add_bindings(*object_.routine->bindings);
      if (object_.routine->header) add_bindings(object_.routine->header->bindings);
      const RoutineDescription routine(snapshot_, *object_.routine);
      for (const RoutineDescription::Parameter& parameter : routine.parameters)
        add_type(parameter.type_oid);
      add_type(routine.result_oid);
    }
    if (const Sequence* sequence = object_.sequence;
        sequence != nullptr && sequence->owner_table_id != 0) {
      add_columns(*catalog_.find_table_by_id(sequence->owner_table_id),
                  {&sequence->owner_column, 1}, sequence->is_identity ? 'i' : 'a');
    }
  }

 private:
  void add_dependency(std::uint32_t class_oid, std::uint32_t oid, char type = 'n') {
    rows_.add_row({{"classid", get_class_oid(object_.kind)},
                   {"objid", object_.oid},
                   {"refclassid", class_oid},
                   {"refobjid", oid},
                   {"deptype", type}});
  }

  // Returns false for a built-in type.
  bool add_type(std::uint32_t oid) {
    if (TypeId{oid} < TypeId::first_user_type) return false;
    add_dependency(system_oid::pg_type, oid);
    return true;
  }

  void add_columns(const Table& table, std::span<const std::uint32_t> columns, char type) {
    for (const std::uint32_t column : columns) {
      add_dependency(system_oid::pg_class, snapshot_.get_oid(table), type);
      if (column < first_expression_column) rows_.set_fields({{"refobjsubid", column + 1}});
    }
  }

  void add_bindings(const NameBindings& bindings) {
    for (const auto& [name, relation] : bindings.relations)
      add_dependency(system_oid::pg_class,
                     snapshot_.get_oid(NameKind::relation, relation.current_name));
    for (const std::string& name : bindings.routines)
      add_dependency(system_oid::pg_proc, snapshot_.get_oid(NameKind::routine, name));
    for (const std::string& name : bindings.types)
      add_type(snapshot_.get_oid(NameKind::type, name));
  }

  void add_table_dependencies(const Table& table) {
    const std::uint32_t position = object_.position;
    switch (object_.kind) {
      case ObjectClass::table:
        for (std::size_t column = 0; column < table.columns.size(); ++column) {
          if (!table.columns[column].is_hidden &&
              add_type(snapshot_.get_type_oid(table.columns[column])))
            rows_.set_fields({{"objsubid", column + 1}});
        }
        return;
      case ObjectClass::column_default:
        if (const auto& bindings = table.columns[position].default_bindings)
          add_bindings(*bindings);
        if (const auto sequence =
                catalog_.get_sequences().find_by_id(table.columns[position].sequence_id)) {
          add_dependency(system_oid::pg_class,
                         snapshot_.get_oid(NameKind::relation, sequence->name));
        }
        return add_columns(table, {&position, 1}, 'a');
      case ObjectClass::index:
        if (table.indexes[position].is_constraint) return;
        [[fallthrough]];
      case ObjectClass::key_constraint:
        return add_columns(table, table.indexes[position].columns, 'a');
      case ObjectClass::check_constraint:
        return add_columns(table, get_used_columns(table.checks[position].condition), 'a');
      case ObjectClass::foreign_key: {
        const ForeignKey& key = table.foreign_keys[position];
        add_columns(table, key.columns, 'a');
        return add_columns(*catalog_.find_table_by_id(key.parent_id), key.parent_columns, 'n');
      }
      default:
        add_dependency(system_oid::pg_class, snapshot_.get_oid(table), 'a');
        add_dependency(
            system_oid::pg_proc,
            snapshot_.get_oid(NameKind::routine, table.triggers[position].function_name));
    }
  }

  const CatalogSnapshot& snapshot_;
  const Catalog& catalog_;
  const CatalogObject& object_;
  SystemRows& rows_;
};

}  // namespace

void list_dependencies(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects())
    DependencyLister(snapshot, object, rows).list_dependencies();
}

}  // namespace interlock::sql

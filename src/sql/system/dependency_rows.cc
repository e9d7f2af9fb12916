#include <cstdint>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>

#include "sql/bind/inferred_bindings.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/routine_lookup.h"
#include "sql/bind/view_binder.h"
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
    if ((get_name_kind(object_.kind) && object_.kind != ObjectClass::index) ||
        object_.kind == ObjectClass::extension) {
      add_dependency(system_oid::pg_namespace, snapshot_.get_schema_oid(object_.name.schema));
    }
    if (object_.table != nullptr) add_table_dependencies(*object_.table);
    if (object_.view != nullptr) return add_rule_dependencies(*object_.view);
    if (object_.kind == ObjectClass::type && object_.type->is_domain) {
      add_type(snapshot_.get_type_oid(object_.type->column));
      add_enums(object_.type->column.default_value.value_or(Expression()));
      for (const CheckConstraint& check : object_.type->checks) add_enums(check.condition);
    }
    if (object_.kind == ObjectClass::domain_constraint)
      add_dependency(system_oid::pg_type, snapshot_.get_oid(NameKind::type, object_.type->name),
                     'a');
    if (object_.routine != nullptr) {
      BindBudget budget;
      const Routine completed =
          infer_routine_bindings(snapshot_.make_bind_context(budget), *object_.routine);
      if (completed.bindings) add_text_bindings(completed.definition, *completed.bindings);
      if (completed.header) add_bindings(completed.header->bindings);
      const RoutineDescription routine(snapshot_, completed);
      for (const RoutineDescription::Parameter& parameter : routine.parameters)
        add_type(parameter.type_oid);
      add_type(routine.result_oid);
      add_keys(routine.required_keys);
      if (!routine.row_relation.empty() && !completed.header)
        add_dependency(system_oid::pg_class,
                       snapshot_.get_oid(NameKind::relation, routine.row_relation));
    }
    if (const Sequence* sequence = object_.sequence;
        sequence != nullptr && sequence->owner_table_id != 0) {
      add_columns(*catalog_.find_table_by_id(sequence->owner_table_id),
                  {&sequence->owner_column, 1}, sequence->is_identity ? 'i' : 'a');
    }
  }

 private:
  void add_dependency(std::uint32_t class_oid, std::uint32_t oid, char type = 'n') {
    rows_.add_row({{"classid", class_oid_},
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
    std::set<std::string> routine_names(bindings.routines.begin(), bindings.routines.end());
    // A dump must restore these overloads before the caller, which would prevent their creation.
    for (const std::string& name : bindings.routines) {
      const std::shared_ptr<const Routine> called = catalog_.find_routine(name);
      for (const auto& other : list_overloads(catalog_, get_shared_name(name))) {
        if (called != nullptr && other != called && other.get() != object_.routine &&
            have_common_arity(*called, *other))
          routine_names.insert(other->name);
      }
    }
    for (const std::string& name : routine_names)
      add_dependency(system_oid::pg_proc, snapshot_.get_oid(NameKind::routine, name));
    for (const std::string& name : bindings.types)
      add_type(snapshot_.get_oid(NameKind::type, name));
  }

  void add_enums(const Expression& expression) {
    std::set<std::uint32_t> oids;
    visit_nodes(expression, [&](const Expression& node) {
      if (node.type.is_user_defined()) oids.insert(node.type.get_oid());
    });
    for (const std::uint32_t oid : oids) add_type(oid);
  }

  void add_keys(const std::set<KeySpace>& key_spaces) {
    if (key_spaces.empty()) return;
    for (const CatalogObject& key : snapshot_.get_objects()) {
      if (key.kind == ObjectClass::key_constraint &&
          key_spaces.contains(key.table->indexes[key.position].key_space))
        add_dependency(system_oid::pg_constraint, key.oid);
    }
  }

  // pg_dump can create the rule of a view after the keys that it needs, and the view before them.
  void add_rule_dependencies(const View& view) {
    class_oid_ = system_oid::pg_rewrite;
    add_dependency(system_oid::pg_class, object_.oid, 'i');
    add_text_bindings(view.definition, view.bindings);
    const ParsedStatement parsed = parse_query(view.definition).front();
    BindBudget budget;
    add_keys(
        collect_view_references(snapshot_.make_bind_context(budget), view, *parsed.node->view_stmt)
            .required_keys);
  }

  void add_text_bindings(const std::string& definition, NameBindings bindings) {
    if (!bindings.is_complete)
      record_object_literals(*parse_query(definition).front().node, catalog_, bindings, false);
    add_bindings(bindings);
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
        if (const auto bindings = infer_default_bindings(catalog_, table.columns[position]))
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
  std::uint32_t class_oid_ = get_class_oid(object_.kind);
};

}  // namespace

// The rule of a view has the view's OID.
void list_rules(const CatalogSnapshot& snapshot, SystemRows& rows) {
  for (const CatalogObject& object : snapshot.get_objects()) {
    if (object.kind != ObjectClass::view) continue;
    rows.add_row({{"oid", object.oid},
                  {"rulename", std::string_view("_RETURN")},
                  {"ev_class", object.oid},
                  {"ev_type", '1'},
                  {"ev_enabled", 'O'},
                  {"is_instead", true}});
  }
}

void list_dependencies(const CatalogSnapshot& snapshot, SystemRows& rows) {
  constexpr std::uint32_t policy_class_oid = 3256;
  for (const CatalogObject& object : snapshot.get_objects()) {
    DependencyLister(snapshot, object, rows).list_dependencies();
    if (object.kind != ObjectClass::table || !object.table->expiry) continue;
    rows.add_row({{"classid", policy_class_oid},
                  {"objid", object.oid},
                  {"refclassid", system_oid::pg_class},
                  {"refobjid", object.oid},
                  {"deptype", 'a'}});
  }
}

}  // namespace interlock::sql

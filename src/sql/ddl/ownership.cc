#include "sql/ddl/ownership.h"

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/big_endian.h"
#include "sql/bind/object_literals.h"
#include "sql/bind/routine_lookup.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/role_privileges.h"

namespace interlock::sql {
namespace {

SequenceSet::Pointer find_sequence(const Catalog& catalog, std::string_view key) {
  if (get_catalog_row_kind(key) != CatalogRowKind::sequence) return nullptr;
  return catalog.get_sequences().find_by_id(load_big_endian(get_catalog_key_suffix(key)));
}

// Returns the object whose descriptor is at `key`.
std::optional<OwnedObject> find_object(const Catalog& catalog, std::string_view key) {
  const auto identify = [](const auto& descriptor) {
    return descriptor ? std::optional(identify_object(*descriptor)) : std::nullopt;
  };
  const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
  if (!kind) return std::nullopt;
  const std::string_view suffix = get_catalog_key_suffix(key);
  if (kind == CatalogRowKind::schema && catalog.has_schema(suffix)) return identify_schema(suffix);
  if (kind == CatalogRowKind::view) return identify(catalog.find_view(suffix));
  if (kind == CatalogRowKind::routine) return identify(catalog.find_routine(suffix));
  if (kind == CatalogRowKind::type) return identify(catalog.find_type(suffix));
  if (kind != CatalogRowKind::table) return identify(find_sequence(catalog, key));
  const std::uint64_t table_id = load_big_endian(suffix);
  for (const auto& [name, table] : catalog.get_tables()) {
    if (table->id == table_id && !table->is_internal()) return identify(table);
  }
  return std::nullopt;
}

// Views and types are stored under their names, so renaming one erases a row and adds another.
std::optional<OwnedObject> find_renamed_object(const SchemaContext& context,
                                               const CatalogChange& change, ObjectKind kind) {
  if (context.get_node().node_case != PG_QUERY__NODE__NODE_RENAME_STMT) return std::nullopt;
  for (const auto& [key, row] : change.writes) {
    std::optional<OwnedObject> object = find_object(context.get_catalog(), key);
    if (!row && object && object->kind == kind) return object;
  }
  return std::nullopt;
}

void check_can_create(const RolePrivileges& privileges, std::string_view schema) {
  privileges.check_privilege({identify_schema(schema), privilege::create});
}

std::optional<OwnedObject> find_named_object(const Catalog& catalog, NameKind kind,
                                             QualifiedName name) {
  const std::string stored_name = catalog.resolve_name(kind, name);
  if (kind == NameKind::relation) return find_owned_relation(catalog, stored_name);
  if (!catalog.has_object(kind, stored_name)) return std::nullopt;
  return kind == NameKind::type ? identify_object(*catalog.find_type(stored_name))
                                : identify_object(*list_overloads(catalog, stored_name).front());
}

// Returns the objects that `statement` drops, renames or extends. Their owner may do so whoever
// owns the objects that depend on them. The result is empty for other statements.
std::vector<OwnedObject> list_targets(const Catalog& catalog, const Node& statement) {
  std::vector<OwnedObject> targets;
  const auto add_target = [&](NameKind kind, QualifiedName name) {
    if (auto object = find_named_object(catalog, kind, name)) targets.push_back(std::move(*object));
  };
  if (statement.node_case == PG_QUERY__NODE__NODE_ALTER_ENUM_STMT) {
    const PgQuery__AlterEnumStmt& node = *statement.alter_enum_stmt;
    add_target(NameKind::type, get_qualified_name({node.type_name, node.n_type_name}));
  } else if (statement.node_case == PG_QUERY__NODE__NODE_RENAME_STMT) {
    const PgQuery__RenameStmt& node = *statement.rename_stmt;
    if (node.relation != nullptr) {
      add_target(NameKind::relation, get_qualified_name(*node.relation));
    } else if (node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_TYPE ||
               node.rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN) {
      add_target(NameKind::type, get_qualified_name(get_items(*node.object)));
    }
  } else if (statement.node_case == PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT) {
    add_target(NameKind::relation,
               get_qualified_name(*statement.alter_object_schema_stmt->relation));
  } else if (statement.node_case == PG_QUERY__NODE__NODE_DROP_STMT) {
    const PgQuery__DropStmt& node = *statement.drop_stmt;
    for (const Node* name : NodeList(node.objects, node.n_objects)) {
      switch (node.remove_type) {
        case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
        case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
        case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
          add_target(NameKind::relation, get_qualified_name(get_items(*name)));
          break;
        case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
        case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN:
          add_target(NameKind::type,
                     get_qualified_name({name->type_name->names, name->type_name->n_names}));
          break;
        case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
        case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
        case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE:
          if (const auto routine = find_named_routine(catalog, *name->object_with_args))
            targets.push_back(identify_object(*routine));
          break;
        default:
          break;
      }
    }
  }
  return targets;
}

const PgQuery__RangeVar* find_created_relation(const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return statement.create_stmt->relation;
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return statement.view_stmt->view;
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return statement.create_seq_stmt->sequence;
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return statement.create_table_as_stmt->into->rel;
    default:
      return nullptr;
  }
}

// Whoever uses a stored definition needs no USAGE on the schemas of the objects in it, so its
// creator does.
void check_named_schemas(const Catalog& catalog, const RolePrivileges& privileges,
                         const Node& statement) {
  const auto check_name = [&](NameKind kind, QualifiedName name) {
    if (const auto object = find_named_object(catalog, kind, name))
      privileges.check_schema_usage(object->name);
  };
  visit_messages(statement.base, [&](const ProtobufCMessage& message) {
    if (message.descriptor == &pg_query__range_var__descriptor) {
      const auto& relation = reinterpret_cast<const PgQuery__RangeVar&>(message);
      if (&relation != find_created_relation(statement))
        check_name(NameKind::relation, get_qualified_name(relation));
    } else if (message.descriptor == &pg_query__func_call__descriptor) {
      const auto& call = reinterpret_cast<const PgQuery__FuncCall&>(message);
      check_name(NameKind::routine, get_qualified_name({call.funcname, call.n_funcname}));
    } else if (message.descriptor == &pg_query__create_trig_stmt__descriptor) {
      const auto& trigger = reinterpret_cast<const PgQuery__CreateTrigStmt&>(message);
      check_name(NameKind::routine, get_qualified_name({trigger.funcname, trigger.n_funcname}));
    } else if (message.descriptor == &pg_query__type_name__descriptor) {
      const auto& type = reinterpret_cast<const PgQuery__TypeName&>(message);
      if (type.pct_type == 0)
        check_name(NameKind::type, get_qualified_name({type.names, type.n_names}));
    }
  });
  NameBindings literals{.search_path = catalog.get_search_path()};
  record_object_literals(statement, catalog, literals, false);
  for (const auto& [key, relation] : literals.relations)
    privileges.check_schema_usage(relation.current_name);
}

}  // namespace

bool is_checked_by_ownership(const Node& statement) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
    case PG_QUERY__NODE__NODE_INDEX_STMT:
    case PG_QUERY__NODE__NODE_REINDEX_STMT:
    case PG_QUERY__NODE__NODE_VIEW_STMT:
    case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
    case PG_QUERY__NODE__NODE_RENAME_STMT:
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
    case PG_QUERY__NODE__NODE_DROP_STMT:
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
    case PG_QUERY__NODE__NODE_CREATE_POLICY_STMT:
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
    case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return true;
    default:
      return false;
  }
}

void check_statement_permitted(const SchemaContext& context) {
  const Node& node = context.get_node();
  const RolePrivileges privileges(context.get_catalog(), context.get_role());
  if (privileges.is_superuser()) return;
  check_named_schemas(context.get_catalog(), privileges, node);
  for (const OwnedObject& target : list_targets(context.get_catalog(), node)) {
    privileges.check_schema_usage(target.name);
    privileges.check_owner(target);
  }
  const PgQuery__RangeVar* relation = nullptr;
  if (node.node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT)
    relation = node.alter_table_stmt->relation;
  if (node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT) relation = node.index_stmt->relation;
  if (relation == nullptr) return;
  if (const auto object =
          find_owned_relation(context.get_catalog(), context.resolve_relation(*relation))) {
    privileges.check_owner(*object);
  }
}

void check_change_permitted(const SchemaContext& context, const CatalogChange& change) {
  const RolePrivileges privileges(context.get_catalog(), context.get_role());
  if (privileges.is_superuser()) return;
  const Node& node = context.get_node();
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_TRIG_STMT) {
    const auto routine =
        find_trigger_function(context.get_catalog(),
                              {node.create_trig_stmt->funcname, node.create_trig_stmt->n_funcname});
    privileges.check_privilege({identify_object(*routine), privilege::execute});
  }
  // check_statement_permitted() has checked their owners.
  if (!list_targets(context.get_catalog(), node).empty()) return;
  for (const auto& [key, row] : change.writes) {
    const std::optional<OwnedObject> object = find_object(context.get_catalog(), key);
    if (!object) continue;
    if (node.node_case == PG_QUERY__NODE__NODE_TRUNCATE_STMT && object->kind == ObjectKind::table) {
      privileges.check_privilege({*object, privilege::truncate});
    } else {
      privileges.check_owner(*object);
    }
    if (node.node_case == PG_QUERY__NODE__NODE_INDEX_STMT)
      check_can_create(privileges, context.get_catalog().split_name(object->name).schema);
  }
}

void update_access(SchemaContext& context, CatalogChange& change) {
  const Catalog& before = context.get_catalog();
  const Catalog after = before.apply_change(change);
  const RolePrivileges privileges(before, context.get_role());
  decltype(change.writes) writes;
  for (const auto& [key, row] : change.writes) {
    const std::optional<OwnedObject> old_object = find_object(before, key);
    const std::optional<OwnedObject> object = find_object(after, key);
    if (old_object && old_object->kind == ObjectKind::sequence) privileges.check_owner(*old_object);
    std::string owner = context.get_role();
    // A column's sequence belongs to the owner of its table.
    if (const SequenceSet::Pointer sequence = find_sequence(after, key)) {
      if (const auto table = find_object(before, make_table_key(sequence->owner_table_id))) {
        privileges.check_owner(*table);
        owner = get_access(before, *table).owner;
      }
    }
    if (object && !old_object) {
      if (object->kind == ObjectKind::schema) {
        privileges.check_privilege({identify_shown_database(before), privilege::create});
      } else {
        check_can_create(privileges, after.split_name(object->name).schema);
      }
      const std::optional<OwnedObject> renamed = find_renamed_object(context, change, object->kind);
      const Access access =
          renamed ? get_access(before, *renamed) : make_default_access(before, *object, owner);
      if (access != get_access(before, *object)) writes[object->access_key] = encode_access(access);
    } else if (old_object && !object && before.find_access(old_object->access_key) != nullptr) {
      writes[old_object->access_key] = std::nullopt;
    } else if (object && object->kind == ObjectKind::table) {
      Access access = get_access(after, *object);
      const std::shared_ptr<const Table> table = after.find_table(object->name);
      const auto is_obsolete = [&](const Grant& grant) {
        return is_on_dropped_column(grant, *table);
      };
      if (std::erase_if(access.grants, is_obsolete) != 0)
        writes[object->access_key] = encode_access(access);
    }
    if (!old_object || object || old_object->kind != ObjectKind::schema) continue;
    for (const std::shared_ptr<const User>& role : list_roles(before)) {
      for (const DefaultAccessScope& scope : list_default_access_scopes(before, role->name)) {
        if (scope.schema == old_object->name && before.find_access(scope.make_key()) != nullptr)
          writes[scope.make_key()] = std::nullopt;
      }
    }
  }
  for (auto& [key, row] : writes) change.writes[key] = std::move(row);
}

}  // namespace interlock::sql

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/bind/routine_lookup.h"
#include "sql/bind/write_binder.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/catalog/role_privileges.h"
#include "sql/ddl/commands.h"

namespace interlock::sql {
namespace {

class ObjectFinder {
 public:
  explicit ObjectFinder(SchemaContext& context)
      : context_(context), objects_(list_objects(context.get_catalog())) {}

  // For a column, it returns the relation.
  const CatalogObject& get_object(PgQuery__ObjectType object_type, const Node& node) const {
    using enum ObjectClass;
    switch (object_type) {
      case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
        return get_relation(get_items(node), {table});
      case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
        return get_relation(get_items(node), {view});
      case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
        return get_relation(get_items(node), {index});
      case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
        return get_relation(get_items(node), {sequence});
      case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
        return get_owner(get_items(node));
      case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
        return get_part(get_items(node), {key_constraint, check_constraint, foreign_key},
                        "constraint");
      case PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER:
        return get_part(get_items(node), {trigger}, "trigger");
      case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
        refuse_if(get_string(node) == public_schema, "COMMENT on the schema public");
        if (const CatalogObject* object = find_object({"", get_string(node)}, {schema}))
          return *object;
        throw_undefined_schema(get_string(node));
      case PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION:
        for (const CatalogObject& object : objects_) {
          if (object.kind == extension && object.name.name == get_string(node)) return object;
        }
        throw_error(error_code::undefined_object, "extension \"{}\" does not exist",
                    get_string(node));
      case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
      case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN: {
        const std::string name =
            context_.resolve_name(NameKind::type, {node.type_name->names, node.type_name->n_names});
        if (const CatalogObject* object =
                find_object(context_.get_catalog().split_name(name), {ObjectClass::type}))
          return *object;
        throw_error(error_code::undefined_object, "type \"{}\" does not exist", name);
      }
      case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
      case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
      case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE: {
        const PgQuery__ObjectWithArgs& name = *node.object_with_args;
        if (const auto found = find_named_routine(context_.get_catalog(), name, object_type))
          return *std::ranges::find(objects_, found.get(), &CatalogObject::routine);
        throw_error(error_code::undefined_function, "function {} does not exist",
                    get_qualified_name({name.objname, name.n_objname}).name);
      }
      default:
        throw_unsupported("COMMENT on this kind of object");
    }
  }

 private:
  using Kinds = std::initializer_list<ObjectClass>;

  const CatalogObject* find_object(QualifiedName name, Kinds kinds,
                                   const Table* table = nullptr) const {
    for (const CatalogObject& object : objects_) {
      if (std::ranges::count(kinds, object.kind) != 0 && object.name.schema == name.schema &&
          object.name.name == name.name && (table == nullptr || object.table == table))
        return &object;
    }
    return nullptr;
  }

  const CatalogObject& get_relation(NodeList names, Kinds kinds) const {
    const std::string name = context_.resolve_name(NameKind::relation, names);
    if (const CatalogObject* object = find_object(context_.get_catalog().split_name(name), kinds))
      return *object;
    if (context_.has_relation(name))
      throw_error(error_code::wrong_object_type, "\"{}\" is another kind of relation", name);
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
  }

  const CatalogObject& get_owner(NodeList names) const {
    if (names.size() < 2) throw_error(error_code::syntax_error, "column name must be qualified");
    return get_relation(names.first(names.size() - 1), {ObjectClass::table, ObjectClass::view});
  }

  const CatalogObject& get_part(NodeList names, Kinds kinds, std::string_view kind_name) const {
    const CatalogObject& owner = get_owner(names);
    const CatalogObject* part =
        find_object({owner.name.schema, get_string(*names.back())}, kinds, owner.table);
    if (part != nullptr && owner.table != nullptr) return *part;
    throw_error(error_code::undefined_object, R"({} "{}" for table "{}" does not exist)", kind_name,
                get_string(*names.back()), owner.name.name);
  }

  SchemaContext& context_;
  std::vector<CatalogObject> objects_;
};

std::size_t find_column_position(const CatalogObject& relation, std::string_view name) {
  if (relation.table != nullptr) return resolve_column(*relation.table, name);
  const std::vector<ViewColumn>& columns = relation.view->columns;
  const auto column = std::ranges::find(columns, name, &ViewColumn::name);
  if (column != columns.end()) return column - columns.begin();
  throw_error(error_code::undefined_column, R"(column "{}" of relation "{}" does not exist)", name,
              relation.name.name);
}

}  // namespace

Task<> set_comment(SchemaContext& context) {
  const PgQuery__CommentStmt& node = *context.get_node().comment_stmt;
  // Dumps of PostgreSQL have these statements.
  if (node.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION &&
      (get_string(*node.object) == "plpgsql" || get_string(*node.object) == "pg_stat_statements")) {
    co_return context.get_session().add_notice("the comment of a built-in extension is not stored");
  }
  // The first change of cluster version 3 gives every object its record.
  if (!context.get_catalog().find_next_oid() && !context.get_catalog().has_temporary_objects()) {
    CatalogChange empty_change;
    co_await context.apply_change(context.get_session(), std::move(empty_change));
  }
  const CatalogObject object = ObjectFinder(context).get_object(node.objtype, *node.object);
  const RolePrivileges privileges(context.get_catalog(), context.get_role());
  if (const std::optional<OwnedObject> owned = object.find_owned_object()) {
    if (owned->kind != ObjectKind::schema) privileges.check_schema_usage(owned->name);
    privileges.check_owner(*owned);
  } else {
    privileges.check_privilege({identify_schema(object.name.schema), privilege::create});
  }
  ObjectRecord record = object.record != nullptr ? *object.record : ObjectRecord{object.oid};
  if (node.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN) {
    const std::size_t position =
        find_column_position(object, get_string(*get_items(*node.object).back()));
    record.column_comments.resize(std::max(record.column_comments.size(), position + 1));
    record.column_comments[position] = node.comment;
  } else {
    record.comment = node.comment;
  }
  CatalogChange change;
  change.writes[make_object_record_key(object.get_identity())] = encode_object_record(record);
  co_await context.apply_change(context.get_session(), std::move(change));
}

}  // namespace interlock::sql

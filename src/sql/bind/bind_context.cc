#include "sql/bind/bind_context.h"

#include <algorithm>
#include <array>

#include "base/stack_guard.h"
#include "kv/query_meter.h"
#include "sql/bind/binder_versions.h"
#include "sql/bind/domain_checks.h"
#include "sql/bind/text_references.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/overloads.h"
#include "sql/catalog/temporary_objects.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"
#include "sql/parse/quoting.h"
#include "sql/types/utf8.h"

namespace interlock::sql {
namespace {

constexpr auto unsupported_type_names = std::to_array<std::string_view>(
    {"macaddr", "money", "point", "record", "datemultirange", "int4multirange", "int8multirange",
     "nummultirange", "tsmultirange", "tstzmultirange", "timetz", "tsvector", "xml"});

// Returns those of `columns` that the text can see, for the relation at `key` of its bindings.
// `columns` are indexed by position, and the hidden ones have no name.
std::vector<ScopeColumn> list_bound_columns(const BindContext& context, const std::string& key,
                                            std::vector<ScopeColumn> columns) {
  std::vector<ScopeColumn> visible;
  if (const NameBindings* stored = context.stored_bindings;
      stored != nullptr && stored->relations.contains(key)) {
    for (const auto& [position, name] : stored->relations.at(key).columns) {
      if (position >= columns.size() || columns[position].name.empty())
        throw_error(error_code::undefined_column, "column \"{}\" does not exist", name);
      visible.push_back({name, std::move(columns[position].value), nullptr, position});
    }
    return visible;
  }
  for (std::uint32_t position = 0; position < columns.size(); ++position) {
    if (columns[position].name.empty()) continue;
    ScopeColumn& column = visible.emplace_back(std::move(columns[position]));
    column.position = position;
    if (context.recorded_bindings == nullptr) continue;
    column.record_use = [bindings = context.recorded_bindings, key, name = column.name, position] {
      bindings->relations[key].columns[position] = name;
    };
  }
  return visible;
}

}  // namespace

void BindBudget::count_statement() {
  check_stack_depth();
  if (++statement_count_ <= max_statement_count) return;
  throw_error(error_code::statement_too_complex,
              "statement has more than {} subqueries, tables, calls and routine statements",
              max_statement_count);
}

void BindBudget::count_definition(std::string_view text) {
  definition_bytes_ += text.size();
  if (definition_bytes_ <= max_query_bytes) return;
  throw_error(error_code::statement_too_complex,
              "the views and routines that the statement uses exceed max_query_bytes={}",
              max_query_bytes);
}

std::size_t BindBudget::measure_expression(const Expression& expression) const {
  std::size_t size = 0;
  visit_nodes(expression, [&](const Expression& node) {
    size += node.kind == ExpressionKind::subquery ? subquery_sizes_.at(node.index) : 1;
  });
  return size;
}

void BindBudget::measure_subquery(std::uint32_t index, const Subquery& subquery) {
  std::size_t size = measure_expression(subquery.result);
  visit_tree(subquery.query, [&](const LogicalNode& node) {
    ++size;
    visit_expressions(node, [&](const Expression& root) { size += measure_expression(root); });
  });
  subquery_sizes_[index] = size;
}

void BindBudget::count_copy(const Expression& expression) {
  copied_node_count_ += measure_expression(expression);
  if (copied_node_count_ <= max_copied_node_count) return;
  throw_error(error_code::statement_too_complex, "statement repeats more than {} expression nodes",
              max_copied_node_count);
}

BindContext BindContext::make_nested(std::string_view description,
                                     const NameBindings* bindings) const {
  constexpr std::size_t max_depth = 32;
  if (std::ranges::count(enclosing_objects, description) != 0) {
    throw_unsupported(fmt::format("the recursive {}", get_shared_name(description)));
  }
  if (enclosing_objects.size() == max_depth) {
    throw_error(error_code::statement_too_complex,
                "routines and views are nested more than {} deep", max_depth);
  }
  BindContext context{catalog, system_objects, budget, {}, shared};
  context.enclosing_objects = enclosing_objects;
  context.enclosing_objects.emplace_back(description);
  context.stored_bindings = bindings;
  context.binder_version = bindings != nullptr ? bindings->binder_version : binder_version;
  context.is_within_definition = is_definition_only();
  context.definer_role = context.relation_role = definer_role;
  context.has_sequence_access = has_sequence_access;
  context.is_in_volatile_routine = is_in_volatile_routine;
  context.path_frame = path_frame;
  context.assumptions = assumptions;
  context.routine_search_path = routine_search_path;
  context.unfiltered_routine_path = unfiltered_routine_path;
  if (bindings != nullptr && !bindings->time_zone.empty()) {
    context.literal_environment = {
        .time_zone = find_time_zone(bindings->time_zone).value_or(TimeZone()),
        .transaction_timestamp = bindings->timestamp};
  }
  return context;
}

void BindContext::set_position(Error& error, int location) const {
  if (error.position != 0 || location < 0 || query.empty()) return;
  error.position = static_cast<int>(count_characters(query.substr(0, location))) + 1;
}

const VirtualTable* BindContext::find_virtual_table(const PgQuery__RangeVar& relation) const {
  if (is_set(relation.catalogname)) return nullptr;
  // A system view that an upgrade adds does not hide a relation that stored text uses.
  if (stored_bindings != nullptr &&
      stored_bindings->relations.contains(get_binding_key(relation, get_search_path())))
    return nullptr;
  return system_objects.find_table(relation.schemaname, relation.relname);
}

void BindContext::set_search_path(std::string setting, bool is_restored) {
  path_frame = shared->scopes.add_frame({path_frame, std::move(setting), is_restored});
  update_search_path();
}

void BindContext::update_search_path() {
  routine_search_path = shared->scopes.get_search_path(path_frame, catalog, definer_role, true);
  unfiltered_routine_path =
      shared->scopes.get_search_path(path_frame, catalog, definer_role, false);
}

RoutineScope BindContext::use_routine_scope() const {
  if (path_frame == session_path_frame) return {definer_role};
  RoutineScope scope{definer_role, shared->scopes.get_setting(path_frame)};
  if (assumptions != nullptr && !assumptions->search_path)
    assumptions->search_path = scope.search_path;
  return scope;
}

const SearchPath& BindContext::get_search_path() const {
  if (stored_bindings != nullptr) return stored_bindings->search_path;
  return routine_search_path ? *routine_search_path : catalog.get_search_path();
}

const SearchPath& BindContext::get_unfiltered_search_path() const {
  if (stored_bindings == nullptr && unfiltered_routine_path) return *unfiltered_routine_path;
  const SearchPath& path = catalog.get_role_schemas().unfiltered_path;
  return path.empty() || stored_bindings != nullptr || routine_search_path ? get_search_path()
                                                                           : path;
}

namespace {

void record_name_read(const BindContext& context, NameKind kind, QualifiedName name,
                      std::string_view stored_name) {
  if (context.stored_bindings != nullptr) name = context.catalog.split_name(stored_name);
  NameRead read{kind, std::string(name.schema), std::string(name.name)};
  if (name.schema.empty()) {
    read.search_path = context.shared->scopes.get_setting(context.path_frame);
    read.definer_role = context.definer_role;
  }
  context.shared->names->add_read(std::move(read));
}

// Makes the plan stale once an earlier schema of the search path has an object that hides `found`.
// A leader of release 0.3.1 validates no read set, so cluster version 4 needs these checks.
void require_unhidden_name(const BindContext& context, NameKind kind, QualifiedName found) {
  const Catalog& catalog = context.catalog;
  const auto require_row = [&checks = context.get_plan().name_checks, &catalog](std::string key,
                                                                                std::string row) {
    key = make_stored_key(catalog.get_database_id(), key);
    if (std::ranges::count(checks, key, &KeyValue::key) == 0)
      checks.push_back({std::move(key), std::move(row)});
  };
  const std::optional<std::string> setting = context.shared->scopes.get_setting(context.path_frame);
  for (const std::string& schema : setting ? parse_identifier_list(*setting).value_or(SearchPath())
                                           : catalog.get_role_schemas().declared_path) {
    if (schema == found.schema) break;
    if (catalog.is_missing_schema(schema)) require_row(make_schema_key(schema), "");
  }
  for (const std::string& schema : context.get_unfiltered_search_path()) {
    if (schema == found.schema) return;
    if (!catalog.has_schema(schema)) continue;
    const std::string name = catalog.resolve_name(kind, {schema, found.name});
    if (catalog.has_object(kind, name)) {
      // Only USAGE is lacking, and a grant, a membership or a new owner can each give it. A catalog
      // without a version is that of a schema change, which has locked it.
      if (const std::uint64_t version = catalog.get_version(); version != 0)
        require_row(make_catalog_version_key(), encode_version(version));
      continue;
    }
    if (kind == NameKind::routine) require_row(make_routine_key(name), "");
    if (kind == NameKind::type) require_row(make_type_key(name), "");
    if (kind != NameKind::relation) continue;
    require_row(make_table_name_key(name), "");
    require_row(make_view_key(name), "");
  }
}

}  // namespace

std::string BindContext::resolve_name(NameKind kind, QualifiedName name) const {
  std::string stored_name =
      stored_bindings != nullptr ? catalog.resolve_bound_name(kind, name, *stored_bindings)
      : definer_role && catalog.has_temporary_objects()
          ? catalog.resolve_name(kind, name, make_definer_path(get_search_path()))
          : catalog.resolve_name(kind, name, get_search_path());
  if (shared->names) record_name_read(*this, kind, name, stored_name);
  if (kind == NameKind::relation) check_temporary_relation(catalog, stored_name);
  if (stored_bindings == nullptr && name.schema.empty() && catalog.has_object(kind, stored_name))
    require_unhidden_name(*this, kind, catalog.split_name(stored_name));
  if (kind == NameKind::relation && recorded_bindings != nullptr &&
      catalog.has_object(kind, stored_name))
    recorded_bindings->relations[get_binding_key(name, get_search_path())].current_name =
        stored_name;
  if (assumptions != nullptr)
    shared->scopes.get_changes().routine_objects.emplace_back(kind, stored_name);
  if (assumptions != nullptr && stored_bindings == nullptr) {
    ScopeChanges& changes = shared->scopes.get_changes();
    changes.effective_count = changes.changes.size();
    ResolvedName resolved{kind, std::string(name.name), stored_name};
    if (name.schema.empty() && std::ranges::count(assumptions->names, resolved) == 0)
      assumptions->names.push_back(std::move(resolved));
  }
  return stored_name;
}

std::string BindContext::resolve_relation(const PgQuery__RangeVar& relation) const {
  return resolve_name(NameKind::relation, get_qualified_name(relation));
}

Overloads BindContext::list_routines(NodeList name) const {
  const std::string shared_name = resolve_name(NameKind::routine, get_qualified_name(name));
  // Stored text keeps its meaning when an overload is created.
  Overloads bound = stored_bindings != nullptr
                        ? list_bound_overloads(catalog, shared_name, *stored_bindings)
                        : Overloads();
  return bound.empty() ? list_overloads(catalog, shared_name) : bound;
}

std::shared_ptr<const UserType> BindContext::find_user_type(
    const PgQuery__TypeName& type_name) const {
  if (type_name.pct_type != 0) return nullptr;
  const QualifiedName name = get_qualified_name({type_name.names, type_name.n_names});
  // Stored text may name a type that a user created before the built-in one existed.
  if (const std::optional<TypeId> builtin = find_type_by_name(name.name);
      name.schema.empty() && builtin &&
      (binder_version != BinderVersion::v0 || find_version_5_feature(*builtin).empty())) {
    return nullptr;
  }
  auto type = catalog.find_type(resolve_name(NameKind::type, name));
  if (type == nullptr) return nullptr;
  if (type_name.n_typmods != 0)
    throw_error(error_code::syntax_error, "type modifier is not allowed for type \"{}\"",
                name.name);
  refuse_if(type->is_domain && type_name.n_array_bounds != 0, "an array of a domain");
  if (recorded_bindings != nullptr) recorded_bindings->types.insert(type->name);
  // A type needs only USAGE on its schema.
  if (enclosing_objects.empty()) shared->privileges.add_privilege({identify_object(*type)});
  return type;
}

Type BindContext::resolve_type(const PgQuery__TypeName& type_name) const {
  const std::shared_ptr<const UserType> type = find_user_type(type_name);
  if (type == nullptr && type_name.pct_type == 0 &&
      names_citext(catalog, get_qualified_name({type_name.names, type_name.n_names}))) {
    if (type_name.n_typmods != 0)
      throw Error(error_code::syntax_error, "type modifier is not allowed for type \"citext\"");
    return type_name.n_array_bounds == 0 ? TypeId::citext : TypeId::citext_array;
  }
  if (type == nullptr) return use_named_type(*this, bind_type(type_name), type_name.location);
  refuse_if(has_constraints(*type), "a domain with constraints outside a table's column");
  return type_name.n_array_bounds == 0 ? type->column.type : get_array_type(type->column.type.id);
}

std::shared_ptr<const Table> BindContext::get_table(const PgQuery__RangeVar& relation) const {
  try {
    if (find_virtual_table(relation) != nullptr) {
      throw_error(error_code::wrong_object_type, "\"{}\" is a read-only system view",
                  relation.relname);
    }
    if (auto table = catalog.find_table(resolve_relation(relation))) return table;
    if (find_view(relation) != nullptr) {
      throw_error(error_code::wrong_object_type, "\"{}\" is a read-only view", relation.relname);
    }
    throw_error(error_code::undefined_table, "relation \"{}\" does not exist", relation.relname);
  } catch (Error& error) {
    set_position(error, relation.location);
    throw;
  }
}

std::shared_ptr<const View> BindContext::find_view(const PgQuery__RangeVar& relation) const {
  return catalog.find_view(resolve_relation(relation));
}

ScopeRange BindContext::make_range(const PgQuery__RangeVar& relation,
                                   std::vector<ScopeColumn> columns) const {
  ScopeRange range{relation.alias != nullptr ? relation.alias->aliasname : relation.relname};
  for (std::uint32_t position = 0; position < columns.size(); ++position) {
    if (!columns[position].name.empty())
      range.current_columns.emplace_back(columns[position]).position = position;
  }
  range.columns =
      list_bound_columns(*this, get_binding_key(relation, get_search_path()), std::move(columns));
  return range;
}

std::vector<ScopeColumn> BindContext::list_result_columns(const BoundQuery& call) const {
  const std::shared_ptr<const Table> table = catalog.find_table(call.row_relation);
  std::vector<ScopeColumn> columns;
  for (std::size_t index = 0; index < call.outputs.size(); ++index) {
    while (table != nullptr && table->columns[columns.size()].is_hidden) columns.emplace_back();
    columns.push_back({call.names[index], call.outputs[index]});
  }
  if (call.row_relation.empty()) return columns;
  const std::string key = get_result_binding_key(call.node.get_if<logical::Call>()->routine->name);
  if (recorded_bindings != nullptr)
    recorded_bindings->relations[key].current_name = call.row_relation;
  return list_bound_columns(*this, key, std::move(columns));
}

ScopeRange BindContext::make_range(const PgQuery__RangeVar& relation,
                                   const TableColumns& source) const {
  std::vector<ScopeColumn> columns;
  columns.reserve(source.table->columns.size());
  for (const Column& column : source.table->columns) {
    columns.push_back({column.is_hidden ? "" : column.name,
                       make_column(source.first_column + columns.size(), column.type)});
  }
  ScopeRange range = make_range(relation, std::move(columns));
  range.table = source.table.get();
  range.first_column = source.first_column;
  if (text_references != nullptr)
    text_references->table_locations[source.first_column] = relation.location;
  return range;
}

void BindContext::require_definition(std::string key, std::string row) const {
  std::vector<KeyValue>& definitions = get_plan().definitions;
  if (is_temporary_row(key)) return;  // No site has it, and no other session can change it.
  key = make_stored_key(catalog.get_database_id(), key);
  if (std::ranges::count(definitions, key, &KeyValue::key) != 0) return;
  definitions.push_back({std::move(key), std::move(row)});
}

void BindContext::require_relation(OwnedObject relation, Privileges privileges, ScopeRange& range,
                                   ColumnId first_column) const {
  shared->privileges.add_relation(
      {std::move(relation), privileges, {}, relation_role, stored_bindings == nullptr}, range,
      first_column, get_plan().frame_size);
}

void BindContext::require_columns(const Table& table, Privileges privileges,
                                  std::span<const std::uint32_t> positions) const {
  shared->privileges.add_privilege({identify_object(table),
                                    privileges,
                                    {positions.begin(), positions.end()},
                                    relation_role,
                                    stored_bindings == nullptr});
}

TableColumns BindContext::allocate_columns(std::shared_ptr<const Table> table) const {
  const ColumnId first_column = get_plan().allocate_columns(table->columns.size());
  return {std::move(table), first_column};
}

Expression BindContext::allocate_column(Type type) const {
  return make_column(get_plan().allocate_columns(), type);
}

ColumnIds BindContext::project_values(LogicalNode& node, std::span<Expression> values) const {
  ColumnIds available = get_output_columns(node);
  std::ranges::sort(available);
  ColumnIds ids;
  std::vector<ComputedColumn> columns;
  for (Expression& value : values) {
    if (value.kind != ExpressionKind::column ||
        !std::ranges::binary_search(available, value.index)) {
      const Expression column = allocate_column(value.type);
      columns.push_back({column.index, std::exchange(value, column)});
    }
    ids.push_back(value.index);
  }
  node = make_project(std::move(node), std::move(columns));
  return ids;
}

bool BindContext::are_equivalent(const Expression& left, const Expression& right) const {
  kv::QueryMeter::count_value();
  if (left.kind != right.kind || left.type != right.type) return false;
  if (left.kind == ExpressionKind::subquery && left.index != right.index) {
    const auto& texts = shared->subquery_texts;
    if (!texts.contains(left.index) || !texts.contains(right.index) ||
        texts.at(left.index) != texts.at(right.index)) {
      return false;
    }
  } else if (left.arguments.empty() || left.index != right.index ||
             left.function != right.function) {
    return left == right;
  }
  return std::ranges::equal(left.arguments, right.arguments,
                            std::bind_front(&BindContext::are_equivalent, this));
}

std::string get_binding_key(const PgQuery__RangeVar& relation, const SearchPath& path) {
  return get_binding_key(get_qualified_name(relation), path);
}

Type bind_type(const PgQuery__TypeName& type_name) {
  refuse_if(type_name.pct_type != 0, "%TYPE");
  const std::string_view name = get_object_name({type_name.names, type_name.n_names});
  if (std::ranges::count(unsupported_type_names, name) != 0) {
    throw_unsupported(fmt::format("type {}", name));
  }
  const std::optional<TypeId> id = find_type_by_name(name);
  if (!id || id == TypeId::unknown) {
    throw_error(error_code::undefined_object, "type \"{}\" does not exist", name);
  }
  std::vector<int> modifiers;
  for (const Node* modifier : NodeList(type_name.typmods, type_name.n_typmods)) {
    if (modifier->node_case != PG_QUERY__NODE__NODE_A_CONST ||
        modifier->a_const->val_case != PG_QUERY__A__CONST__VAL_IVAL) {
      throw_error(error_code::syntax_error, "type modifiers must be integer constants");
    }
    modifiers.push_back(modifier->a_const->ival->ival);
  }
  const Type type = make_type(*id, modifiers);
  return type_name.n_array_bounds == 0 ? type : Type(get_array_type(type.id), type.modifier);
}

}  // namespace interlock::sql

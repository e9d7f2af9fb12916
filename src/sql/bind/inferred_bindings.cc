#include "sql/bind/inferred_bindings.h"

#include <algorithm>
#include <array>
#include <set>
#include <string>
#include <string_view>

#include "sql/bind/object_literals.h"
#include "sql/bind/routine_binder.h"
#include "sql/bind/routine_signature.h"
#include "sql/bind/view_binder.h"

namespace interlock::sql {
namespace {

// Returns all schemas, in two opposite orders.
std::array<SearchPath, 2> make_opposite_paths(const Catalog& catalog) {
  SearchPath path = {"pg_catalog", std::string(public_schema)};
  path.insert(path.end(), catalog.get_schemas().begin(), catalog.get_schemas().end());
  return {path, SearchPath(path.rbegin(), path.rend())};
}

// Removes from the path of `bindings` the schemas that have none of its objects, and gives `other`
// that path too. pg_catalog stays, because the default path has other binding keys.
void unify_paths(const Catalog& catalog, NameBindings& bindings, NameBindings& other) {
  std::set<std::string_view> schemas = {"pg_catalog"};
  const auto add_schema = [&](const std::string& name) {
    schemas.insert(catalog.split_name(name).schema);
  };
  for (const auto& [key, relation] : bindings.relations) add_schema(relation.current_name);
  std::ranges::for_each(bindings.routines, add_schema);
  std::ranges::for_each(bindings.types, add_schema);
  std::erase_if(bindings.search_path,
                [&](const std::string& schema) { return !schemas.contains(schema); });
  other.search_path = bindings.search_path;
}

}  // namespace

std::optional<NameBindings> infer_default_bindings(const Catalog& catalog, const Column& column) {
  if (!column.has_text_default()) return std::nullopt;
  if (column.default_bindings) return column.default_bindings;
  const ParsedStatement parsed = parse_stored_text(column.default_text);
  std::array<NameBindings, 2> results;
  std::ranges::transform(make_opposite_paths(catalog), results.begin(),
                         [&](const SearchPath& path) {
                           NameBindings bindings{.search_path = path};
                           record_object_literals(*parsed.node, catalog, bindings, false);
                           return bindings;
                         });
  unify_paths(catalog, results[0], results[1]);
  return results[0] == results[1] ? std::optional(results[0]) : std::nullopt;
}

std::optional<RoutineHeader> infer_header(const BindContext& context, const Routine& routine) {
  if (routine.header) return routine.header;
  const ParsedStatement parsed = parse_query(routine.definition).front();
  std::array<RoutineHeader, 2> results;
  try {
    std::ranges::transform(
        make_opposite_paths(context.catalog), results.begin(), [&](const SearchPath& path) {
          BindContext caller = context;
          caller.routine_search_path = caller.unfiltered_routine_path = path;
          Signature signature;
          return bind_header(caller, *parsed.node->create_function_stmt, &routine, signature);
        });
  } catch (const Error&) {
    return std::nullopt;  // An object was dropped, or one of the same name does not fit.
  }
  unify_paths(context.catalog, results[0].bindings, results[1].bindings);
  return results[0] == results[1] ? std::optional(results[0]) : std::nullopt;
}

Routine infer_routine_bindings(BindContext context, Routine routine) {
  if (routine.header) return routine;
  context.set_search_path(std::string(public_schema));
  const ParsedStatement parsed = parse_query(routine.definition).front();
  const PgQuery__CreateFunctionStmt& node = *parsed.node->create_function_stmt;
  try {
    if (node.sql_body != nullptr) {
      routine.bindings = complete_body_bindings(context, routine, node,
                                                bind_routine_signature(context, routine, node));
    }
  } catch (const Error&) {
    return routine;  // It refers to a dropped object, so every call fails already.
  }
  routine.header = infer_header(context, routine);
  return routine;
}

std::optional<NameBindings> infer_view_bindings(BindContext context, const View& view) {
  NameBindings bindings = view.bindings;
  if (bindings.is_complete) return bindings;
  context.set_search_path(std::string(public_schema));
  try {
    bind_view(context, view, &bindings);
    record_object_literals(*parse_query(view.definition).front().node, context.catalog, bindings,
                           false);
  } catch (const Error&) {
    return std::nullopt;  // It refers to a dropped object, so every use fails already.
  }
  bindings.is_complete = true;
  return bindings;
}

std::vector<std::string> list_unresolved_definitions(const Catalog& catalog,
                                                     const SystemObjects& system_objects) {
  std::vector<std::string> descriptions;
  for (const auto& [name, routine] : catalog.get_routines()) {
    BindBudget budget;
    if (!routine->header &&
        !infer_routine_bindings({catalog, system_objects, budget}, *routine).header)
      descriptions.push_back("routine " + catalog.format_qualified_name(name));
  }
  for (const auto& [name, view] : catalog.get_views()) {
    BindBudget budget;
    if (!infer_view_bindings({catalog, system_objects, budget}, *view))
      descriptions.push_back("view " + catalog.format_qualified_name(name));
  }
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const Column& column : table->columns) {
      if (!table->is_internal() && column.has_text_default() &&
          !infer_default_bindings(catalog, column)) {
        descriptions.push_back(fmt::format("the default of column {} of table {}", column.name,
                                           catalog.format_qualified_name(name)));
      }
    }
  }
  return descriptions;
}

}  // namespace interlock::sql

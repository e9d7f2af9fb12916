#include "sql/bind/view_binder.h"

#include <algorithm>

#include "sql/bind/object_literals.h"
#include "sql/bind/query_binder.h"
#include "sql/catalog/keys.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/parser.h"

namespace interlock::sql {
namespace {

// Selects the outputs of `query` that are the columns of `view`. They may have changed since its
// definition: an upgrade adds columns to system tables, and release 0.3.0 did not record those of
// a routine's rows.
void select_view_columns(const View& view, std::size_t alias_count, BoundQuery& query) {
  std::vector<Expression> outputs;
  std::vector<std::string> names;
  for (const ViewColumn& column : view.columns) {
    std::size_t index = outputs.size();
    bool is_found = query.outputs.size() == view.columns.size();
    if (index >= alias_count && !(is_found && query.names[index] == column.name)) {
      if (std::ranges::count(query.names, column.name) == 1) {
        index = std::ranges::find(query.names, column.name) - query.names.begin();
        is_found = true;
      } else if (!view.bindings.routines.empty()) {
        is_found = false;
      } else if (!is_found) {
        // A system table has lost the column. Without a name, no query can refer to it.
        outputs.push_back(make_constant({}, column.type));
        names.emplace_back();
        continue;
      }
    }
    if (!is_found) {
      Error error(error_code::undefined_column,
                  fmt::format(R"(the query of view "{}" does not return its column "{}")",
                              view.name, column.name));
      error.hint = "Drop the view and create it again.";
      throw std::move(error);
    }
    outputs.push_back(query.outputs[index]);
    // In release 0.3.0, some columns of information_schema had the type text.
    if (column.type.id == TypeId::text && outputs.back().type.id == TypeId::name)
      outputs.back() = make_cast(std::move(outputs.back()), TypeId::text, CastContext::implicit);
    names.push_back(column.name);
  }
  query.outputs = std::move(outputs);
  query.names = std::move(names);
}

}  // namespace

BoundQuery bind_view(BindContext& context, const View& view, NameBindings* completed_bindings) {
  context.budget.count_definition(view.definition);
  context.require_definition(make_view_key(view.name), encode_view(view));
  const ParsedStatement parsed = parse_bound_text(view.definition, context.catalog, view.bindings);
  BindContext nested = context.make_nested("view " + view.name, &view.bindings);
  nested.recorded_bindings = completed_bindings;
  nested.relation_role =
      context.shared->privileges.read_owner(context.catalog, identify_object(view));
  BoundQuery query = bind_query(nested, *parsed.node->view_stmt->query->select_stmt);
  compute_outputs(nested, query);
  select_view_columns(view, parsed.node->view_stmt->n_aliases, query);
  return query;
}

TextReferences collect_view_references(const BindContext& context, const View& view,
                                       const PgQuery__ViewStmt& node) {
  return collect_references(context, view.bindings, [&](BindContext& nested) {
    bind_query(nested, *node.query->select_stmt);
  });
}

View bind_view_definition(BindContext& context, const PgQuery__ViewStmt& node,
                          std::string_view text) {
  refuse_if(node.with_check_option != PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION,
            "WITH CHECK OPTION");
  refuse_if(node.n_options != 0, "an option of a view");
  QualifiedName name = get_qualified_name(*node.view);
  if (std::string_view(node.view->relpersistence) == "t") name.schema = temporary_schema;
  View view{.name = context.catalog.make_new_name(name), .definition = std::string(text)};
  BindContext nested = context.make_nested("view " + view.name, nullptr);
  nested.query = context.query;
  view.bindings.search_path = context.get_search_path();
  nested.recorded_bindings = &view.bindings;
  nested.text_owner = context.text_owner;
  BoundQuery query = bind_query(nested, *node.query->select_stmt);
  compute_outputs(nested, query);
  view.bindings.binder_version = context.binder_version;
  view.definition = add_object_casts(context, context.text_owner.value(), view.definition,
                                     [&](const BindContext& probe, const Node& root) {
                                       return collect_view_references(probe, view, *root.view_stmt);
                                     });
  const ParsedStatement stored = parse_query(view.definition).front();
  record_object_literals(*stored.node->view_stmt->query, context.catalog, view.bindings, true,
                         context.definer_role.has_value());
  if (node.n_aliases > query.names.size()) {
    throw_error(error_code::syntax_error, "CREATE VIEW specifies more column names than columns");
  }
  rename_outputs(query, {node.aliases, node.n_aliases}, view.name);
  for (const auto& [name, type] : describe_outputs(query)) {
    if (std::ranges::count(view.columns, name, &ViewColumn::name) != 0) {
      throw_error(error_code::duplicate_column, "column \"{}\" specified more than once", name);
    }
    view.columns.push_back({name, get_column_type(name, type)});
  }
  return view;
}

BoundQuery bind_system_query(BindContext& context, std::string_view name, std::string_view text) {
  const ParsedStatement parsed = parse_query(text).front();
  // No object of a user's replaces a built-in one.
  const NameBindings bindings{.search_path = {}, .binder_version = latest_binder_version};
  BindContext nested = context.make_nested(fmt::format("system view {}", name), &bindings);
  nested.has_sequence_access = true;  // The text or its caller checks the privilege.
  BoundQuery query = bind_query(nested, *parsed.node->select_stmt);
  compute_outputs(nested, query);
  return query;
}

}  // namespace interlock::sql

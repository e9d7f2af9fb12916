#include "sql/ddl/index_definition.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>
#include <vector>

#include "sql/bind/expression_binder.h"
#include "sql/bind/write_binder.h"
#include "sql/catalog/extensions.h"
#include "sql/expression/builtin_function.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

bool has_btree_gist_class(Type type) {
  return !type.is_array() && type.id != TypeId::json && type.id != TypeId::jsonb &&
         type.id != TypeId::xid && type.id != TypeId::citext && type.id != TypeId::unknown;
}

}  // namespace

IndexDefinition bind_index(TableEditor& editor, const PgQuery__IndexStmt& node) {
  const Table& table = editor.get_table();
  refuse_if(std::string_view(node.access_method) != "btree",
            fmt::format("the index method {}", node.access_method));
  refuse_if(node.nulls_not_distinct != 0, "NULLS NOT DISTINCT");
  refuse_if(node.n_options != 0 || is_set(node.table_space), "WITH or TABLESPACE for an index");
  IndexDefinition index{.name = node.idxname, .is_unique = node.unique != 0};
  for (const Node* item : NodeList(node.index_params, node.n_index_params)) {
    const PgQuery__IndexElem& element = *item->index_elem;
    if (element.n_collation != 0) check_collation({element.collation, element.n_collation});
    // Text is always compared by its bytes, as the pattern classes ask.
    refuse_if(element.n_opclass != 0 &&
                  !get_object_name({element.opclass, element.n_opclass}).ends_with("_pattern_ops"),
              "an operator class");
    PgQuery__SortBy item_order = PG_QUERY__SORT_BY__INIT;
    item_order.sortby_dir = element.ordering;
    item_order.sortby_nulls = element.nulls_ordering;
    const SortKey direction = bind_sort_direction(item_order, 0);
    const std::uint32_t bit = std::rotl(1U, static_cast<int>(index.columns.size()));
    if (direction.is_descending) index.order.descending_mask |= bit;
    if (direction.is_nulls_first) index.order.nulls_first_mask |= bit;
    if (element.expr == nullptr) {
      index.columns.push_back(resolve_column(table, element.name));
    } else if (StoredExpression key = editor.bind_immutable(*element.expr, "index expression");
               key.value.kind == ExpressionKind::column) {
      index.columns.push_back(key.value.index);
    } else {
      index.columns.push_back(first_expression_column + index.expressions.size());
      index.expressions.push_back(std::move(key));
    }
  }
  for (const Node* item : NodeList(node.index_including_params, node.n_index_including_params)) {
    refuse_if(item->index_elem->expr != nullptr, "an expression in INCLUDE");
    index.included_columns.push_back(resolve_column(table, item->index_elem->name));
  }
  if (node.where_clause != nullptr) {
    index.predicate = editor.bind_immutable(*node.where_clause, "index predicate");
    index.predicate->value = make_condition(std::move(index.predicate->value), "WHERE");
  }
  return index;
}

IndexDefinition bind_exclusion(TableEditor& editor, const PgQuery__Constraint& constraint) {
  refuse_if(constraint.deferrable != 0, "a deferrable exclusion constraint");
  refuse_if(std::string_view(constraint.access_method) != "gist", "EXCLUDE without USING gist");
  std::vector<Node*> elements;
  std::optional<std::uint32_t> overlap_position;
  for (const Node* exclusion : NodeList(constraint.exclusions, constraint.n_exclusions)) {
    const NodeList parts = get_items(*exclusion);
    const std::string_view operator_name = get_object_name(get_items(*parts[1]));
    refuse_if(operator_name != "=" && operator_name != "&&",
              fmt::format("the operator {} in an exclusion constraint", operator_name));
    if (operator_name == "&&") {
      refuse_if(overlap_position.has_value(), "an exclusion constraint with && on several columns");
      overlap_position = elements.size();
    }
    const PgQuery__IndexElem& element = *parts[0]->index_elem;
    refuse_if(element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
                  element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT,
              "an order in an exclusion constraint");
    elements.push_back(parts[0]);
  }
  std::string method = "btree";
  PgQuery__IndexStmt node = PG_QUERY__INDEX_STMT__INIT;
  node.idxname = constraint.conname;
  node.access_method = method.data();
  node.index_params = elements.data();
  node.n_index_params = elements.size();
  node.n_options = constraint.n_options;
  node.table_space = constraint.indexspace;
  node.where_clause = constraint.where_clause;
  IndexDefinition index = bind_index(editor, node);
  if (constraint.n_including != 0) {
    index.included_columns = resolve_columns(
        editor.get_table(), get_strings({constraint.including, constraint.n_including}));
  }
  index.is_constraint = index.is_exclusion = true;
  index.overlap_position = overlap_position;
  return index;
}

void check_exclusion(const Catalog& catalog, const Table& table, const Index& index) {
  const std::vector<Expression> keys = index.list_keys(table);
  const bool has_extension = catalog.get_extensions().contains(std::string(btree_gist_extension));
  for (const Expression& key : keys) {
    if (key.type.is_range() || (has_extension && has_btree_gist_class(key.type))) continue;
    Error error(
        error_code::undefined_object,
        fmt::format(R"(data type {} has no default operator class for access method "gist")",
                    format_type(key.type.id)));
    if (has_btree_gist_class(key.type)) error.hint = "Run CREATE EXTENSION btree_gist first.";
    throw std::move(error);
  }
  if (index.overlap_position && !keys[*index.overlap_position].type.is_range()) {
    const TypeId type = keys[*index.overlap_position].type.id;
    throw_undefined_function("&&", std::array{type, type});
  }
  const std::uint32_t site_column = table.get_primary_key().columns.front();
  if (table.fixed_site != 0 || std::ranges::count(index.columns, site_column) != 0) return;
  Error error(error_code::feature_not_supported,
              "an exclusion constraint without the site column is not supported");
  error.hint = fmt::format(
      "Add \"{} WITH =\" to constraint \"{}\", and keep rows that can conflict at one site.",
      table.columns[site_column].name, index.name);
  throw std::move(error);
}

bool needs_btree_gist(const Table& table, const Index& index) {
  return index.is_exclusion &&
         !std::ranges::all_of(index.list_keys(table), &Type::is_range, &Expression::type);
}

}  // namespace interlock::sql

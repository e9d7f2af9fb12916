#include "sql/bind/default_binder.h"

#include <optional>
#include <string>

#include "sql/bind/expression_binder.h"
#include "sql/bind/inferred_bindings.h"
#include "sql/bind/object_literals.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {
namespace {

constexpr const char* default_prefix = "SELECT ";

// `select` is the text of the default after `default_prefix`.
Expression bind_default_text(BindContext& context, const Node& select, const Column& column) {
  const Scope scope;
  ExpressionBinder binder(context, scope, {"DEFAULT", true});
  return binder.cast_for_column(
      binder.bind_expression(*select.select_stmt->target_list[0]->res_target->val), column);
}

}  // namespace

Expression bind_default(const BindContext& context, const Column& column) {
  if (column.default_value) return *column.default_value;
  if (!column.has_text_default()) return make_constant({}, column.type);
  const std::optional<NameBindings> inferred = infer_default_bindings(context.catalog, column);
  NameBindings bindings =
      inferred.value_or(NameBindings{.search_path = context.get_unfiltered_search_path()});
  bindings.is_complete = inferred.has_value();
  const ParsedStatement parsed =
      parse_bound_text(default_prefix + column.default_text, context.catalog, bindings);
  BindContext nested = context.make_nested("default of " + column.name, &bindings);
  return bind_default_text(nested, *parsed.node, column);
}

std::string add_default_casts(const BindContext& context, const std::string& role,
                              const Column& column, const NameBindings& bindings) {
  const auto collect = [&](const BindContext& probe, const Node& root) {
    return collect_references(
        probe, bindings, [&](BindContext& nested) { bind_default_text(nested, root, column); });
  };
  return add_object_casts(context, role, default_prefix + column.default_text, collect)
      .substr(std::string_view(default_prefix).size());
}

}  // namespace interlock::sql

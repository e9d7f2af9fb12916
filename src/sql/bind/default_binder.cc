#include "sql/bind/default_binder.h"

#include <optional>
#include <string>

#include "sql/bind/expression_binder.h"
#include "sql/bind/inferred_bindings.h"
#include "sql/bind/object_literals.h"
#include "sql/expression/expression_builder.h"

namespace interlock::sql {

Expression bind_default(const BindContext& context, const Column& column) {
  if (column.default_value) return *column.default_value;
  if (!column.has_text_default()) return make_constant({}, column.type);
  const std::optional<NameBindings> inferred = infer_default_bindings(context.catalog, column);
  NameBindings bindings =
      inferred.value_or(NameBindings{.search_path = context.get_unfiltered_search_path()});
  bindings.is_complete = inferred.has_value();
  const ParsedStatement parsed =
      parse_bound_text("SELECT " + column.default_text, context.catalog, bindings);
  BindContext nested = context.make_nested("default of " + column.name, &bindings);
  const Scope scope;
  ExpressionBinder binder(nested, scope, {"DEFAULT", true});
  return binder.cast_for_column(
      binder.bind_expression(*parsed.node->select_stmt->target_list[0]->res_target->val), column);
}

}  // namespace interlock::sql

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "sql/bind/expression_binder.h"
#include "sql/ddl/table_editor.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

// True if every stored value of `from` is that value of `to` too.
bool keeps_stored_values(Type from, Type to) {
  if (from.is_integer() && to.is_integer())
    return get_type_info(from.id).size <= get_type_info(to.id).size;
  const auto is_text = [](Type type) {
    return type.id == TypeId::text || type.id == TypeId::varchar;
  };
  if (is_text(from) && is_text(to))
    return !to.has_modifier() || (from.has_modifier() && from.modifier <= to.modifier);
  if (from.id != TypeId::numeric || to.id != TypeId::numeric) return from == to;
  return !to.has_modifier() || (from.has_modifier() && from.get_scale() == to.get_scale() &&
                                from.get_precision() <= to.get_precision());
}

void check_no_dependents(const Catalog& catalog, const Table& table, std::uint32_t position) {
  const auto check_unused = [&](bool is_used, std::string_view kind) {
    if (is_used)
      throw_error(error_code::feature_not_supported, "cannot alter type of a column used by {}",
                  kind);
  };
  const auto uses_column = [&](const NameBindings& bindings) {
    return std::ranges::any_of(bindings.relations, [&](const auto& entry) {
      return entry.second.current_name == table.name && entry.second.columns.contains(position);
    });
  };
  for (const auto& [name, view] : catalog.get_views())
    check_unused(uses_column(view->bindings), "a view or rule");
  for (const auto& [name, routine] : catalog.get_routines())
    check_unused(routine->bindings && uses_column(*routine->bindings), "a function or procedure");
  for (const Trigger& trigger : table.triggers)
    check_unused(trigger.uses_column(position), "a trigger definition");
  for (const Column& column : table.columns) {
    check_unused(column.generated_value &&
                     std::ranges::count(get_used_columns(*column.generated_value), position) != 0,
                 "a generated column");
  }
}

}  // namespace

void TableEditor::change_type(std::uint32_t position, const PgQuery__ColumnDef& definition) {
  if (definition.coll_clause != nullptr)
    check_collation({definition.coll_clause->collname, definition.coll_clause->n_collname});
  Table& table = edit_.table;
  Column& column = table.columns[position];
  check_no_dependents(context_.get_catalog(), table, position);
  const Expression old_value = make_column(position, column.type);
  const Node* conversion = definition.raw_default;
  const Expression value =
      conversion != nullptr ? bind_row_expression(*conversion, "USING") : old_value;
  refuse_if(!edit_.conversions
                 .try_emplace(position, conversion != nullptr ? deparse_expression(*conversion)
                                                              : quote_identifier(column.name))
                 .second,
            "changing the type of a column twice in a statement");

  const auto uses_column = [&](const Expression& expression) {
    return std::ranges::count(get_used_columns(expression), position) != 0;
  };
  std::erase_if(table.checks, [&](const CheckConstraint& check) {
    return !check.domain_name.empty() && uses_column(check.condition);
  });
  if (column.default_text.empty()) column.default_value.reset();
  assign_type(position, *definition.type_name);
  const auto check_castable = [&](Type type, std::string_view subject) {
    if (can_cast(type.id, column.type.id, CastContext::assignment)) return;
    throw_error(error_code::datatype_mismatch, "{} \"{}\" cannot be cast automatically to type {}",
                subject, column.name, format_type(column.type.id));
  };
  check_castable(value.type,
                 conversion != nullptr ? "result of USING clause for column" : "column");
  refuse_if(column.identity != Identity::none && !column.type.is_integer(),
            "a type other than an integer for a column with a sequence");
  if (std::optional<Expression>& stored = column.default_value) {
    if (stored->kind == ExpressionKind::cast &&
        static_cast<CastContext>(stored->index) != CastContext::explicit_cast)
      stored = Expression(stored->arguments[0]);
    check_castable(stored->type, "default for column");
    stored = make_cast(std::move(*stored), column.type, CastContext::assignment);
  }
  if (column.generated_value)
    set_generated_value(position, *parse_stored_text(column.default_text).node);

  std::set<const Expression*> domain_conditions;
  for (const CheckConstraint& check : table.checks) {
    if (!check.domain_name.empty()) domain_conditions.insert(&check.condition);
  }
  visit_expressions(table, [&](Expression& expression, const std::string& text) {
    if (!uses_column(expression) || domain_conditions.contains(&expression)) return;
    expression = bind_row_expression(*parse_stored_text(text).node, "a constraint or an index");
  });
  for (const Index& index : table.indexes) {
    if (std::ranges::any_of(index.expressions, uses_environment, &StoredExpression::value) ||
        (index.predicate && uses_environment(index.predicate->value))) {
      throw_error(error_code::invalid_object_definition,
                  "functions in index \"{}\" must be marked IMMUTABLE", index.name);
    }
  }

  const bool is_plain_cast =
      value == old_value || (value.kind == ExpressionKind::cast && value.type == column.type &&
                             value.arguments[0] == old_value);
  if (!is_plain_cast || !keeps_stored_values(old_value.type, column.type)) request_rewrite();
}

}  // namespace interlock::sql

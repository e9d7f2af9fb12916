#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "sql/bind/default_binder.h"
#include "sql/bind/expression_binder.h"
#include "sql/catalog/expression_text.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"
#include "sql/ddl/trigger_condition.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/deparser.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

bool is_text(Type type) { return type.id == TypeId::text || type.id == TypeId::varchar; }

// True if every stored value of `from` is that value of `to` too.
bool keeps_stored_values(Type from, Type to) {
  if (from.is_integer() && to.is_integer())
    return get_type_info(from.id).size <= get_type_info(to.id).size;
  if (is_text(from) && is_text(to))
    return !to.has_modifier() || (from.has_modifier() && from.modifier <= to.modifier);
  if (from.id != TypeId::numeric || to.id != TypeId::numeric) return from == to;
  return !to.has_modifier() || (from.has_modifier() && from.get_scale() == to.get_scale() &&
                                from.get_precision() <= to.get_precision());
}

const Expression& skip_lossless_casts(const Expression& node) {
  return node.kind == ExpressionKind::cast && keeps_stored_values(node.arguments[0].type, node.type)
             ? skip_lossless_casts(node.arguments[0])
             : node;
}

// True if both have one result for every row, provided that its stored values are unchanged. The
// result of a function, such as to_hex(), may depend on the width of an integer.
bool has_same_result(const Expression& old_root, const Expression& new_root) {
  const Expression& old_node = skip_lossless_casts(old_root);
  const Expression& new_node = skip_lossless_casts(new_root);
  if (old_node.kind != new_node.kind) return false;
  if (old_node.kind == ExpressionKind::column) return old_node.index == new_node.index;
  if (old_node.kind == ExpressionKind::constant)
    return old_node == make_constant(new_node.value, old_node.type);
  if (old_node.function != new_node.function ||
      (old_node.kind == ExpressionKind::cast && old_node.type != new_node.type))
    return false;
  return std::ranges::equal(
      old_node.arguments, new_node.arguments, [&](const Expression& left, const Expression& right) {
        return (old_node.kind != ExpressionKind::call || left.type.id == right.type.id ||
                (is_text(left.type) && is_text(right.type))) &&
               has_same_result(left, right);
      });
}

void check_no_dependents(SchemaContext& context, const Table& original, const Table& table,
                         std::uint32_t position) {
  const Catalog& catalog = context.get_catalog();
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
    check_unused(depends_on_column(context, original, trigger, position), "a trigger definition");
  for (const Column& column : table.columns) {
    check_unused(column.generated_value &&
                     std::ranges::count(get_used_columns(*column.generated_value), position) != 0,
                 "a generated column");
  }
}

}  // namespace

Expression TableEditor::find_unconverted_value(const Expression& stored, const std::string& text) {
  if (stored.kind != ExpressionKind::constant || text.empty()) return skip_assignment_cast(stored);
  // The binder has folded the conversion, which may have rounded the value. The text counts only if
  // it still gives that value, since the time zone or an enum's label may have changed.
  try {
    Expression value = bind_row_expression(original_, *parse_stored_text(text).node, "DEFAULT");
    if (value.type.id == TypeId::unknown) {
      const Type type = stored.type.id == TypeId::interval ? stored.type : stored.type.id;
      value = convert_literals(make_cast(std::move(value), type, CastContext::assignment),
                               context_.get_session().get_environment());
    }
    return make_cast(value, stored.type, CastContext::assignment) == stored ? value : stored;
  } catch (const Error&) {
    return stored;
  }
}

void TableEditor::change_type(std::uint32_t position, const PgQuery__ColumnDef& definition) {
  if (definition.coll_clause != nullptr)
    check_collation({definition.coll_clause->collname, definition.coll_clause->n_collname});
  Table& table = edit_.table;
  Column& column = table.columns[position];
  check_no_dependents(context_, original_, table, position);
  const Expression old_value = make_column(position, column.type);
  const Node* conversion = definition.raw_default;
  const Expression value =
      conversion != nullptr ? bind_row_expression(original_, *conversion, "USING") : old_value;
  const std::string text =
      conversion != nullptr ? deparse_expression(*conversion) : quote_identifier(column.name);
  refuse_if(!edit_.conversions.insert({position, {value, text}}).second,
            "changing the type of a column twice in a statement");

  const auto uses_column = [&](const Expression& expression) {
    return std::ranges::count(get_used_columns(expression), position) != 0;
  };
  std::erase_if(table.checks, [&](const CheckConstraint& check) {
    return !check.domain_name.empty() && uses_column(check.condition);
  });
  if (column.default_text.empty()) column.default_value.reset();
  if (std::exchange(column.is_not_null_inherited, false)) column.is_not_null = false;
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
  if (std::optional<Expression>& stored =
          column.generated_value ? column.generated_value : column.default_value) {
    Expression source = find_unconverted_value(*stored, column.default_text);
    check_castable(source.type, column.generated_value ? "generation expression for column"
                                                       : "default for column");
    stored = make_cast(std::move(source), column.type, CastContext::assignment);
  } else if (column.has_text_default()) {
    try {
      bind_default(context_.get_bind_context(), column);  // As each later plan does.
    } catch (Error& error) {
      error.position = 0;  // It refers to text that the client has not seen.
      throw;
    }
  }

  const bool is_plain_cast =
      value == old_value || (value.kind == ExpressionKind::cast && value.type == column.type &&
                             value.arguments[0] == old_value);
  if (is_plain_cast && keeps_stored_values(old_value.type, column.type)) return;
  request_rewrite();
  const Scope scope;
  edit_.converted_values[position] = convert_literals(
      ExpressionBinder(context_.get_bind_context(), scope, {}).cast_for_column(value, column),
      context_.get_session().get_environment());
}

void TableEditor::finish_type_changes() {
  Table& table = edit_.table;
  const auto is_changed = [&](std::uint32_t column) { return edit_.conversions.contains(column); };
  // As in PostgreSQL, this binds the printed form of the bound expression. The user's text would
  // depend on the time zone, on the search path, and on names that may have changed. Returns true
  // if the result may differ for an existing row.
  const auto rebind_expression = [&](Expression& expression, const std::string& source_text) {
    if (std::ranges::none_of(get_used_columns(expression), is_changed)) return false;
    const std::string text =
        format_expression(context_.get_catalog(), expression, source_text, original_, false);
    try {
      const Expression old_expression = std::exchange(
          expression,
          bind_row_expression(table, *parse_stored_text(text).node, "a constraint or an index"));
      return !has_same_result(old_expression, expression);
    } catch (Error& error) {
      error.position = 0;  // It refers to text that the client has not seen.
      throw;
    }
  };
  for (CheckConstraint& check : table.checks) {
    if (check.domain_name.empty() && rebind_expression(check.condition, check.text) &&
        !check.is_not_valid) {
      edit_.validations.push_back(make_check_validation(table, check));
    }
    check.condition = make_condition(std::move(check.condition), "CHECK");
  }
  if (table.expiry) {
    rebind_expression(table.expiry->value, table.expiry->text);
    check_expiry();
  }
  for (Index& index : table.indexes) {
    bool is_stale = false;
    for (auto& [value, text] : index.expressions) is_stale |= rebind_expression(value, text);
    if (index.predicate) {
      is_stale |= rebind_expression(index.predicate->value, index.predicate->text);
      index.predicate->value = make_condition(std::move(index.predicate->value), "WHERE");
    }
    if (std::ranges::any_of(index.expressions, uses_environment, &StoredExpression::value) ||
        (index.predicate && uses_environment(index.predicate->value))) {
      throw_error(error_code::invalid_object_definition,
                  "functions in index \"{}\" must be marked IMMUTABLE", index.name);
    }
    if (std::ranges::any_of(index.list_used_columns(), is_changed)) {
      check_key_types(index);
      place_unique_key(index);
    }
    if (!is_stale) continue;
    check_index_is_built(index);
    edit_.dropped_indexes.push_back(index.key_space);
    context_.replace_key_space(table, index);
    edit_.added_indexes.push_back(index.key_space);
  }
}

}  // namespace interlock::sql

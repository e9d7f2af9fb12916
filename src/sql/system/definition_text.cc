#include "sql/system/definition_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/expression_text.h"
#include "sql/expression/builtin_function.h"
#include "sql/parse/quoting.h"

namespace interlock::sql {
namespace {

std::string format_columns(const Table& table, std::span<const std::uint32_t> columns) {
  std::vector<std::string> names;
  for (const std::uint32_t column : columns)
    names.push_back(quote_identifier(table.columns[column].name));
  return fmt::to_string(fmt::join(names, ", "));
}

std::string format_included_columns(const Table& table, const Index& index) {
  return index.included_columns.empty()
             ? ""
             : fmt::format(" INCLUDE ({})", format_columns(table, index.included_columns));
}

std::string format_action(std::string_view event, ReferentialAction action) {
  switch (action) {
    case ReferentialAction::restrict:
      return fmt::format(" ON {} RESTRICT", event);
    case ReferentialAction::cascade:
      return fmt::format(" ON {} CASCADE", event);
    case ReferentialAction::set_null:
      return fmt::format(" ON {} SET NULL", event);
    case ReferentialAction::set_default:
      return fmt::format(" ON {} SET DEFAULT", event);
    default:
      return "";
  }
}

std::string format_foreign_key(const Catalog& catalog, const Table& child, const ForeignKey& key) {
  const std::shared_ptr<const Table> parent = catalog.find_table_by_id(key.parent_id);
  std::string text = fmt::format(
      "FOREIGN KEY ({}) REFERENCES {}({}){}{}{}", format_columns(child, key.columns),
      catalog.format_name(NameKind::relation, parent->name),
      format_columns(*parent, key.parent_columns), key.is_match_full ? " MATCH FULL" : "",
      format_action("UPDATE", key.update_action), format_action("DELETE", key.delete_action));
  if (!key.cleared_columns.empty())
    text += fmt::format(" ({})", format_columns(child, key.cleared_columns));
  if (key.is_deferrable) text += " DEFERRABLE";
  if (key.is_initially_deferred) text += " INITIALLY DEFERRED";
  if (key.is_not_valid) text += " NOT VALID";
  return text;
}

std::string format_table_name(const CatalogSnapshot& snapshot, const Table& table, bool is_pretty) {
  const Catalog& catalog = snapshot.get_catalog();
  return is_pretty ? catalog.format_name(NameKind::relation, table.name)
                   : catalog.format_qualified_name(table.name);
}

std::string format_exclusion(const CatalogSnapshot& snapshot, const Table& table,
                             const Index& index, bool is_pretty) {
  std::vector<std::string> keys(index.columns.size());
  for (std::uint32_t position = 0; position < keys.size(); ++position) {
    keys[position] = format_index_column(snapshot, table, index, position, is_pretty) +
                     (position == index.overlap_position ? " WITH &&" : " WITH =");
  }
  std::string text = fmt::format("EXCLUDE USING gist ({}){}", fmt::join(keys, ", "),
                                 format_included_columns(table, index));
  if (!index.predicate) return text;
  return fmt::format("{} WHERE ({})", text,
                     format_expression(snapshot.get_catalog(), index.predicate->value,
                                       index.predicate->text, table, is_pretty));
}

}  // namespace

std::string format_index_column(const CatalogSnapshot& snapshot, const Table& table,
                                const Index& index, std::size_t position, bool is_pretty) {
  const std::size_t key_count = index.columns.size();
  if (position >= key_count + index.included_columns.size()) return "";
  const std::uint32_t column =
      position < key_count ? index.columns[position] : index.included_columns[position - key_count];
  if (column < first_expression_column) return quote_identifier(table.columns[column].name);
  const auto& [value, source_text] = index.expressions[column - first_expression_column];
  std::string text =
      format_expression(snapshot.get_catalog(), value, source_text, table, is_pretty);
  const bool is_call =
      value.kind == ExpressionKind::coalesce ||
      (value.kind == ExpressionKind::call && absl::ascii_isalpha(value.function->name.front()));
  return is_call && text.ends_with(')') ? text : fmt::format("({})", text);
}

std::string format_index(const CatalogSnapshot& snapshot, const Table& table, const Index& index,
                         bool is_pretty) {
  std::vector<std::string> keys;
  for (std::size_t position = 0; position < index.columns.size(); ++position) {
    std::string& key =
        keys.emplace_back(format_index_column(snapshot, table, index, position, is_pretty));
    const bool is_descending = index.order.is_descending(position);
    if (is_descending) key += " DESC";
    if (index.order.is_nulls_first(position) != is_descending)
      key += is_descending ? " NULLS LAST" : " NULLS FIRST";
  }
  std::string text =
      fmt::format("CREATE {}INDEX {} ON {} USING {} ({}){}", index.is_unique ? "UNIQUE " : "",
                  quote_identifier(index.name), format_table_name(snapshot, table, is_pretty),
                  index.is_exclusion ? "gist" : "btree", fmt::join(keys, ", "),
                  format_included_columns(table, index));
  if (index.predicate)
    text += " WHERE " + format_expression(snapshot.get_catalog(), index.predicate->value,
                                          index.predicate->text, table, is_pretty);
  return text;
}

std::string format_check_condition(const CatalogSnapshot& snapshot, const CatalogObject& object,
                                   bool is_pretty) {
  if (object.table != nullptr) {
    const CheckConstraint& check = object.table->checks[object.position];
    return format_expression(snapshot.get_catalog(), check.condition, check.text, *object.table,
                             is_pretty);
  }
  const CheckConstraint& check = object.type->checks[object.position];
  const auto get_value_text = [](std::uint32_t) { return std::string("VALUE"); };
  return format_expression(snapshot.get_catalog(), check.condition, check.text, get_value_text,
                           get_value_text, is_pretty);
}

std::string format_constraint(const CatalogSnapshot& snapshot, const CatalogObject& object,
                              bool is_pretty) {
  const Table* table = object.table;
  if (object.kind == ObjectClass::foreign_key)
    return format_foreign_key(snapshot.get_catalog(), *table, table->foreign_keys[object.position]);
  if (object.kind == ObjectClass::key_constraint) {
    const Index& index = table->indexes[object.position];
    if (index.is_exclusion) return format_exclusion(snapshot, *table, index, is_pretty);
    return fmt::format("{} ({}){}", index.is_primary ? "PRIMARY KEY" : "UNIQUE",
                       format_columns(*table, index.columns),
                       format_included_columns(*table, index));
  }
  return fmt::format(
      "CHECK ({}){}", format_check_condition(snapshot, object, is_pretty),
      table != nullptr && table->checks[object.position].is_not_valid ? " NOT VALID" : "");
}

std::string format_trigger(const CatalogSnapshot& snapshot, const Table& table,
                           const Trigger& trigger, bool is_pretty) {
  std::vector<std::string> events;
  if ((trigger.type & Trigger::on_insert) != 0) events.emplace_back("INSERT");
  if ((trigger.type & Trigger::on_delete) != 0) events.emplace_back("DELETE");
  if ((trigger.type & Trigger::on_update) != 0) events.emplace_back("UPDATE");
  if (!trigger.columns.empty()) events.back() += " OF " + format_columns(table, trigger.columns);
  std::string condition;
  if (trigger.condition) {
    const auto get_range_text = [](std::uint32_t column) {
      return std::string(column < first_expression_column ? "old" : "new");
    };
    const auto get_column_text = [&](std::uint32_t column) {
      return get_range_text(column) + '.' +
             quote_identifier(table.columns[column % first_expression_column].name);
    };
    condition = fmt::format(
        "WHEN ({}) ",
        format_expression(snapshot.get_catalog(), trigger.condition->value, trigger.condition->text,
                          get_column_text, get_range_text, is_pretty));
  }
  std::vector<std::string> arguments(trigger.arguments.size());
  std::ranges::transform(trigger.arguments, arguments.begin(), quote_literal);
  return fmt::format("CREATE TRIGGER {} {} {} ON {} FOR EACH {} {}EXECUTE FUNCTION {}({})",
                     quote_identifier(trigger.name),
                     (trigger.type & Trigger::before) != 0 ? "BEFORE" : "AFTER",
                     fmt::join(events, " OR "), format_table_name(snapshot, table, is_pretty),
                     (trigger.type & Trigger::for_each_row) != 0 ? "ROW" : "STATEMENT", condition,
                     snapshot.get_catalog().format_name(NameKind::routine, trigger.function_name),
                     fmt::join(arguments, ", "));
}

}  // namespace interlock::sql

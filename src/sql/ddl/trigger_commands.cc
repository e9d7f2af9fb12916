#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "sql/bind/routine_lookup.h"
#include "sql/bind/write_binder.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/dependencies.h"
#include "sql/ddl/trigger_condition.h"
#include "sql/expression/expression_builder.h"
#include "sql/parse/deparser.h"

namespace interlock::sql {
namespace {

StoredExpression bind_trigger_condition(SchemaContext& context, const Table& table,
                                        std::uint32_t type, const Node& node) {
  Expression condition = make_condition(bind_trigger_expression(context, table, node), "WHEN");
  for (const std::uint32_t column : get_used_columns(condition)) {
    if ((type & Trigger::for_each_row) == 0) {
      throw Error(error_code::invalid_object_definition,
                  "statement trigger's WHEN condition cannot reference column values");
    }
    const bool is_old = column < first_expression_column;
    if ((type & (is_old ? Trigger::on_insert : Trigger::on_delete)) == 0) continue;
    throw_error(error_code::invalid_object_definition,
                "{} trigger's WHEN condition cannot reference {} values",
                is_old ? "INSERT" : "DELETE", is_old ? "OLD" : "NEW");
  }
  return {std::move(condition), deparse_expression(node)};
}

std::string resolve_trigger_function(SchemaContext& context, NodeList names) {
  const std::string name = context.resolve_name(NameKind::routine, names);
  const std::shared_ptr<const Routine> routine =
      find_trigger_function(context.get_catalog(), names);
  if (routine == nullptr)
    throw_error(error_code::undefined_function, "function {}() does not exist", name);
  const ParsedStatement parsed = parse_query(routine->definition).front();
  const PgQuery__TypeName* result = parsed.node->create_function_stmt->return_type;
  if (result == nullptr || get_string(*result->names[result->n_names - 1]) != "trigger") {
    throw_error(error_code::invalid_object_definition, "function {} must return type trigger",
                name);
  }
  return routine->name;
}

Task<> store_triggers(SchemaContext& context, Table table) {
  std::ranges::sort(table.triggers, {}, &Trigger::name);
  table.version = context.draw_id();
  CatalogChange change;
  change.put_table(table);
  return context.apply_change(context.get_session(), std::move(change));
}

}  // namespace

Task<> create_trigger(SchemaContext& context) {
  const PgQuery__CreateTrigStmt& node = *context.get_node().create_trig_stmt;
  refuse_if(node.row == 0 && context.get_session().get_cluster_version() < ClusterVersion::v5,
            "a trigger FOR EACH STATEMENT before every node is upgraded");
  refuse_if(node.isconstraint != 0, "CREATE CONSTRAINT TRIGGER");
  refuse_if(node.n_transition_rels != 0, "REFERENCING in a trigger");
  const auto type = static_cast<std::uint32_t>(node.timing | node.events) |
                    (node.row != 0 ? Trigger::for_each_row : 0);
  refuse_if(type >= 2 * Trigger::on_update, "an INSTEAD OF or TRUNCATE trigger");
  Table table = *context.get_bind_context().get_table(*node.relation);
  Trigger trigger{node.trigname,
                  resolve_trigger_function(context, {node.funcname, node.n_funcname}), type};
  if (node.n_columns != 0)
    trigger.columns = resolve_columns(table, get_strings({node.columns, node.n_columns}));
  if (node.when_clause != nullptr)
    trigger.condition = bind_trigger_condition(context, table, type, *node.when_clause);
  for (const Node* argument : NodeList(node.args, node.n_args))
    trigger.arguments.emplace_back(get_string(*argument));
  if (std::erase_if(table.triggers,
                    [&](const Trigger& other) { return other.name == trigger.name; }) != 0 &&
      node.replace == 0) {
    throw_error(error_code::duplicate_object, R"(trigger "{}" for relation "{}" already exists)",
                trigger.name, table.name);
  }
  table.triggers.push_back(std::move(trigger));
  return store_triggers(context, std::move(table));
}

Task<> drop_trigger(SchemaContext& context) {
  const NodeList names = get_items(*get_dropped_objects(context).front());
  const std::string table_name =
      context.resolve_name(NameKind::relation, names.first(names.size() - 1));
  const std::shared_ptr<const Table> original = context.get_catalog().find_table(table_name);
  if (original == nullptr)
    co_return report_missing(context, error_code::undefined_table, "relation", table_name);
  Table table = *original;
  const std::string_view name = get_string(*names.back());
  if (std::erase_if(table.triggers, [&](const Trigger& trigger) { return trigger.name == name; }) ==
      0) {
    co_return report_missing(context, error_code::undefined_object, "trigger", name);
  }
  Task<> storing = store_triggers(context, std::move(table));
  co_await storing;
}

void set_triggers_disabled(SchemaContext& context, Table& table, const char* name,
                           bool is_disabled) {
  refuse_if(is_disabled && context.get_session().get_cluster_version() < ClusterVersion::v5,
            "DISABLE TRIGGER before every node is upgraded");
  if (is_set(name) && std::ranges::count(table.triggers, name, &Trigger::name) == 0) {
    throw_error(error_code::undefined_object, R"(trigger "{}" for table "{}" does not exist)", name,
                table.name);
  }
  for (Trigger& trigger : table.triggers) {
    if (!is_set(name) || trigger.name == name) trigger.is_disabled = is_disabled;
  }
}

void update_triggers(SchemaContext& context, CatalogChange& change) {
  const Catalog after = context.get_catalog().apply_change(change);
  const auto lacks_function = [&](const Trigger& trigger) {
    return after.find_routine(trigger.function_name) == nullptr;
  };
  for (const auto& [name, stored] : after.get_tables()) {
    if (std::ranges::none_of(stored->triggers, lacks_function)) continue;
    Table table = *stored;
    for (const Trigger& trigger : table.triggers) {
      if (lacks_function(trigger))
        report_cascade(context, fmt::format("trigger {} on table {}", trigger.name, name),
                       "function " + trigger.function_name);
    }
    std::erase_if(table.triggers, lacks_function);
    table.version = context.draw_id();
    change.put_table(table);
  }
}

}  // namespace interlock::sql

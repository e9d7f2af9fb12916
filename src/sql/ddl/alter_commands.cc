#include <algorithm>

#include "sql/bind/write_binder.h"
#include "sql/ddl/commands.h"
#include "sql/ddl/mirrored_option.h"
#include "sql/ddl/online_change.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/table_editor.h"
#include "sql/expression/evaluator.h"
#include "sql/plan/work_limit.h"
#include "sql/rewrite/simplification.h"

namespace interlock::sql {
namespace {

// If all existing rows get one value, they are not rewritten, but read as having it.
void add_column(SchemaContext& context, TableEditor& editor, const PgQuery__ColumnDef& definition) {
  const std::uint32_t position = editor.add_column(definition);
  Column& column = editor.get_table().columns[position];
  // A generated column has its domain's default until its constraint is added.
  const bool is_generated = std::ranges::any_of(
      NodeList(definition.constraints, definition.n_constraints), [](const Node* node) {
        return node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_GENERATED;
      });
  if (is_generated ||
      (column.default_value ? differs_for_each_row(*column.default_value)
                            : column.identity != Identity::none || !column.default_text.empty())) {
    editor.request_rewrite();
  } else if (column.default_value) {
    Environment& environment = context.get_session().get_environment();
    const ScopedWorkLimit limit(500ms, environment, context.get_session().get_query_resources());
    column.missing_value = evaluate_expression(simplify_expression(*column.default_value),
                                               {.environment = environment});
  }
  if (!column.missing_value.is_null()) editor.skip_not_null_validation(position);
  for (const PgQuery__Constraint& constraint : list_table_constraints(definition)) {
    editor.add_constraint(constraint, position);
  }
  editor.record_initial_default(position);
}

void apply_command(SchemaContext& context, TableEditor& editor,
                   const PgQuery__AlterTableCmd& command) {
  const Table& table = editor.get_table();
  const auto add_skip_notice = [&](std::string_view kind, const char* name,
                                   std::string_view state) {
    context.get_session().add_notice(
        fmt::format("{} \"{}\" of relation \"{}\" {}, skipping", kind, name, table.name, state));
  };
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      if (command.missing_ok != 0 && table.find_column(command.def->column_def->colname)) {
        return add_skip_notice("column", command.def->column_def->colname, "already exists");
      }
      return add_column(context, editor, *command.def->column_def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
      if (command.missing_ok != 0 && !table.find_column(command.name)) {
        return add_skip_notice("column", command.name, "does not exist");
      }
      return editor.drop_column(resolve_column(table, command.name));
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return editor.set_default(resolve_column(table, command.name), command.def);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
      return editor.add_identity(resolve_column(table, command.name), *command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return editor.set_not_null(resolve_column(table, command.name), true);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return editor.set_not_null(resolve_column(table, command.name), false);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return editor.add_constraint(*command.def->constraint, std::nullopt);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
      if (editor.drop_constraint(command.name)) return;
      if (command.missing_ok != 0)
        return add_skip_notice("constraint", command.name, "does not exist");
      throw_error(error_code::undefined_object,
                  "constraint \"{}\" of relation \"{}\" does not exist", command.name, table.name);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ValidateConstraint:
      return editor.validate_constraint(command.name);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterConstraint:
      return editor.alter_constraint(*command.def->constraint);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigAll:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableTrigUser:
      return set_triggers_disabled(context, editor.get_table(), command.name, false);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigAll:
      // In PostgreSQL that suspends those keys too.
      refuse_if(!table.foreign_keys.empty() || !table.referenced_columns.empty(),
                "DISABLE TRIGGER ALL, unlike USER, on a table with a foreign key");
      [[fallthrough]];
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrig:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableTrigUser:
      return set_triggers_disabled(context, editor.get_table(), command.name, true);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions:
      return alter_table_options(editor, command);
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return editor.change_type(resolve_column(table, command.name), *command.def->column_def);
    default:
      // The names have the form AT_SetTableSpace.
      const std::string_view name = protobuf_c_enum_descriptor_get_value(
                                        &pg_query__alter_table_type__descriptor, command.subtype)
                                        ->name;
      throw_unsupported(fmt::format("the ALTER TABLE action {}", name.substr(3)));
  }
}

// As in PostgreSQL, the actions of one statement run by kind, in this order. So an action may use a
// column that a later one adds, and no action drops what the same statement adds.
enum class AlterPhase { drop, change_type, add_column, set_not_null, add_key, add_rule, other };

AlterPhase get_alter_phase(const Node* node) {
  const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
  switch (command.subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropConstraint:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DropNotNull:
      return AlterPhase::drop;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType:
      return AlterPhase::change_type;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn:
      return AlterPhase::add_column;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull:
      return AlterPhase::set_not_null;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint:
      return command.def->constraint->n_keys + command.def->constraint->n_exclusions != 0 ||
                     is_set(command.def->constraint->indexname)
                 ? AlterPhase::add_key
                 : AlterPhase::add_rule;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_AddIdentity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ColumnDefault:
      return command.def != nullptr ? AlterPhase::add_rule : AlterPhase::drop;
    default:
      return AlterPhase::other;
  }
}

bool adds_constraint(const Node* command) {
  const PgQuery__AlterTableType type = command->alter_table_cmd->subtype;
  return type == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint ||
         type == PG_QUERY__ALTER_TABLE_TYPE__AT_SetNotNull;
}

}  // namespace

Task<> alter_table(SchemaContext& context) {
  const PgQuery__AlterTableStmt& node = *context.get_node().alter_table_stmt;
  refuse_if(node.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE, "ALTER of this kind of object");
  const auto table = find_altered_table(context, *node.relation, node.missing_ok != 0);
  if (table == nullptr) co_return;
  if (table->pending) co_await wait_for_pending_change(context, table);
  // An unfinished key must not count as existing, nor its columns as NOT NULL.
  const auto is_awaited = [&](const Table& owner, const Index& index) {
    return owner.id == table->id && index.is_constraint;
  };
  if (std::ranges::any_of(NodeList(node.cmds, node.n_cmds), adds_constraint)) {
    co_await wait_for_index_builds(context, is_awaited);
  }
  TableEditor editor(context, context.get_current_table(table->name));
  std::vector<const Node*> commands(node.cmds, node.cmds + node.n_cmds);
  std::ranges::stable_sort(commands, {}, get_alter_phase);
  auto type_change_count = std::ranges::count(commands, AlterPhase::change_type, get_alter_phase);
  for (const Node* command : commands) {
    const PgQuery__AlterTableType type = command->alter_table_cmd->subtype;
    if (type == PG_QUERY__ALTER_TABLE_TYPE__AT_SetIdentity ||
        type == PG_QUERY__ALTER_TABLE_TYPE__AT_DropIdentity) {
      co_await alter_identity(context, editor.get_table(), *command->alter_table_cmd);
    } else {
      apply_command(context, editor, *command->alter_table_cmd);
    }
    if (type == PG_QUERY__ALTER_TABLE_TYPE__AT_AlterColumnType) {
      co_await change_identity_type(context, editor.get_table(), *command->alter_table_cmd);
      if (--type_change_count == 0) editor.finish_type_changes();
    }
  }
  store_implicit_sequences(context, editor.get_table());
  TableEdit edit = editor.take_edit();
  const bool adds_only_index =
      node.n_cmds == 1 && edit.added_indexes.size() == 1 && !edit.needs_rewrite &&
      node.cmds[0]->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddConstraint;
  Task<> change = adds_only_index ? apply_index_addition(context, std::move(edit))
                                  : apply_table_edit(context, std::move(edit));
  co_await change;
}

std::shared_ptr<const Table> find_altered_table(SchemaContext& context,
                                                const PgQuery__RangeVar& relation,
                                                bool allows_missing) {
  if (!allows_missing || context.has_relation(context.resolve_relation(relation))) {
    return context.get_bind_context().get_table(relation);
  }
  context.get_session().add_notice(
      fmt::format("relation \"{}\" does not exist, skipping", relation.relname));
  return nullptr;
}

}  // namespace interlock::sql

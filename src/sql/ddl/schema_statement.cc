#include "sql/ddl/schema_statement.h"

#include <optional>

#include "sql/ddl/commands.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/ddl/type_commands.h"

namespace interlock::sql {
namespace {

struct Command {
  std::string_view tag;
  Task<> (*execute)(SchemaContext&);
};

Command get_drop_command(const PgQuery__DropStmt& node) {
  switch (node.remove_type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return {"DROP SEQUENCE", drop_sequences};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TRIGGER:
      return {"DROP TRIGGER", drop_trigger};
    case PG_QUERY__OBJECT_TYPE__OBJECT_POLICY:
      return {"DROP POLICY", drop_expiry_policy};
    case PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA:
      return {"DROP SCHEMA", drop_schemas};
    case PG_QUERY__OBJECT_TYPE__OBJECT_EXTENSION:
      return {"DROP EXTENSION", drop_extensions};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
      return {"DROP TYPE", drop_types};
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN:
      return {"DROP DOMAIN", drop_types};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return {"DROP TABLE", drop_tables};
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return {"DROP INDEX", drop_indexes};
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
      return {"DROP VIEW", drop_views};
    case PG_QUERY__OBJECT_TYPE__OBJECT_FUNCTION:
      return {"DROP FUNCTION", drop_routines};
    case PG_QUERY__OBJECT_TYPE__OBJECT_PROCEDURE:
      return {"DROP PROCEDURE", drop_routines};
    case PG_QUERY__OBJECT_TYPE__OBJECT_ROUTINE:
      return {"DROP ROUTINE", drop_routines};
    default:
      // The names have the form OBJECT_TRIGGER.
      const std::string_view name =
          protobuf_c_enum_descriptor_get_value(&pg_query__object_type__descriptor, node.remove_type)
              ->name;
      throw_unsupported(fmt::format("DROP {}", name.substr(name.find('_') + 1)));
  }
}

Command get_rename_command(const PgQuery__RenameStmt& node) {
  switch (node.rename_type) {
    case PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE:
      return {"ALTER SEQUENCE", rename_sequence};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABLE:
      return {"ALTER TABLE", rename_relation};
    case PG_QUERY__OBJECT_TYPE__OBJECT_INDEX:
      return {"ALTER INDEX", rename_relation};
    case PG_QUERY__OBJECT_TYPE__OBJECT_VIEW:
      return {"ALTER VIEW", rename_relation};
    case PG_QUERY__OBJECT_TYPE__OBJECT_COLUMN:
      return {"ALTER TABLE", rename_column};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TABCONSTRAINT:
      return {"ALTER TABLE", rename_constraint};
    case PG_QUERY__OBJECT_TYPE__OBJECT_TYPE:
      return {"ALTER TYPE", rename_type};
    case PG_QUERY__OBJECT_TYPE__OBJECT_DOMAIN:
      return {"ALTER DOMAIN", rename_type};
    default:
      throw_unsupported("renaming this kind of object");
  }
}

std::optional<Command> find_command(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return Command{"CREATE TABLE", create_table};
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return Command{"CREATE INDEX", create_index};
    case PG_QUERY__NODE__NODE_REINDEX_STMT:
      return Command{"REINDEX", reindex_global_key};
    case PG_QUERY__NODE__NODE_VIEW_STMT:
      return Command{"CREATE VIEW", create_view};
    case PG_QUERY__NODE__NODE_CREATE_FUNCTION_STMT:
      return Command{
          node.create_function_stmt->is_procedure != 0 ? "CREATE PROCEDURE" : "CREATE FUNCTION",
          create_routine};
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return Command{"ALTER TABLE", alter_table};
    case PG_QUERY__NODE__NODE_CREATE_SEQ_STMT:
      return Command{"CREATE SEQUENCE", create_sequence};
    case PG_QUERY__NODE__NODE_ALTER_SEQ_STMT:
      return Command{"ALTER SEQUENCE", alter_sequence};
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      return get_rename_command(*node.rename_stmt);
    case PG_QUERY__NODE__NODE_ALTER_OBJECT_SCHEMA_STMT:
      refuse_if(node.alter_object_schema_stmt->object_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE,
                "SET SCHEMA for this kind of object");
      return Command{"ALTER TABLE", set_table_schema};
    case PG_QUERY__NODE__NODE_CREATE_SCHEMA_STMT:
      return Command{"CREATE SCHEMA", create_schema};
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      // Creating pg_stat_statements is a session command without an effect.
      if (std::string_view(node.create_extension_stmt->extname) == "pg_stat_statements")
        return std::nullopt;
      return Command{"CREATE EXTENSION", create_extension};
    case PG_QUERY__NODE__NODE_CREATE_ENUM_STMT:
      return Command{"CREATE TYPE", create_enum};
    case PG_QUERY__NODE__NODE_ALTER_ENUM_STMT:
      return Command{"ALTER TYPE", alter_enum};
    case PG_QUERY__NODE__NODE_CREATE_DOMAIN_STMT:
      return Command{"CREATE DOMAIN", create_domain};
    case PG_QUERY__NODE__NODE_CREATE_TRIG_STMT:
      return Command{"CREATE TRIGGER", create_trigger};
    case PG_QUERY__NODE__NODE_CREATE_POLICY_STMT:
      return Command{"CREATE POLICY", create_expiry_policy};
    case PG_QUERY__NODE__NODE_COMMENT_STMT:
      return Command{"COMMENT", set_comment};
    case PG_QUERY__NODE__NODE_CREATE_TABLE_AS_STMT:
      return Command{node.create_table_as_stmt->into->skip_data != 0 ? "CREATE TABLE AS" : "SELECT",
                     create_table_as};
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return Command{"TRUNCATE TABLE", truncate_tables};
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return get_drop_command(*node.drop_stmt);
    default:
      return std::nullopt;
  }
}

class SchemaStatement final : public Statement {
 public:
  SchemaStatement(Command command, ParsedStatement parsed, PrepareEnvironment environment)
      : command_(command), parsed_(std::move(parsed)), environment_(std::move(environment)) {
    description_ = {.command = std::string(command.tag),
                    .has_row_count = command.tag == "SELECT",
                    .effect = StatementEffect::schema_change};
  }

  Task<StatementResult> execute(StatementContext& session, Row parameters) const override {
    SchemaContext context(session, parsed_, environment_);
    context.parameter_values = std::move(parameters);
    check_statement_permitted(context);
    co_await command_.execute(context);
    co_return StatementResult{.row_count = context.row_count, .tag = context.tag};
  }

 private:
  Command command_;
  ParsedStatement parsed_;
  PrepareEnvironment environment_;
};

}  // namespace

std::shared_ptr<const Statement> prepare_schema_statement(const ParsedStatement& parsed,
                                                          const PrepareEnvironment& environment) {
  const std::optional<Command> command = find_command(*parsed.node);
  if (!command) return nullptr;
  return std::make_shared<SchemaStatement>(*command, parsed, environment);
}

Task<> execute_schema_statement(SchemaContext& context) {
  check_statement_permitted(context);
  return find_command(context.get_node()).value().execute(context);
}

}  // namespace interlock::sql

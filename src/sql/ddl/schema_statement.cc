#include "sql/ddl/schema_statement.h"

#include <optional>

#include "sql/ddl/commands.h"
#include "sql/ddl/sequence_commands.h"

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

std::optional<Command> find_command(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return Command{"CREATE TABLE", create_table};
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return Command{"CREATE INDEX", create_index};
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
      if (node.rename_stmt->rename_type == PG_QUERY__OBJECT_TYPE__OBJECT_SEQUENCE) {
        return Command{"ALTER SEQUENCE", rename_sequence};
      }
      return Command{"ALTER TABLE", rename_table};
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
    description_ = {.command = std::string(command.tag), .effect = StatementEffect::schema_change};
  }

  Task<StatementResult> execute(StatementContext& session, Row) const override {
    SchemaContext context(session, parsed_, environment_);
    co_await command_.execute(context);
    co_return StatementResult{};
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
  return command ? std::make_shared<SchemaStatement>(*command, parsed, environment) : nullptr;
}

}  // namespace interlock::sql

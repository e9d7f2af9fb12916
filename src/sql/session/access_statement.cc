#include "sql/session/access_statement.h"

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>

#include "sql/catalog/keys.h"
#include "sql/ddl/schema_context.h"
#include "sql/ddl/schema_statement.h"
#include "sql/session/access_editor.h"
#include "sql/session/session.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {
namespace {

struct Command {
  std::string tag;
  void (*plan)(AccessEditor&, const Node&);
};

std::string make_alter_tag(PgQuery__ObjectType type) {
  // The names have the form OBJECT_TABLE.
  const std::string_view name =
      protobuf_c_enum_descriptor_get_value(&pg_query__object_type__descriptor, type)->name;
  return fmt::format("ALTER {}", name.substr(name.find('_') + 1));
}

std::optional<Command> find_command(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return Command{"CREATE ROLE", plan_create_role};
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return Command{"ALTER ROLE", plan_alter_role};
    case PG_QUERY__NODE__NODE_ALTER_ROLE_SET_STMT:
      return Command{"ALTER ROLE", plan_role_setting};
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return Command{"DROP ROLE", plan_drop_role};
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return Command{node.grant_role_stmt->is_grant != 0 ? "GRANT ROLE" : "REVOKE ROLE",
                     plan_grant_role};
    case PG_QUERY__NODE__NODE_GRANT_STMT:
      return Command{node.grant_stmt->is_grant != 0 ? "GRANT" : "REVOKE", plan_grant};
    case PG_QUERY__NODE__NODE_ALTER_DEFAULT_PRIVILEGES_STMT:
      return Command{"ALTER DEFAULT PRIVILEGES", plan_default_privileges};
    case PG_QUERY__NODE__NODE_REASSIGN_OWNED_STMT:
      return Command{"REASSIGN OWNED", plan_reassign_owned};
    case PG_QUERY__NODE__NODE_DROP_OWNED_STMT:
      return Command{"DROP OWNED", plan_drop_owned};
    case PG_QUERY__NODE__NODE_ALTER_OWNER_STMT:
      return Command{make_alter_tag(node.alter_owner_stmt->object_type), plan_object_owner};
    case PG_QUERY__NODE__NODE_RENAME_STMT:
      if (node.rename_stmt->rename_type != PG_QUERY__OBJECT_TYPE__OBJECT_ROLE) return std::nullopt;
      return Command{"ALTER ROLE", plan_rename_role};
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT: {
      const PgQuery__AlterTableStmt& statement = *node.alter_table_stmt;
      if (statement.n_cmds != 1 || statement.cmds[0]->alter_table_cmd->subtype !=
                                       PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner) {
        return std::nullopt;
      }
      return Command{make_alter_tag(statement.objtype), plan_relation_owner};
    }
    default:
      return std::nullopt;
  }
}

class AccessChange final : public Statement {
 public:
  AccessChange(std::string tag, ParsedStatement parsed, PrepareEnvironment environment,
               AccessEditor& editor)
      : parsed_(std::move(parsed)),
        environment_(std::move(environment)),
        change_(std::move(editor.get_change())),
        later_statements_(std::move(editor.get_later_statements())) {
    description_ = {.command = std::move(tag), .effect = StatementEffect::schema_change};
  }

  Task<StatementResult> execute(StatementContext& session, Row) const override {
    SchemaContext context(session, parsed_, environment_);
    if (CatalogChange change = change_; !change.writes.empty()) {
      SiteOperations operations = co_await context.build_change_operations(change);
      co_await session.run_operations(std::move(operations), Continuation::more_rounds);
      context.set_catalog(context.get_catalog().apply_change(change));
    }
    for (const std::string& text : later_statements_) {
      const ParsedStatement parsed = parse_query(text).front();
      const PrepareEnvironment environment = context.make_environment();
      SchemaContext nested(session, parsed, environment);
      co_await execute_schema_statement(nested);
      context.set_catalog(nested.get_catalog());
    }
    co_return StatementResult();
  }

 private:
  ParsedStatement parsed_;
  PrepareEnvironment environment_;
  CatalogChange change_;
  std::vector<std::string> later_statements_;
};

Task<Catalog> run_nested_statement(Session& session, StatementContext& context,
                                   ParsedStatement parsed) {
  const std::shared_ptr<const Statement> statement = prepare_access_statement(parsed, session);
  Task<StatementResult> execution = statement->execute(context, {});
  co_await execution;
  co_return *session.get_unrecorded_catalog();
}

}  // namespace

std::shared_ptr<const Statement> prepare_access_statement(const ParsedStatement& parsed,
                                                          Session& session) {
  std::optional<Command> command = find_command(*parsed.node);
  if (!command) return nullptr;
  AccessEditor editor(session);
  command->plan(editor, *parsed.node);
  session.record_access_change();
  return std::make_shared<AccessChange>(std::move(command->tag), parsed,
                                        make_schema_environment(session), editor);
}

PrepareEnvironment make_schema_environment(Session& session) {
  PrepareEnvironment environment = make_prepare_environment(session.get_unrecorded_catalog());
  environment.role = session.get_authorization().get_current_role();
  environment.checks_function_bodies =
      session.get_settings().get_value("check_function_bodies") == "on";
  environment.run_access_statement = std::bind_front(run_nested_statement, std::ref(session));
  return environment;
}

}  // namespace interlock::sql

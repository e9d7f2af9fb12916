#include "sql/session/user_statements.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/execute/raw_operations.h"
#include "sql/parse/nodes.h"
#include "sql/session/session.h"
#include "sql/session/session_commands.h"

namespace interlock::sql {
namespace {

// Normalizing a password takes time quadratic in its length.
constexpr std::size_t max_password_bytes = 1024;

using Options = std::span<PgQuery__Node* const>;

class UserChange final : public Statement {
 public:
  UserChange(std::string command, std::shared_ptr<const Catalog> catalog, CatalogChange change)
      : catalog_(std::move(catalog)), change_(std::move(change)) {
    description_.command = std::move(command);
    description_.effect = StatementEffect::schema_change;
  }

  Task<StatementResult> execute(StatementContext& context, Row) const override {
    if (change_.writes.empty()) co_return StatementResult();
    SiteOperations operations;
    for (SiteId site = 1; site <= context.get_site_count(); ++site) {
      operations.push_back({site, make_catalog_change_operation(catalog_->get_version(), change_)});
    }
    co_await context.run_operations(std::move(operations), Continuation::cannot_fail);
    context.set_transaction_catalog(std::make_shared<Catalog>(catalog_->apply_change(change_)));
    co_return StatementResult();
  }

 private:
  std::shared_ptr<const Catalog> catalog_;
  CatalogChange change_;
};

std::string get_role_name(const PgQuery__RoleSpec& role, const Session& session) {
  if (role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC) return "public";
  return role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING ? role.rolename
                                                                     : session.get_user_name();
}

// Returns null if the user does not exist.
std::shared_ptr<const User> find_mutable_user(Session& session, const std::string& name) {
  if (name == session.get_engine().administrator_name) {
    throw_error(error_code::feature_not_supported,
                "role \"{}\" is defined by the nodes' configuration files", name);
  }
  return session.get_catalog()->find_user(name);
}

Error make_undefined_role_error(std::string_view name) {
  return {error_code::undefined_object, fmt::format("role \"{}\" does not exist", name)};
}

void apply_options(Options options, User& user, Session& session) {
  std::vector<std::string_view> names;
  for (const PgQuery__Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    const std::string_view name = option.defname;
    if (std::ranges::count(names, name) != 0)
      throw Error(error_code::syntax_error, "conflicting or redundant options");
    names.push_back(name);
    if (name == "password") {
      const std::string password = option.arg != nullptr ? get_option_text(*option.arg) : "";
      if (password.size() > max_password_bytes) {
        throw_error(error_code::program_limit_exceeded, "a password can have at most {} bytes",
                    max_password_bytes);
      }
      user.password_verifier =
          password.empty() ? ""
                           : session.get_engine().environment.create_password_verifier(password);
    } else if (name == "superuser") {
      user.is_administrator = get_option_text(*option.arg) == "on";
    } else if (name == "canlogin") {
      user.can_login = get_option_text(*option.arg) == "on";
    } else {
      Error error(error_code::feature_not_supported,
                  fmt::format("role option \"{}\" is not supported", name));
      error.hint = "The options are PASSWORD, [NO]SUPERUSER and [NO]LOGIN.";
      throw error;
    }
  }
}

void plan_create(const PgQuery__CreateRoleStmt& statement, Session& session,
                 CatalogChange& change) {
  session.check_administrator("CREATE ROLE");
  User user;
  user.name = statement.role;
  user.id = session.get_environment().draw_random_bits();
  user.can_login = statement.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER;
  if (user.name == session.get_engine().administrator_name ||
      session.get_catalog()->find_user(user.name)) {
    throw_error(error_code::duplicate_object, "role \"{}\" already exists", user.name);
  }
  apply_options({statement.options, statement.n_options}, user, session);
  change.put_user(user);
}

void plan_alter(const PgQuery__AlterRoleStmt& statement, Session& session, CatalogChange& change) {
  const std::string name = get_role_name(*statement.role, session);
  const Options options(statement.options, statement.n_options);
  const bool sets_only_password = std::ranges::all_of(options, [](const PgQuery__Node* node) {
    return std::string_view(node->def_elem->defname) == "password";
  });
  if (name != session.get_user_name() || !session.find_own_user() || !sets_only_password) {
    session.check_administrator("ALTER ROLE");
  }
  const std::shared_ptr<const User> existing = find_mutable_user(session, name);
  if (!existing) throw make_undefined_role_error(name);
  User user = *existing;
  apply_options(options, user, session);
  change.put_user(user);
}

void plan_drop(const PgQuery__DropRoleStmt& statement, Session& session, CatalogChange& change) {
  session.check_administrator("DROP ROLE");
  for (const PgQuery__Node* node : std::span(statement.roles, statement.n_roles)) {
    const std::string name = get_role_name(*node->role_spec, session);
    if (name == session.get_user_name()) {
      throw Error(error_code::object_in_use, "current user cannot be dropped");
    }
    if (find_mutable_user(session, name)) {
      change.drop_user(name);
    } else if (statement.missing_ok) {
      session.send_notice(NoticeLevel::notice,
                          Error(error_code::successful_completion,
                                make_undefined_role_error(name).message + ", skipping"));
    } else {
      throw make_undefined_role_error(name);
    }
  }
}

}  // namespace

bool is_user_statement(const PgQuery__Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_CREATE_ROLE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_ALTER_ROLE_STMT ||
         node.node_case == PG_QUERY__NODE__NODE_DROP_ROLE_STMT;
}

std::shared_ptr<const Statement> prepare_user_statement(const PgQuery__Node& node,
                                                        Session& session) {
  CatalogChange change;
  change.version =
      session.get_catalog()->make_next_version(session.get_environment().draw_random_bits());
  std::string command;
  if (node.node_case == PG_QUERY__NODE__NODE_CREATE_ROLE_STMT) {
    command = "CREATE ROLE";
    plan_create(*node.create_role_stmt, session, change);
  } else if (node.node_case == PG_QUERY__NODE__NODE_ALTER_ROLE_STMT) {
    command = "ALTER ROLE";
    plan_alter(*node.alter_role_stmt, session, change);
  } else {
    command = "DROP ROLE";
    plan_drop(*node.drop_role_stmt, session, change);
  }
  return std::make_shared<UserChange>(std::move(command), session.get_catalog(), std::move(change));
}

}  // namespace interlock::sql

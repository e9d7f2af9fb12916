#include "sql/session/database_statements.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/ascii.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/objects.h"
#include "sql/catalog/pending_change.h"
#include "sql/ddl/schema_context.h"
#include "sql/ddl/staging_table.h"
#include "sql/parse/option_text.h"
#include "sql/session/access_editor.h"
#include "sql/session/access_statement.h"
#include "sql/session/cluster_sessions.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_database_count = 1000;
constexpr Duration database_use_timeout = 5s;  // As in PostgreSQL.
constexpr Duration database_use_poll_interval = 50ms;

// Applies a change that is complete: it needs no check of dependencies or of their owners.
class DatabaseChange final : public Statement {
 public:
  DatabaseChange(std::string tag, ParsedStatement parsed, PrepareEnvironment environment,
                 CatalogChange change)
      : parsed_(std::move(parsed)),
        environment_(std::move(environment)),
        change_(std::move(change)) {
    description_ = {.command = std::move(tag), .effect = StatementEffect::schema_change};
  }

  Task<StatementResult> execute(StatementContext& session, Row) const override {
    SchemaContext context(session, parsed_, environment_);
    context.is_change_complete = true;
    if (CatalogChange change = change_; !change.writes.empty()) {
      SiteOperations operations = co_await context.build_change_operations(change);
      co_await session.run_operations(std::move(operations), Continuation::more_rounds);
      context.set_catalog(context.get_catalog().apply_change(change));
    }
    co_return StatementResult();
  }

 private:
  ParsedStatement parsed_;
  PrepareEnvironment environment_;
  CatalogChange change_;
};

void check_whole_transaction(const Session& session, std::string_view command) {
  if (session.is_whole_transaction()) return;
  throw_error(error_code::active_sql_transaction, "{} cannot run inside a transaction block",
              command);
}

// Every database has the same properties, so an option can only confirm them.
void check_database_option(const std::string& name, const std::optional<std::string>& value) {
  static const std::map<std::string_view, std::vector<std::string_view>> accepted_values = {
      {"allow_connections", {"true", "on", "1"}},
      {"connection_limit", {"-1"}},
      {"encoding", {"utf8", "utf-8", "unicode", "6"}},
      {"is_template", {"false", "off", "0"}},
      {"lc_collate", {"c", "posix", "c.utf-8", "c.utf8"}},
      {"lc_ctype", {"c.utf-8", "c.utf8"}},
      {"locale", {"c.utf-8", "c.utf8"}},
      {"locale_provider", {"libc"}},
      {"strategy", {"wal_log", "file_copy"}},
      {"tablespace", {"pg_default"}},
      {"template", {"template0", "template1"}}};
  const auto option = accepted_values.find(name);
  if (option == accepted_values.end()) {
    refuse_if(
        name == "oid" || name == "icu_locale" || name == "collation_version" || name == "location",
        fmt::format("the option \"{}\" of a database", name));
    throw_error(error_code::syntax_error, "option \"{}\" not recognized", name);
  }
  if (value && std::ranges::count(option->second, to_lower_case(*value)) == 0)
    throw_unsupported(fmt::format("a database with {} = \"{}\"", name, *value));
}

void plan_create_database(AccessEditor& editor, const PgQuery__CreatedbStmt& statement) {
  Session& session = editor.get_session();
  check_whole_transaction(session, "CREATE DATABASE");
  refuse_if(session.get_engine().transactions.get_cluster_version() < ClusterVersion::v5,
            "CREATE DATABASE before cluster version 5");
  std::string owner = session.get_authorization().get_current_role();
  std::vector<std::string> option_names;
  for (const Node* node : NodeList(statement.options, statement.n_options)) {
    const PgQuery__DefElem& option = *node->def_elem;
    if (std::ranges::count(option_names, option.defname) != 0)
      throw Error(error_code::syntax_error, "conflicting or redundant options");
    const std::string& name = option_names.emplace_back(option.defname);
    const auto value =
        option.arg != nullptr ? std::optional(get_option_text(*option.arg)) : std::nullopt;
    if (name != "owner") {
      check_database_option(name, value);
    } else if (value) {
      owner = editor.get_role(session.get_authorization().to_role(*value)).name;
    }
  }
  check_can_create_databases(editor, "create database");
  editor.check_member(owner);
  const std::string_view name = statement.dbname;
  if (editor.find_database(name) || name == "template0" || name == "template1")
    throw_error(error_code::duplicate_database, "database \"{}\" already exists", name);
  if (editor.get_catalog().get_created_databases().size() >= max_database_count) {
    throw_error(error_code::program_limit_exceeded, "at most {} databases can be created",
                max_database_count);
  }

  const DatabaseId id{reserve_database_oid(editor.get_catalog(), editor.get_change())};
  editor.get_change().writes[make_database_key(id)] = std::string(schema_row).append(name);
  const auto set_owner = [&](AccessEditor& target, const OwnedObject& object) {
    target.edit_access(AccessEditor::locate_row(object),
                       [&](Access& access) { access = make_initial_access(object, owner); });
  };
  set_owner(editor, identify_database({id}));
  editor.edit_database(
      id, [&](AccessEditor& database) { set_owner(database, identify_schema(public_schema)); });
}

// Returns nullopt if IF EXISTS skips the database.
std::optional<Database> find_dropped_database(const AccessEditor& editor,
                                              const PgQuery__DropdbStmt& statement) {
  check_whole_transaction(editor.get_session(), "DROP DATABASE");
  if (statement.missing_ok != 0 && !editor.find_database(statement.dbname)) return std::nullopt;
  Database database = editor.get_database(statement.dbname);
  editor.get_privileges().check_owner(identify_database(database));
  if (database.id == editor.get_session().get_database().id)
    throw Error(error_code::object_in_use, "cannot drop the currently open database");
  refuse_if(database.id == initial_database || database.id == maintenance_database,
            fmt::format("dropping the database \"{}\", which every cluster has,", database.name));
  return database;
}

// Returns the catalog to which the editor's change is relative.
std::shared_ptr<const Catalog> plan_drop_database(AccessEditor& editor,
                                                  const PgQuery__DropdbStmt& statement) {
  const std::shared_ptr<const Catalog>& own = editor.get_session().get_unrecorded_catalog();
  const std::optional<Database> database = find_dropped_database(editor, statement);
  if (!database) {
    editor.send_notice(fmt::format("database \"{}\" does not exist, skipping", statement.dbname));
    return own;
  }
  std::shared_ptr<const Catalog> catalog = select_database(own, database->id);
  CatalogChange& change = editor.get_change();
  for (const auto& [name, table] : catalog->get_tables()) {
    change.drop_table(*table);
    if (is_staging_table(*table))
      change.dropped_ranges.push_back(get_chunk_marker_range(table->pending->job_id));
  }
  for (const auto& [id, sequence] : catalog->get_sequences().get_all())
    change.drop_sequence(*sequence);
  for (const std::string& key : catalog->list_scoped_keys()) change.writes[key] = std::nullopt;
  change.writes[make_database_key(database->id)] = std::nullopt;
  change.writes[make_database_access_key(database->id)] = std::nullopt;
  for (const auto& [name, stored] : catalog->get_users()) {
    User user = *stored;
    const auto is_dropped = [&](const RoleSetting& setting) {
      return setting.database_id == database->id;
    };
    if (std::erase_if(user.settings, is_dropped) != 0) change.put_user(user);
  }
  return catalog;
}

}  // namespace

void check_can_create_databases(const AccessEditor& editor, std::string_view action) {
  const User& role = editor.get_privileges().get_role();
  if (role.is_administrator || role.can_create_databases) return;
  throw_error(error_code::insufficient_privilege, "permission denied to {}", action);
}

std::shared_ptr<const Statement> prepare_database_statement(const ParsedStatement& parsed,
                                                            Session& session) {
  const bool is_creation = parsed.node->node_case == PG_QUERY__NODE__NODE_CREATEDB_STMT;
  if (!is_creation && parsed.node->node_case != PG_QUERY__NODE__NODE_DROPDB_STMT) return nullptr;
  AccessEditor editor(session);
  PrepareEnvironment environment = make_schema_environment(session);
  if (is_creation) {
    plan_create_database(editor, *parsed.node->createdb_stmt);
  } else {
    environment.catalog = plan_drop_database(editor, *parsed.node->dropdb_stmt);
  }
  session.record_access_change();
  return std::make_shared<DatabaseChange>(is_creation ? "CREATE DATABASE" : "DROP DATABASE", parsed,
                                          std::move(environment), std::move(editor.get_change()));
}

Task<> wait_until_database_unused(Session& session, const PgQuery__DropdbStmt& statement) {
  const std::optional<Database> database = find_dropped_database(AccessEditor(session), statement);
  if (!database || session.get_settings().is_read_only()) co_return;
  const bool is_forced = statement.n_options != 0;  // FORCE is the only option.
  const EngineEnvironment& environment = session.get_engine().environment;
  for (const TimePoint deadline = environment.get_time() + database_use_timeout;;) {
    const proto::SessionReport report = co_await survey_sessions(session, proto::SessionRequest());
    std::vector<const proto::SessionRow*> users;
    for (const proto::SessionRow& row : report.sessions()) {
      if (DatabaseId{row.database_id()} == database->id) users.push_back(&row);
    }
    if (users.empty()) co_return;
    const bool is_overdue = environment.get_time() >= deadline;
    if (is_overdue && !is_forced) {
      Error error(error_code::object_in_use,
                  fmt::format("database \"{}\" is being accessed by other users", database->name));
      error.detail =
          users.size() == 1
              ? "There is 1 other session using the database."
              : fmt::format("There are {} other sessions using the database.", users.size());
      throw std::move(error);
    }
    if (is_forced) {
      for (const proto::SessionRow* row : users)
        check_can_signal(session, *row, /*is_termination=*/true);
      for (const proto::SessionRow* row : users) {
        session.get_engine().environment.survey_sessions(
            make_signal_request(proto::SessionRequest::TERMINATE_SESSION, *row),
            [](const kv::SessionSurvey&) {});
      }
      // Clients may reconnect for ever, and a session may be waiting for a lost site.
      if (is_overdue) co_return;
    }
    co_await session.get_scheduler().sleep_for(database_use_poll_interval);
  }
}

}  // namespace interlock::sql

#include "sql/session/session_commands.h"

#include <fmt/format.h>

#include <string_view>
#include <utility>
#include <vector>

#include "sql/parse/nodes.h"
#include "sql/parse/option_text.h"
#include "sql/parse/quoting.h"
#include "sql/session/notifications.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

// Returns nullptr if `node` is not a session command.
const char* find_command_name(const PgQuery__Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return node.variable_set_stmt->kind >= PG_QUERY__VARIABLE_SET_KIND__VAR_RESET ? "RESET"
                                                                                    : "SET";
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return "SHOW";
    case PG_QUERY__NODE__NODE_DISCARD_STMT: {
      constexpr const char* names[] = {"DISCARD ALL", "DISCARD PLANS", "DISCARD SEQUENCES",
                                       "DISCARD TEMP"};
      return names[node.discard_stmt->target - PG_QUERY__DISCARD_MODE__DISCARD_ALL];
    }
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return *node.deallocate_stmt->name != '\0' ? "DEALLOCATE" : "DEALLOCATE ALL";
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return *node.close_portal_stmt->portalname != '\0' ? "CLOSE CURSOR" : "CLOSE CURSOR ALL";
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      return "SET CONSTRAINTS";
    case PG_QUERY__NODE__NODE_CREATE_EXTENSION_STMT:
      return std::string_view(node.create_extension_stmt->extname) == "pg_stat_statements"
                 ? "CREATE EXTENSION"
                 : nullptr;
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
      return "LISTEN";
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      return "UNLISTEN";
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return node.vacuum_stmt->is_vacuumcmd ? "VACUUM" : "ANALYZE";
    default:
      return nullptr;
  }
}

void warn_outside_block(Session& session, std::string_view command) {
  if (!session.is_whole_transaction()) return;
  session.send_notice(NoticeLevel::warning,
                      Error(error_code::no_active_sql_transaction,
                            fmt::format("{} can only be used in transaction blocks", command)));
}

void execute_set(Session& session, const PgQuery__VariableSetStmt& statement) {
  Settings& settings = session.get_settings();
  const std::string_view name = statement.name;
  const std::span<PgQuery__Node* const> arguments(statement.args, statement.n_args);
  if (statement.is_local) warn_outside_block(session, "SET LOCAL");
  switch (statement.kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE:
      settings.set_value(name, get_assigned_text(statement), statement.is_local);
      break;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT:
      settings.set_value(name, settings.get_value(name), statement.is_local);
      break;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI:
      if (name == "TRANSACTION SNAPSHOT") {
        throw Error(error_code::feature_not_supported, "SET TRANSACTION SNAPSHOT is not supported");
      }
      if (name == "TRANSACTION") warn_outside_block(session, "SET TRANSACTION");
      apply_transaction_options(settings, arguments, name != "TRANSACTION");
      break;
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL:
      settings.reset_values();
      break;
    default:
      settings.set_value(name, std::nullopt, statement.is_local);
  }
}

std::vector<Row> execute_show(const Settings& settings, std::string_view name) {
  if (name != "all") return {{Value(settings.get_value(name))}};
  std::vector<Row> rows;
  settings.visit_values([&](std::string_view setting_name, std::string_view value) {
    rows.push_back({Value(std::string(setting_name)), Value(std::string(value))});
  });
  return rows;
}

// There are no dead rows to remove and no statistics to gather, so only the names are checked.
Task<> execute_vacuum(Session& session, const PgQuery__VacuumStmt& statement) {
  if (statement.is_vacuumcmd) session.check_outside_block("VACUUM");
  for (const PgQuery__Node* node : std::span(statement.rels, statement.n_rels)) {
    const QualifiedName relation = get_qualified_name(*node->vacuum_relation->relation);
    std::string text = quote_identifier(relation.name);
    if (!relation.schema.empty())
      text = fmt::format("{}.{}", quote_identifier(relation.schema), text);
    co_await session.get_transaction_catalog().prepare_effect(text, /*checks_privileges=*/false);
    const std::string name = session.get_catalog()->resolve_name(NameKind::relation, relation);
    if (!session.get_catalog()->find_table(name)) {
      throw_error(error_code::undefined_table, "relation \"{}\" does not exist", name);
    }
  }
}

Task<> set_constraint_modes(Session& session, const PgQuery__ConstraintsSetStmt& statement) {
  warn_outside_block(session, "SET CONSTRAINTS");
  TransactionState& transaction = session.get_transaction();
  TransactionCatalog& catalog = session.get_transaction_catalog();
  const auto set_mode = [&](std::uint64_t foreign_key_id) {
    transaction.get_deferred_checks().set_mode(foreign_key_id, statement.deferred != 0,
                                               transaction.get_statement_count());
  };
  if (statement.n_constraints == 0) set_mode(0);
  for (const PgQuery__Node* node : std::span(statement.constraints, statement.n_constraints)) {
    const std::string_view name = node->range_var->relname;
    bool is_found = false;
    for (const auto& [table_name, table] : session.get_unrecorded_catalog()->get_tables()) {
      const std::string_view schema =
          session.get_unrecorded_catalog()->split_name(table_name).schema;
      const bool is_searched =
          is_set(node->range_var->schemaname)
              ? schema == node->range_var->schemaname
              : std::ranges::count(session.get_unrecorded_catalog()->get_search_path(), schema) !=
                    0;
      if (!is_searched || !table->has_constraint(name)) continue;
      is_found = true;
      catalog.record_relation(session.get_unrecorded_catalog()->format_qualified_name(table_name));
      const auto key = std::ranges::find(table->foreign_keys, name, &ForeignKey::name);
      if (key != table->foreign_keys.end() && key->is_deferrable) {
        set_mode(key->id);
      } else if (statement.deferred != 0) {
        throw_error(error_code::wrong_object_type, "constraint \"{}\" is not deferrable", name);
      }
    }
    if (is_found) continue;
    // No relation was looked up, but a prepared change may add the constraint.
    catalog.set_failed_names(std::make_shared<PlanNames>(catalog.get_current()->get_version()));
    throw_error(error_code::undefined_object, "constraint \"{}\" does not exist", name);
  }
  if (statement.n_constraints != 0 && catalog.has_prepared_change())
    co_await catalog.validate_reads();
}

Task<> start_listening(Session& session, std::string channel) {
  Notifications* notifications = co_await Notifications::open_notifications(session);
  co_await notifications->listen(std::move(channel));
}

// An empty `channel` stands for all.
void stop_listening(Session& session, const char* channel) {
  if (Notifications* notifications = session.get_transaction().find_notifications())
    notifications->unlisten(channel);
}

void discard_session_state(Session& session) {
  session.check_outside_block("DISCARD ALL");
  stop_listening(session, "");
  session.get_client().close_portal("");
  session.get_client().deallocate_statement("");
  session.get_settings().set_value("session_authorization", std::nullopt, false);
  session.get_settings().reset_values();
  session.get_settings().end_transaction(true);  // PostgreSQL commits it at once.
  session.get_sequence_history() = {};
}

}  // namespace

bool is_session_command(const PgQuery__Node& node) { return find_command_name(node) != nullptr; }

StatementDescription describe_command(const PgQuery__Node& node) {
  StatementDescription description;
  description.command = find_command_name(node);
  if (node.node_case == PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT) {
    const std::string_view name = node.variable_show_stmt->name;
    description.returns_rows = true;
    if (name == "all") {
      description.columns = {{"name", TypeId::text}, {"setting", TypeId::text}};
    } else {
      description.columns = {{Settings::get_canonical_name(name), TypeId::text}};
    }
  }
  return description;
}

Task<> execute_command(Session& session, const PgQuery__Node& node,
                       const StatementDescription& description) {
  co_await session.flush_results();
  StatementResult result;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      co_await session.get_client().start_queries();
      co_await session.get_authorization().check_setting(node.variable_set_stmt->name);
      execute_set(session, *node.variable_set_stmt);
      if (Settings::is_identity(node.variable_set_stmt->name))
        co_await session.get_authorization().apply_identity(node.variable_set_stmt->is_local != 0);
      break;
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      result.rows = RowPage(execute_show(session.get_settings(), node.variable_show_stmt->name));
      break;
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      if (node.discard_stmt->target == PG_QUERY__DISCARD_MODE__DISCARD_ALL) {
        discard_session_state(session);
        co_await session.discard_temporary_objects();
        session.get_transaction().get_advisory_locks().release_locks(false);
        co_await session.get_transaction().get_advisory_locks().wait_for_releases(session);
      } else if (node.discard_stmt->target == PG_QUERY__DISCARD_MODE__DISCARD_SEQUENCES) {
        session.get_sequence_history() = {};
      } else if (node.discard_stmt->target == PG_QUERY__DISCARD_MODE__DISCARD_TEMP) {
        co_await session.discard_temporary_objects();
      }
      break;
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      session.get_client().deallocate_statement(node.deallocate_stmt->name);
      break;
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      session.get_client().close_portal(node.close_portal_stmt->portalname);
      break;
    case PG_QUERY__NODE__NODE_CONSTRAINTS_SET_STMT:
      co_await set_constraint_modes(session, *node.constraints_set_stmt);
      co_await session.run_deferred_checks(false);
      break;
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      co_await execute_vacuum(session, *node.vacuum_stmt);
      break;
    case PG_QUERY__NODE__NODE_LISTEN_STMT:
      co_await start_listening(session, node.listen_stmt->conditionname);
      break;
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:
      stop_listening(session, node.unlisten_stmt->conditionname);
      break;
    default:  // The extension pg_stat_statements is built in.
      break;
  }
  session.get_client().deliver_result(description, std::move(result));
}

void apply_transaction_options(Settings& settings, std::span<PgQuery__Node* const> options,
                               bool is_default) {
  for (const PgQuery__Node* node : options) {
    const PgQuery__DefElem& option = *node->def_elem;
    settings.set_value(fmt::format("{}{}", is_default ? "default_" : "", option.defname),
                       get_option_text(*option.arg), !is_default);
  }
}

}  // namespace interlock::sql

// The methods of CommandProcessor that serve PREPARE, EXECUTE, DECLARE, FETCH and MOVE. These
// statements use the same prepared statements and portals as the extended protocol.

#include <cstdint>
#include <utility>

#include "pgwire/command_processor.h"
#include "sql/bind/bind_context.h"
#include "sql/parse/nodes.h"
#include "sql/session/execute_arguments.h"
#include "sql/session/system_catalog.h"

namespace interlock::pgwire {
namespace {

// The bits of DeclareCursorStmt.options.
constexpr int binary_option = 0x01;
constexpr int scroll_option = 0x02;
constexpr int no_scroll_option = 0x04;
constexpr int hold_option = 0x20;

constexpr std::int64_t all_rows = INT64_MAX;

// Moves over a signed number of rows without returning them, and then over those that it returns.
struct Movement {
  std::int64_t skipped_count = 0;
  std::int64_t returned_count = 0;
};

Movement move_relative(const sql::Cursor& cursor, std::int64_t offset) {
  if (offset == 0) return cursor.is_on_row() ? Movement{-1, 1} : Movement{};
  const std::int64_t step = offset > 0 ? 1 : -1;
  return {offset - step, step};
}

// For a negative ABSOLUTE count, `cursor` must be after its last row.
Movement plan_movement(const PgQuery__FetchStmt& fetch, const sql::Cursor& cursor) {
  const std::int64_t count = fetch.how_many;
  const auto position = static_cast<std::int64_t>(cursor.get_position());
  switch (fetch.direction) {
    case PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE:
      if (count == 0) return {-position, 0};
      return move_relative(cursor, count > 0 ? count - position : count);
    case PG_QUERY__FETCH_DIRECTION__FETCH_RELATIVE:
      return move_relative(cursor, count);
    default:
      if (count == 0) return move_relative(cursor, 0);
      return {0, fetch.direction == PG_QUERY__FETCH_DIRECTION__FETCH_FORWARD ? count : -count};
  }
}

// Returns the next rows of a move over `count` rows, and brings `count` closer to 0.
Task<sql::RowPage> move_cursor(sql::Cursor& cursor, std::int64_t& count) {
  sql::RowPage rows;
  if (count > 0) {
    rows = co_await cursor.read_forward(count);
  } else {
    rows = cursor.read_backward(-count);
  }
  count = rows.empty() ? 0 : count > 0 ? count - std::ssize(rows) : count + std::ssize(rows);
  co_return rows;
}

Task<> skip_rows(sql::Cursor& cursor, std::int64_t count) {
  while (count != 0) co_await move_cursor(cursor, count);
}

}  // namespace

std::shared_ptr<const sql::Statement> CommandProcessor::describe_client_command(
    sql::CachedStatement& statement) {
  sql::StatementDescription description = session_.get_plan(statement)->get_description();
  const PgQuery__Node& node = *statement.get_parsed().node;
  const sql::StatementDescription* source = nullptr;
  if (node.node_case == PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT) {
    description.parameter_types =
        session_.get_plan(*statement.get_cursor_query())->get_description().parameter_types;
  } else if (node.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT) {
    if (const auto& prepared = statements_.find(node.execute_stmt->name)) {
      if (prepared->statement->get_kind() == sql::StatementKind::planned)
        revalidate_statement(*prepared);
      if (prepared->plan) source = &prepared->get_description();
    }
  } else if (node.node_case == PG_QUERY__NODE__NODE_FETCH_STMT && !node.fetch_stmt->ismove) {
    if (const Portal* portal = find_portal(node.fetch_stmt->portalname)) {
      source = &portal->get_description();
    }
  }
  if (source != nullptr) {
    description.returns_rows = source->returns_rows;
    description.columns = source->columns;
    description.column_origins = source->column_origins;
  }
  return sql::make_description_only(std::move(description));
}

Task<> CommandProcessor::execute_client_command(sql::CachedStatement& statement,
                                                sql::Row parameters, bool ends_batch,
                                                ResultHandler write_result) {
  const PgQuery__Node& node = *statement.get_parsed().node;
  session_.check_not_failed(statement);
  if (node.node_case == PG_QUERY__NODE__NODE_EXECUTE_STMT) {
    co_await execute_prepared(*node.execute_stmt, ends_batch, std::move(write_result));
    co_return;
  }
  session_.begin_statement();
  co_await session_.flush_results();
  if (node.node_case == PG_QUERY__NODE__NODE_FETCH_STMT) {
    co_await fetch_rows(*node.fetch_stmt, std::move(write_result));
    co_return;
  }
  sql::StatementDescription description;
  if (node.node_case == PG_QUERY__NODE__NODE_PREPARE_STMT) {
    description.command = "PREPARE";
    const auto prepare = [&] { execute_prepare(statement.get_parsed()); };
    if (Task<> planning = session_.run_planning_step(prepare)) co_await planning;
    // It validates the plan's names, which a prepared change may drop.
    if (session_.get_transaction_catalog().has_prepared_change()) {
      try {
        co_await session_.flush_results();
      } catch (const Error&) {
        statements_.assign(node.prepare_stmt->name, nullptr);
        throw;
      }
    }
  } else {
    description.command = "DECLARE CURSOR";
    co_await declare_cursor(statement, std::move(parameters), ends_batch);
  }
  expect_result(std::move(write_result));
  deliver_result(description, {});
}

void CommandProcessor::execute_prepare(const sql::ParsedStatement& parsed) {
  const PgQuery__PrepareStmt& prepare = *parsed.node->prepare_stmt;
  const sql::PrepareEnvironment environment =
      sql::make_query_environment(session_.get_planning_catalog());
  sql::BindBudget budget;
  const sql::BindContext context{*environment.catalog, *environment.system_objects, budget,
                                 parsed.query};
  context.shared->names = environment.names;
  std::vector<sql::Type> types;
  try {
    for (const PgQuery__Node* type : sql::NodeList(prepare.argtypes, prepare.n_argtypes)) {
      // As in PostgreSQL, only a domain keeps its length or scale.
      const sql::Type resolved = context.resolve_type(*type->type_name);
      types.push_back(context.find_user_type(*type->type_name) ? resolved : sql::Type(resolved.id));
    }
  } catch (const Error&) {
    session_.get_transaction_catalog().set_failed_names(environment.names);
    throw;
  }
  sql::ParsedStatement query = parsed;
  query.node = prepare.query;
  check_new_statement(prepare.name);
  const auto statement = std::make_shared<sql::CachedStatement>(std::move(query), types);
  add_statement(prepare.name, statement, describe_statement(*statement));
}

// The statement shares a round with those before and after it, as if it had been sent itself.
Task<> CommandProcessor::execute_prepared(const PgQuery__ExecuteStmt& execute, bool ends_batch,
                                          ResultHandler write_result) {
  PreparedStatement& prepared = *get_statement(execute.name);
  const sql::StatementKind kind = prepared.statement->get_kind();
  sql::refuse_if(kind != sql::StatementKind::planned, "EXECUTE of a utility statement");
  const auto revalidate = [&] { revalidate_statement(prepared); };
  if (Task<> planning = session_.run_planning_step(revalidate)) co_await planning;
  sql::Row parameters = co_await sql::evaluate_arguments(
      session_, execute, prepared.get_description().parameter_types);
  // The catalog may have changed while an argument was evaluated.
  if (Task<> planning = session_.run_planning_step(revalidate)) co_await planning;
  expect_result(std::move(write_result));
  Task<> execution =
      session_.execute_statement(*prepared.statement, std::move(parameters), ends_batch);
  co_await execution;
}

Task<> CommandProcessor::declare_cursor(sql::CachedStatement& statement, sql::Row parameters,
                                        bool ends_batch) {
  const PgQuery__DeclareCursorStmt& declare = *statement.get_parsed().node->declare_cursor_stmt;
  const sql::CursorOptions options{.is_scrollable = (declare.options & scroll_option) != 0,
                                   .is_holdable = (declare.options & hold_option) != 0};
  if (options.is_scrollable && (declare.options & no_scroll_option) != 0) {
    throw Error(error_code::invalid_cursor_definition, "cannot specify both SCROLL and NO SCROLL");
  }
  if (!options.is_holdable && ends_batch &&
      session_.get_transaction().is_first_implicit_statement()) {
    throw Error(error_code::no_active_sql_transaction,
                "DECLARE CURSOR can only be used in transaction blocks");
  }
  check_new_portal(declare.portalname);
  const auto portal = std::make_shared<Portal>();
  // The time zone may change while it is open.
  const sql::Environment& environment = session_.get_environment();
  const auto query = statement.get_cursor_query()->fix_literals(environment.time_zone,
                                                                environment.transaction_timestamp);
  const auto plan_query = [&] { portal->plan = session_.get_plan(*query); };
  if (Task<> planning = session_.run_planning_step(plan_query)) co_await planning;
  portal->prepared = std::make_shared<PreparedStatement>(query, portal->plan);
  reserve_statement(*portal->prepared, true);
  // A query that writes runs to its end at once, so it would write for rows that are never fetched.
  if (portal->get_description().changes_rows) {
    throw Error(error_code::feature_not_supported, "a cursor whose query writes is not supported");
  }
  portal->transaction_number = session_.get_transaction().get_number();
  portal->result_formats = Formats((declare.options & binary_option) != 0);
  portal->cursor = co_await session_.open_cursor(portal->plan, std::move(parameters), options);
  portal->was_executed = portal->has_result = true;
  portals_.assign(declare.portalname, portal);
}

Task<> CommandProcessor::fetch_rows(const PgQuery__FetchStmt& fetch, ResultHandler write_result) {
  Portal* portal = find_portal(fetch.portalname);
  if (portal == nullptr) {
    throw_error(error_code::invalid_cursor_name, "cursor \"{}\" does not exist", fetch.portalname);
  }
  co_await open_portal_cursor(*portal, fetch.portalname);
  sql::StatementDescription description = portal->get_description();
  description.command = fetch.ismove ? "MOVE" : "FETCH";
  description.has_row_count = true;
  description.returns_rows = !fetch.ismove;

  // A cursor that has moved cannot repeat the step.
  const bool could_repeat_steps = std::exchange(can_repeat_steps_, false);
  sql::Cursor& cursor = *portal->cursor;
  if (fetch.direction == PG_QUERY__FETCH_DIRECTION__FETCH_ABSOLUTE && fetch.how_many < 0) {
    co_await skip_rows(cursor, all_rows);
  }
  Movement movement = plan_movement(fetch, cursor);
  sql::StatementResult result;
  if (fetch.ismove && fetch.how_many == 0 && movement.returned_count != 0) {
    result.row_count = 1;
    movement = {};
  }
  co_await skip_rows(cursor, movement.skipped_count);
  expect_result(std::move(write_result));
  while (movement.returned_count != 0) {
    sql::RowPage rows = co_await move_cursor(cursor, movement.returned_count);
    result.row_count += rows.size();
    if (fetch.ismove) continue;
    deliver_page(description, std::move(rows));
    if (stream_.is_output_full()) co_await stream_.drain_output();
  }
  deliver_result(description, std::move(result));
  can_repeat_steps_ = could_repeat_steps;
}

Formats CommandProcessor::get_simple_query_formats(const sql::CachedStatement& statement) const {
  const PgQuery__Node& node = *statement.get_parsed().node;
  const Portal* portal = node.node_case == PG_QUERY__NODE__NODE_FETCH_STMT
                             ? find_portal(node.fetch_stmt->portalname)
                             : nullptr;
  return portal != nullptr ? portal->result_formats : Formats();
}

}  // namespace interlock::pgwire

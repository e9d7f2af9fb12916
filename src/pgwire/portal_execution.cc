// The methods of CommandProcessor that serve Execute.

#include <algorithm>
#include <iterator>
#include <utility>

#include "pgwire/command_processor.h"
#include "pgwire/message_writer.h"
#include "sql/parse/nodes.h"

namespace interlock::pgwire {

// Returns an empty task if nothing remains to be done.
Task<> CommandProcessor::execute_portal(MessageReader reader) {
  const std::string_view name = reader.read_string();
  const auto row_limit = static_cast<std::size_t>(std::max(reader.read_int32(), 0));
  reader.expect_end();
  Portal& portal = get_portal(name);
  if (portal.prepared->statement->get_kind() == sql::StatementKind::empty) {
    write_empty_message(deferred_output_, Backend::empty_query_response);
    return {};
  }
  // A read with a row limit produces rows only as the client asks for them. That ends the round,
  // so if other statements follow, its whole result is buffered instead, unless that could be
  // noticed.
  const std::span<const Message> unread = stream_.get_batch().subspan(next_step_);
  // A locking query omits the rows that are changed before their fetch. Drivers name such a portal.
  const bool outlasts_writes = portal.get_description().has_locked_rows && !name.empty();
  const bool is_lazy =
      row_limit != 0 && portal.prepared->statement->get_kind() == sql::StatementKind::planned &&
      (portal.get_description().effect == sql::StatementEffect::read || outlasts_writes) &&
      portal.get_description().returns_rows &&
      (outlasts_writes || portal.get_description().pauses_before_rows ||
       portal.get_description().has_fallible_outputs ||
       std::ranges::find(unread, frontend::execute, &Message::type) == unread.end());
  return portal.was_executed || is_lazy ? continue_portal(portal, name, row_limit)
                                        : start_portal(portal, row_limit);
}

Task<> CommandProcessor::start_portal(Portal& portal, std::size_t row_limit) {
  if (Task<> planning = session_.run_planning_step([this, &portal] { revalidate_portal(portal); }))
    return start_portal_after(std::move(planning), portal, row_limit);
  return start_planned_portal(portal, row_limit);
}

Task<> CommandProcessor::start_planned_portal(Portal& portal, std::size_t row_limit) {
  sql::CachedStatement& statement = *portal.prepared->statement;
  begin_call(statement, portal.prepared->original_text);
  const std::span<const Message> unread = stream_.get_batch().subspan(next_step_);
  if (statement.get_kind() == sql::StatementKind::copy) {
    // The data replaces the current batch, so no step remains.
    if (statement.get_parsed().node->copy_stmt->is_from) next_step_ = copy_data_step;
    return execute_copy(statement.get_parsed(), unread);
  }
  portal.was_executed = true;
  portal.row_limit = row_limit;
  if (portal.get_description().writes_for_each_row) session_.set_row_limit(row_limit);
  const bool ends_batch =
      !unread.empty() && unread.back().type == frontend::sync &&
      (unread.size() == 1 || (unread.size() == 2 && unread.front().type == frontend::flush));
  return execute_statement(statement, portal.parameters, ends_batch,
                           [this, &portal](ResultPage& page) { write_portal_page(portal, page); });
}

Task<> CommandProcessor::start_portal_after(Task<> planning, Portal& portal,
                                            std::size_t row_limit) {
  co_await planning;
  co_await start_planned_portal(portal, row_limit);
}

void CommandProcessor::write_portal_page(Portal& portal, ResultPage& page) {
  portal.has_result = true;
  const sql::StatementDescription& description = page.description;
  if (portal.row_limit == 0 || !description.returns_rows) {
    write_portal_rows(portal, std::move(page.result.rows));
    if (page.is_last)
      write_command_complete(stream_.get_output(), description, page.result.row_count,
                             page.result.tag);
    return;
  }
  if (page.is_first) portal.cursor = std::make_shared<sql::Cursor>(session_, sql::CursorOptions());
  // A read may have shared the round of a commit too.
  portal.cursor->add_rows(page.result.rows, description.effect != sql::StatementEffect::read ||
                                                session_.get_scheduler().has_committed());
  if (!page.is_last) return;
  portal.cursor->mark_complete();
  std::uint64_t row_count = 0;
  while (row_count < portal.row_limit) {
    sql::RowPage rows = portal.cursor->read_buffered_rows(portal.row_limit - row_count);
    if (rows.empty()) break;
    row_count += rows.size();
    write_portal_rows(portal, std::move(rows));
  }
  end_portal_execution(portal, description, row_count);
}

// Does nothing if the portal has been executed.
Task<> CommandProcessor::open_portal_cursor(Portal& portal, std::string_view name,
                                            std::uint64_t first_fetch_count) {
  if (portal.prepared->statement->get_kind() == sql::StatementKind::planned && !portal.has_result) {
    if (portal.prepared->statement->uses_catalog()) co_await session_.prepare_catalog();
    const auto revalidate = [&] { revalidate_portal(portal); };
    if (Task<> planning = session_.run_planning_step(revalidate)) co_await planning;
    // A query that locks rows calls start_queries() too. After an error, the step may be repeated.
    unstarted_queries_.erase(std::string(name));
    absl::Cleanup restore_query = [this, name] { unstarted_queries_.emplace(name); };
    const sql::CursorOptions options{.first_fetch_count = first_fetch_count};
    portal.cursor = co_await session_.open_cursor(portal.plan, portal.parameters, options,
                                                  portal.statement_number);
    std::move(restore_query).Cancel();
    portal.was_executed = portal.has_result = true;
  }
  if (!portal.has_result || !portal.get_description().returns_rows) {
    throw_error(error_code::object_not_in_prerequisite_state, "portal \"{}\" cannot be run", name);
  }
  if (portal.cursor) co_return;
  // All its rows were sent at once.
  portal.cursor = std::make_shared<sql::Cursor>(session_, sql::CursorOptions());
  portal.cursor->mark_complete();
}

Task<> CommandProcessor::start_queries() {
  while (!unstarted_queries_.empty()) {
    const std::string name = *unstarted_queries_.begin();
    Portal* portal = find_portal(name);
    if (portal != nullptr && !portal->was_executed && portal->is_plain_query())
      co_await open_portal_cursor(*portal, name);
    unstarted_queries_.erase(name);
  }
}

void CommandProcessor::close_portals_after(std::uint64_t statement_number) {
  const auto is_later = [&](const Portal& portal) {
    return portal.statement_number > statement_number;
  };
  portals_.erase_named_if(is_later);
  if (const Portal* unnamed = find_portal(""); unnamed != nullptr && is_later(*unnamed))
    portals_.assign("", nullptr);
}

Task<> CommandProcessor::continue_portal(Portal& portal, std::string_view name,
                                         std::size_t row_limit) {
  if (portal.was_executed) {
    co_await session_.flush_results();
    if (!portal.has_result) {  // Its first execution was undone.
      co_await start_portal(portal, row_limit);
      co_return;
    }
  }
  session_.check_not_failed(*portal.prepared->statement);
  session_.begin_transaction();
  if (!portal.was_executed) begin_call(*portal.prepared->statement, portal.prepared->original_text);
  const std::uint64_t max_row_count = row_limit != 0 ? row_limit : UINT64_MAX;
  co_await open_portal_cursor(portal, name, max_row_count);
  advance_checkpoint(take_checkpoint());
  const bool could_repeat_steps = std::exchange(can_repeat_steps_, false);
  portal.row_limit = row_limit;
  std::uint64_t row_count = 0;
  while (row_count < max_row_count) {
    sql::RowPage rows = co_await portal.cursor->read_forward(max_row_count - row_count);
    if (rows.empty()) break;
    row_count += rows.size();
    write_portal_rows(portal, std::move(rows));
    if (stream_.is_output_full()) co_await stream_.drain_output();
  }
  end_portal_execution(portal, portal.get_description(), row_count);
  session_.get_activity().finish_call(std::exchange(call_, {}), {.row_count = row_count});
  can_repeat_steps_ = could_repeat_steps;
}

void CommandProcessor::write_portal_rows(const Portal& portal, sql::RowPage rows) {
  if (rows.empty()) return;
  write_data_rows(stream_, std::move(rows), portal.get_description().columns, portal.result_formats,
                  session_.get_settings());
}

void CommandProcessor::end_portal_execution(const Portal& portal,
                                            const sql::StatementDescription& description,
                                            std::uint64_t row_count) {
  if (portal.row_limit != 0 && row_count == portal.row_limit) {
    write_empty_message(stream_.get_output(), Backend::portal_suspended);
  } else {
    write_command_complete(stream_.get_output(), description, row_count);
  }
}

}  // namespace interlock::pgwire

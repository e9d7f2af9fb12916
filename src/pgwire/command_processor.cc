#include "pgwire/command_processor.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/deque.h"
#include "kv/discarded_results.h"
#include "pgwire/message_writer.h"
#include "sql/session/notifications.h"

namespace interlock::pgwire {
namespace {

// An Error has the stored name of its table, which starts with any schema but public. `catalog`
// lacks a schema that the failed transaction has created.
void write_error(std::string& output, const sql::Catalog& catalog, Error error) {
  std::string schema_name(sql::public_schema);
  if (const std::size_t dot = error.table_name.find('.');
      dot != std::string::npos && (catalog.find_table(error.table_name) == nullptr ||
                                   catalog.split_name(error.table_name).schema != schema_name)) {
    schema_name = error.table_name.substr(0, dot);
    error.table_name.erase(0, dot + 1);
  }
  write_report(output, Severity::error, error, schema_name);
}

Task<> make_failed_task(Error error) {
  throw std::move(error);
  co_return;
}

}  // namespace

CommandProcessor::CommandProcessor(ClientStream& stream, sql::Engine& engine, Login login,
                                   std::uint32_t process_id)
    : stream_(stream),
      batch_memory_(stream.get_memory_budget()),
      session_(engine, *this, std::move(login.user_name), login.user_id, std::move(login.database),
               process_id, std::move(login.settings)) {
  session_.get_transaction().set_closed_cursor_test([this](const sql::Cursor& cursor) {
    return portals_.has_removed_object(
        [&](const Portal& portal) { return portal.cursor.get() == &cursor; });
  });
}

bool CommandProcessor::has_commands() const {
  constexpr std::array ignored_types = {frontend::sync, frontend::flush, frontend::copy_data,
                                        frontend::copy_done, frontend::copy_fail};
  return std::ranges::count(ignored_types, stream_.get_batch().front().type) == 0;
}

Task<> CommandProcessor::process_batch() {
  // A batch that was already buffered is read without an interruption.
  if (termination_error_) throw ConnectionEnd{*termination_error_};
  session_.begin_batch();
  is_client_batch_open_ = is_client_batch_open_ || has_commands();
  if (is_skipping_until_sync_ || stream_.get_batch().front().type == frontend::query)
    return answer_last_message(is_skipping_until_sync_, /*is_sync_ignored=*/false);
  Task<> steps = run_steps(&CommandProcessor::run_messages);
  return steps ? end_messages_after(std::move(steps)) : end_messages();
}

Task<> CommandProcessor::end_messages_after(Task<> steps) {
  co_await steps;
  co_await end_messages();
}

Task<> CommandProcessor::end_messages() {
  is_skipping_until_sync_ = have_steps_failed_;
  // The client sends another Sync after the data of COPY.
  const bool is_sync_ignored = next_step_ == copy_data_step && !can_repeat_steps_;
  return answer_last_message(/*was_skipping=*/false, is_sync_ignored);
}

Task<> CommandProcessor::answer_last_message(bool was_skipping, bool is_sync_ignored) {
  const Message last = stream_.get_batch().back();
  if (last.type == frontend::terminate) throw ConnectionEnd();
  if ((last.type == frontend::sync && !is_sync_ignored) ||
      (last.type == frontend::function_call && !was_skipping)) {
    is_skipping_until_sync_ = false;
    write_ready_for_query();
  } else if (last.type == frontend::query && !is_skipping_until_sync_) {
    return answer_query();
  }
  end_batch();
  return {};
}

Task<> CommandProcessor::answer_query() {
  co_await run_steps(&CommandProcessor::run_query);
  query_ = {};
  write_ready_for_query();
  end_batch();
}

void CommandProcessor::end_batch() {
  session_.get_activity().end_batch();
  release_batch_memory();
  // The next batch may already be here, and may wait for a lock that this client must release.
  stream_.send_output();
}

Task<> CommandProcessor::run_steps(StepRunner run_remaining_steps) {
  next_step_ = 0;
  checkpoint_ = {};
  can_repeat_steps_ = true;
  try {
    if (Task<> steps = (this->*run_remaining_steps)())
      return await_steps(run_remaining_steps, std::move(steps));
    advance_checkpoint(take_checkpoint());
  } catch (const Error& error) {
    return await_steps(run_remaining_steps, make_failed_task(error));
  }
  end_steps(/*have_failed=*/false);
  return {};
}

// `first_attempt` completes a call of `run_remaining_steps`.
Task<> CommandProcessor::await_steps(StepRunner run_remaining_steps, Task<> first_attempt) {
  std::optional<Error> failure;
  while (true) {
    try {
      Task<> attempt = std::move(first_attempt);
      if (!attempt) attempt = (this->*run_remaining_steps)();
      co_await attempt;
      advance_checkpoint(take_checkpoint());
      break;
    } catch (const Error& error) {
      failure = error;
    }
    if (session_.get_scheduler().has_committed())
      throw ConnectionEnd{make_lost_result_error(*failure)};
    if (kv::has_discarded_results(*failure)) throw ConnectionEnd{failure};
    if (session_.get_scheduler().is_outcome_unknown()) {
      // Only the session has the definitions of its temporary objects, and cannot tell which hold.
      if (session_.get_temporary_schema().has_uncommitted_change()) throw ConnectionEnd{failure};
    } else if (session_.get_transaction_catalog().is_database_dropped()) {
      throw ConnectionEnd{sql::make_dropped_database_error()};
    }
    Task<std::optional<Error>> resolution = session_.resolve_failure(
        std::move(*failure),
        can_repeat_steps_ && (pending_results_.empty() || !pending_results_.front().has_started));
    failure = co_await resolution;
    if (failure) {
      session_.get_activity().fail_call(
          pending_results_.empty() || !pending_results_.front().call.totals
              ? call_
              : pending_results_.front().call,
          *failure);
      if (termination_error_ && failure->code == error_code::query_canceled)
        throw ConnectionEnd{*termination_error_};
      advance_checkpoint(pending_results_.empty() ? take_checkpoint()
                                                  : pending_results_.front().checkpoint);
      write_error(stream_.get_output(), *session_.get_unrecorded_catalog(), *failure);
    }
    restore_checkpoint();
    if (failure) break;
  }
  end_steps(failure.has_value());
}

void CommandProcessor::end_steps(bool have_failed) {
  have_steps_failed_ = have_failed;
  session_.get_scheduler().end_client_steps();
  if (!session_.get_transaction().is_open() && portals_.size() != 0) {
    portals_.erase_named_if([this](const Portal& portal) { return !is_open(portal); });
  }
  absl::erase_if(unstarted_queries_, [this](const std::string& name) {
    const Portal* portal = find_portal(name);
    return portal == nullptr || portal->was_executed;
  });
  deferred_output_.clear();
  statements_.commit();
  portals_.commit();
  session_.get_sequence_history().commit_steps();
}

void CommandProcessor::begin_step() {
  session_.get_scheduler().begin_client_step();
  session_.get_sequence_history().begin_step(next_step_);
}

std::shared_ptr<const sql::Statement> CommandProcessor::describe_statement(
    sql::CachedStatement& statement) {
  return statement.get_kind() == sql::StatementKind::client_command
             ? describe_client_command(statement)
             : session_.get_plan(statement);
}

Task<> CommandProcessor::execute_statement(sql::CachedStatement& statement, sql::Row parameters,
                                           bool ends_batch, ResultHandler write_result) {
  if (statement.get_kind() == sql::StatementKind::client_command) {
    return execute_client_command(statement, std::move(parameters), ends_batch,
                                  std::move(write_result));
  }
  // The statements of a Query form one transaction, which DISCARD ALL cannot be a part of.
  if (const PgQuery__Node& node = *statement.get_parsed().node;
      !ends_batch && !query_.text.empty() && node.node_case == PG_QUERY__NODE__NODE_DISCARD_STMT &&
      node.discard_stmt->target == PG_QUERY__DISCARD_MODE__DISCARD_ALL) {
    throw Error(error_code::active_sql_transaction,
                "DISCARD ALL cannot run inside a transaction block");
  }
  expect_result(std::move(write_result));
  return session_.execute_statement(statement, std::move(parameters), ends_batch);
}

void CommandProcessor::begin_call(sql::CachedStatement& statement, std::string_view original_text) {
  if (query_.text.empty()) {
    session_.get_activity().add_query_text(original_text.empty() ? statement.get_parsed().text
                                                                 : original_text);
  }
  call_ = session_.get_activity().begin_call(statement);
}

void CommandProcessor::expect_result(ResultHandler write_result) {
  pending_results_.push_back({take_checkpoint(), std::move(write_result), std::move(call_)});
}

void CommandProcessor::deliver_result(const sql::StatementDescription& description,
                                      sql::StatementResult result) {
  session_.get_activity().finish_call(pending_results_.front().call, result);
  write_page({description, std::move(result), !pending_results_.front().has_started, true});
  pop_front_in_place(pending_results_);
}

void CommandProcessor::deliver_page(const sql::StatementDescription& description,
                                    sql::RowPage rows) {
  write_page(
      {description, {.rows = std::move(rows)}, !pending_results_.front().has_started, false});
}

void CommandProcessor::write_page(ResultPage page) {
  PendingResult& pending = pending_results_.front();
  pending.has_started = true;
  // The current step may have changed statements or portals since it expected its result.
  if (pending.checkpoint.next_step == next_step_) pending.checkpoint = take_checkpoint();
  advance_checkpoint(pending.checkpoint);
  pending.write_result(page);
}

CommandProcessor::Checkpoint CommandProcessor::take_checkpoint() const {
  return {next_step_, deferred_output_.size(), statements_.get_mark(), portals_.get_mark()};
}

void CommandProcessor::advance_checkpoint(const Checkpoint& checkpoint) {
  stream_.get_output().append(deferred_output_, checkpoint_.deferred_size,
                              checkpoint.deferred_size - checkpoint_.deferred_size);
  checkpoint_ = checkpoint;
  session_.get_changes() = {};
  if (!deferred_notices_.empty()) stream_.get_output() += std::exchange(deferred_notices_, {});
}

void CommandProcessor::restore_checkpoint() {
  pending_results_.clear();
  call_ = {};
  deferred_notices_.clear();
  next_step_ = checkpoint_.next_step;
  deferred_output_.resize(checkpoint_.deferred_size);
  statements_.roll_back(checkpoint_.statement_mark);
  portals_.roll_back(checkpoint_.portal_mark);
  session_.get_sequence_history().undo_steps_after(next_step_);
}

// The replies to a batch of Describe messages can be thousands of times larger than the batch.
Task<> CommandProcessor::flush_deferred_output() {
  co_await session_.flush_results();
  advance_checkpoint(take_checkpoint());
  deferred_output_.clear();
  checkpoint_.deferred_size = 0;
  co_await stream_.drain_output();
}

void CommandProcessor::write_ready_for_query() {
  is_client_batch_open_ = has_batch_committed_ = false;
  if (sql::Notifications* notifications = session_.get_transaction().find_notifications();
      notifications != nullptr && !session_.get_transaction().is_open()) {
    write_notifications(*notifications);
    notifications->schedule_delivery();
  }
  std::string& output = stream_.get_output();
  session_.get_settings().report_changes([&](std::string_view name, std::string_view value) {
    MessageWriter(output, Backend::parameter_status).write_string(name).write_string(value);
  });
  MessageWriter(output, Backend::ready_for_query)
      .write_byte(static_cast<char>(session_.get_transaction().get_status()));
}

void CommandProcessor::send_notice(sql::NoticeLevel level, const Error& notice) {
  write_report(deferred_notices_,
               level == sql::NoticeLevel::warning ? Severity::warning : Severity::notice, notice);
  // A notice may arrive at any time. Unlike deferred ones, these appear twice if the step repeats.
  constexpr std::size_t max_deferred_bytes = std::size_t{64} << 10;
  if (deferred_notices_.size() > max_deferred_bytes) {
    stream_.get_output() += deferred_notices_;
    deferred_notices_.clear();
  }
}

void CommandProcessor::flush_notices() {
  stream_.get_output() += std::exchange(deferred_notices_, {});
  stream_.send_output();
}

void CommandProcessor::write_notifications(sql::Notifications& notifications) {
  const auto write = [this](std::string_view channel, const sql::NotificationBatch::Item& item) {
    MessageWriter(stream_.get_output(), Backend::notification_response)
        .write_int32(item.process_id)
        .write_string(channel)
        .write_string(item.payload);
  };
  while (!stream_.is_output_full()) {
    if (notifications.take_received(write)) continue;
    if (notifications.get_failure()) terminate(*notifications.get_failure());
    break;
  }
}

void CommandProcessor::send_notifications() {
  // The next ReadyForQuery outside a transaction sends them.
  if (is_client_batch_open_ || session_.get_transaction().is_open()) return;
  sql::Notifications& notifications = *session_.get_transaction().find_notifications();
  write_notifications(notifications);
  stream_.send_output();
  if (termination_error_) return stream_.interrupt(*termination_error_);
  // Otherwise the connection schedules it once the output has drained.
  if (!stream_.is_output_full()) notifications.schedule_delivery();
}

void CommandProcessor::deallocate_statement(std::string_view name) {
  if (name.empty()) {
    statements_.erase_named();
  } else {
    get_statement(name);
    statements_.assign(name, nullptr);
  }
}

void CommandProcessor::close_portal(std::string_view name) {
  if (name.empty()) {
    portals_.erase_named();
  } else {
    get_portal(name);
    portals_.assign(name, nullptr);
  }
}

}  // namespace interlock::pgwire

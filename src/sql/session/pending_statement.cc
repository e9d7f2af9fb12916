#include "sql/session/pending_statement.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <memory>
#include <string>
#include <utility>

#include "base/check.h"
#include "sql/execute/operation_format.h"
#include "sql/execute/raw_operations.h"
#include "sql/operators/frame.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/notifications.h"
#include "sql/session/result_padding.h"
#include "sql/session/session.h"
#include "sql/session/session_functions.h"
#include "sql/session/sliced_step.h"
#include "sql/session/system_catalog.h"
#include "sql/session/table_leases.h"

namespace interlock::sql {
namespace {

Task<Value> call_after_catalog_read(Session& session, RoundRunner& runner, Task<Value> call) {
  co_await session.get_transaction_catalog().read_listed(runner);
  co_return co_await call;
}

Task<Value> run_standalone_call(SequenceHistory& history, Task<Value> call) {
  const ScopedValue standalone(history.is_call_standalone, true);
  co_return co_await call;
}

Task<> make_empty_task() { co_return; }

bool is_raw_write(const SiteOperation& added) {
  return added.operation.get_program().starts_with(static_cast<char>(Opcode::put));
}

}  // namespace

PendingStatement::PendingStatement(Session& session, MergedRound& next_round,
                                   std::shared_ptr<const Statement> statement, Row parameters,
                                   bool is_whole_transaction, Cursor* cursor)
    : session_(session),
      next_round_(next_round),
      statement_(std::move(statement)),
      is_whole_transaction_(is_whole_transaction),
      cursor_(cursor),
      position_(session.get_transaction().get_statement_count()) {
  // A cursor has a plan of its own, which is compiled here.
  if (cursor != nullptr || get_description().effect == StatementEffect::schema_change) {
    run_in_slices([this, values = std::move(parameters)]() mutable {
      task_ = statement_->execute(*this, std::move(values));
      task_.start();
    });
    return;
  }
  try {
    if (try_single_round(parameters)) return;
  } catch (const Error& error) {
    fail_with(error);
    return;
  }
  task_ = statement_->execute(*this, std::move(parameters));
  task_.start();
  collect_result();
}

PendingStatement::~PendingStatement() = default;

// Coroutine frames would leave the processor's cache during the round, and cost more to resume and
// free than the statement costs to plan (journal/pipelined-sessions.md).
bool PendingStatement::try_single_round(std::span<Value> parameters) {
  const StatementDescription& description = get_description();
  if (description.returns_rows && may_have_large_padding(description.columns)) return false;
  SiteOperations& operations = session_.get_engine().scratch_operations;
  const absl::Cleanup clear_operations = [&] { operations.clear(); };
  statement_->build_single_round(*this, parameters, operations);
  if (operations.empty()) return false;
  if (const kv::Operation* check = statement_->get_definition_check();
      check != nullptr && session_.get_scheduler().record_definition_check(statement_)) {
    operations.insert(operations.begin(), {get_home_site(), *check});
  }
  secondary_count_ = std::ranges::count_if(operations, &SiteOperation::is_secondary);
  request_round(operations, Continuation::cannot_fail);
  return true;
}

// Runs `advance`, which continues task_ until its next request, and waits between its slices.
void PendingStatement::run_in_slices(std::function<void()> advance) {
  sliced_step_ = std::make_unique<SlicedStep>(session_.get_engine(), std::move(advance));
  // A schema change takes an Error from binding a stored definition to mean that it is invalid.
  if (cursor_ == nullptr) sliced_step_->forbid_failure();
  run_slice();
}

void PendingStatement::run_slice() {
  try {
    if (!sliced_step_->run_slice()) {
      // An online index build outlasts the deadline, which must not start before it.
      const std::string_view command = get_description().command;
      const bool may_build_online = is_whole_transaction_ &&
                                    !session_.get_scheduler().has_sent_round() &&
                                    (command == "CREATE INDEX" || command == "ALTER TABLE");
      requested_task_ =
          session_.get_scheduler().wait_for_task(sliced_step_->wait_for_turn(), !may_build_online);
      task_order_ = TaskOrder::before_next_round;
      state_ = State::awaiting_task;
      return;
    }
  } catch (const Error& error) {
    return fail_with(error);
  }
  sliced_step_.reset();
  collect_result();
}

bool PendingStatement::counts_written_rows() const {
  const std::string_view command = get_description().command;
  return command == "UPDATE" || command == "DELETE" || command.starts_with("INSERT");
}

void PendingStatement::hide_row(Error& error) { session_.get_authorization().hide_row(error); }

void PendingStatement::fail_with(Error error) {
  hide_row(error);
  error_ = std::make_unique<Error>(std::move(error));
  state_ = State::failed;
}

void PendingStatement::request_round(SiteOperations& operations, Continuation continuation) {
  CHECK(!operations.empty());
  CHECK(can_request_round_);  // Otherwise later statements may have run already.
  const bool is_paged = std::ranges::any_of(operations, [](const SiteOperation& operation) {
    return operation.operation.page_bytes != 0;
  });
  // Nothing may join this round, because that could disable its paging.
  if (is_paged && has_large_read_) continuation = Continuation::more_rounds;
  // A round may come from a statement inside a schema change, which cannot tell what follows it.
  if (get_description().effect == StatementEffect::schema_change || is_ending_transaction_ ||
      is_in_utility_statement_)
    continuation = Continuation::more_rounds;
  // An Execution records its own writes. These are the others, such as a temporary definition.
  if (get_description().effect == StatementEffect::schema_change)
    has_effect_ |= std::ranges::any_of(operations, is_raw_write);
  // A leader of release 0.3.1 commits without the catalog's version.
  if (session_.get_transaction_catalog().has_pending_calls() &&
      get_cluster_version() < ClusterVersion::v5)
    continuation = Continuation::more_rounds;
  // check_rows() must precede the commit.
  if (continuation == Continuation::cannot_fail && get_description().returns_rows &&
      may_have_large_padding(get_description().columns))
    continuation = Continuation::may_fail;
  session_.get_transaction_catalog().add_site_checks(operations);
  can_request_round_ = is_paged || continuation == Continuation::more_rounds;
  if (get_description().effect != StatementEffect::read) {
    session_.get_scheduler().get_statement_numbers().annotate_writes(operations,
                                                                     first_number_.get());
    session_.get_transaction().record_cursor_writes(operations);
  }
  operation_range_ = next_round_.add_operations(operations);
  continuation_ = continuation;
  state_ = State::awaiting_round;
}

// Rows that cannot reach the client fail the statement, while that can still undo its transaction.
void PendingStatement::check_rows(const RowPage& rows) const {
  if (rows.empty() || has_committed()) return;
  check_result_padding(get_description().columns, rows);
}

void PendingStatement::collect_result() {
  if (!task_.is_done()) return;
  try {
    result_ = task_.take_result();
    check_rows(result_.rows);
    state_ = State::succeeded;
  } catch (const Error& error) {
    fail_with(error);
  }
}

void PendingStatement::receive_error(Error error) {
  ++round_count_;
  hide_row(error);
  if (savepoints_.empty() || !can_recover_from(error)) return fail_with(std::move(error));
  round_error_ = std::make_unique<Error>(std::move(error));
  state_ = State::has_results;
}

void PendingStatement::receive_results(const MergedRound& round, proto::RoundResult& round_result) {
  if (const auto row_count =
          task_ ? std::nullopt
                : round.count_rows(operation_range_, secondary_count_, round_result)) {
    ++round_count_;
    result_.row_count = *row_count;
    if (*row_count != 0 && get_description().returns_rows) {
      const std::size_t index = operation_range_.end - secondary_count_ - 1;
      result_.rows = RowPage(round.take_data(index, round_result), *row_count);
    }
    state_ = State::succeeded;
    return;
  }
  Result<OperationResults> results = round.take_results(operation_range_, round_result);
  if (!results.has_value()) return receive_error(std::move(results.error()));
  ++round_count_;
  operation_results_ = std::move(*results);
  std::int64_t& min_clock_time = get_environment().min_clock_time;
  for (const proto::OperationResult& result : operation_results_) {
    min_clock_time = std::max<std::int64_t>(min_clock_time, result.clock_time());
    has_large_read_ = has_large_read_ || !result.resume_key().empty();
  }
  state_ = State::has_results;
}

void PendingStatement::resume() {
  // A schema change binds and plans anywhere between its requests. Once it has committed a part, an
  // interruption must reach it as the Error of a request, so that it can undo that part.
  if (get_description().effect == StatementEffect::schema_change && !has_autonomous_transactions_)
    return run_in_slices([this] { suspended_.resume(); });
  suspended_.resume();
  collect_result();
}

Task<> PendingStatement::request_void_task(Task<> task, TaskOrder order) {
  requested_task_ = std::move(task);
  task_order_ = order;
  state_ = State::awaiting_task;
  Suspension suspension{{}, &suspended_};
  co_await suspension;
  if (task_exception_) std::rethrow_exception(std::exchange(task_exception_, nullptr));
}

Task<> PendingStatement::run_requested_task() {
  try {
    Task<> task = std::move(requested_task_);
    co_await task;
  } catch (const Error& error) {
    // Between two slices, the statement ends without a chance to handle the error.
    if (sliced_step_) co_return fail_with(error);
    task_exception_ = std::current_exception();
  }
  sliced_step_ ? run_slice() : resume();
}

Task<OperationResults> PendingStatement::run_operations(SiteOperations operations,
                                                        Continuation continuation) {
  request_round(operations, continuation);
  operations = SiteOperations();
  Suspension suspension{{}, &suspended_};
  co_await suspension;
  if (const std::unique_ptr<Error> error = std::move(round_error_)) throw Error(*error);
  co_return std::move(operation_results_);
}

SiteId PendingStatement::get_home_site() const {
  return session_.get_engine().transactions.get_home_site();
}

SiteMap PendingStatement::get_site_map() const {
  return session_.get_transaction_catalog().get_site_map();
}

void PendingStatement::record_site_reads(const SiteReads& reads) {
  session_.get_transaction_catalog().record_site_reads(reads, position_);
}

ClusterVersion PendingStatement::get_cluster_version() const {
  return session_.get_engine().transactions.get_cluster_version();
}

std::optional<std::string> PendingStatement::peek_mirrored_row(SiteId site, std::string_view key) {
  return session_.get_engine().transactions.peek_mirrored_row(site, key);
}

Task<> PendingStatement::wait_for_clock_samples() {
  if (!next_round_.samples_clock()) return make_empty_task();
  return request_void_task(make_empty_task(), TaskOrder::after_earlier_statements);
}

Task<> PendingStatement::wait_for_locks() {
  Scheduler& scheduler = session_.get_scheduler();
  if (!scheduler.has_outstanding_locks()) return make_empty_task();
  return request_void_task(scheduler.acquire_outstanding_locks(),
                           TaskOrder::after_earlier_statements);
}

Task<> PendingStatement::sleep_for(Duration duration) {
  return request_void_task(session_.get_scheduler().sleep_for(duration, !is_whole_transaction_),
                           TaskOrder::after_earlier_statements);
}

Task<> PendingStatement::send_rows(RowPage page) {
  check_rows(page);
  if (cursor_ == nullptr) {
    Task<> request = request_void_task(session_.get_scheduler().deliver_page(std::move(page)),
                                       TaskOrder::after_earlier_statements);
    co_await request;
    co_return;
  }
  result_.rows = std::move(page);
  state_ = State::succeeded;
  Suspension suspension{{}, &suspended_};
  co_await suspension;
}

bool PendingStatement::has_tentative_snapshot() const {
  return cursor_ == nullptr && session_.is_single_query() &&
         session_.get_scheduler().has_tentative_snapshot();
}

bool PendingStatement::has_committed() const { return session_.get_scheduler().has_committed(); }

Task<> PendingStatement::run_on_worker(std::function<void()> slice) {
  return request_void_task(session_.get_scheduler().run_on_worker(std::move(slice)),
                           TaskOrder::before_next_round);
}

Task<> PendingStatement::run_planning_step(std::function<void()> step) {
  const auto limited_step = [&] { session_.run_planning_work(step); };
  if (Task<> planning = session_.run_planning_step(limited_step)) {
    Task<> request = request_void_task(std::move(planning), TaskOrder::before_next_round);
    co_await request;
  }
}

kv::QueryResources& PendingStatement::get_query_resources() {
  return session_.get_engine().environment.get_query_resources();
}

kv::RoundTripCounts PendingStatement::get_round_trips() const {
  return session_.get_scheduler().get_round_trips();
}

bool PendingStatement::is_speculation_enabled() const {
  return session_.get_settings().is_speculation_enabled();
}

std::size_t PendingStatement::take_row_limit() { return session_.take_row_limit(); }

Environment& PendingStatement::get_environment() { return session_.get_environment(); }

Task<std::uint64_t> PendingStatement::add_savepoint() { return request_task(start_savepoint()); }

// The operations of earlier statements have been sent, so the savepoint does not cover them.
Task<std::uint64_t> PendingStatement::start_savepoint() {
  Scheduler& scheduler = session_.get_scheduler();
  if (savepoints_.empty()) had_savepoints_ = scheduler.has_savepoints();
  savepoints_.push_back({session_.get_settings().take_snapshot(),
                         session_.get_transaction_catalog().get_changed(),
                         session_.get_temporary_schema().get_objects()});
  co_return scheduler.add_savepoint();
}

Task<> PendingStatement::end_savepoint(std::uint64_t savepoint, bool rolls_back) {
  Scheduler& scheduler = session_.get_scheduler();
  if (rolls_back) {
    scheduler.roll_back_to_savepoint(savepoint);
    session_.get_settings().restore_snapshot(savepoints_.back().settings);
    const std::shared_ptr<const Catalog>& catalog = savepoints_.back().catalog;
    if (catalog && catalog != session_.get_transaction_catalog().get_changed())
      set_transaction_catalog(catalog);
    if (savepoints_.back().temporary_objects != session_.get_temporary_schema().get_objects()) {
      session_.get_temporary_schema().restore_objects(savepoints_.back().temporary_objects);
      reset_catalog_memos();
    }
  }
  savepoints_.pop_back();
  if (savepoints_.empty() && !had_savepoints_) scheduler.release_savepoints();
  co_return;
}

Task<> PendingStatement::restart_transaction(bool should_commit) {
  if (!session_.is_single_query() || cursor_ != nullptr)
    co_await StatementContext::restart_transaction(should_commit);
  const std::shared_ptr<const Statement> checks =
      should_commit ? get_deferred_checks().prepare_checks(*session_.get_unrecorded_catalog(), true)
                    : nullptr;
  if (checks) {
    is_ending_transaction_ = true;
    Task<StatementResult> execution = checks->execute(*this, {});
    co_await execution;
    is_ending_transaction_ = false;
  }
  if (Notifications* notifications = session_.get_transaction().find_notifications();
      should_commit && notifications != nullptr && notifications->has_unsent_notifications()) {
    SiteOperations operations;
    operations.push_back(notifications->make_send_operation());
    co_await run_operations(std::move(operations), Continuation::more_rounds);
  }
  Task<> request = request_void_task(session_.restart_transaction(should_commit, get_description()),
                                     TaskOrder::after_earlier_statements);
  co_await request;
}

bool PendingStatement::can_recover_from(const Error& error) const {
  // Classes 40 and 57 are aborts, cancellation and shutdown.
  return !session_.get_scheduler().has_attempt_ended() && !error.code.starts_with("40") &&
         !error.code.starts_with("57") && error.code != error_code::stale_catalog;
}

DeferredChecks& PendingStatement::get_deferred_checks() {
  return session_.get_transaction().get_deferred_checks();
}

void PendingStatement::add_warning(std::string message) {
  session_.get_scheduler().forbid_restart();
  session_.send_notice(NoticeLevel::warning, Error(error_code::warning, std::move(message)));
}

void PendingStatement::add_notice(std::string message) {
  session_.get_scheduler().forbid_restart();
  session_.send_notice(NoticeLevel::notice,
                       Error(error_code::successful_completion, std::move(message)));
}

void PendingStatement::send_progress_notice(std::string message) {
  if (session_.get_client().is_output_full()) return;
  add_notice(std::move(message));
  session_.get_client().flush_notices();
}

double PendingStatement::estimate_commit_rate() {
  Engine& engine = session_.get_engine();
  return engine.commit_rate_cache.get_commit_rate(engine.environment.get_time());
}

double PendingStatement::estimate_row_count(const Table& table) {
  Engine& engine = session_.get_engine();
  return engine.row_count_cache.get_row_count(table, engine.environment.get_time());
}

SessionIdentity PendingStatement::get_session_identity() {
  Authorization& authorization = session_.get_authorization();
  return {authorization.to_role(authorization.get_user_name()), authorization.get_user_id(),
          authorization.to_role(authorization.get_session_role_name()),
          authorization.get_current_role()};
}

std::string PendingStatement::get_user_name() const {
  return session_.get_authorization().get_user_name();
}

std::uint32_t PendingStatement::get_job_step_row_count() const {
  return session_.get_settings().get_job_step_row_count();
}

Task<> PendingStatement::drain_notices() {
  if (!session_.get_client().is_output_full()) co_return;
  const Future<bool> drained;
  session_.get_client().notify_when_drained([resolve = drained.get_resolver()] { resolve(true); });
  Task<bool> request =
      request_task(session_.get_scheduler().wait_for_event(drained), TaskOrder::before_next_round);
  co_await request;
}

CursorState PendingStatement::get_cursor_state() const { return cursor_->get_state(); }

WriteFootprint PendingStatement::take_cursor_footprint() { return cursor_->take_footprint(); }

std::uint64_t PendingStatement::allocate_statement_number(bool is_cursor) {
  const auto number = session_.get_scheduler().get_statement_numbers().allocate_number(is_cursor);
  (first_number_ ? last_number_ : first_number_) = number;
  return *number;
}

void PendingStatement::set_suspended_bytes(std::size_t byte_count) {
  cursor_->set_statement_bytes(byte_count);
}

SessionScope PendingStatement::get_session_scope() {
  Settings& settings = session_.get_settings();
  return {session_.get_unrecorded_catalog(), session_.get_authorization().get_current_role(),
          settings.get_search_path(), [&settings, snapshot = settings.take_snapshot()] {
            settings.restore_snapshot(snapshot);
          }};
}

Task<Value> PendingStatement::call_session_function(const SessionFunction& function,
                                                    Row arguments) {
  const auto& definition = static_cast<const SessionFunctionDefinition&>(function);
  const bool is_lookup = function.name.starts_with("to_reg") && !arguments[0].is_null();
  Task<Value> call = definition.call(session_, std::move(arguments));
  if (definition.scope) call = session_.run_in_scope(*definition.scope, std::move(call));
  if (definition.is_immediate) return call;
  if (get_description().effect == StatementEffect::read && get_description().read_table_ids.empty())
    call = run_standalone_call(session_.get_sequence_history(), std::move(call));
  // A single query may have read its rows at a timestamp before the session's catalog.
  if (is_lookup && session_.is_single_query() && can_request_round_)
    return call_after_catalog_read(session_, *this, request_task(std::move(call)));
  // An earlier statement's error must skip the call. A write does not wait for that, because each
  // default of a batch would cost a round.
  const bool waits =
      function.name == "nextval" && get_description().effect == StatementEffect::read;
  return request_task(std::move(call),
                      waits ? TaskOrder::after_earlier_statements : definition.order);
}

Task<std::vector<Row>> PendingStatement::read_virtual_table(const VirtualTable& table) {
  const auto& definition = static_cast<const VirtualTableDefinition&>(table);
  // A schema change checks the catalog's version when it locks it, or else when it ends. A shared
  // lock here would make concurrent changes deadlock.
  if (definition.shows_catalog && get_description().effect != StatementEffect::schema_change)
    co_await session_.get_transaction_catalog().read_listed(*this);
  Task<std::vector<Row>> read = definition.read(session_, table);
  if (definition.scope) read = session_.run_in_scope(*definition.scope, std::move(read));
  Task<std::vector<Row>> request = request_task(std::move(read));
  co_return co_await request;
}

Task<bool> PendingStatement::acquire_table_lease(std::shared_ptr<const Table> table,
                                                 bool refuses_waits) {
  if (!uses_table_leases(session_)) co_return false;
  Task<> request = request_void_task(sql::acquire_table_lease(session_, table, refuses_waits),
                                     TaskOrder::after_earlier_statements);
  co_await request;
  co_return true;
}

Task<> PendingStatement::wait_for_table_leases(std::vector<std::shared_ptr<const Table>> tables) {
  return request_void_task(sql::wait_for_table_leases(session_, std::move(tables)),
                           TaskOrder::after_earlier_statements);
}

std::uint32_t PendingStatement::get_process_id() const { return session_.get_process_id(); }

Task<> PendingStatement::lock_schema(std::uint64_t planned_version, proto::Precedence precedence) {
  Scheduler& scheduler = session_.get_scheduler();
  TransactionState& transaction = session_.get_transaction();
  TransactionCatalog& catalog = session_.get_transaction_catalog();
  const bool takes_lock = !scheduler.has_schema_lock();
  if (takes_lock) {
    transaction.get_schema_guard().release_lock();
    catalog.discard_pending_calls();
    SiteOperations operations;
    operations.push_back(
        {get_site_map().get_schema_lock_site(), make_schema_lock_operation(precedence)});
    co_await run_operations(std::move(operations), Continuation::more_rounds);
    transaction.discard_catalogs();
    Task<> check =
        request_void_task(catalog.confirm_decided(), TaskOrder::after_earlier_statements);
    co_await check;
  }
  scheduler.record_schema_lock();
  transaction.begin_schema_change(catalog.get_current());
  for (Savepoint& savepoint : savepoints_) {
    if (!savepoint.catalog) savepoint.catalog = catalog.get_current();
  }
  const std::uint64_t version = session_.get_unrecorded_catalog()->get_version();
  if (takes_lock && (version != planned_version || has_seen_other_catalog(session_, version))) {
    catalog.get_statement_snapshot().reset();
    if (has_effect_) throw Error(error_code::stale_catalog, "the catalog changed concurrently");
    throw OutdatedSchemaChange();
  }
}

bool PendingStatement::has_schema_lock() const {
  return session_.get_scheduler().has_schema_lock();
}

void PendingStatement::release_schema_lock() {
  CHECK(is_whole_transaction_);
  session_.get_scheduler().release_attempt_to_job();
}

Task<std::shared_ptr<void>> PendingStatement::share_schema_lock() {
  return request_task(sql::share_schema_lock(session_, /*has_deadline=*/false));
}

std::shared_ptr<const Catalog> PendingStatement::find_catalog_before_changes() const {
  const TransactionCatalog& catalog = session_.get_transaction_catalog();
  const bool has_changes =
      has_schema_lock() && !is_whole_transaction_ && catalog.get_changed() &&
      catalog.get_changed()->get_version() != catalog.get_cached()->get_version();
  return has_changes ? catalog.get_cached() : nullptr;
}

std::string PendingStatement::get_session_key() const {
  return session_.get_temporary_schema().make_session_key();
}

void PendingStatement::set_transaction_catalog(std::shared_ptr<const Catalog> catalog) {
  if (const auto rows = catalog->get_temporary_rows()) {
    catalog = std::make_shared<const Catalog>(
        select_database(catalog, session_.get_database().id)->remove_temporary_objects());
    session_.get_temporary_schema().set_objects({rows, catalog});
    reset_catalog_memos();
    // Only temporary objects have changed, unless `catalog` is later than the session's.
    const std::uint64_t version = session_.get_transaction_catalog().get_current()->get_version();
    if (!has_schema_lock() && !Catalog::is_later_version(catalog->get_version(), version)) return;
  }
  // Without the lock, a copy would hide other sessions' changes from the later statements.
  if (!session_.get_scheduler().has_schema_lock() && !is_whole_transaction_) return;
  session_.get_transaction_catalog().set_changed(std::move(catalog));
  reset_catalog_memos();
}

void PendingStatement::reset_catalog_memos() {
  session_.get_transaction_catalog().get_statement_snapshot().reset();
  session_.get_statement_memo().sizes.reset();
  session_.get_statement_memo().catalog_snapshots.clear();
}

Task<AutonomousResults> PendingStatement::run_autonomous_transactions(
    std::vector<SiteOperations> rounds) {
  has_autonomous_transactions_ = true;
  return request_task(session_.get_scheduler().run_autonomous_transactions(std::move(rounds)));
}

Task<std::vector<std::int64_t>> PendingStatement::allocate_identity_values(const Table& table,
                                                                           std::uint32_t column,
                                                                           std::size_t count) {
  return request_task(sql::allocate_identity_values(session_, table, column, count),
                      TaskOrder::before_next_round);
}

}  // namespace interlock::sql

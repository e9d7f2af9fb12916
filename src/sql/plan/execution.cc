#include "sql/plan/execution.h"

#include <absl/cleanup/cleanup.h>

#include "sql/operators/memory_grant.h"

namespace interlock::sql {
namespace {

constexpr kv::Work max_gateway_work = std::chrono::milliseconds(1);
// The gateway's thread parses the next rows of a COPY, and leaves these to a worker.
constexpr std::size_t max_gateway_value_count = 2000;
constexpr kv::Work worker_slice = std::chrono::milliseconds(10);

// Operations that nothing waits for are sent once there are this many.
constexpr std::size_t max_queued_operation_count = 4096;
constexpr std::size_t max_queued_bytes = std::size_t{32} << 20;

constexpr std::size_t result_page_bytes = std::size_t{256} << 10;

// What a large statement holds outside the structures that have grants: a result page, the buffers
// of its temporary file, and its share of the messages in flight.
constexpr std::size_t admission_bytes = std::size_t{4} << 20;
constexpr Duration admission_poll_interval = 20ms;
constexpr Duration admission_timeout = 10s;

Row extend_row(Row row, std::size_t size) {
  row.resize(size);
  return row;
}

Task<> restart_in_context(StatementContext& context, bool should_commit, Environment& environment) {
  co_await context.restart_transaction(should_commit);
  environment.transaction_timestamp = context.get_environment().transaction_timestamp;
}

// Errs on the high side, or a statement with many rounds would seem to grow.
std::size_t estimate_allocated_bytes(const SiteOperations& operations) {
  std::size_t byte_count = 2 * operations.capacity() * sizeof(SiteOperation);
  for (const SiteOperation& added : operations)
    byte_count += added.operation.get_allocated_bytes() + 192;
  return byte_count;
}

}  // namespace

// A second stack of the execution, whose scopes do not nest with those of its caller.
class Execution::Coroutine {
 public:
  Coroutine(Execution& execution, std::function<void()> body)
      : execution_(execution), fiber_(std::in_place, std::move(body)) {}
  ~Coroutine() {
    enter_scope([&] { fiber_.reset(); });
  }

  // Returns true if the body has ended.
  bool resume() {
    if (error_) throw Error(*error_);
    Coroutine* const caller = execution_.running_coroutine_;
    try {
      enter_scope([&] {
        for (fiber_->resume(); std::exchange(suspends_caller_, false); fiber_->resume()) {
          const ScopedValue running(execution_.running_coroutine_, caller);
          execution_.suspend_fiber();
        }
      });
    } catch (const Error& error) {
      error_ = error;
      throw;
    }
    return fiber_->is_done();
  }

  void suspend(bool suspends_caller) {
    suspends_caller_ = suspends_caller;
    fiber_->suspend();
  }

 private:
  void enter_scope(absl::FunctionRef<void()> action) {
    const ScopedValue running(execution_.running_coroutine_, this);
    // The next reader, and so what follows a round, is unknown.
    const ScopedValue later_work(execution_.continuation, Continuation::more_rounds);
    const ScopedValue probing(execution_.is_probing, false);
    std::vector<ReadMemo*>& memos = execution_.read_memos;
    const std::ptrdiff_t caller_memo_count = std::ssize(memos);
    for (ReadMemo* memo : read_memos_) {
      if (write_count_ != execution_.write_count_) memo->forget_reads();
      memos.push_back(memo);
    }
    const absl::Cleanup take_memos = [&] {
      read_memos_.assign(memos.begin() + caller_memo_count, memos.end());
      memos.resize(caller_memo_count);
      write_count_ = execution_.write_count_;
    };
    action();
  }

  Execution& execution_;
  std::vector<ReadMemo*> read_memos_;  // Those on its stack.
  std::uint64_t write_count_ = 0;      // When it last ran.
  bool suspends_caller_ = false;
  std::optional<Error> error_;
  std::optional<Fiber> fiber_;
};

Execution::Execution(std::shared_ptr<const CompiledPlan> plan, Row parameters,
                     StatementContext& context, std::function<void(Execution&)> body)
    : Frame(extend_row(std::move(parameters), plan->frame_size), own_environment,
            context.get_query_resources(), &plan->subqueries),
      home_site(context.get_home_site()),
      sites(context.get_site_map()),
      has_cursor(context.has_cursor()),
      cluster_version(context.get_cluster_version()),
      plan_(std::move(plan)),
      body_(std::move(body)),
      fiber_([this] {
        body_(*this);
        if (!queued_operations_.empty()) run_round(continuation);
        check_changes_consumed();
      }) {}

Task<> Execution::run(std::shared_ptr<Execution> execution, StatementContext& context) {
  Execution& self = *execution;
  if (self.reads_clock) co_await context.wait_for_clock_samples();
  Environment& environment = self.own_environment;
  environment = context.get_environment();
  environment.work_meter = &self;
  environment.reads_clock = self.reads_clock;
  environment.next_row_id_suffix = 0;
  // Statements that share a round overlap, so each has its own random numbers.
  for (std::uint64_t& word : environment.random_state) {
    word = context.get_environment().draw_random_bits();
  }
  if (self.has_cursor) self.cursor_state = context.get_cursor_state();
  kv::Work gateway_work =
      self.copied_values.size() > max_gateway_value_count ? kv::Work() : max_gateway_work;
  while (true) {
    if (gateway_work > kv::Work::zero()) {
      self.resume_fiber(gateway_work);
      gateway_work = self.allowed_work_;
    } else {
      std::function<void()> slice = [execution] { execution->resume_fiber(worker_slice); };
      co_await context.run_on_worker(std::move(slice));
      // A task is often followed by another, which the gateway's thread then serves at once.
      if (self.make_task_ != nullptr) gateway_work = max_gateway_work / 8;
    }
    std::uint32_t& row_id_run_count = context.get_environment().row_id_run_count;
    row_id_run_count = std::max(row_id_run_count, environment.row_id_run_count);
    std::int64_t& min_clock_time = context.get_environment().min_clock_time;
    min_clock_time = std::max(min_clock_time, environment.min_clock_time);
    context.record_site_reads(self.sites.take_reads());
    if (std::exchange(self.has_new_effect_, false)) context.record_effect();
    if (self.exception_) std::rethrow_exception(self.exception_);
    if (self.fiber_.is_done()) co_return;
    if (self.make_task_ == nullptr) continue;

    Task<> task = (*std::exchange(self.make_task_, nullptr))(context);
    try {
      co_await task;
      if (context.has_committed()) {
        self.must_not_fail = true;
        self.meter_.set_may_fail(false);
      }
    } catch (const Error& error) {
      if (self.savepoint_count_ == 0 || !context.can_recover_from(error)) throw;
      self.task_error_ = error;
      self.needs_rollback_ = true;
    }
    const Environment& current = context.get_environment();
    environment.time_zone = current.time_zone;
    environment.output_style = current.output_style;
    environment.is_read_only = current.is_read_only;
    environment.min_clock_time = std::max(environment.min_clock_time, current.min_clock_time);
    if (self.has_cursor) self.cursor_state = context.get_cursor_state();
    if (self.has_cursor && self.write_footprint)
      self.write_footprint->merge_footprint(context.take_cursor_footprint());
    if (std::exchange(self.has_waited_, false)) gateway_work = max_gateway_work;
  }
}

void Execution::resume_fiber(kv::Work allowed_work) noexcept {
  allowed_work_ = allowed_work;
  meter_.restart_clock();
  const kv::QueryMeter::Scope scope(&meter_);
  try {
    fiber_.resume();
  } catch (const Error&) {
    exception_ = std::current_exception();
  } catch (const std::exception& exception) {
    exception_ = std::make_exception_ptr(Error(error_code::internal_error, exception.what()));
  }
}

void Execution::suspend_fiber() {
  running_coroutine_ != nullptr ? running_coroutine_->suspend(true) : fiber_.suspend();
}

bool Execution::resume_coroutine(const void* owner, const std::function<void()>& body) {
  std::shared_ptr<Coroutine>& entry = coroutines_[owner];
  if (!entry) entry = std::make_shared<Coroutine>(*this, body);
  // The copy makes a coroutine outlive the one whose stack resumes it.
  const bool has_ended = std::shared_ptr(entry)->resume();
  if (has_ended) discard_coroutine(owner);
  return has_ended;
}

void Execution::yield_coroutine() { running_coroutine_->suspend(false); }

void Execution::charge_work(kv::Work work) {
  allowed_work_ -= work;
  if (allowed_work_ <= kv::Work::zero()) suspend_fiber();
}

void Execution::use_context(absl::FunctionRef<Task<>(StatementContext&)> make_task) {
  own_environment.charge_work(std::chrono::microseconds(1));
  make_task_ = &make_task;
  suspend_fiber();
  if (task_error_) throw std::exchange(task_error_, std::nullopt).value();
}

std::uint64_t Execution::add_savepoint() {
  wait_for_queue();
  check_changes_consumed();
  const auto savepoint = get_from_context<std::uint64_t>(
      [](StatementContext& context) { return context.add_savepoint(); });
  ++savepoint_count_;
  if (scope_tracker) scope_tracker->add_savepoint();
  return savepoint;
}

void Execution::end_savepoint(std::uint64_t savepoint, bool rolls_back) {
  --savepoint_count_;
  if (rolls_back) {
    needs_rollback_ = false;
    changed_rows.clear();
    clear_queue();
    clear_read_memos();
  }
  use_context(
      [&](StatementContext& context) { return context.end_savepoint(savepoint, rolls_back); });
  if (scope_tracker) scope_tracker->end_savepoint(rolls_back);
}

void Execution::restart_transaction(bool should_commit) {
  const auto scope = add_later_work(*this, Continuation::more_rounds);
  wait_for_queue();
  check_changes_consumed();
  use_context([&](StatementContext& context) {
    return restart_in_context(context, should_commit, own_environment);
  });
  clear_read_memos();
  if (definition_check != nullptr) submit({{home_site, *definition_check}});
}

bool Execution::can_defer_error(const Error& error) const {
  // These classes are aborts, exceeded limits, cancellation and internal errors.
  const std::string_view error_class = std::string_view(error.code).substr(0, 2);
  return !needs_rollback_ && error.code != error_code::stale_catalog && error_class != "40" &&
         error_class != "53" && error_class != "54" && error_class != "57" && error_class != "XX";
}

kv::Operation* Execution::find_only_operation(std::size_t previous_count) {
  // An operation whose result may never be needed must not fail.
  if (submitted_count_ != previous_count + 1 || !last_primary_index_ || is_running_in_advance)
    return nullptr;
  kv::Operation& operation = queued_operations_[*last_primary_index_].operation;
  return operation.page_bytes == 0 ? &operation : nullptr;
}

void Execution::send_full_page() {
  if (is_nested && result.rows.get_bytes().size() >= result_page_bytes) result.rows = {};
  if (result.rows.get_bytes().size() >= result_page_bytes) send_page();
}

void Execution::begin_routine(const logical::Call& call) {
  for (const auto& [id, value] : call.arguments) values[id] = evaluate(value);
  if (!scope_tracker) return;
  scope_tracker->check_routine_objects();
  if (call.own_path_frame) scope_tracker->enter_frame(*call.own_path_frame);
}

void Execution::begin_routine_statement(const logical::RoutineStatement& statement) const {
  if (scope_tracker && statement.assumptions)
    scope_tracker->check_statement(*statement.assumptions);
  if (!statement.is_write) return;
  if (!own_environment.is_read_only || is_dry_run) return;
  throw Error(error_code::read_only_sql_transaction,
              "cannot write or lock rows in a read-only transaction");
}

void Execution::send_page() {
  record_effect();
  if (has_cursor) {  // No read may wait in the queue while other statements write.
    const auto scope = add_later_work(*this, Continuation::more_rounds);
    wait_for_queue();
  }
  const std::uint64_t change_count = cursor_state.change_count;
  meter_.disown_bytes(result.rows.get_allocated_bytes());
  // Results that were not paged stay here during the wait, and may have met no checkpoint yet.
  constexpr std::size_t max_paged_bytes = std::size_t{24} << 20;
  if (!has_cursor && (must_not_fail || meter_.get_byte_count() > max_paged_bytes))
    kv::QueryMeter::count_estimated_work({});
  // While a cursor waits for its client, its memory counts toward the budget of cursors instead.
  std::optional<std::size_t> released_bytes;
  const absl::Cleanup reserve_again = [&] {
    if (!released_bytes) return;
    get_resources().get_memory().reserve(*released_bytes);
    --get_resources().get_suspended_cursor_count();
  };
  use_context([&](StatementContext& context) {
    if (has_cursor) {
      context.set_suspended_bytes(meter_.get_byte_count());
      meter_.release_reservation();
      get_resources().get_memory().release(released_bytes.emplace(get_reserved_bytes()));
      ++get_resources().get_suspended_cursor_count();
    }
    return context.send_rows(std::exchange(result.rows, {}));
  });
  if (cursor_state.change_count == change_count) return;
  clear_read_memos();
  clear_subquery_results(routine_subqueries);
}

std::uint64_t Execution::get_awaited_row_count() const {
  if (routine_fetch_count != 0) return routine_fetch_count;
  if (!has_cursor) return no_row_limit;
  const std::uint64_t row_count = result.rows.size();
  return std::max(cursor_state.requested_row_count, row_count + 1) - row_count;
}

void Execution::wait_for_admission() {
  if (admission_.get_size() != 0 || must_not_fail) return;
  for (Duration waited{}; !admission_.try_resize(admission_bytes);
       waited += admission_poll_interval) {
    if (waited >= admission_timeout) {
      throw make_memory_error(*this, fmt::format("the query has waited for {} s", waited / 1s));
    }
    use_context(
        [](StatementContext& context) { return context.sleep_for(admission_poll_interval); });
  }
}

RequestPointer Execution::submit(SiteOperations operations, std::optional<PlanTrace::Step> step) {
  RequestPointer request = submit_secondary(std::move(operations), std::move(step));
  submitted_count_ += request->operation_count;
  if (request->operation_count != 0) last_primary_index_ = queued_operations_.size() - 1;
  return request;
}

RequestPointer Execution::submit_secondary(SiteOperations operations,
                                           std::optional<PlanTrace::Step> step) {
  if (!replication_.can_share_round(operations)) {
    if (is_probing) throw ProbeInterruption();
    run_round(Continuation::more_rounds);
  }
  if (!is_probing && (queued_operations_.size() >= max_queued_operation_count ||
                      queued_bytes_ >= max_queued_bytes)) {
    run_round(Continuation::more_rounds);
  }

  auto request = std::make_shared<Request>(Request{operations.size(), operations.empty()});
  // Only for a write does the session then lower the minimum to that of its cursors.
  if (is_write) numbered_statements.annotate_writes(operations);
  for (const SiteOperation& added : operations) {
    queued_bytes_ += added.operation.get_byte_count();
    is_clock_sample_queued_ |= added.operation.get_summary().samples_clock;
    if (write_footprint) write_footprint->add_operation(added.operation);
  }
  replication_.add_operations(operations, queued_operations_.size());
  if (step) trace->add_step(std::move(*step), queued_operations_.size(), operations.size());
  if (queued_operations_.empty()) {
    queued_operations_ = std::move(operations);
  } else {
    std::ranges::move(operations, std::back_inserter(queued_operations_));
  }
  if (!request->is_done) queued_requests_.push_back(request);
  return request;
}

const OperationResults& Execution::wait_for(const Request& request) {
  if (!request.is_done) wait_for_queue();
  return request.results;
}

void Execution::wait_for_queue() {
  if (is_probing) throw ProbeInterruption();
  if (queued_operations_.empty()) return;
  // Another read may still have to ask for its next page.
  run_round(has_paused_read_ ? Continuation::more_rounds : continuation);
}

void Execution::wait_for_locks() {
  if (are_locks_queued_) wait_for_queue();
  wait_for_sent_locks();
}

void Execution::wait_for_sent_locks() {
  if (is_dry_run || std::exchange(are_sent_locks_granted_, true)) return;
  use_context([](StatementContext& context) { return context.wait_for_locks(); });
}

RequestPointer Execution::find_read(const std::string& key) const {
  for (const ReadMemo* memo : read_memos) {
    for (const auto* requests : {&memo->requests, &memo->numbered_requests}) {
      if (const auto entry = requests->find(key); entry != requests->end()) return entry->second;
    }
  }
  return nullptr;
}

std::int64_t Execution::get_memo_clock_time(const void* owner) {
  for (const ReadMemo* memo : read_memos) {
    if (const auto entry = memo->clock_times.find(owner); entry != memo->clock_times.end())
      return entry->second;
  }
  const std::int64_t time = own_environment.read_clock();
  if (is_probing) probe_memo->clock_times.emplace(owner, time);
  return time;
}

void Execution::forget_reads() {
  record_effect();
  clear_read_memos();
}

void Execution::clear_read_memos() {
  ++write_count_;
  for (ReadMemo* memo : read_memos) memo->forget_reads();
}

void Execution::check_changes_consumed() const {
  if (changed_rows.empty()) return;
  throw Error(error_code::internal_error,
              "a write has changed rows whose moves and keys the statement did not complete");
}

void Execution::run_round(Continuation later_work) {
  // Neither COMMIT nor a later statement may join the round of an incomplete statement.
  if (completion_run != nullptr) later_work = Continuation::more_rounds;
  if (later_work != Continuation::more_rounds) check_changes_consumed();
  const ReplicationRound replication = std::exchange(replication_, {});
  if (!replication.has_writes() || sites.find_only_site() != 0)
    return send_queue(later_work, nullptr);
  send_queue(Continuation::more_rounds, &replication);
  if (!queued_operations_.empty() || is_dry_run) send_queue(later_work, nullptr);
}

void Execution::send_queue(Continuation later_work, const ReplicationRound* replication) {
  must_not_fail = is_write && later_work == Continuation::cannot_fail;
  meter_.set_may_fail(!must_not_fail);
  // A small statement saves the estimate.
  if (meter_.get_byte_count() + queued_bytes_ >= result_page_bytes) {
    meter_.disown_bytes(estimate_allocated_bytes(queued_operations_));
  }
  OperationResults results(is_dry_run ? queued_operations_.size() : 0);
  if (!is_dry_run) {
    results = get_from_context<OperationResults>([&](StatementContext& context) {
      has_waited_ = true;
      if (trace) return trace->run_operations(context, std::move(queued_operations_), later_work);
      return context.run_operations(std::move(queued_operations_), later_work);
    });
  }
  if (trace) trace->end_round(later_work, results);
  for (const proto::OperationResult& result : results) {
    meter_.adopt_bytes(kv::QueryMeter::get_allocated_bytes(result.data()));
    has_paused_read_ |= !result.resume_key().empty();
  }
  SiteOperations copies;
  if (replication != nullptr)
    copies = replication->build_operations(results, sites.list_sites(SiteRole::catalog));
  auto next_result = std::make_move_iterator(results.begin());
  for (const RequestPointer& request : queued_requests_) {
    const auto count = static_cast<std::ptrdiff_t>(request->operation_count);
    for (std::ptrdiff_t index = 0; index < count && !request->has_known_changes; ++index)
      changed_rows += next_result[index].changed_rows();
    request->is_done = true;
    if (queued_requests_.size() == 1 && count == std::ssize(results)) {
      request->results = std::move(results);
      break;
    }
    if (request.use_count() > 1) request->results.assign(next_result, next_result + count);
    next_result += count;
  }
  clear_queue();
  are_sent_locks_granted_ = false;
  if (clock_observer_count != 0) wait_for_sent_locks();
  if (replication == nullptr || (copies.empty() && !is_dry_run)) return;
  if (trace)
    trace->add_step(replication->describe_step(sites.list_sites(SiteRole::catalog)), 0,
                    copies.size());
  queued_operations_ = std::move(copies);
}

void Execution::clear_queue() {
  queued_operations_.clear();
  queued_requests_.clear();
  last_primary_index_.reset();
  replication_ = {};
  queued_bytes_ = 0;
  is_clock_sample_queued_ = are_locks_queued_ = false;
}

}  // namespace interlock::sql

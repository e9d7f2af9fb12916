#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/fiber.h"
#include "base/task.h"
#include "kv/query_meter.h"
#include "sql/execute/plan_compiler.h"
#include "sql/plan/numbered_statements.h"
#include "sql/plan/plan_trace.h"
#include "sql/plan/replication.h"
#include "sql/plan/scope_tracker.h"
#include "sql/plan/statement.h"
#include "sql/plan/write_footprint.h"

namespace interlock::sql {

class CompletionRun;

// Operations that one operator has queued, and then their results.
struct Request {
  std::size_t operation_count = 0;
  bool is_done = false;
  OperationResults results;
  bool has_known_changes = false;  // So those that its sites report are ignored.
};

using RequestPointer = std::shared_ptr<Request>;
// The reads that probes have requested (read_ahead.h).
struct ReadMemo {
  void forget_reads() {
    requests.clear();
    clock_times.clear();
  }

  absl::flat_hash_map<std::string, RequestPointer> requests;  // By operator and arguments.
  // Those with a read_statement_number, which no write changes.
  absl::flat_hash_map<std::string, RequestPointer> numbered_requests;
  absl::flat_hash_map<const void*, std::int64_t> clock_times;  // Of their spans, by operator.
};
// Ends a probe that needs a result which has not arrived.
struct ProbeInterruption {};

// A base class, because Frame refers to it. The session's own copy may change while a worker runs.
struct ExecutionEnvironment {
  Environment own_environment;
};

// One execution of a plan at a gateway.
//
// The operators run on a fiber and never use the session. Whenever they need it, they leave a task
// and suspend, and run() awaits that task on the gateway's thread. So the fiber can run on any
// thread: after a millisecond of work it continues on workers, in slices. Between any two slices
// the session may end the statement, which unwinds the fiber.
class Execution final : private ExecutionEnvironment, public Frame, private kv::WorkMeter {
 public:
  Execution(std::shared_ptr<const CompiledPlan> plan, Row parameters, StatementContext& context,
            std::function<void(Execution&)> body);

  // Runs the body, and then the operations that it has left in the queue. Throws Error.
  static Task<> run(std::shared_ptr<Execution> execution, StatementContext& context);

  static Execution& from(Frame& frame) { return static_cast<Execution&>(frame); }

  // The rest is for the fiber.

  // Queues `operations` for the next round. They run even if nothing waits for them.
  // `step` describes them if there is a trace.
  RequestPointer submit(SiteOperations operations, std::optional<PlanTrace::Step> step = {});
  // As submit(), for the operations that complete a write. get_submitted_count() omits them.
  RequestPointer submit_secondary(SiteOperations operations,
                                  std::optional<PlanTrace::Step> step = {});
  // Runs a round, unless the results have arrived already.
  const OperationResults& wait_for(const Request& request);

  bool has_queued_operations() const { return !queued_operations_.empty(); }
  void wait_for_queue();
  // Follows each statement of a routine, so that the next one reads no earlier time than its sites.
  void wait_for_clock_samples() {
    if (is_clock_sample_queued_) wait_for_queue();
  }

  // Follows the start of a routine's statement that reads or changes existing rows.
  void record_queued_locks() { are_locks_queued_ = has_queued_operations(); }
  // Returns once the earlier statements have their locks. A clock_timestamp() from before a lock
  // wait would accept a lease that the lock's holder has revoked.
  void wait_for_locks();
  void wait_for_sent_locks();  // The same, but it leaves the queue.

  std::size_t get_submitted_count() const { return submitted_count_; }
  // Returns the operation that was submitted since get_submitted_count() was `previous_count`, if
  // there is only one, it has not been sent, and it returns all its rows at once.
  kv::Operation* find_only_operation(std::size_t previous_count);
  // For a write that submits nothing: find_only_operation() must not return one of its input.
  void mark_empty_write() { last_primary_index_.reset(); }

  // Until end_savepoint(), the error of a round or a task is thrown on the fiber if the transaction
  // survives it. Savepoints nest.
  std::uint64_t add_savepoint();
  void end_savepoint(std::uint64_t savepoint, bool rolls_back);
  // True from such an error until the rollback.
  bool needs_rollback() const { return needs_rollback_; }
  // True if `error`, which was thrown on the fiber, is that of a value and left the transaction
  // intact. It need not be reported unless the value is used.
  bool can_defer_error(const Error& error) const;

  // Runs the queue, and continues in a new transaction. No lazy cursor may be open.
  void restart_transaction(bool should_commit);

  // Returns null unless a probe has made the read with `key`.
  RequestPointer find_read(const std::string& key) const;
  // Returns the clock_timestamp() for the spans of `owner`. It is that of the first probe, so that
  // a read finds the request of its own probe.
  std::int64_t get_memo_clock_time(const void* owner);
  // Precedes every write, which could change the results of such reads.
  void forget_reads();
  void clear_read_memos();  // The same, for a write of another statement.
  std::uint64_t get_write_count() const { return write_count_; }  // Calls of forget_reads().

  // Awaits a task on the gateway's thread. Its error ends the statement, but see add_savepoint().
  // The task must copy what it keeps: memory that leaves the fiber would count as the statement's.
  void use_context(absl::FunctionRef<Task<>(StatementContext&)> make_task);
  template <typename T>
  T get_from_context(absl::FunctionRef<Task<T>(StatementContext&)> make_task) {
    std::optional<T> value;
    use_context([&](StatementContext& context) { return store_value(make_task(context), value); });
    return std::move(*value);
  }

  // Sends the rows of `result` to the client if they fill a page.
  void send_full_page();
  void send_page();
  // These precede a routine's call, and each of its statements. They throw Error.
  void begin_routine(const logical::Call& call);
  void begin_routine_statement(const logical::RoutineStatement& statement) const;
  // Precedes a write, or anything else that must happen only once in a statement.
  void record_effect() {
    has_new_effect_ = true;
    is_repeatable = false;
  }

  std::uint64_t get_awaited_row_count() const override;
  void wait_for_admission() override;
  bool resume_coroutine(const void* owner, const std::function<void()>& body) override;
  void yield_coroutine() override;
  void discard_coroutine(const void* owner) override { coroutines_.erase(owner); }

  StatementResult result;  // Without the rows that were sent already.
  const SiteId home_site;
  SiteReader sites;
  const bool has_cursor;
  const ClusterVersion cluster_version;
  Row copied_values;                        // The rows of COPY FROM, concatenated.
  std::string changed_rows;                 // Those that write_completion.h has yet to consume.
  CompletionRun* completion_run = nullptr;  // Of the innermost statement that is incomplete.
  const kv::Operation* definition_check = nullptr;  // See Statement::get_definition_check().
  bool returns_rows = false;
  bool is_nested = false;  // Its rows are not for the client.
  bool is_staged = false;  // See staged_insert.h.
  bool is_write = false;   // The statement writes.
  bool reads_clock = false;
  bool is_repeatable = true;                // By a ScopeTracker. See record_effect().
  bool may_change_schema = false;           // No running statement uses a table. See late_plan.h.
  std::size_t utility_statement_count = 0;  // Each may have changed the schema.
  // Set by a ScopeTracker. No handler may catch its error, which PostgreSQL would not raise.
  bool has_outdated_binding = false;
  int clock_observer_count = 0;  // While it is not 0, wait_for_sent_locks() follows each round.
  CursorState cursor_state;
  // Not 0 while the cursor of a routine runs (routine_cursor.h): the rows that its fetch lacks.
  std::uint64_t routine_fetch_count = 0;
  std::span<const std::uint32_t> routine_subqueries;  // A write beside the cursor outdates these.
  NumberedStatements numbered_statements;
  std::unique_ptr<WriteFootprint> write_footprint;  // Only for a plan with a LockedRowCheck.
  std::uint64_t max_row_count = no_row_limit;       // A longer result is an error.
  std::unique_ptr<PlanTrace> trace;                 // Only for EXPLAIN.
  std::unique_ptr<ScopeTracker> scope_tracker;      // Only for a plan with scope changes.
  std::vector<ReadMemo*> read_memos;
  ReadMemo* probe_memo = nullptr;  // Takes new reads while is_probing.

 private:
  friend class LatePlan;
  class Coroutine;

  template <typename T>
  static Task<> store_value(Task<T> task, std::optional<T>& value) {
    value.emplace(co_await task);
  }

  void charge_work(kv::Work work) override;
  void run_round(Continuation later_work);
  // Queues the operations of `replication` afterwards, unless that is null.
  void send_queue(Continuation later_work, const ReplicationRound* replication);
  void clear_queue();
  // Throws Error if `changed_rows` has any. A commit or a savepoint would lose what they require.
  void check_changes_consumed() const;
  void resume_fiber(kv::Work allowed_work) noexcept;
  // Suspends the running coroutines, and then `fiber_`.
  void suspend_fiber();

  std::shared_ptr<const CompiledPlan> plan_;
  std::function<void(Execution&)> body_;
  SiteOperations queued_operations_;
  std::vector<RequestPointer> queued_requests_;
  ReplicationRound replication_;  // Follows the round of queued_operations_.
  std::size_t queued_bytes_ = 0;
  std::size_t submitted_count_ = 0;
  std::uint64_t write_count_ = 0;
  std::optional<std::size_t> last_primary_index_;  // In queued_operations_.
  int savepoint_count_ = 0;
  std::optional<Error> task_error_;
  bool needs_rollback_ = false;
  bool has_paused_read_ = false;
  bool is_clock_sample_queued_ = false;
  bool are_locks_queued_ = false;
  bool are_sent_locks_granted_ = false;
  MemoryReservation admission_ = make_reservation();
  kv::QueryMeter meter_{get_resources().get_measured_memory(), *this};

  kv::Work allowed_work_{};  // Until the fiber must leave its thread.
  const absl::FunctionRef<Task<>(StatementContext&)>* make_task_ = nullptr;
  bool has_new_effect_ = false;  // The StatementContext has yet to record it.
  bool has_waited_ = false;      // The last task was a round.
  std::exception_ptr exception_;
  Coroutine* running_coroutine_ = nullptr;  // The innermost.
  absl::flat_hash_map<const void*, std::shared_ptr<Coroutine>> coroutines_;
  Fiber fiber_;  // Last, because its stack refers to the other members.
};

}  // namespace interlock::sql

#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kv/query_resources.h"
#include "sql/expression/evaluator.h"
#include "sql/logical/logical_plan.h"
#include "sql/operators/continuation.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {

class SubqueryPlan;
// By position in LogicalPlan::subqueries. Null for one that nothing evaluates here.
using SubqueryPlans = std::vector<std::shared_ptr<const SubqueryPlan>>;

// All that changes during one execution of a plan, at a gateway or at a site. Methods throw Error.
class Frame : public SubqueryEvaluator {
 public:
  Frame(Row initial_values, Environment& environment, kv::QueryResources& resources,
        const SubqueryPlans* subqueries = nullptr);
  Frame(const Frame&) = delete;
  Frame& operator=(const Frame&) = delete;

  const EvaluationContext& get_context() const { return context_; }
  Value evaluate(const Expression& expression) { return evaluate_expression(expression, context_); }
  // Returns true if every one of `conditions` is true.
  bool evaluate_all(std::span<const Expression> conditions) {
    return std::ranges::all_of(conditions, [&](const Expression& condition) {
      return evaluate_condition(condition, context_);
    });
  }
  Value evaluate_subquery(const Expression& subquery, const EvaluationContext& context) final;
  const SubqueryPlan& get_subquery(std::uint32_t index) const { return *subqueries_->at(index); }

  // Every loop over rows calls it, so that the thread can interrupt the execution.
  void charge_row(std::size_t byte_count = 0) {
    context_.environment.charge_work(kv::Work(100 + byte_count));
  }

  // Appends the values of `columns` to `record`.
  void save_columns(const ColumnIds& columns, std::string& record) const {
    for (const ColumnId column : columns) append_value(record, values[column]);
  }
  // Sets `columns` from the start of `record`, and returns the rest of it.
  std::string_view load_columns(const ColumnIds& columns, std::string_view record) {
    charge_row(record.size());
    for (const ColumnId column : columns) consume_value(record, values[column]);
    return record;
  }
  // Appends an encoding that is equal for rows whose `columns` are not distinct.
  void append_key(const ColumnIds& columns, std::string& key) const;

  // Returns what `owner`, a part of the plan, keeps between calls. The first call constructs it.
  template <typename State, typename... Arguments>
  State& get_state(const void* owner, Arguments&&... arguments) {
    std::shared_ptr<void>& state = states_[owner];
    if (!state) state = std::make_shared<State>(std::forward<Arguments>(arguments)...);
    return *static_cast<State*>(state.get());
  }
  // What belongs to one plan. A late statement runs in the frame of its routine with its own.
  struct PlanState {
    Row values;
    const SubqueryPlans* subqueries = nullptr;
    absl::flat_hash_map<const void*, std::shared_ptr<void>> states;
  };
  void swap_plan_state(PlanState& other);

  // Makes the next evaluation of each of `subqueries` run its query again.
  void clear_subquery_results(std::span<const std::uint32_t> subqueries) {
    for (const std::uint32_t index : subqueries) states_.erase((*subqueries_)[index].get());
  }

  // Records that `owner`, a part of the plan, starts. Returns true if a probe starts it, and an
  // earlier probe of the same chunk has too. Then it runs for each row, and should share its
  // rounds.
  bool record_probed_start(const void* owner) {
    return is_probing && !probed_owners.insert(owner).second;
  }

  kv::QueryResources& get_resources() { return resources_; }
  // Returns an empty share of QueryResources::get_memory(), which the frame must outlive.
  MemoryReservation make_reservation() {
    return MemoryReservation(resources_.get_memory(), &reserved_bytes_);
  }
  std::size_t get_reserved_bytes() const { return reserved_bytes_; }
  // Writes `bytes` to the execution's temporary file, and returns their offset.
  std::uint64_t write_temporary(std::string_view bytes);
  void read_temporary(std::uint64_t offset, std::span<char> bytes);
  // Lets a later write reuse the space of an earlier one.
  void release_temporary(std::uint64_t offset, std::size_t byte_count);
  bool can_spill();

  // Returns how many more rows of the result the client of a cursor waits for, and at least 1.
  virtual std::uint64_t get_awaited_row_count() const { return no_row_limit; }

  // Precedes the use of more than a little memory. At a gateway, the first call waits until the
  // node has some. A site has few threads, which bound its executions.
  virtual void wait_for_admission() {}

  // Only a gateway has coroutines. Each belongs to a part of the plan, `owner`.
  //
  // Runs `body`, or continues it, until it calls yield_coroutine() or ends. Returns true if it has
  // ended. Every call after an error throws that error.
  virtual bool resume_coroutine(const void* /*owner*/, const std::function<void()>& /*body*/) {
    throw_malformed_encoding();
  }
  virtual void yield_coroutine() {}
  virtual void discard_coroutine(const void* /*owner*/) {}

  Row values;  // By ColumnId. It is never resized.

  // What the execution does after the round for which an operator waits now.
  Continuation continuation = Continuation::cannot_fail;
  // The transaction may have committed, so running out of memory must not fail the statement.
  bool must_not_fail = false;
  // A read that lacks its result ends the evaluation instead of waiting (plan/read_ahead.h).
  bool is_probing = false;
  absl::flat_hash_set<const void*> probed_owners;  // See record_probed_start().
  // A subquery or a probe runs before a row needs it, so its error must not end the attempt.
  bool is_running_in_advance = false;
  bool has_leading_subquery_failed = false;  // It raised the error that is being thrown.
  bool is_dry_run = false;                   // For EXPLAIN: every loop ends early.

  // At a site. An operator that holds more than a page sets is_page_full, which ends the scan.
  std::size_t page_bytes = 0;  // 0 means no limit.
  bool is_page_full = false;

 private:
  EvaluationContext context_;
  kv::QueryResources& resources_;
  const SubqueryPlans* subqueries_;
  std::size_t reserved_bytes_ = 0;
  std::unique_ptr<kv::TemporaryFile> temporary_file_;
  std::uint64_t temporary_bytes_ = 0;
  absl::flat_hash_map<std::size_t, std::vector<std::uint64_t>> free_offsets_;  // By extent size.
  // Last, because the states release their memory and extents.
  absl::flat_hash_map<const void*, std::shared_ptr<void>> states_;
};

// Gives a variable another value until the end of the scope.
template <typename T>
class [[nodiscard]] ScopedValue {
 public:
  ScopedValue(T& variable, T value)
      : variable_(variable), saved_(std::exchange(variable, std::move(value))) {}
  ScopedValue(const ScopedValue&) = delete;
  ScopedValue& operator=(const ScopedValue&) = delete;
  ~ScopedValue() { variable_ = saved_; }

 private:
  T& variable_;
  T saved_;
};

// Records that work of the kind `later_work` follows every wait in the scope.
inline ScopedValue<Continuation> add_later_work(Frame& frame, Continuation later_work) {
  return {frame.continuation, std::min(frame.continuation, later_work)};
}

}  // namespace interlock::sql

#include "sql/plan/write_completion.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "sql/logical/referential_action.h"
#include "sql/operators/memory_grant.h"
#include "sql/operators/spool.h"
#include "sql/plan/action_preconditions.h"
#include "sql/plan/deferred_checks.h"
#include "sql/plan/site_read.h"
#include "sql/plan/site_write.h"

namespace interlock::sql {
namespace {

using logical::TriggerSource;

// Each of these keys has its own operation, which needs no answer, so COMMIT can join the round.
// More keys are looked up together, and COMMIT follows.
constexpr std::size_t max_direct_check_count = 64;

bool are_equal(const Value& left, const Value& right) { return compare_values(left, right) == 0; }

bool keeps_columns(const ChangedRow& change, std::span<const std::uint32_t> columns,
                   absl::FunctionRef<bool(const Value&, const Value&)> are_same) {
  return !change.old_row.empty() && !change.new_row.empty() &&
         std::ranges::all_of(columns, [&](std::uint32_t column) {
           return are_same(change.old_row[column], change.new_row[column]);
         });
}

bool has_any_action(const ForeignKey& key) {
  return has_action(key, true) || has_action(key, false);
}

Task<> use_deferred_checks(StatementContext& context,
                           absl::FunctionRef<void(DeferredChecks&)> function) {
  function(context.get_deferred_checks());
  co_return;
}

}  // namespace

// The completion of one run of a statement.
class CompletionRun {
 public:
  CompletionRun(Execution& execution, const WriteCompletion& completion)
      : execution_(execution),
        completion_(completion),
        grant_(execution),
        written_keys_(execution) {}

  WrittenKeys& get_written_keys() { return written_keys_; }

  void complete_write(bool awaits_reports) {
    if (awaits_reports) execution_.wait_for_queue();
    const std::string changes = std::exchange(execution_.changed_rows, {});
    first_open_action_ = actions_.size();
    close_checks();
    ChangedRow change;
    for (std::string_view unread = changes; !unread.empty();) {
      consume_changed_row(unread, change);
      add_change(completion_.get_table_plan(change.table_id), change);
      keep_for_triggers(change);
    }
    submit_moves_and_entries();
  }

  void add_triggers(std::function<void()> fire) { triggers_.push_back(std::move(fire)); }

  void complete_statement(bool has_routine_write) {
    may_have_changed_child_ = has_routine_write;
    is_running_actions_ = true;
    while (!actions_.empty()) run_level();
    close_checks();
    check_keys(earlier_work_);
    for (const std::function<void()>& fire : triggers_) fire();
    fire_reported_triggers(TriggerSource::action_row);
  }

  // Precedes the write. Of the triggers for one kind of change, only the first write's count.
  void listen_for_changes(std::span<const CompiledTrigger> triggers) {
    decltype(listeners_) added;
    for (const CompiledTrigger& trigger : triggers) {
      if (trigger.source == TriggerSource::upserted_row ||
          trigger.source == TriggerSource::action_row)
        added[{trigger.source, trigger.rows.table->id, trigger.event}].push_back(&trigger);
    }
    listeners_.merge(added);
  }

  // Fires those for `table_id`, or for every table if that is 0.
  void fire_reported_triggers(TriggerSource source, std::uint64_t table_id = 0) {
    for (const auto& [triggers, change] : reported_changes_) {
      if (triggers->front()->source != source || (table_id != 0 && change.table_id != table_id))
        continue;
      for (const CompiledTrigger* trigger : *triggers) {
        const auto old_row = execution_.values.begin() + trigger->rows.first_column;
        std::ranges::copy(change.old_row, old_row);
        std::ranges::copy(change.new_row, old_row + std::ssize(trigger->rows.table->columns));
        trigger->call->start_and_run(execution_, [] { return true; });
      }
    }
  }

 private:
  // The checks of one foreign key.
  struct Work {
    const ForeignKeyPlan* plan = nullptr;
    KeySet required_keys;    // Children have gained them.
    KeySet removed_keys;     // The parent has lost them, but may have regained them.
    KeySet restricted_keys;  // No child may have them.
    KeySet defaulted_keys;   // As `removed_keys`, but part of an action, and so never deferred.
  };

  // What one write of a parent requires of the children of one foreign key.
  struct Action {
    const ForeignKeyPlan* plan = nullptr;
    KeySet deleted_keys;
    std::vector<KeyUpdate> updates;
    // The checks of earlier writes on the child's table. They must not see what the action does.
    std::vector<Work> earlier_work;
  };

  struct Move {
    const Program* program = nullptr;
    std::vector<Row> rows;
  };

  void keep_for_triggers(const ChangedRow& change) {
    if (listeners_.empty() || (change.old_row.empty() && change.new_row.empty())) return;
    const auto triggers = listeners_.find(
        {is_running_actions_ ? TriggerSource::action_row : TriggerSource::upserted_row,
         change.table_id,
         change.old_row.empty()   ? Trigger::on_insert
         : change.new_row.empty() ? Trigger::on_delete
                                  : Trigger::on_update});
    if (triggers == listeners_.end()) return;
    reserve_memory(estimate_row_bytes(change.old_row) + estimate_row_bytes(change.new_row));
    reported_changes_.emplace_back(&triggers->second, change);
  }

  void add_change(const WriteCompletion::TablePlan& plan, const ChangedRow& change) {
    const std::size_t byte_count = estimate_row_bytes(change.new_row);
    execution_.charge_row(byte_count);
    if (is_moved(*plan.table, change.old_row, change.new_row)) {
      reserve_memory(byte_count);
      const Value& site = change.new_row[plan.table->get_primary_key().columns.front()];
      auto& [program, rows] = moves_[{
          plan.table->id, get_row_site(*plan.table, site, execution_.home_site, execution_.sites)}];
      program = &plan.insert_program.value();
      rows.push_back(change.new_row);
    }
    for (const GlobalKeyPlan& key : plan.global_keys) {
      auto& [key_plan, changes] = entry_changes_[{plan.table->id, key.get_index_position()}];
      key_plan = &key;
      key.add_change(change, changes);
      reserve_memory(std::max(byte_count, estimate_row_bytes(change.old_row)));
    }
    if (plan.shadow) {
      auto& [shadow_plan, changes] = shadow_changes_[plan.table->id];
      shadow_plan = &*plan.shadow;
      shadow_plan->add_change(change, execution_.home_site, execution_.sites, changes);
      reserve_memory(2 * std::max(byte_count, estimate_row_bytes(change.old_row)));
    }
    for (const ForeignKeyPlan* key : plan.own_keys) {
      const PendingChange* pending = plan.table->pending.get();
      const bool may_evade_job =
          pending != nullptr &&
          std::ranges::count(pending->validated_key_ids, key->definition.id) != 0 &&
          has_other_row_key(*plan.table, change);
      if (change.new_row.empty() ||
          (!may_evade_job && keeps_columns(change, key->definition.columns, are_equal)))
        continue;
      if (auto values = key->find_required_key(change.new_row))
        keep_key(get_work(*key).required_keys, std::move(*values));
    }
    for (const ForeignKeyPlan* key : plan.referencing_keys) {
      // As in PostgreSQL, a change from 1.0 to 1.00 runs the action too.
      if (!keeps_columns(change, key->definition.parent_columns, are_identical))
        add_removal(plan, *key, change);
    }
    for (const auto& [check, action] : plan.ordered_keys) {
      if (!keeps_columns(change, check->definition.parent_columns, are_identical) &&
          !keeps_columns(change, action->definition.parent_columns, are_identical))
        reserve_memory(preconditions_.add_precondition(*check, *action, change));
    }
  }

  void submit_moves_and_entries() {
    for (const auto& [destination, move] : std::exchange(moves_, {})) {
      SiteOperations operations(1, {destination.second});
      move.program->build_operation({.rows = move.rows}, execution_.get_context().environment,
                                    operations.front().operation);
      execution_.submit_secondary(std::move(operations))->has_known_changes = true;
      execution_.forget_reads();
    }
    for (const auto& [index, entry] : std::exchange(entry_changes_, {}))
      entry.first->submit_changes(execution_, entry.second);
    for (const auto& [table_id, shadow] : std::exchange(shadow_changes_, {}))
      shadow.first->submit_changes(execution_, shadow.second);
  }

  // Runs the actions that the last level of writes requires. As in PostgreSQL, the keys that those
  // writes have removed are checked before the actions of the next level.
  void run_level() {
    std::vector<Work> checks = take_removal_checks();
    ActionPreconditions preconditions = std::exchange(preconditions_, {});
    for (std::vector<Action> actions = std::exchange(actions_, {}); !actions.empty();) {
      preconditions.remove_satisfied(execution_,
                                     std::bind_front(&CompletionRun::is_deferred, this));
      std::vector<Action> blocked_actions = take_blocked_actions(actions, preconditions);
      const bool has_progress = std::ranges::any_of(actions, [](const Action& action) {
        return !action.deleted_keys.empty() || !action.updates.empty();
      });
      run_actions(std::exchange(actions, std::move(blocked_actions)));
      if (!has_progress) preconditions.verify_remaining(execution_);
    }
    check_keys(checks);
  }

  // Takes those that an action could affect. The others share the rounds at the statement's end.
  std::vector<Work> take_removal_checks() {
    close_checks();
    std::vector<Work> checks;
    for (Work& work : earlier_work_) {
      if (std::ranges::none_of(work.plan->child->foreign_keys, [&](const ForeignKey& key) {
            return key.id != work.plan->definition.id && has_any_action(key);
          }))
        continue;
      checks.push_back({.plan = work.plan,
                        .removed_keys = std::exchange(work.removed_keys, {}),
                        .restricted_keys = std::exchange(work.restricted_keys, {})});
    }
    return checks;
  }

  // Several updates of one key's children keep their order, which sort_updates() decides.
  static std::vector<Action> take_blocked_actions(std::vector<Action>& actions,
                                                  const ActionPreconditions& preconditions) {
    std::map<const ForeignKeyPlan*, std::size_t> update_counts;
    for (const Action& action : actions) update_counts[action.plan] += action.updates.size();
    std::vector<Action> blocked_actions;
    for (Action& action : actions) {
      Action blocked{action.plan};
      absl::erase_if(action.deleted_keys, [&](const auto& entry) {
        return preconditions.is_blocked(*action.plan, entry.first) &&
               blocked.deleted_keys.insert(entry).second;
      });
      if (update_counts[action.plan] == 1 && !action.updates.empty() &&
          preconditions.is_blocked(*action.plan, encode_key_values(action.updates[0].old_key)))
        blocked.updates = std::exchange(action.updates, {});
      if (!blocked.deleted_keys.empty() || !blocked.updates.empty())
        blocked_actions.push_back(std::move(blocked));
    }
    return blocked_actions;
  }

  // The actions share a round, unless one follows an update of its table whose changes are not
  // complete. It would miss the rows that are between two sites. And the next level would take two
  // changes of one row's key for changes of two rows.
  void run_actions(std::vector<Action> actions) {
    bool awaits_reports = false;
    std::set<std::uint64_t> updated_tables;  // Those with updates whose reports are awaited.
    const auto complete_actions = [&] {
      complete_write(std::exchange(awaits_reports, false));
      updated_tables.clear();
    };
    const auto run_program = [&](const KeyedProgram& action, absl::FunctionRef<void()> submit) {
      const Program& program = action.get_program();
      if (updated_tables.contains(program.get_table().id)) complete_actions();
      execution_.forget_reads();
      submit();
      if (!ChangeReporter(program.get_table(), program.get_definition()).runs_at_site()) return;
      awaits_reports = true;
      if (program.get_definition().kind == ProgramKind::update)
        updated_tables.insert(program.get_table().id);
    };
    // As in PostgreSQL, it does not matter if a later action removes the children of such a key.
    const auto check_default_keys = [&](const ForeignKeyPlan& plan, KeySet keys, bool is_delete) {
      keys =
          plan.find_default_keys(std::move(keys), is_delete, execution_.get_context().environment);
      if (keys.empty()) return;
      complete_actions();
      plan.verify_keys(execution_, std::move(keys), true);
    };
    for (Action& action : actions) {
      const ForeignKeyPlan& plan = *action.plan;
      if (!action.earlier_work.empty()) complete_actions();
      check_keys(action.earlier_work);
      may_have_changed_child_ = true;
      if (!action.deleted_keys.empty()) {
        if (plan.definition.delete_action == ReferentialAction::set_default)
          check_default_keys(plan, action.deleted_keys, true);
        const KeyedProgram& program = plan.delete_program.value();
        run_program(program, [&] { program.submit(execution_, action.deleted_keys); });
      }
      if (action.updates.empty()) continue;
      if (plan.definition.update_action == ReferentialAction::set_default) {
        KeySet old_keys;
        for (const KeyUpdate& update : action.updates) add_key(old_keys, update.old_key);
        check_default_keys(plan, std::move(old_keys), false);
      }
      // In this order, no update needs the rows of an earlier one.
      run_program(plan.update_program.value(), [&] {
        for (auto& [old_key, new_key] : plan.sort_updates(std::move(action.updates))) {
          KeySet keys;
          add_key(keys, std::move(old_key));
          plan.update_program->submit(execution_, keys, new_key);
        }
      });
    }
    complete_write(awaits_reports);
  }

  // Moves the checks of the last write to `earlier_work_`.
  void close_checks() {
    for (Work& work : std::exchange(work_, {})) {
      const auto earlier = std::ranges::find(earlier_work_, work.plan, &Work::plan);
      if (earlier == earlier_work_.end()) {
        earlier_work_.push_back(std::move(work));
        continue;
      }
      for (const auto keys : {&Work::required_keys, &Work::removed_keys, &Work::restricted_keys,
                              &Work::defaulted_keys}) {
        ((*earlier).*keys).merge(work.*keys);
      }
    }
  }

  void check_keys(std::span<Work> checks) {
    for (Work& work : checks) {
      const ForeignKeyPlan& plan = *work.plan;
      plan.verify_unreferenced(execution_, work.restricted_keys, true);
      plan.verify_keys(execution_, std::move(work.defaulted_keys), true);
      if (try_to_defer(work)) continue;
      plan.verify_keys(execution_, std::move(work.removed_keys), true);
      // An action or a routine may have changed or deleted the child that required a key.
      if (may_have_changed_child_ || plan.has_invalid_parent_key() ||
          work.required_keys.size() > max_direct_check_count) {
        plan.verify_keys(execution_, std::move(work.required_keys), false);
      } else if (!work.required_keys.empty()) {
        plan.submit_checks(execution_, work.required_keys);
      }
    }
  }

  // The actions on one table run in the order of its keys, whichever of them a row needs first.
  Action& get_action(const WriteCompletion::TablePlan& parent, const ForeignKeyPlan& plan) {
    const auto find_action = [&] {
      const auto open_actions = std::span(actions_).subspan(first_open_action_);
      const auto action = std::ranges::find(open_actions, &plan, &Action::plan);
      return action != open_actions.end() ? &*action : nullptr;
    };
    if (Action* action = find_action()) return *action;
    for (const ForeignKeyPlan* key : parent.referencing_keys) {
      if (key->child->id == plan.child->id) add_action(*key);
    }
    return *find_action();
  }

  Action& add_action(const ForeignKeyPlan& plan) {
    reserve_memory(sizeof(Action));
    Action& added = actions_.emplace_back(Action{&plan});
    if (is_running_actions_) return added;
    // As in PostgreSQL, the statement's own writes have their checks and actions in their order.
    for (Work& work : std::exchange(earlier_work_, {}))
      (work.plan->child->id == plan.child->id ? added.earlier_work : earlier_work_)
          .push_back(std::move(work));
    return added;
  }

  Work& get_work(const ForeignKeyPlan& plan) {
    const auto work = std::ranges::find(work_, &plan, &Work::plan);
    return work != work_.end() ? *work : work_.emplace_back(Work{&plan});
  }

  void reserve_memory(std::size_t byte_count) { grant_.grow(byte_count_ += byte_count); }

  void keep_key(KeySet& keys, Row key) {
    const std::size_t byte_count = 2 * estimate_row_bytes(key);
    const std::size_t key_count = keys.size();
    add_key(keys, std::move(key));
    if (keys.size() > key_count) reserve_memory(byte_count);
  }

  void add_removal(const WriteCompletion::TablePlan& parent, const ForeignKeyPlan& plan,
                   const ChangedRow& change) {
    const ForeignKey& definition = plan.definition;
    std::optional<Row> key = extract_key(change.old_row, definition.parent_columns);
    if (!key) return;
    Work& work = get_work(plan);
    const bool is_delete = change.new_row.empty();
    const ReferentialAction action =
        is_delete ? definition.delete_action : definition.update_action;
    if (action == ReferentialAction::restrict)
      return keep_key(work.restricted_keys, std::move(*key));
    if (action == ReferentialAction::no_action) return keep_key(work.removed_keys, std::move(*key));
    // The default, or the new key as the child rounds it, may be the removed key itself.
    if (action == ReferentialAction::set_default) keep_key(work.defaulted_keys, *key);
    if (!is_delete && plan.may_round_key()) keep_key(work.removed_keys, *key);
    if (is_delete) {
      Action& deletion = parent.row_ordered_children.contains(plan.child->id)
                             ? add_action(plan)
                             : get_action(parent, plan);
      return keep_key(deletion.deleted_keys, std::move(*key));
    }
    Row new_key;
    for (const std::uint32_t column : definition.parent_columns)
      new_key.push_back(change.new_row[column]);
    reserve_memory(2 * estimate_row_bytes(new_key));
    get_action(parent, plan).updates.push_back({std::move(*key), std::move(new_key)});
  }

  void use_checks(absl::FunctionRef<void(DeferredChecks&)> function) {
    execution_.use_context(
        [&](StatementContext& context) { return use_deferred_checks(context, function); });
  }

  bool is_deferred(const ForeignKey& key) {
    bool result = false;
    if (key.is_deferrable)
      use_checks([&](const DeferredChecks& checks) { result = checks.is_deferred(key); });
    return result;
  }

  bool try_to_defer(Work& work) {
    const ForeignKey& definition = work.plan->definition;
    if (!is_deferred(definition) || execution_.is_dry_run) return false;
    std::vector<RequestPointer> lookup =
        work.plan->submit_parent_lookup(execution_, work.required_keys);
    use_checks([&](DeferredChecks& checks) {
      if (!work.required_keys.empty()) {
        checks.add_check({definition.id, false, std::move(work.required_keys), std::move(lookup)});
      }
      if (!work.removed_keys.empty())
        checks.add_check({definition.id, true, std::move(work.removed_keys)});
    });
    return true;
  }

  Execution& execution_;
  const WriteCompletion& completion_;
  MemoryGrant grant_;
  WrittenKeys written_keys_;
  std::size_t byte_count_ = 0;
  std::vector<Work> work_;  // Of the write that is being completed.
  std::vector<Work> earlier_work_;
  bool is_running_actions_ = false;
  bool may_have_changed_child_ = false;
  std::map<std::pair<std::uint64_t, SiteId>, Move> moves_;  // By table id and new site.
                                                            // By table id and index position.
  std::map<std::pair<std::uint64_t, std::uint32_t>,
           std::pair<const GlobalKeyPlan*, GlobalKeyPlan::EntryChanges>>
      entry_changes_;
  std::map<std::uint64_t, std::pair<const ShadowPlan*, ShadowPlan::Changes>> shadow_changes_;
  std::vector<Action> actions_;        // In the order of their writes.
  std::size_t first_open_action_ = 0;  // The first of the write that is being completed.
  ActionPreconditions preconditions_;  // Of `actions_`.
  std::vector<std::function<void()>> triggers_;
  using TriggerList = std::vector<const CompiledTrigger*>;
  // By source, table id and event.
  std::map<std::tuple<TriggerSource, std::uint64_t, std::uint32_t>, TriggerList> listeners_;
  std::vector<std::pair<const TriggerList*, ChangedRow>> reported_changes_;
};

namespace {

CompletionRun& get_completion_run(const Execution& execution) {
  if (execution.completion_run != nullptr) return *execution.completion_run;
  throw Error(error_code::internal_error, "a write ran after the end of its statement");
}

// Returns the rows of its input, and does its own work when it starts.
class CompletionStep : public UnaryOperator, public SingleRoundOperator {
 public:
  void discard_rows(Frame& frame) const final { input_->discard_rows(frame); }

  void build_operations(const EvaluationContext& context, SiteId home_site, const SiteReader& sites,
                        SiteOperations& operations) const final {
    if (single_round_input_ != nullptr)
      single_round_input_->build_operations(context, home_site, sites, operations);
  }

  const ColumnIds* get_row_columns() const final {
    return single_round_input_ != nullptr ? single_round_input_->get_row_columns() : nullptr;
  }

 protected:
  CompletionStep(OperatorPointer input, bool needs_execution)
      : UnaryOperator(std::move(input), Continuation::cannot_fail),
        single_round_input_(
            needs_execution ? nullptr : dynamic_cast<const SingleRoundOperator*>(input_.get())) {}

 private:
  bool produce_rows(Frame& frame, RowConsumer consumer) const final {
    return input_->run(frame, consumer);
  }

  const SingleRoundOperator* single_round_input_;
};

class WriteEnd final : public CompletionStep {
 public:
  WriteEnd(OperatorPointer write, bool awaits_reports)
      : CompletionStep(std::move(write), awaits_reports), awaits_reports_(awaits_reports) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    const Continuation continuation = input_->start(frame);
    complete_write(Execution::from(frame), awaits_reports_);
    return continuation;
  }

  bool awaits_reports_;
};

// The run is on the stack, so an error that a routine catches discards the runs of exactly the
// statements that it rolls back.
class StatementEnd final : public CompletionStep {
 public:
  StatementEnd(OperatorPointer statement, std::shared_ptr<const WriteCompletion> completion,
               bool has_routine_write)
      : CompletionStep(std::move(statement), has_routine_write),
        completion_(std::move(completion)),
        has_routine_write_(has_routine_write) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    Execution& execution = Execution::from(frame);
    CompletionRun run(execution, *completion_);
    const ScopedValue innermost_run(execution.completion_run, &run);
    const Continuation continuation = input_->start(frame);
    run.complete_statement(has_routine_write_);
    return continuation;
  }

  std::shared_ptr<const WriteCompletion> completion_;
  bool has_routine_write_;
};

class Triggers final : public UnaryOperator {
 public:
  Triggers(OperatorPointer write, ColumnIds columns, std::vector<CompiledTrigger> triggers)
      : UnaryOperator(std::move(write), Continuation::more_rounds),
        columns_(std::move(columns)),
        triggers_(std::move(triggers)) {}

 private:
  Continuation start_inputs(Frame& frame) const override {
    fire_triggers(frame, TriggerSource::before_statement);
    get_completion_run(Execution::from(frame)).listen_for_changes(triggers_);
    const Continuation continuation = input_->start(frame);
    frame.get_state<Spool>(this, frame).clear();
    get_completion_run(Execution::from(frame)).add_triggers([this, &frame] { run_calls(frame); });
    return continuation;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    auto& rows = frame.get_state<Spool>(this, frame);
    bool needs_rows = true;
    input_->run(frame, [&] {
      rows.add_row(columns_);
      needs_rows = needs_rows && consumer();
      return true;
    });
    return needs_rows;
  }

  void run_calls(Frame& frame) const {
    auto& rows = frame.get_state<Spool>(this, frame);
    rows.replay_rows(columns_, [&] {
      fire_triggers(frame, TriggerSource::written_row);
      return true;
    });
    rows.clear();
    const auto upsert =
        std::ranges::find(triggers_, TriggerSource::upserted_row, &CompiledTrigger::source);
    if (upsert != triggers_.end()) {
      get_completion_run(Execution::from(frame))
          .fire_reported_triggers(upsert->source, upsert->rows.table->id);
    }
    fire_triggers(frame, TriggerSource::after_statement);
  }

  void fire_triggers(Frame& frame, TriggerSource source) const {
    for (const CompiledTrigger& trigger : triggers_) {
      if (trigger.source == source) trigger.call->start_and_run(frame, [] { return true; });
    }
  }

  ColumnIds columns_;
  std::vector<CompiledTrigger> triggers_;
};

}  // namespace

const WriteCompletion::TablePlan& WriteCompletion::add_table(
    const LogicalPlan& logical, const std::shared_ptr<const Table>& table, bool may_remove_keys) {
  const Catalog& catalog = *logical.catalog;
  const auto get_key_plan = [&](const std::shared_ptr<const Table>& child, const ForeignKey& key) {
    return &foreign_keys_.try_emplace(key.id, catalog, child, key, logical.action_triggers)
                .first->second;
  };
  TablePlan& plan = tables_[table->id];
  if (!plan.table) {
    plan.table = table;
    for (std::uint32_t position = 0; position < table->indexes.size(); ++position) {
      if (table->indexes[position].is_global())
        plan.global_keys.emplace_back(catalog, *table, position);
    }
    for (const ForeignKey& key : table->foreign_keys)
      plan.own_keys.push_back(get_key_plan(table, key));
    if (const ShadowTable* shadow = find_shadow_table(*table, /*moves_rows=*/true))
      plan.shadow.emplace(catalog, *shadow);
  }
  if (!may_remove_keys || plan.insert_program) return plan;
  plan.insert_program.emplace(table, ProgramDefinition{.kind = ProgramKind::insert});
  for (const auto& [name, child] : catalog.get_tables()) {
    for (const ForeignKey& key : child->foreign_keys) {
      if (key.parent_id != table->id) continue;
      const ForeignKeyPlan& key_plan =
          *plan.referencing_keys.emplace_back(get_key_plan(child, key));
      for (const ForeignKeyPlan* earlier : plan.referencing_keys) {
        if (earlier != &key_plan && earlier->child->id == child->id && has_any_action(key) &&
            !(earlier->delete_program && earlier->update_program))
          plan.ordered_keys.emplace_back(earlier, &key_plan);
      }
      if (has_any_action(key)) add_table(logical, child, true);
      const auto is_other_action = [&](const ForeignKey& other) {
        return other.id != key.id && other.parent_id == table->id && has_action(other, true);
      };
      if (key_plan.may_default_to_conflict() &&
          std::ranges::any_of(child->foreign_keys, is_other_action))
        plan.row_ordered_children.insert(child->id);
    }
  }
  return plan;
}

void complete_counted_insert(const WriteCompletion::TablePlan& plan, const Row& row,
                             Environment& environment, SiteId home_site, const SiteReader& sites,
                             SiteOperations& operations) {
  for (const GlobalKeyPlan& key : plan.global_keys) {
    GlobalKeyPlan::EntryChanges changes;
    key.add_change({.new_row = row}, changes);
    std::ranges::move(key.build_insertions(changes, environment, sites),
                      std::back_inserter(operations));
  }
  if (plan.shadow) {
    ShadowPlan::Changes changes;
    plan.shadow->add_change({.new_row = row}, home_site, sites, changes);
    std::ranges::move(plan.shadow->build_insertions(changes, environment, sites),
                      std::back_inserter(operations));
  }
  for (const ForeignKeyPlan* key : plan.own_keys) {
    if (const std::optional<Row> values = key->find_required_key(row)) {
      operations.push_back(key->build_check(*values, environment, home_site, sites));
    }
  }
}

void complete_write(Execution& execution, bool awaits_reports) {
  get_completion_run(execution).complete_write(awaits_reports);
}

WrittenKeys& get_written_keys(const Execution& execution) {
  return get_completion_run(execution).get_written_keys();
}

OperatorPointer add_write_completion(OperatorPointer write, bool awaits_reports) {
  return std::make_unique<WriteEnd>(std::move(write), awaits_reports);
}

OperatorPointer add_statement_completion(OperatorPointer statement,
                                         std::shared_ptr<const WriteCompletion> completion,
                                         bool has_routine_write) {
  return std::make_unique<StatementEnd>(std::move(statement), std::move(completion),
                                        has_routine_write);
}

OperatorPointer add_trigger_calls(OperatorPointer write, ColumnIds columns,
                                  std::vector<CompiledTrigger> triggers) {
  return std::make_unique<Triggers>(std::move(write), std::move(columns), std::move(triggers));
}

}  // namespace interlock::sql

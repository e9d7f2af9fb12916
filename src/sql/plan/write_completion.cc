#include "sql/plan/write_completion.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "sql/operators/memory_grant.h"
#include "sql/plan/deferred_checks.h"
#include "sql/plan/site_read.h"
#include "sql/plan/site_write.h"

namespace interlock::sql {
namespace {

// Each of these keys has its own operation, which needs no answer, so COMMIT can join the round.
// More keys are looked up together, and COMMIT follows.
constexpr std::size_t max_direct_check_count = 64;

bool has_equal_columns(const ChangedRow& change, std::span<const std::uint32_t> columns) {
  return !change.old_row.empty() && !change.new_row.empty() &&
         std::ranges::all_of(columns, [&](std::uint32_t column) {
           return compare_values(change.old_row[column], change.new_row[column]) == 0;
         });
}

Task<> use_deferred_checks(StatementContext& context,
                           absl::FunctionRef<void(DeferredChecks&)> function) {
  function(context.get_deferred_checks());
  co_return;
}

// One run of WriteCompletion::complete_statement().
class CompletionRun {
 public:
  explicit CompletionRun(Execution& execution) : execution_(execution), grant_(execution) {}

  void add_change(const WriteCompletion::TablePlan& plan, const ChangedRow& change) {
    const std::size_t byte_count = estimate_row_bytes(change.new_row);
    execution_.charge_row(byte_count);
    if (is_moved(*plan.table, change.old_row, change.new_row)) {
      reserve_memory(byte_count);
      const Value& site = change.new_row[plan.table->get_primary_key().columns.front()];
      auto& [program, rows] =
          moves_[{plan.table->id,
                  get_row_site(*plan.table, site, execution_.home_site, execution_.site_count)}];
      program = &plan.insert_program.value();
      rows.push_back(change.new_row);
    }
    for (const GlobalKeyPlan& key : plan.global_keys) {
      auto& [key_plan, changes] = entry_changes_[{plan.table->id, key.get_index_position()}];
      key_plan = &key;
      key.add_change(change, changes);
      reserve_memory(std::max(byte_count, estimate_row_bytes(change.old_row)));
    }
    for (const ForeignKeyPlan* key : plan.own_keys) {
      if (change.new_row.empty() || has_equal_columns(change, key->definition.columns)) continue;
      if (auto values = key->find_required_key(change.new_row))
        keep_key(get_work(*key).required_keys, std::move(*values));
    }
    for (const ForeignKeyPlan* key : plan.referencing_keys) {
      if (!has_equal_columns(change, key->definition.parent_columns)) add_removal(*key, change);
    }
  }

  // Queues the writes that the changes since the last call require.
  void submit_writes() {
    for (const auto& [destination, move] : std::exchange(moves_, {})) {
      SiteOperations operations(1, {destination.second});
      move.program->build_operation({.rows = move.rows}, execution_.get_context().environment,
                                    operations.front().operation);
      execution_.submit_secondary(std::move(operations));
    }
    for (const auto& [index, entry] : std::exchange(entry_changes_, {}))
      entry.first->submit_changes(execution_, entry.second);
    for (Work& work : work_) {
      if (!work.deleted_keys.empty())
        submit_action(work.plan->delete_program.value(), std::exchange(work.deleted_keys, {}));
      // In the order of the parent's updates, because one may take the key that another has left.
      for (auto& [old_key, new_key] : std::exchange(work.updated_keys, {})) {
        KeySet keys;
        add_key(keys, std::move(old_key));
        submit_action(work.plan->update_program.value(), keys, new_key);
      }
    }
  }

  void check_keys() {
    for (Work& work : work_) {
      const ForeignKeyPlan& plan = *work.plan;
      plan.verify_unreferenced(execution_, work.restricted_keys, true);
      if (plan.definition.is_deferrable && try_to_defer(work)) continue;
      plan.verify_keys(execution_, std::move(work.removed_keys), true);
      // An action may have changed or deleted the child that required a key.
      if (has_run_action_ || work.required_keys.size() > max_direct_check_count) {
        plan.verify_keys(execution_, std::move(work.required_keys), false);
      } else if (!work.required_keys.empty()) {
        plan.submit_checks(execution_, work.required_keys);
      }
    }
  }

 private:
  // For one foreign key.
  struct Work {
    const ForeignKeyPlan* plan = nullptr;
    KeySet required_keys;    // Children have gained them.
    KeySet removed_keys;     // The parent has lost them, but may have regained them.
    KeySet restricted_keys;  // No child may have them.
    KeySet deleted_keys;
    std::vector<std::pair<Row, Row>> updated_keys;
  };

  struct Move {
    const Program* program = nullptr;
    std::vector<Row> rows;
  };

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

  void add_removal(const ForeignKeyPlan& plan, const ChangedRow& change) {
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
    // The default may be the removed key itself.
    if (action == ReferentialAction::set_default) keep_key(work.removed_keys, *key);
    if (is_delete) return keep_key(work.deleted_keys, std::move(*key));
    Row new_key;
    for (const std::uint32_t column : definition.parent_columns)
      new_key.push_back(change.new_row[column]);
    reserve_memory(2 * estimate_row_bytes(new_key));
    work.updated_keys.emplace_back(std::move(*key), std::move(new_key));
  }

  void submit_action(const KeyedProgram& action, const KeySet& keys,
                     std::span<const Value> parameters = {}) {
    has_run_action_ = true;
    execution_.forget_reads();
    action.submit(execution_, keys, parameters);
    const Program& program = action.get_program();
    execution_.awaits_changed_rows |=
        ChangeReporter(program.get_table(), program.get_definition()).runs_at_site();
  }

  void use_checks(absl::FunctionRef<void(DeferredChecks&)> function) {
    execution_.use_context(
        [&](StatementContext& context) { return use_deferred_checks(context, function); });
  }

  bool try_to_defer(Work& work) {
    const ForeignKey& definition = work.plan->definition;
    bool is_deferred = false;
    use_checks([&](const DeferredChecks& checks) { is_deferred = checks.is_deferred(definition); });
    if (!is_deferred || execution_.is_dry_run) return false;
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
  MemoryGrant grant_;
  std::size_t byte_count_ = 0;
  std::vector<Work> work_;
  std::map<std::pair<std::uint64_t, SiteId>, Move> moves_;  // By table id and new site.
                                                            // By table id and index position.
  std::map<std::pair<std::uint64_t, std::uint32_t>,
           std::pair<const GlobalKeyPlan*, GlobalKeyPlan::EntryChanges>>
      entry_changes_;
  bool has_run_action_ = false;
};

// A write queues all of its operations when it starts.
class Completion final : public Operator, public CountedWrite {
 public:
  Completion(OperatorPointer input, std::shared_ptr<const WriteCompletion> completion,
             CompletionPoint point, bool awaits_reports)
      : input_(std::move(input)),
        completion_(std::move(completion)),
        point_(point),
        awaits_reports_(awaits_reports),
        counted_write_(awaits_reports ? nullptr : dynamic_cast<const CountedWrite*>(input_.get())) {
  }

  void discard_rows(Frame& frame) const override { input_->discard_rows(frame); }

  SiteOperations build_operations(const EvaluationContext& context, SiteId home_site,
                                  SiteId site_count) const override {
    if (counted_write_ == nullptr) return {};
    return counted_write_->build_operations(context, home_site, site_count);
  }

 private:
  Continuation start_inputs(Frame& frame) const override {
    Execution& execution = Execution::from(frame);
    if (point_ == CompletionPoint::before_input) completion_->complete_statement(execution);
    const Continuation continuation = input_->start(frame);
    execution.awaits_changed_rows |= awaits_reports_;
    if (point_ == CompletionPoint::after_input) completion_->complete_statement(execution);
    return continuation;
  }

  bool produce_rows(Frame& frame, RowConsumer consumer) const override {
    return input_->run(frame, consumer);
  }

  OperatorPointer input_;
  std::shared_ptr<const WriteCompletion> completion_;
  CompletionPoint point_;
  bool awaits_reports_;
  const CountedWrite* counted_write_;
};

}  // namespace

const WriteCompletion::TablePlan& WriteCompletion::add_table(
    const Catalog& catalog, const std::shared_ptr<const Table>& table, bool may_remove_keys) {
  const auto get_key_plan = [&](const std::shared_ptr<const Table>& child, const ForeignKey& key) {
    return &foreign_keys_.try_emplace(key.id, catalog, child, key).first->second;
  };
  TablePlan& plan = tables_[table->id];
  if (!plan.table) {
    plan.table = table;
    plan.completion = this;
    for (std::uint32_t position = 0; position < table->indexes.size(); ++position) {
      if (table->indexes[position].is_global())
        plan.global_keys.emplace_back(catalog, *table, position);
    }
    for (const ForeignKey& key : table->foreign_keys)
      plan.own_keys.push_back(get_key_plan(table, key));
  }
  if (!may_remove_keys || plan.insert_program) return plan;
  plan.insert_program.emplace(table, ProgramDefinition{.kind = ProgramKind::insert});
  for (const auto& [name, child] : catalog.get_tables()) {
    for (const ForeignKey& key : child->foreign_keys) {
      if (key.parent_id != table->id) continue;
      const ForeignKeyPlan& key_plan =
          *plan.referencing_keys.emplace_back(get_key_plan(child, key));
      if (key_plan.delete_program || key_plan.update_program) add_table(catalog, child, true);
    }
  }
  return plan;
}

void WriteCompletion::complete_statement(Execution& execution) const {
  if (!execution.awaits_changed_rows && execution.changed_rows.empty()) return;
  CompletionRun run(execution);
  do {
    if (execution.awaits_changed_rows) execution.wait_for_queue();
    execution.awaits_changed_rows = false;
    const std::string changes = std::exchange(execution.changed_rows, {});
    ChangedRow change;
    for (std::string_view unread = changes; !unread.empty();) {
      consume_changed_row(unread, change);
      run.add_change(tables_.at(change.table_id), change);
    }
    run.submit_writes();
  } while (execution.awaits_changed_rows || !execution.changed_rows.empty());
  run.check_keys();
}

void complete_counted_insert(const WriteCompletion::TablePlan& plan, const Row& row,
                             Environment& environment, SiteId home_site, SiteId site_count,
                             SiteOperations& operations) {
  for (const GlobalKeyPlan& key : plan.global_keys) {
    GlobalKeyPlan::EntryChanges changes;
    key.add_change({.new_row = row}, changes);
    std::ranges::move(key.build_insertions(changes, environment), std::back_inserter(operations));
  }
  for (const ForeignKeyPlan* key : plan.own_keys) {
    if (const std::optional<Row> values = key->find_required_key(row)) {
      operations.push_back(key->build_check(*values, environment, home_site, site_count));
    }
  }
}

std::vector<SiteId> find_conflict_sites(Execution& execution,
                                        const WriteCompletion::TablePlan& plan,
                                        std::optional<std::uint32_t> arbiter_position,
                                        std::span<const Row> rows) {
  plan.completion->complete_statement(execution);  // The entries must match the rows.
  std::vector<SiteId> own_sites;
  for (const Row& row : rows) {
    own_sites.push_back(get_row_site(*plan.table,
                                     row[plan.table->get_primary_key().columns.front()],
                                     execution.home_site, execution.site_count));
  }
  std::vector<SiteId> sites = own_sites;
  for (const GlobalKeyPlan& key : plan.global_keys) {
    if (arbiter_position.value_or(key.get_index_position()) != key.get_index_position()) continue;
    KeySet keys;
    std::vector<std::string> encoded_keys(sites.size());
    for (std::size_t index = 0; index < sites.size(); ++index) {
      execution.charge_row();
      if (std::optional<Row> values = key.find_entry_key(rows[index])) {
        encoded_keys[index] = encode_key_values(*values);
        keys.emplace(encoded_keys[index], std::move(*values));
      }
    }
    const auto existing_sites = key.lock_entries(execution, keys);
    absl::btree_map<std::string_view, SiteId> proposed_sites;
    for (std::size_t index = 0; index < sites.size(); ++index) {
      const std::string& encoded = encoded_keys[index];
      if (const auto existing = existing_sites.find(encoded); existing != existing_sites.end()) {
        sites[index] = static_cast<SiteId>(existing->second);
      } else if (!encoded.empty() &&
                 proposed_sites.emplace(encoded, own_sites[index]).first->second !=
                     own_sites[index]) {
        sites.resize(index);
      }
    }
  }
  return sites;
}

OperatorPointer add_completion(OperatorPointer input,
                               std::shared_ptr<const WriteCompletion> completion,
                               CompletionPoint point, bool awaits_reports) {
  return std::make_unique<Completion>(std::move(input), std::move(completion), point,
                                      awaits_reports);
}

}  // namespace interlock::sql

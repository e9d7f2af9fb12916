#include "sql/plan/deferred_checks.h"

#include <cstdint>
#include <map>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

#include "sql/plan/foreign_key_plan.h"
#include "sql/plan/statement.h"

namespace interlock::sql {
namespace {

struct DueCheck {
  std::shared_ptr<const ForeignKeyPlan> foreign_key;
  KeySet keys;
  bool is_removal = false;
};

struct CheckPlan : CompiledPlan {
  std::vector<DueCheck> checks;
};

class CheckStatement final : public Statement {
 public:
  explicit CheckStatement(std::shared_ptr<const CheckPlan> plan) : plan_(std::move(plan)) {
    description_.effect = StatementEffect::write;
    description_.is_internal = true;
  }

  Task<StatementResult> execute(StatementContext& context, Row parameters) const override {
    const auto execution = std::make_shared<Execution>(
        plan_, std::move(parameters), context, [plan = plan_.get()](Execution& running) {
          running.continuation = Continuation::more_rounds;
          for (const DueCheck& check : plan->checks) {
            check.foreign_key->verify_keys(running, check.keys, check.is_removal);
          }
        });
    co_await Execution::run(execution, context);
    co_return StatementResult{};
  }

 private:
  std::shared_ptr<const CheckPlan> plan_;
};

}  // namespace

bool DeferredChecks::is_deferred(const ForeignKey& key) const {
  if (!key.is_deferrable) return false;
  for (const Mode& mode : modes_ | std::views::reverse) {
    if (mode.foreign_key_id == 0 || mode.foreign_key_id == key.id) return mode.is_deferred;
  }
  return key.is_initially_deferred;
}

void DeferredChecks::restore_modes(std::uint64_t statement_number) {
  std::erase_if(modes_, [&](const Mode& mode) { return mode.statement_number > statement_number; });
}

std::shared_ptr<const Statement> DeferredChecks::prepare_checks(const Catalog& catalog,
                                                                bool is_commit) {
  return prepare_checks(
      catalog, [&](const Table&, const ForeignKey& key) { return is_commit || !is_deferred(key); });
}

// A check that has passed stays, because ROLLBACK TO may undo what made it pass.
std::shared_ptr<const Statement> DeferredChecks::prepare_checks(
    const Catalog& catalog, absl::FunctionRef<bool(const Table&, const ForeignKey&)> is_due) {
  std::map<std::pair<std::uint64_t, bool>, KeySet> open_keys;
  for (Check& check : checks_) {
    for (const auto& [encoded, key] : get_found_keys(std::exchange(check.lookup, {})))
      check.keys.erase(encoded);
    for (const auto& entry : check.keys)
      open_keys[{check.foreign_key_id, check.is_removal}].insert(entry);
  }
  std::erase_if(checks_, [](const Check& check) { return check.keys.empty(); });
  if (checks_.empty()) return nullptr;

  const auto plan = std::make_shared<CheckPlan>();
  for (const auto& [name, table] : catalog.get_tables()) {
    for (const ForeignKey& key : table->foreign_keys) {
      for (const bool is_removal : {false, true}) {
        const auto keys = open_keys.find({key.id, is_removal});
        if (keys == open_keys.end() || !is_due(*table, key)) continue;
        plan->checks.push_back({std::make_shared<ForeignKeyPlan>(catalog, table, key),
                                std::move(keys->second), is_removal});
      }
    }
  }
  return plan->checks.empty() ? nullptr : std::make_shared<CheckStatement>(plan);
}

}  // namespace interlock::sql

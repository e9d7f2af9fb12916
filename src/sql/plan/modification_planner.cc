#include "sql/plan/modification_planner.h"

#include "sql/expression/expression_builder.h"
#include "sql/plan/select_planner.h"
#include "sql/plan/table_access.h"

namespace interlock::sql {
namespace {

// Selects the primary keys of the rows on the gateway, and then modifies those rows.
class KeyedModification final : public PlanNode {
 public:
  KeyedModification(PlanPointer keys, AccessPath path, ProgramDefinition definition)
      : keys_(std::move(keys)), access_(std::move(path), std::move(definition)) {}

  Task<StatementResult> run(Execution execution, Continuation continuation) const override {
    const StatementResult keys = co_await keys_->run(execution, Continuation::more_rounds);
    co_return co_await access_.run_lookup(execution, keys.rows, continuation);
  }

 private:
  PlanPointer keys_;
  TableAccess access_;
};

}  // namespace

PlanPointer plan_modification(BoundModification modification) {
  const std::shared_ptr<const Table>& table = modification.table;
  if (modification.correlated.subqueries.empty()) {
    return std::make_unique<TableAccess>(
        choose_access_path({table, std::move(modification.conditions)}),
        std::move(modification.definition));
  }

  BoundSelect select{.from = FromItem{0, static_cast<std::uint32_t>(table->columns.size()),
                                      BoundTable{.table = table, .is_for_update = true}},
                     .correlated = std::move(modification.correlated),
                     .conditions = std::move(modification.conditions)};
  AccessRequest request{table};
  for (const std::uint32_t column : table->get_primary_key().columns) {
    const Type type = table->columns[column].type;
    request.lookup_conditions.push_back(
        {column, ExpressionKind::equal, {make_column(select.outputs.size(), type)}});
    select.outputs.push_back(make_column(column, type));
  }
  const std::size_t key_size = select.outputs.size();
  return std::make_unique<KeyedModification>(plan_select(std::move(select), key_size),
                                             choose_access_path(std::move(request)),
                                             std::move(modification.definition));
}

}  // namespace interlock::sql

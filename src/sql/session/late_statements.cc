// The part of PendingStatement that serves the late statements of its routines.

#include <absl/cleanup/cleanup.h>

#include <functional>
#include <memory>

#include "base/check.h"
#include "sql/bind/late_binding.h"
#include "sql/bind/privilege_collector.h"
#include "sql/operators/frame.h"
#include "sql/parse/nodes.h"
#include "sql/session/pending_statement.h"
#include "sql/session/schema_change.h"
#include "sql/session/session.h"
#include "sql/session/system_catalog.h"

namespace interlock::sql {

Task<> PendingStatement::bind_late_statement(
    const std::function<void(const PrepareEnvironment&)>& bind) {
  // A handler may act on an error of binding, so the catalog must be current beforehand.
  TransactionCatalog& catalog = session_.get_transaction_catalog();
  if (!catalog.is_confirmed()) {
    Task<> refresh = request_void_task(catalog.refresh(/*checks_privileges=*/true),
                                       TaskOrder::before_next_round);
    co_await refresh;
  }
  const StatementEffect effect = get_description().effect;
  std::function<void()> step = [&] {
    const std::shared_ptr<const Catalog> current = session_.get_unrecorded_catalog();
    PrepareEnvironment environment = make_query_environment(
        effect == StatementEffect::read ? session_.get_planning_catalog() : current);
    const std::string role = session_.get_authorization().get_current_role();
    environment.role = role;
    environment.estimate_row_count = [&](const Table& table) { return estimate_row_count(table); };
    environment.is_nested = effect == StatementEffect::schema_change;
    environment.check_privileges = [&](const PlanPrivileges& privileges) {
      for (const RequiredPrivilege& required : privileges.required)
        RolePrivileges(*current, required.role.value_or(role)).check_privilege(required);
    };
    const absl::Cleanup record_names = [&] { catalog.record_names(*environment.names); };
    bind(environment);
  };
  if (effect == StatementEffect::schema_change) co_return step();  // It runs in slices already.
  Task<> planning = run_planning_step(std::move(step));
  co_await planning;
}

Task<std::uint64_t> PendingStatement::run_utility_statement(const UtilityStatement& utility,
                                                            const Row& values,
                                                            bool may_change_schema) {
  const ParsedStatement& parsed = utility.parsed;
  const bool is_lock = parsed.node->node_case == PG_QUERY__NODE__NODE_LOCK_STMT;
  const std::shared_ptr<const Catalog> planned = session_.get_transaction_catalog().get_current();
  const auto record_reads = [&] {
    if (!has_schema_lock())
      session_.get_transaction_catalog().record_skipped_change(planned, parsed.text);
  };
  const ScopedValue in_utility(is_in_utility_statement_, true);
  try {
    const std::shared_ptr<const Statement> plan =
        is_lock ? prepare_statement(parsed,
                                    make_prepare_environment(session_.get_unrecorded_catalog()), {})
                : plan_schema_change(parsed, session_, utility.parameters);
    const StatementDescription& description = plan->get_description();
    session_.check_writable(description);
    session_.get_authorization().check_plan(description);
    if (!is_lock &&
        (!may_change_schema || get_description().effect != StatementEffect::schema_change)) {
      throw_unsupported(
          fmt::format("{} in a routine, while a calling statement or an open cursor uses a table,",
                      description.command));
    }
    Task<StatementResult> execution = plan->execute(*this, values);
    const StatementResult result = co_await execution;
    record_reads();
    co_return result.row_count;
  } catch (Error& error) {
    error.position = 0;  // It refers to text that the client has not seen.
    record_reads();
    throw;
  } catch (const OutdatedSchemaChange&) {
    CHECK(!has_effect_);
  }
  while (!savepoints_.empty()) co_await end_savepoint(0, /*rolls_back=*/false);
  throw OutdatedSchemaChange();
}

}  // namespace interlock::sql

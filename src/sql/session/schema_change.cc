#include "sql/session/schema_change.h"

#include <memory>
#include <utility>

#include "sql/bind/query_parameters.h"
#include "sql/catalog/narrowing_change.h"
#include "sql/ddl/ownership.h"
#include "sql/ddl/schema_statement.h"
#include "sql/parse/nodes.h"
#include "sql/session/access_statement.h"
#include "sql/session/catalog_tables.h"
#include "sql/session/database_statements.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

[[noreturn]] void throw_stale_catalog() {
  throw Error(error_code::stale_catalog, "the catalog changed concurrently");
}

class SchemaChange final : public Statement {
 public:
  SchemaChange(ParsedStatement parsed, Session& session, bool may_repeat_batch,
               std::shared_ptr<const Statement> routine_plan, std::vector<Type> parameter_types)
      : parsed_(std::move(parsed)),
        session_(session),
        may_repeat_batch_(may_repeat_batch),
        is_block_(routine_plan != nullptr),
        query_parameters_(std::make_shared<QueryParameters>(std::move(parameter_types))),
        first_plan_(is_block_ ? std::move(routine_plan)
                              : plan_schema_change(parsed_, session, query_parameters_)),
        first_version_(session.get_unrecorded_catalog()->get_version()) {
    description_ = first_plan_->get_description();
    description_.effect = StatementEffect::schema_change;
  }

  Task<StatementResult> execute(StatementContext& context, Row parameters) const override {
    // A batch that can restart, but may not be repeated for an outdated block, is a repetition.
    const bool is_repeated = !may_repeat_batch_ && session_.get_scheduler().can_restart();
    const bool is_starving = session_.get_transaction().get_schema_guard().get_age() > 0us;
    bool locks_first = is_block_ && (is_repeated || is_starving);
    const AdvisoryLocks& advisory_locks = session_.get_transaction().get_advisory_locks();
    const bool had_advisory_locks = !advisory_locks.is_empty();
    TransactionCatalog& catalog = session_.get_transaction_catalog();
    const auto settings = is_block_ ? session_.get_settings().take_snapshot() : nullptr;
    for (std::shared_ptr<const Statement> plan = first_plan_;;
         plan = is_block_ ? first_plan_
                          : plan_schema_change(parsed_, session_, query_parameters_)) {
      bool has_started = false;
      const std::shared_ptr<const Catalog> planned = catalog.get_current();
      try {
        if (std::exchange(locks_first, false)) {
          const bool is_superuser = session_.get_authorization().get_privileges().is_superuser();
          co_await context.lock_schema(first_version_, is_superuser
                                                           ? proto::PRECEDENCE_SUPERUSER
                                                           : proto::PRECEDENCE_UNPRIVILEGED);
        }
        has_started = true;
        const std::shared_ptr<const Catalog> before = session_.get_unrecorded_catalog();
        Task<StatementResult> execution = plan->execute(context, parameters);
        StatementResult result = co_await execution;
        if (is_block_) co_await validate_catalog_reads(context);
        // It acts like a REVOKE, and no site refuses the old definition to a long read.
        if (const std::shared_ptr<const Catalog>& after = catalog.get_changed();
            after && has_narrowing_change(*before, *after)) {
          session_.record_access_change();
        }
        record_reads(planned);
        co_return result;
      } catch (const OutdatedSchemaChange&) {
        if (is_block_ && has_started) {
          // Its conditions may have changed advisory locks or settings.
          if (may_repeat_batch_ || had_advisory_locks || !advisory_locks.is_empty())
            throw_stale_catalog();
          session_.get_settings().restore_snapshot(settings);
        }
      } catch (const Error&) {
        // The block's conditions may have found an object that the catalog of its plans lacks.
        if (is_block_ && !session_.get_scheduler().has_schema_lock() &&
            has_seen_other_catalog(session_, first_version_)) {
          throw_stale_catalog();
        }
        record_reads(planned);
        throw;
      }
      session_.get_client().discard_notices();
    }
  }

 private:
  // A change that was skipped or has failed depends on the catalog, but has not locked it.
  void record_reads(const std::shared_ptr<const Catalog>& planned) const {
    if (!session_.get_scheduler().has_schema_lock())
      session_.get_transaction_catalog().record_skipped_change(planned, parsed_.text);
  }

  // A block that has reached no change holds no schema lock, so it reads pg_catalog like a query.
  Task<> validate_catalog_reads(StatementContext& context) const {
    TransactionCatalog& catalog = session_.get_transaction_catalog();
    if (session_.get_scheduler().has_schema_lock() || !catalog.get_statement_snapshot()) co_return;
    co_await catalog.read_listed(context);
    if (catalog.get_listed() && catalog.get_listed()->get_version() != first_version_)
      throw_stale_catalog();
  }

  ParsedStatement parsed_;
  Session& session_;
  bool may_repeat_batch_;
  bool is_block_;
  std::shared_ptr<QueryParameters> query_parameters_;
  std::shared_ptr<const Statement> first_plan_;
  std::uint64_t first_version_;
};

}  // namespace

std::shared_ptr<const Statement> prepare_schema_change(
    const ParsedStatement& parsed, Session& session, bool may_repeat_batch,
    std::shared_ptr<const Statement> routine_plan, std::vector<Type> parameter_types) {
  return std::make_shared<SchemaChange>(parsed, session, may_repeat_batch, std::move(routine_plan),
                                        std::move(parameter_types));
}

std::shared_ptr<const Statement> plan_schema_change(const ParsedStatement& parsed, Session& session,
                                                    std::shared_ptr<QueryParameters> parameters) {
  std::shared_ptr<const Statement> plan = prepare_access_statement(parsed, session);
  if (!plan) plan = prepare_database_statement(parsed, session);
  if (plan) return plan;
  PrepareEnvironment environment = make_schema_environment(session);
  environment.query_parameters = std::move(parameters);
  plan = prepare_schema_statement(parsed, environment);
  if (!plan) throw_unsupported(describe_node(*parsed.node));
  if (!is_checked_by_ownership(*parsed.node))
    session.get_authorization().check_superuser(plan->get_description().command);
  return plan;
}

}  // namespace interlock::sql

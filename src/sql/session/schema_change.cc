#include "sql/session/schema_change.h"

#include <memory>
#include <utility>

#include "sql/ddl/ownership.h"
#include "sql/ddl/schema_statement.h"
#include "sql/parse/nodes.h"
#include "sql/session/access_statement.h"
#include "sql/session/session.h"

namespace interlock::sql {
namespace {

std::shared_ptr<const Statement> plan_change(const ParsedStatement& parsed, Session& session) {
  std::shared_ptr<const Statement> plan = prepare_access_statement(parsed, session);
  if (plan) return plan;
  plan = prepare_schema_statement(parsed, make_schema_environment(session));
  if (!plan) throw_unsupported(describe_node(*parsed.node));
  if (!is_checked_by_ownership(*parsed.node))
    session.get_authorization().check_superuser(plan->get_description().command);
  return plan;
}

class SchemaChange final : public Statement {
 public:
  SchemaChange(ParsedStatement parsed, Session& session, bool may_repeat_batch)
      : parsed_(std::move(parsed)),
        session_(session),
        may_repeat_batch_(may_repeat_batch),
        first_plan_(plan_change(parsed_, session)),
        first_version_(session.get_catalog()->get_version()) {
    description_ = first_plan_->get_description();
  }

  Task<StatementResult> execute(StatementContext& context, Row) const override {
    const bool is_block = parsed_.node->node_case == PG_QUERY__NODE__NODE_DO_STMT;
    bool locks_first = is_block && !may_repeat_batch_;
    for (std::shared_ptr<const Statement> plan = first_plan_;;
         plan = plan_change(parsed_, session_)) {
      try {
        if (std::exchange(locks_first, false)) {
          const bool is_superuser = session_.get_authorization().get_privileges().is_superuser();
          co_await context.lock_schema(first_version_, is_superuser
                                                           ? proto::PRECEDENCE_SUPERUSER
                                                           : proto::PRECEDENCE_UNPRIVILEGED);
        }
        Task<StatementResult> execution = plan->execute(context, {});
        co_return co_await execution;
      } catch (const OutdatedSchemaChange&) {
        if (is_block && may_repeat_batch_)
          throw Error(error_code::stale_catalog, "the catalog changed concurrently");
      }
      session_.get_client().discard_notices();
    }
  }

 private:
  ParsedStatement parsed_;
  Session& session_;
  bool may_repeat_batch_;
  std::shared_ptr<const Statement> first_plan_;
  std::uint64_t first_version_;
};

}  // namespace

std::shared_ptr<const Statement> prepare_schema_change(const ParsedStatement& parsed,
                                                       Session& session, bool may_repeat_batch) {
  return std::make_shared<SchemaChange>(parsed, session, may_repeat_batch);
}

}  // namespace interlock::sql

#include "sql/ddl/partitioned_write.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "sql/bind/bind_context.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/partitioned_write_job.h"
#include "sql/ddl/table_change.h"
#include "sql/execute/program.h"
#include "sql/execute/raw_operations.h"
#include "sql/expression/expression_builder.h"
#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/statement_job_context.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

// A client repeats a statement after 40001, which would change some rows twice.
Error make_partial_write_error(Error error, std::optional<std::uint64_t> row_count) {
  if (error.is_retryable() && row_count != 0) error.code = error_code::statement_completion_unknown;
  error.hint =
      row_count ? fmt::format("The statement has changed {} rows, which stay changed.", *row_count)
                : "The rows that the statement has changed stay changed.";
  return error;
}

class PartitionedWrite final : public Statement {
 public:
  PartitionedWrite(ParsedStatement parsed, const StatementDescription& description,
                   PrepareEnvironment environment, std::shared_ptr<const Table> table)
      : parsed_(std::move(parsed)), environment_(std::move(environment)), table_(std::move(table)) {
    // As a schema change, it may run transactions of its own.
    description_ = {.command = description.command,
                    .has_row_count = true,
                    .effect = StatementEffect::schema_change,
                    .parameter_types = description.parameter_types};
  }

  Task<StatementResult> execute(StatementContext& session, Row parameters) const override {
    refuse_if(session.get_cluster_version() < ClusterVersion::v5,
              "a partitioned statement before every node is upgraded");
    const SiteMap& sites = session.get_site_map();
    if (sites.get_sites(SiteRole::rows) != sites.get_sites(SiteRole::inserts)) {
      throw Error(error_code::object_not_in_prerequisite_state,
                  "a partitioned statement cannot start while a site is draining");
    }
    StatementJobContext context(session);
    JobDefinition definition{.id = draw_job_id(session.get_environment()),
                             .kind = JobKind::partitioned_write,
                             .site = session.get_home_site(),
                             .description = describe_job_statement(parsed_.text),
                             .user_name = session.get_user_name(),
                             .progress = make_progress(session, parameters),
                             .step_row_count = session.get_job_step_row_count()};
    // A larger insert locks the range that encloses its keys, which excludes other writers.
    if (parsed_.node->node_case == PG_QUERY__NODE__NODE_INSERT_STMT)
      definition.step_row_count = std::min(definition.step_row_count, max_point_insert_count);
    definition.recovery_epoch = co_await read_recovery_epoch(context, definition.site);
    JobDriver observer(context, definition.id);
    // So a site that starts to drain finds the job, and waits for it.
    SiteOperations operations;
    operations.push_back(
        {definition.site,
         make_check_operation(make_catalog_version_key(),
                              encode_version(environment_.catalog->get_version()))});
    operations.push_back({definition.site, observer.make_creation_operation(definition)});
    Error unknown_outcome(error_code::statement_completion_unknown,
                          "the outcome of the partitioned statement is unknown");
    unknown_outcome.hint = "Its job may continue. See interlock_jobs.";
    co_await commit_job_creation(context, std::move(operations), unknown_outcome);
    // The session then validates no read of the catalog, which could make it repeat the statement.
    session.set_transaction_catalog(environment_.catalog);

    const JobDriver::Outcome outcome = co_await observer.drive_job();
    if (outcome == JobDriver::Outcome::failed)
      throw make_partial_write_error(observer.get_error(), observer.get_changed_row_count());
    if (outcome != JobDriver::Outcome::succeeded) throw std::move(unknown_outcome);
    co_return StatementResult{.row_count = observer.get_changed_row_count().value()};
  }

 private:
  std::string make_progress(StatementContext& session, const Row& parameters) const {
    proto::PartitionedWriteJob job;
    *job.mutable_statement() =
        make_job_statement(session, parsed_.text, environment_.role.value(), *environment_.catalog);
    for (const Type type : description_.parameter_types)
      encode_type(type, *job.add_parameter_types());
    append_row(*job.mutable_parameters(), parameters);
    job.set_table_id(table_->id);
    job.set_key_space(static_cast<std::uint64_t>(table_->get_primary_key().key_space));
    for (const SiteSpan& span : get_row_spans(*table_, session.get_site_map())) {
      if (!table_->is_replicated || span.site == session.get_home_site())
        encode_span(span, *job.add_spans());
    }
    return serialize_message(job);
  }

  const ParsedStatement parsed_;
  const PrepareEnvironment environment_;
  const std::shared_ptr<const Table> table_;
};

// Returns the first table of the query of `insert`, or null. Each result row has a row of it.
const PgQuery__RangeVar* find_source_relation(const PgQuery__InsertStmt& insert) {
  if (insert.select_stmt == nullptr || insert.select_stmt->select_stmt->n_from_clause == 0)
    return nullptr;
  const Node* item = insert.select_stmt->select_stmt->from_clause[0];
  while (item->node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
    const PgQuery__JoinExpr& join = *item->join_expr;
    item = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_RIGHT ? join.rarg : join.larg;
  }
  return item->node_case == PG_QUERY__NODE__NODE_RANGE_VAR ? item->range_var : nullptr;
}

struct WriteSyntax {
  const PgQuery__RangeVar* target = nullptr;
  const PgQuery__RangeVar* divided = nullptr;  // Null if the statement is not partitioned.
  bool has_with_clause = false;
  std::uint32_t trigger_events = 0;
};

WriteSyntax describe_write_syntax(const Node& node) {
  if (node.node_case == PG_QUERY__NODE__NODE_UPDATE_STMT) {
    const PgQuery__UpdateStmt& update = *node.update_stmt;
    return {update.relation, update.relation, update.with_clause != nullptr, Trigger::on_update};
  }
  if (node.node_case == PG_QUERY__NODE__NODE_DELETE_STMT) {
    const PgQuery__DeleteStmt& removal = *node.delete_stmt;
    return {removal.relation, removal.relation, removal.with_clause != nullptr, Trigger::on_delete};
  }
  if (node.node_case != PG_QUERY__NODE__NODE_INSERT_STMT) return {};
  const PgQuery__InsertStmt& insert = *node.insert_stmt;
  const PgQuery__RangeVar* source = find_source_relation(insert);
  if (source == nullptr) return {};
  const bool updates =
      insert.on_conflict_clause != nullptr && insert.on_conflict_clause->n_target_list != 0;
  return {insert.relation, source,
          insert.with_clause != nullptr || insert.select_stmt->select_stmt->with_clause != nullptr,
          Trigger::on_insert | (updates ? Trigger::on_update : 0)};
}

}  // namespace

bool can_partition(const Node& node) { return describe_write_syntax(node).divided != nullptr; }

std::shared_ptr<const Statement> prepare_partitioned_write(ParsedStatement parsed,
                                                           const StatementDescription& description,
                                                           PrepareEnvironment environment) {
  const WriteSyntax syntax = describe_write_syntax(*parsed.node);
  refuse_if(description.returns_rows || syntax.has_with_clause,
            "WITH or RETURNING in a partitioned statement");
  BindBudget budget;
  BindContext context{*environment.catalog, *environment.system_objects, budget};
  const std::shared_ptr<const Table> target = context.get_table(*syntax.target);
  for (const Trigger& trigger : target->triggers) {
    refuse_if((trigger.type & syntax.trigger_events) != 0 &&
                  (trigger.type & Trigger::for_each_row) == 0 && !trigger.is_disabled,
              "a statement trigger, which would fire for each range, in a partitioned statement");
  }
  refuse_if(environment.catalog->find_table(environment.catalog->resolve_name(
                NameKind::relation, get_qualified_name(*syntax.divided))) == nullptr,
            "a view as the first table of a partitioned INSERT");
  std::shared_ptr<const Table> table = context.get_table(*syntax.divided);
  // This reports the errors that each chunk would have.
  environment.target_range = {table->id, make_constant(Value(true), TypeId::boolean),
                              /*is_partition=*/true};
  prepare_checked_statement(parsed, environment, description.parameter_types);
  return std::make_shared<PartitionedWrite>(std::move(parsed), description, std::move(environment),
                                            std::move(table));
}

}  // namespace interlock::sql

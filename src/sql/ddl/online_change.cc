#include "sql/ddl/online_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/serialization.h"
#include "proto/online_change.pb.h"
#include "sql/ddl/backfill.h"
#include "sql/ddl/job_chunks.h"
#include "sql/ddl/online_change_job.h"
#include "sql/ddl/online_plan.h"
#include "sql/ddl/table_change.h"
#include "sql/ddl/temporary_commands.h"
#include "sql/execute/range_split.h"
#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/statement_job_context.h"

namespace interlock::sql {
namespace {

// One transaction changes a table of up to this many steps and bytes, at all sites together.
constexpr std::uint64_t max_small_table_step_count = 10;
constexpr std::uint64_t max_small_table_bytes = std::uint64_t{8} << 20;
constexpr Duration pending_change_poll_interval = 200ms;

Task<bool> is_large_table(StatementContext& session, const Table& table) {
  const ChunkLimits limits{max_small_table_step_count * session.get_job_step_row_count(),
                           max_small_table_bytes, 1};
  SiteOperations operations;
  for (const auto& [site, span, is_chunk] : get_row_spans(table, session.get_site_map())) {
    if (table.is_replicated && site != session.get_home_site()) continue;
    operations.push_back({site, make_range_split_operation({span.begin, span.end}, limits)});
  }
  const OperationResults results =
      co_await session.run_operations(std::move(operations), Continuation::more_rounds);
  // The round took no lock, so it must not shorten the statement's later waits.
  if (!session.has_schema_lock()) session.release_schema_lock();
  RangeSplit total;
  for (const proto::OperationResult& result : results) {
    const RangeSplit split = decode_range_split(result);
    total.row_count += split.row_count + split.keys.size();
    total.byte_count += split.byte_count;
  }
  co_return total.row_count > limits.row_count || total.byte_count >= limits.byte_count;
}

std::string make_initial_job_progress(SchemaContext& context) {
  proto::OnlineChangeJob job;
  *job.mutable_statement() =
      make_job_statement(context.get_session(), context.get_text(), context.get_role(),
                         context.get_bind_context().catalog);
  for (const std::uint64_t id : context.get_drawn_ids()) job.mutable_statement()->add_drawn_ids(id);
  return serialize_message(job);
}

Error make_unknown_change_error(const Table& table) {
  Error error(error_code::statement_completion_unknown,
              fmt::format("the outcome of changing table \"{}\" is unknown", table.name));
  error.hint = "The cluster finishes or undoes the change by itself. See interlock_jobs.";
  return error;
}

Task<> run_online_change(SchemaContext& context, const OnlinePlan& plan) {
  StatementContext& session = context.get_session();
  StatementJobContext job_context(session);
  JobDefinition definition{.id = plan.pending_table.pending->job_id,
                           .kind = JobKind::online_change,
                           .site = session.get_home_site(),
                           .description = describe_job_statement(context.get_text()),
                           .user_name = session.get_user_name(),
                           .progress = make_initial_job_progress(context),
                           .step_row_count = session.get_job_step_row_count()};
  // This reports the errors and notices that the switch would have now.
  CatalogChange final_change = make_switch_change(context, plan);
  if (const std::shared_ptr<const Table> busy_table = context.complete_change(final_change))
    co_await wait_for_pending_change(context, busy_table);

  definition.recovery_epoch = co_await read_recovery_epoch(job_context, definition.site);
  CatalogChange change = make_start_change(plan);
  SiteOperations operations = co_await context.build_change_operations(change);
  JobDriver observer(job_context, definition.id);
  operations.push_back({definition.site, observer.make_creation_operation(definition)});
  const Error unknown_outcome = make_unknown_change_error(plan.pending_table);
  co_await commit_job_creation(job_context, std::move(operations), unknown_outcome);
  session.release_schema_lock();
  // This makes the session announce the new catalog after the statement.
  final_change.version = change.version;
  context.set_catalog(context.get_catalog().apply_change(final_change));

  const JobDriver::Outcome outcome = co_await observer.drive_job();
  if (outcome == JobDriver::Outcome::failed) throw observer.get_error();
  // An absent job may have been lost by a forced recovery after its switch.
  if (outcome != JobDriver::Outcome::succeeded) throw Error(unknown_outcome);
}

}  // namespace

Task<bool> try_online_change(SchemaContext& context, const TableEdit& edit) {
  StatementContext& session = context.get_session();
  // The job could not see a temporary object.
  check_temporary_dependencies(edit.table);
  // Any other statement may have more to do after `edit`.
  const bool is_whole_statement =
      context.get_node().node_case == PG_QUERY__NODE__NODE_ALTER_TABLE_STMT ||
      context.get_node().node_case == PG_QUERY__NODE__NODE_INDEX_STMT;
  if (!is_whole_statement || edit.table.is_temporary() || !session.is_whole_transaction() ||
      !needs_existing_rows(edit) || session.get_cluster_version() < ClusterVersion::v5) {
    co_return false;
  }
  const std::shared_ptr<const Table> original =
      context.get_catalog().find_table_by_id(edit.table.id);
  if (original->pending) co_await wait_for_pending_change(context, original);
  const std::optional<OnlinePlan> plan =
      plan_online_change(context, edit, draw_job_id(session.get_environment()));
  if (!plan) co_return false;
  const bool is_large = co_await is_large_table(session, *original);
  if (!is_large) co_return false;
  if (std::ranges::count(original->indexes, IndexState::building, &Index::state) != 0) {
    const auto is_awaited = [&](const Table& table, const Index&) {
      return table.id == original->id;
    };
    co_await wait_for_index_builds(context, is_awaited);
    throw OutdatedSchemaChange();
  }
  co_await run_online_change(context, *plan);
  co_return true;
}

Task<> wait_for_pending_change(SchemaContext& context, std::shared_ptr<const Table> table) {
  StatementContext& session = context.get_session();
  if (!session.is_whole_transaction()) throw make_busy_table_error(*table);
  session.release_schema_lock();
  StatementJobContext job_context(session);
  const JobId job_id = table->pending->job_id;
  for (std::uint32_t failure_count = 0;;) {
    try {
      Catalog catalog = co_await job_context.read_home_catalog();
      table = find_changing_table(catalog, job_id);
      if (table == nullptr) {
        context.set_catalog(std::move(catalog));
        throw OutdatedSchemaChange();
      }
      const std::optional<JobDefinition> missing_job =
          co_await find_missing_online_change(job_context, *table);
      if (missing_job) co_await create_job_if_absent(job_context, *missing_job);
      failure_count = 0;
    } catch (const Error& error) {
      if (!is_transient_failure(error)) throw;
      if (++failure_count >= JobDriver::max_statement_failure_count)
        throw make_stalled_job_error(error);
    }
    co_await job_context.sleep_for(pending_change_poll_interval);
  }
}

}  // namespace interlock::sql

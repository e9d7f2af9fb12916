#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "proto/recovery.pb.h"
#include "sql/catalog/access.h"
#include "sql/catalog/global_keys.h"
#include "sql/ddl/commands.h"
#include "sql/jobs/job_driver.h"
#include "sql/jobs/job_store.h"
#include "sql/jobs/statement_job_context.h"

namespace interlock::sql {
namespace {

constexpr Duration rebuild_poll_interval = 100ms;

// Returns the record of the job once it has ended. The site's leader drives it, because its steps
// are transactions of several rounds.
Task<proto::JobRecord> wait_for_key_rebuild(JobContext& context, JobId id) {
  for (std::uint32_t failure_count = 0;; co_await context.sleep_for(rebuild_poll_interval)) {
    try {
      const JobRows rows = co_await read_job_rows(context, context.get_home_site(), id);
      if (rows.is_finished()) co_return rows.decode_record();
      if (rows.is_empty()) throw Error(error_code::serialization_failure, "the job was lost");
      const proto::JobOwner owner = rows.decode_owner();
      failure_count = owner.failure_count();
      if (failure_count >= JobDriver::max_statement_failure_count)
        throw Error(error_code::serialization_failure, owner.failure_message());
    } catch (const Error& error) {
      if (!is_transient_failure(error)) throw;
      if (++failure_count >= JobDriver::max_statement_failure_count)
        throw make_stalled_job_error(error);
    }
  }
}

}  // namespace

Task<> reindex_global_key(SchemaContext& context) {
  const PgQuery__ReindexStmt& node = *context.get_node().reindex_stmt;
  refuse_if(node.kind != PG_QUERY__REINDEX_OBJECT_TYPE__REINDEX_OBJECT_INDEX,
            "REINDEX of anything but an index");
  const Catalog& catalog = context.get_catalog();
  const std::string name = context.resolve_relation(*node.relation);
  const std::shared_ptr<const Table> table = catalog.find_indexed_table(name);
  if (!table) {
    if (context.has_relation(name))
      throw_error(error_code::wrong_object_type, R"("{}" is not an index)", name);
    throw_error(error_code::undefined_table, R"(relation "{}" does not exist)", name);
  }
  RolePrivileges(catalog, context.get_role()).check_owner(identify_object(*table));
  const Index& index =
      *std::ranges::find(table->indexes, catalog.split_name(name).name, &Index::name);
  refuse_if(!index.is_global(), "REINDEX of an index that is not a global key");
  StatementContext& session = context.get_session();
  refuse_if(session.get_cluster_version() < ClusterVersion::v5,
            "REINDEX before every node is upgraded");
  if (!session.is_whole_transaction())
    throw Error(error_code::active_sql_transaction,
                "REINDEX cannot run inside a transaction block");

  proto::RecoveryProgress progress;
  progress.mutable_cursor()->set_object_id(get_entry_table_id(index));
  StatementJobContext job_context(session);
  const JobDefinition job{.id = draw_job_id(session.get_environment()),
                          .kind = JobKind::global_key_rebuild,
                          .site = session.get_home_site(),
                          .description = fmt::format(R"(rebuild the global key "{}")", name),
                          .user_name = context.get_role(),
                          .progress = serialize_message(progress),
                          .step_row_count = session.get_job_step_row_count()};
  session.release_schema_lock();
  co_await create_job_if_absent(job_context, job);
  const proto::JobRecord record = co_await wait_for_key_rebuild(job_context, job.id);
  if (record.state() != proto::JobRecord::SUCCEEDED) throw kv::decode_error(record.error());
  context.set_catalog(co_await job_context.read_home_catalog());
}

}  // namespace interlock::sql

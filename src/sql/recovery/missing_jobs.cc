#include "sql/recovery/missing_jobs.h"

#include <optional>

#include "sql/ddl/index_build.h"
#include "sql/ddl/online_change_job.h"
#include "sql/jobs/job_store.h"

namespace interlock::sql {

Task<> start_missing_schema_jobs(JobContext& context, const Catalog& catalog) {
  for (const auto& table : catalog.list_cluster_tables()) {
    if (table->pending) {
      const std::optional<JobDefinition> rollback =
          co_await find_missing_online_change(context, *table);
      if (rollback) co_await create_job_if_absent(context, *rollback);
    }
    for (const Index& index : table->indexes) {
      if (index.state != IndexState::building) continue;
      const std::optional<JobDefinition> build =
          co_await find_missing_index_build(context, *table, index.key_space);
      if (build) co_await create_job_if_absent(context, *build);
    }
  }
}

}  // namespace interlock::sql

#include "sql/session/schema_maintenance.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/future.h"
#include "sql/bind/inferred_bindings.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/online_change_job.h"
#include "sql/ddl/partitioned_write_job.h"
#include "sql/ddl/staged_load.h"
#include "sql/recovery/foreign_key_check.h"
#include "sql/recovery/global_key_rebuild.h"
#include "sql/recovery/recovery_job.h"
#include "sql/session/system_catalog.h"
#include "sql/topology/topology_job.h"

namespace interlock::sql {
namespace {

// Each schema change stores the bindings that earlier releases omitted, as far as it can infer
// them.
Task<std::vector<JobDefinition>> log_unresolved_definitions(LeaderJobContext& context) {
  Task<Catalog> read = context.read_home_catalog();
  const Catalog catalog = co_await read;
  for (const std::string& definition :
       list_unresolved_definitions(catalog, *make_prepare_environment(nullptr).system_objects)) {
    context.log_event(fmt::format(
        "{} is from release 0.3.0 or earlier, and has a name that several schemas or none have: "
        "create it again",
        definition));
  }
  co_return std::vector<JobDefinition>();
}

std::vector<JobType> list_job_types(LeaderJobContext& context, std::uint64_t recovery_term,
                                    std::uint32_t recovery_step_row_count,
                                    const SchemaMaintenance::TypeFactory& list_other_types) {
  std::vector<JobType> types = {
      make_recovery_job_type(context, recovery_term, recovery_step_row_count),
      make_foreign_key_check_type(context), make_global_key_rebuild_type(context),
      make_topology_job_type(context)};  // The later types wait for a lost site.
  types.push_back(make_index_build_type(context));
  const SystemObjects& system_objects = *make_prepare_environment(nullptr).system_objects;
  types.push_back(make_online_change_type(context, system_objects));
  types.push_back(make_partitioned_write_type(context, system_objects));
  types.push_back(make_staged_load_type(context, system_objects));
  if (list_other_types) std::ranges::move(list_other_types(context), std::back_inserter(types));
  types.push_back({.kind = JobKind::definition_check, .list_required_jobs = [&context] {
                     return log_unresolved_definitions(context);
                   }});
  types.push_back(make_catalog_comparison_type(context));  // It waits for every site.
  return types;
}

}  // namespace

SchemaMaintenance::SchemaMaintenance(kv::TransactionService& transactions,
                                     kv::QueryResources& resources, std::uint64_t recovery_term,
                                     std::uint64_t seed, Host host,
                                     const TypeFactory& list_other_types,
                                     std::uint32_t recovery_step_row_count)
    : BackgroundJobContext(transactions, resources),
      host_(std::move(host)),
      environment_{.random_state = {seed, ~seed},
                   .clock = [read = host_.get_wall_time] { return to_timestamp(read()); }},
      row_count_cache_(transactions),
      commit_rate_cache_(transactions),
      runner_(*this,
              list_job_types(*this, recovery_term, recovery_step_row_count, list_other_types)),
      expiry_(*this, *make_prepare_environment(nullptr).system_objects) {}

Task<> SchemaMaintenance::run_on_worker(std::function<void()> slice) {
  const Future<bool> finished;
  host_.run_on_worker(std::move(slice), [resolve = finished.get_resolver()] { resolve(true); });
  co_await finished;
}

Task<> SchemaMaintenance::sleep_for(Duration duration) {
  const Future<bool> woken;
  const auto timer = timers_.start_timer(host_.get_time() + duration,
                                         [resolve = woken.get_resolver()] { resolve(true); });
  co_await woken;
}

}  // namespace interlock::sql

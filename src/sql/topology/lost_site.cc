#include "sql/topology/lost_site.h"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/leader_time.h"
#include "proto/recovery.pb.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/raw_operations.h"
#include "sql/jobs/job_store.h"
#include "sql/recovery/recovery_start.h"
#include "sql/topology/range_copy.h"

namespace interlock::sql {
namespace {

void start_repair_job(SiteStep& step, JobKind kind, std::string description,
                      const proto::RecoveryProgress& progress) {
  LeaderJobContext& context = step.get_context();
  SiteOperation creation =
      make_job_creation_operation(context, {.id = draw_job_id(context.get_environment()),
                                            .kind = kind,
                                            .site = context.get_home_site(),
                                            .description = std::move(description),
                                            .progress = serialize_message(progress)});
  step.add_operation(creation.site, creation.operation.make_message());
}

}  // namespace

Task<> discard_site_rows(SiteStep& step, SiteId site) {
  LeaderJobContext& context = step.get_context();
  const SiteId successor = step.get_topology().get_site(site).successor;
  proto::RecoveryProgress progress;
  // As after a forced recovery, the jobs that may have used the site's rows roll back.
  const std::string epoch = co_await read_recovery_epoch(context, context.get_home_site());
  const KeyValue next_epoch = make_next_epoch_row(context, epoch);
  progress.set_epoch(next_epoch.value);
  for (const SiteId other : list_step_sites(step.get_topology(), step.get_topology()))
    step.add_operation(other, make_put_operation({next_epoch}));
  bool has_foreign_key = false;
  for (const auto& original : step.get_catalog().list_cluster_tables()) {
    Table table = *original;
    has_foreign_key = has_foreign_key || !table.foreign_keys.empty();
    if (table.fixed_site == site) table = relocate_table(step, table, successor);
    for (Index& index : table.indexes) {
      if (!index.is_global() || index.state == IndexState::building || table.is_internal())
        continue;
      index.state = IndexState::invalid;
      proto::RecoveryProgress rebuild = progress;
      rebuild.mutable_cursor()->set_object_id(get_entry_table_id(index));
      start_repair_job(step, JobKind::global_key_rebuild,
                       fmt::format("rebuild the global key \"{}\"", index.name), rebuild);
    }
    if (encode_table(table) == encode_table(*original)) continue;
    table.version = context.get_environment().draw_random_bits();
    step.get_catalog_change().put_table(table);
  }
  if (has_foreign_key) {
    start_repair_job(step, JobKind::foreign_key_check,
                     fmt::format("check foreign keys after the loss of site {}", site), progress);
  }
  step.add_operation(successor,
                     make_put_operation({{make_lock_service_key(), std::string(lost_leases_row)}}));
}

Task<bool> has_lost_leases_row(JobContext& context) {
  const std::string key = make_lock_service_key();
  SiteOperations read;
  read.push_back({context.get_home_site(), make_unlocked_scan_operation({key, key + '\0'})});
  const OperationResults results = co_await context.run_transaction(std::move(read));
  const std::vector<KeyValue> rows = decode_scanned_rows(results.front());
  co_return !rows.empty() && rows.front().value == lost_leases_row;
}

Task<bool> end_lost_leases(SiteStep& step, Duration time_since_loss) {
  SiteSet successors;
  for (const SiteId site :
       step.get_topology().get_sites(kv::SiteState::retired, kv::SiteState::retired))
    successors.insert(step.get_sites().get_serving_site(site));
  const std::string key = make_lock_service_key();
  Task<std::vector<std::vector<KeyValue>>> scan =
      step.get_context().scan_each_site(successors, kv::KeyRange{key, key + '\0'});
  const std::vector<std::vector<KeyValue>> site_rows = co_await scan;
  if (std::ranges::all_of(site_rows, &std::vector<KeyValue>::empty)) co_return true;
  if (time_since_loss < kv::max_lease_duration) {
    co_await step.wait_for("the leases of advisory locks at a lost site to expire");
    co_return false;
  }
  for (const SiteId site : successors) step.add_operation(site, make_put_operation({}, {&key, 1}));
  co_await step.commit({});
  co_return false;
}

}  // namespace interlock::sql

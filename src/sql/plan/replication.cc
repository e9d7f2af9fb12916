#include "sql/plan/replication.h"

#include <algorithm>

#include "base/check.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {

void ReplicationRound::add_operations(const SiteOperations& operations, std::size_t first_index) {
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const SiteOperation& added = operations[index];
    if (added.operation.get_summary().has_replicated_locks)
      locking_reads_.push_back({first_index + index, added.site});
    if (!added.operation.get_summary().has_replicated_writes) continue;
    CHECK(writes_.empty() || added.site == source_site_);
    source_site_ = added.site;
    Write& write =
        writes_.emplace_back(Write{first_index + index, {}, added.operation.statement_number});
    for (const auto& [key, expected_value] : added.operation.make_view().version_checks) {
      proto::VersionCheck& check = *write.version_checks.Add();
      check.set_key(std::string(key));
      check.set_expected_value(std::string(expected_value));
    }
  }
}

bool ReplicationRound::can_share_round(const SiteOperations& operations) const {
  return writes_.empty() || std::ranges::all_of(operations, [this](const SiteOperation& added) {
           return added.site == source_site_;
         });
}

SiteOperations ReplicationRound::build_operations(const OperationResults& results,
                                                  SiteSet sites) const {
  SiteOperations operations;
  for (const LockingRead& read : locking_reads_) {
    const std::string& locks = results[read.operation_index].replicated_locks();
    if (locks.empty()) continue;
    const kv::Operation operation = make_lock_replication_operation(locks);
    for (const SiteId site : sites) {
      if (site != read.site) operations.push_back({site, operation});
    }
  }
  for (const Write& write : writes_) {
    const std::string& batch = results[write.operation_index].replicated_writes();
    if (batch.empty()) continue;
    proto::Operation message = make_replication_operation(batch);
    // They keep a concurrent schema change out, and tell the router which tables have changed.
    *message.mutable_version_checks() = write.version_checks;
    message.set_statement_number(write.statement_number);
    const kv::Operation operation = std::move(message);
    for (const SiteId site : sites) {
      if (site != source_site_) operations.push_back({site, operation});
    }
  }
  return operations;
}

PlanTrace::Step ReplicationRound::describe_step(SiteSet sites) const {
  PlanTrace::Step step{
      .action = writes_.empty() ? "Lock the other copies" : "Replicate the written rows",
      .lock_mode = "exclusive"};
  step.is_write = true;
  for (const SiteId site : sites) {
    if (site != source_site_) step.sites.insert(site);
  }
  return step;
}

}  // namespace interlock::sql

#pragma once

#include <cstddef>
#include <vector>

#include "sql/plan/plan_trace.h"
#include "sql/plan/statement_context.h"

namespace interlock::sql {

// Keeps the copies of replicated tables equal; see docs/replicated_tables.md. A write runs on one
// copy, under exclusive locks, and returns its finished rows and index entries. The next round puts
// those into every other copy, so no expression or constraint is evaluated twice. Likewise, a read
// FOR UPDATE returns the rows that it has locked, and the next round locks them in every other
// copy.
class ReplicationRound {
 public:
  // Notes the writes and reads FOR UPDATE among `operations`, which a round has from `first_index`
  // on.
  void add_operations(const SiteOperations& operations, std::size_t first_index);
  bool has_writes() const { return !writes_.empty() || !locking_reads_.empty(); }
  // False if one of `operations` could read a copy that lacks the noted writes.
  bool can_share_round(const SiteOperations& operations) const;

  // Returns the operations for the other copies. `results` are those of the round.
  SiteOperations build_operations(const OperationResults& results, SiteSet sites) const;
  PlanTrace::Step describe_step(SiteSet sites) const;

 private:
  struct Write {
    std::size_t operation_index;
    google::protobuf::RepeatedPtrField<proto::VersionCheck> version_checks;
    std::uint64_t statement_number;
  };

  struct LockingRead {
    std::size_t operation_index;
    SiteId site;
  };

  SiteId source_site_;
  std::vector<LockingRead> locking_reads_;
  std::vector<Write> writes_;
};

}  // namespace interlock::sql

#pragma once

#include <map>
#include <memory>

#include "sql/ddl/job_context.h"

namespace interlock::sql {

// A transaction of several rounds. Destroying it before its commit aborts it.
class JobTransaction {
 public:
  struct RoundOptions {
    bool should_commit = false;
    bool has_priority = false;  // As a schema change. A round that changes the catalog always has.
    // All clients queue behind the round, so it fails with 40001 unless it ends within a second.
    bool blocks_all_tables = false;
  };

  virtual ~JobTransaction() = default;

  // Waits less than a second for each lock, whatever the tuner has learned. Throws Error.
  virtual Task<OperationResults> run_round(SiteOperations operations, RoundOptions options) = 0;
};

// What a change of the topology needs beyond other schema work.
class TopologyContext : public JobContext {
 public:
  using CallResults = std::map<SiteId, Result<proto::TextTable>>;

  virtual std::unique_ptr<JobTransaction> begin_transaction() = 0;
  // Runs `call` at each of `sites`, concurrently.
  virtual Task<CallResults> call_sites(SiteSet sites, proto::SiteCall call) = 0;
};

}  // namespace interlock::sql

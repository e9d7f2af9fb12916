#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/task.h"
#include "kv/operation_executor.h"
#include "simulation/cluster.h"
#include "simulation/sql_client.h"

namespace interlock::simulation {

// Switches mirrors on and off, and compares what they would answer with their sources. Its methods
// throw Violation.
class MirrorChecker {
 public:
  MirrorChecker(Context& context, const Scenario& scenario, Cluster& cluster);

  Task<> switch_mirrors(TimePoint end_time);
  // Reads mirrors at random timestamps, and their sources at the same ones.
  Task<> compare_snapshots(TimePoint end_time);
  // True if each node that keeps mirrors has all the mirrored rows of the other sites, and no
  // others. The sites must be idle.
  bool have_mirrors_converged();

 private:
  // What a mirror had in one key space.
  struct Sample {
    NodeAddress reader;
    SiteId source;
    LogicalTime timestamp;
    std::uint64_t key_space;
    support::RowMap rows;
    TimePoint expiry;
  };

  void take_samples(const Node& node, SiteId source);
  // Returns false if the source cannot be read at the sample's timestamp yet.
  bool check_sample(const Sample& sample);

  Context& context_;
  const Scenario& scenario_;
  Cluster& cluster_;
  const std::unique_ptr<kv::OperationExecutor> executor_;
  std::deque<SqlClient> clients_;
  std::vector<Sample> samples_;
};

}  // namespace interlock::simulation

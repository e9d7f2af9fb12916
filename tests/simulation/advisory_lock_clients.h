#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "simulation/sql_client.h"

namespace interlock::simulation {

// Checks that two sessions never hold one exclusive advisory lock at the same time. Requires
// synchronized wall clocks. Throws Violation.
class AdvisoryLockClients {
 public:
  AdvisoryLockClients(Context& context, Cluster& cluster);

  std::vector<Task<>> create_tasks(TimePoint end_time);

 private:
  // From the answer that granted a lock to the request that released it.
  struct HoldInterval {
    std::uint64_t key;
    TimePoint start_time;
    TimePoint end_time;
  };

  Task<> run_client(SqlClient& client, TimePoint end_time);
  void record_interval(const HoldInterval& interval);

  Context& context_;
  const std::uint64_t first_key_;
  std::deque<SqlClient> clients_;
  std::vector<HoldInterval> intervals_;
};

}  // namespace interlock::simulation

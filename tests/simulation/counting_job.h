#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "simulation/context.h"
#include "sql/jobs/job.h"

namespace interlock::simulation {

// A kind of job that is not idempotent, as partitioned DML is not. Each step adds the job's unit to
// `amount` in one row of `parcels`, and each step of the rollback subtracts it again. So the final
// rows show how often each step took effect.
class CountingJobs {
 public:
  static constexpr sql::JobKind kind{1000};
  static constexpr std::uint64_t rows_per_site = 3;  // Those with the ids from 0.
  static constexpr std::uint64_t max_job_count = 14;

  // The jobs have the ids from 1. A unit has 4 bits, and the clients use the lowest 4.
  static std::int64_t get_unit(sql::JobId id) {
    return std::int64_t{1} << (4 * static_cast<std::uint64_t>(id));
  }

  explicit CountingJobs(Context& context) : context_(context) {}

  // For Scenario::list_other_job_types. Each leader creates jobs until the end time.
  std::vector<sql::JobType> list_types(sql::LeaderJobContext& leader);
  void set_end_time(TimePoint end_time) { end_time_ = end_time; }

  // Has the jobs for which a driver has reported whether they succeed.
  const std::map<sql::JobId, bool>& get_reported_successes() const { return reported_successes_; }

 private:
  Task<> create_jobs(sql::LeaderJobContext& leader);

  Context& context_;
  TimePoint end_time_ = TimePoint::min();
  std::uint64_t job_count_ = 0;
  std::map<sql::JobId, bool> reported_successes_;
};

}  // namespace interlock::simulation

#include "sql/ddl/topology_job.h"

#include <fmt/format.h>

#include <memory>
#include <utility>
#include <vector>

#include "kv/topology_change.h"
#include "sql/ddl/topology_step.h"
#include "sql/jobs/job_store.h"

namespace interlock::sql {
namespace {

constexpr JobId topology_job_id{0x0400'0000'0000'0000};  // One change runs at a time.
constexpr Duration member_poll_interval = 200ms;

JobDefinition define_topology_job(const kv::Topology& topology, std::string user_name) {
  // The changing site may get a new leader, which would have to take the job over.
  const SiteId changing_site = topology.find_changing_site();
  const SiteSet other_sites = topology.get_sites() - SiteSet{changing_site};
  return {.id = topology_job_id,
          .kind = JobKind::topology_change,
          .site = other_sites.empty() ? changing_site : other_sites.get_min(),
          .description = changing_site == 0
                             ? "store the cluster file's topology"
                             : fmt::format("change the nodes of site {}", changing_site),
          .user_name = std::move(user_name),
          .is_cancelable = false};
}

SiteCaller make_site_caller(LeaderJobContext& context) {
  return [&context](proto::SiteCall call) { return context.call_site(std::move(call)); };
}

// A site acts only on its row.
bool needs_storing(const CurrentTopology& current) {
  return !current.is_stored && current.topology.epoch != 0;
}

class TopologyJob final : public Job {
 public:
  explicit TopologyJob(LeaderJobContext& context) : context_(context) {}

  Task<> run(JobSteps& steps) override {
    const SiteCaller call_site = make_site_caller(context_);
    while (true) {
      const CurrentTopology current =
          co_await read_topology(context_, call_site, TopologyRead::locked);
      const SiteId site = current.topology.find_changing_site();
      if (needs_storing(current)) {
        Task<OperationResults> step =
            steps.commit_step(make_topology_step(context_, current, current.topology), {});
        co_await step;
        continue;
      }
      if (site == 0) {
        Task<> step = steps.commit_last_step(SiteOperations());
        co_await step;
        co_return;
      }
      const MemberStatus status = co_await read_member_status(call_site, site);
      if (status.epoch == current.topology.epoch && status.waiting_for.empty()) {
        const kv::Topology next = kv::advance_change(current.topology);
        Task<> step = steps.commit_last_step(make_topology_step(context_, current, next));
        co_await step;
        context_.log_event(describe_topology_step(next, site));
        co_return;
      }
      co_await context_.sleep_for(member_poll_interval);
    }
  }

 private:
  LeaderJobContext& context_;
};

// A forced recovery may have lost the job or the row, and a restored cluster has neither.
Task<std::vector<JobDefinition>> list_topology_jobs(LeaderJobContext& context) {
  const SiteCaller call_site = make_site_caller(context);
  const CurrentTopology current =
      co_await read_topology(context, call_site, TopologyRead::unlocked);
  std::vector<JobDefinition> jobs;
  if (current.topology.find_changing_site() == 0 && !needs_storing(current)) co_return jobs;
  JobDefinition job = define_topology_job(current.topology, "");
  if (job.site == context.get_home_site()) jobs.push_back(std::move(job));
  co_return jobs;
}

}  // namespace

Task<SiteOperation> prepare_topology_job(JobContext& context, const kv::Topology& topology,
                                         std::string user_name) {
  const JobDefinition job = define_topology_job(topology, std::move(user_name));
  const JobRows earlier_rows = co_await read_job_rows(context, job.site, job.id);
  co_return SiteOperation{
      job.site,
      make_job_update_operation(job.id, earlier_rows, make_job_rows(job, 0, context.read_clock()))};
}

JobType make_topology_job_type(LeaderJobContext& context) {
  return {.kind = JobKind::topology_change,
          .create_job = [&context] { return std::make_unique<TopologyJob>(context); },
          .list_required_jobs = [&context] { return list_topology_jobs(context); }};
}

}  // namespace interlock::sql

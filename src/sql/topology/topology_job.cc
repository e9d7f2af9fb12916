#include "sql/topology/topology_job.h"

#include <fmt/format.h>

#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "kv/error_conversion.h"
#include "kv/topology_change.h"
#include "sql/catalog/keys.h"
#include "sql/jobs/job_store.h"
#include "sql/recovery/missing_jobs.h"
#include "sql/topology/counter_move.h"
#include "sql/topology/lost_site.h"
#include "sql/topology/site_change.h"
#include "sql/topology/topology_step.h"

namespace interlock::sql {
namespace {

constexpr JobId topology_job_id{0x0400'0000'0000'0000};  // One change runs at a time.
constexpr Duration member_poll_interval = 200ms;

std::string describe_topology_job(const kv::Topology& topology) {
  const SiteId site = topology.find_changing_site();
  if (site == 0) return "finish the last change of the topology";
  const kv::SiteState state = topology.get_site(site).state;
  if (state == kv::SiteState::active) return fmt::format("change the nodes of site {}", site);
  return fmt::format("{} site {}", state < kv::SiteState::active ? "add" : "remove", site);
}

JobDefinition define_topology_job(const kv::Topology& topology, std::string user_name) {
  // The changing site may get a new leader, which would have to take the job over.
  const SiteId changing_site = topology.find_changing_site();
  const SiteSet other_sites =
      topology.get_sites(kv::SiteState::active, kv::SiteState::active) - SiteSet{changing_site};
  return {.id = topology_job_id,
          .kind = JobKind::topology_change,
          .site = other_sites.empty() ? changing_site : other_sites.get_min(),
          .description = describe_topology_job(topology),
          .user_name = std::move(user_name),
          .is_cancelable = false};
}

// A site acts only on its row.
bool needs_storing(const CurrentTopology& current) {
  return !current.is_stored && current.topology.epoch != 0;
}

class TopologyJob final : public Job {
 public:
  explicit TopologyJob(LeaderJobContext& context) : context_(context) {}

  Task<> run(JobSteps& steps) override {
    for (bool is_finished = false; !is_finished;) {
      // Schema changes could otherwise outdate every attempt of a step.
      std::shared_ptr<void> schema_lock;
      if (std::exchange(needs_schema_lock_, false))
        schema_lock = co_await context_.share_schema_lock();
      try {
        is_finished = co_await run_step(steps);
      } catch (const Error& error) {
        needs_schema_lock_ = error.code == error_code::stale_catalog;
        has_failed_ = true;
        throw;
      }
    }
    Task<> step = steps.commit_last_step(SiteOperations());
    co_await step;
  }

 private:
  // Returns true if nothing is left to do here.
  Task<bool> run_step(JobSteps& steps) {
    const CurrentTopology current =
        co_await read_topology(context_, make_site_caller(context_), TopologyRead::locked);
    const kv::Topology& topology = current.topology;
    const SiteId site = topology.find_changing_site();
    if (needs_storing(current)) {
      Task<OperationResults> step =
          steps.commit_step(make_topology_step(context_, current, topology), {});
      co_await step;
      co_return false;
    }
    if (site != 0 && define_topology_job(topology, "").site != context_.get_home_site()) {
      co_await create_job_if_absent(context_, define_topology_job(topology, ""));
      co_return true;
    }
    if (site != 0 && topology.get_site(site).state == kv::SiteState::active) {
      co_await advance_node_change(steps, current);
      co_return false;
    }
    if (site == 0 && topology.epoch == 0) co_return true;

    if (!catalog_ || catalog_->get_version() != current.version_catalog.get_version()) {
      catalog_ = std::make_shared<const Catalog>(co_await context_.read_home_catalog());
      co_return false;
    }
    const std::string recovery_epoch =
        co_await read_recovery_epoch(context_, context_.get_home_site());
    const std::string scope = encode_version(topology.epoch) + recovery_epoch;
    std::optional<Error> failure;
    try {
      SiteStep step(context_, steps, current, catalog_, scope);
      // A wait commits only a new status, and the job shows its last error until a commit.
      if (std::exchange(has_failed_, false)) step.get_progress().status.clear();
      if (site == 0) co_return co_await settle_sites(step);
      co_await site_change_.advance_change(step);
      co_return false;
    } catch (const JobFailure& caught) {
      failure = caught.error;
    }
    SiteStep step(context_, steps, current, catalog_, scope);
    step.get_catalog_change().writes[make_topology_failure_key()] =
        serialize_message(kv::encode_error(*failure));
    const kv::Topology next = kv::cancel_change(topology);
    co_await step.commit_topology(next);
    context_.log_event(
        fmt::format("the removal of site {} failed with error {}", site, failure->code));
    co_return false;
  }

  Task<> advance_node_change(JobSteps& steps, const CurrentTopology& current) {
    const SiteId site = current.topology.find_changing_site();
    const MemberStatus status = co_await read_member_status(make_site_caller(context_), site);
    if (status.epoch != current.topology.epoch || !status.waiting_for.empty())
      co_return co_await context_.sleep_for(member_poll_interval);
    const kv::Topology next = kv::advance_change(current.topology);
    Task<OperationResults> step =
        steps.commit_step(make_topology_step(context_, current, next), {});
    co_await step;
    context_.log_event(describe_topology_step(next, site));
  }

  // The work after a change, which no command waits for. Returns true once it is done.
  Task<bool> settle_sites(SiteStep& step) {
    if (settled_epoch_ != step.get_topology().epoch) settle_start_time_ = context_.get_time();
    settled_epoch_ = step.get_topology().epoch;
    Task<bool> resolution =
        resolve_orphaned_transactions(make_site_caller(context_), step.get_topology());
    const bool is_resolved = co_await resolution;
    if (!is_resolved) {
      co_await step.wait_for("every site to apply the topology");
      co_return false;
    }
    if (adoption_epoch_ != settled_epoch_)
      co_await start_missing_schema_jobs(context_, step.get_catalog());
    adoption_epoch_ = settled_epoch_;
    if (co_await move_counters(step)) co_return false;
    co_return co_await end_lost_leases(step, context_.get_time() - settle_start_time_);
  }

  LeaderJobContext& context_;
  std::shared_ptr<const Catalog> catalog_;
  SiteChange site_change_;
  bool needs_schema_lock_ = false;
  bool has_failed_ = false;
  std::uint64_t settled_epoch_ = 0;
  std::uint64_t adoption_epoch_ = 0;  // The last one whose missing jobs were started.
  TimePoint settle_start_time_;
};

// A forced recovery may have lost the job or the row, and a restored cluster has neither.
Task<std::vector<JobDefinition>> list_topology_jobs(LeaderJobContext& context) {
  const SiteCaller call_site = make_site_caller(context);
  const CurrentTopology current =
      co_await read_topology(context, call_site, TopologyRead::unlocked);
  std::vector<JobDefinition> jobs;
  JobDefinition job = define_topology_job(current.topology, "");
  const bool has_steps = current.topology.find_changing_site() != 0 || needs_storing(current);
  // A site that is restored from a backup may have that row again.
  const bool has_lost_leases = co_await has_lost_leases_row(context);
  if (has_lost_leases || (has_steps && job.site == context.get_home_site()))
    jobs.push_back(std::move(job));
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

Task<std::string> read_site_change_status(JobContext& context, const kv::Topology& topology) {
  const JobDefinition job = define_topology_job(topology, "");
  const JobRows rows = co_await read_job_rows(context, job.site, job.id);
  const std::string failure = rows.decode_owner().failure_message();
  co_return failure.empty() ? SiteProgress::decode(rows.progress).status
                            : "a retry of its step; see interlock_jobs";
}

JobType make_topology_job_type(LeaderJobContext& context) {
  return {.kind = JobKind::topology_change,
          .create_job = [&context] { return std::make_unique<TopologyJob>(context); },
          .list_required_jobs = [&context] { return list_topology_jobs(context); }};
}

}  // namespace interlock::sql

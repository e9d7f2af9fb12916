#include "site/site_restore.h"

#include <algorithm>
#include <utility>

#include "base/cluster_version.h"
#include "base/error.h"
#include "base/serialization.h"
#include "base/time.h"
#include "proto/records.pb.h"
#include "site/recovery_state.h"

namespace interlock::site {
namespace {

// Clients may have transaction ids of terms that no surviving leader has logged. It also covers a
// few forced recoveries of a lost site that was cut off.
constexpr std::uint64_t restore_term_gap = 16384;
// The leases and closed timestamps of a lost site were at most 15 s ahead of its clock.
constexpr Duration restore_clock_gap = 20s;

void set_fence(proto::RestorePlan& plan, SiteId site, const proto::SitePosition& position) {
  auto& fences = *plan.mutable_fences();
  const auto found = std::ranges::find(fences, site.get_value(), &proto::HeardPosition::site);
  proto::HeardPosition& fence = found != fences.end() ? *found : *fences.Add();
  fence.set_site(site);
  if (position.restore_term() > fence.position().restore_term())
    *fence.mutable_position() = position;
}

}  // namespace

void choose_restore_term(proto::RestorePlan& plan, std::span<const proto::SiteHistory> survivors) {
  std::uint64_t term = 0;
  for (const proto::RestorePlan::Site& lost : plan.sites()) term = std::max(term, lost.last_term());
  for (const proto::SiteHistory& survivor : survivors) {
    SiteId site = 0;
    for (const proto::SitePosition& position : survivor.lineage().sites()) {
      ++site;
      if (std::ranges::count(plan.sites(), site.get_value(), &proto::RestorePlan::Site::site) != 0)
        term = std::max({term, position.term(), position.restore_term()});
      if (position.restore_term() != 0) set_fence(plan, site, position);
    }
  }
  plan.set_restore_term(term + restore_term_gap);
}

proto::HeardPosition add_fence(proto::RestorePlan& plan, SiteId site, std::uint64_t site_id,
                               std::uint64_t nonce) {
  proto::HeardPosition fence;
  fence.set_site(site);
  proto::SitePosition& position = *fence.mutable_position();
  position.set_site_id(site_id);
  position.set_restore_term(plan.restore_term());
  position.set_term(plan.restore_term() - 1);  // It precedes the restored site's forced recovery.
  position.set_leader_nonce(nonce | 1);
  set_fence(plan, site, position);
  return fence;
}

void add_fence_clock(proto::RestorePlan& plan, LogicalTime clock) {
  plan.set_clock_bound(
      std::max<std::uint64_t>(plan.clock_bound(), clock + restore_clock_gap.count()));
}

const proto::RestorePlan::Site& get_planned_site(const proto::RestorePlan& plan, SiteId site) {
  const auto found =
      std::ranges::find(plan.sites(), site.get_value(), &proto::RestorePlan::Site::site);
  if (found == plan.sites().end())
    throw_error(error_code::invalid_parameter_value, "the plan does not restore site {}", site);
  return *found;
}

std::string make_restored_state(std::string_view state, const proto::RestorePlan& plan,
                                SiteId site) {
  proto::SiteState message;
  if (!parse_message(state, message))
    throw Error(error_code::data_corrupted, "the backup's checkpoint is malformed");
  message.set_format_version(std::max(message.format_version(), to_integer(ClusterVersion::v5)));
  message.set_clock_bound(std::max(message.clock_bound(), plan.clock_bound()));
  message.clear_log_readers();  // They follow the history that ends here.
  message.clear_standby();

  proto::SiteLineage& lineage = *message.mutable_lineage();
  lineage.set_restore_term(plan.restore_term());
  lineage.set_repair_term(plan.restore_term());
  lineage.clear_is_fenced();
  for (const proto::HeardPosition& fence : plan.fences()) {
    if (fence.site() == site) continue;
    while (std::cmp_less(lineage.sites_size(), fence.site())) lineage.add_sites();
    proto::SitePosition& known = *lineage.mutable_sites(static_cast<int>(fence.site() - 1));
    if (fence.position().restore_term() > known.restore_term()) known = fence.position();
  }

  message.clear_notifications();  // No listener may continue across a restore.
  const proto::RestorePlan::Site& planned = get_planned_site(plan, site);
  proto::RecoveryPoint& point = *message.mutable_recovery()->mutable_point() =
      make_next_point(message.recovery().point(), plan.restore_term());
  point.set_last_term(planned.last_term());
  point.set_last_index(planned.last_index());
  merge_notices(*message.mutable_recovery()->mutable_notices(), plan.notices());
  RecoveryState recovery;
  recovery.restore_state(message.recovery());
  point.set_last_commit_timestamp(recovery.get_max_timestamp(site));
  point.set_last_time_us(planned.last_time_us());
  *point.mutable_known_commits() = planned.known_commits();
  for (const proto::PrepareRecord& prepare : message.prepared())
    point.add_prepared_ids(prepare.transaction_id());
  for (const proto::UnacknowledgedCommit& commit : message.unacknowledged_commits())
    point.add_unacknowledged_ids(commit.transaction_id());
  return serialize_message(message);
}

raft::HardState make_restored_hard_state(const proto::RestorePlan& plan) {
  return {.term = plan.restore_term(),
          .forced_recovery_term = plan.restore_term(),
          .is_initialized = true};
}

}  // namespace interlock::site

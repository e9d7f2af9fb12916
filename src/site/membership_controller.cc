#include "site/membership_controller.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "kv/survival.h"
#include "kv/text_table.h"

namespace interlock::site {
namespace {

constexpr Duration target_update_interval = 100ms;
// It outlasts the time that a stopping node gives to open transactions.
constexpr Duration client_migration_timeout = 6s;

}  // namespace

const kv::Topology::Site* MembershipController::find_own_site() const {
  // After a forced recovery or the restore of one site, the row may name nodes that are long gone.
  const std::optional<kv::Topology>& applied = topology_.get_applied();
  // The standby nodes of a new or restored site begin as voters.
  if (!applied && topology_.is_standby_applied())
    return &topology_.get_known()->get_site(address_.site);
  if (!applied || applied->epoch != topology_.get_known()->epoch) return nullptr;
  return &applied->get_site(address_.site);
}

NodeSet MembershipController::find_standby_nodes() const {
  if (!topology_.is_standby_applied()) return {};
  const std::optional<kv::Topology>& applied = topology_.get_applied();
  const kv::Topology::Site& site = topology_.get_known()->get_site(address_.site);
  const proto::LogStream& stream = standby_.get_stream();
  const bool is_taken_over =
      stream.takeover_region() != 0 &&
      stream.topology_epoch() >= (applied ? applied->get_site(address_.site).move_epoch : 0) &&
      kv::get_regions(site, site.get_target_voters()).contains(stream.takeover_region());
  const kv::RegionId region =
      is_taken_over ? kv::RegionId{stream.takeover_region()} : kv::get_home_region(site);
  return site.get_connected_nodes() - kv::get_region_nodes(site, region);
}

void MembershipController::update_target(TimePoint now) {
  next_update_time_ = find_next_multiple(now, target_update_interval);
  const raft::Status status = raft_log_.get_status();
  protection_.record_sample(status, now);
  topology_.read_row();
  topology_.notify_silent_nodes(now, status.role == raft::Role::leader);
  const kv::Topology& known = *topology_.get_known();
  if (std::exchange(epoch_, known.epoch) != known.epoch) replacement_time_.reset();
  standby_nodes_ = find_standby_nodes();

  // A leaving node may have left the log before it has applied the row, so it uses the known view.
  const kv::Topology::Site& site = known.get_site(address_.site);
  const NodeSet leaving_nodes = site.get_nodes(kv::NodeState::leaving);
  if (leaving_nodes.empty() || !describe_replacement_wait(site, status.voters).empty()) {
    replacement_time_.reset();
  } else if (!replacement_time_) {
    replacement_time_ = now;
  }
  is_own_node_replaced_ = replacement_time_ && leaving_nodes.contains(address_.node);

  if (find_own_site() == nullptr) return raft_log_.set_target({});
  const bool keeps_leaving_nodes =
      !replacement_time_ || (now < *replacement_time_ + client_migration_timeout &&
                             may_have_clients(leaving_nodes & status.voters));
  const NodeSet voters = (site.get_target_voters() - standby_nodes_) |
                         (keeps_leaving_nodes ? leaving_nodes & status.voters : NodeSet());
  raft_log_.set_target({.voters = voters, .learners = standby_nodes_ - voters});
}

// A cancellation takes effect with its epoch, before the next update_target().
bool MembershipController::is_own_node_replaced() const {
  return is_own_node_replaced_ &&
         topology_.get_known()->find_node(address_)->state >= kv::NodeState::leaving;
}

bool MembershipController::may_have_clients(NodeSet nodes) const {
  return std::ranges::any_of(nodes, [this](NodeId node) {
    const proto::NodeReport* report = node_monitor_.find_report(node);
    return report != nullptr && !report->is_drained();
  });
}

std::string MembershipController::describe_replacement_wait(const kv::Topology::Site& site,
                                                            NodeSet voters) const {
  const NodeSet target = site.get_target_voters() - standby_nodes_;
  if (const NodeId node = (target - voters).get_min(); node != 0)
    return fmt::format("node {} to start and catch up", node);
  const NodeSet leaving_voters = voters - target;
  if (leaving_voters.empty()) return {};
  // Raft would keep the leaving nodes, and clients may have no others.
  const NodeSet silent_nodes = target & NodeSet::from_mask(node_monitor_.get_silent_nodes());
  if (!raft::has_majority(target - silent_nodes, target)) {
    return fmt::format("node {}, without which the remaining nodes have no majority",
                       silent_nodes.get_min());
  }
  if (replacement_time_) return {};  // A link that fails now must not move the clients back.

  SiteSet linked_sites;
  for (const NodeId node : leaving_voters) {
    if (const proto::NodeReport* report = node_monitor_.find_report(node))
      linked_sites = linked_sites | SiteSet::from_mask(report->connected_sites());
  }
  for (const NodeId node : target) {
    const proto::NodeReport* report = node_monitor_.find_report(node);
    if (report == nullptr) continue;
    // Through a firewall or a mistyped host, the site would be cut off, and could not even cancel.
    const SiteSet missing_sites = linked_sites - SiteSet::from_mask(report->connected_sites());
    if (!missing_sites.empty())
      return fmt::format("connections between node {} and site {}", node, missing_sites.get_min());
    if (report->is_building_mirrors() && site.get_nodes(kv::NodeState::joining).contains(node))
      return fmt::format("node {} to build its mirrors", node);
  }
  return {};
}

// The end of the change removes the leaving standby nodes, which may have the only remote copies.
std::string MembershipController::describe_standby_wait(const kv::Topology::Site& site) const {
  const NodeSet all_joining_nodes = site.get_nodes(kv::NodeState::joining);
  const NodeSet joining_nodes = all_joining_nodes & standby_nodes_;
  // A cancellation makes earlier nodes join again, which may have failed for good.
  const NodeSet earlier_nodes =
      NodeSet::from_count((site.get_connected_nodes() - all_joining_nodes).get_max());
  for (const NodeId node : joining_nodes - earlier_nodes) {
    if (!raft_log_.get_stored_index({node}) || !protection_.find_node_problem(node, {}).empty())
      return fmt::format("standby node {} to start and catch up", node);
  }
  if (joining_nodes.empty() ||
      protection_.find_takeover_problem(standby_nodes_ & site.get_target_voters()).empty())
    return {};
  return fmt::format("standby node {} to start and catch up", joining_nodes.get_min());
}

// A deposed leader's empty answer is right too: its successors have applied the same row, so they
// start no other work.
std::string MembershipController::describe_change_wait(const raft::Status& status) const {
  const kv::Topology::Site* site = find_own_site();
  if (site == nullptr) {
    const kv::Topology& known = *topology_.get_known();
    return known.find_changing_site() == address_.site
               ? fmt::format("epoch {} to be applied", known.epoch)
               : "";
  }
  if (std::string wait = describe_replacement_wait(*site, status.voters); !wait.empty())
    return wait;
  if (const NodeId node = (status.voters - site->get_target_voters()).get_min(); node != 0)
    return fmt::format("the removal of node {}", node);
  if (std::string wait = describe_standby_wait(*site); !wait.empty()) return wait;
  if (!status.is_configuration_committed || !(status.learners - standby_nodes_).empty())
    return "the commit of the new set of nodes";
  return {};
}

proto::TextTable MembershipController::get_member_rows(const std::string& site_wait) const {
  const kv::SiteState state = topology_.get_own_site().state;
  const raft::Status status = raft_log_.get_status();
  const std::optional<kv::Topology>& applied = topology_.get_applied();
  proto::TextTable table;
  kv::add_text_row(table, address_.site, applied ? applied->epoch : 0, kv::get_state_name(state),
                   fmt::join(status.voters, ","), fmt::join(status.learners, ","),
                   state == kv::SiteState::active ? describe_change_wait(status) : site_wait);
  return table;
}

}  // namespace interlock::site

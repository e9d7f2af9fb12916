#include "site/lineage_guard.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/forced_recovery.h"
#include "kv/survival.h"

namespace interlock::site {
namespace {

constexpr std::uint64_t bootstrap_origin = 1;
constexpr Duration acceptance_timeout = 2500ms;
// The first site to accept may run on old disks too, and be nearer than one that objects.
constexpr Duration objection_timeout = 1s;
// Before cluster version 4, only these records have the other sites' positions.
constexpr Duration record_interval = 2s;
// Older term starts are dropped only while every other site accepts this one. Otherwise the oldest
// stay, because they contradict what a site on old disks has lost.
constexpr int retained_term_start_count = 32;
constexpr int max_term_start_count = 1024;
constexpr Duration report_interval = 30s;
// A deposed leader commits nothing, and has resigned after this. Below acceptance_timeout.
constexpr Duration old_term_timeout = 1500ms;

bool are_known_and_different(std::uint64_t left, std::uint64_t right) {
  return left != 0 && right != 0 && left != right;
}

bool is_further(const proto::SitePosition& left, const proto::SitePosition& right) {
  return std::tuple(left.restore_term(), left.term(), left.applied_index()) >
         std::tuple(right.restore_term(), right.term(), right.applied_index());
}

// True if `successor` is of a later restore of the site of `position`.
bool is_replaced_by(const auto& position, const auto& successor) {
  return position.site_id() == successor.site_id() &&
         position.restore_term() < successor.restore_term();
}

bool has_original_data(const proto::LineageStamp& stamp) {
  return !stamp.is_unverified_copy() && (stamp.origin() != 0 || stamp.has_log_entries());
}

bool have_same_leader(const proto::SitePosition& left, const proto::SitePosition& right) {
  return left.site_id() == right.site_id() && left.term() == right.term() &&
         left.leader_nonce() == right.leader_nonce();
}

// True if the log of the sender of `stamp` lacks `known`. A term has one leader, which starts with
// every committed entry unless an operator forced it. Earlier leaders count too, because a site on
// old disks soon grows its log past `known`.
bool has_lost_entries(const proto::SitePosition& known, const proto::LineageStamp& stamp) {
  if (std::max(stamp.forced_recovery_term(), stamp.takeover_term()) > known.term() ||
      is_replaced_by(known, stamp.position()))
    return false;
  proto::SitePosition current_start = stamp.position();
  current_start.set_applied_index(stamp.first_index());
  return kv::lacks_position(current_start, known) ||
         std::ranges::any_of(stamp.term_starts(), [&](const proto::SitePosition& start) {
           return kv::lacks_position(start, known);
         });
}

std::string describe_site_conflict(SiteId site, SiteId refusing_site,
                                   proto::LineageConflict conflict) {
  switch (conflict) {
    case proto::CONFLICT_SITE_COUNT:
      return fmt::format(
          "the cluster files of site {} and site {} list different numbers of sites. Give every "
          "node the file with which the cluster was created",
          site, refusing_site);
    case proto::CONFLICT_BACKUP:
      return fmt::format(
          "site {} and site {} were not restored from the same backup. Restore all sites from one "
          "backup, into empty data directories",
          site, refusing_site);
    case proto::CONFLICT_SITE_ID:
      return fmt::format(
          "site {0} was bootstrapped or restored again, but site {1} has transactions with the "
          "earlier site {0}. Start site {0} with its original disks, or rebuild it with `interlock "
          "restore-site`, or restore all sites from one backup",
          site, refusing_site);
    default:
      return fmt::format(
          "site {0} runs on old disks, which lack transactions that site {1} has seen. Start site "
          "{0} with its current disks, or restore all sites from one backup. To accept the loss, "
          "restart the nodes of site {0}, one of them with --force-recovery",
          site, refusing_site);
  }
}

}  // namespace

LineageGuard::LineageGuard(const Options& options, const ReplicatedState& state,
                           std::function<void(std::string_view)> log_event)
    : options_(options),
      state_(state),
      other_sites_(SiteSet::from_count(options.site_count) - SiteSet{options.address.site}),
      log_event_(std::move(log_event)),
      peers_(options.site_count),
      is_accepted_(false),
      needs_acceptance_(true),
      is_acceptance_confirmed_(false),
      copy_state_(options.copy_state) {
  if (copy_state_.kind == CopyKind::copy) copy_state_.branch_id = options.seed | 1;
}

void LineageGuard::set_topology(const kv::Topology& topology) {
  if (topology.sites.size() > peers_.size()) next_record_time_ = {};
  peers_.resize(topology.sites.size());
  other_sites_ = topology.get_data_sites() - SiteSet{options_.address.site};
  is_site_added_ = topology.get_site(options_.address.site).is_added;
  refusing_sites_ &= topology.get_sites().get_mask();
}

void LineageGuard::record_current_disk() {
  current_nodes_.insert(options_.address.node);
  if (copy_state_.kind == CopyKind::copy) set_copy_state({});
}

void LineageGuard::update_acceptance(const raft::Status& status, TimePoint now) {
  if (!start_time_) start_time_ = now;
  if (refusing_sites_ != 0 || is_fenced()) {
    current_nodes_.erase(options_.address.node);
    served_restart_term_ = 0;
  }
  if (!leadership_) {
    if (status.leader == 0) acceptance_ = proto::ACCEPTANCE_PENDING;
    return;
  }
  // The first leader after a restart has compared its log with that of every voter.
  if (2 * (status.voters & current_nodes_).size() >= status.voters.size()) is_proven_ = true;
  // Only majorities of admitted voters have elected leaders since the site last served. The term is
  // 0 if one of those leaders ran release 0.4.0, which needs no proof to serve.
  if (status.restart_term == 0 || status.restart_term == served_restart_term_) is_proven_ = true;
  if (other_sites_.empty() && (is_proven_ || now >= *start_time_ + acceptance_timeout))
    accept_only_site();
  if (is_awaiting_acceptance(now)) {
    acceptance_ = proto::ACCEPTANCE_PENDING;
  } else if (is_site_refused()) {
    acceptance_ =
        lacks_required_acceptance() ? proto::ACCEPTANCE_MISSING : proto::ACCEPTANCE_REFUSED;
  } else {
    acceptance_ = proto::ACCEPTANCE_GIVEN;
    served_restart_term_ = status.restart_term;
    current_nodes_.insert(options_.address.node);
  }
}

void LineageGuard::accept_only_site() {
  is_accepted_ = is_acceptance_confirmed_ = true;
  needs_acceptance_ = false;
  set_copy_kind(CopyKind::original);
}

void LineageGuard::receive_disk_state(NodeId source, const proto::LineageStamp& stamp,
                                      const raft::Status& status) {
  stamp.has_current_disk() ? current_nodes_.insert(source) : current_nodes_.erase(source);
  if (status.is_caught_up && stamp.served_restart_term() == status.restart_term)
    served_restart_term_ = status.restart_term;
  if (source != status.leader) return;
  acceptance_ = stamp.acceptance();
  if (acceptance_ != proto::ACCEPTANCE_GIVEN || !status.is_caught_up || refusing_sites_ != 0)
    return;
  current_nodes_.insert(options_.address.node);
  if (other_sites_.empty()) accept_only_site();
}

bool LineageGuard::lacks_required_acceptance() const {
  if (!leadership_) return acceptance_ == proto::ACCEPTANCE_MISSING;
  // A site that sends its log to witnesses serves only once they have compared it.
  return !is_accepted_ && !other_sites_.empty() &&
         options_.requires_acceptance.value_or(!is_proven_ && !state_.get_standby().is_streaming());
}

std::string LineageGuard::describe_old_disk() const {
  if (is_fenced()) return describe_refusal();  // A forced recovery would not help.
  return fmt::format(
      "site {0} runs on old disks, which lack entries that its nodes had stored. Start site {0} "
      "with its current disks. To accept the loss, restart one of its nodes with --force-recovery",
      options_.address.site);
}

std::string LineageGuard::describe_refusal() const {
  if (is_fenced()) {
    return fmt::format(
        "site {} was restored from a backup and replaced, and this node has data of the earlier "
        "site, which never serves again. Start the node with an empty data directory to join the "
        "restored site",
        options_.address.site);
  }
  if (refusing_sites_ != 0) return problem_;
  if (!is_copy()) {
    return fmt::format(
        "{1} of site {0} since its nodes started, and their disks "
        "may be old. Start another site. If the disks of site {0} are current, you can instead "
        "restart its nodes with node.require_acceptance=false",
        options_.address.site, kv::no_acceptance_condition);
  }
  return fmt::format(
      "the data directories of site {0} are copies, which may be old. It serves once all other "
      "sites have accepted them. If they are current, delete the file \"inode\" in each, and "
      "restart the nodes of site {0}",
      options_.address.site);
}

void LineageGuard::set_copy_state(CopyState state) {
  if (state.kind == CopyKind::original && is_copy() && refusing_sites_ == 0) problem_.clear();
  if (std::exchange(copy_state_, state) != state) options_.on_copy_state_changed(state);
}

// Raft prefers the later term, so old disks that have had a leader would overwrite the current
// ones. The two stay apart until the other sites accept the former, or an operator forces one.
bool LineageGuard::is_from_other_branch(const proto::LineageStamp& stamp) const {
  if (is_empty()) return false;
  // A copy that has had no leader has no branch of its own, and follows the operator's choice.
  if (stamp.is_recovery_forced() && copy_state_.kind == CopyKind::copy) return false;
  if (stamp.has_diverged() || (copy_state_.kind == CopyKind::diverged && has_original_data(stamp)))
    return stamp.branch_id() != copy_state_.branch_id;
  // A rolled back volume is no copy, so only its refusal tells.
  return stamp.has_old_disks() && refusing_sites_ == 0 && !options_.is_recovery_forced;
}

// Until copies have had a leader, Raft protects a site of which any voter has its original files.
void LineageGuard::compare_copy_state(NodeId source, const proto::LineageStamp& stamp,
                                      const raft::Status& status) {
  if (has_original_data(stamp)) {
    if (is_copy() ? status.voters.contains(source) : copy_state_.branch_id == 0)
      set_copy_state({CopyKind::original, stamp.branch_id()});
    return;
  }
  // An empty node gets a copy's data.
  if (!stamp.is_unverified_copy() || !(is_copy() || is_empty())) return;
  if (stamp.has_diverged()) return set_copy_state({CopyKind::diverged, stamp.branch_id()});
  if (copy_state_.kind == CopyKind::diverged) return;
  if (status.leader == options_.address.node) return set_copy_kind(CopyKind::diverged);
  // Copies agree on the largest of their ids before their first election ends.
  set_copy_state({CopyKind::copy, std::max(copy_state_.branch_id, stamp.branch_id())});
}

Term LineageGuard::get_repair_term() const {
  if (!leadership_) return {};
  return leadership_->forced_recovery_term > leadership_->earlier_release_term
             ? leadership_->forced_recovery_term
             : Term{state_.get_lineage().repair_term()};
}

void LineageGuard::record_leadership_start(const raft::Status& status, TimePoint now) {
  // The first entry of a leader of this release has its term start.
  const proto::SiteLineage& lineage = state_.get_lineage();
  leadership_ = {
      status.term, status.applied_index, status.forced_recovery_term,
      lineage.term_starts().empty() ? applied_term_ : Term{lineage.earlier_release_term()}, now};
  // Only a forced election leads to the repair. The option alone causes none beside a leader.
  if (status.forced_recovery_term == status.term) {
    set_copy_kind(CopyKind::original);
    is_proven_ = true;
  }
  acceptance_ = proto::ACCEPTANCE_PENDING;
  if (is_copy()) {
    set_copy_kind(CopyKind::diverged);
    if (!other_sites_.empty()) log_event_(describe_refusal());
  }
  // Removed nodes of two sites accept each other, until a current node answers their leaders.
  if (!is_acceptance_confirmed_) {
    needs_acceptance_ = true;
    accepting_sites_ = 0;
  }
  applied_index_ = status.applied_index;
  next_record_time_ = now;
  for (Peer& peer : peers_) {
    peer.proposed_position.Clear();
    peer.has_accepted_leader = false;
  }
}

std::uint64_t LineageGuard::get_origin() const {
  const std::uint64_t fingerprint = state_.get_lineage().backup_fingerprint();
  if (fingerprint != 0 || is_site_added_) return fingerprint;
  return state_.is_initial() && !leadership_ ? 0 : bootstrap_origin;
}

Term LineageGuard::get_takeover_term() const {
  return txn::get_first_term(get_complete_epoch(state_.get_standby().get_stream()));
}

void LineageGuard::stamp_message(SiteId destination, proto::PeerMessage& message) const {
  proto::LineageStamp& stamp = *message.mutable_lineage();
  stamp.set_site_count(options_.site_count);
  stamp.set_node_count(options_.node_count);
  stamp.set_origin(get_origin());
  stamp.set_is_unverified_copy(is_copy());
  stamp.set_has_diverged(copy_state_.kind == CopyKind::diverged);
  stamp.set_is_recovery_forced(options_.is_recovery_forced);
  stamp.set_branch_id(copy_state_.branch_id);
  stamp.set_has_old_disks(refusing_sites_ != 0 && refusal_ == proto::CONFLICT_OLD_DISKS);
  stamp.set_has_log_entries(has_log_entries_);
  stamp.set_takeover_term(get_takeover_term());
  stamp.set_is_streaming(state_.get_standby().is_streaming());
  proto::SitePosition& position = *stamp.mutable_position();
  position.set_site_id(state_.get_lineage().site_id());
  position.set_restore_term(state_.get_lineage().restore_term());
  if (destination == options_.address.site) {
    stamp.set_has_current_disk(has_current_disk());
    stamp.set_served_restart_term(served_restart_term_);
    if (leadership_) stamp.set_acceptance(acceptance_);
  }
  if (destination == options_.address.site || !leadership_) return;
  if (const proto::SitePosition& known = peers_[destination - 1].position;
      known.restore_term() != 0) {
    stamp.mutable_restored_receiver()->set_site_id(known.site_id());
    stamp.mutable_restored_receiver()->set_restore_term(known.restore_term());
  }
  position.set_term(leadership_->term);
  position.set_leader_nonce(options_.seed);
  position.set_applied_index(applied_index_);
  stamp.set_first_index(leadership_->first_index);
  stamp.set_forced_recovery_term(leadership_->forced_recovery_term);
  stamp.set_heard_term(peers_[destination - 1].heard_term);
  stamp.set_heard_nonce(peers_[destination - 1].heard_nonce);
  stamp.set_conflict(peers_[destination - 1].conflict);
  if (!peers_[destination - 1].has_accepted_leader) {
    *stamp.mutable_term_starts() = state_.get_lineage().term_starts();
  }
}

bool LineageGuard::admit_message(NodeAddress source, const proto::PeerMessage& message,
                                 const raft::Status& status, TimePoint now) {
  const bool is_own_site = source.site == options_.address.site;
  if (!message.has_lineage()) return true;
  const proto::LineageStamp& stamp = message.lineage();
  const bool is_outdated =
      precedes_restore(is_own_site ? stamp.position() : stamp.restored_receiver(), status);
  if (is_outdated && !is_fenced()) {
    is_fenced_ = true;
    next_record_time_ = now;
    log_event_(fmt::format("this node does not serve: {}", describe_refusal()));
  }
  if (!is_own_site) {
    return source.site >= 1 && source.site <= peers_.size() &&
           admit_site_message(source.site, stamp, status, now);
  }
  has_log_entries_ = status.last_index != 0;
  if (is_outdated) return false;
  if (is_replaced_by(stamp.position(), state_.get_lineage())) {
    report_conflict(fmt::format("node {} has data from before the restore of this site. Start it "
                                "with an empty data directory",
                                source.node),
                    now);
    return false;
  }
  const proto::LineageConflict conflict = find_node_conflict(stamp);
  // The witnesses have accepted the sender's log, which replaces this node's wherever they differ.
  // A copy serves only in an epoch of its own. Until a restarted node admits a leader, it knows
  // only its checkpoint, which may precede the stream.
  if (conflict == proto::CONFLICT_NONE &&
      (state_.get_standby().is_streaming() || stamp.is_streaming()) && has_original_data(stamp) &&
      (stamp.takeover_term() > get_takeover_term() ||
       (stamp.takeover_term() == get_takeover_term() && is_copy())))
    set_copy_state({CopyKind::original, stamp.branch_id()});
  // The data of a leader that may not serve would keep this node apart from the current disks.
  if (is_empty() && (stamp.acceptance() == proto::ACCEPTANCE_MISSING ||
                     stamp.acceptance() == proto::ACCEPTANCE_REFUSED))
    return false;
  if (conflict == proto::CONFLICT_NONE && is_from_other_branch(stamp)) {
    const bool is_source_old = stamp.has_diverged() || stamp.has_old_disks();
    report_conflict(
        fmt::format("node {} has run on disks that may be old, without node {}. Start each node "
                    "with its current disk, or with an empty one if that is lost",
                    is_source_old ? source.node : options_.address.node,
                    is_source_old ? options_.address.node : source.node),
        now);
    return false;
  }
  if (conflict == proto::CONFLICT_NONE) {
    compare_copy_state(source.node, stamp, status);
    receive_disk_state(source.node, stamp, status);
    return true;
  }
  const bool is_count =
      conflict == proto::CONFLICT_SITE_COUNT || conflict == proto::CONFLICT_NODE_COUNT;
  const std::string problem =
      is_count ? fmt::format(
                     "the cluster file of node {} lists {} sites and {} nodes in this site, but "
                     "that of node {} lists {} and {}. Give every node the file with which the "
                     "cluster was created",
                     source.node, stamp.site_count(), stamp.node_count(), options_.address.node,
                     options_.site_count, options_.node_count)
               : fmt::format(
                     "nodes {} and {} of this site have data from different bootstraps or backups. "
                     "Start the wrong one with an empty data directory",
                     source.node, options_.address.node);
  report_conflict(problem, now);
  if (!is_site_refused()) problem_ = problem;
  return false;
}

// `own_site` is what another node knows of this node's site.
bool LineageGuard::precedes_restore(const proto::SitePosition& own_site,
                                    const raft::Status& status) const {
  // A restored site has no log without a checkpoint, which names the site.
  return state_.get_lineage().site_id() == 0
             ? own_site.restore_term() != 0 && status.last_index != 0
             : is_replaced_by(state_.get_lineage(), own_site);
}

std::optional<Error> LineageGuard::fence_site(SiteId site, const proto::SitePosition& position) {
  merge_logged_position(site);
  Peer& peer = peers_[site - 1];
  if (have_same_leader(peer.position, position)) return std::nullopt;  // A repeated call.
  if (are_known_and_different(peer.position.site_id(), position.site_id()) ||
      std::max(peer.position.term(), peer.position.restore_term()) >= position.restore_term()) {
    return Error(
        error_code::object_not_in_prerequisite_state,
        fmt::format("site {} cannot fence site {} at term={}: it has heard of term={} or "
                    "of another site_id. Another restore may be running",
                    options_.address.site, site, position.restore_term(), peer.position.term()));
  }
  peer = {.position = position};
  log_event_(fmt::format("site {} is fenced, and continues from a backup at term={}", site,
                         position.restore_term()));
  return std::nullopt;
}

proto::LineageConflict LineageGuard::find_node_conflict(const proto::LineageStamp& stamp) const {
  if (stamp.site_count() != options_.site_count) return proto::CONFLICT_SITE_COUNT;
  if (stamp.node_count() != options_.node_count) return proto::CONFLICT_NODE_COUNT;
  if (are_known_and_different(stamp.origin(), get_origin())) return proto::CONFLICT_BACKUP;
  if (are_known_and_different(stamp.position().site_id(), state_.get_lineage().site_id())) {
    return proto::CONFLICT_SITE_ID;
  }
  return proto::CONFLICT_NONE;
}

bool LineageGuard::admit_site_message(SiteId source, const proto::LineageStamp& stamp,
                                      const raft::Status& status, TimePoint now) {
  // An added site may join a restored cluster. It logs that origin before it takes any data.
  if (is_awaiting_origin()) {
    if (stamp.origin() != 0 && std::exchange(heard_origin_, stamp.origin()) == 0)
      next_record_time_ = now;
    return false;
  }
  merge_logged_position(source);
  Peer& peer = peers_[source - 1];
  const proto::SitePosition& position = stamp.position();
  // It is from before the site logged its id: either late, or from a new site that is refused soon.
  if (position.site_id() == 0 && peer.position.site_id() != 0 && stamp.origin() == get_origin()) {
    return false;
  }
  if (is_replaced_by(position, peer.position)) {
    report_conflict(fmt::format("site {} runs on data from before its restore", source), now);
    return false;
  }
  // This site has lost the record of the fence.
  if (is_replaced_by(peer.position, position)) {
    peer = {};
    peer.position.set_site_id(position.site_id());
    peer.position.set_restore_term(position.restore_term());
  }
  const proto::LineageConflict conflict = find_site_conflict(peer, stamp, now);
  if (conflict == proto::CONFLICT_NONE && position.term() < peer.position.term()) return false;
  peer.heard_term = position.term();
  peer.heard_nonce = position.leader_nonce();
  peer.conflict = conflict;
  receive_verdict(source, stamp, status, now);
  if (peer.conflict != proto::CONFLICT_NONE) {
    report_conflict(describe_site_conflict(source, options_.address.site, peer.conflict), now);
    return false;
  }
  if (is_site_refused()) return false;
  if (!is_further(peer.position, position)) {
    if (position.term() != peer.position.term() || position.site_id() != peer.position.site_id()) {
      next_record_time_ = now;
      peer.first_stamp = stamp;
    }
    peer.position = position;
    peer.forced_recovery_term = stamp.forced_recovery_term();
  }
  return true;
}

void LineageGuard::merge_logged_position(SiteId site) {
  const auto& logged = state_.get_lineage().sites();
  if (std::cmp_greater(std::size_t{site}, logged.size())) return;
  const proto::SitePosition& logged_position = logged[static_cast<int>(site - 1)];
  Peer& peer = peers_[site - 1];
  // While this node was catching up, it may have accepted another site, or old disks. So its
  // verdict is void too.
  if (is_further(logged_position, peer.position) ||
      are_known_and_different(logged_position.site_id(), peer.position.site_id()) ||
      (peer.first_stamp && has_lost_entries(logged_position, *peer.first_stamp))) {
    peer = {.position = logged_position};
  }
}

proto::LineageConflict LineageGuard::find_site_conflict(Peer& peer,
                                                        const proto::LineageStamp& stamp,
                                                        TimePoint now) const {
  const proto::SitePosition& known = peer.position;
  const proto::SitePosition& position = stamp.position();
  if (stamp.site_count() != options_.site_count) return proto::CONFLICT_SITE_COUNT;
  if (are_known_and_different(position.site_id(), known.site_id())) return proto::CONFLICT_SITE_ID;
  if (are_known_and_different(stamp.origin(), get_origin())) return proto::CONFLICT_BACKUP;

  if (position.term() < known.term()) {
    // Usually a late message. But a site on old disks goes on committing in an old term.
    if (!peer.old_term_time) {
      peer.old_term_time = now;
      peer.old_term_index = position.applied_index();
    }
    const bool is_live = now >= *peer.old_term_time + old_term_timeout &&
                         position.applied_index() > peer.old_term_index;
    return is_live ? proto::CONFLICT_OLD_DISKS : proto::CONFLICT_NONE;
  }
  peer.old_term_time.reset();
  return has_lost_entries(known, stamp) ? proto::CONFLICT_OLD_DISKS : proto::CONFLICT_NONE;
}

// A verdict on another leader may be about a late message, or about a site that this one replaced.
void LineageGuard::receive_verdict(SiteId source, const proto::LineageStamp& stamp,
                                   const raft::Status& status, TimePoint now) {
  const bool is_about_this_node = stamp.heard_nonce() == options_.seed;
  peers_[source - 1].has_accepted_leader =
      is_about_this_node && stamp.heard_term() == status.term &&
      stamp.conflict() == proto::CONFLICT_NONE && refusing_sites_ == 0;
  if (stamp.heard_term() != status.term) return;
  const bool is_following = status.leader != 0 && status.leader != options_.address.node;
  if (!is_about_this_node && !is_following) return;
  // The late messages of a deposed leader can look like commits in an old term. No verdict would
  // ever clear it, whereas a site on old disks hears this one again with its next leader.
  if (status.leader == 0 && stamp.conflict() == proto::CONFLICT_OLD_DISKS) return;
  // Both sides of a conflict may refuse each other. The one that is known to be right goes on.
  const proto::LineageConflict own_verdict = peers_[source - 1].conflict;
  const bool is_source_wrong =
      own_verdict == proto::CONFLICT_SITE_ID || own_verdict == proto::CONFLICT_OLD_DISKS ||
      stamp.site_count() < options_.site_count ||
      (stamp.conflict() == proto::CONFLICT_BACKUP &&
       (get_origin() == bootstrap_origin || peers_[source - 1].position.term() != 0));
  const txn::SiteMask bit = txn::get_site_bit(source);
  if (stamp.conflict() == proto::CONFLICT_NONE || is_source_wrong) {
    record_acceptance(status.term, now);
    refusing_sites_ &= ~bit;
    accepting_sites_ |= bit;
    if (refusing_sites_ == 0 && is_accepted_by_all()) set_copy_kind(CopyKind::original);
  } else if ((std::exchange(refusing_sites_, refusing_sites_ | bit) & bit) == 0) {
    refusal_ = stamp.conflict();
    problem_ = describe_site_conflict(options_.address.site, source, refusal_);
    log_event_(fmt::format("this site does not serve: {}", problem_));
  }
}

void LineageGuard::record_acceptance(Term term, TimePoint now) {
  is_accepted_ = true;
  if (std::exchange(needs_acceptance_, false)) objection_deadline_ = now + objection_timeout;
  if (std::exchange(accepted_term_, term) != term) confirmation_time_ = now + objection_timeout;
  if (now >= confirmation_time_) is_acceptance_confirmed_ = true;
}

std::optional<proto::SiteLineage> LineageGuard::take_record(TimePoint now) {
  if (is_copy() && !is_awaiting_acceptance(now)) problem_ = describe_refusal();
  if (now < next_record_time_) return std::nullopt;
  next_record_time_ = peers_.size() > 1 ? now + record_interval : TimePoint::max();
  proto::SiteLineage lineage;
  lineage.set_backup_fingerprint(is_awaiting_origin() ? heard_origin_
                                                      : state_.get_lineage().backup_fingerprint());
  lineage.set_restore_term(state_.get_lineage().restore_term());
  lineage.set_is_fenced(is_fenced());
  lineage.set_earlier_release_term(leadership_->earlier_release_term);
  lineage.set_repair_term(get_repair_term());
  *lineage.mutable_recovered_sites() = lineage.repair_term() == state_.get_lineage().repair_term()
                                           ? state_.get_lineage().recovered_sites()
                                           : state_.get_lineage().sites();
  const std::uint64_t site_id = state_.get_lineage().site_id();
  lineage.set_site_id(site_id != 0 ? site_id : options_.seed | 1);
  for (SiteId site = 1; site <= peers_.size(); ++site) {
    merge_logged_position(site);
    *lineage.add_sites() = peers_[site - 1].position;
    *lineage.add_pre_recovery_sites() = kv::get_pre_recovery_position(
        state_.get_lineage(), site, peers_[site - 1].forced_recovery_term.get_value());
  }
  auto& starts = *lineage.mutable_term_starts() = state_.get_lineage().term_starts();
  const auto has_accepted = [this](SiteId site) { return peers_[site - 1].has_accepted_leader; };
  if (std::ranges::all_of(other_sites_, has_accepted) && starts.size() > retained_term_start_count)
    starts.erase(starts.begin(), starts.end() - retained_term_start_count);
  if (starts.empty() || starts.rbegin()->term() != leadership_->term) {
    if (starts.size() == max_term_start_count) starts.RemoveLast();
    proto::SitePosition& start = *starts.Add();
    start.set_term(leadership_->term);
    start.set_leader_nonce(options_.seed);
    start.set_applied_index(leadership_->first_index);
  }
  return lineage;
}

void LineageGuard::add_heard_positions(proto::EntryPayload& entry) {
  for (SiteId site = 1; site <= peers_.size(); ++site) {
    merge_logged_position(site);
    Peer& peer = peers_[site - 1];
    const bool is_same_leader = have_same_leader(peer.position, peer.proposed_position);
    if (is_same_leader && !is_further(peer.position, peer.proposed_position)) continue;
    proto::HeardPosition& heard = *entry.add_heard_positions();
    heard.set_site(site);
    if (is_same_leader) {
      heard.mutable_position()->set_applied_index(peer.position.applied_index());
    } else {
      *heard.mutable_position() = peer.position;
    }
    peer.proposed_position = peer.position;
  }
}

bool LineageGuard::is_awaiting_acceptance(TimePoint now) const {
  if (other_sites_.empty()) return leadership_ && needs_acceptance_;
  const bool may_get_objection =
      now < objection_deadline_ && (has_silent_node_ || !is_accepted_by_all());
  return (needs_acceptance_ || may_get_objection || is_copy()) && refusing_sites_ == 0 &&
         !is_fenced() && leadership_ && now < leadership_->start_time + acceptance_timeout;
}

void LineageGuard::report_conflict(const std::string& message, TimePoint now) {
  if (now < next_report_time_) return;
  next_report_time_ = now + report_interval;
  log_event_(fmt::format("dropping messages: {}", message));
}

std::string reset_lineage(std::string_view state, std::uint64_t backup_fingerprint) {
  proto::SiteState message;
  if (!parse_message(state, message)) {
    throw Error(error_code::data_corrupted, "the backup's checkpoint is malformed");
  }
  // The state may be from between a forced recovery and its repair. Its rows tell, unless an
  // earlier release wrote them.
  const std::uint64_t repair_term = message.lineage().term_starts().empty()
                                        ? kv::unknown_recovery_term
                                        : message.lineage().repair_term();
  message.clear_lineage();
  message.mutable_lineage()->set_repair_term(repair_term);
  // Their sites may continue from before the terms that they name.
  if (message.has_recovery()) message.mutable_recovery()->clear_notices();
  message.clear_log_readers();  // They follow the history that ends here.
  message.clear_standby();      // An intent may have been withdrawn after the backup's mark.
  // The bit keeps it apart from bootstrap_origin, and from 0.
  message.mutable_lineage()->set_backup_fingerprint(backup_fingerprint | 2);
  return serialize_message(message);
}

}  // namespace interlock::site

#include "site/standby/takeover_candidate.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <ranges>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "kv/survival.h"
#include "site/standby/log_segment.h"
#include "site/standby/timeouts.h"
#include "txn/protocol.h"

namespace interlock::site {
namespace {

// The standby's nodes campaign in turn. A voter waits longer, because its group may still recover.
constexpr Duration standby_campaign_spacing = 400ms;
constexpr Duration voter_campaign_delay = 5s;
// A candidate that has failed withdraws. The primary campaigns only if the fence outlasts that.
constexpr Duration fenced_campaign_delay = campaign_timeout + 1s;
// It outlasts the restart of a site.
constexpr Duration unwitnessed_client_timeout = 4s;
constexpr Duration fence_notice_timeout = 1500ms;
constexpr Duration withdrawal_duration = 1s;
constexpr Duration max_campaign_backoff = 400ms;
constexpr Duration failed_campaign_report_interval = 30s;
// Every witness sends its tail with its promise, so a longer one is first fetched from one of them.
constexpr std::uint64_t max_promised_tail_bytes = 8192;
constexpr Duration fetch_timeout = 10s;
// A leader's pre-vote waits this long after its first answer. It outlasts a distant witness's
// election and handshake, because only that witness may know that this site's disks are old.
constexpr Duration silent_witness_timeout = 5s;

using txn::get_takeover_epoch;

std::pair<Term, std::uint64_t> get_term_and_epoch(const proto::LogStream& stream) {
  return {stream.stream_term(), stream.epoch()};
}

}  // namespace

TakeoverCandidate::TakeoverCandidate(NodeAddress address, raft::ReplicatedLog& raft_log,
                                     StandbyState& state, std::uint64_t seed, Callbacks callbacks)
    : address_(address),
      raft_log_(raft_log),
      state_(state),
      random_(seed),
      callbacks_(std::move(callbacks)) {}

void TakeoverCandidate::record_applied_entry(LogIndex index, const proto::EntryPayload& entry,
                                             TimePoint now) {
  if (const auto current = get_term_and_epoch(state_.get_stream());
      std::exchange(stream_term_and_epoch_, current) != current) {
    stream_change_index_ = index;
    raft_log_.request_checkpoint();
  }
  is_last_entry_unverified_ = entry.is_unverified();
  if (entry.is_unverified()) return;
  state_.set_verified_index(index);
  if (entry.lacks_lease()) return;
  lease_time_ = now;
  fetched_segments_.clear();
}

void TakeoverCandidate::record_restore(TimePoint now) {
  lease_time_ = now;  // A snapshot stands for the entries that this node has not applied.
  stream_term_and_epoch_ = get_term_and_epoch(state_.get_stream());
  stream_change_index_ = 0;
  is_last_entry_unverified_ = false;
}

bool TakeoverCandidate::has_stream_checkpoint() const {
  return state_.is_streaming() && raft_log_.get_status().checkpoint_index >= stream_change_index_;
}

// An epoch has one log, with every witnessed entry. Only an election by admitted voters is certain
// to keep that log, so after any other one a campaign must have made a primary. A leader of release
// 0.4.0 reports no restart term, and its entries then tell.
bool TakeoverCandidate::continues_epoch(const raft::Status& status) const {
  return status.is_caught_up && status.restart_term <= state_.get_stream().primary_term() &&
         !is_last_entry_unverified_ &&
         get_takeover_epoch(raft_log_.get_log().get_last_position().term) ==
             state_.get_stream().epoch();
}

void TakeoverCandidate::approve_stream() {
  CHECK(role_ == StreamRole::none);
  const raft::Status status = raft_log_.get_status();
  approved_restart_term_ = status.restart_term;
  raft_log_.skip_to_term(status.term + 1);
}

StreamRole TakeoverCandidate::begin_leadership(Term term, bool should_stream,
                                               proto::LogStream& stream) {
  const raft::Status status = raft_log_.get_status();
  const std::uint64_t epoch = get_takeover_epoch(term);
  campaign_.reset();
  fetched_segments_.clear();
  is_log_outdated_ = false;
  stream = state_.get_stream();
  const bool is_stream_approved = std::exchange(approved_restart_term_, {}) == status.restart_term;
  if (!state_.is_streaming() && !(should_stream && is_stream_approved))
    return *(role_ = StreamRole::none);
  // After a forced recovery, the witnesses have entries that this log will never have.
  if (!state_.is_streaming() || status.forced_recovery_term > stream.stream_term()) {
    stream.clear_previous_epoch_index();
    stream.clear_partial_campaign_id();
    stream.set_stream_term(term);
    stream.set_floor_index(status.applied_index);
  } else if (adoption_ && adoption_->epoch == epoch &&
             adoption_->restart_term == status.restart_term) {
    if (adoption_->has_rival) raft_log_.raise_generation(txn::get_first_term(epoch).get_value());
    if (stream.epoch() != epoch) {
      stream.set_complete_epoch(adoption_->partial_campaign_id != 0 ? get_complete_epoch(stream)
                                                                    : 0);
      stream.set_partial_campaign_id(adoption_->partial_campaign_id);
      stream.set_previous_epoch(stream.epoch());
      stream.set_previous_epoch_index(adoption_->verified_index);
    }
    if (adoption_->has_moved) {
      stream.set_takeover_region(callbacks_.get_topology().find_node(address_)->region);
      stream.set_topology_epoch(callbacks_.get_topology().epoch);
    }
  } else if (!continues_epoch(status)) {
    return *(role_ = StreamRole::unverified);
  }
  stream.set_epoch(epoch);
  stream.set_primary_term(term);
  // A group that restarts on old disks goes on if it lacks only entries that no site has witnessed.
  proto::RaftBranch branch;
  if (stream.previous_epoch_index() != 0) branch.set_first_term(txn::get_first_term(epoch));
  branch.set_previous_first_term(txn::get_first_term(stream.previous_epoch()));
  branch.set_index(stream.previous_epoch_index());
  raft_log_.set_branch(std::move(branch));
  return *(role_ = StreamRole::primary);
}

void TakeoverCandidate::end_leadership() {
  role_.reset();
  raft_log_.set_branch({});
  last_fence_time_ = {};
  if (adoption_ && state_.get_stream().epoch() >= adoption_->epoch) adoption_.reset();
}

bool TakeoverCandidate::is_site_unwitnessed(TimePoint now) const {
  return state_.is_streaming() && lease_time_ && now >= *lease_time_ + unwitnessed_client_timeout;
}

void TakeoverCandidate::record_fence(Term term, TimePoint now) {
  if (!role_ || term != raft_log_.get_status().term) return;
  if (now >= last_fence_time_ + fence_notice_timeout) first_fence_time_ = now;
  last_fence_time_ = now;
}

bool TakeoverCandidate::should_campaign(const raft::Status& status, TimePoint now) const {
  if (!state_.is_streaming()) return false;
  if (role_) {
    const bool is_fenced = now < last_fence_time_ + fence_notice_timeout &&
                           now >= first_fence_time_ + fenced_campaign_delay;
    const bool is_ending_term = adoption_ && adoption_->epoch > get_takeover_epoch(status.term);
    return !is_ending_term && (role_ == StreamRole::unverified || is_fenced);
  }
  // A node with a stalled disk would win the promises, and then never lead.
  if (status.role == raft::Role::leader || raft_log_.is_installing_snapshot() ||
      now >= disk_progress_time_ + lease_expiry_wait)
    return false;
  if (status.learners.contains(address_.node)) {
    const NodeSet lower_learners = status.learners & NodeSet::from_count(address_.node - 1);
    return now >= *lease_time_ + lease_expiry_wait +
                      standby_campaign_spacing * static_cast<int>(lower_learners.size());
  }
  // The entries of an unverified leader can have the terms and indexes of other entries.
  // The standby gets its pre-votes later if the leader is only stalled, as this voter may be too.
  const Duration stall_delay = status.leader != 0 ? commit_stall_timeout : 0s;
  return continues_epoch(status) && now >= *lease_time_ + voter_campaign_delay + stall_delay;
}

void TakeoverCandidate::advance_time(TimePoint now) {
  const raft::Status status = raft_log_.get_status();
  if (!lease_time_) lease_time_ = now;
  const raft::Log& log = raft_log_.get_log();
  if (std::exchange(durable_index_, log.get_durable_index()) != log.get_durable_index() ||
      !log.has_pending_writes())
    disk_progress_time_ = now;
  if (withdrawal_ && now >= withdrawal_->deadline) withdrawal_.reset();
  if (withdrawal_) send_requests(*withdrawal_);
  if (campaign_) {
    const bool is_obsolete = campaign_->request.step() != proto::TakeoverRequest::PROMISE &&
                             !should_campaign(status, now);
    if (is_obsolete || campaign_->request.is_leader() != role_.has_value())
      return end_campaign(now);
    const bool is_leader_pre_vote =
        role_ && campaign_->request.step() == proto::TakeoverRequest::PRE_VOTE;
    if (now >= campaign_->deadline) {
      if (!is_leader_pre_vote || !may_skip_witnesses()) return end_campaign(now);
      campaign_->skipped_sites = get_missing_sites();
      return finish_pre_vote(now);
    }
    if (campaign_->tail_source == 0) send_requests(*campaign_);
    if (is_leader_pre_vote) send_member_requests();
    return;
  }
  if (now < next_campaign_time_ || !should_campaign(status, now)) return;
  proto::TakeoverRequest request;
  request.set_campaign_id(random_.draw_bits() | 1);
  request.set_origin(callbacks_.get_origin());
  request.set_stream_term(state_.get_stream().stream_term());
  request.set_is_leader(role_.has_value());
  request.set_commit_index(get_fetched_index(status.commit_index));
  campaign_ = Campaign{request, now + campaign_timeout / 2};
  send_requests(*campaign_);
}

SiteSet TakeoverCandidate::get_witnesses() const {
  return callbacks_.get_topology().get_sites() - SiteSet{address_.site};
}

// A node may not know a witness's leader, so it asks every node.
void TakeoverCandidate::send_requests(const Campaign& campaign) const {
  for (const NodeAddress node : callbacks_.get_topology().list_nodes()) {
    const auto reply = campaign.replies.find(node.site);
    const bool has_answered = reply != campaign.replies.end() &&
                              (reply->second.is_witnessed() ||
                               campaign.request.step() != proto::TakeoverRequest::PROMISE);
    if (campaign.tail_source != 0 ? node.site == campaign.tail_source
                                  : node.site != address_.site && !has_answered &&
                                        !campaign.skipped_sites.contains(node.site))
      callbacks_.send_request(node, campaign.request);
  }
}

void TakeoverCandidate::send_member_requests() const {
  const kv::Topology::Site& site = callbacks_.get_topology().get_site(address_.site);
  for (const NodeId node : site.get_connected_nodes() - NodeSet{address_.node}) {
    proto::TakeoverRequest request = campaign_->request;
    for (const proto::TakeoverReply& reply : std::views::values(campaign_->replies)) {
      for (const proto::Promise& promise : reply.site().promises()) {
        if (promise.node() == node) request.add_open_campaign_ids(promise.campaign_id());
      }
    }
    callbacks_.send_request({address_.site, node}, request);
  }
}

void TakeoverCandidate::end_campaign(TimePoint now) {
  if (campaign_->request.step() == proto::TakeoverRequest::PROMISE) {
    withdrawal_ = Campaign{campaign_->request, now + withdrawal_duration};
    withdrawal_->skipped_sites = campaign_->skipped_sites;
    withdrawal_->request.set_step(proto::TakeoverRequest::WITHDRAWAL);
    send_requests(*withdrawal_);
  }
  // Candidates that began together would split the promises again.
  next_campaign_time_ =
      now + from_milliseconds(to_milliseconds(max_campaign_backoff) * random_.draw_uniform(0, 1));
  campaign_.reset();
}

void TakeoverCandidate::receive_reply(NodeAddress source, proto::TakeoverReply reply,
                                      TimePoint now) {
  if (!campaign_ || reply.campaign_id() != campaign_->request.campaign_id() ||
      reply.step() != campaign_->request.step() ||
      !(get_witnesses() - campaign_->skipped_sites).contains(source.site) ||
      campaign_->request.is_leader() != role_.has_value())
    return;
  if (!reply.is_granted()) return end_campaign(now);
  if (reply.step() == proto::TakeoverRequest::FETCH)
    return receive_tail_page(std::move(reply), now);
  if (role_ && reply.step() == proto::TakeoverRequest::PRE_VOTE && campaign_->replies.empty())
    campaign_->deadline = now + silent_witness_timeout;
  proto::TakeoverReply& stored = campaign_->replies[source.site];
  if (!stored.is_witnessed() && reply.primary_term() >= stored.primary_term()) {
    stored = std::move(reply);
    campaign_->answering_nodes[source.site] = source.node;
  }
  drop_outdated_replies();
  if (role_ && !has_witnessed_entries()) is_log_outdated_ = true;
  finish_step(now);
}

// A takeover raises the generation before this node leads, and so before its stream has the epoch.
std::uint64_t TakeoverCandidate::get_latest_epoch() const {
  return std::max(state_.get_stream().epoch(),
                  get_takeover_epoch(raft_log_.get_status().generation));
}

proto::TakeoverMemberReply TakeoverCandidate::make_member_reply(
    const proto::TakeoverRequest& request) const {
  proto::TakeoverMemberReply reply;
  reply.set_campaign_id(request.campaign_id());
  reply.set_stream_term(state_.get_stream().stream_term());
  reply.set_epoch(get_latest_epoch());
  reply.set_verified_index(state_.get_verified_index());
  for (const std::uint64_t id : request.open_campaign_ids()) {
    if (!campaign_ || campaign_->request.campaign_id() != id) reply.add_ended_campaign_ids(id);
  }
  return reply;
}

void TakeoverCandidate::receive_member_reply(const proto::TakeoverMemberReply& reply) {
  const Term stream_term = state_.get_stream().stream_term();
  if (!campaign_ || !role_ || reply.campaign_id() != campaign_->request.campaign_id() ||
      reply.stream_term() < stream_term)
    return;
  if (reply.stream_term() > stream_term || reply.epoch() > get_latest_epoch() ||
      (role_ == StreamRole::unverified && reply.epoch() == get_latest_epoch() &&
       reply.verified_index() > state_.get_verified_index()))
    is_log_outdated_ = true;
  campaign_->ended_campaign_ids.insert(reply.ended_campaign_ids().begin(),
                                       reply.ended_campaign_ids().end());
}

void TakeoverCandidate::finish_step(TimePoint now) {
  if (get_missing_sites() != campaign_->skipped_sites) return;
  if (campaign_->request.step() == proto::TakeoverRequest::PRE_VOTE) return finish_pre_vote(now);

  if (!campaign_->skipped_sites.empty() && !may_skip_witnesses()) return end_campaign(now);
  const auto replies = std::views::values(campaign_->replies);
  if (needs_witnessed_promises() &&
      !std::ranges::all_of(replies, &proto::TakeoverReply::is_witnessed))
    return;
  const bool may_have_stopped =
      std::ranges::any_of(replies, [this](const auto& other) { return is_final(other); });
  if ((may_have_stopped && !role_) || !adopt_epoch()) return end_campaign(now);
  campaign_.reset();
  lease_time_ = now;
}

LogIndex TakeoverCandidate::get_fetched_index(LogIndex index) const {
  const LogIndex own_index = raft_log_.get_log().get_last_position().index;
  for (const proto::LogSegment& segment : fetched_segments_) {
    if (segment.previous().index() <= std::max(index, own_index))
      index = std::max<LogIndex>(index, segment.last().index());
  }
  return index;
}

// Returns the witness that can best shorten the tails, or 0 if they are short.
SiteId TakeoverCandidate::choose_tail_source() const {
  const kv::Topology& topology = callbacks_.get_topology();
  const LogIndex stored_index = get_fetched_index(raft_log_.get_log().get_last_position().index);
  SiteId source;
  for (const auto& [site, reply] : campaign_->replies) {
    if (reply.tail_bytes() <= max_promised_tail_bytes ||
        reply.site().tail(0).previous().index() > stored_index)
      continue;
    if (source == 0 ||
        kv::get_home_region(topology.get_site(site)) == topology.find_node(address_)->region)
      source = site;
  }
  return source;
}

// Witnessed entries are in every later primary's log, so the pages outlast the campaign.
void TakeoverCandidate::receive_tail_page(proto::TakeoverReply reply, TimePoint now) {
  const LogIndex requested_index = campaign_->request.commit_index();
  for (proto::LogSegment& segment : *reply.mutable_site()->mutable_tail())
    fetched_segments_.push_back(std::move(segment));
  const LogIndex index = get_fetched_index(requested_index);
  if (index == requested_index || index >= reply.site().position().index())
    return campaign_.reset();
  campaign_->request.set_campaign_id(random_.draw_bits() | 1);
  campaign_->request.set_commit_index(index);
  campaign_->deadline = now + fetch_timeout;
  send_requests(*campaign_);
}

// Returns the last term of a primary of `site` that any reply shows.
Term TakeoverCandidate::get_witnessed_term(SiteId site) const {
  const auto index = static_cast<int>(site - 1);
  Term term;
  for (const proto::TakeoverReply& reply : std::views::values(campaign_->replies)) {
    if (index < reply.witnessed_terms_size())
      term = std::max<Term>(term, reply.witnessed_terms(index));
  }
  return term;
}

// A site can have a second leader, on the disks of an earlier primary, which knows too little.
void TakeoverCandidate::drop_outdated_replies() {
  SiteSet outdated_sites;
  for (const auto& [site, reply] : campaign_->replies) {
    if (get_witnessed_term(site) > reply.primary_term()) outdated_sites.insert(site);
  }
  for (const SiteId site : outdated_sites) campaign_->replies.erase(site);
}

SiteSet TakeoverCandidate::get_missing_sites() const {
  SiteSet missing_sites = get_witnesses();
  for (const SiteId site : std::views::keys(campaign_->replies)) missing_sites.erase(site);
  return missing_sites;
}

// False if another node of `site` may have replaced the leader that has answered. This site would
// have promised that node its epoch, unless both have the old disks of one region.
bool TakeoverCandidate::is_current_witness(SiteId site) const {
  const NodeId node = campaign_->answering_nodes.at(site);
  const Term term = campaign_->replies.at(site).primary_term();
  const proto::WitnessedSite& known = state_.get_site(site).summary;
  return callbacks_.get_topology().are_in_different_regions(address_, {site, node}) &&
         known.leader_term() <= term &&
         std::ranges::none_of(known.promises(), [&](const proto::Promise& promise) {
           return promise.epoch() > get_takeover_epoch(term) && promise.node() != node;
         });
}

// Every takeover has the promises of all witnesses, so any current one reveals it. The others can
// only show that this site's disks are old, which would be the failure of a second region. See
// tests/model/epochs.pml.
bool TakeoverCandidate::may_skip_witnesses() const {
  return role_ && !is_log_outdated_ && callbacks_.get_cluster_version() >= ClusterVersion::v6 &&
         !has_later_primary() && !has_later_promise([this](const proto::Promise& promise) {
           return promise.node() != address_.node &&
                  !campaign_->ended_campaign_ids.contains(promise.campaign_id());
         }) &&
         std::ranges::any_of(std::views::keys(campaign_->replies), [this](SiteId site) {
           return !is_final(campaign_->replies.at(site)) && is_current_witness(site);
         });
}

// A site that has stopped sending its log may have acknowledged commits that no witness has.
bool TakeoverCandidate::is_final(const proto::TakeoverReply& reply) const {
  return reply.site().is_final() || reply.site().stream_term() != campaign_->request.stream_term();
}

raft::LogPosition TakeoverCandidate::find_best_position() const {
  raft::LogPosition best;
  for (const auto& [site, reply] : campaign_->replies) {
    if (reply.site().stream_term() == campaign_->request.stream_term())
      best = std::max(best, to_position(reply.site().position()));
  }
  return best;
}

bool TakeoverCandidate::has_entry(raft::LogPosition position) const {
  const raft::Log& log = raft_log_.get_log();
  return position == log.get_last_position() || (!log.is_backfilling() && log.contains(position));
}

// The committed entries of one epoch are a prefix of one log, and an epoch starts with all that is
// witnessed of the earlier ones.
bool TakeoverCandidate::has_witnessed_entries() const {
  const raft::LogPosition best = find_best_position();
  const bool is_verified = get_takeover_epoch(best.term) <= state_.get_stream().epoch() &&
                           best.index <= state_.get_verified_index();
  return is_verified || (!role_ && has_entry(best));
}

// Entries of an earlier epoch may be applied, although this process does not know them committed.
LogIndex TakeoverCandidate::get_min_kept_index() const {
  const raft::LogPosition own_end = raft_log_.get_log().get_last_position();
  const bool may_truncate =
      get_takeover_epoch(own_end.term) == get_takeover_epoch(find_best_position().term);
  return may_truncate ? raft_log_.get_status().commit_index : own_end.index;
}

// True if the tails have another entry than this log where it must continue. Two logs that differ
// at one index differ at every later one.
bool TakeoverCandidate::has_diverged_log() const {
  const LogIndex min_kept_index = get_min_kept_index();
  absl::btree_map<LogIndex, Term> terms;
  const auto add_segment = [&](const proto::LogSegment& segment) {
    const raft::LogPosition previous = to_position(segment.previous());
    terms[previous.index] = previous.term;
    terms[segment.last().index()] = segment.last().term();
    if (previous.term == segment.last().term() && previous.index < min_kept_index &&
        min_kept_index < segment.last().index())
      terms[min_kept_index] = previous.term;
  };
  std::ranges::for_each(fetched_segments_, add_segment);
  for (const auto& [site, reply] : campaign_->replies)
    std::ranges::for_each(reply.site().tail(), add_segment);
  const auto first = terms.lower_bound(min_kept_index);
  return first != terms.end() && first->first <= raft_log_.get_log().get_last_position().index &&
         !has_entry({first->second, first->first});
}

// True if a witness that this epoch's campaign has skipped has entries which the epoch lacks.
bool TakeoverCandidate::has_lost_skipped_entries() const {
  const proto::LogStream& stream = state_.get_stream();
  return stream.partial_campaign_id() != 0 &&
         std::ranges::any_of(std::views::values(campaign_->replies), [&](const auto& reply) {
           const raft::LogPosition position = to_position(reply.site().position());
           return !is_final(reply) &&
                  get_takeover_epoch(position.term) == stream.previous_epoch() &&
                  position.index > stream.previous_epoch_index();
         });
}

// It must predict take_over_log(), because each promise uses up an epoch and fences the primary.
bool TakeoverCandidate::can_complete_log() const {
  if (has_lost_skipped_entries()) return false;
  if (has_witnessed_entries()) return true;
  LogIndex index = raft_log_.get_log().get_last_position().index;
  const raft::LogPosition best = find_best_position();
  // A leader takes no entries.
  if (role_ || get_min_kept_index() >= best.index || has_diverged_log()) return false;
  index = get_fetched_index(index);
  for (LogIndex earlier_index = 0; std::exchange(earlier_index, index) != index;) {
    for (const auto& [site, reply] : campaign_->replies) {
      for (const proto::LogSegment& segment : reply.site().tail()) {
        if (segment.previous().index() <= index)
          index = std::max<LogIndex>(index, segment.last().index());
      }
    }
  }
  return index >= best.index;
}

// True if a reply has a promise of an epoch after this log's that `is_selected`.
bool TakeoverCandidate::has_later_promise(
    absl::FunctionRef<bool(const proto::Promise&)> is_selected) const {
  return std::ranges::any_of(std::views::values(campaign_->replies), [&](const auto& reply) {
    return std::ranges::any_of(reply.site().promises(), [&](const proto::Promise& promise) {
      return promise.epoch() > state_.get_stream().epoch() && is_selected(promise);
    });
  });
}

bool TakeoverCandidate::has_later_primary() const {
  return std::ranges::any_of(std::views::values(campaign_->replies), [this](const auto& reply) {
    return get_takeover_epoch(reply.site().leader_term()) > state_.get_stream().epoch();
  });
}

// After a restart of the whole cluster no site can witness a promise. A group that only succeeds
// itself needs none, because its earlier processes have ended.
bool TakeoverCandidate::needs_witnessed_promises() const {
  if (!campaign_->skipped_sites.empty()) return false;  // It has no rival.
  return !role_ || has_later_primary() || has_later_promise([this](const proto::Promise& promise) {
    return callbacks_.get_topology().are_in_different_regions(address_,
                                                              {address_.site, promise.node()});
  });
}

void TakeoverCandidate::finish_pre_vote(TimePoint now) {
  if (!can_complete_log()) {
    if (now >= next_report_time_) {
      next_report_time_ = now + failed_campaign_report_interval;
      const raft::LogPosition best = find_best_position();
      callbacks_.log_event(
          fmt::format("this node cannot take its site over: another site has witnessed index={} of "
                      "term={}, and this node's log is old or belongs to an earlier primary",
                      best.index, best.term));
    }
    next_campaign_time_ = now + max_campaign_backoff;
    return campaign_.reset();
  }
  if (needs_witnessed_promises() && std::ranges::any_of(std::views::values(campaign_->replies),
                                                        &proto::TakeoverReply::lacks_lease))
    return end_campaign(now);
  if (const SiteId source = choose_tail_source(); source != 0) {
    callbacks_.log_event(fmt::format("fetching {} bytes of this site's log from site {}",
                                     campaign_->replies[source].tail_bytes(), source));
    campaign_ = Campaign{campaign_->request, now + fetch_timeout, {}, source};
    campaign_->request.set_step(proto::TakeoverRequest::FETCH);
    return send_requests(*campaign_);
  }
  std::uint64_t epoch = get_takeover_epoch(raft_log_.get_status().term);
  for (const auto& [site, reply] : campaign_->replies)
    epoch = std::max({epoch, reply.site().highest_epoch(), get_fence_epoch(reply.site())});
  campaign_->request.set_step(proto::TakeoverRequest::PROMISE);
  campaign_->request.set_epoch(epoch + (role_ ? 2 : 1));  // The primary wins a tie.
  campaign_->deadline = now + campaign_timeout;
  campaign_->replies.clear();
  send_requests(*campaign_);
}

bool TakeoverCandidate::adopt_epoch() {
  const std::uint64_t epoch = campaign_->request.epoch();
  const Term term = txn::get_first_term(epoch);
  const raft::Status status = raft_log_.get_status();
  if (term <= status.term || (status.role == raft::Role::leader) != role_.has_value()) return false;
  if (role_ ? !has_witnessed_entries() : !take_over_log(term)) return false;
  if (role_) raft_log_.skip_to_term(term);
  adoption_ = {
      epoch,
      !role_,
      state_.get_verified_index(),
      raft_log_.get_status().restart_term,
      has_later_promise([this](const auto& promise) { return promise.node() != address_.node; }),
      campaign_->skipped_sites.empty() ? 0 : campaign_->request.campaign_id()};
  for (const SiteId site : campaign_->skipped_sites)
    callbacks_.log_event(fmt::format("resuming without site {}, which does not answer", site));
  callbacks_.log_event(fmt::format("{} at term={}, with the witnessed entries up to index={}",
                                   role_ ? "the site resumes" : "taking the site over", term,
                                   find_best_position().index));
  return true;
}

bool TakeoverCandidate::take_over_log(Term term) {
  if (raft_log_.is_installing_snapshot()) return false;
  const raft::LogPosition own_end = raft_log_.get_log().get_last_position();
  if (has_witnessed_entries()) {
    raft_log_.take_over(term, own_end.index, {});
    return true;
  }
  const raft::LogPosition best = find_best_position();
  absl::btree_map<LogIndex, std::pair<Term, std::string>> entries;
  std::optional<LogIndex> kept_index;
  const auto record_match = [&](raft::LogPosition position) {
    if (has_entry(position)) kept_index = std::max(kept_index.value_or(0), position.index);
  };
  const auto add_segment = [&](const proto::LogSegment& segment) {
    record_match(to_position(segment.previous()));
    visit_segment_entries(segment, [&](raft::LogPosition position, std::string payload) {
      record_match(position);
      entries[position.index] = {position.term, std::move(payload)};
    });
  };
  std::ranges::for_each(fetched_segments_, add_segment);
  for (const auto& [site, reply] : campaign_->replies)
    std::ranges::for_each(reply.site().tail(), add_segment);
  if (!kept_index || *kept_index < get_min_kept_index()) return false;
  std::vector<raft::LogEntry> missing_entries;
  for (LogIndex index = *kept_index + 1; index <= best.index; ++index) {
    const auto entry = entries.find(index);
    if (entry == entries.end()) return false;
    missing_entries.push_back({entry->second.first, std::make_shared<const std::string>(
                                                        std::move(entry->second.second))});
  }
  raft_log_.take_over(term, *kept_index, std::move(missing_entries));
  return true;
}

}  // namespace interlock::site

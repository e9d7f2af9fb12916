#include "site/standby/witness.h"

#include <algorithm>
#include <utility>

#include "kv/transaction_service.h"
#include "site/standby/log_segment.h"
#include "site/standby/timeouts.h"

namespace interlock::site {
namespace {

constexpr std::size_t max_early_segment_count = 4096;
constexpr std::size_t max_held_message_count = 20'000;
// A reply with a tail can be large, so a repeated request gets it again only after this long.
constexpr Duration tail_reply_interval = 700ms;
constexpr std::size_t tail_page_bytes = std::size_t{4} << 20;

bool has_promise_of(const proto::WitnessedSite& site, std::uint64_t campaign_id) {
  return !site.promises().empty() && site.promises().rbegin()->campaign_id() == campaign_id;
}

// Whatever such a message makes durable follows its segment in this site's log, and any outcome
// that it reveals is final once this site has committed its `provisional_index`. So it need not
// wait for the segment's commit, while locks are held.
bool has_only_transaction_steps(const proto::SiteMessage& message) {
  return message.inquiries().empty() && message.calls().empty() && !message.has_recovery() &&
         message.unresolved_term() == 0 && !message.lists_earlier_commits() &&
         message.intent_queries().empty() && message.intent_votes().empty();
}

// Appends the positions from `previous` to `last`. Consecutive ranges of one term are merged.
void append_range(google::protobuf::RepeatedPtrField<proto::LogSegment>& ranges,
                  raft::LogPosition previous, raft::LogPosition last) {
  if (!ranges.empty() && last.index <= ranges.rbegin()->last().index()) return;
  if (ranges.empty() || ranges.rbegin()->last().index() < previous.index ||
      ranges.rbegin()->previous().term() != last.term)
    set_point(*ranges.Add()->mutable_previous(), previous);
  set_point(*ranges.rbegin()->mutable_last(), last);
}

}  // namespace

Witness::Witness(txn::LeaderContext& context, const StandbyState& state, Callbacks callbacks)
    : context_(context),
      state_(state),
      callbacks_(std::move(callbacks)),
      sources_(max_site_count + 1) {}

Witness::Source& Witness::get_source(SiteId site) {
  if (!sources_[site]) sources_[site] = Source{state_.get_site(site).summary};
  return *sources_[site];
}

bool Witness::is_fenced(SiteId site, Term term) const {
  const proto::WitnessedSite& known =
      sources_[site] ? sources_[site]->proposed : state_.get_site(site).summary;
  if (sources_[site] && sources_[site]->unpromised_term == term) return true;
  return txn::get_takeover_epoch(term) < get_fence_epoch(known);
}

void Witness::receive_message(SiteId source, proto::SiteMessage message, bool is_new_leader) {
  if (message.required_index() == 0 && !sources_[source])
    return callbacks_.handle_message(source, std::move(message), is_new_leader);
  Source& site = get_source(source);
  // Another node may take over with this witness's answer, which the sender has not seen.
  const auto is_rival = [&](const proto::Promise& promise) {
    return promise.node() != context_.failure_detector.get_leader(source);
  };
  if (const std::uint64_t id = message.segment().partial_campaign_id();
      id != 0 && !has_promise_of(site.proposed, id) &&
      std::ranges::any_of(site.proposed.promises(), is_rival)) {
    site.unpromised_term = message.term();
    return;
  }
  if (message.term() < std::max<Term>(site.message_term, site.proposed.leader_term())) {
    // A site that no longer sends its log may have lost terms, by a restore of the whole cluster.
    if (message.required_index() != 0 || message.term() < site.message_term) return;
  }
  // The indexes of another epoch can name other entries.
  if (std::exchange(site.message_term, message.term()) != message.term()) {
    site.held_messages.clear();
    site.early_segments.clear();
  }
  site.has_new_leader = site.has_new_leader || is_new_leader;
  if (message.has_segment()) {
    receive_segment(source, std::move(*message.mutable_segment()));
    message.clear_segment();
  }
  while (!site.held_messages.empty() &&
         (site.held_messages.size() >= max_held_message_count ||
          site.held_messages.front().arrival_time + kv::transaction_timeout < context_.now))
    site.held_messages.pop_front();
  site.held_messages.push_back({context_.now, std::move(message)});
  release_messages(source);
}

void Witness::receive_segment(SiteId site, proto::LogSegment segment) {
  Source& source = get_source(site);
  const proto::WitnessedSite& proposed = source.proposed;
  // The primary of a new stream or epoch needs a round trip for its first lease.
  if (segment.has_lease() || segment.stream_term() != proposed.stream_term() ||
      txn::get_takeover_epoch(source.message_term) >
          txn::get_takeover_epoch(proposed.leader_term()))
    source.lease_time = context_.now;
  const auto get_index = [&] {
    return segment.stream_term() == proposed.stream_term() ? proposed.position().index() : 0;
  };
  const bool is_early = segment.previous().index() > std::max(get_index(), segment.floor_index());
  if (is_early || segment.last().index() <= get_index()) {
    std::string entries = std::move(*segment.mutable_entries());
    if (is_early && source.early_segments.size() < max_early_segment_count)
      (source.early_segments[segment.previous().index()] = segment).set_entries(std::move(entries));
    const bool is_news =
        proposed.leader_term() != source.message_term ||
        (segment.is_final() && !proposed.is_final()) ||
        Duration(segment.send_time_us() - proposed.send_time_us()) >= lease_renewal_interval;
    if (!is_news) return;
    segment.clear_entries();
    segment.clear_previous();
    segment.clear_last();
  }
  log_segment(site, std::move(segment));
  while (!source.early_segments.empty() &&
         source.early_segments.begin()->first <= proposed.position().index()) {
    auto early = source.early_segments.extract(source.early_segments.begin());
    if (early.mapped().last().index() > proposed.position().index())
      log_segment(site, std::move(early.mapped()));
  }
}

void Witness::log_segment(SiteId site, proto::LogSegment segment) {
  Source& source = get_source(site);
  std::string entries = std::move(*segment.mutable_entries());
  segment.clear_entries();
  proto::Record record;
  proto::WitnessRecord& witness = *record.mutable_standby()->mutable_witness();
  witness.set_site(site);
  witness.set_leader_term(source.message_term);
  *witness.mutable_segment() = std::move(segment);
  apply_witness_record(witness, source.proposed);
  callbacks_.append_record(std::move(record), std::move(entries), [this, site] {
    context_.outbox.get_message(site);  // For the receipt.
    release_messages(site);
  });
}

bool Witness::is_ready(SiteId site, const proto::SiteMessage& message) const {
  const auto has_entry = [&](const proto::WitnessedSite& logged, LogIndex index) {
    return index == 0 ||
           (logged.leader_term() == message.term() && logged.position().index() >= index);
  };
  const proto::WitnessedSite& committed = state_.get_site(site).summary;
  return has_entry(committed, message.provisional_index()) &&
         has_entry(has_only_transaction_steps(message) ? sources_[site]->proposed : committed,
                   message.required_index());
}

void Witness::release_messages(SiteId site) {
  Source& source = get_source(site);
  while (!source.held_messages.empty() && is_ready(site, source.held_messages.front().message)) {
    proto::SiteMessage message = std::move(source.held_messages.front().message);
    source.held_messages.pop_front();
    callbacks_.handle_message(site, std::move(message),
                              std::exchange(source.has_new_leader, false));
  }
}

void Witness::stamp_message(SiteId destination, proto::SiteMessage& message) const {
  const proto::WitnessedSite& applied = state_.get_site(destination).summary;
  if (applied.leader_term() == 0 ||
      applied.leader_term() != context_.failure_detector.get_term(destination))
    return;
  proto::WitnessReceipt& receipt = *message.mutable_receipt();
  receipt.set_term(applied.leader_term());
  receipt.set_index(applied.position().index());
  receipt.set_send_time_us(applied.send_time_us());
  receipt.set_is_final(applied.is_final());
  receipt.set_missing_index(applied.missing_index());
}

std::optional<proto::TakeoverReply> Witness::receive_request(
    NodeAddress candidate, const proto::TakeoverRequest& request) {
  const proto::WitnessedSite& proposed = get_source(candidate.site).proposed;
  // This may be a deposed leader, whose refusal would end every campaign.
  if (request.step() == proto::TakeoverRequest::PRE_VOTE && !request.is_leader() && !has_lease())
    return std::nullopt;
  if (request.stream_term() < proposed.stream_term())
    return make_reply(candidate.site, request, false);
  if (request.step() == proto::TakeoverRequest::PRE_VOTE)
    return make_reply(candidate.site, request, grants_pre_vote(candidate.site, request));
  if (request.step() == proto::TakeoverRequest::FETCH) {
    if (!has_lease()) return std::nullopt;
    return make_reply(candidate.site, request, true);
  }
  if (request.step() == proto::TakeoverRequest::PROMISE)
    return answer_promise_request(candidate, request);
  // A withdrawal that overtakes its request must keep that from fencing the primary.
  if (request.epoch() > proposed.highest_epoch() ||
      std::ranges::count(proposed.promises(), request.campaign_id(), &proto::Promise::campaign_id))
    log_promise(candidate, request);
  return std::nullopt;
}

// A candidate that is lost cannot withdraw. Without this leader's answer, it has not taken over.
void Witness::sweep_timeouts() {
  for (const SiteId site : context_.get_sites()) {
    const std::optional<Source>& source = sources_[site];
    if (!source || !has_promise_of(source->proposed, source->unanswered_campaign_id) ||
        context_.now < source->promise_time + campaign_timeout)
      continue;
    const proto::Promise& promise = *source->proposed.promises().rbegin();
    proto::TakeoverRequest withdrawal;
    withdrawal.set_step(proto::TakeoverRequest::WITHDRAWAL);
    withdrawal.set_campaign_id(promise.campaign_id());
    withdrawal.set_epoch(promise.epoch());
    log_promise({site, promise.node()}, withdrawal);
  }
}

bool Witness::grants_pre_vote(SiteId site, const proto::TakeoverRequest& request) {
  const Source& source = get_source(site);
  if (!source.proposed.promises().empty() && context_.now < source.promise_time + campaign_timeout)
    return false;
  if (request.is_leader()) return true;
  // Before its own lease this leader may have been cut off, stalled or unverified, so the primary's
  // silence in that time is no evidence of its failure.
  const TimePoint silence_start_time =
      std::max(source.lease_time, callbacks_.get_lease_start_time().value_or(context_.now));
  return !source.proposed.is_final() && source.proposed.stream_term() == request.stream_term() &&
         context_.now >= silence_start_time + lease_expiry_wait;
}

void Witness::log_promise(NodeAddress candidate, const proto::TakeoverRequest& request) {
  Source& source = get_source(candidate.site);
  proto::Record record;
  proto::Promise& promise = *record.mutable_standby()->mutable_promise();
  promise.set_site(candidate.site);
  promise.set_epoch(request.epoch());
  promise.set_node(candidate.node);
  promise.set_campaign_id(request.campaign_id());
  promise.set_is_withdrawn(request.step() == proto::TakeoverRequest::WITHDRAWAL);
  apply_promise(promise, source.proposed);
  source.unpromised_term = 0;
  if (!promise.is_withdrawn()) source.promise_time = context_.now;
  context_.log.append_record(std::move(record), nullptr);
}

std::optional<proto::TakeoverReply> Witness::answer_promise_request(
    NodeAddress candidate, const proto::TakeoverRequest& request) {
  Source& source = get_source(candidate.site);
  if (!has_promise_of(source.proposed, request.campaign_id())) {
    if (request.epoch() <=
        std::max(source.proposed.highest_epoch(), get_fence_epoch(source.proposed)))
      return make_reply(candidate.site, request, false);
    log_promise(candidate, request);
    source.unanswered_campaign_id = request.campaign_id();
  }
  if (has_lease() &&
      std::exchange(source.awaited_campaign_id, request.campaign_id()) != request.campaign_id()) {
    context_.log.wait_for_witness([this, site = candidate.site, id = request.campaign_id()] {
      get_source(site).witnessed_campaign_id = id;
    });
  }
  const StandbyState::WitnessedSite& applied = state_.get_site(candidate.site);
  const bool is_witnessed = source.witnessed_campaign_id == request.campaign_id();
  if (!has_promise_of(applied.summary, request.campaign_id()) ||
      context_.now < applied.segment_time + lease_expiry_wait ||
      !(is_witnessed || request.is_leader()))
    return std::nullopt;
  if (!request.is_leader() && source.answered_campaign_id == request.campaign_id() &&
      context_.now < source.answer_time + tail_reply_interval)
    return std::nullopt;
  source.answered_campaign_id = request.campaign_id();
  source.unanswered_campaign_id = 0;
  source.answer_time = context_.now;
  proto::TakeoverReply reply = make_reply(candidate.site, request, true);
  reply.set_is_witnessed(is_witnessed);
  return reply;
}

proto::TakeoverReply Witness::make_reply(SiteId site, const proto::TakeoverRequest& request,
                                         bool is_granted) const {
  proto::TakeoverReply reply;
  reply.set_step(request.step());
  reply.set_campaign_id(request.campaign_id());
  reply.set_is_granted(is_granted);
  if (!is_granted) return reply;
  const StandbyState::WitnessedSite& applied = state_.get_site(site);
  *reply.mutable_site() = applied.summary;
  reply.set_lacks_lease(!has_lease());
  reply.set_primary_term(state_.is_streaming() ? state_.get_stream().primary_term()
                                               : context_.term.get_value());
  for (SiteId other = 1; other <= context_.get_sites().get_max(); ++other) {
    const proto::WitnessedSite& summary = state_.get_site(other).summary;
    reply.add_witnessed_terms(summary.is_final() ? 0 : summary.leader_term());
  }
  if (request.is_leader()) return reply;
  for (const auto& segment : applied.tail) {
    if (segment->last().index() <= request.commit_index()) continue;
    auto& tail = *reply.mutable_site()->mutable_tail();
    if (request.step() != proto::TakeoverRequest::PRE_VOTE && reply.tail_bytes() >= tail_page_bytes)
      break;
    reply.set_tail_bytes(reply.tail_bytes() + segment->entries().size());
    if (request.step() != proto::TakeoverRequest::PRE_VOTE) {
      *tail.Add() = *segment;
      continue;
    }
    raft::LogPosition previous = to_position(segment->previous());
    if (previous.term == segment->last().term()) {
      append_range(tail, previous, to_position(segment->last()));
      continue;
    }
    visit_segment_entries(*segment, [&](raft::LogPosition position, const std::string&) {
      append_range(tail, std::exchange(previous, position), position);
    });
  }
  return reply;
}

}  // namespace interlock::site

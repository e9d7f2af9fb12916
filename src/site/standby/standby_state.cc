#include "site/standby/standby_state.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "txn/protocol.h"

namespace interlock::site {
namespace {

void erase_promises(proto::WitnessedSite& site, auto is_obsolete) {
  auto& promises = *site.mutable_promises();
  promises.erase(std::remove_if(promises.begin(), promises.end(), is_obsolete), promises.end());
}

}  // namespace

void apply_witness_record(const proto::WitnessRecord& record, proto::WitnessedSite& site) {
  const proto::LogSegment& segment = record.segment();
  if (segment.stream_term() != site.stream_term()) {
    site.set_stream_term(segment.stream_term());
    site.clear_position();
    site.clear_is_final();
    site.clear_missing_index();
  }
  if (record.leader_term() != site.leader_term()) {
    site.set_leader_term(record.leader_term());
    site.set_send_time_us(segment.send_time_us());
    erase_promises(site, [&](const proto::Promise& promise) {
      return promise.epoch() <= txn::get_takeover_epoch(record.leader_term());
    });
  }
  site.set_send_time_us(std::max(site.send_time_us(), segment.send_time_us()));
  if (segment.last().index() > site.position().index()) *site.mutable_position() = segment.last();
  if (segment.is_final()) site.set_is_final(true);
}

void apply_promise(const proto::Promise& promise, proto::WitnessedSite& site) {
  site.set_highest_epoch(std::max(site.highest_epoch(), promise.epoch()));
  if (!promise.is_withdrawn()) return site.add_promises()->CopyFrom(promise);
  erase_promises(site, [&](const proto::Promise& other) {
    return other.campaign_id() == promise.campaign_id();
  });
}

std::uint64_t get_fence_epoch(const proto::WitnessedSite& site) {
  return site.promises().empty() ? txn::get_takeover_epoch(site.leader_term())
                                 : site.promises().rbegin()->epoch();
}

void StandbyState::apply_record(const proto::StandbyRecord& record, std::string entries,
                                TimePoint now) {
  if (record.has_stream()) stream_ = record.stream();
  if (record.has_promise())
    apply_promise(record.promise(), sites_[record.promise().site()].summary);
  if (record.has_intent()) {
    const TransactionId id{record.intent().transaction_id()};
    if (record.intent().min_timestamp() == 0) return erase_intent(id);
    intents_[id] = record.intent();
  }
  if (!record.has_witness()) return;

  const proto::LogSegment& segment = record.witness().segment();
  WitnessedSite& site = sites_[record.witness().site()];
  if (segment.stream_term() != site.summary.stream_term()) site.tail.clear();
  site.segment_time = now;
  apply_witness_record(record.witness(), site.summary);
  if (!entries.empty()) {
    const auto stored = std::make_shared<proto::LogSegment>();
    *stored->mutable_previous() = segment.previous();
    *stored->mutable_last() = segment.last();
    stored->set_entries(std::move(entries));
    site.tail.push_back(stored);
  } else if (segment.has_last()) {
    site.summary.set_missing_index(segment.last().index());
  }
  while (!site.tail.empty() && site.tail.front()->last().index() <= segment.floor_index())
    site.tail.pop_front();
}

void StandbyState::record_restore(TimePoint now) {
  for (auto& [id, site] : sites_) site.segment_time = now;
}

const StandbyState::WitnessedSite& StandbyState::get_site(SiteId site) const {
  const auto found = sites_.find(site);
  return found == sites_.end() ? unknown_site_ : found->second;
}

std::function<void(proto::StandbyState&)> StandbyState::capture_state() const {
  if (!is_streaming() && sites_.empty() && intents_.empty()) return nullptr;
  proto::StandbyState base;
  *base.mutable_stream() = stream_;
  base.set_verified_index(verified_index_);
  for (const auto& [id, intent] : intents_) *base.add_intents() = intent;
  return [base = std::move(base), sites = sites_](proto::StandbyState& state) {
    state = base;
    for (const auto& [id, site] : sites) {
      proto::WitnessedSite& saved = *state.add_sites() = site.summary;
      saved.set_site(id);
      for (const auto& segment : site.tail) *saved.add_tail() = *segment;
    }
  };
}

void StandbyState::restore_state(proto::StandbyState& state) {
  stream_ = state.stream();
  verified_index_ = state.verified_index();
  intents_.clear();
  for (const proto::Intent& intent : state.intents())
    intents_[TransactionId{intent.transaction_id()}] = intent;
  sites_.clear();
  for (proto::WitnessedSite& saved : *state.mutable_sites()) {
    WitnessedSite& site = sites_[saved.site()];
    for (proto::LogSegment& segment : *saved.mutable_tail())
      site.tail.push_back(std::make_shared<const proto::LogSegment>(std::move(segment)));
    saved.clear_tail();
    site.summary = saved;
  }
}

}  // namespace interlock::site

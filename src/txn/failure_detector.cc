#include "txn/failure_detector.h"

#include <algorithm>
#include <utility>

namespace interlock::txn {

FailureDetector::FailureDetector(SiteId own_site, SiteId site_count)
    : own_site_(own_site), sites_(site_count + 1) {
  sites_[own_site].health = SiteHealth::healthy;
  for (SiteId site = 1; site <= site_count; ++site) {
    if (site != own_site) unreachable_sites_ |= get_site_bit(site);
  }
}

FailureDetector::Sender FailureDetector::record_message(NodeAddress source,
                                                        const proto::SiteMessage& message,
                                                        TimePoint now) {
  Site& site = sites_[source.site];
  const Term term{message.term()};
  if (term < site.term) return Sender::deposed_leader;
  const Sender sender = term > site.term ? Sender::new_leader : Sender::known_leader;
  site.leader = source.node;
  site.term = term;
  site.last_heard_time = now;
  site.outbound_silence =
      std::min(Duration(message.receiver_silence_us()), now - leadership_start_time_);
  if (message.has_heartbeat()) {
    site.is_outbound_link_up = (message.heartbeat().heard_sites() & get_site_bit(own_site_)) != 0;
  }
  evaluate_site(source.site, now);
  return sender;
}

void FailureDetector::set_round_trip_time(SiteId site, Duration round_trip_time) {
  sites_[site].round_trip_time = round_trip_time;
}

void FailureDetector::record_leadership_start(TimePoint now) {
  leadership_start_time_ = now;
  for (Site& site : sites_) site.outbound_silence = {};
  next_deadline_ = TimePoint::min();
  update_health(now);
}

// Also brings the deadline forward to the time at which further silence would change the result.
void FailureDetector::evaluate_site(SiteId site_id, TimePoint now) {
  Site& site = sites_[site_id];
  const Duration suspicion_silence = suspicion_timeout + site.round_trip_time;
  const Duration inbound_silence = get_silence(site_id, now);
  const Duration silence = std::max(inbound_silence, site.outbound_silence);
  SiteHealth health = SiteHealth::healthy;
  if (silence >= suspicion_silence) health = SiteHealth::suspected;
  if (silence >= silence_timeout || !site.is_outbound_link_up) health = SiteHealth::unreachable;

  if (inbound_silence < silence_timeout) {
    const Duration threshold =
        inbound_silence < suspicion_silence ? suspicion_silence : silence_timeout;
    next_deadline_ = std::min(next_deadline_, site.last_heard_time + threshold);
  }
  if (health == std::exchange(site.health, health)) return;
  const SiteMask bit = get_site_bit(site_id);
  changed_sites_ |= bit;
  suspected_sites_ = (suspected_sites_ & ~bit) | (health == SiteHealth::suspected ? bit : 0);
  unreachable_sites_ = (unreachable_sites_ & ~bit) | (health == SiteHealth::unreachable ? bit : 0);
}

SiteMask FailureDetector::update_health(TimePoint now) {
  if (now >= next_deadline_) {
    next_deadline_ = TimePoint::max();
    for (SiteId site = 1; site <= get_site_count(); ++site) {
      if (site != own_site_) evaluate_site(site, now);
    }
  }
  return std::exchange(changed_sites_, 0);
}

SiteMask FailureDetector::get_sites(SiteHealth health) const {
  if (health == SiteHealth::suspected) return suspected_sites_;
  if (health == SiteHealth::unreachable) return unreachable_sites_;
  const SiteMask all_sites = (get_site_bit(get_site_count()) - 1) << 1;
  return all_sites & ~(suspected_sites_ | unreachable_sites_);
}

Duration FailureDetector::get_silence(SiteId site, TimePoint now) const {
  if (site == own_site_) return {};
  if (sites_[site].term == Term{}) return silence_timeout;
  return std::min(now - sites_[site].last_heard_time, silence_timeout);
}

SiteMask FailureDetector::get_heard_sites(TimePoint now) const {
  SiteMask heard_sites = 0;
  for (SiteId site = 1; site <= get_site_count(); ++site) {
    if (!is_silent(site, now)) heard_sites |= get_site_bit(site);
  }
  return heard_sites;
}

}  // namespace interlock::txn

#include "txn/failure_detector.h"

#include <algorithm>
#include <utility>

namespace interlock::txn {
namespace {

constexpr Duration max_queueing_allowance = 1s;

}  // namespace

FailureDetector::FailureDetector(SiteId own_site, SiteSet sites)
    : own_site_(own_site), all_sites_{own_site} {
  sites_[own_site].health = SiteHealth::healthy;
  set_sites(sites);
}

void FailureDetector::set_sites(SiteSet sites) {
  sites.insert(own_site_);
  for (const SiteId site : all_sites_ - sites) sites_[site] = {};
  unreachable_sites_ = (unreachable_sites_ | (sites - all_sites_).get_mask()) & sites.get_mask();
  suspected_sites_ &= sites.get_mask();
  all_sites_ = sites;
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
  site.queue_delay = Duration(message.queue_delay_us());
  site.last_send_time_us = sender == Sender::new_leader
                               ? message.send_time_us()
                               : std::max(site.last_send_time_us, message.send_time_us());
  if (own_term_ != 0 && message.echo_term() == own_term_) {
    site.echoed_time = std::max(site.echoed_time, TimePoint(Duration(message.echo_time_us())));
  }
  if (message.has_heartbeat()) {
    site.is_outbound_link_up = (message.heartbeat().heard_sites() & get_site_bit(own_site_)) != 0;
  }
  evaluate_site(source.site, now);
  return sender;
}

void FailureDetector::set_round_trip_time(SiteId site, Duration round_trip_time, bool is_too_slow) {
  sites_[site].round_trip_time = round_trip_time;
  if (std::exchange(sites_[site].is_too_slow, is_too_slow) != is_too_slow)
    next_deadline_ = TimePoint::min();
}

void FailureDetector::record_leadership_end() {
  own_term_ = 0;
  own_queue_delay_ = {};
  for (Site& site : sites_) site.is_too_slow = false;  // Only a leader measures round trips.
}

void FailureDetector::record_leadership_start(Term term, TimePoint now) {
  own_term_ = term;
  for (Site& site : sites_) site.echoed_time = now;
  next_deadline_ = TimePoint::min();
  update_health(now);
}

void FailureDetector::stamp_message(SiteId destination, TimePoint now,
                                    proto::SiteMessage& message) const {
  if (destination == own_site_) return;
  message.set_send_time_us(now.time_since_epoch().count());
  message.set_echo_time_us(sites_[destination].last_send_time_us);
  message.set_echo_term(sites_[destination].term);
}

// Also brings the deadline forward to the time at which further silence would change the result.
void FailureDetector::evaluate_site(SiteId site_id, TimePoint now) {
  Site& site = sites_[site_id];
  TimePoint contact_time = site.last_heard_time;
  if (own_term_ != 0 && site.last_send_time_us != 0) {
    // An echo takes a round trip, and may wait a sweep for a message to carry it.
    contact_time = std::min(contact_time, site.echoed_time + site.round_trip_time + sweep_interval);
  }
  // An overloaded thread reads a message late, and answers it late.
  contact_time += std::min(2 * (own_queue_delay_ + site.queue_delay), max_queueing_allowance);
  const TimePoint suspicion_time = contact_time + suspicion_timeout + site.round_trip_time;
  SiteHealth health = SiteHealth::unreachable;
  if (site.is_outbound_link_up && !site.is_too_slow && now < contact_time + silence_timeout) {
    health = now < suspicion_time ? SiteHealth::healthy : SiteHealth::suspected;
    next_deadline_ = std::min(
        next_deadline_, now < suspicion_time ? suspicion_time : contact_time + silence_timeout);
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
    for (const SiteId site : all_sites_) {
      if (site != own_site_) evaluate_site(site, now);
    }
  }
  return std::exchange(changed_sites_, 0);
}

SiteMask FailureDetector::get_sites(SiteHealth health) const {
  if (health == SiteHealth::suspected) return suspected_sites_;
  if (health == SiteHealth::unreachable) return unreachable_sites_;
  return all_sites_.get_mask() & ~(suspected_sites_ | unreachable_sites_);
}

bool FailureDetector::is_silent(SiteId site, TimePoint now) const {
  return site != own_site_ &&
         (sites_[site].term == 0 || now - sites_[site].last_heard_time >= silence_timeout);
}

SiteMask FailureDetector::get_heard_sites(TimePoint now) const {
  SiteMask heard_sites = 0;
  for (const SiteId site : all_sites_) {
    if (!is_silent(site, now)) heard_sites |= get_site_bit(site);
  }
  return heard_sites;
}

}  // namespace interlock::txn

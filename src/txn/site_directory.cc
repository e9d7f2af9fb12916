#include "txn/site_directory.h"

namespace interlock::txn {

SiteDirectory::Sender SiteDirectory::record_message(NodeAddress source,
                                                    const proto::SiteMessage& message,
                                                    TimePoint now) {
  Site& site = sites_[source.site];
  if (message.term() < site.term) return Sender::deposed_leader;
  const Sender sender = message.term() > site.term ? Sender::new_leader : Sender::known_leader;
  site.leader = source.node;
  site.term = message.term();
  site.last_heard_time = now;
  if (message.has_heartbeat()) {
    site.is_outbound_link_up = (message.heartbeat().heard_sites() & get_site_bit(own_site_)) != 0;
  }
  return sender;
}

bool SiteDirectory::is_silent(SiteId site, TimePoint now) const {
  return site != own_site_ &&
         (sites_[site].term == 0 || now - sites_[site].last_heard_time >= silence_timeout);
}

bool SiteDirectory::is_reachable(SiteId site, TimePoint now) const {
  return site == own_site_ || (!is_silent(site, now) && sites_[site].is_outbound_link_up);
}

SiteMask SiteDirectory::get_heard_sites(TimePoint now) const {
  SiteMask heard_sites = 0;
  for (SiteId site = 1; site <= get_site_count(); ++site) {
    if (!is_silent(site, now)) heard_sites |= get_site_bit(site);
  }
  return heard_sites;
}

}  // namespace interlock::txn

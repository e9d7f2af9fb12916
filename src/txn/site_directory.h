#pragma once

#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/site.pb.h"
#include "txn/protocol.h"

namespace interlock::txn {

// What a node knows of every site's leader. Followers keep it too, from heartbeats, so that a new
// leader can send requests at once.
class SiteDirectory {
 public:
  SiteDirectory(SiteId own_site, SiteId site_count) : own_site_(own_site), sites_(site_count + 1) {}

  enum class Sender { deposed_leader, known_leader, new_leader };
  Sender record_message(NodeAddress source, const proto::SiteMessage& message, TimePoint now);

  // Both are 0 until a leader of `site` has been heard.
  NodeId get_leader(SiteId site) const { return sites_[site].leader; }
  Term get_term(SiteId site) const { return sites_[site].term; }

  TimePoint get_last_heard_time(SiteId site) const { return sites_[site].last_heard_time; }
  // True if nothing has arrived from `site` for silence_timeout.
  bool is_silent(SiteId site, TimePoint now) const;
  // True if messages travel in both directions.
  bool is_reachable(SiteId site, TimePoint now) const;
  SiteMask get_heard_sites(TimePoint now) const;

  SiteId get_site_count() const { return sites_.size() - 1; }

 private:
  struct Site {
    NodeId leader = 0;
    Term term = 0;
    TimePoint last_heard_time;
    bool is_outbound_link_up = false;
  };

  SiteId own_site_;
  std::vector<Site> sites_;  // By SiteId.
};

}  // namespace interlock::txn

#pragma once

#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/site.pb.h"
#include "txn/protocol.h"

namespace interlock::txn {

// The state of the connection between this node and another site's leader, by its worse direction.
// It affects only availability and speed, never safety. See docs/architecture.md.
enum class SiteHealth {
  healthy,
  suspected,    // Interrupted for suspicion_timeout plus the round trip.
  unreachable,  // Interrupted for silence_timeout, or never established.
};

// What a node knows of every site: its leader, and its health. Followers keep it too, from
// heartbeats, so that a new leader can send requests at once. Not thread-safe. Reads no clock.
//
// Health improves when a message arrives, and worsens only in update_health(), which runs after a
// turn's messages. So a stall of this process makes no site suspected.
class FailureDetector {
 public:
  FailureDetector(SiteId own_site, SiteId site_count);

  enum class Sender { deposed_leader, known_leader, new_leader };
  Sender record_message(NodeAddress source, const proto::SiteMessage& message, TimePoint now);
  void set_round_trip_time(SiteId site, Duration round_trip_time);
  // Earlier interruptions that other sites report were those of this site's previous leader.
  void record_leadership_start(TimePoint now);

  // Call it at get_next_deadline(). Returns the sites whose health has changed since the last call.
  SiteMask update_health(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

  // This node's own site is always healthy.
  SiteHealth get_health(SiteId site) const { return sites_[site].health; }
  // Returns the sites that have `health`.
  SiteMask get_sites(SiteHealth health) const;

  // Returns the time since the last message from `site`, up to silence_timeout.
  Duration get_silence(SiteId site, TimePoint now) const;
  bool is_silent(SiteId site, TimePoint now) const {
    return get_silence(site, now) == silence_timeout;
  }
  // Returns the sites that are not silent.
  SiteMask get_heard_sites(TimePoint now) const;

  // Both are 0 until a leader of `site` has been heard.
  NodeId get_leader(SiteId site) const { return sites_[site].leader; }
  Term get_term(SiteId site) const { return sites_[site].term; }
  SiteId get_site_count() const { return sites_.size() - 1; }

 private:
  struct Site {
    NodeId leader{};
    Term term{};
    TimePoint last_heard_time;
    Duration round_trip_time{};
    // As of its last message: whether it hears this site, and for how long it has not.
    bool is_outbound_link_up = false;
    Duration outbound_silence{};
    SiteHealth health = SiteHealth::unreachable;
  };

  void evaluate_site(SiteId site_id, TimePoint now);

  SiteId own_site_;
  std::vector<Site> sites_;  // By SiteId.
  SiteMask suspected_sites_ = 0;
  SiteMask unreachable_sites_ = 0;
  SiteMask changed_sites_ = 0;
  TimePoint next_deadline_ = TimePoint::max();
  TimePoint leadership_start_time_;
};

}  // namespace interlock::txn

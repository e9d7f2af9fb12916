#pragma once

#include <vector>

#include "base/id_set.h"
#include "base/time.h"
#include "proto/site.pb.h"
#include "txn/protocol.h"

namespace interlock::txn {

// The state of the connection between this node and another site's leader, by its worse direction.
// It affects only availability and speed, never safety. See docs/architecture.md.
enum class SiteHealth {
  healthy,
  suspected,    // Interrupted for suspicion_timeout plus the round trip.
  unreachable,  // Interrupted for silence_timeout, never established, or too slow.
};

// What a node knows of every site: its leader, and its health. Followers keep it too, from
// heartbeats, so that a new leader can send requests at once. Not thread-safe. Reads no clock.
//
// Health improves when a message arrives, and worsens only in update_health(), which runs after a
// turn's messages. So a stall of this process makes no site suspected.
class FailureDetector {
 public:
  FailureDetector(SiteId own_site, SiteSet sites);

  // A new site starts as unreachable.
  void set_sites(SiteSet sites);

  enum class Sender { deposed_leader, known_leader, new_leader };
  Sender record_message(NodeAddress source, const proto::SiteMessage& message, TimePoint now);
  void set_round_trip_time(SiteId site, Duration round_trip_time, bool is_too_slow = false);
  // Messages wait this long for this node's thread, which is no evidence against their senders.
  void set_own_queue_delay(Duration delay) { own_queue_delay_ = delay; }
  // While this node leads, it also judges whether other sites hear it, by what they echo.
  void record_leadership_start(Term term, TimePoint now);
  void record_leadership_end();
  // Sets the times of a leader's message to `destination`.
  void stamp_message(SiteId destination, TimePoint now, proto::SiteMessage& message) const;

  // Call it at get_next_deadline(). Returns the sites whose health has changed since the last call.
  SiteMask update_health(TimePoint now);
  TimePoint get_next_deadline() const { return next_deadline_; }

  // This node's own site is always healthy.
  SiteHealth get_health(SiteId site) const { return sites_[site].health; }
  // Returns the sites that have `health`.
  SiteMask get_sites(SiteHealth health) const;

  // True if nothing has arrived from `site` for silence_timeout.
  bool is_silent(SiteId site, TimePoint now) const;
  // Returns the sites that are not silent.
  SiteMask get_heard_sites(TimePoint now) const;

  // Both are 0 until a leader of `site` has been heard.
  NodeId get_leader(SiteId site) const { return sites_[site].leader; }
  Term get_term(SiteId site) const { return sites_[site].term; }
  SiteSet get_all_sites() const { return all_sites_; }

 private:
  struct Site {
    NodeId leader{};
    Term term{};
    TimePoint last_heard_time;
    Duration round_trip_time{};
    bool is_too_slow = false;            // As in RoundTripTimes.
    Duration queue_delay{};              // As in its last message.
    bool is_outbound_link_up = false;    // As of its last heartbeat.
    std::int64_t last_send_time_us = 0;  // On its clock. 0 from a node of cluster version 1.
    TimePoint
        echoed_time;  // When this leader sent the latest message that is known to have arrived.
    SiteHealth health = SiteHealth::unreachable;
  };

  void evaluate_site(SiteId site_id, TimePoint now);

  SiteId own_site_;
  SiteSet all_sites_;
  std::vector<Site> sites_{max_site_count + 1};  // By SiteId.
  SiteMask suspected_sites_ = 0;
  SiteMask unreachable_sites_ = 0;
  SiteMask changed_sites_ = 0;
  TimePoint next_deadline_ = TimePoint::max();
  Duration own_queue_delay_{};
  Term own_term_ = 0;  // 0 unless this node leads.
};

}  // namespace interlock::txn

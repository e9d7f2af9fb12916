#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "proto/site.pb.h"
#include "site/standby/standby_state.h"
#include "txn/leader_context.h"

namespace interlock::site {

// A leader's service to the sites that send it their logs. It logs their entries before the leader
// acts on their messages, and fences them for their candidates. Exists for one term. Not
// thread-safe. Performs no I/O. See docs/standby.md.
class Witness {
 public:
  struct Callbacks {
    // Proposes `record`, with the `entries` of its segment.
    std::function<void(proto::Record record, std::string entries, std::function<void()> on_applied)>
        append_record;
    std::function<void(SiteId source, proto::SiteMessage, bool is_new_leader)> handle_message;
    // Returns since when this site's own log has been witnessed without interruption, or nothing.
    std::function<std::optional<TimePoint>()> get_lease_start_time;
  };

  // The references must outlive it.
  Witness(txn::LeaderContext& context, const StandbyState& state, Callbacks callbacks);

  // True if nothing may be accepted from, or sent to, the leader of `term` at `site`.
  bool is_fenced(SiteId site, Term term) const;
  // Passes `message` to handle_message(), once this site has committed the entries that it depends
  // on. Its sender must not be fenced.
  void receive_message(SiteId source, proto::SiteMessage message, bool is_new_leader);
  // Adds the receipt for `destination`, if it sends its log.
  void stamp_message(SiteId destination, proto::SiteMessage& message) const;
  // Returns nothing if there is no answer yet. The candidate repeats its request.
  std::optional<proto::TakeoverReply> receive_request(NodeAddress candidate,
                                                      const proto::TakeoverRequest& request);
  // Call it every sweep_interval.
  void sweep_timeouts();

 private:
  struct HeldMessage {
    TimePoint arrival_time;
    proto::SiteMessage message;
  };
  struct Source {
    proto::WitnessedSite proposed;  // With the records that are not applied yet.
    Term message_term;
    Term unpromised_term;  // Its epoch began without this witness, which has promised another.
    bool has_new_leader = false;  // No message of `message_term` has been handled.
    std::deque<HeldMessage> held_messages;
    absl::btree_map<LogIndex, proto::LogSegment> early_segments;  // By previous index.
    TimePoint promise_time;                                       // Of the last proposal.
    // When a segment last showed that its sender has a region lease, or is about to get one.
    TimePoint lease_time;
    // The last campaigns whose promise was sent to the witnesses, was witnessed, and got the tail.
    std::uint64_t awaited_campaign_id = 0;
    std::uint64_t witnessed_campaign_id = 0;
    std::uint64_t answered_campaign_id = 0;
    TimePoint answer_time;
    std::uint64_t unanswered_campaign_id = 0;  // Its promise was logged in this term.
  };

  bool has_lease() const { return callbacks_.get_lease_start_time().has_value(); }
  Source& get_source(SiteId site);
  void receive_segment(SiteId site, proto::LogSegment segment);
  void log_segment(SiteId site, proto::LogSegment segment);
  void log_promise(NodeAddress candidate, const proto::TakeoverRequest& request);
  bool is_ready(SiteId site, const proto::SiteMessage& message) const;
  void release_messages(SiteId site);
  bool grants_pre_vote(SiteId site, const proto::TakeoverRequest& request);
  std::optional<proto::TakeoverReply> answer_promise_request(NodeAddress candidate,
                                                             const proto::TakeoverRequest& request);
  proto::TakeoverReply make_reply(SiteId site, const proto::TakeoverRequest& request,
                                  bool is_granted) const;

  txn::LeaderContext& context_;
  const StandbyState& state_;
  const Callbacks callbacks_;
  std::vector<std::optional<Source>> sources_;  // By SiteId.
};

}  // namespace interlock::site

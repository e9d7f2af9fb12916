#pragma once

#include <absl/container/btree_map.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "proto/site.pb.h"
#include "raft/replicated_log.h"
#include "txn/leader_context.h"

namespace interlock::site {

// Sends a leader's committed entries to every other site, and learns which of them are witnessed.
// Exists for one term. Not thread-safe. Performs no I/O. See docs/standby.md.
class LogStreamer {
 public:
  // The references must outlive it. `stream` is the site's first record of this term.
  LogStreamer(txn::LeaderContext& context, const raft::ReplicatedLog& raft_log,
              const proto::LogStream& stream);

  // `nodes` are the site's in other regions than this leader's, and `staying_nodes` those of them
  // that are not being removed.
  void set_standby_nodes(NodeSet nodes, NodeSet staying_nodes) {
    standby_nodes_ = nodes;
    staying_standby_nodes_ = staying_nodes;
  }

  // Call it before the callbacks of the entry's records. No message depends on an entry that has
  // only witness records, so it is not `is_required`.
  void record_applied_entry(LogIndex index, LogicalTime clock_bound, bool is_required);
  // Runs `on_witnessed` once the entries that are applied now are witnessed, perhaps in this call.
  void wait_for_witness(std::function<void()> on_witnessed);
  // The same for an entry that `is_required`, and is not witnessed yet.
  void wait_for_index(LogIndex index, std::function<void()> on_witnessed) {
    waiters_.emplace(index, std::move(on_witnessed));
  }

  // Names the entries that `message` depends on. It must not be sent before the first entry.
  void stamp_message(proto::SiteMessage& message) const;
  // Returns the next segment for the leader of `site`, if one is due.
  std::optional<proto::LogSegment> take_segment(SiteId site);
  void receive_receipt(SiteId source, Term source_term, const proto::WitnessReceipt& receipt);
  void record_heard_sites(SiteId source, SiteSet sites) { peers_[source].heard_sites = sites; }
  // Reads applied entries, and drops those that are no longer needed. Call it in each turn.
  void advance_window();
  // Call it every sweep_interval.
  void sweep_timeouts();

  // Returns false if a write of `byte_count` must wait for the standby or a witness to catch up.
  // `unapplied_bytes` are proposed, and will be sent too.
  bool admit_write(std::size_t byte_count, std::size_t unapplied_bytes);

  // A leader that cannot commit does not renew its region lease, so that the standby takes over.
  void set_stalled(bool is_stalled) { is_stalled_ = is_stalled; }
  // From now on no standby may take over.
  void begin_stop() { is_stopping_ = true; }
  bool is_stopping() const { return is_stopping_; }
  // True once every witness has logged that.
  bool can_stop() const;

  bool has_started() const { return required_index_ != 0; }
  bool has_been_witnessed() const { return witnessed_clock_bound_ != 0; }
  bool has_lease() const { return has_been_witnessed() && context_.now < lease_end_time_; }
  // Returns since when this leader has had a lease without interruption, or nothing.
  std::optional<TimePoint> get_lease_start_time() const {
    return has_lease() ? std::optional(lease_start_time_) : std::nullopt;
  }
  LogIndex get_witnessed_index() const { return witnessed_index_; }
  LogicalTime get_clock_bound() const { return witnessed_clock_bound_; }
  LogIndex get_floor_index() const { return floor_.index; }
  // Returns the index after which every witness keeps the entries that it has logged.
  LogIndex get_min_standby_index() const;
  // Returns why the witnesses could not help a standby to take over, or nothing.
  std::string find_problem() const;

 private:
  struct WindowEntry {
    Term term;
    std::uint64_t end_offset = 0;  // Counts the encoded bytes since the start of the term.
    std::string encoded;
  };
  struct SentSegment {
    LogIndex last_index;
    std::uint64_t start_offset = 0;
    TimePoint send_time;
  };
  struct Peer {
    // Those that it has not acknowledged, without retransmissions. They may precede the floor.
    std::deque<SentSegment> sent_segments;
    Term term;  // Of its leader's last receipt. 0 if it has logged no segment of this term.
    LogIndex sent_index = 0;
    LogIndex acknowledged_index = 0;
    LogIndex missing_index = 0;  // As in proto::WitnessedSite.
    bool is_final = false;
    SiteSet heard_sites;      // In its last heartbeat.
    TimePoint segment_time;   // Of the last that was sent.
    TimePoint logged_time;    // When the last segment that it has logged was sent.
    TimePoint progress_time;  // Of the last advance of its receipts, or the first send after it.
  };

  // A site cannot become reachable without entries, since it handles no message before it has them.
  bool is_heard(SiteId site) const {
    return !context_.failure_detector.is_silent(site, context_.now);
  }
  LogIndex get_window_end() const { return floor_.index + window_.size(); }
  // `index` is at most the window's end. One below the floor counts as the floor.
  raft::LogPosition get_position(LogIndex index) const;
  std::uint64_t get_end_offset(LogIndex index) const;
  // Returns the index that the running standby has made durable, if there is one.
  std::optional<LogIndex> get_standby_index() const;
  // True if the standby, or a witness that is heard, is too far behind for `added_bytes` more.
  bool has_backlog(std::uint64_t added_bytes) const;
  void request_messages(LogIndex required_index);

  txn::LeaderContext& context_;
  const raft::ReplicatedLog& raft_log_;
  const Term stream_term_;
  const std::uint64_t partial_campaign_id_;
  NodeSet standby_nodes_;
  NodeSet staying_standby_nodes_;
  bool is_stalled_ = false;
  raft::LogCursor cursor_;
  raft::LogPosition floor_;  // The window has the entries after it.
  std::uint64_t floor_offset_ = 0;
  std::deque<WindowEntry> window_;
  LogIndex applied_index_ = 0;
  LogIndex required_index_ = 0;
  LogIndex witnessed_index_ = 0;
  std::deque<std::pair<LogIndex, LogicalTime>> unwitnessed_bounds_;
  LogicalTime witnessed_clock_bound_ = 0;
  TimePoint lease_start_time_;
  TimePoint lease_end_time_;
  absl::btree_multimap<LogIndex, std::function<void()>> waiters_;
  absl::btree_map<SiteId, Peer> peers_;
  // The writes that were admitted at `admission_time_` may not be proposed yet.
  TimePoint admission_time_;
  std::uint64_t admitted_bytes_ = 0;
  TimePoint forced_admission_time_;  // From then on, one write is admitted whatever the backlog.
  bool is_stopping_ = false;
};

}  // namespace interlock::site

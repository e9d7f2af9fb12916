#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/id_set.h"
#include "base/ids.h"
#include "base/time.h"
#include "kv/row_store.h"
#include "proto/raft.pb.h"
#include "raft/log.h"
#include "raft/log_store.h"
#include "raft/membership_change.h"
#include "raft/options.h"
#include "raft/state_machine.h"
#include "raft/status.h"

namespace interlock::raft {

// No function may call back into the log.
struct Callbacks {
  // Best effort: the message may be lost, delayed, reordered or repeated.
  std::function<void(NodeId destination, proto::RaftMessage message, bool is_bulk)> send_message;
  // Reports a rare event, such as an election or a snapshot, to the operator.
  std::function<void(std::string_view message)> log_event;
  // Returns the part of a proposed `payload` that a permanent learner needs.
  std::function<std::string_view(std::string_view payload)> get_learner_payload = std::identity();
  // Read and replace the record of PositionRecorder, which must outlast a crash of the process and
  // not follow a rollback of its disk. Null erases it. It may get lost between two processes.
  std::function<std::optional<proto::RaftPositionRecord>()> load_position = [] {
    return std::nullopt;
  };
  std::function<void(const proto::RaftPositionRecord*)> save_position = [](const auto*) {};
};

// One node's Raft log: it drives consensus, the stores, checkpoints and snapshots, and applies
// committed entries. Not thread-safe. Performs no I/O and reads no clock. See docs/replication.md.
class ReplicatedLog {
 public:
  virtual ~ReplicatedLog() = default;

  // Queues `message` for process_pending_work(). `source` is the authenticated sender.
  virtual void receive(NodeId source, proto::RaftMessage message) = 0;

  // Handles messages and timers, calls the state machine, then writes and sends. Call it after
  // each series of other calls and store callbacks, and at get_next_deadline().
  virtual void process_pending_work(TimePoint now) = 0;
  // A time in the past means that work is pending.
  virtual TimePoint get_next_deadline() const = 0;

  // Appends `payload`, which must start with a byte other than 0. Allowed from
  // on_leadership_acquired() until on_leadership_lost(); an entry applied at the returned index in
  // that period is this one.
  virtual LogIndex propose(std::string payload) = 0;
  // Returns the sequence number that on_leadership_confirmed() will reach. Requests share one
  // round of messages. Allowed in the same period as propose().
  virtual std::uint64_t request_leadership_confirmation() = 0;
  // True while too many proposed bytes are unapplied. The caller then delays bulk writes.
  virtual bool is_overloaded() const = 0;

  // Hands leadership to the most up-to-date follower, once that has every entry proposed so far.
  // Returns false if this node does not lead or no follower is eligible. Success shows as
  // on_leadership_lost(); an attempt is abandoned after Options::quorum_timeout.
  virtual bool transfer_leadership() = 0;
  // As transfer_leadership(), to `target`, for a leader that is impaired. It does not wait until
  // this node has applied its entries, so some of their callbacks may never run.
  virtual bool transfer_leadership_to(NodeId target) = 0;
  // Ends this leader's term: by a transfer, or else by resigning and campaigning again.
  virtual void end_term() = 0;

  // Makes this leader resign, and campaign in the later `term`.
  virtual void skip_to_term(Term term) = 0;
  // Makes this node, which neither leads nor installs a snapshot, the only voter from the later
  // `term` on. `entries` replace those after `kept_index`. The caller guarantees that the result
  // has every entry that anybody relies on, and that no other group uses such terms to any effect.
  // The other members become learners, and replace their data with a snapshot.
  virtual void take_over(Term term, LogIndex kept_index, std::vector<LogEntry> entries) = 0;
  // Makes this log supersede those of every take_over() before the term `generation`. Allowed only
  // in on_leadership_acquired().
  virtual void raise_generation(std::uint64_t generation) = 0;
  // While this node leads, a learner whose log ends beyond `branch` replaces its data.
  virtual void set_branch(proto::RaftBranch branch) = 0;
  virtual bool is_installing_snapshot() const = 0;
  // Returns the index that a majority of the running followers among `nodes` has made durable, if
  // this node leads and has any.
  virtual std::optional<LogIndex> get_stored_index(NodeSet nodes) const = 0;

  // Makes this node, whenever it leads, change the configuration until it equals `target`.
  // Idempotent. A target without voters, such as the initial one, changes nothing.
  virtual void set_target(MembershipTarget target) = 0;
  // `voters` are known, from outside the log, to have been promoted. If the log lacks one of those
  // promotions it is outdated: this node then leads only in the term of a forced recovery.
  virtual void set_known_voters(NodeSet voters) = 0;

  // Adapts the timeouts of the Options, from their next start. `round_trip_time` is that to the
  // farthest member in another region, or 0. `timeout_factor` multiplies the election and quorum
  // timeouts.
  virtual void set_link_conditions(Duration round_trip_time, int timeout_factor) = 0;
  // A learner that lags by this round trip, to the farthest one, can still be promoted.
  virtual void set_learner_round_trip_time(Duration round_trip_time) = 0;

  // Ends this node's part in the protocol, and leaves its state with another member, so that its
  // next process counts again even if no majority can admit it. Status::is_stop_recorded shows
  // success, or that the position record suffices. Returns false, and does nothing, if the node
  // does not count or has heard no other.
  virtual bool record_stop() = 0;

  // Starts or ends the position record, by which the next process proves that its disk is current.
  // It starts enabled if this process has proven that. Enable it only while the disk holds all that
  // this node has acknowledged, and every member supports cluster version 6.
  virtual void set_position_recorded(bool is_recorded) = 0;

  // A follower with readers gets every entry, and every advance of the commit index, at once.
  virtual void set_has_readers(bool has_readers) = 0;

  // True if this node leads, and the completion of its log write can commit and apply nothing
  // until a follower responds. get_next_deadline() is then within Options::acknowledgement_timeout.
  virtual bool awaits_follower() const = 0;

  // Starts a checkpoint of at least the applied entries, without waiting until one is due.
  virtual void request_checkpoint() = 0;
  // While this node leads, it keeps the entries that a member needs for `timeout` after the
  // member's last response, or for Options::quorum_timeout if that is longer.
  virtual void set_member_retention_timeout(Duration timeout) = 0;

  virtual Status get_status() const = 0;
  // For reading applied entries with a LogCursor.
  virtual const Log& get_log() const = 0;
  // Keeps the entries after `index` whatever their size, until the next call or the end of the
  // term.
  virtual void require_entries(LogIndex index) = 0;
  // Makes every member keep the entries after `index`, as for a follower that is catching up.
  virtual void set_site_retained_index(LogIndex index) = 0;
  // Returns what the last leader has set, or UINT64_MAX.
  virtual LogIndex get_site_retained_index() const = 0;
};

// Does not call `state_machine`. The references must outlive the log; store callbacks that run
// after its destruction do nothing. `seed` must differ after every restart.
std::unique_ptr<ReplicatedLog> create_replicated_log(const Options& options, Membership membership,
                                                     std::uint64_t seed, LogStore& log_store,
                                                     kv::RowStore& row_store,
                                                     StateMachine& state_machine,
                                                     Callbacks callbacks);

}  // namespace interlock::raft

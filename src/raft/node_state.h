#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "proto/raft.pb.h"
#include "raft/incarnation_table.h"
#include "raft/log.h"
#include "raft/options.h"
#include "raft/replicated_log.h"

namespace interlock::raft {

// The state of a node that all of its roles share.
struct NodeState {
  Term get_term() const { return log.get_hard_state().term; }
  const Configuration& get_configuration() const { return log.get_latest_configuration(); }
  const Configuration& get_committed_configuration() const {
    return log.get_configuration(commit_index);
  }
  bool is_caught_up() const { return !is_recovering && !is_catching_up; }
  bool is_voter() const { return get_configuration().voters.contains(membership.node); }
  // Returns the known voters whose promotions this node's log lacks.
  NodeSet get_unlogged_voters() const {
    return known_voters - get_configuration().voters - get_configuration().removed_voters;
  }
  bool is_term_forced() const { return log.get_hard_state().forced_recovery_term == get_term(); }
  // False if this node's disk counts as empty in the election of a log that ends at `position`.
  bool has_data_for(LogPosition position) const {
    return log.get_hard_state().is_initialized && (!lost_position || position >= *lost_position);
  }

  // Adds the sender's fields to `message`.
  void send_message(NodeId destination, proto::RaftMessage message, bool is_bulk = false) const {
    message.set_term(get_term());
    message.set_incarnation(incarnation);
    message.set_start_count(start_count);
    message.set_is_recovering(is_recovering);
    if (get_configuration().generation != 0) {
      proto::RaftGeneration& generation = *message.mutable_generation();
      generation.set_latest(get_configuration().generation);
      generation.set_committed(get_committed_configuration().generation);
      generation.set_committed_index(get_committed_configuration().index);
      generation.set_forced_recovery_term(log.get_hard_state().forced_recovery_term);
    }
    callbacks.send_message(destination, std::move(message), is_bulk);
  }

  void finish_recovery() {
    is_recovering = false;
    lost_position.reset();
    options.force_recovery = false;
    mark_initialized();
  }

  void mark_initialized() {
    HardState hard_state = log.get_hard_state();
    hard_state.is_initialized = true;
    log.set_hard_state(hard_state);
  }

  void set_forced_recovery_term(Term term) {
    HardState hard_state = log.get_hard_state();
    hard_state.forced_recovery_term = term;
    log.set_hard_state(hard_state);
  }

  Options options;
  Membership membership;
  Callbacks callbacks;
  Log log;
  LogIndex commit_index = 0;
  // The only incarnation of each member that counts toward a majority. It comes
  // from the latest leader, and so includes every admission in `log`.
  IncarnationTable admitted_incarnations;
  Incarnation incarnation = 0;
  std::uint64_t start_count = 0;  // See proto::RaftMessage.
  bool is_recovering = true;
  // It counts again, but may lack what was committed while no process ran.
  bool is_catching_up = false;
  // While it recovers: an entry that it had stored, and that its disk has lost.
  std::optional<LogPosition> lost_position;
  bool has_readers = false;                   // See ReplicatedLog::set_has_readers().
  LogIndex site_retained_index = UINT64_MAX;  // See ReplicatedLog::set_site_retained_index().
  NodeSet known_voters;                       // See ReplicatedLog::set_known_voters().
  MembershipTarget target;                    // See ReplicatedLog::set_target().
  proto::RaftBranch branch;                   // See ReplicatedLog::set_branch().
  Duration member_retention_timeout{};        // See ReplicatedLog::set_member_retention_timeout().
  Duration learner_round_trip_time{};         // See ReplicatedLog::set_learner_round_trip_time().
  TimePoint now;            // Excludes the time for which this process was stalled.
  Duration clock_offset{};  // The caller's clock minus `now`.
};

}  // namespace interlock::raft

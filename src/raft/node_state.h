#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "proto/raft.pb.h"
#include "raft/log.h"
#include "raft/options.h"
#include "raft/replicated_log.h"

namespace interlock::raft {

// A random number that identifies one start of a node. 0 means none.
using Incarnation = std::uint64_t;

// The state of a node that all of its roles share.
struct NodeState {
  Term get_term() const { return log.get_hard_state().term; }
  NodeId get_majority_count() const { return membership.node_count / 2 + 1; }

  // Adds the sender's fields to `message`.
  void send_message(NodeId destination, proto::RaftMessage message, bool is_bulk = false) const {
    message.set_term(get_term());
    message.set_incarnation(incarnation);
    message.set_is_recovering(is_recovering);
    callbacks.send_message(destination, std::move(message), is_bulk);
  }

  void finish_recovery() {
    is_recovering = false;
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
  // The only incarnation of each member that counts toward a majority, at index node - 1. It comes
  // from the latest leader, and so includes every admission in `log`.
  std::vector<Incarnation> admitted_incarnations;
  Incarnation incarnation = 0;
  bool is_recovering = true;
  bool has_readers = false;                   // See ReplicatedLog::set_has_readers().
  LogIndex site_retained_index = UINT64_MAX;  // See ReplicatedLog::set_site_retained_index().
  TimePoint now;  // Excludes the time for which this process was stalled.
};

}  // namespace interlock::raft

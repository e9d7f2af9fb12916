#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/ids.h"

namespace interlock::raft {

// The replicated application. ReplicatedLog calls it only from process_pending_work(). The methods
// may call propose(), request_leadership_confirmation(), transfer_leadership() and the getters.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed entry. Indexes ascend with gaps: Raft's own entries are not passed.
  virtual void apply_entry(LogIndex index, std::string_view payload) = 0;

  // Captures the memory state after the last applied entry. The result encodes it on any thread,
  // for kv::Checkpoint::state.
  virtual std::function<std::string()> capture_state() = 0;
  // Replaces the memory state, at the start if there is a checkpoint and after a snapshot. The
  // row store already holds the matching rows. Never called while this node leads.
  virtual void restore_state(std::string_view state) = 0;
  // Returns the index after which readers of the log need every entry. The log keeps them up to
  // Options::max_reader_log_bytes.
  virtual LogIndex get_needed_index() const { return UINT64_MAX; }

  // This node leads in `term`, and has applied every entry of earlier terms.
  virtual void on_leadership_acquired(Term term) = 0;
  // Follows on_leadership_acquired(), before any entry of another leader is applied. Unapplied
  // proposals may or may not commit, and outstanding confirmations never complete.
  virtual void on_leadership_lost() = 0;
  // `leader` is 0 while none is known. It may name this node before on_leadership_acquired().
  virtual void on_leader_changed(NodeId leader, Term term) = 0;
  // For every request up to `sequence`: no later term had a leader when the request was made.
  virtual void on_leadership_confirmed(std::uint64_t sequence) = 0;
};

}  // namespace interlock::raft

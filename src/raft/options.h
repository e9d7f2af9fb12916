#pragma once

#include <cstddef>
#include <cstdint>

#include "base/id_set.h"
#include "base/ids.h"
#include "base/time.h"

namespace interlock::raft {

struct Options {
  // To the farthest member in another region; see ReplicatedLog::set_link_conditions().
  Duration round_trip_time{};
  Duration heartbeat_interval = 50ms;
  // A follower campaigns after 1 to 1.5 times this long without a message from its leader.
  Duration election_timeout = 450ms;
  // A leader steps down after this long without a response from a majority, or with its
  // own disk stalled behind the commit index.
  Duration quorum_timeout = 1500ms;
  // A leader tests for lost entries or resends snapshot chunks after this long without progress.
  Duration retransmission_timeout = 100ms;
  Duration snapshot_retransmission_timeout = 2s;
  // A leader starts at most one round of log writes and messages in this interval.
  Duration flush_interval = 1ms;
  // A follower that the majority does not need gets its entries this often, which saves most of its
  // syncs. It gets them at once while a flush is unacknowledged after `acknowledgement_timeout`.
  Duration deferred_flush_interval = 40ms;
  Duration acknowledgement_timeout = 10ms;

  std::size_t max_message_bytes = std::size_t{1} << 20;   // A larger entry travels alone.
  std::size_t max_inflight_bytes = std::size_t{8} << 20;  // For each follower.
  // Applied entries stay in memory up to this size, for followers that lag.
  std::size_t max_cache_bytes = std::size_t{16} << 20;
  // is_overloaded() is true while unapplied entries exceed the cache by this size.
  std::size_t max_unapplied_bytes = std::size_t{64} << 20;

  // A checkpoint starts when either amount has been applied since the last. They bound replay.
  std::uint64_t checkpoint_entry_count = 200'000;
  std::uint64_t checkpoint_bytes = std::uint64_t{64} << 20;
  // The log below the checkpoint is kept up to `retained_log_bytes`, and up to
  // `max_retained_log_bytes` for a follower that is catching up.
  std::uint64_t retained_log_bytes = std::uint64_t{64} << 20;
  std::uint64_t max_retained_log_bytes = std::uint64_t{2} << 30;
  // The same for an archive or a change feed; see StateMachine::get_needed_index().
  std::uint64_t max_reader_log_bytes = std::uint64_t{8} << 30;

  // Lets a majority of the members recover the site from the best log among them, if no regular
  // recovery has happened `forced_recovery_delay` after the start. Writes that only the other
  // members hold are lost. An operator sets it for one start of one node.
  bool force_recovery = false;
  Duration forced_recovery_delay = 3s;
};

struct Membership {
  NodeId node = 1;  // This node.
  // The voters at the bootstrap or restore, which hold until the log's first configuration entry.
  // Any other node starts with an empty disk, and waits for a leader.
  NodeSet founding_voters = {1};
};

}  // namespace interlock::raft

#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "kv/key_space_set.h"
#include "mvcc/version_store.h"

namespace interlock::mirror {

// One node's copy of another site's mirrored tables, as of the last change that it applied.
struct MirrorStatus {
  bool is_ready() const { return ready_key_spaces != nullptr; }
  // The age of `closed_timestamp`, in real time. It includes the one-way delay.
  Duration get_lag(TimePoint now) const { return now - closed_time; }
  bool is_lagging(TimePoint now) const { return get_lag(now) > one_way_delay + max_extra_lag; }

  static constexpr Duration max_extra_lag = 200ms;

  // The tables and indexes whose copies are complete, and the catalog. Null if nothing is readable.
  std::shared_ptr<const kv::KeySpaceSet> ready_key_spaces;
  // As in mvcc::VersionStore. Timestamps from the oldest through the closed one are readable.
  LogicalTime oldest_timestamp = 0;
  LogicalTime closed_timestamp = 0;
  LogicalTime resolved_timestamp = 0;
  TimePoint closed_time;  // When the source closed that timestamp, by this node's clock.
  Duration one_way_delay{};
  std::uint64_t copied_bytes = 0;  // Of existing rows, since this node started.
};

// Keeps a mirror from changing, so hold it only for a few point reads or to create a snapshot.
struct LockedMirror {
  std::unique_lock<std::timed_mutex> lock;
  // A snapshot at a timestamp up to its closed one is right for `ready_key_spaces`, and has
  // arbitrary rows elsewhere. A live one is valid until the lock ends.
  const mvcc::VersionStore& versions;
  std::shared_ptr<const kv::KeySpaceSet> ready_key_spaces;
};

// Read access to a node's mirrors of the other sites; see docs/mirrors.md. Thread-safe.
class MirrorSet {
 public:
  virtual ~MirrorSet() = default;

  // Never waits. The status of this node's own site is never ready.
  virtual MirrorStatus get_status(SiteId source) const = 0;
  // Returns nullopt unless the mirror is ready and has closed `timestamp`, and if it stays busy
  // with a large write for more than about a millisecond.
  virtual std::optional<LockedMirror> lock_mirror(SiteId source, LogicalTime timestamp) const = 0;
};

}  // namespace interlock::mirror

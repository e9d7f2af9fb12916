#pragma once

#include <memory>

#include "base/ids.h"
#include "base/time.h"
#include "kv/row_store.h"
#include "mvcc/version_list.h"

namespace interlock::mvcc {

// The source's clock had not passed `timestamp` at `time`, which is by this node's clock.
struct ClockSample {
  LogicalTime timestamp = 0;
  TimePoint time;
};

// A base, and the commits that were applied between it and the next epoch's base. Thread-safe.
struct Epoch {
  const std::shared_ptr<const void> store_owner;  // Keeps `base` readable. May be null.
  const std::shared_ptr<const kv::PinnedRows> base;
  const LogicalTime max_timestamp;  // No commit in the base has a later one.
  const ClockSample clock_sample;   // The newest one when the base was pinned.
  VersionList commits;
};

}  // namespace interlock::mvcc

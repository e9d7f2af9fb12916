#pragma once

#include <array>
#include <atomic>
#include <cstdint>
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

// What a store keeps for the reads at one old timestamp. Thread-safe.
struct HeldVersions {
  std::shared_ptr<const Epoch> epoch;  // It has only the batches with a vote up to the timestamp.
  // By home site, the lowest vote of a commit that `epoch` omits, or 0 if there is none. A read
  // must not ignore such a commit if it is uncertain.
  std::array<std::atomic<std::uint64_t>, max_site_count + 1> min_omitted_votes{};
};

}  // namespace interlock::mvcc

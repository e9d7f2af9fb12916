#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "kv/sealed_writes.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"

namespace interlock::mvcc {

// One transaction's writes at one site, as they were logged.
struct WriteSet {
  TransactionId id;
  LogicalTime vote;  // The site's clock when it logged them: a lower bound of the commit timestamp.
  kv::SealedWrites sealed;
  // The log entries of its prepare and its decision, as the VersionStore counts them.
  std::uint64_t prepare_entry = 0;
  mutable std::atomic<std::uint64_t> decision_entry = UINT64_MAX;
};

// The keys in [begin, end), or the single key `begin` if `end` is empty.
struct KeySpan {
  std::string_view begin;
  std::string_view end;
};

struct Version;

// What a version does to one key: a put, an erase or an update. See mvcc/change.h.
struct Change {
  kv::Write write;
  const Version* version;
};

// True if `erasure`, which erases a range, covers a key of `span`.
bool is_overlapping(const Change& erasure, KeySpan span);

struct VersionContents {
  std::span<const Change> find_changes(KeySpan span) const;

  std::vector<Change> changes;  // By key, and those of one key in log order.
  std::vector<Change> erased_ranges;
  std::string converted_reservations;
};

// A commit or a prepare. Immutable and thread-safe once its batch is sealed.
struct Version {
  // Most versions are never read, so they are decoded on first use. A copy starts undecoded.
  struct DecodingState {
    DecodingState() = default;
    DecodingState(const DecodingState& /*other*/) noexcept {}
    DecodingState& operator=(const DecodingState&) = delete;

    std::once_flag flag;
    std::atomic<bool> is_finished = false;
    std::unique_ptr<VersionContents> contents;
  };

  const VersionContents& get_contents() const;
  // Visits the changed keys without decoding the version. Returns false if it erases a range too.
  bool visit_keys(absl::FunctionRef<void(std::string_view key)> visitor) const;
  std::size_t get_byte_count() const { return writes.size() + locks.size(); }

  TransactionId id;
  LogicalTime vote;
  LogicalTime timestamp;  // 0 for a prepare.
  // As in kv::SealedWrites. Updates stay updates: decisions are logged in arrival order, so
  // the row after one can include deltas with a later timestamp.
  std::string_view writes;
  std::string_view locks;
  std::shared_ptr<const WriteSet> owner;  // Of the views. Null if the batch has a copy.
  std::uint64_t entry = 0;                // Its log entry, as the VersionStore counts them.
  mutable DecodingState decoding;
};

// The commits, or the prepares, of one log entry. Immutable and thread-safe once it is sealed.
class VersionBatch {
 public:
  void add_shared(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp);
  // Copying small versions lets the caller free them while they are still in the CPU caches.
  void add_copy(const Version& version);
  // Call it after the last version is added.
  void seal(std::uint64_t entry = 0);
  // Moves the versions to a batch without spare capacity. This one keeps its buffers for the next.
  std::shared_ptr<const VersionBatch> take_sealed_batch(std::uint64_t entry);

  const std::vector<Version>& get_versions() const { return versions_; }
  LogicalTime get_min_vote() const { return min_vote_; }
  LogicalTime get_max_timestamp() const { return max_timestamp_; }
  std::size_t get_byte_count() const { return byte_count_; }

 private:
  void add_version(Version version);

  std::vector<Version> versions_;
  std::string copies_;
  LogicalTime min_vote_ = UINT64_MAX;
  LogicalTime max_timestamp_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace interlock::mvcc

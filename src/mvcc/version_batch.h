#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "kv/sealed_writes.h"
#include "kv/write_batch.h"
#include "proto/records.pb.h"

namespace interlock::mvcc {

// A version of more bytes sorts its own keys once, instead of entering the index of each list.
inline constexpr std::size_t max_small_version_bytes = std::size_t{128} << 10;

std::uint32_t hash_changed_key(std::string_view key);

// The keys that a version changes, as an index needs them. The writer computes this while the keys
// are in its CPU caches, and once for a prepare and its commit.
struct KeyHashes {
  // The arguments are as in kv::SealedWrites.
  KeyHashes(std::string_view writes, std::string_view locks);

  absl::InlinedVector<std::uint32_t, 6> hashes;
  bool is_wide = false;  // It is large or erases a range, so any search must return it.
};

// One transaction's writes at one site, as they were logged.
struct WriteSet {
  TransactionId id;
  LogicalTime vote;  // The site's clock when it logged them: a lower bound of the commit timestamp.
  kv::SealedWrites sealed;
  // The log entries of its prepare and its decision, as the VersionStore counts them.
  std::uint64_t prepare_entry = 0;
  mutable std::atomic<std::uint64_t> decision_entry = UINT64_MAX;
  KeyHashes keys{sealed.writes, sealed.locks};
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
    ~DecodingState() { delete contents.load(std::memory_order_relaxed); }

    std::atomic<const VersionContents*> contents = nullptr;
  };

  const VersionContents& get_contents() const;
  bool is_decoded() const { return decoding.contents != nullptr; }
  // Visits the changed keys without decoding the version.
  void visit_keys(absl::FunctionRef<void(std::string_view key)> visitor) const;
  std::size_t get_byte_count() const { return writes.size() + locks.size(); }
  bool is_large() const { return get_byte_count() > max_small_version_bytes; }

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
  struct KeyReference {
    std::uint32_t hash;
    std::uint32_t version_index;
  };

  void add_shared(std::shared_ptr<const WriteSet> writes, LogicalTime timestamp);
  // Copying small versions lets the caller free them while they are still in the CPU caches.
  void add_copy(const Version& version, const KeyHashes& keys);
  // Moves the versions to a batch without spare capacity. This one keeps its buffers for the next.
  std::shared_ptr<const VersionBatch> take_sealed_batch(std::uint64_t entry);
  void clear();

  const std::vector<Version>& get_versions() const { return versions_; }
  // These two cover all versions between them.
  const std::vector<KeyReference>& get_keys() const { return keys_; }
  const std::vector<std::uint32_t>& get_wide_indexes() const { return wide_indexes_; }
  LogicalTime get_min_vote() const { return totals_.min_vote; }
  LogicalTime get_min_timestamp() const { return totals_.min_timestamp; }
  LogicalTime get_max_timestamp() const { return totals_.max_timestamp; }
  std::size_t get_byte_count() const { return totals_.byte_count; }

 private:
  struct Totals {
    LogicalTime min_vote = UINT64_MAX;
    LogicalTime min_timestamp = UINT64_MAX;
    LogicalTime max_timestamp = 0;
    std::size_t byte_count = 0;
  };

  void add_version(Version version, const KeyHashes& keys);

  std::vector<Version> versions_;
  std::vector<KeyReference> keys_;
  std::vector<std::uint32_t> wide_indexes_;
  std::string copies_;
  Totals totals_;
};

}  // namespace interlock::mvcc

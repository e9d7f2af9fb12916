#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string_view>
#include <utility>
#include <vector>

#include "mvcc/version_batch.h"

namespace interlock::mvcc {

// A span, and hash_changed_key() of its first key, which one search computes once for all lists.
struct HashedSpan : KeySpan {
  explicit HashedSpan(KeySpan span) : KeySpan(span), hash(hash_changed_key(begin)) {}

  std::uint32_t hash;
};

// An append-only list of batches with an index by key. The writer only appends a pointer. Readers
// extend the index from the batches' hashes, and share it. Thread-safe, with
// one writer. Appending never waits for a reader's indexing.
class VersionList {
 public:
  using Batches = std::vector<std::shared_ptr<const VersionBatch>>;
  using Matches = absl::InlinedVector<const Version*, 8>;

  void add_batch(std::shared_ptr<const VersionBatch> batch);
  // No batch follows. Once all are indexed, a search for one key takes no lock.
  void close() { is_closed_ = true; }

  // No version has an earlier timestamp.
  LogicalTime get_min_timestamp() const { return min_timestamp_.load(); }
  // Returns the batches from `first_index` on, in log order.
  Batches list_batches(std::size_t first_index = 0) const;
  // Appends, in log order, the versions that change `span`, and possibly others. They are valid as
  // long as this object.
  void find_versions(const HashedSpan& span, Matches& matches) const;
  // Returns the size of the versions that the next search must index, and of the large ones that
  // are not decoded although `is_read` accepts them.
  std::size_t get_unindexed_bytes(absl::FunctionRef<bool(const Version&)> is_read) const;

 private:
  using Ordinals = absl::InlinedVector<std::uint32_t, 8>;  // Indexes into Index::versions.

  struct Posting {
    std::uint32_t hash;
    std::uint32_t ordinal;
    std::uint32_t previous_posting;  // In the same bucket; 0 ends the chain.
  };
  // Most key spaces are never scanned, so their keys stay unsorted.
  struct KeySpaceIndex {
    std::vector<std::pair<std::string_view, std::uint32_t>> unsorted_keys;
    absl::btree_multimap<std::string_view, std::uint32_t> sorted_keys;
  };
  struct Index {
    std::vector<const Version*> versions;
    std::vector<std::uint32_t> last_postings;  // By bucket: the low bits of a hash.
    std::vector<Posting> postings{1};
    Ordinals wide_versions;  // Every search returns these; see KeyHashes.
    // Only a search for a range extends this, which then has the first `listed_version_count`.
    absl::btree_map<std::uint64_t, KeySpaceIndex> key_spaces;
    std::size_t listed_version_count = 0;
  };

  void update_index() const;
  void index_batch(const VersionBatch& batch) const;
  void find_key(std::uint32_t hash, Matches& matches) const;
  void find_range(KeySpan span, Matches& matches) const;
  void append_matches(Ordinals& ordinals, Matches& matches) const;

  mutable std::mutex batches_mutex_;
  Batches batches_;                             // Guarded by batches_mutex_.
  std::vector<const Version*> large_versions_;  // Likewise.
  std::atomic<bool> has_large_versions_ = false;
  std::atomic<std::size_t> batch_count_ = 0;
  std::atomic<std::uint64_t> min_timestamp_ = UINT64_MAX;
  std::atomic<bool> is_closed_ = false;
  mutable std::atomic<std::size_t> unindexed_bytes_ = 0;  // Without the large versions.

  mutable std::shared_mutex index_mutex_;
  mutable Index index_;  // Guarded by index_mutex_.
  mutable std::atomic<std::size_t> indexed_batch_count_ = 0;
};

}  // namespace interlock::mvcc

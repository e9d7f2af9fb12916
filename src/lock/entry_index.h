#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <utility>

#include "lock/interval_tree.h"
#include "lock/lock_entry.h"

namespace interlock::lock {

// The entries of one table or index.
struct KeySpace {
  struct Target {
    std::string_view key;
    std::string_view end_key;
    std::size_t hash;
  };
  struct EntryHash {
    using is_transparent = void;
    std::size_t operator()(const Target& target) const { return target.hash; }
    std::size_t operator()(const std::unique_ptr<LockEntry>& entry) const { return entry->hash; }
  };
  struct EntryEqual : std::equal_to<std::unique_ptr<LockEntry>> {
    using is_transparent = void;
    using equal_to::operator();
    bool operator()(const std::unique_ptr<LockEntry>& entry, const Target& target) const {
      return entry->get_key() == target.key && entry->get_end_key() == target.end_key;
    }
  };

  absl::flat_hash_set<std::unique_ptr<LockEntry>, EntryHash, EntryEqual> entries;
  std::size_t range_count = 0;
  // Only ranges need the keys in order, so the tree is built for the first range. After the last,
  // it is kept for as many insertions as it would take to build it again.
  IntervalTree<LockEntry*> tree;
  bool has_tree = false;
  std::size_t insertions_since_range = 0;
};

// Owns the lock entries, and finds them by key or by overlap. Entries have stable addresses.
class EntryIndex {
 public:
  // Returns the entry of `key`, or of [key, end_key) if `end_key` is not empty.
  LockEntry& find_or_create_entry(std::string_view key, std::string_view end_key);
  // Destroys `entry` if it has neither holders nor waiters.
  void erase_if_unused(LockEntry& entry);

  // These load the part of the hash table that has the entry.
  void prefetch_key(std::string_view key) const;
  static void prefetch_slot(const LockEntry& entry) {
    entry.key_space.entries.prefetch(KeySpace::Target{.hash = entry.hash});
  }

 private:
  absl::node_hash_map<std::uint64_t, KeySpace> key_spaces_;
};

// Tests the entries that overlap `entry`, itself included, in key order, until `predicate` is true.
template <typename Predicate>
bool has_overlapping_entry(LockEntry& entry, const Predicate& predicate) {
  if (entry.key_space.range_count == 0) return predicate(entry);
  return entry.key_space.tree.has_overlap(entry.get_interval(),
                                          [&](LockEntry* other) { return predicate(*other); });
}

template <typename Visitor>
void visit_overlapping_entries(LockEntry& entry, const Visitor& visit) {
  has_overlapping_entry(entry, [&](LockEntry& other) {
    visit(other);
    return false;
  });
}

}  // namespace interlock::lock

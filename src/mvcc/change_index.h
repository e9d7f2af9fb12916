#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "mvcc/write_set.h"

namespace interlock::mvcc {

// The keys in [begin, end), or the single key `begin` if `end` is empty.
struct KeySpan {
  std::string_view begin;
  std::string_view end;
};

// Finds the changes that a list of versions makes to a span of keys. Not thread-safe.
class ChangeIndex {
 public:
  struct Match {
    std::string_view key;
    const Change* change;
    const Version* version;
  };
  struct ErasedRange {
    KeySpan span;
    const Version* version;
  };

  // Versions are added in log order, before the first search, and outlive the index.
  void add_version(const Version& version);

  // Returns the changes in `span` by key, and those of one key in log order.
  std::vector<Match> find_changes(KeySpan span);
  const std::vector<ErasedRange>& get_erased_ranges() const { return erased_ranges_; }

 private:
  void merge_versions();

  std::vector<const Version*> versions_;
  std::vector<ErasedRange> erased_ranges_;
  std::size_t change_count_ = 0;
  // Searching each version costs less than sorting them all, until the searches add up.
  std::size_t searched_version_count_ = 0;
  std::vector<Match> merged_changes_;
};

// True if `range`, which has an end, contains a key of `span`.
bool overlaps(KeySpan range, KeySpan span);

}  // namespace interlock::mvcc

#pragma once

#include <cstddef>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "mvcc/version_batch.h"

namespace interlock::mvcc {

// The keys in [begin, end), or the single key `begin` if `end` is empty.
struct KeySpan {
  std::string_view begin;
  std::string_view end;
};

// Finds the changes that some versions of a list of batches make to a span of keys. Not
// thread-safe.
class ChangeIndex {
 public:
  explicit ChangeIndex(std::function<bool(const Version&)> is_included)
      : is_included_(std::move(is_included)) {}

  // Batches are added in log order, before the first search, and outlive the index.
  void add_batch(const VersionBatch& batch);

  // Returns the changes in `span` by key, and those of one key in log order.
  std::vector<const Change*> find_changes(KeySpan span);
  const std::vector<const Change*>& get_erased_ranges() const { return erased_ranges_; }

  // Makes each later search a single one. Searches call it once they add up.
  void merge_batches();

 private:
  std::function<bool(const Version&)> is_included_;
  std::vector<const std::vector<Change>*> batches_;
  std::vector<const Change*> erased_ranges_;
  std::size_t change_count_ = 0;
  // Searching each batch costs less than sorting them all, until the searches add up.
  std::size_t searched_batch_count_ = 0;
  std::vector<const Change*> merged_changes_;
};

// True if `erasure`, which erases a range, covers a key of `span`.
bool is_overlapping(const Change& erasure, KeySpan span);

}  // namespace interlock::mvcc

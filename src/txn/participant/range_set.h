#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <functional>
#include <string>
#include <string_view>

namespace interlock::txn {

// A union of half-open key ranges. Each method takes amortized logarithmic time.
class RangeSet {
 public:
  void add_range(std::string_view begin, std::string_view end) {
    std::string merged_begin(begin);
    std::string merged_end(end);
    auto range = begins_by_end_.lower_bound(begin);
    for (; range != begins_by_end_.end() && range->second <= end;
         range = begins_by_end_.erase(range)) {
      merged_begin = std::min(merged_begin, range->second);
      merged_end = std::max(merged_end, range->first);
    }
    begins_by_end_.emplace_hint(range, std::move(merged_end), std::move(merged_begin));
  }

  bool contains_key(std::string_view key) const {
    const auto range = begins_by_end_.upper_bound(key);
    return range != begins_by_end_.end() && range->second <= key;
  }

  // Returns the end of the range that contains `key`, or `key` if there is none.
  std::string_view skip_range(std::string_view key) const {
    const auto range = begins_by_end_.upper_bound(key);
    return range != begins_by_end_.end() && range->second <= key ? range->first : key;
  }

  // Requires begin < end.
  bool contains_range(std::string_view begin, std::string_view end) const {
    const auto range = begins_by_end_.lower_bound(end);
    return range != begins_by_end_.end() && range->second <= begin;
  }

 private:
  // No two ranges overlap or touch.
  absl::btree_map<std::string, std::string, std::less<>> begins_by_end_;
};

}  // namespace interlock::txn

#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <cstdint>

#include "base/ids.h"

namespace interlock::txn {

// Remembers which transactions of one home site have ended at a participant, so that a late or
// repeated first request cannot start them again.
class DuplicateFilter {
 public:
  void advance_watermark(Term term, std::uint64_t watermark) {
    if (term > term_) *this = DuplicateFilter(term);
    if (term < term_ || watermark <= watermark_) return;
    watermark_ = watermark;
    ended_serials_.erase(ended_serials_.begin(), ended_serials_.lower_bound(watermark));
  }

  void record_end(TransactionId id, std::uint64_t serial) {
    if (get_home_term(id) == term_ && serial >= watermark_) ended_serials_.insert(serial);
  }

  bool has_ended(TransactionId id, std::uint64_t serial) const {
    return get_home_term(id) != term_ || serial < watermark_ || ended_serials_.contains(serial);
  }

  explicit DuplicateFilter(Term term = 0) : term_(term) {}

 private:
  Term term_;
  std::uint64_t watermark_ = 0;
  absl::btree_set<std::uint64_t> ended_serials_;
};

}  // namespace interlock::txn

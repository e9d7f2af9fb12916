#pragma once

#include <absl/container/btree_map.h>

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
    ended_serials_.erase(ended_serials_.begin(),
                         ended_serials_.lower_bound(watermark / serials_per_word));
  }

  void record_end(TransactionId id, std::uint64_t serial) {
    if (get_home_term(id) == term_ && serial >= watermark_)
      ended_serials_[serial / serials_per_word] |= get_serial_bit(serial);
  }

  bool has_ended(TransactionId id, std::uint64_t serial) const {
    if (get_home_term(id) != term_ || serial < watermark_) return true;
    const auto word = ended_serials_.find(serial / serials_per_word);
    return word != ended_serials_.end() && (word->second & get_serial_bit(serial)) != 0;
  }

  explicit DuplicateFilter(Term term = 0) : term_(term) {}

 private:
  static constexpr std::uint64_t serials_per_word = 64;

  static std::uint64_t get_serial_bit(std::uint64_t serial) {
    return std::uint64_t{1} << serial % serials_per_word;
  }

  Term term_;
  std::uint64_t watermark_ = 0;
  absl::btree_map<std::uint64_t, std::uint64_t>
      ended_serials_;  // Bits, by serial / serials_per_word.
};

}  // namespace interlock::txn

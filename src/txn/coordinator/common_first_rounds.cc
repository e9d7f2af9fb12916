#include "txn/coordinator/common_first_rounds.h"

#include <algorithm>

namespace interlock::txn {
namespace {

constexpr int min_common_count = 3;
constexpr int max_common_count = 64;
// A retry on another session adds 1 to the score, and one on the aborted session subtracts 1.
constexpr int min_pool_score = 8;
constexpr int max_pool_score = 32;

}  // namespace

void CommonFirstRounds::record_first_attempt(std::uint64_t hash) {
  Entry& entry = entries_[hash % entries_.size()];
  if (entry.count == 0) entry = {hash};
  entry.count = entry.hash == hash ? std::min(entry.count + 1, max_common_count) : entry.count - 1;
}

void CommonFirstRounds::record_retry(std::uint64_t hash, bool has_same_session) {
  Entry& entry = entries_[hash % entries_.size()];
  if (entry.hash != hash) return;
  entry.pool_score = std::clamp(entry.pool_score + (has_same_session ? -1 : 1), 0, max_pool_score);
}

bool CommonFirstRounds::is_ambiguous(std::uint64_t hash, bool has_same_session) const {
  const Entry& entry = entries_[hash % entries_.size()];
  return entry.hash == hash && entry.count >= min_common_count &&
         (!has_same_session || entry.pool_score >= min_pool_score);
}

}  // namespace interlock::txn

#include "txn/starvation_tracker.h"

#include <algorithm>

#include "base/hash.h"

namespace interlock::txn {
namespace {

// Patterns that many transactions share, such as the read of a tariff, are completed sooner.
constexpr Duration min_starvation_age = 1s;
// The next attempt is expected within this time, plus a multiple of the longest backoff so far.
constexpr Duration min_abandonment_time = 1s;
constexpr int max_backoff_growth = 3;
// A pattern is forgotten this long after its latest abort. That outlasts a client's backoff.
constexpr Duration pattern_timeout = 120s;
constexpr Duration pattern_sweep_interval = 10s;
// Fills a table of 2^17 slots, which has 6 MiB.
constexpr std::size_t max_pattern_count = 110'000;

// A retry may generate other keys, and begin with other statements. So each operation has patterns
// that omit the keys or the earlier operations, and others that tell similar transactions apart.
template <typename Visitor>
void visit_patterns(StarvationTracker::Operations operations, std::size_t first_index,
                    const Visitor& visitor) {
  std::uint64_t programs_hash = 0;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const std::uint64_t program_hash = operations[index] >> 32;
    programs_hash = combine_hashes(programs_hash, program_hash);
    if (index < first_index) continue;
    visitor(program_hash);
    visitor(programs_hash);
    visitor(combine_hashes(programs_hash, operations[index]));
    std::uint64_t suffix_hash = 1;
    for (std::size_t distance = 0; distance < 3 && distance <= index; ++distance) {
      suffix_hash = combine_hashes(suffix_hash, operations[index - distance]);
      visitor(suffix_hash);
    }
  }
}

}  // namespace

Duration StarvationTracker::Pattern::get_age(TimePoint time) const {
  return age + std::min(time - abort_time, max_counted_backoff);
}

bool StarvationTracker::Pattern::is_abandoned(TimePoint time) const {
  return time - abort_time > min_abandonment_time + max_backoff_growth * max_backoff;
}

void StarvationTracker::record_abort(Operations operations, std::uint64_t transaction,
                                     TimePoint start_time, TimePoint now) {
  remove_old_patterns(now);
  visit_patterns(operations, 0, [&](std::uint64_t hash) {
    Pattern& pattern = patterns_[hash];
    if (pattern.abort_count == 0 || now >= pattern.abort_time + pattern_timeout) {
      pattern = {transaction, now, now - start_time, {}, 1};
    } else if (pattern.abort_time < now) {  // An attempt may have a pattern twice.
      const Duration age = pattern.is_abandoned(start_time) ? 0us : pattern.get_age(start_time);
      pattern.age = age + (now - start_time);
      pattern.max_backoff = std::max(pattern.max_backoff, start_time - pattern.abort_time);
      pattern.abort_time = now;
      ++pattern.abort_count;
    }
    if (is_starving(pattern, now)) starvation_end_time_ = now + pattern_timeout;
  });
}

void StarvationTracker::record_completion(Operations operations, TimePoint now) {
  if (patterns_.empty()) return;
  visit_patterns(operations, 0, [this](std::uint64_t hash) { patterns_.erase(hash); });
  remove_old_patterns(now);
}

void StarvationTracker::remove_transaction(Operations operations, std::uint64_t transaction) {
  visit_patterns(operations, 0, [&](std::uint64_t hash) {
    const auto found = patterns_.find(hash);
    if (found != patterns_.end() && found->second.first_transaction == transaction) {
      patterns_.erase(found);
    }
  });
}

std::optional<Duration> StarvationTracker::find_age(Operations operations, std::size_t first_index,
                                                    TimePoint start_time) const {
  std::optional<Duration> age;
  if (start_time >= starvation_end_time_) return age;
  visit_patterns(operations, first_index, [&](std::uint64_t hash) {
    const auto found = patterns_.find(hash);
    if (found == patterns_.end() || !is_starving(found->second, start_time)) return;
    age = std::max(age.value_or(0us), found->second.get_age(start_time));
  });
  return age;
}

bool StarvationTracker::is_starving(const Pattern& pattern, TimePoint now) const {
  return pattern.abort_count >= min_abort_count_ && pattern.age >= min_starvation_age &&
         !pattern.is_abandoned(now) && now < pattern.abort_time + pattern_timeout;
}

// Generated keys fill the table with patterns that never recur, so those are removed first.
void StarvationTracker::remove_old_patterns(TimePoint now) {
  const bool is_full = patterns_.size() >= max_pattern_count;
  if (!is_full && now < next_sweep_time_) return;
  next_sweep_time_ = now + pattern_sweep_interval;
  absl::erase_if(patterns_, [&](const auto& entry) {
    const Pattern& pattern = entry.second;
    return now >= pattern.abort_time + pattern_timeout || (is_full && pattern.abort_count == 1);
  });
  for (Duration timeout = pattern_timeout / 4; is_full && patterns_.size() > max_pattern_count / 2;
       timeout /= 4) {
    absl::erase_if(patterns_,
                   [&](const auto& entry) { return now >= entry.second.abort_time + timeout; });
  }
}

}  // namespace interlock::txn

#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"
#include "lock/lock_table.h"
#include "txn/protocol.h"

namespace interlock::txn {

// Orders all transactions of the cluster: the smaller effective rank goes first. From the most
// significant bit: the RankClass, the home site's logical time at the first attempt, and the home
// site.
enum class Rank : std::uint64_t {};

enum class RankClass : std::uint64_t {
  schema_change = 1,  // Has priority; see get_effective_rank().
  old_retry = 2,      // Has priority.
  ordinary = 3,       // Queues in order of arrival. Its rank only chooses a deadlock's victim.
};

inline constexpr int rank_class_shift = 62;
inline constexpr int rank_time_shift = 6;
inline constexpr Rank lowest_rank{~std::uint64_t{0}};

constexpr Rank make_rank(RankClass rank_class, LogicalTime first_start_time, SiteId home_site) {
  constexpr std::uint64_t time_mask = (std::uint64_t{1} << rank_class_shift) - 1;
  return Rank{static_cast<std::uint64_t>(rank_class) << rank_class_shift |
              (std::uint64_t{first_start_time} << rank_time_shift & time_mask) |
              std::uint64_t{home_site}};
}

// A coordinator of cluster version 1 sends no rank.
constexpr Rank decode_rank(std::uint64_t field) { return field == 0 ? lowest_rank : Rank{field}; }

constexpr RankClass get_rank_class(Rank rank) {
  return RankClass{static_cast<std::uint64_t>(rank) >> rank_class_shift};
}

// Orders transactions by their first attempts, whatever their classes.
constexpr std::uint64_t get_rank_time(Rank rank) {
  return static_cast<std::uint64_t>(rank) & ((std::uint64_t{1} << rank_class_shift) - 1);
}

// Returns the logical time of the first attempt.
constexpr Duration get_start_time(Rank rank) {
  return Duration(get_rank_time(rank) >> rank_time_shift);
}

// Returns the rank that `rank` would have as an old retry, unless it is higher already.
constexpr Rank add_priority(Rank rank) {
  if (get_rank_class(rank) != RankClass::ordinary) return rank;
  return Rank{static_cast<std::uint64_t>(rank) - (std::uint64_t{1} << rank_class_shift)};
}

constexpr bool has_priority(Rank rank) {
  return rank < make_rank(RankClass::ordinary, LogicalTime{}, SiteId{});
}

// A schema change is ordered as a retry that began 10 s before it. If it outranked every retry, a
// client that repeats changes would make them starve.
constexpr std::uint64_t get_effective_rank(Rank rank) {
  constexpr Duration schema_change_age = 10s;
  const auto value = static_cast<std::uint64_t>(rank);
  if (get_rank_class(rank) != RankClass::schema_change) return value;
  return value + (std::uint64_t{1} << rank_class_shift) -
         (static_cast<std::uint64_t>(schema_change_age.count()) << rank_time_shift);
}

constexpr lock::Priority get_lock_priority(Rank rank) {
  return has_priority(rank) ? lock::Priority{get_effective_rank(rank)} : lock::no_priority;
}

}  // namespace interlock::txn

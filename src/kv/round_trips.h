#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <numeric>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace interlock::kv {

// Why a transaction waited for another site; see docs/speculation.md.
enum class RoundTripCause : std::uint8_t {
  commit,             // The last round, which validates and prepares.
  read,               // The transaction is not known to write, so its reads must be current.
  not_mirrored,       // The table has no mirror here.
  mirror_behind,      // The mirror is being built, or lags.
  pending_change,     // A concurrent transaction could change the result.
  failed_validation,  // The statement, or its transaction, has just failed a validation.
  error_or_no_write,  // The result is an error, or a write that changed no row.
  lock_dependent,     // SKIP LOCKED, NOWAIT, or a comparison with the clock.
  too_large,          // Running it twice would take longer than a round trip.
  earlier_result,     // An earlier result could not be shown to hold together with a locked one.
  speculation_off,
};

// In the order of RoundTripCause.
inline constexpr auto round_trip_cause_names = std::to_array<std::string_view>(
    {"commit", "read", "not_mirrored", "mirror_behind", "pending_change", "failed_validation",
     "error_or_no_write", "lock_dependent", "too_large", "earlier_result", "speculation_off"});

// Counts of round trips between sites, by RoundTripCause.
struct RoundTripCounts {
  std::uint32_t& operator[](RoundTripCause cause) {
    return counts.at(static_cast<std::size_t>(cause));
  }
  RoundTripCounts& operator+=(const RoundTripCounts& other) {
    for (std::size_t index = 0; index < counts.size(); ++index)
      counts[index] += other.counts[index];
    return *this;
  }
  std::uint32_t get_total() const { return std::reduce(counts.begin(), counts.end()); }

  std::array<std::uint32_t, round_trip_cause_names.size()> counts{};
};

// The round trips before COMMIT in which exactly `key_spaces` needed another site.
struct KeySpaceRoundTrips {
  using Counts = std::array<std::uint64_t, round_trip_cause_names.size()>;  // By RoundTripCause.

  std::vector<std::uint64_t> key_spaces;
  Counts counts{};
};

// Returns a JSON object of the elements of `counts`, by RoundTripCause, that are not 0.
std::string format_round_trip_causes(std::span<const std::uint64_t> counts);

}  // namespace interlock::kv

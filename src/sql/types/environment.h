#pragma once

#include <absl/time/time.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "base/time.h"

namespace interlock::sql {

using TimeZone = absl::TimeZone;  // UTC by default. Cheap to copy.

// Accepts an IANA name in any letter case, hours east of UTC ("-8"), or a POSIX offset, which
// counts westward ("UTC+8", "GMT-05:30"). TimeZone::name() is accepted too. Abseil reads each zone
// from the system's database once.
std::optional<TimeZone> find_time_zone(std::string_view name);

// Returns the timestamptz value of `time`.
std::int64_t to_timestamp(WallTime time);

// What a value depends on besides its inputs. The session fills it in, and it is sent with the
// operations that need it, so a site computes the same result on every run.
struct Environment {
  // Advances random_state. Not for secrets.
  std::uint64_t draw_random_bits();

  TimeZone time_zone;
  std::int64_t transaction_timestamp = 0;  // now()
  std::int64_t statement_timestamp = 0;    // statement_timestamp(), clock_timestamp()
  // Seed both words once for each session.
  std::array<std::uint64_t, 2> random_state = {1, 2};
  std::uint32_t row_id_count = 0;  // The number of hidden keys generated.
};

}  // namespace interlock::sql

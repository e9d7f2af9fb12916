#pragma once

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/time.h"
#include "kv/work_meter.h"

namespace interlock::sql {

using TimeZone = absl::TimeZone;  // UTC by default. Cheap to copy.

// Accepts an IANA name in any letter case, hours east of UTC ("-8"), or a POSIX offset, which
// counts westward ("UTC+8", "GMT-05:30", "<-08>+08"). get_zone_name() is accepted too.
std::optional<TimeZone> find_time_zone(std::string_view name);

// Returns the abbreviation in the name of a POSIX offset, which its TimeZone does not keep.
std::optional<std::string> find_offset_abbreviation(std::string_view name);

// The settings besides the time zone that the text of a value depends on.
struct OutputStyle {
  bool has_iso_intervals = false;
  std::optional<std::string> zone_abbreviation;  // It replaces that of the time zone.
};

// Returns the timestamptz value of `time`.
std::int64_t to_timestamp(WallTime time);

// Returns the current time as a timestamptz value. Thread-safe.
using Clock = std::function<std::int64_t()>;

// What a value depends on besides its inputs. The session fills it in, and it is sent with the
// operations that need it, so a site computes the same result on every run.
struct Environment {
  // Advances random_state. Not for secrets.
  std::uint64_t draw_random_bits();
  // Advances random_state. The result cannot be predicted without secret_key.
  std::array<std::uint64_t, 2> draw_secret_bits();

  // Passes `work` to work_meter, in batches. Throws Error.
  void charge_work(kv::Work work) {
    unreported_work += work;
    if (unreported_work > max_unreported_work) [[unlikely]]
      report_work();
  }
  void report_work();

  std::int64_t read_wall_clock() { return min_clock_time = std::max(clock(), min_clock_time); }
  // Returns clock_timestamp(), which never decreases. Without `reads_clock`, an operation has the
  // time at which the gateway built it.
  std::int64_t read_clock() {
    if (reads_clock) {
      elapsed_microseconds =
          std::max(elapsed_microseconds, read_wall_clock() - statement_timestamp);
    }
    return statement_timestamp + elapsed_microseconds;
  }

  static constexpr kv::Work max_unreported_work = std::chrono::microseconds(10);

  TimeZone time_zone;
  OutputStyle output_style;
  std::int64_t transaction_timestamp = 0;  // now()
  std::int64_t statement_timestamp = 0;    // statement_timestamp()
  std::int64_t elapsed_microseconds = 0;   // From statement_timestamp to the last read_clock().
  std::int64_t min_clock_time = 0;         // The latest time that the session has used anywhere.
  // Seed both words once for each session.
  std::array<std::uint64_t, 2> random_state = {1, 2};
  // Fill it from a secure source once for each session.
  std::array<char, 16> secret_key{};
  // See expression/row_id.h. A suffix of 0 makes the next hidden key begin a run.
  std::uint32_t row_id_run_count = 0;
  std::uint64_t next_row_id_suffix = 0;

  bool is_read_only = false;            // Set only at a gateway.
  bool sends_zone_checks = false;       // See execute/zone_checks.h. Needs cluster version 6.
  bool reads_clock = false;             // The statement calls clock_timestamp().
  Clock clock;                          // At a site, only for proto::Operation::samples_clock.
  kv::WorkMeter* work_meter = nullptr;  // Set only at a site.
  kv::Work unreported_work{};
};

// Makes Environment::read_clock() return `time` until the end of the scope.
class [[nodiscard]] ScopedClockTime {
 public:
  ScopedClockTime(Environment& environment, std::int64_t time)
      : environment_(environment),
        reads_clock_(std::exchange(environment.reads_clock, false)),
        elapsed_microseconds_(std::exchange(environment.elapsed_microseconds,
                                            time - environment.statement_timestamp)) {}
  ScopedClockTime(const ScopedClockTime&) = delete;
  ScopedClockTime& operator=(const ScopedClockTime&) = delete;
  ~ScopedClockTime() {
    environment_.reads_clock = reads_clock_;
    environment_.elapsed_microseconds = elapsed_microseconds_;
  }

 private:
  Environment& environment_;
  bool reads_clock_;
  std::int64_t elapsed_microseconds_;
};

}  // namespace interlock::sql

#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"

// The text format of date, timestamp and timestamptz.
namespace interlock::sql {

inline constexpr auto month_names =
    std::to_array<std::string_view>({"january", "february", "march", "april", "may", "june", "july",
                                     "august", "september", "october", "november", "december"});

// Returns nullopt for a syntax error. Throws Error for a field out of range or an unknown zone.
std::optional<std::int64_t> parse_datetime(std::string_view text, TypeId type,
                                           const Environment& environment);
// As parse_datetime(), for the type time. A date before it and a zone after it are ignored.
std::optional<std::int64_t> parse_time_of_day(std::string_view text,
                                              const Environment& environment);
void append_datetime(std::string& output, std::int64_t value, TypeId type,
                     const TimeZone& time_zone);

// Removes "H:MM[:SS[.F]]" from the front of `text` and returns it in microseconds, or returns
// nullopt. Throws Error for minutes or seconds out of range.
std::optional<std::int64_t> consume_clock_time(std::string_view& text);
void append_clock_time(std::string& output, std::uint64_t microseconds);

// Returns the seconds of "+HH", "+HHMM" or "+HH:MM[:SS]", or of their negative forms.
std::optional<int> parse_utc_offset(std::string_view text);
// The same without the form HHMM, whose writers count eastward, unlike POSIX.
std::optional<int> parse_posix_offset(std::string_view text);
// As find_time_zone(), but an abbreviation such as "CET" is a fixed offset. Throws Error.
TimeZone get_zone_by_name_or_abbreviation(std::string_view name, std::int64_t timestamp,
                                          bool is_local);

}  // namespace interlock::sql

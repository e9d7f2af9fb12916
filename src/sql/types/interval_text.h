#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/types/time_unit.h"
#include "sql/types/value.h"

namespace interlock::sql {

// Accepts PostgreSQL's syntax ("1 day 02:00 ago") and ISO 8601 designators ("P1DT2H"). Returns
// nullopt for a syntax error, and throws Error for a value out of range. A final number
// with no unit has `default_unit`.
std::optional<Interval> parse_interval(std::string_view text, TimeUnit default_unit);

// Uses IntervalStyle=postgres.
void append_interval(std::string& output, const Interval& interval);

// Replaces each interval in `value`, which may be an array, with text such as P1DT2H30M.
Value convert_to_iso_8601(const Value& value);

}  // namespace interlock::sql

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/types/value.h"

namespace interlock::sql {

// Accepts PostgreSQL's syntax ("1 day 02:00 ago") and ISO 8601 designators ("P1DT2H"). Returns
// nullopt for a syntax error, and throws Error for a value out of range.
std::optional<Interval> parse_interval(std::string_view text);

// Uses IntervalStyle=postgres.
void append_interval(std::string& output, const Interval& interval);

}  // namespace interlock::sql

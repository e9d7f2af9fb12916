#pragma once

#include <string>
#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// PostgreSQL's text format, with DateStyle=ISO, extra_float_digits=1 and by default
// IntervalStyle=postgres.
namespace interlock::sql {

// Validates UTF-8 and applies the modifier of `type` as an assignment does. Throws Error.
Value parse_text(std::string_view text, Type type, const Environment& environment);

// Accepts true, yes, on, 1, their opposites, and unique prefixes of these, in any letter case.
std::optional<bool> parse_boolean(std::string_view text);

// `value` must not be NULL.
void append_text(std::string& output, const Value& value, Type type, const TimeZone& time_zone);
void append_text(std::string& output, const Value& value, Type type, const TimeZone& time_zone,
                 bool has_iso_intervals);
// Returns "null" for NULL.
std::string format_text(const Value& value, Type type, const TimeZone& time_zone = {});
std::string format_session_text(const Value& value, Type type, const Environment& environment);

}  // namespace interlock::sql

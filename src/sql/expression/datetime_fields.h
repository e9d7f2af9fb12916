#pragma once

#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// These take a date, timestamp, timestamptz or interval, and throw Error for an invalid field name.
namespace interlock::sql {

// extract(): returns a numeric, or NULL for an infinite `value`.
Value extract_field(std::string_view field_name, const Value& value, TypeId type,
                    const TimeZone& time_zone);

// date_trunc(): `type` is not date.
Value truncate_to_unit(std::string_view unit_name, const Value& value, TypeId type,
                       const TimeZone& time_zone);

}  // namespace interlock::sql

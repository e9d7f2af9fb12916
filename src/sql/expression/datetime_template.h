#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// PostgreSQL's templates for dates and times, such as "YYYY-MM-DD HH24:MI". Names are in English.
// These throw Error, with 0A000 for a template field that is not supported.
namespace interlock::sql {

// to_char(): `type` is timestamp, timestamptz or interval. Returns NULL for an infinite `value`.
Value format_with_template(const Value& value, TypeId type, std::string_view format,
                           const Environment& environment);
// to_date() and to_timestamp(): `type` is date or timestamptz.
std::int64_t parse_with_template(std::string_view text, TypeId type, std::string_view format,
                                 const TimeZone& time_zone);

}  // namespace interlock::sql

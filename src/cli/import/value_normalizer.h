#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

// Rewrites the regional spellings that spreadsheets save into those that the server reads.
namespace interlock::cli {

// Their values are indexes into Readings.
enum class DecimalMark { point, comma };
enum class DateOrder { day_month_year, month_day_year };

// What a cell means under each of two conventions, or nullopt where it contradicts one. Text that
// fits neither is returned under both, for the server to judge.
using Readings = std::array<std::optional<std::string>, 2>;

// Accepts a decimal point or comma, and digits grouped by the other mark, spaces or apostrophes.
Readings read_number(std::string_view text);

// Removes a fraction that is zero, as in "12.00".
std::string remove_zero_fraction(std::string number);

// Converts a leading date such as 31.12.2026, 12/31/2026 or 2026/12/31 to ISO 8601. It takes every
// separator that the server takes, so the server never chooses an order. Throws
// std::invalid_argument if the year has fewer than four digits.
Readings read_date(std::string_view text);

}  // namespace interlock::cli

#pragma once

#include <optional>
#include <string>
#include <string_view>

// Rewrites the regional spellings that spreadsheets save into those that the server reads. Each
// function throws std::invalid_argument if a value has two readings, and leaves text that it does
// not recognize for the server to judge.
namespace interlock::cli {

enum class DateOrder { day_month_year, month_day_year };

// Accepts a decimal point or comma, and digits grouped by the other mark, spaces or apostrophes.
// "1,234" is ambiguous without `decimal_mark`. So is "1.234", if `is_point_ambiguous`.
std::string normalize_number(std::string_view text, std::optional<char> decimal_mark,
                             bool is_point_ambiguous);

// Removes a fraction that is zero, as in "12.00".
std::string remove_zero_fraction(std::string number);

// Converts a leading date such as 31.12.2026, 12/31/2026 or 2026/12/31 to ISO 8601. "01/02/2026"
// is ambiguous without `order`.
std::string normalize_date(std::string_view text, std::optional<DateOrder> order);

}  // namespace interlock::cli

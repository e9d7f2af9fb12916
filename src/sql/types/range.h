#pragma once

#include <compare>
#include <string>
#include <string_view>

#include "sql/types/environment.h"
#include "sql/types/type.h"
#include "sql/types/value.h"

// The value of a range is an array, so that it compares, sorts and is encoded like one. That of the
// empty range has no element. Any other has five: whether it has a lower bound, that bound, whether
// it excludes that bound, the upper bound, and whether it includes that. A missing bound is NULL.
namespace interlock::sql {

// A position between values. A range contains the values between its two cuts.
struct Cut {
  std::weak_ordering operator<=>(const Cut& other) const;
  bool operator==(const Cut& other) const { return (*this <=> other) == 0; }

  const Value* value = nullptr;  // Null for the position before or after all values.
  bool is_after = false;
};

// A range that is not empty. It points into the range's value.
struct RangeCuts {
  explicit RangeCuts(const Value& range);

  Cut lower;
  Cut upper;
};

bool is_empty_range(const Value& range);
Value make_empty_range();
// Returns the range between two cuts of other ranges, which is empty unless `lower` < `upper`.
Value make_range_between(Cut lower, Cut upper);
// A NULL bound is missing. A range of integers or dates gets the form [lower,upper). Throws Error.
Value make_range(TypeId type, Value lower, bool includes_lower, Value upper, bool includes_upper);

// PostgreSQL's text and binary formats. `type` is the range's. Parsing throws Error.
Value parse_text_range(std::string_view text, TypeId type, const Environment& environment);
Value parse_binary_range(std::string_view bytes, TypeId type);
void append_text_range(std::string& output, const Value& range, TypeId type,
                       const TimeZone& time_zone);
void append_binary_range(std::string& output, const Value& range, TypeId type);

}  // namespace interlock::sql

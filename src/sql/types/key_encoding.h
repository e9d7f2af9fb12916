#pragma once

#include <string>
#include <string_view>

#include "sql/types/value.h"

// An encoding whose byte order is the order of compare_values(). Equal values have equal encodings,
// none is a prefix of another, and none starts with 0xff. It also serves as a hash key for
// grouping.
namespace interlock::sql {

// Precedes the encoding of NULL and follows all others.
inline constexpr char null_key_tag = '\xfe';
// Stands for NULL where that comes first. It precedes all other encodings, inverted ones too.
inline constexpr char first_null_key_tag = '\x01';

void append_key_value(std::string& key, const Value& value);
// For any order. A descending value has its bytes inverted.
void append_ordered_key_value(std::string& key, const Value& value, bool is_descending,
                              bool is_nulls_first);

// Removes one value from the front of `key`. Integers and strings are restored exactly; other kinds
// are restored as an equal value, such as 1.5 for 1.50. Throws Error if `key` is malformed.
Value consume_key_value(std::string_view& key);
Value consume_ordered_key_value(std::string_view& key, bool is_descending);

}  // namespace interlock::sql

#include "sql/execute/key_span.h"

#include "sql/catalog/keys.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

// Follows every key that starts with `prefix`, because no value's encoding starts with 0xff.
std::string get_prefix_end(std::string prefix) { return std::move(prefix) + '\xff'; }

// Returns the position before or after the keys whose next column equals `value`.
std::string encode_bound(std::string prefix, const Value& value, bool is_after) {
  append_key_value(prefix, value);
  return is_after ? get_prefix_end(std::move(prefix)) : prefix;
}

}  // namespace

std::optional<KeySpan> make_key_span(const Index& index, std::span<const Value> prefix,
                                     const std::optional<KeyBound>& lower,
                                     const std::optional<KeyBound>& upper) {
  std::string key = make_key_prefix(index.key_space);
  for (const Value& value : prefix) {
    if (value.is_null()) return std::nullopt;
    append_key_value(key, value);
  }
  if (index.is_unique && prefix.size() == index.columns.size()) return KeySpan{std::move(key), {}};
  if (!lower && !upper) return KeySpan{key, get_prefix_end(key)};
  if ((lower && lower->value.is_null()) || (upper && upper->value.is_null())) return std::nullopt;

  KeySpan span{lower ? encode_bound(key, lower->value, !lower->is_inclusive) : key,
               upper ? encode_bound(key, upper->value, upper->is_inclusive) : key + null_key_tag};
  if (span.begin >= span.end) return std::nullopt;
  return span;
}

}  // namespace interlock::sql

#include "sql/execute/key_span.h"

#include "sql/catalog/keys.h"
#include "sql/types/key_encoding.h"

namespace interlock::sql {
namespace {

// Follows every key that starts with `prefix`, because no value's encoding starts with 0xff.
std::string get_prefix_end(std::string prefix) { return std::move(prefix) + '\xff'; }

// Returns the position before or after the keys whose next column equals `value`.
std::string encode_bound(std::string prefix, const Value& value, bool is_descending,
                         bool is_after) {
  append_ordered_key_value(prefix, value, is_descending, false);
  return is_after ? get_prefix_end(std::move(prefix)) : prefix;
}

}  // namespace

std::optional<KeySpan> make_key_span(const Index& index, std::span<const Value> prefix,
                                     const std::optional<KeyBound>& lower,
                                     const std::optional<KeyBound>& upper) {
  std::string key = make_key_prefix(index.key_space);
  for (std::size_t position = 0; position < prefix.size(); ++position) {
    if (prefix[position].is_null()) return std::nullopt;
    append_ordered_key_value(key, prefix[position], index.order.is_descending(position), false);
  }
  if (index.is_unique && prefix.size() == index.columns.size()) return KeySpan{std::move(key), {}};
  if (!lower && !upper) return KeySpan{key, get_prefix_end(key)};
  if ((lower && lower->value.is_null()) || (upper && upper->value.is_null())) return std::nullopt;

  const bool is_descending = index.order.is_descending(prefix.size());
  const std::optional<KeyBound>& first = is_descending ? upper : lower;
  const std::optional<KeyBound>& last = is_descending ? lower : upper;
  KeySpan span{key, key + null_key_tag};
  if (first) {
    span.begin = encode_bound(key, first->value, is_descending, !first->is_inclusive);
  } else if (index.order.is_nulls_first(prefix.size())) {
    span.begin = get_prefix_end(key + first_null_key_tag);
  }
  if (last) span.end = encode_bound(key, last->value, is_descending, last->is_inclusive);
  if (span.begin >= span.end) return std::nullopt;
  return span;
}

}  // namespace interlock::sql

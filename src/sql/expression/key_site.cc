#include "sql/expression/key_site.h"

#include <cstdint>
#include <span>
#include <string>

#include "sql/types/key_encoding.h"

namespace interlock::sql {

std::int64_t compute_key_site(std::span<const Value> key, std::int64_t site_count) {
  // Site s hands out the identity values s, s + N and so on, so their entries are at that site too.
  if (key.size() == 1 && key[0].get_kind() == ValueKind::integer && key[0].get_integer() > 0) {
    return (key[0].get_integer() - 1) % site_count + 1;
  }
  std::string encoded;
  for (const Value& value : key) append_ordered_key_value(encoded, value, false, false);
  std::uint64_t hash = 14695981039346656037U;  // FNV-1a, whose low bits are weak.
  for (const char byte : encoded) hash = (hash ^ static_cast<unsigned char>(byte)) * 1099511628211U;
  return static_cast<std::int64_t>(hash * 0x9e3779b97f4a7c15U >> 32) % site_count + 1;
}

}  // namespace interlock::sql

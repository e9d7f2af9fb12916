#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sql/types/type.h"
#include "sql/types/value.h"

namespace interlock::sql {

// An inet or a cidr. Its value is a string that sorts as PostgreSQL does: the size of the address,
// its network, the prefix length, and the address.
struct NetworkAddress {
  static NetworkAddress decode_value(const Value& value);
  Value encode_value() const;

  int get_max_prefix_length() const { return static_cast<int>(8 * bytes.size()); }
  // Returns `bytes` with each bit after the first `bit_count` cleared, or set if `sets_bits`.
  std::string mask_bytes(int bit_count, bool sets_bits = false) const;
  NetworkAddress get_network() const { return {mask_bytes(prefix_length), prefix_length}; }
  std::string format_host() const;
  // Omits the prefix length of a single host, unless `shows_prefix_length`.
  std::string format_address(bool shows_prefix_length) const;

  std::string bytes;  // 4 or 16.
  int prefix_length = 0;
};

// PostgreSQL's formats. The first returns nullopt for invalid syntax. Otherwise parsing throws
// Error.
std::optional<Value> parse_text_address(std::string_view text, TypeId type);
Value parse_binary_address(std::string_view bytes, TypeId type);
void append_binary_address(std::string& output, const Value& value, TypeId type);

}  // namespace interlock::sql

#include "sql/types/network_address.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "base/ascii.h"
#include "base/error.h"
#include "sql/types/binary_format.h"

namespace interlock::sql {
namespace {

constexpr std::size_t ipv4_size = 4;
constexpr std::size_t ipv6_size = 16;

char get_binary_family(std::size_t address_size) { return address_size == ipv4_size ? 2 : 3; }

std::optional<int> consume_address_number(std::string_view& text, int max_value) {
  unsigned number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || std::cmp_greater(number, max_value)) return std::nullopt;
  text = {end, text.end()};
  return number;
}

// A cidr without a prefix length has that of its class, or else that of the octets that it names.
int infer_prefix_length(std::string_view octets) {
  const auto first = static_cast<unsigned char>(octets.front());
  if (first == 224 && octets.size() == 1) return 4;
  const int class_length =
      first >= 240 ? 32 : (first >= 224 ? 8 : (first >= 192 ? 24 : (first >= 128 ? 16 : 8)));
  return std::max(class_length, static_cast<int>(8 * octets.size()));
}

std::optional<NetworkAddress> parse_ipv4(std::string_view text, std::optional<int> prefix_length,
                                         TypeId type) {
  std::string octets;
  do {
    const std::optional<int> octet = consume_address_number(text, 255);
    if (!octet) return std::nullopt;
    octets.push_back(static_cast<char>(*octet));
  } while (octets.size() < ipv4_size && skip_prefix(text, "."));
  const int length =
      prefix_length.value_or(type == TypeId::cidr ? infer_prefix_length(octets) : 32);
  if (!text.empty() || length > 32 || (type == TypeId::inet && length / 8 > std::ssize(octets)))
    return std::nullopt;
  octets.resize(ipv4_size);
  return NetworkAddress{octets, length};
}

}  // namespace

NetworkAddress NetworkAddress::decode_value(const Value& value) {
  const std::string& encoded = value.get_string();
  const std::size_t size = encoded.at(0) == ipv4_size ? ipv4_size : ipv6_size;
  return {encoded.substr(size + 2), static_cast<unsigned char>(encoded.at(size + 1))};
}

Value NetworkAddress::encode_value() const {
  return Value(static_cast<char>(bytes.size()) + mask_bytes(prefix_length) +
               static_cast<char>(prefix_length) + bytes);
}

std::string NetworkAddress::mask_bytes(int bit_count, bool sets_bits) const {
  std::string masked = bytes;
  for (char& byte : masked) {
    const int host_bits = 0xff >> std::clamp(bit_count, 0, 8);
    byte = static_cast<char>(sets_bits ? byte | host_bits : byte & ~host_bits);
    bit_count -= 8;
  }
  return masked;
}

std::string NetworkAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  inet_ntop(bytes.size() == ipv6_size ? AF_INET6 : AF_INET, bytes.data(), text.data(), text.size());
  return text.data();
}

std::string NetworkAddress::format_address(bool shows_prefix_length) const {
  if (!shows_prefix_length && prefix_length == get_max_prefix_length()) return format_host();
  return fmt::format("{}/{}", format_host(), prefix_length);
}

std::optional<Value> parse_text_address(std::string_view text, TypeId type) {
  const std::string host(text.substr(0, text.find('/')));
  std::optional<int> prefix_length;
  if (std::string_view suffix = text.substr(host.size()); skip_prefix(suffix, "/")) {
    prefix_length = consume_address_number(suffix, 128);
    if (!prefix_length || !suffix.empty()) return std::nullopt;
  }
  std::optional<NetworkAddress> address{
      {std::string(ipv6_size, '\0'), prefix_length.value_or(128)}};
  if (inet_pton(AF_INET6, host.c_str(), address->bytes.data()) != 1)
    address = parse_ipv4(host, prefix_length, type);
  if (!address) return std::nullopt;
  if (type == TypeId::cidr && address->get_network().bytes != address->bytes) {
    Error error(error_code::invalid_text_representation,
                fmt::format("invalid cidr value: \"{}\"", text));
    error.detail = "Value has bits set to right of mask.";
    throw std::move(error);
  }
  return address->encode_value();
}

// The header has the family, the prefix length, whether it is a cidr, and the size of the address.
Value parse_binary_address(std::string_view bytes, TypeId type) {
  constexpr std::size_t header_size = 4;
  if (bytes.size() != header_size + ipv4_size && bytes.size() != header_size + ipv6_size)
    throw_invalid_binary(type);
  const NetworkAddress address{std::string(bytes.substr(header_size)),
                               static_cast<unsigned char>(bytes[1])};
  if (bytes[0] != get_binary_family(address.bytes.size()) ||
      bytes[3] != std::ssize(address.bytes) ||
      address.prefix_length > address.get_max_prefix_length() ||
      (type == TypeId::cidr && address.get_network().bytes != address.bytes)) {
    throw_invalid_binary(type);
  }
  return address.encode_value();
}

void append_binary_address(std::string& output, const Value& value, TypeId type) {
  const auto [bytes, prefix_length] = NetworkAddress::decode_value(value);
  output += {get_binary_family(bytes.size()), static_cast<char>(prefix_length),
             static_cast<char>(type == TypeId::cidr), static_cast<char>(bytes.size())};
  output += bytes;
}

}  // namespace interlock::sql

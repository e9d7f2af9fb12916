// The functions and operators of inet and cidr.

#include <algorithm>

#include "base/error.h"
#include "sql/expression/builtin_function.h"
#include "sql/types/network_address.h"

namespace interlock::sql {
namespace {

using enum TypeId;

NetworkAddress get_address(const Call& call, std::size_t index = 0) {
  return NetworkAddress::decode_value(call.get_value(index));
}

Value test_address_overlap(const Call& call) {
  const NetworkAddress left = get_address(call, 0);
  const NetworkAddress right = get_address(call, 1);
  const int bit_count = std::min(left.prefix_length, right.prefix_length);
  return Value(left.mask_bytes(bit_count) == right.mask_bytes(bit_count));
}

template <std::size_t outer_index, bool allows_equal>
Value contains_address(const Call& call) {
  const int outer_length = get_address(call, outer_index).prefix_length;
  const int inner_length = get_address(call, 1 - outer_index).prefix_length;
  return Value(outer_length < inner_length + (allows_equal ? 1 : 0) &&
               test_address_overlap(call).is_true());
}

Value get_broadcast_address(const Call& call) {
  NetworkAddress address = get_address(call);
  address.bytes = address.mask_bytes(address.prefix_length, /*sets_bits=*/true);
  return address.encode_value();
}

template <bool is_host_mask>
Value get_address_mask(const Call& call) {
  const NetworkAddress address = get_address(call);
  const NetworkAddress filled{std::string(address.bytes.size(), is_host_mask ? '\0' : '\xff')};
  return NetworkAddress{filled.mask_bytes(address.prefix_length, is_host_mask),
                        address.get_max_prefix_length()}
      .encode_value();
}

Value set_prefix_length(const Call& call) {
  NetworkAddress address = get_address(call);
  const std::int64_t length = call.get_integer(1);
  if (length < -1 || length > address.get_max_prefix_length())
    throw_error(error_code::invalid_parameter_value, "invalid mask length: {}", length);
  address.prefix_length = length == -1 ? address.get_max_prefix_length() : static_cast<int>(length);
  return (call.result_type == cidr ? address.get_network() : address).encode_value();
}

Value refuse_cidr_abbreviation(const Call&) {
  throw Error(error_code::feature_not_supported, "abbrev() of a cidr is not supported");
}

}  // namespace

std::vector<BuiltinFunction> get_network_functions() {
  std::vector<BuiltinFunction> functions = {
      {"host",
       {inet},
       text,
       [](const Call& call) { return Value(get_address(call).format_host()); }},
      {"abbrev", {inet}, text, [](const Call& call) { return Value(call.format_argument(0)); }},
      {"abbrev", {cidr}, text, refuse_cidr_abbreviation},
      {"masklen",
       {inet},
       integer,
       [](const Call& call) { return Value(get_address(call).prefix_length); }},
      {"family",
       {inet},
       integer,
       [](const Call& call) { return Value(get_address(call).bytes.size() == 4 ? 4 : 6); }},
      {"network",
       {inet},
       cidr,
       [](const Call& call) { return get_address(call).get_network().encode_value(); }},
      {"broadcast", {inet}, inet, get_broadcast_address},
      {"netmask", {inet}, inet, get_address_mask<false>},
      {"hostmask", {inet}, inet, get_address_mask<true>},
      {"set_masklen", {inet, integer}, inet, set_prefix_length},
      {"set_masklen", {cidr, integer}, cidr, set_prefix_length},
      {">>", {inet, inet}, boolean, contains_address<0, false>},
      {">>=", {inet, inet}, boolean, contains_address<0, true>},
      {"<<", {inet, inet}, boolean, contains_address<1, false>},
      {"<<=", {inet, inet}, boolean, contains_address<1, true>},
      {"&&", {inet, inet}, boolean, test_address_overlap},
  };
  for (BuiltinFunction& function : functions) function.needs_version_5 = true;
  return functions;
}

}  // namespace interlock::sql

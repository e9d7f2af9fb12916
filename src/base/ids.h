#pragma once

#include <compare>
#include <cstdint>

#include "base/tagged_integer.h"

namespace interlock {

using SiteId = std::uint32_t;  // From 1.
// From 1, within a site. 0 means none.
using NodeId = TaggedInteger<struct NodeIdTag, std::uint32_t>;
using Term = TaggedInteger<struct TermTag, std::uint64_t>;
using LogIndex = TaggedInteger<struct LogIndexTag, std::uint64_t>;
// Microseconds on a site's logical clock.
using LogicalTime = TaggedInteger<struct LogicalTimeTag, std::uint64_t>;

inline constexpr SiteId max_site_count = 63;

struct NodeAddress {
  SiteId site = 0;
  NodeId node = 0;
  auto operator<=>(const NodeAddress&) const = default;
};

// Identifies one attempt of a transaction. From the most significant bit: a zero, the home site
// (6 bits), its leader's term (22 bits) and a sequence number (35 bits).
enum class TransactionId : std::uint64_t {};

inline constexpr int transaction_sequence_bits = 35;
inline constexpr int transaction_term_bits = 22;

constexpr std::uint64_t to_integer(TransactionId id) { return static_cast<std::uint64_t>(id); }

constexpr TransactionId make_transaction_id(SiteId site, Term term, std::uint64_t sequence) {
  return TransactionId{
      (((std::uint64_t{site} << transaction_term_bits) | term) << transaction_sequence_bits) |
      sequence};
}

constexpr SiteId get_home_site(TransactionId id) {
  return static_cast<SiteId>(to_integer(id) >> (transaction_term_bits + transaction_sequence_bits));
}

constexpr Term get_home_term(TransactionId id) {
  return (to_integer(id) >> transaction_sequence_bits) &
         ((std::uint64_t{1} << transaction_term_bits) - 1);
}

}  // namespace interlock

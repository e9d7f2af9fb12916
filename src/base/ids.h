#pragma once

#include <compare>
#include <cstdint>

#include "base/tagged_integer.h"

namespace interlock {

using SiteId = TaggedInteger<struct SiteIdTag, std::uint32_t>;  // From 1.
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
// (6 bits), and an offset (57 bits) that ascends with its leader's term and then with a sequence
// number. The lower half of the offsets holds 2^21 terms of 2^35 ids, and the upper half 2^30 terms
// of 2^26 ids: 34 years of one election a second.
enum class TransactionId : std::uint64_t {};

inline constexpr int transaction_offset_bits = 57;
inline constexpr int early_term_sequence_bits = 35;
inline constexpr int late_term_sequence_bits = 26;
inline constexpr std::uint64_t first_late_offset = std::uint64_t{1}
                                                   << (transaction_offset_bits - 1);
inline constexpr Term first_late_term = first_late_offset >> early_term_sequence_bits;
inline constexpr Term max_term =
    first_late_term + (first_late_offset >> late_term_sequence_bits) - 1;

constexpr std::uint64_t to_integer(TransactionId id) { return static_cast<std::uint64_t>(id); }

// Returns the number of transaction ids that `term` has.
constexpr std::uint64_t get_id_count(Term term) {
  return std::uint64_t{1} << (term < first_late_term ? early_term_sequence_bits
                                                     : late_term_sequence_bits);
}

constexpr TransactionId make_transaction_id(SiteId site, Term term, std::uint64_t sequence) {
  const std::uint64_t term_offset =
      term < first_late_term
          ? term << early_term_sequence_bits
          : first_late_offset + ((term - first_late_term) << late_term_sequence_bits);
  return TransactionId{(std::uint64_t{site} << transaction_offset_bits) | term_offset | sequence};
}

constexpr SiteId get_home_site(TransactionId id) {
  return static_cast<SiteId>(to_integer(id) >> transaction_offset_bits);
}

constexpr Term get_home_term(TransactionId id) {
  const std::uint64_t offset = to_integer(id) % (2 * first_late_offset);
  if (offset < first_late_offset) return offset >> early_term_sequence_bits;
  return first_late_term + ((offset - first_late_offset) >> late_term_sequence_bits);
}

}  // namespace interlock

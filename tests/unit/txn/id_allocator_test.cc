#include "txn/coordinator/id_allocator.h"

#include <gtest/gtest.h>

namespace interlock::txn {
namespace {

TEST(TransactionId, KeepsTheEncodingOfEarlyTerms) {
  EXPECT_EQ(to_integer(make_transaction_id(3, 5, 7)), (3ULL << 57) + (5ULL << 35) + 7);
}

TEST(TransactionId, AscendsAndNamesItsTermThroughTheLastTerm) {
  TransactionId previous{};
  for (const Term term : {Term{1}, first_late_term - 1, first_late_term, Term{1 << 22}, max_term}) {
    for (const std::uint64_t sequence : {std::uint64_t{0}, get_id_count(term) - 1}) {
      const TransactionId id = make_transaction_id(max_site_count, term, sequence);
      EXPECT_GT(id, previous);
      previous = id;
      EXPECT_EQ(get_home_term(id), term);
      EXPECT_EQ(get_home_site(id), max_site_count);
    }
  }
}

TEST(IdAllocator, AsksForANewTermBeforeItRunsOut) {
  const Term term = 1 << 22;
  IdAllocator ids(1, term);
  std::uint64_t block_count = 0;
  std::uint64_t reserve_block_count = 0;
  while (const std::optional<TransactionId> id = ids.issue_block({})) {
    ASSERT_EQ(get_home_term(*id), term);
    ++block_count;
    reserve_block_count += ids.is_nearly_exhausted() ? 1 : 0;
  }
  EXPECT_EQ(block_count * id_block_size, get_id_count(term));
  EXPECT_EQ(reserve_block_count, block_count / 16);
}

}  // namespace
}  // namespace interlock::txn

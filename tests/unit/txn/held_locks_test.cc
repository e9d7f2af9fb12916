#include "txn/participant/held_locks.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "base/big_endian.h"
#include "base/random.h"
#include "kv/write_batch.h"

namespace interlock::txn {
namespace {

std::string make_key(std::uint64_t number, std::string key_space = "space__1") {
  append_big_endian(key_space, number, 8);
  return key_space;
}

TEST(RangeSet, EqualsASetOfKeys) {
  Random random(1);
  for (int trial = 0; trial < 50; ++trial) {
    RangeSet ranges;
    std::set<std::uint64_t> expected;
    for (int step = 0; step < 20; ++step) {
      const std::uint64_t begin = random.draw_below(60);
      const std::uint64_t end = begin + 1 + random.draw_below(6);
      const bool is_covered = std::cmp_equal(
          std::distance(expected.lower_bound(begin), expected.lower_bound(end)), end - begin);
      ASSERT_EQ(ranges.contains_range(make_key(begin), make_key(end)), is_covered);
      ranges.add_range(make_key(begin), make_key(end));
      for (std::uint64_t number = begin; number < end; ++number) expected.insert(number);
      for (std::uint64_t number = 0; number < 70; ++number) {
        ASSERT_EQ(ranges.contains_key(make_key(number)), expected.contains(number));
      }
    }
  }
}

TEST(HeldLocks, SharedRangeDoesNotCoverAWrite) {
  HeldLocks held;
  held.add_lock("a", "m", kv::Access::shared);
  held.add_lock("m", "z", kv::Access::exclusive);
  EXPECT_TRUE(held.covers_range("b", "y", kv::Access::shared));
  EXPECT_FALSE(held.covers_range("b", "y", kv::Access::exclusive));
  EXPECT_FALSE(held.covers_key("l", kv::Access::exclusive));
  EXPECT_TRUE(held.covers_key("m", kv::Access::exclusive));
}

// Locks one key at a time, as a long series of statements does.
void lock_keys(HeldLocks& held, std::size_t key_count,
               absl::FunctionRef<std::uint64_t()> draw_number) {
  for (std::size_t count = 0; count < key_count; ++count) {
    const std::string key = make_key(draw_number());
    std::vector<proto::Lock> locks(1);
    locks[0].set_key(key);
    locks[0].set_is_exclusive(true);
    coarsen_locks(held, locks);
    for (const proto::Lock& lock : locks)
      held.add_lock(lock.key(), lock.end_key(), kv::Access::exclusive);
    ASSERT_TRUE(held.covers_key(key, kv::Access::exclusive));
  }
}

TEST(CoarsenLocks, StaysNearAscendingKeys) {
  HeldLocks held;
  std::uint64_t number = 0;
  lock_keys(held, 200'000, [&] { return ++number; });
  EXPECT_LT(held.size(), 40'000U);
  EXPECT_FALSE(held.covers_key(make_key(201'000), kv::Access::shared));
}

TEST(CoarsenLocks, BoundsScatteredKeysWithinTheirKeySpace) {
  HeldLocks held;
  Random random(1);
  lock_keys(held, 200'000, [&] { return random.draw_bits(); });
  EXPECT_LT(held.size(), 60'000U);
  EXPECT_FALSE(held.covers_key(make_key(0, "space__2"), kv::Access::shared));
  EXPECT_FALSE(held.covers_key(make_key(~0ULL, "space__0"), kv::Access::shared));
}

TEST(WriteLocks, CoverEveryRowWithFewLocks) {
  std::string writes;
  for (const char* key_space : {"space__1", "space__2"}) {
    for (std::uint64_t number = 0; number < 999; ++number) {
      kv::append_write(writes, {kv::WriteKind::put, make_key(2 * number, key_space), "row"});
    }
  }
  for (const std::size_t max_lock_count : {10, 2000}) {
    HeldLocks held;
    visit_write_locks(writes, max_lock_count, [&](std::string_view key, std::string_view end_key) {
      held.add_lock(key, end_key, kv::Access::exclusive);
    });
    EXPECT_LE(held.size(), max_lock_count + 1);
    kv::visit_writes(writes, [&](const kv::Write& write) {
      EXPECT_TRUE(held.covers_key(write.key, kv::Access::exclusive));
    });
    EXPECT_EQ(held.covers_key(make_key(1), kv::Access::shared), max_lock_count == 10);
    EXPECT_FALSE(held.covers_key(make_key(5000), kv::Access::shared));
  }
}

}  // namespace
}  // namespace interlock::txn

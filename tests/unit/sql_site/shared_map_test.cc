#include "sql/catalog/shared_map.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "base/random.h"

namespace interlock::sql {
namespace {

TEST(SharedMap, EachCopyKeepsTheEntriesOfAnOrdinaryMap) {
  Random random(1);
  SharedMap<std::uint64_t, int> actual;
  std::map<std::uint64_t, int> expected;
  std::vector<std::pair<decltype(actual), decltype(expected)>> copies;
  for (int step = 0; step < 20'000; ++step) {
    const std::uint64_t key = random.draw_below(2000);
    if (step % 5000 == 4999) {
      const auto is_erased = [&](const auto& entry) { return entry.first < 1000 + key; };
      actual.erase_if(is_erased);
      std::erase_if(expected, is_erased);
    } else if (random.draw_chance(0.7)) {
      actual.insert_or_assign(key, step);
      expected.insert_or_assign(key, step);
    } else {
      actual.erase(key);
      expected.erase(key);
    }
    const std::uint64_t probe = random.draw_below(2000);
    ASSERT_EQ(actual.contains(probe), expected.contains(probe));
    ASSERT_EQ(actual.lower_bound(probe) == actual.end(),
              expected.lower_bound(probe) == expected.end());
    if (step % 100 == 0) copies.emplace_back(actual, expected);
  }
  for (const auto& [actual_copy, expected_copy] : copies) {
    EXPECT_EQ(actual_copy.size(), expected_copy.size());
    EXPECT_TRUE(std::ranges::equal(actual_copy, expected_copy));
  }
}

}  // namespace
}  // namespace interlock::sql

#include "base/id_map.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <map>

#include "base/random.h"

namespace interlock {
namespace {

// Small id ranges cover the inline slot, and probe sequences that wrap around the table's end.
TEST(IdMapTest, MatchesOrderedMapUnderRandomInsertionsAndRemovals) {
  for (const std::uint64_t id_count : {1, 2, 3, 7, 40, 300}) {
    Random random(id_count);
    const std::uint64_t stride = random.draw_below(std::uint64_t{1} << 50) + 1;
    IdMap<int> map;
    std::map<TransactionId, int> expected;
    for (int step = 1; step <= 5000; ++step) {
      const TransactionId id{random.draw_below(id_count) * stride};
      ASSERT_EQ(map.contains(id), expected.contains(id));
      if (random.draw_chance(0.5)) {
        ASSERT_EQ(map[id], expected[id]);
        map.at(id) = expected[id] = step;
      } else {
        ASSERT_EQ(map.extract(id), expected[id]);
        expected.erase(id);
      }
      std::map<TransactionId, int> actual;
      for (const auto& [element_id, value] : map) actual[element_id] += value;
      ASSERT_EQ(actual, expected);
      ASSERT_EQ(map.size(), expected.size());
    }
  }
}

}  // namespace
}  // namespace interlock

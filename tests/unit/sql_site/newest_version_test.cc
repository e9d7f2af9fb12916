#include "sql/recovery/newest_version.h"

#include <gtest/gtest.h>

#include <initializer_list>

namespace interlock::sql {
namespace {

constexpr std::uint32_t many_changes = 1 << 20;

// Site n has the nth count of changes. Returns the count of the chosen version.
std::uint32_t choose_change_count(std::initializer_list<std::uint32_t> change_counts,
                                  SiteSet source_sites, bool are_ordered) {
  std::map<SiteId, std::uint64_t> versions;
  for (std::uint32_t site = 1; const std::uint64_t count : change_counts)
    versions[site++] = count << 32 | 7;
  return choose_newest_version(versions, source_sites, are_ordered) >> 32;
}

TEST(NewestVersionTest, IntactSiteWinsAtAnyDistance) {
  for (const std::uint32_t count : {6U, 5 + many_changes, 5 + (3U << 30)}) {
    for (const bool are_ordered : {false, true}) {
      EXPECT_EQ(choose_change_count({5, count}, {2}, are_ordered), count);
      EXPECT_EQ(choose_change_count({5, 5, count}, {3}, are_ordered), count);
    }
  }
}

TEST(NewestVersionTest, ProvenSuccessorWinsAgainstIntactSite) {
  EXPECT_EQ(choose_change_count({many_changes + 5, many_changes + 6, 5, 5}, {1}, true),
            many_changes + 6);
}

TEST(NewestVersionTest, CountOfChangesDecidesBetweenEqualLogs) {
  EXPECT_EQ(choose_change_count({5, 5, 5 + many_changes}, {1, 2, 3}, true), 5 + many_changes);
  EXPECT_EQ(choose_change_count({~0U, many_changes}, {1, 2}, true), many_changes);
}

TEST(NewestVersionTest, MostCommonOfUnorderedVersionsWins) {
  EXPECT_EQ(choose_change_count({5 + many_changes, 5, 5}, {1, 2, 3}, false), 5);
}

}  // namespace
}  // namespace interlock::sql

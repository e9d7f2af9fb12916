#include "storage/rows/compaction_trigger.h"

#include <gtest/gtest.h>

namespace interlock::storage {
namespace {

constexpr CompactionTrigger::Flush large_store_flush{
    .row_count = 100'000, .file_bytes = 4 << 20, .database_bytes = 1 << 30};

TEST(CompactionTriggerTest, WaitsLongerOnlyWhileReadsAreRare) {
  CompactionTrigger trigger(20);
  for (int count = 0; count < 10'000; ++count) trigger.record_point_read();
  EXPECT_EQ(trigger.choose_file_count(large_store_flush), 60);
  for (int count = 0; count < 10'000; ++count) trigger.record_scan();
  EXPECT_EQ(trigger.choose_file_count(large_store_flush), 20);
  for (int count = 0; count < 100'000; ++count) trigger.record_point_read();
  EXPECT_EQ(trigger.choose_file_count(large_store_flush), 20);
  EXPECT_EQ(trigger.choose_file_count(large_store_flush), 60);
}

TEST(CompactionTriggerTest, BoundsTheDiskSpaceOfASmallStore) {
  CompactionTrigger trigger(20);
  CompactionTrigger::Flush flush = large_store_flush;
  flush.database_bytes = 500 << 20;
  EXPECT_EQ(trigger.choose_file_count(flush), 40);
  flush.database_bytes = 100 << 20;
  EXPECT_EQ(trigger.choose_file_count(flush), 20);
}

}  // namespace
}  // namespace interlock::storage

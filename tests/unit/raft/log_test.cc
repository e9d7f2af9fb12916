#include "raft/log.h"

#include <gtest/gtest.h>

#include <memory>
#include <string>

#include "unit/raft/test_disk.h"

namespace interlock::raft {
namespace {

LogEntry create_entry(Term term) { return {term, std::make_shared<const std::string>("payload")}; }

void complete_log_operations(TestDisk& disk, std::size_t operation_count) {
  for (; operation_count > 0; --operation_count) disk.complete_log_operation();
}

TEST(Log, CompletionOfReplacedWriteDoesNotMakeItsReplacementDurable) {
  DiskImage image;
  TestDisk disk(image);
  Log log(disk, {});
  for (int count = 0; count < 3; ++count) log.append(create_entry(1));
  log.flush();
  const std::size_t first_write_operation_count = disk.get_log_operation_count();
  log.truncate_suffix(2);
  log.append(create_entry(2));
  log.flush();

  complete_log_operations(disk, first_write_operation_count);
  EXPECT_EQ(log.get_durable_index(), 1);
  complete_log_operations(disk, disk.get_log_operation_count());
  EXPECT_EQ(log.get_durable_index(), 2);
}

TEST(Log, CursorDiscardsReadOfReplacedEntry) {
  DiskImage image{.entries = {create_entry(1), create_entry(1)}};
  TestDisk disk(image);
  Log log(disk, {});
  LogCursor cursor(log);
  ASSERT_EQ(cursor.fetch_entry(2), nullptr);
  log.truncate_suffix(2);
  log.append(create_entry(2));
  log.flush();
  complete_log_operations(disk, disk.get_log_operation_count());
  log.shrink_cache(2, 0);

  ASSERT_EQ(cursor.fetch_entry(2), nullptr);
  disk.complete_log_operation();
  EXPECT_EQ(cursor.fetch_entry(2)->term, 2);
}

TEST(Log, EntriesThatConflictWithCheckpointAreDiscarded) {
  DiskImage image{.entries = {create_entry(1), create_entry(1), create_entry(1)}};
  TestDisk disk(image);
  const LogPosition checkpoint{.term = 2, .index = 2};
  const Log log(disk, checkpoint);
  EXPECT_EQ(log.get_last_position(), checkpoint);
  EXPECT_EQ(log.get_hard_state().term, 2);
}

TEST(Log, RowsOlderThanLogCountAsEmptyDisk) {
  DiskImage image{.hard_state = {.term = 1, .is_initialized = true},
                  .first_index = 10,
                  .entries = {create_entry(1)}};
  TestDisk disk(image);
  const Log log(disk, {});
  EXPECT_EQ(log.get_last_index(), 0);
  EXPECT_FALSE(log.get_hard_state().is_initialized);
}

}  // namespace
}  // namespace interlock::raft

#include "txn/participant/undo_log.h"

#include <gtest/gtest.h>

#include <utility>

namespace interlock::txn {
namespace {

// A retry's predicted locks reach a site between two of the session's own parts.
TEST(UndoLogTest, RollsBackAcrossAPartWithPredictedLocks) {
  UndoLog undo_log;
  WriteBuffer writes;
  kv::PartView write_part;
  write_part.savepoint = 1;
  write_part.operations.emplace_back().program = "update";
  EXPECT_TRUE(undo_log.begin_part(write_part, writes).empty());
  WriteBuffer later;
  later.set_row("key", "row");
  undo_log.record_merge(writes, later);
  writes.merge_buffer(std::move(later));

  kv::PartView predicted_locks;
  predicted_locks.operations.emplace_back().locks.emplace_back().key = "other key";
  EXPECT_TRUE(undo_log.begin_part(predicted_locks, writes).empty());
  EXPECT_TRUE(undo_log.begin_part(kv::PartView(), writes).empty());
  EXPECT_FALSE(writes.empty());

  kv::PartView rollback_part;
  rollback_part.rollback_savepoint = 1;
  EXPECT_TRUE(undo_log.begin_part(rollback_part, writes).empty());
  EXPECT_TRUE(writes.empty());
}

}  // namespace
}  // namespace interlock::txn

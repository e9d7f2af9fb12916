#include "txn/participant/undo_log.h"

#include <gtest/gtest.h>

#include <utility>

namespace interlock::txn {
namespace {

// A retry's predicted locks reach a site between two of the session's own parts.
TEST(UndoLogTest, RollsBackAcrossAPartWithPredictedLocks) {
  UndoLog undo_log;
  WriteBuffer writes;
  proto::Part write_part;
  write_part.set_savepoint(1);
  write_part.add_operations()->set_program("update");
  EXPECT_TRUE(undo_log.begin_part(write_part, writes).empty());
  WriteBuffer later;
  later.set_row("key", "row");
  undo_log.record_merge(writes, later);
  writes.merge_buffer(std::move(later));

  proto::Part predicted_locks;
  predicted_locks.add_operations()->add_locks()->set_key("other key");
  EXPECT_TRUE(undo_log.begin_part(predicted_locks, writes).empty());
  EXPECT_TRUE(undo_log.begin_part(proto::Part(), writes).empty());
  EXPECT_FALSE(writes.empty());

  proto::Part rollback_part;
  rollback_part.set_rollback_savepoint(1);
  EXPECT_TRUE(undo_log.begin_part(rollback_part, writes).empty());
  EXPECT_TRUE(writes.empty());
}

}  // namespace
}  // namespace interlock::txn

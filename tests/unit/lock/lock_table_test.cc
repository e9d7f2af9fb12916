#include "lock/lock_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <string>

namespace interlock::lock {
namespace {

using enum LockStatus;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr TransactionId t1{1}, t2{2}, t3{3}, t4{4};
constexpr LockMode shared = LockMode::shared;
constexpr LockMode exclusive = LockMode::exclusive;

LockMode read_column(std::uint32_t column) {
  return LockMode::read_columns(kv::ColumnMask::from_column(column));
}
LockMode assign_column(std::uint32_t column) {
  return {kv::ColumnMask::existence, kv::ColumnMask::from_column(column)};
}

std::string make_key(std::string_view suffix) { return "table001" + std::string(suffix); }

class LockTableTest : public ::testing::Test {
 protected:
  LockStatus lock_key(TransactionId id, std::string_view key, LockMode mode,
                      bool is_logged = false) {
    return table.acquire_lock(id, {make_key(key), {}, mode, is_logged});
  }

  LockStatus lock_range(TransactionId id, std::string_view begin, std::string_view end,
                        LockMode mode) {
    return table.acquire_lock(id, {make_key(begin), make_key(end), mode});
  }

  // Defaults to the bounds of CHECK (value >= 0) on a bigint.
  LockStatus reserve_delta(TransactionId id, std::int64_t delta,
                           std::optional<std::int64_t> min_value = {}) {
    const kv::CounterBound bound{
        {{0}}, min_value.value_or(-delta), INT64_MAX - std::max<std::int64_t>(delta, 0)};
    return table.acquire_reservation(id, make_key("slot"), {{{0, delta}}, {bound}});
  }

  std::vector<Wakeup> abort_transaction(TransactionId id) { return table.release_locks(id); }

  std::vector<Wakeup> commit_delta(TransactionId id, std::int64_t delta) {
    *counter += delta;
    return table.release_locks(id);
  }

  std::optional<std::int64_t> counter = 10;
  LockTable table{[this](std::string_view, std::uint32_t) { return counter; }};
};

TEST_F(LockTableTest, DowngradedLockAdmitsReadersAndOutlastsTheLease) {
  ASSERT_EQ(lock_key(t1, "a", exclusive), granted);
  ASSERT_EQ(lock_key(t2, "a", shared), waiting);
  ASSERT_EQ(lock_key(t3, "a", exclusive), waiting);
  EXPECT_THAT(table.downgrade_lock(t1, make_key("b")), IsEmpty());
  EXPECT_THAT(table.downgrade_lock(t1, make_key("a")), ElementsAre(Wakeup{t2, granted}));
  EXPECT_THAT(abort_transaction(t2), IsEmpty());
  EXPECT_THAT(table.release_unlogged_locks(t1), IsEmpty());
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t3, granted}));
}

TEST_F(LockTableTest, QueuesAreFifo) {
  EXPECT_EQ(lock_key(t1, "a", shared), granted);
  EXPECT_EQ(lock_key(t2, "a", exclusive), waiting);
  EXPECT_EQ(lock_key(t3, "a", shared), waiting);
  EXPECT_EQ(lock_key(t4, "a", shared), waiting);
  EXPECT_THAT(table.get_blocking_holders(t2), ElementsAre(t1));
  EXPECT_THAT(table.get_blocking_holders(t3), IsEmpty());
  EXPECT_THAT(table.get_blocking_waiters(t4), ElementsAre(t2));
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t2, granted}));
  EXPECT_THAT(abort_transaction(t2), ElementsAre(Wakeup{t3, granted}, Wakeup{t4, granted}));
  EXPECT_EQ(table.get_total_lock_count(), 2);
}

TEST_F(LockTableTest, CancellingAWaiterUnblocksThoseBehindIt) {
  EXPECT_EQ(lock_key(t1, "a", shared), granted);
  EXPECT_EQ(lock_key(t2, "b", exclusive), granted);
  EXPECT_EQ(lock_key(t2, "a", exclusive), waiting);
  EXPECT_EQ(lock_key(t3, "a", shared), waiting);
  EXPECT_THAT(table.cancel_wait(t2), ElementsAre(Wakeup{t3, granted}));
  EXPECT_EQ(table.get_lock_count(t2), 1);
}

TEST_F(LockTableTest, UpgradesPrecedeTheQueue) {
  EXPECT_EQ(lock_key(t1, "a", shared), granted);
  EXPECT_EQ(lock_key(t2, "a", shared), granted);
  EXPECT_EQ(lock_key(t3, "a", exclusive), waiting);
  EXPECT_EQ(lock_key(t1, "a", exclusive), waiting);
  EXPECT_THAT(table.find_cycle(t1), IsEmpty());
  EXPECT_EQ(lock_key(t2, "a", exclusive), waiting);
  EXPECT_THAT(table.find_cycle(t2), ElementsAre(t2, t1));
  EXPECT_THAT(abort_transaction(t2), ElementsAre(Wakeup{t1, granted}));
}

TEST_F(LockTableTest, FindsACycleThroughRangesAndQueues) {
  EXPECT_EQ(lock_range(t1, "a", "c", shared), granted);
  EXPECT_EQ(lock_key(t3, "z", exclusive), granted);
  EXPECT_EQ(lock_key(t2, "b", exclusive), waiting);
  EXPECT_EQ(lock_key(t3, "b", shared), waiting);
  EXPECT_THAT(table.find_cycle(t3), IsEmpty());
  EXPECT_EQ(lock_key(t1, "z", shared), waiting);
  EXPECT_THAT(table.find_cycle(t1), ElementsAre(t1, t3, t2));
}

TEST_F(LockTableTest, WaitersQueueByPriority) {
  table.set_priority(t3, Priority{2});
  table.set_priority(t4, Priority{1});
  EXPECT_EQ(lock_key(t1, "a", exclusive), granted);
  for (const TransactionId id : {t2, t3, t4}) EXPECT_EQ(lock_key(id, "a", exclusive), waiting);
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t4, granted}));
  EXPECT_THAT(abort_transaction(t4), ElementsAre(Wakeup{t3, granted}));
  EXPECT_THAT(abort_transaction(t3), ElementsAre(Wakeup{t2, granted}));
}

TEST_F(LockTableTest, UpgradeOvertakesAHigherPriorityOnlyIfItBlocksIt) {
  table.set_priority(t3, Priority{1});
  EXPECT_EQ(lock_key(t1, "b", shared), granted);
  EXPECT_EQ(lock_key(t2, "c", exclusive), granted);
  EXPECT_EQ(lock_range(t3, "a", "z", shared), waiting);
  EXPECT_EQ(lock_key(t1, "b", exclusive), waiting);
  EXPECT_EQ(lock_key(t2, "d", exclusive), granted);
  EXPECT_THAT(abort_transaction(t2), ElementsAre(Wakeup{t3, granted}));
}

TEST_F(LockTableTest, UpgradeBehindAHigherPriorityIsWoken) {
  table.set_priority(t3, Priority{1});
  EXPECT_EQ(lock_key(t1, "a", shared), granted);
  EXPECT_EQ(lock_key(t2, "a", shared), granted);
  EXPECT_EQ(lock_key(t3, "a", exclusive), waiting);
  EXPECT_EQ(lock_key(t1, "a", exclusive), waiting);
  EXPECT_THAT(abort_transaction(t2), ElementsAre(Wakeup{t1, granted}));
}

TEST_F(LockTableTest, ReservationQueuesBehindOneOfHigherPriority) {
  table.set_priority(t2, Priority{1});
  EXPECT_EQ(reserve_delta(t1, -6), granted);
  EXPECT_EQ(reserve_delta(t2, -9), waiting);
  EXPECT_EQ(reserve_delta(t3, -1), waiting);
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t2, granted}, Wakeup{t3, granted}));
}

TEST_F(LockTableTest, RangesBlockPhantomsAndExcludeTheirEnd) {
  EXPECT_EQ(lock_range(t1, "b", "d", shared), granted);
  EXPECT_EQ(lock_key(t2, "d", exclusive), granted);
  EXPECT_EQ(lock_key(t2, "b", exclusive), waiting);
  EXPECT_EQ(lock_range(t3, "a", "c", shared), waiting);
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t2, granted}));
  EXPECT_THAT(abort_transaction(t2), ElementsAre(Wakeup{t3, granted}));
}

TEST_F(LockTableTest, HolderOvertakesTheScanThatWaitsForIt) {
  EXPECT_EQ(lock_key(t1, "b", exclusive), granted);
  EXPECT_EQ(table.acquire_lock(t2, {"table001", "table002", shared}), waiting);
  EXPECT_EQ(lock_key(t1, "c", exclusive), granted);
  EXPECT_EQ(lock_key(t3, "d", exclusive), waiting);
  EXPECT_EQ(table.acquire_lock(t4, {"table002a", {}, exclusive}), granted);
}

TEST_F(LockTableTest, LeaseExpiryKeepsLoggedAndWriteLocks) {
  EXPECT_EQ(lock_key(t1, "version", shared, true), granted);
  EXPECT_EQ(lock_key(t1, "read", shared), granted);
  EXPECT_EQ(lock_key(t1, "written", shared), granted);
  EXPECT_EQ(lock_key(t1, "written", exclusive), granted);
  EXPECT_EQ(lock_key(t2, "version", exclusive), waiting);
  EXPECT_EQ(lock_key(t3, "read", exclusive), waiting);
  EXPECT_EQ(lock_key(t4, "written", shared), waiting);
  EXPECT_THAT(table.release_unlogged_locks(t1), ElementsAre(Wakeup{t3, granted}));
  EXPECT_EQ(table.get_held_locks(t1).size(), 2);
}

TEST_F(LockTableTest, UncertainReservationWaitsForTheOutcome) {
  EXPECT_EQ(reserve_delta(t1, -6), granted);
  EXPECT_EQ(reserve_delta(t2, -6), waiting);
  EXPECT_EQ(reserve_delta(t3, -11), refused);
  EXPECT_THAT(table.get_blocking_holders(t2), ElementsAre(t1));
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t2, granted}));
  EXPECT_EQ(reserve_delta(t3, -5), waiting);
  EXPECT_EQ(reserve_delta(t4, -4), granted);
  EXPECT_THAT(commit_delta(t2, -6), ElementsAre(Wakeup{t3, refused}));
}

TEST_F(LockTableTest, ReservationRespectsTheGuardOfAnEarlierHolder) {
  EXPECT_EQ(reserve_delta(t1, -1, 8), granted);
  EXPECT_EQ(reserve_delta(t2, -3), waiting);
  EXPECT_EQ(reserve_delta(t3, -2), granted);
  EXPECT_THAT(commit_delta(t1, -1), ElementsAre(Wakeup{t2, granted}));
}

TEST_F(LockTableTest, OwnDeltasAreCertain) {
  EXPECT_EQ(reserve_delta(t1, 5), granted);
  EXPECT_EQ(reserve_delta(t2, -15), waiting);
  EXPECT_EQ(reserve_delta(t1, -15), granted);
  EXPECT_EQ(reserve_delta(t1, -1), refused);
  EXPECT_EQ(lock_key(t1, "slot", exclusive), granted);
  EXPECT_EQ(reserve_delta(t1, 1), refused);
}

TEST_F(LockTableTest, ReservationsCannotOverflow) {
  counter = INT64_MAX - 1;
  EXPECT_EQ(reserve_delta(t1, 1), granted);
  EXPECT_EQ(reserve_delta(t2, 1), waiting);
  EXPECT_EQ(reserve_delta(t3, INT64_MAX), refused);
}

TEST_F(LockTableTest, WaitingReservationSeesTheWriteBeforeIt) {
  EXPECT_EQ(reserve_delta(t1, -1), granted);
  EXPECT_EQ(reserve_delta(t2, -1), granted);
  EXPECT_EQ(lock_key(t3, "slot", exclusive), waiting);
  EXPECT_EQ(reserve_delta(t4, -1), waiting);
  EXPECT_THAT(commit_delta(t1, -1), IsEmpty());
  EXPECT_THAT(commit_delta(t2, -1), ElementsAre(Wakeup{t3, granted}));
  counter.reset();
  EXPECT_THAT(table.release_locks(t3), ElementsAre(Wakeup{t4, refused}));
}

TEST_F(LockTableTest, RestoredReservationBlocksOnlyItsAmount) {
  table.restore_deltas(t1, make_key("slot"), {{0, -7}});
  table.restore_lock(t1, {make_key("wagon"), {}, exclusive});
  EXPECT_EQ(reserve_delta(t2, -3), granted);
  EXPECT_EQ(reserve_delta(t3, -1), waiting);
  EXPECT_EQ(lock_key(t4, "wagon", shared), waiting);
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t3, granted}, Wakeup{t4, granted}));
}

TEST_F(LockTableTest, RestoredCounterThatCannotBeReadGrantsNothing) {
  counter.reset();
  table.restore_deltas(t1, make_key("slot"), {{0, 1}});
  EXPECT_EQ(reserve_delta(t2, 900), refused);
  EXPECT_EQ(lock_key(t2, "slot", exclusive), waiting);
}

TEST_F(LockTableTest, LocksConflictOnlyOnCommonColumns) {
  EXPECT_EQ(reserve_delta(t1, -1), granted);
  EXPECT_EQ(lock_key(t1, "slot", assign_column(1)), granted);
  EXPECT_EQ(lock_key(t2, "slot", assign_column(1)), granted);
  EXPECT_EQ(lock_range(t3, "a", "z", read_column(2)), granted);
  EXPECT_EQ(table.get_columns_assigned_by_others(t1, make_key("slot")), assign_column(1).assigns);
  EXPECT_EQ(lock_key(t3, "slot", read_column(1)), waiting);
  EXPECT_EQ(lock_key(t4, "slot", assign_column(0)), waiting);
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t4, granted}));
  EXPECT_THAT(abort_transaction(t2), ElementsAre(Wakeup{t3, granted}));
}

TEST_F(LockTableTest, ForUpdateExcludesWritersAndLockersButNoReader) {
  EXPECT_EQ(lock_key(t1, "slot", LockMode::for_update), granted);
  EXPECT_EQ(lock_key(t2, "slot", read_column(0)), granted);
  EXPECT_EQ(lock_key(t2, "slot", shared), waiting);
  EXPECT_EQ(lock_key(t3, "slot", assign_column(1)), waiting);
  EXPECT_EQ(lock_key(t4, "slot", LockMode::for_update), waiting);
}

TEST_F(LockTableTest, HolderOfOtherColumnsDoesNotOvertakeAReader) {
  EXPECT_EQ(reserve_delta(t1, -1), granted);
  EXPECT_EQ(lock_key(t2, "slot", read_column(0)), waiting);
  EXPECT_EQ(lock_key(t3, "slot", read_column(1)), granted);
  EXPECT_EQ(reserve_delta(t3, -1), waiting);
  EXPECT_THAT(abort_transaction(t1), ElementsAre(Wakeup{t2, granted}));
}

TEST_F(LockTableTest, LeaseExpiryKeepsOnlyTheReadsThatWritesDependOn) {
  EXPECT_EQ(lock_key(t1, "a", read_column(0) | assign_column(1)), granted);
  EXPECT_EQ(lock_key(t1, "b", LockMode::for_update | assign_column(1)), granted);
  EXPECT_EQ(lock_key(t2, "a", assign_column(0)), waiting);
  EXPECT_EQ(lock_key(t3, "b", assign_column(0)), waiting);
  EXPECT_THAT(table.release_unlogged_locks(t1), ElementsAre(Wakeup{t2, granted}));
}

TEST_F(LockTableTest, DeltaOfACommitThatIsNotDurableIsUncertain) {
  EXPECT_EQ(reserve_delta(t1, 5), granted);
  counter = 15;
  table.begin_commit(t1);
  EXPECT_EQ(reserve_delta(t2, -16), refused);
  EXPECT_EQ(reserve_delta(t2, -15), waiting);
  EXPECT_THAT(table.release_locks(t1), ElementsAre(Wakeup{t2, granted}));
}

}  // namespace
}  // namespace interlock::lock

#include "txn/starvation_tracker.h"

#include <gtest/gtest.h>

#include <cstdint>
#include <optional>

namespace interlock::txn {
namespace {

constexpr Duration attempt_duration = 400ms;

std::uint64_t make_insert(std::uint64_t key) { return make_operation_hash(1, key << 32); }
std::uint64_t make_update(std::uint64_t key) { return make_operation_hash(2, key << 32); }

class StarvationTrackerTest : public testing::Test {
 protected:
  void abort_attempt(const OperationHashes& operations) {
    now += attempt_duration;
    tracker.record_abort(operations, ++attempt_count, now - attempt_duration, now);
  }

  // Each attempt inserts a new key, and then updates row 7.
  void abort_bookings(int count) {
    for (int index = 0; index < count; ++index) {
      abort_attempt({make_insert(attempt_count), make_update(7)});
    }
  }

  std::optional<Duration> find_age(const OperationHashes& operations) const {
    return tracker.find_age(operations, 0, now);
  }

  TimePoint now{1h};
  std::uint64_t attempt_count = 0;
  StarvationTracker tracker{2};
};

TEST_F(StarvationTrackerTest, AttemptsWithGeneratedKeysShareAnAge) {
  abort_bookings(2);
  EXPECT_EQ(find_age({make_insert(90)}), std::nullopt);
  abort_bookings(3);
  EXPECT_EQ(find_age({make_insert(90)}), 5 * attempt_duration);
  EXPECT_EQ(find_age({make_operation_hash(3, 0), make_update(7)}), 5 * attempt_duration);
  EXPECT_EQ(find_age({make_operation_hash(3, 0)}), std::nullopt);
  tracker.record_completion(OperationHashes{make_insert(90), make_update(7)}, now);
  EXPECT_EQ(find_age({make_insert(91), make_update(7)}), std::nullopt);
}

TEST_F(StarvationTrackerTest, CommitsOfSimilarTransactionsLeaveTheAge) {
  abort_bookings(5);
  tracker.record_completion(OperationHashes{make_update(7)}, now);
  tracker.record_completion(OperationHashes{make_insert(90), make_update(8)}, now);
  EXPECT_EQ(find_age({make_update(7)}), std::nullopt);
  EXPECT_EQ(find_age({make_insert(91), make_update(8)}), std::nullopt);
  EXPECT_EQ(find_age({make_insert(91), make_update(7)}), 5 * attempt_duration);
}

TEST_F(StarvationTrackerTest, AbandonedWorkGivesNoAge) {
  abort_bookings(5);
  now += 2s;
  EXPECT_EQ(find_age({make_update(7)}), std::nullopt);
}

TEST_F(StarvationTrackerTest, ClientWithALongBackoffAges) {
  for (int count = 0; count < 5; ++count) {
    abort_bookings(1);
    now += 60s;
  }
  EXPECT_EQ(find_age({make_update(7)}), 4 * (attempt_duration + max_counted_backoff));
}

TEST_F(StarvationTrackerTest, OnlyItsFirstTransactionRemovesAPattern) {
  abort_bookings(5);
  const OperationHashes operations = {make_insert(90), make_update(7)};
  tracker.remove_transaction(operations, 2);
  EXPECT_NE(find_age(operations), std::nullopt);
  tracker.remove_transaction(operations, 1);
  EXPECT_EQ(find_age(operations), std::nullopt);
}

TEST_F(StarvationTrackerTest, GeneratedKeysDoNotEvictAnAge) {
  abort_bookings(5);
  for (std::uint64_t key = 0; key < 200'000; ++key) {
    tracker.record_abort(OperationHashes{make_operation_hash(3, key << 32)}, key, now, now);
  }
  EXPECT_EQ(find_age({make_update(7)}), 5 * attempt_duration);
}

}  // namespace
}  // namespace interlock::txn

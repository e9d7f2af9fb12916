#include "txn/coordinator/backoff_queue.h"

#include <gtest/gtest.h>

namespace interlock::txn {
namespace {

TEST(BackoffQueue, SerialRetriesStartOneAtATimeAndOldestFirst) {
  const TimePoint now{1h};
  BackoffQueue queue;
  for (const int number : {1, 3, 2}) {
    queue.add_retry(TransactionId(number), now - number * 1s, {2s, /*is_serial=*/true}, now);
  }
  queue.add_retry(TransactionId{4}, now - 9s, {70ms}, now);
  EXPECT_EQ(queue.take_due_retry(now), TransactionId{3});
  EXPECT_EQ(queue.take_due_retry(now), std::nullopt);
  queue.record_end(TransactionId{3});
  EXPECT_EQ(queue.take_due_retry(now), TransactionId{2});
  EXPECT_EQ(queue.get_next_deadline(), now + 50ms);
  EXPECT_EQ(queue.take_due_retry(now + 50ms), TransactionId{1});
  EXPECT_EQ(queue.get_next_deadline(), now + 70ms);
  EXPECT_EQ(queue.take_due_retry(now + 70ms), TransactionId{4});
  EXPECT_EQ(queue.get_next_deadline(), TimePoint::max());
}

}  // namespace
}  // namespace interlock::txn

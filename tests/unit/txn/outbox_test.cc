#include "txn/outbox.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>
#include <vector>

namespace interlock::txn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr TimePoint outbox_start_time{1h};

// Returns the site and the count of requests of each message that is due.
std::vector<std::pair<SiteId, int>> take_due_messages(Outbox& outbox, TimePoint now) {
  std::vector<std::pair<SiteId, int>> messages;
  outbox.take_messages(~SiteMask{0}, now, [&](SiteId site, const auto& message, bool) {
    messages.emplace_back(site, message.executes_size());
  });
  return messages;
}

TEST(Outbox, ManyBodiesAreSplitIntoBoundedMessages) {
  Outbox outbox(3);
  for (int count = 0; count < 140; ++count) outbox.get_message(2, max_control_bytes).add_executes();
  EXPECT_THAT(take_due_messages(outbox, outbox_start_time),
              ElementsAre(Pair(2, 65), Pair(2, 65), Pair(2, 10)));
}

TEST(Outbox, BodyWaitsUntilItsSendTime) {
  Outbox outbox(3);
  outbox.get_message(2, 0, outbox_start_time + 4ms).add_executes();
  EXPECT_EQ(outbox.get_next_deadline(~SiteMask{0}), outbox_start_time + 4ms);
  EXPECT_THAT(take_due_messages(outbox, outbox_start_time + 3ms), IsEmpty());
  EXPECT_THAT(take_due_messages(outbox, outbox_start_time + 4ms), ElementsAre(Pair(2, 1)));
  EXPECT_EQ(outbox.get_next_deadline(~SiteMask{0}), TimePoint::max());
}

TEST(Outbox, BodyLeavesWithAnEarlierOneForTheSameSite) {
  Outbox outbox(3);
  outbox.get_message(2, 0, outbox_start_time + 4ms).add_executes();
  outbox.get_message(3, 0, outbox_start_time + 4ms).add_executes();
  outbox.get_message(3).add_executes();
  EXPECT_THAT(take_due_messages(outbox, outbox_start_time), ElementsAre(Pair(3, 2)));
}

TEST(Outbox, BulkBodyDoesNotWait) {
  Outbox outbox(3);
  outbox.get_message(2, max_control_bytes + 1, outbox_start_time + 4ms).add_executes();
  EXPECT_THAT(take_due_messages(outbox, outbox_start_time), ElementsAre(Pair(2, 1)));
}

}  // namespace
}  // namespace interlock::txn

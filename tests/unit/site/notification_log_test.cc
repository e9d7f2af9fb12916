#include "site/notification_log.h"

#include <gtest/gtest.h>

#include <string>

#include "kv/notification_key.h"
#include "kv/write_batch.h"
#include "proto/notification.pb.h"

namespace interlock::site {
namespace {

// The entries from 1 to 100 are in term 2, and each has a notification.
class RestoredNotificationLogTest : public testing::Test {
 protected:
  RestoredNotificationLogTest() {
    const std::string key = kv::NotificationKey{1, 0, "jobs", std::string(7000, 'x')}.encode_key();
    std::string writes;
    kv::append_write(writes, {kv::WriteKind::erase, key, {}});
    NotificationLog original;
    for (std::uint64_t index = 1; index <= 100; ++index) {
      original.begin_entry(index, 2, index == 1);
      original.add_commit(writes);
    }
    log_.restore_history(original.save_history());
    log_.begin_entry(101, 3, false);
  }

  proto::NotificationPage read_after(std::uint64_t index, std::uint64_t term) const {
    proto::NotificationRequest request;
    request.mutable_position()->set_index(index);
    request.mutable_position()->set_term(term);
    request.add_channel_buckets(kv::get_channel_bucket("jobs"));
    return log_.read_page(request);
  }

  NotificationLog log_;
};

TEST_F(RestoredNotificationLogTest, ReturnsAllLaterNotificationsOrAGap) {
  for (std::uint64_t index = 1; index <= 100; ++index) {
    const proto::NotificationPage page = read_after(index, 2);
    EXPECT_EQ(page.notifications_size(), page.has_gap() ? 0 : static_cast<int>(100 - index));
    EXPECT_EQ(page.position().index(), 101U);
  }
  EXPECT_TRUE(read_after(10, 2).has_gap());
  EXPECT_FALSE(read_after(80, 2).has_gap());
}

TEST_F(RestoredNotificationLogTest, ReportsAGapToAPositionOfAnotherHistory) {
  EXPECT_TRUE(read_after(100, 1).has_gap());
}

}  // namespace
}  // namespace interlock::site

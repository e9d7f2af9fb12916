// A mirror can be copied again, so malformed data must not stop its node.
#include <gtest/gtest.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <utility>

#include "base/serialization.h"
#include "mirror/mirror_service.h"
#include "storage/runs/run_store.h"
#include "unit/storage/storage_fixture.h"

namespace interlock::mirror {
namespace {

constexpr NodeAddress source{2, 1};

class MalformedStreamTest : public storage::StorageFixture, public MirrorEnvironment {
 public:
  void post_task(std::function<void()> task) override { task(); }
  TimePoint get_time() const override { return {}; }
  void log_event(std::string_view) override {}
  void relay_batch(NodeId, const proto::ChangeBatch&) override {}
  void discard_store(SiteId) override { is_discarded_ = true; }
  bool is_store_discarded(SiteId) const override { return is_discarded_; }

  std::shared_ptr<kv::MirrorStore> open_store(SiteId, bool) override {
    return storage::open_run_store(directory / "mirror", {.memory_bytes = 32 << 20},
                                   get_post_function());
  }

  void send_stream_message(NodeAddress, proto::StreamMessage message) override {
    if (message.has_subscription()) subscription_id_ = message.subscription().subscription_id();
  }

 protected:
  void SetUp() override {
    service_->configure_mirrors(
        {.key_spaces = {std::uint64_t{2} << 56}, .source_nodes = {0, 0, 1}});
    send_batch("");
    ASSERT_FALSE(is_store_discarded(source.site));
  }

  void send_batch(std::string entry, std::uint32_t uncompressed_bytes = 0) {
    proto::StreamMessage message;
    proto::ChangeBatch& batch = *message.mutable_batch();
    batch.set_subscription_id(subscription_id_);
    batch.set_kind(batch_count_ == 0 ? proto::ChangeBatch::LAST_PREPARES
                                     : proto::ChangeBatch::CHANGES);
    batch.set_sequence(++batch_count_);
    batch.mutable_position()->set_index(batch_count_);
    batch.set_entry(std::move(entry));
    batch.set_uncompressed_bytes(uncompressed_bytes);
    service_->receive_message(source, std::move(message));
  }

 private:
  bool is_discarded_ = false;
  std::uint64_t subscription_id_ = 0;
  std::uint64_t batch_count_ = 0;
  MirrorSet views_{1, {1, 2}};
  const std::unique_ptr<MirrorService> service_ =
      create_mirror_service({.own_site = 1}, views_, *this);
};

TEST_F(MalformedStreamTest, MalformedEntryDiscardsTheStore) {
  send_batch("\xff");
  EXPECT_TRUE(is_store_discarded(source.site));
}

TEST_F(MalformedStreamTest, MalformedCompressedBlockDiscardsTheStore) {
  send_batch("\xff", UINT32_MAX);
  EXPECT_TRUE(is_store_discarded(source.site));
}

TEST_F(MalformedStreamTest, RepeatedPrepareDiscardsTheStore) {
  proto::EntryPayload entry;
  entry.add_records()->mutable_prepare()->set_transaction_id(7);
  send_batch(serialize_message(entry));
  EXPECT_FALSE(is_store_discarded(source.site));
  send_batch(serialize_message(entry));
  EXPECT_TRUE(is_store_discarded(source.site));
}

}  // namespace
}  // namespace interlock::mirror

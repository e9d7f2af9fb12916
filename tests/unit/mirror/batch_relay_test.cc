#include "mirror/batch_relay.h"

#include <gtest/gtest.h>

#include "mirror/standby_batches.h"

namespace interlock::mirror {
namespace {

class BatchRelayTest : public testing::Test, private MirrorEnvironment {
 protected:
  // Delivers a batch for one reader on standby. Returns true if the relay passes it on at once.
  bool is_relayed_at(Duration time) {
    now_ = TimePoint(1h + time);
    proto::ChangeBatch batch;
    batch.set_log_bytes(1 << 20);  // Of other sites' entries.
    proto::ChangeBatch::Recipient& recipient = *batch.add_recipients();
    recipient.set_is_standby(true);
    recipient.set_sequence(++received_sequence_);
    relay_.relay_batch(batch);
    return relayed_sequence_ == received_sequence_;
  }

 private:
  void post_task(std::function<void()> task) override { task(); }
  TimePoint get_time() const override { return now_; }
  void log_event(std::string_view) override {}
  void relay_batch(NodeId, const proto::ChangeBatch& batch) override {
    relayed_sequence_ = batch.sequence();
  }
  void discard_store(SiteId) override {}
  bool is_store_discarded(SiteId) const override { return false; }
  std::shared_ptr<kv::MirrorStore> open_store(SiteId, bool) override { return nullptr; }
  void send_stream_message(NodeAddress, proto::StreamMessage) override {}

  TimePoint now_;
  std::uint64_t received_sequence_ = 0;
  std::uint64_t relayed_sequence_ = 0;
  MirrorOptions options_;
  BatchRelay relay_{2, options_, *this};
};

TEST_F(BatchRelayTest, JoinsFrequentBatches) {
  int relayed_count = 0;
  for (Duration time = 0ms; time < 10 * standby_interval; time += 20ms)
    relayed_count += is_relayed_at(time) ? 1 : 0;
  EXPECT_EQ(relayed_count, 10);
}

TEST_F(BatchRelayTest, HoldsNoBatchOfAnIdleSource) {
  for (int index = 0; index < 10; ++index) {
    const Duration jitter = index % 2 == 0 ? 1ms : -1ms;
    EXPECT_TRUE(is_relayed_at(index * standby_interval + jitter)) << index;
  }
}

}  // namespace
}  // namespace interlock::mirror

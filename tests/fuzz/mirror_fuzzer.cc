// A mirror's decoders: its stored state, the change stream, and copied pages.
//
// The input is a MirrorState and a CopyReply, each after its size, and then a LogPage whose
// entries become the stream's batches. The fuzzer supplies the ids that make them acceptable.

#include <cstdint>
#include <memory>
#include <utility>

#include "base/error.h"
#include "base/serialization.h"
#include "kv/varint.h"
#include "mirror/compression.h"
#include "mirror/mirror_service.h"
#include "site/log_page.h"
#include "support/event_loop.h"
#include "support/memory_row_store.h"

namespace interlock::mirror {
namespace {

constexpr NodeAddress source{2, 1};

class MirrorHost final : public MirrorEnvironment {
 public:
  explicit MirrorHost(std::string_view state) {
    disk_.checkpoint.state = state;
    rows_ = std::make_shared<support::MemoryRowStore>(disk_, disk_environment_);
    service_->configure_mirrors({.key_spaces = {2ULL << 56, 3ULL << 56},
                                 .sources = {source.site},
                                 .source_nodes = {0, 0, 1}});
    loop_.run_for(1ms);
  }

  void send_batch(proto::ChangeBatch::Kind kind, const proto::LogPage::Entry& entry) {
    proto::StreamMessage message;
    proto::ChangeBatch& batch = *message.mutable_batch();
    batch.set_subscription_id(subscription_id_);
    batch.set_sequence(++batch_count_);
    batch.set_kind(kind);
    batch.set_entry(entry.payload());
    batch.set_uncompressed_bytes(compress_bytes(*batch.mutable_entry()));
    batch.mutable_position()->set_index(entry.position().index());
    deliver_message(std::move(message));
  }

  void send_copy_reply(std::string_view encoded) {
    proto::StreamMessage message;
    if (!parse_message(encoded, *message.mutable_copy_reply())) return;
    message.mutable_copy_reply()->set_request_id(request_id_);
    deliver_message(std::move(message));
  }

 private:
  void deliver_message(proto::StreamMessage message) {
    service_->receive_message(source, std::move(message));
    loop_.run_for(10ms);
  }

  void post_task(std::function<void()> task) override { loop_.schedule_task({}, std::move(task)); }
  TimePoint get_time() const override { return loop_.get_time(); }
  void send_stream_message(NodeAddress, proto::StreamMessage message) override {
    if (message.has_subscription()) subscription_id_ = message.subscription().subscription_id();
    if (message.has_copy_request()) request_id_ = message.copy_request().request_id();
  }
  std::shared_ptr<kv::RowStore> open_store(SiteId, bool) override { return rows_; }
  void discard_store(SiteId) override { is_discarded_ = true; }
  bool is_store_discarded(SiteId) const override { return is_discarded_; }
  void log_event(std::string_view) override {}

  support::EventLoop loop_;
  Random random_{1};
  support::RowContents disk_;
  const support::DiskEnvironment disk_environment_{
      std::bind_front(&support::EventLoop::schedule_task, &loop_), [] { return 1ms; }, random_};
  std::shared_ptr<kv::RowStore> rows_;
  bool is_discarded_ = false;
  std::uint64_t subscription_id_ = 0;
  std::uint64_t request_id_ = 0;
  std::uint64_t batch_count_ = 0;
  MirrorSet views_{1};
  const std::unique_ptr<MirrorService> service_ =
      create_mirror_service({.own_site = 1}, views_, *this);
};

}  // namespace
}  // namespace interlock::mirror

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace interlock;
  const google::protobuf::LogSilencer silencer;
  std::string_view input(reinterpret_cast<const char*>(data), size);
  std::string_view state;
  std::string_view copy_reply;
  try {
    state = kv::consume_field(input);
    copy_reply = kv::consume_field(input);
  } catch (const Error&) {
    return 0;
  }
  proto::LogPage page;
  if (!parse_message(input, page)) return 0;
  // No input may throw: that would stop the node.
  mirror::MirrorHost host(state);
  host.send_batch(proto::ChangeBatch::LAST_PREPARES, {});
  host.send_copy_reply(copy_reply);
  for (const proto::LogPage::Entry& entry : page.entries())
    host.send_batch(proto::ChangeBatch::CHANGES, entry);
  return 0;
}

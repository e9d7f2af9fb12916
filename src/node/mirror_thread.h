#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "mirror/mirror_service.h"
#include "net/event_loop.h"
#include "node/settings.h"

namespace interlock::node {

// The thread that keeps a node's mirrors, with their stores. It sleeps while no table is mirrored.
class MirrorThread final : private mirror::MirrorEnvironment {
 public:
  // Called on this thread.
  using Sender = std::function<void(NodeAddress destination, proto::StreamMessage)>;

  MirrorThread(SiteId own_site, SiteId site_count, std::filesystem::path directory,
               const Settings& settings, mirror::MirrorSet& views, Sender send_message);
  ~MirrorThread() override { stop(); }

  mirror::MirrorService& get_service() { return *service_; }
  void start();
  // Ends the thread and waits for it.
  void stop();

 private:
  void post_task(std::function<void()> task) override { loop_.post(std::move(task)); }
  TimePoint get_time() const override { return net::read_clock(); }
  void send_stream_message(NodeAddress destination, proto::StreamMessage message) override {
    send_message_(destination, std::move(message));
  }
  kv::RowStore* open_store(SiteId source, bool may_create) override;
  bool has_free_space() const override;
  void log_event(std::string_view message) override;

  const std::filesystem::path directory_;
  const storage::RowStoreOptions store_options_;
  const Sender send_message_;
  net::EventLoop loop_;
  std::vector<std::unique_ptr<kv::RowStore>> stores_;
  const std::unique_ptr<mirror::MirrorService> service_;
  std::jthread thread_;
};

}  // namespace interlock::node

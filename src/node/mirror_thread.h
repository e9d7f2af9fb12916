#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "mirror/mirror_service.h"
#include "node/mirror_stores.h"
#include "node/network_thread.h"
#include "node/settings.h"

namespace interlock::node {

// The thread that receives the change streams and keeps a node's mirrors.
class MirrorThread final : private mirror::MirrorEnvironment {
 public:
  struct Resources {
    const net::TlsContext& tls;
    net::PeerNetworkOptions network;
    SiteId site_count;  // At the start. The memory is divided among them.
    std::filesystem::path directory;
    mirror::MirrorSet& views;
    // Called on this thread.
    std::function<void(NodeAddress destination, proto::StreamMessage)> send_message;
  };

  MirrorThread(const Resources& resources, const Settings& settings);
  ~MirrorThread() override { thread_.stop(); }

  mirror::MirrorService& get_service() { return *service_; }
  NetworkThread& get_thread() { return thread_; }
  const NetworkThread& get_thread() const { return thread_; }
  void start();

 private:
  void post_task(std::function<void()> task) override { thread_.get_loop().post(std::move(task)); }
  TimePoint get_time() const override { return net::read_clock(); }
  void send_stream_message(NodeAddress destination, proto::StreamMessage message) override {
    send_message_(destination, std::move(message));
  }
  void relay_batch(NodeId node, const proto::ChangeBatch& batch) override;
  std::shared_ptr<kv::MirrorStore> open_store(SiteId source, bool may_create) override {
    return stores_.open_store(source, may_create, get_time());
  }
  void forget_required_space() override { stores_.forget_required_space(); }
  void set_standby(bool is_standby) override { stores_.set_standby(is_standby); }
  void discard_store(SiteId source) override { stores_.discard_store(source); }
  bool is_store_discarded(SiteId source) const override {
    return stores_.is_store_discarded(source);
  }
  void log_event(std::string_view message) override;

  void receive_message(NodeAddress source, std::string_view payload);

  const SiteId site_;
  const std::function<void(NodeAddress, proto::StreamMessage)> send_message_;
  NetworkThread thread_;
  MirrorStores stores_;
  const std::unique_ptr<mirror::MirrorService> service_;
};

}  // namespace interlock::node

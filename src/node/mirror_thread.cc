#include "node/mirror_thread.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "node/threads.h"
#include "proto/peer.pb.h"
#include "site/replica.h"

namespace interlock::node {
namespace {

constexpr std::size_t min_share_bytes = std::size_t{32} << 20;

// Returns one source's share of a budget for all of a node's mirrors.
std::size_t divide_budget(std::size_t byte_count, SiteId site_count) {
  return std::max(min_share_bytes, byte_count / std::max<std::size_t>(site_count - 1, 1));
}

mirror::MirrorOptions make_mirror_options(SiteId own_site, SiteId site_count) {
  mirror::MirrorOptions options{.own_site = own_site, .seed = generate_seed()};
  options.versions.max_recent_bytes = divide_budget(options.versions.max_recent_bytes, site_count);
  options.versions.max_held_bytes = divide_budget(options.versions.max_held_bytes, site_count);
  return options;
}

}  // namespace

MirrorThread::MirrorThread(const Resources& resources, const Settings& settings)
    : site_(resources.network.address.site),
      send_message_(resources.send_message),
      thread_(resources.tls, resources.network,
              std::bind_front(&MirrorThread::receive_message, this)),
      stores_(resources.directory,
              {.memory_bytes = divide_budget(settings.mirror_memory_bytes, resources.site_count),
               .scan_thread_count = settings.row_store.scan_thread_count},
              std::bind_front(&net::EventLoop::post, &thread_.get_loop())),
      service_(mirror::create_mirror_service(
          make_mirror_options(resources.network.address.site, resources.site_count),
          resources.views, *this)) {
  thread_.get_loop().set_tick_interval(settings.max_tick_interval);
}

void MirrorThread::start() {
  thread_.start("mirror", std::bind_front(&MirrorStores::maintain_stores, &stores_));
}

void MirrorThread::receive_message(NodeAddress source, std::string_view payload) {
  if (auto message = parse_peer_message(source, payload)) {
    service_->receive_message(source, std::move(*message->mutable_stream()));
  }
}

void MirrorThread::relay_batch(NodeId node, const proto::ChangeBatch& batch) {
  proto::PeerMessage message;
  *message.mutable_stream()->mutable_batch() = batch;
  thread_.get_network().send_message({site_, node},
                                     static_cast<std::uint8_t>(site::StreamKind::changes), message);
}

void MirrorThread::log_event(std::string_view message) { spdlog::info("{}", message); }

}  // namespace interlock::node

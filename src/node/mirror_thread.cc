#include "node/mirror_thread.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "node/threads.h"

namespace interlock::node {
namespace {

constexpr std::size_t min_share_bytes = std::size_t{32} << 20;
// Copies leave this much of the disk free, or this share of it if that is less.
constexpr std::uintmax_t reserved_disk_bytes = std::uintmax_t{8} << 30;
constexpr std::uintmax_t reserved_disk_divisor = 20;

// Returns one source's share of a budget for all of a node's mirrors.
std::size_t divide_budget(std::size_t byte_count, SiteId site_count) {
  return std::max(min_share_bytes, byte_count / std::max<std::size_t>(site_count - 1, 1));
}

mirror::MirrorOptions make_mirror_options(SiteId own_site, SiteId site_count) {
  mirror::MirrorOptions options{
      .own_site = own_site, .site_count = site_count, .seed = generate_seed()};
  options.versions.max_recent_bytes = divide_budget(options.versions.max_recent_bytes, site_count);
  options.versions.max_held_bytes = divide_budget(options.versions.max_held_bytes, site_count);
  return options;
}

}  // namespace

MirrorThread::MirrorThread(SiteId own_site, SiteId site_count, std::filesystem::path directory,
                           const Settings& settings, mirror::MirrorSet& views, Sender send_message)
    : directory_(std::move(directory)),
      store_options_{.memory_bytes = divide_budget(settings.mirror_memory_bytes, site_count),
                     .scan_thread_count = settings.row_store.scan_thread_count},
      send_message_(std::move(send_message)),
      service_(
          mirror::create_mirror_service(make_mirror_options(own_site, site_count), views, *this)) {}

void MirrorThread::start() {
  thread_ = start_thread("mirror", [this] { loop_.run([this] { return get_time() + 1h; }); });
}

void MirrorThread::stop() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

kv::RowStore* MirrorThread::open_store(SiteId source, bool may_create) {
  const std::filesystem::path path = directory_ / fmt::format("site-{}", source);
  if (!may_create && !std::filesystem::exists(path)) return nullptr;
  std::filesystem::create_directories(directory_);
  const auto open_directory = [&] {
    return storage::open_row_store(path, store_options_,
                                   std::bind_front(&net::EventLoop::post, &loop_));
  };
  try {
    stores_.push_back(open_directory());
  } catch (const Error& error) {
    spdlog::warn("rebuilding the mirror of site {}: {}", source, error.what());
    std::filesystem::remove_all(path);
    stores_.push_back(open_directory());
  }
  return stores_.back().get();
}

bool MirrorThread::has_free_space() const {
  const std::filesystem::space_info disk = std::filesystem::space(directory_);
  return disk.available >= std::min(reserved_disk_bytes, disk.capacity / reserved_disk_divisor);
}

void MirrorThread::log_event(std::string_view message) { spdlog::info("{}", message); }

}  // namespace interlock::node

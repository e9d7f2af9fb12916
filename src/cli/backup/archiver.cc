#include "cli/backup/archiver.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/backup/archive_manifest.h"
#include "cli/common/log_follower.h"
#include "net/event_loop.h"
#include "site/log_page.h"

namespace interlock::cli {
namespace {

constexpr Duration poll_interval = 100ms;

SiteSet get_archived_sites(const kv::Topology& topology) {
  return topology.get_sites(kv::SiteState::copying, kv::SiteState::closed);
}

ArchiveManifest open_manifest(const std::filesystem::path& directory,
                              const kv::Topology& topology) {
  std::optional<ArchiveManifest> manifest = read_archive_manifest(directory);
  if (!manifest) {
    manifest = {generate_reader_id(), get_archived_sites(topology).get_max()};
    write_archive_manifest(directory, *manifest);
  }
  if (manifest->site_count > topology.sites.size()) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "the archive \"{}\" is of another cluster: it has {} sites, and this one has {}",
                directory.native(), manifest->site_count, topology.sites.size());
  }
  return *manifest;
}

// Runs a thread for each site. It learns of later sites from the steps in the logs.
class Archiver {
 public:
  Archiver(const std::vector<std::string>& connection_strings, const kv::Topology& topology,
           const std::filesystem::path& directory)
      : connections_(connection_strings, topology),
        directory_(directory),
        manifest_(open_manifest(directory, topology)),
        identity_{proto::LogReader::ARCHIVE, manifest_.reader_id, manifest_.site_count.get_value()},
        start_epoch_(topology.epoch),
        known_sites_(get_archived_sites(topology)) {}

  ~Archiver() {
    for (auto& [site, thread] : threads_) thread.request_stop();
  }

  [[noreturn]] void run_threads() {
    // Another cluster refuses the stored positions. That must precede the files of any new site.
    const SiteSet first_sites = known_sites_ & SiteSet::from_count(manifest_.site_count);
    for (std::unique_lock lock(mutex_);; has_changed_.wait(lock)) {
      if (failure_) std::rethrow_exception(failure_);
      const bool is_accepted = !registered_sites_.empty() || first_sites.empty();
      for (const SiteId site : is_accepted ? known_sites_ : first_sites) {
        threads_.try_emplace(
            site, [this, site](const std::stop_token& stop_token) { run_site(site, stop_token); });
      }
    }
  }

 private:
  void run_site(SiteId site, const std::stop_token& stop_token) {
    try {
      archive_until_retired(site, stop_token);
    } catch (...) {
      const std::lock_guard lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
      has_changed_.notify_all();
    }
  }

  void archive_until_retired(SiteId site, const std::stop_token& stop_token) {
    try {
      archive_site(site, stop_token);
    } catch (const Error& error) {
      if (error.code != site_retired) throw;
      fmt::print(stderr, "Site {} is retired.\n", site);
      record_registration(site);
    }
  }

  void archive_site(SiteId site, const std::stop_token& stop_token) {
    LogFollower follower({connections_, site, stop_token}, identity_);
    ArchiveWriter writer(directory_, site);
    // A backup may lack an added site, which is then restored from its whole log.
    proto::LogPosition position = writer.get_position().value_or(proto::LogPosition());
    if (!writer.get_position() && site <= manifest_.site_count)
      position = follower.find_start(true).start();
    ReaderProgress progress;
    for (bool is_first_page = true; !stop_token.stop_requested(); is_first_page = false) {
      progress.needed_index = position.index();
      const TimePoint request_time = net::read_clock();
      proto::LogPage page = follower.read_entries(position, progress);
      page.set_received_time_us(net::read_wall_clock().time_since_epoch().count());
      record_steps(find_topology_steps(page));
      if (!page.entries().empty() || page.closed_timestamp() != 0) writer.append_page(page);
      if (is_first_page) {
        fmt::print(stderr, "Archiving site {} after index {}.\n", site, position.index());
        record_registration(site);
      }
      position = make_end_position(page);
      progress.processed_time_us = find_end_time_us(page);
      if (page.is_final()) break;
      if (!page.has_more()) std::this_thread::sleep_until(request_time + poll_interval);
    }
    // It is repeated, because a new leader may not have heard it.
    progress.needed_index = site::released_index;
    for (; !stop_token.stop_requested(); std::this_thread::sleep_for(poll_interval))
      follower.send_heartbeat(position, progress);
  }

  // The steps are durable before their page is, so a restart cannot skip one.
  void record_steps(StepsByEpoch steps) {
    if (steps.empty()) return;
    const std::lock_guard lock(mutex_);
    for (const auto& [epoch, step] : steps) {
      if (epoch > start_epoch_) known_sites_ = known_sites_ | get_archived_sites(step.topology);
    }
    manifest_.steps.merge(steps);
    write_archive_manifest(directory_, manifest_);
    has_changed_.notify_all();
  }

  // Each site after `last_site` inherits this reader, so that stays below any unregistered site.
  void record_registration(SiteId site) {
    const std::lock_guard lock(mutex_);
    registered_sites_.insert(site);
    if (registered_sites_ == known_sites_) identity_.last_site = known_sites_.get_max();
    has_changed_.notify_all();
  }

  ConnectionList connections_;
  const std::filesystem::path directory_;
  ArchiveManifest manifest_;
  ReaderIdentity identity_;
  const std::uint64_t start_epoch_;
  std::mutex mutex_;  // Guards manifest_.steps, and the members below.
  std::condition_variable has_changed_;
  SiteSet known_sites_;
  SiteSet registered_sites_;  // They have answered, or are retired.
  std::exception_ptr failure_;
  std::map<SiteId, std::jthread> threads_;
};

}  // namespace

void archive_cluster(const std::vector<std::string>& connection_strings,
                     const std::filesystem::path& directory) {
  const kv::Topology topology = fetch_topology(connection_strings);
  storage::create_durable_directory(directory);
  const storage::File lock_file(directory / "lock", O_RDWR | O_CREAT);
  if (!lock_file.try_lock()) {
    throw_error(error_code::object_not_in_prerequisite_state,
                "another process is archiving to \"{}\"", directory.native());
  }
  Archiver(connection_strings, topology, directory).run_threads();
}

}  // namespace interlock::cli

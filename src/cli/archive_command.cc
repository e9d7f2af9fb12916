#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/commands.h"
#include "cli/common/log_follower.h"
#include "cli/connection_options.h"
#include "net/event_loop.h"
#include "site/log_page.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration topology_poll_interval = 1s;

struct ArchiveArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

// Returns once it has the whole log of a site that is among `closed_sites`.
void archive_site(const std::filesystem::path& directory, SiteId site, LogFollower& follower,
                  const std::atomic<SiteSet>& closed_sites, const std::stop_token& stop_token) {
  ArchiveWriter writer(directory, site);
  proto::LogPosition position =
      writer.get_position() ? *writer.get_position() : follower.find_start(true).start();
  ReaderProgress progress;
  for (bool is_first_page = true; !stop_token.stop_requested(); is_first_page = false) {
    const bool is_closed = closed_sites.load().contains(site);
    progress.needed_index = position.index();
    const TimePoint request_time = net::read_clock();
    proto::LogPage page = follower.read_entries(position, progress);
    page.set_received_time_us(net::read_wall_clock().time_since_epoch().count());
    if (!page.entries().empty() || page.closed_timestamp() != 0) writer.append_page(page);
    if (is_first_page)
      fmt::print(stderr, "Archiving site {} after index {}.\n", site, position.index());
    position = make_end_position(page);
    progress.processed_time_us = find_end_time_us(page);
    if (!page.has_more() && is_closed) return;
    if (!page.has_more()) std::this_thread::sleep_until(request_time + poll_interval);
  }
}

// Runs a thread for each site that has data, now or later.
class Archiver {
 public:
  Archiver(const ClusterEndpoints& endpoints, std::filesystem::path directory,
           std::uint32_t reader_id)
      : endpoints_(endpoints), directory_(std::move(directory)), reader_id_(reader_id) {}
  ~Archiver() {
    for (auto& [site, thread] : threads_) thread.request_stop();
  }

  [[noreturn]] void follow_sites(kv::Topology topology) {
    for (std::optional<SqlConnection> connection;;) {
      closed_sites_ = topology.get_sites(kv::SiteState::closed, kv::SiteState::closed);
      for (const SiteId site : topology.get_data_sites()) {
        threads_.try_emplace(site, [this, site](const std::stop_token& stop_token) {
          follow_site(site, stop_token);
        });
      }
      std::unique_lock lock(mutex_);
      if (has_failed_.wait_for(lock, topology_poll_interval,
                               [this] { return failure_ != nullptr; }))
        std::rethrow_exception(failure_);
      lock.unlock();
      try {
        topology = endpoints_.fetch_topology(connection);
      } catch (const Error&) {
        continue;  // The sites' threads report the cause.
      }
    }
  }

 private:
  void follow_site(SiteId site, const std::stop_token& stop_token) try {
    LogFollower follower({endpoints_, site, stop_token}, proto::LogReader::ARCHIVE, reader_id_);
    try {
      archive_site(directory_, site, follower, closed_sites_, stop_token);
      follower.release_log(stop_token);
    } catch (const Error& error) {
      if (error.code != error_code::invalid_parameter_value ||
          endpoints_.fetch_topology().get_sites().contains(site))
        throw;
    }
    if (!stop_token.stop_requested()) fmt::print(stderr, "Site {} is retired.\n", site);
  } catch (...) {
    const std::lock_guard lock(mutex_);
    if (!failure_) failure_ = std::current_exception();
    has_failed_.notify_all();
  }

  const ClusterEndpoints& endpoints_;
  const std::filesystem::path directory_;
  const std::uint32_t reader_id_;
  std::atomic<SiteSet> closed_sites_;
  std::mutex mutex_;  // Guards failure_.
  std::condition_variable has_failed_;
  std::exception_ptr failure_;
  std::map<SiteId, std::jthread> threads_;
};

void run_archive(const ArchiveArguments& arguments) {
  const ClusterEndpoints endpoints(arguments.connection.list_connection_strings());
  const kv::Topology topology = endpoints.fetch_topology();
  const std::filesystem::path directory = arguments.output_directory;
  try {
    storage::create_durable_directory(directory);
    const storage::File lock_file(directory / "lock", O_RDWR | O_CREAT);
    if (!lock_file.try_lock()) {
      throw_error(error_code::object_not_in_prerequisite_state,
                  "another process is archiving to \"{}\"", directory.native());
    }
    const std::uint32_t reader_id =
        open_archive_manifest(directory, topology.get_founding_site_count());
    Archiver(endpoints, directory, reader_id).follow_sites(topology);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot write the archive: {}", error.cause);
  } catch (Error& error) {
    if (error.code == site::invalid_position) {
      error.hint = "Start a new archive in an empty directory, and then take a new backup.";
    }
    throw;
  }
}

}  // namespace

void add_archive_command(CLI::App& application) {
  const auto arguments = std::make_shared<ArchiveArguments>();
  CLI::App* command = application.add_subcommand(
      "archive", "Copy every site's log continuously, for restore --to-time");
  arguments->connection.add_options(*command);
  command
      ->add_option("--output-dir", arguments->output_directory,
                   "A new directory, or the archive to continue")
      ->required();
  command->callback([arguments] { run_archive(*arguments); });
}

}  // namespace interlock::cli

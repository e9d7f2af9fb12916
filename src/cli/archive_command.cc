#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/commands.h"
#include "cli/common/log_follower.h"
#include "cli/common/parallel.h"
#include "cli/connection_options.h"
#include "net/event_loop.h"
#include "site/log_page.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

constexpr Duration poll_interval = 100ms;

struct ArchiveArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

void archive_site(const std::filesystem::path& directory, SiteId site, LogFollower follower,
                  const std::stop_token& stop_token) {
  ArchiveWriter writer(directory, site);
  proto::LogPosition position =
      writer.get_position() ? *writer.get_position() : follower.find_start(true).start();
  ReaderProgress progress;
  for (bool is_first_page = true; !stop_token.stop_requested(); is_first_page = false) {
    progress.needed_index = position.index();
    const TimePoint request_time = net::read_clock();
    proto::LogPage page = follower.read_entries(position, progress);
    page.set_received_time_us(net::read_wall_clock().time_since_epoch().count());
    if (!page.entries().empty() || page.closed_timestamp() != 0) writer.append_page(page);
    if (is_first_page)
      fmt::print(stderr, "Archiving site {} after index {}.\n", site, position.index());
    position = make_end_position(page);
    progress.processed_time_us = find_end_time_us(page);
    if (!page.has_more()) std::this_thread::sleep_until(request_time + poll_interval);
  }
}

void run_archive(const ArchiveArguments& arguments) {
  const ClusterEndpoints endpoints(arguments.connection.list_connection_strings());
  const SiteId site_count = endpoints.fetch_site_count();
  const std::filesystem::path directory = arguments.output_directory;
  try {
    storage::create_durable_directory(directory);
    const storage::File lock_file(directory / "lock", O_RDWR | O_CREAT);
    if (!lock_file.try_lock()) {
      throw_error(error_code::object_not_in_prerequisite_state,
                  "another process is archiving to \"{}\"", directory.native());
    }
    const std::uint32_t reader_id = open_archive_manifest(directory, site_count);
    run_until_failure(site_count, [&](std::size_t index, const std::stop_token& stop_token) {
      archive_site(directory, index + 1,
                   {{endpoints, index + 1, stop_token}, proto::LogReader::ARCHIVE, reader_id},
                   stop_token);
    });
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

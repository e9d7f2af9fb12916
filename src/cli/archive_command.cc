#include <fcntl.h>
#include <fmt/format.h>

#include <atomic>
#include <thread>

#include "base/error.h"
#include "cli/backup/archive_directory.h"
#include "cli/commands.h"
#include "cli/common/log_follower.h"
#include "cli/common/parallel.h"
#include "cli/connection_options.h"
#include "net/event_loop.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

constexpr Duration poll_interval = 100ms;

struct ArchiveArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

void archive_site(const ArchiveArguments& arguments, std::vector<std::string> connection_strings,
                  SiteId site, const std::atomic<bool>& has_failed) {
  ArchiveWriter writer(arguments.output_directory, site);
  LogFollower follower(std::move(connection_strings), site, [&] { return has_failed.load(); });
  proto::StreamPosition position =
      writer.get_position() ? *writer.get_position() : follower.find_start(true).start();
  for (bool is_first_page = true; !has_failed; is_first_page = false) {
    proto::LogPage page = follower.read_entries(position, position.index());
    page.set_received_time_us(net::read_wall_clock().time_since_epoch().count());
    if (!page.entries().empty() || page.closed_timestamp() != 0) writer.append_page(page);
    if (is_first_page)
      fmt::print(stderr, "Archiving site {} after index {}.\n", site, position.index());
    position = get_end_position(page);
    std::this_thread::sleep_for(!page.has_more()         ? poll_interval
                                : page.entries().empty() ? poll_interval / 20
                                                         : Duration(0));
  }
}

void run_archive(const ArchiveArguments& arguments) {
  const std::vector<std::string> connection_strings =
      arguments.connection.list_connection_strings();
  const SiteId site_count = fetch_site_count(connection_strings.front());
  const std::filesystem::path directory = arguments.output_directory;
  try {
    storage::create_durable_directory(directory);
    const storage::File lock_file(directory / "lock", O_RDWR | O_CREAT);
    if (!lock_file.try_lock()) {
      throw_error(error_code::object_not_in_prerequisite_state,
                  "another process is archiving to \"{}\"", directory.native());
    }
    std::atomic<bool> has_failed = false;
    run_in_parallel(site_count, [&](std::size_t index) {
      try {
        archive_site(arguments, connection_strings, index + 1, has_failed);
      } catch (...) {
        if (!has_failed.exchange(true)) throw;
      }
    });
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot write the archive: {}", error.cause);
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

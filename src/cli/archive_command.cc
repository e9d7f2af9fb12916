#include "base/error.h"
#include "cli/backup/archiver.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "site/log_page.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

struct ArchiveArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

void run_archive(const ArchiveArguments& arguments) {
  try {
    archive_cluster(arguments.connection.list_connection_strings(), arguments.output_directory);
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

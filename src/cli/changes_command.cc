#include <memory>

#include "cli/changes/change_feed.h"
#include "cli/commands.h"
#include "cli/connection_options.h"

namespace interlock::cli {

void add_changes_command(CLI::App& application) {
  const auto connection = std::make_shared<ConnectionOptions>();
  const auto options = std::make_shared<FeedOptions>();
  CLI::App* command = application.add_subcommand(
      "changes", "Print committed transactions as JSON lines, in timestamp order");
  connection->add_options(*command);
  CLI::Option* cursor =
      command->add_option("--cursor", options->cursor,
                          "Resume after the line with this cursor, instead of starting now");
  command
      ->add_flag("--initial-scan", options->has_initial_scan,
                 "First print every table and row, as of the timestamp at which the feed starts")
      ->excludes(cursor);
  command->callback(
      [connection, options] { print_changes(connection->list_connection_strings(), *options); });
}

}  // namespace interlock::cli

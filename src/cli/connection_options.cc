#include "cli/connection_options.h"

#include "cli/common/connection_string.h"
#include "cli/local/local_cluster.h"

namespace interlock::cli {

void ConnectionOptions::add_options(CLI::App& command) {
  CLI::Option* url = command.add_option(
      "--url", urls_, "A libpq URL or connection string. Default: the PG* environment variables");
  url->allow_extra_args(false);
  CLI::Option* directory =
      command.add_option("--data-dir", local_directory_, "Connect to this local cluster instead")
          ->excludes(url);
  command
      .add_option("--database", local_database_,
                  "With --data-dir: a database other than the initial one")
      ->needs(directory);
}

std::vector<std::string> ConnectionOptions::list_connection_strings() const {
  if (local_directory_.empty()) return urls_.empty() ? std::vector<std::string>{""} : urls_;
  std::vector<std::string> strings = LocalCluster(local_directory_).list_connection_strings();
  for (std::string& text : strings) {
    if (!local_database_.empty()) text += " dbname=" + quote_parameter(local_database_);
  }
  return strings;
}

}  // namespace interlock::cli

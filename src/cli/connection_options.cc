#include "cli/connection_options.h"

#include "cli/local/local_cluster.h"

namespace interlock::cli {

void ConnectionOptions::add_options(CLI::App& command) {
  CLI::Option* url = command.add_option(
      "--url", urls_, "A libpq URL or connection string. Default: the PG* environment variables");
  url->allow_extra_args(false);
  command.add_option("--data-dir", local_directory_, "Connect to this local cluster instead")
      ->excludes(url);
}

std::vector<std::string> ConnectionOptions::list_connection_strings() const {
  if (!local_directory_.empty()) return LocalCluster(local_directory_).list_connection_strings();
  return urls_.empty() ? std::vector<std::string>{""} : urls_;
}

}  // namespace interlock::cli

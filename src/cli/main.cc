#include <fmt/format.h>
#include <sys/resource.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <system_error>

#include "base/error.h"
#include "cli/commands.h"

namespace {

// The default soft limit of 1,024 descriptors is below the connection limit of a node.
void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argc, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  // libpq's own default sends the password and all data to any server. A URL or a service file
  // overrides the variable.
  setenv("PGSSLMODE", "verify-full", /*overwrite=*/0);

  CLI::App application("A serializable database for sites that are far apart.", "interlock");
  application.set_version_flag("--version", "interlock " INTERLOCK_VERSION);
  application.require_subcommand(1);
  interlock::cli::add_demo_command(application);
  interlock::cli::add_local_commands(application);
  interlock::cli::add_node_commands(application);
  interlock::cli::add_status_command(application);
  interlock::cli::add_topology_commands(application);
  interlock::cli::add_import_command(application);
  interlock::cli::add_backup_command(application);
  interlock::cli::add_archive_command(application);
  interlock::cli::add_site_restore_commands(application);
  interlock::cli::add_changes_command(application);
  interlock::cli::add_proxy_command(application);
  interlock::cli::add_path_checks(application);

  try {
    application.parse(argc, argv);
    if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0)
      throw std::system_error(errno, std::generic_category(), "stdout");
    return EXIT_SUCCESS;
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  } catch (const interlock::Error& error) {
    fmt::print(stderr, "interlock: {}\n", error.message);
    for (const std::string& line : {error.detail, error.hint}) {
      if (!line.empty()) fmt::print(stderr, "{}\n", line);
    }
  } catch (const std::exception& error) {
    fmt::print(stderr, "interlock: {}\n", error.what());
  }
  return EXIT_FAILURE;
}

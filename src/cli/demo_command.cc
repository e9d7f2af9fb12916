#include "cli/commands.h"
#include "cli/demo/demo.h"

namespace interlock::cli {

void add_demo_command(CLI::App& application) {
  const auto options = std::make_shared<DemoOptions>();
  CLI::App* command = application.add_subcommand(
      "demo", "Book rail cargo on a temporary local cluster, with live figures");
  add_local_cluster_options(*command, options->cluster);
  command
      ->add_option("--clients", options->clients_per_site,
                   "At each site. Default: 10 to 300, by cores")
      ->check(CLI::Range(1, 1000));
  command->add_option("--seconds", options->duration_seconds,
                      "How long to book. Default: 600 on a terminal, otherwise 30");
  command->add_option("--destroy-region", options->destroyed_region,
                      "Kill this region's nodes and delete their disks while it books. The default "
                      "of --survival is then standby");
  command->callback([options] { run_demo(*options); });
}

}  // namespace interlock::cli

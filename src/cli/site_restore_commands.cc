#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/backup/restore_planner.h"
#include "cli/commands.h"
#include "cli/common/parallel.h"
#include "cli/connection_options.h"
#include "cli/local/local_cluster.h"
#include "net/event_loop.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

constexpr Duration node_poll_interval = 50ms;
constexpr Duration progress_interval = 10s;

struct SiteRestoreArguments {
  ConnectionOptions connection;
  std::vector<SiteId> sites;
  NodeAddress address;
  std::string data_directory;
  std::string config_path;
  std::string plan_path;
  std::string backup_directory;
  std::optional<std::string> archive_directory;

  RestoreSources get_sources() const { return {backup_directory, archive_directory}; }
  absl::btree_set<SiteId> get_sites() const { return {sites.begin(), sites.end()}; }
};

void print_fenced_sites(const proto::RestorePlan& plan) {
  for (const proto::RestorePlan::Site& planned : plan.sites()) {
    fmt::print("Fenced site {}. Restoring it to {}.\n", planned.site(),
               planned.last_time_us() == 0
                   ? "the backup"
                   : format_recovery_time(WallTime(Duration(planned.last_time_us()))));
  }
  std::fflush(stdout);
}

void finish_restore(const ClusterEndpoints& endpoints, const LossReportOptions& options) {
  try {
    print_loss_report(endpoints, options);
  } catch (Error& error) {
    error.hint = "Once the site serves, `interlock list-losses` lists what it has lost.";
    throw;
  }
  for (const SiteId site : options.recovered_sites) fmt::print("Site {} serves.\n", site);
  fmt::print(
      "The view interlock_recovery_report lists what the recovery changed.\n"
      "Start a new archive in an empty directory, take a new backup, and start each change feed "
      "again with --initial-scan.\n");
}

void restore_sites(const SiteRestoreArguments& arguments) {
  const node::ClusterConfig config = node::load_config(arguments.config_path);
  const ClusterEndpoints endpoints(arguments.connection.list_connection_strings());
  RestorePlanner planner(config, endpoints, arguments.get_sources(), arguments.get_sites());
  try {
    // A path that cannot be written must fail before the fence.
    storage::File(arguments.plan_path, O_WRONLY | O_CREAT | O_EXCL);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "--plan must name a new file: {}", error.cause);
  }
  std::filesystem::remove(arguments.plan_path);
  const proto::RestorePlan& plan = planner.fence_sites();
  storage::replace_file(std::filesystem::absolute(arguments.plan_path),
                        storage::encode_checksummed(plan));
  fmt::print(
      "Wrote {}. On each node of site {}, run `interlock restore-node` with it, and then "
      "start the node.\n",
      arguments.plan_path, fmt::join(arguments.get_sites(), " and "));
  print_fenced_sites(plan);
  finish_restore(endpoints, {config.topology.get_data_sites(), arguments.get_sites(),
                             arguments.archive_directory, planner.get_prepared_writes()});
}

void restore_site_node(const SiteRestoreArguments& arguments) {
  proto::RestorePlan plan;
  try {
    storage::decode_checksummed(storage::read_file(arguments.plan_path), arguments.plan_path, plan);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot read the plan: {}", error.cause);
  }
  restore_planned_node(
      arguments.get_sources(), plan,
      {node::load_config(arguments.config_path), arguments.address, arguments.data_directory});
}

// The old directory may have the only copy of what the restore loses.
void move_old_directory(const std::filesystem::path& path, std::uint64_t restore_term) {
  if (!std::filesystem::exists(path) || std::filesystem::is_empty(path)) return;
  const std::string new_path = fmt::format("{}.before-term-{}", path.native(), restore_term);
  std::filesystem::rename(path, new_path);
  fmt::print("Moved the old data to {}.\n", new_path);
}

void restore_local_sites(const SiteRestoreArguments& arguments) {
  const LocalCluster cluster(arguments.data_directory);
  const node::ClusterConfig& config = cluster.get_config();
  std::vector<NodeAddress> addresses;
  for (const SiteId site : arguments.get_sites())
    std::ranges::copy(cluster.select_nodes(site), std::back_inserter(addresses));
  for (const NodeAddress address : addresses) {
    const kv::RegionId region = cluster.get_link_end(address).region;
    if (!cluster.open_partitions().has_region(region)) continue;
    throw std::runtime_error(
        fmt::format("region {} is partitioned, so site {} could not reach the others; run "
                    "`interlock local heal`",
                    region, address.site));
  }
  const ClusterEndpoints endpoints(cluster.list_connection_strings());
  RestorePlanner planner(config, endpoints, arguments.get_sources(), arguments.get_sites());
  const proto::RestorePlan& plan = planner.fence_sites();
  print_fenced_sites(plan);

  cluster.kill_nodes(addresses);
  for (const NodeAddress address : addresses)
    move_old_directory(cluster.get_data_directory(address), plan.restore_term());
  run_in_parallel(addresses.size(), [&](std::size_t index) {
    restore_planned_node(arguments.get_sources(), plan,
                         {config, addresses[index], cluster.get_data_directory(addresses[index])});
  });
  for (const SiteId site : arguments.get_sites()) cluster.open_partitions().erase_site(site);
  cluster.restart_nodes(addresses, false);

  const auto check_nodes = [&] {
    for (const NodeAddress address : addresses) {
      const Daemon daemon = cluster.get_node_daemon(address);
      if (daemon.find_pid()) continue;
      throw std::runtime_error(fmt::format("site {} node {} has exited; {}", address.site,
                                           address.node, daemon.describe_log()));
    }
  };
  for (TimePoint report_time = net::read_clock() + progress_interval;;
       std::this_thread::sleep_for(node_poll_interval)) {
    check_nodes();
    const std::vector<NodeHealth> nodes = fetch_health(config, addresses);
    // A draining site serves no client. The list of losses waits for the end of its recovery.
    const auto is_ready = [&](const NodeHealth& node) {
      return node.is_serving ||
             (node.is_reachable() && node.problem.empty() && node.recovery.empty() &&
              config.topology.get_site(node.address.site).state == kv::SiteState::draining);
    };
    if (std::ranges::all_of(nodes, is_ready)) break;
    for (const NodeHealth& health : nodes) {
      if (!health.problem.empty()) throw std::runtime_error(health.problem);
      if (health.recovery.empty() || net::read_clock() < report_time) continue;
      report_time = net::read_clock() + progress_interval;
      fmt::print(stderr, "Site {} is recovering: {}\n", health.address.site, health.recovery);
    }
  }
  finish_restore(endpoints,
                 {config.topology.get_data_sites(), arguments.get_sites(),
                  arguments.archive_directory, planner.get_prepared_writes(), check_nodes});
}

void list_losses(const SiteRestoreArguments& arguments) {
  const ClusterEndpoints endpoints(arguments.connection.list_connection_strings());
  print_loss_report(endpoints, {endpoints.fetch_topology().get_data_sites(), arguments.get_sites(),
                                arguments.archive_directory});
}

}  // namespace

void add_site_restore_commands(CLI::App& application) {
  const auto arguments = std::make_shared<SiteRestoreArguments>();
  const auto add_command = [&](CLI::App& parent, const char* name, const char* help, auto run) {
    CLI::App* command = parent.add_subcommand(name, help);
    command->callback([arguments, run] { run(*arguments); });
    command->add_option("--archive", arguments->archive_directory,
                        "The directory that `interlock archive` wrote");
    return command;
  };
  const auto add_required = [](CLI::App* command, const char* name, auto& value, const char* help) {
    command->add_option(name, value, help)->required();
  };
  constexpr const char* sites_help = "A lost site. Repeat it for sites that were lost together";

  CLI::App* local =
      add_command(*application.get_subcommand("local"), "restore-site",
                  "Rebuild a lost site from a backup, while the others run", restore_local_sites);
  add_required(local, "--data-dir", arguments->data_directory, "The cluster's directory");
  CLI::App* site =
      add_command(application, "restore-site",
                  "Fence a lost site, plan its restore, and wait until it serves", restore_sites);
  arguments->connection.add_options(*site);
  CLI::App* node = add_command(application, "restore-node",
                               "Create a node's data directory from the plan of restore-site",
                               restore_site_node);
  add_required(node, "--site", arguments->address.site, "The site, from 1");
  add_required(node, "--node", arguments->address.node, "The node in its site, from 1");
  add_required(node, "--data-dir", arguments->data_directory, "The node's data");
  add_required(site, "--plan", arguments->plan_path, "A new file, for restore-node");
  add_required(node, "--plan", arguments->plan_path, "The file that restore-site wrote");
  for (CLI::App* command : {site, node})
    add_required(command, "--config", arguments->config_path, "The cluster file");
  for (CLI::App* command : {local, site, node})
    add_required(command, "--backup", arguments->backup_directory, "The backup's directory");

  CLI::App* losses = add_command(
      application, "list-losses",
      "List the transactions that a site lost in its last restore or forced recovery", list_losses);
  arguments->connection.add_options(*losses);
  for (CLI::App* command : {local, site, losses})
    add_required(command, "--site", arguments->sites, sites_help);
}

}  // namespace interlock::cli

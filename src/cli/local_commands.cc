#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/local/connection_help.h"
#include "cli/local/local_changes.h"
#include "cli/local/local_cluster.h"
#include "kv/survival.h"

namespace interlock::cli {
namespace {

struct LocalArguments {
  std::string data_directory;
  LocalClusterOptions options;
  SiteId site = 0;
  std::optional<NodeId> node;
  std::optional<kv::RegionId> region;
  LocalAddition addition;
  NodeSet removed_nodes;
  LocalAddition site_addition{.node_count = 0};
  std::optional<SiteId> target_site;
  bool is_forced = false;
  bool is_wan_only = false;
  bool is_json = false;
  bool is_recovery_forced = false;
};

std::vector<NodeAddress> select_nodes(const LocalCluster& cluster,
                                      const LocalArguments& arguments) {
  return arguments.region ? cluster.select_region(*arguments.region)
                          : cluster.select_nodes(arguments.site, arguments.node);
}

nlohmann::ordered_json convert_pid(std::optional<pid_t> pid) {
  return pid ? nlohmann::ordered_json(*pid) : nullptr;
}

void print_status_json(const LocalCluster& cluster) {
  const node::ClusterConfig& config = cluster.get_config();
  auto nodes = nlohmann::ordered_json::array();
  for (const NodeHealth& health : cluster.get_status()) {
    nlohmann::ordered_json& node = nodes.emplace_back(convert_to_json(config, health));
    node["pid"] = convert_pid(cluster.get_node_daemon(health.address).find_pid());
    node["data_dir"] = cluster.get_data_directory(health.address);
    node["is_partitioned"] =
        cluster.open_partitions().is_cut_from_wan(cluster.get_link_end(health.address));
  }
  const nlohmann::ordered_json status = {
      {"user", config.administrator_name},
      {"password", cluster.get_directory().read_password()},
      {"database", config.database},
      {"nodes", nodes},
      {"rtt_ms", format_round_trip_range(cluster.read_round_trip_range())},
      {"survival", kv::get_survival_name(config.topology.survival)},
      {"proxy_pid", convert_pid(cluster.get_proxy_daemon().find_pid())}};
  fmt::print("{}\n", status.dump(2));
}

void print_status_table(const LocalCluster& cluster) {
  print_health_table(cluster.get_config(), cluster.get_status());
  const PartitionSet partitions = cluster.open_partitions();
  const auto is_cut = [&](NodeAddress node) {
    return partitions.is_cut_from_wan(cluster.get_link_end(node));
  };
  for (const SiteId site : cluster.get_config().topology.get_sites()) {
    const std::vector<NodeAddress> nodes = cluster.select_nodes(site);
    const bool is_site_cut = std::ranges::all_of(nodes, is_cut);
    if (is_site_cut) fmt::print("Site {} is partitioned.\n", site);
    for (const NodeAddress node : nodes) {
      const bool is_isolated = partitions.is_isolated(node);
      if (!is_isolated && (is_site_cut || !is_cut(node))) continue;
      fmt::print("Site {} node {} is cut off from all other {}.\n", site, node.node,
                 is_isolated ? "nodes" : "sites");
    }
  }
}

class LocalCommandBuilder {
 public:
  using ClusterAction = void (*)(const LocalCluster&, const LocalArguments&);

  explicit LocalCommandBuilder(CLI::App& parent) : parent_(parent) {}

  LocalArguments& get_arguments() const { return *arguments_; }

  void add_up_command() const {
    CLI::App* command = add_subcommand("up", "Create or restart a cluster, and wait until ready");
    add_local_cluster_options(*command, arguments_->options);
    CLI::Option* backup =
        command->add_option("--restore", arguments_->options.backup_directory,
                            "Start the new cluster from the backup in this directory");
    add_recovery_options(*command, backup, arguments_->options.recovery);
    command->callback([arguments = arguments_] {
      const auto cluster = LocalCluster::configure(arguments->data_directory, arguments->options);
      cluster.start(arguments->options.backup_directory.has_value());
      print_connection_help(cluster);
    });
  }

  CLI::App* add_cluster_command(const char* name, const char* help, ClusterAction action) const {
    return add_subcommand(name, help)->callback([action, arguments = arguments_] {
      action(LocalCluster(arguments->data_directory), *arguments);
    });
  }

  CLI::App* add_site_command(const char* name, const char* help, ClusterAction action) const {
    CLI::App* command = add_cluster_command(name, help, action);
    command->add_option("--site", arguments_->site, "The site, from 1")->required();
    return command;
  }

  CLI::App* add_node_command(const char* name, const char* help, ClusterAction action) const {
    CLI::App* command = add_cluster_command(name, help, action);
    CLI::App* scope = command->add_option_group("Scope")->require_option(1);
    CLI::Option* site = scope->add_option("--site", arguments_->site, "The site, from 1");
    scope->add_option("--region", arguments_->region, "All nodes of this region, from 1");
    command->add_option("--node", arguments_->node, "One node, from 1. Default: the whole site")
        ->needs(site);
    return command;
  }

 private:
  CLI::App* add_subcommand(const char* name, const char* help) const {
    CLI::App* command = parent_.add_subcommand(name, help);
    command->add_option("--data-dir", arguments_->data_directory, "The cluster's directory")
        ->required();
    return command;
  }

  CLI::App& parent_;
  std::shared_ptr<LocalArguments> arguments_ = std::make_shared<LocalArguments>();
};

void add_new_ports_option(CLI::App& command, LocalAddition& addition) {
  command
      .add_option("--base-port", addition.base_port,
                  "The first of 3 ports for each new node. Default: after the cluster's last")
      ->check(CLI::Range(1, UINT16_MAX));
}

void add_node_change_commands(const LocalCommandBuilder& builder) {
  LocalArguments& values = builder.get_arguments();
  CLI::App* addition = builder.add_site_command(
      "add-node", "Add a node to a site, and wait until it serves",
      [](auto& cluster, auto& arguments) {
        add_local_nodes(cluster, arguments.site, arguments.addition, arguments.removed_nodes);
      });
  addition->add_option("--nodes", values.addition.node_count, "The number of new nodes. Default: 1")
      ->check(CLI::Range(std::size_t{1}, kv::max_nodes_per_site));
  add_new_ports_option(*addition, values.addition);
  add_region_option(*addition, values.addition.region);
  add_node_set_option(*addition, "--replace", values.removed_nodes,
                      "The nodes to remove in the same change: NODE,...");
  CLI::App* removal = builder.add_site_command(
      "remove-node", "Remove a node from its site", [](auto& cluster, auto& arguments) {
        remove_local_nodes(cluster, arguments.site, arguments.removed_nodes);
      });
  add_node_set_option(*removal, "--node", values.removed_nodes, "One or more nodes: NODE,...")
      ->required();

  CLI::App* site_addition = builder.add_cluster_command(
      "add-site", "Add a site with the next number, and wait until it serves",
      [](auto& cluster, auto& arguments) { add_local_site(cluster, arguments.site_addition); });
  site_addition
      ->add_option("--nodes", values.site_addition.node_count,
                   "Default: as many as the first site has")
      ->check(CLI::Range(std::size_t{1}, kv::max_nodes_per_site));
  site_addition
      ->add_option("--base-port", values.site_addition.base_port,
                   "The first of 3 ports for each new node. Default: after the cluster's last")
      ->check(CLI::Range(1, UINT16_MAX));
  CLI::App* site_removal = builder.add_site_command(
      "remove-site", "Retire a site, and stop its nodes", [](auto& cluster, auto& arguments) {
        remove_local_site(cluster, arguments.site, arguments.target_site, arguments.is_forced);
      });
  add_site_removal_options(*site_removal, values.target_site, values.is_forced);
}

void add_survival_commands(const LocalCommandBuilder& builder) {
  LocalArguments& values = builder.get_arguments();
  CLI::App* survival = builder.add_cluster_command(
      "set-survival",
      "Change the survival of a region's loss, and add or remove the nodes that it needs",
      [](auto& cluster, auto& arguments) {
        set_local_survival(cluster, *arguments.options.survival, arguments.addition.base_port);
      });
  add_survival_option(*survival, "survival", values.options.survival, "none, voters or standby")
      ->required();
  CLI::App* move = builder.add_site_command(
      "move-site", "Give a site another home region, and wait until it serves there",
      [](auto& cluster, auto& arguments) {
        move_local_site(cluster, arguments.site, *arguments.region, arguments.addition.base_port);
      });
  add_region_option(*move, values.region)->required()->description("Its new home region");
  for (CLI::App* command : {survival, move}) add_new_ports_option(*command, values.addition);
}

}  // namespace

void add_local_cluster_options(CLI::App& command, LocalClusterOptions& options) {
  command.add_option("--sites", options.site_count, "Default: 8")
      ->check(CLI::Range(SiteId{1}, max_site_count));
  command.add_option("--nodes-per-site", options.nodes_per_site, "Default: 3")
      ->check(CLI::Range(NodeId{1}, NodeId{kv::max_nodes_per_site}));
  add_survival_option(command, "--survival", options.survival,
                      "With voters, each site has at least 3 nodes, in three regions. With "
                      "standby, it has one more node, in the next region. Default: none");
  command.add_option_function<std::string>(
      "--rtt-ms",
      [&](const std::string& text) { options.round_trip_range = parse_round_trip_range(text); },
      "The range of round-trip times between sites. Default: 80:120");
  command
      .add_option("--base-port", options.base_port,
                  "The first of 3 ports for each node and 1 for the proxy. Default: 6400")
      ->check(CLI::Range(1, UINT16_MAX));
  command.add_option("--set", options.settings, "A setting: [site.S.]KEY=VALUE");
}

void add_local_commands(CLI::App& application) {
  const LocalCommandBuilder builder(
      *application.add_subcommand("local", "Run a cluster on this machine, with WAN delay")
           ->require_subcommand(1));
  builder.add_up_command();
  builder
      .add_cluster_command("status", "List the nodes, with each site's leader first",
                           [](auto& cluster, auto& arguments) {
                             (arguments.is_json ? print_status_json : print_status_table)(cluster);
                           })
      ->add_flag("--json", builder.get_arguments().is_json, "Print JSON, with the password");
  builder.add_cluster_command("down", "Stop all processes, and keep the data",
                              [](auto& cluster, auto&) { cluster.stop(); });
  add_node_change_commands(builder);
  add_survival_commands(builder);
  builder
      .add_node_command(
          "partition", "Silently drop the traffic into and out of a region, site or node",
          [](auto& cluster, auto& arguments) {
            if (arguments.region) return cluster.partition_region(*arguments.region);
            if (!arguments.node) return cluster.partition_site(arguments.site);
            cluster.partition_node({arguments.site, *arguments.node}, arguments.is_wan_only);
          })
      ->add_flag("--wan-only", builder.get_arguments().is_wan_only,
                 "The node still reaches the nodes of its own region")
      ->needs("--node");
  builder.add_cluster_command("heal", "End all partitions",
                              [](auto& cluster, auto&) { cluster.open_partitions().clear(); });
  builder.add_node_command("kill", "End nodes with SIGKILL", [](auto& cluster, auto& arguments) {
    cluster.kill_nodes(select_nodes(cluster, arguments));
  });
  builder
      .add_node_command("restart", "Start nodes, after a graceful stop if they are running",
                        [](auto& cluster, auto& arguments) {
                          cluster.restart_nodes(select_nodes(cluster, arguments),
                                                arguments.is_recovery_forced);
                        })
      ->add_flag("--force-recovery", builder.get_arguments().is_recovery_forced,
                 "As for `interlock node`");
  builder.add_node_command("pause", "Send SIGSTOP to nodes", [](auto& cluster, auto& arguments) {
    cluster.signal_nodes(select_nodes(cluster, arguments), SIGSTOP);
  });
  builder.add_node_command("resume", "Send SIGCONT to nodes", [](auto& cluster, auto& arguments) {
    cluster.signal_nodes(select_nodes(cluster, arguments), SIGCONT);
  });
  builder
      .add_cluster_command("proxy", "Run the cluster's WAN proxy",
                           [](auto& cluster, auto&) { cluster.run_proxy(); })
      ->group("");  // Hidden: `up` starts it.
}

}  // namespace interlock::cli

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/common/address_parser.h"
#include "cli/topology/topology_client.h"
#include "kv/survival.h"

namespace interlock::cli {
namespace {

struct TopologyArguments {
  std::string config_path;
  SiteId site = 0;
  std::optional<std::string> added_nodes;
  std::optional<kv::RegionId> region;
  std::optional<kv::Survival> survival;
  NodeSet removed_nodes;
  std::optional<SiteId> target_site;
  bool is_forced = false;
  bool is_detached = false;
};

void print_start_instructions(const node::ClusterConfig& config, const std::string& config_path) {
  const std::vector<NodeAddress> addresses =
      config.topology.list_nodes(kv::NodeState::joining, kv::NodeState::joining);
  if (addresses.empty()) return;
  fmt::print(
      "Copy {}, and from {} ca.crt and the node's own certificate and key, to each new node as "
      "docs/operations.md describes. Do not bootstrap it. Run, as root:\n",
      config_path, config.certificate_directory.string());
  for (const auto [site, node] : addresses) {
    fmt::print(
        "\n  # On {0}, with site{1}-node{2}.crt and site{1}-node{2}.key\n"
        "  printf 'SITE={1}\\nNODE={2}\\n' > /etc/interlock/node.env\n",
        config.get_node({site, node}).host, site, node);
    fmt::print("  systemctl enable --now interlock\n");
  }
  fmt::print("\n");
}

void print_bootstrap_instructions(const node::ClusterConfig& config,
                                  const std::string& config_path) {
  for (const SiteId site :
       config.topology.get_sites(kv::SiteState::joining, kv::SiteState::joining)) {
    fmt::print(
        "Copy {}, and from {} ca.crt and the node's own certificate and key, to each new node as "
        "docs/operations.md describes. Run, as root:\n",
        config_path, config.certificate_directory.string());
    for (const NodeId node : config.topology.get_site(site).get_connected_nodes()) {
      fmt::print(
          "\n  # On {0}, with site{1}-node{2}.crt and site{1}-node{2}.key\n"
          "  printf 'SITE={1}\\nNODE={2}\\n' > /etc/interlock/node.env\n"
          "  runuser -u interlock -- interlock bootstrap --config /etc/interlock/cluster.toml "
          "--site {1} --node {2} --data-dir /var/lib/interlock\n"
          "  systemctl enable --now interlock\n",
          config.get_node({site, node}).host, site, node);
    }
    fmt::print("\n");
  }
}

void run_topology_change(const TopologyArguments& arguments, const ChangeRequest& request) {
  TopologyClient client(arguments.config_path);
  const node::ClusterConfig previous = client.get_config();
  client.start_change(request);
  print_start_instructions(client.get_config(), arguments.config_path);
  print_bootstrap_instructions(client.get_config(), arguments.config_path);
  if (arguments.is_detached) return;
  client.finish_change(request);
  for (const NodeAddress address : previous.list_nodes()) {
    if (!client.get_config().topology.is_removed(address)) continue;
    fmt::print("Site {} node {} exits by itself. On {}, disable its service and delete its data.\n",
               address.site, address.node, previous.get_node(address).host);
  }
}

std::vector<kv::NewNode> parse_added_nodes(const TopologyArguments& arguments) {
  std::vector<kv::NewNode> nodes;
  if (!arguments.added_nodes) return nodes;
  for (const auto& [endpoints, region] : parse_nodes(*arguments.added_nodes))
    nodes.push_back({endpoints, region ? region : arguments.region});
  return nodes;
}

void change_site_nodes(const TopologyArguments& arguments) {
  if (!arguments.added_nodes && arguments.removed_nodes.empty())
    throw CLI::RequiredError("--add or --remove");

  run_topology_change(arguments, request_node_change(arguments.site, parse_added_nodes(arguments),
                                                     arguments.removed_nodes));
}

void add_cluster_site(const TopologyArguments& arguments) {
  run_topology_change(arguments, request_site_addition(parse_added_nodes(arguments)));
  if (!arguments.is_detached) print_backup_advice();
}

void remove_cluster_site(const TopologyArguments& arguments) {
  run_topology_change(arguments, arguments.is_forced
                                     ? request_site_abandonment(arguments.site)
                                     : request_site_removal(arguments.site, arguments.target_site));
  if (!arguments.is_detached) print_backup_advice();
}

void cancel_running_change(const TopologyArguments& arguments) {
  TopologyClient client(arguments.config_path);
  client.refresh_config();
  const ChangeRequest request = request_cancellation(client.get_config().topology);
  client.start_change(request);
  if (!arguments.is_detached) client.finish_change(request);
}

void wait_for_change(const TopologyArguments& arguments) {
  TopologyClient(arguments.config_path).wait_for_change();
}

void refresh_config(const TopologyArguments& arguments) {
  TopologyClient client(arguments.config_path);
  client.refresh_config();
  fmt::print("{} is at epoch {}.\n", arguments.config_path, client.get_config().topology.epoch);
}

}  // namespace

CLI::Option* add_node_set_option(CLI::App& command, const char* name, NodeSet& nodes,
                                 const char* help) {
  const auto insert_nodes = [&nodes](const std::vector<unsigned>& numbers) {
    for (const unsigned number : numbers) nodes.insert(number);
  };
  return command.add_option_function<std::vector<unsigned>>(name, insert_nodes, help)
      ->delimiter(',')
      ->check(CLI::Range(1U, kv::max_node_id.get_value()));
}

CLI::Option* add_survival_option(CLI::App& command, const char* name,
                                 std::optional<kv::Survival>& survival, const char* help) {
  return command.add_option_function<std::string>(
      name, [&survival](const std::string& text) { survival = kv::parse_survival(text); }, help);
}

CLI::Option* add_region_option(CLI::App& command, std::optional<kv::RegionId>& region) {
  return command
      .add_option(
          "--region", region,
          "Of the new nodes. Default: that of the nodes that they replace, or the home region")
      ->check(CLI::Range(1U, kv::max_region_id.get_value()));
}

void add_site_removal_options(CLI::App& command, std::optional<SiteId>& target_site,
                              bool& is_forced) {
  CLI::Option* target =
      command.add_option("--move-to", target_site,
                         "The site that gets its rows. Without it, a site with rows is refused");
  command.add_flag("--force", is_forced, "The site is gone for good, and its rows are lost")
      ->excludes(target);
}

void add_topology_commands(CLI::App& application) {
  CLI::App* parent = application.add_subcommand(
      "topology", "Add and remove the sites and nodes of a running cluster");
  parent->require_subcommand(1);
  const auto arguments = std::make_shared<TopologyArguments>();
  using Action = void (*)(const TopologyArguments&);
  const auto add_command = [&](const char* name, const char* help, Action action) {
    CLI::App* command = parent->add_subcommand(name, help);
    command->add_option("--config", arguments->config_path, "The cluster file, which is rewritten")
        ->required();
    return command->callback([action, arguments] { action(*arguments); });
  };
  const auto add_change_command = [&](const char* name, const char* help, Action action) {
    CLI::App* command = add_command(name, help, action);
    command->add_flag("--no-wait", arguments->is_detached, "Return once the change has started");
    return command;
  };
  CLI::App* addition =
      add_change_command("add-site", "Add a site with the next number", add_cluster_site);
  addition
      ->add_option("--nodes", arguments->added_nodes,
                   "Its nodes: HOST[:PORT],... as for `interlock init`")
      ->required();
  addition->add_option("--region", arguments->region, "Of its nodes. Default: the site's number")
      ->check(CLI::Range(1U, kv::max_region_id.get_value()));
  CLI::App* removal = add_change_command("remove-site", "Retire a site", remove_cluster_site);
  removal->add_option("--site", arguments->site, "The site, from 1")->required();
  add_site_removal_options(*removal, arguments->target_site, arguments->is_forced);
  CLI::App* nodes = add_change_command(
      "change-nodes", "Add nodes to a site, and then remove others", change_site_nodes);
  nodes->add_option("--site", arguments->site, "The site, from 1")->required();
  nodes->add_option("--add", arguments->added_nodes,
                    "The new nodes: HOST[:PORT][@REGION],... as for `interlock init`");
  add_region_option(*nodes, arguments->region)->needs("--add");
  add_node_set_option(*nodes, "--remove", arguments->removed_nodes,
                      "The nodes to remove: NODE,...");
  CLI::App* survival = add_command(
      "set-survival", "Require that every site survives the loss of a region, or stop that",
      [](auto& values) { TopologyClient(values.config_path).set_survival(*values.survival); });
  add_survival_option(*survival, "survival", arguments->survival, "none, voters or standby")
      ->required();
  CLI::App* move = add_command(
      "move-site", "Move a site's leadership to a region in which it has a node", [](auto& values) {
        TopologyClient(values.config_path).move_site(values.site, *values.region);
      });
  move->add_option("--site", arguments->site, "The site, from 1")->required();
  add_region_option(*move, arguments->region)->required()->description("Its new home region");
  add_change_command("cancel", "Reverse the running change", cancel_running_change);
  add_command("wait", "Show the progress of the running change until it ends", wait_for_change);
  add_command("refresh", "Bring the cluster file up to date", refresh_config);
}

}  // namespace interlock::cli

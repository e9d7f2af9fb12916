#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/common/node_health.h"

namespace interlock::cli {
namespace {

struct StatusArguments {
  std::string config_path;
  bool is_json = false;
};

void print_json(const node::ClusterConfig& config, const std::vector<NodeHealth>& nodes) {
  auto entries = nlohmann::ordered_json::array();
  for (const NodeHealth& health : nodes) entries.push_back(convert_to_json(config, health));
  fmt::print("{}\n", nlohmann::ordered_json{{"nodes", entries}}.dump(2));
}

void print_status(const StatusArguments& arguments) {
  const node::ClusterConfig config = node::load_config(arguments.config_path);
  const std::vector<NodeHealth> nodes = fetch_health(config, config.list_nodes());
  if (arguments.is_json) {
    print_json(config, nodes);
  } else {
    print_health_table(config, nodes);
  }
  std::fflush(stdout);
  // The file may lack nodes, so it cannot show that all are serving.
  if (const std::uint64_t epoch = get_latest_epoch(nodes); epoch > config.topology.epoch) {
    throw std::runtime_error(
        fmt::format("{0} is at epoch {1}, but the cluster is at epoch {2}: run `interlock topology "
                    "refresh --config {0}`",
                    arguments.config_path, config.topology.epoch, epoch));
  }
  const auto failed_count = std::ranges::count(nodes, false, &NodeHealth::is_serving);
  if (failed_count > 0) {
    throw std::runtime_error(
        fmt::format("{} of {} nodes are not serving", failed_count, nodes.size()));
  }
}

}  // namespace

void add_status_command(CLI::App& application) {
  const auto arguments = std::make_shared<StatusArguments>();
  CLI::App* command =
      application.add_subcommand("status", "List a cluster's nodes; fail unless all are serving");
  command->add_option("--config", arguments->config_path, "The cluster file")->required();
  command->add_flag("--json", arguments->is_json, "Print JSON");
  command->callback([arguments] { print_status(*arguments); });
}

}  // namespace interlock::cli

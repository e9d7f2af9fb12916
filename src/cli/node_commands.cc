#include <fmt/format.h>

#include <iostream>
#include <stdexcept>

#include "cli/backup/backup_directory.h"
#include "cli/backup/restore.h"
#include "cli/backup/restored_topology.h"
#include "cli/commands.h"
#include "cli/common/address_parser.h"
#include "cli/common/cluster_directory.h"
#include "cli/common/node_health.h"
#include "cli/proxy/partition_set.h"
#include "kv/survival.h"
#include "net/certificates.h"
#include "net/secrets.h"
#include "node/node.h"
#include "pgwire/scram.h"

namespace interlock::cli {
namespace {

struct InitArguments {
  std::string output_directory;
  std::vector<std::string> sites;
  std::optional<kv::Survival> survival;
  std::vector<std::string> settings;
  std::optional<std::string> backup_directory;
};

struct NodeArguments {
  std::string config_path;
  NodeAddress address;
  std::string data_directory;
  bool is_recovery_forced = false;
  std::string backup_directory;
  RecoveryOptions recovery;
  std::string partition_file;

  node::NodeOptions load_options() const {
    return {node::load_config(config_path), address, data_directory, is_recovery_forced};
  }
};

kv::Topology::Site parse_site(const std::string& text, kv::RegionId region) {
  kv::Topology::Site site;
  for (kv::NewNode& node : parse_nodes(text)) {
    site.nodes.push_back(
        {.region = node.region.value_or(region), .endpoints = std::move(node.endpoints)});
  }
  site.founding_node_count = site.nodes.size();
  return site;
}

void initialize_cluster(const InitArguments& arguments) {
  node::ClusterConfig config;
  std::vector<kv::Topology::Site>& sites = config.topology.sites;
  for (const std::string& site : arguments.sites)
    sites.push_back(parse_site(site, sites.size() + 1));
  const bool has_remote_voters = std::ranges::any_of(sites, [](const kv::Topology::Site& site) {
    return kv::get_regions(site, site.get_target_voters()).size() > 1;
  });
  config.topology.survival =
      arguments.survival.value_or(has_remote_voters ? kv::Survival::voters : kv::Survival::none);
  if (arguments.backup_directory)
    config.topology =
        make_restored_topology(read_backup_topology(*arguments.backup_directory), config.topology);
  for (const std::string& setting : arguments.settings) {
    node::assign_setting(config.settings, setting);
  }
  const ClusterDirectory directory(arguments.output_directory);
  directory.create(config);
  fmt::print(
      "Wrote {} and the certificates of {} nodes.\n"
      "The password of user {} is in {}.\n{}\n"
      "On each node, run `interlock {}` once, then `interlock node`.\n",
      directory.get_config_path().string(), config.list_nodes().size(), config.administrator_name,
      directory.get_password_path().string(), describe_survival(config.topology.survival),
      arguments.backup_directory ? "restore" : "bootstrap");
}

void add_init_command(CLI::App& application) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App* command = application.add_subcommand(
      "init", "Generate the configuration, certificates and password of a new cluster");
  command->add_option("--output-dir", arguments->output_directory, "A missing or empty directory")
      ->required();
  command
      ->add_option(
          "--site", arguments->sites,
          "The nodes of one site: HOST[:PORT][@REGION],... A node uses PORT (default 6400) "
          "for SQL, PORT+1 for HTTP and PORT+2 for peers. REGION defaults to the site's "
          "number, and the first node's is the home region. Repeat for each site")
      ->required();
  add_survival_option(
      *command, "--survival", arguments->survival,
      "none, voters or standby. Default: voters if a site has nodes in several regions");
  command->add_option("--set", arguments->settings, "A setting: KEY=VALUE");
  command->add_option("--backup", arguments->backup_directory,
                      "Number the sites as in this backup, for `interlock restore`");
  command->callback([arguments] { initialize_cluster(*arguments); });
}

void print_password_verifier() {
  std::string password;
  std::getline(std::cin, password);
  if (password.ends_with('\r')) password.pop_back();
  if (password.empty() || std::cin.peek() != EOF)
    throw std::runtime_error("expected a password on standard input, as its only line");
  fmt::print("{}\n", pgwire::create_scram_verifier(
                         password, net::generate_random_bytes(pgwire::scram_salt_size)));
}

void add_address_options(CLI::App& command, NodeArguments& arguments) {
  command.add_option("--config", arguments.config_path, "The cluster file")->required();
  command.add_option("--site", arguments.address.site, "The site, from 1")->required();
  command.add_option("--node", arguments.address.node, "The node in its site, from 1")->required();
}

void add_node_options(CLI::App& command, NodeArguments& arguments) {
  add_address_options(command, arguments);
  command.add_option("--data-dir", arguments.data_directory, "The node's data")->required();
}

void run_node(const NodeArguments& arguments) {
  node::NodeOptions options = arguments.load_options();
  if (!arguments.partition_file.empty()) {
    // Traffic within a region does not pass the proxy, which would slow every commit.
    options.is_link_cut = [partitions = std::make_shared<PartitionSet>(arguments.partition_file),
                           address = options.address](NodeAddress peer) {
      return partitions->is_link_cut({address}, {peer});
    };
  }
  if (const int status = node::run_node(options); status != 0) throw CLI::RuntimeError(status);
}

void issue_certificate(const NodeArguments& arguments) {
  const node::ClusterConfig config = node::load_config(arguments.config_path);
  net::create_node_certificate(config.certificate_directory, config.cluster_id, arguments.address,
                               config.get_node(arguments.address).host);
}

}  // namespace

void add_recovery_options(CLI::App& command, CLI::Option* backup, RecoveryOptions& options) {
  CLI::Option* archive = command.add_option("--archive", options.archive_directory,
                                            "The directory that `interlock archive` wrote");
  CLI::Option* time =
      command.add_option("--to-time", options.time,
                         "Replay the archive until this time, with a UTC offset, or latest");
  archive->needs(backup, time);
  time->needs(archive);
}

void add_node_commands(CLI::App& application) {
  add_init_command(application);
  application
      .add_subcommand("hash-password",
                      "Print the cluster file's verifier for the password on standard input")
      ->callback(print_password_verifier);
  const auto arguments = std::make_shared<NodeArguments>();

  CLI::App* certify = application.add_subcommand(
      "certify", "Issue a node's certificate and key again, after removing the old ones");
  add_address_options(*certify, *arguments);
  certify->callback([arguments] { issue_certificate(*arguments); });

  CLI::App* bootstrap = application.add_subcommand(
      "bootstrap", "Create the data directory of a new cluster's node; never for a replacement");
  add_node_options(*bootstrap, *arguments);
  bootstrap->callback([arguments] { node::initialize_data_directory(arguments->load_options()); });

  CLI::App* restore = application.add_subcommand(
      "restore", "As bootstrap, but the new cluster's node starts from a backup");
  add_node_options(*restore, *arguments);
  CLI::Option* backup =
      restore->add_option("--backup", arguments->backup_directory, "The backup's directory")
          ->required();
  add_recovery_options(*restore, backup, arguments->recovery);
  restore->callback([arguments] {
    const node::NodeOptions options = arguments->load_options();
    restore_node(arguments->backup_directory, options,
                 arguments->recovery.find_target(options.config.topology.get_data_sites()));
  });

  CLI::App* run = application.add_subcommand("node", "Run one node until SIGTERM or SIGINT");
  add_node_options(*run, *arguments);
  run->add_flag("--force-recovery", arguments->is_recovery_forced,
                "Recover the site from a majority of its nodes. Acknowledged transactions that "
                "only the other nodes hold are lost");
  // Hidden: `interlock local` sets it.
  run->add_option("--partition-file", arguments->partition_file)->group("");
  run->callback([arguments] { run_node(*arguments); });
}

}  // namespace interlock::cli

#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <optional>

#include "kv/topology.h"

// Each function adds subcommands to `application`. A subcommand runs as a callback of the parser,
// and reports failure by throwing.
namespace interlock::cli {

struct LocalClusterOptions;
struct RecoveryOptions;

void add_node_commands(CLI::App& application);  // init, certify, bootstrap, restore, node
void add_local_commands(CLI::App& application);
void add_proxy_command(CLI::App& application);
void add_demo_command(CLI::App& application);
void add_import_command(CLI::App& application);
void add_backup_command(CLI::App& application);
void add_archive_command(CLI::App& application);
// restore-site, restore-node, list-losses and local restore-site. Call it after
// add_local_commands().
void add_site_restore_commands(CLI::App& application);
void add_changes_command(CLI::App& application);
void add_status_command(CLI::App& application);
void add_site_removal_options(CLI::App& command, std::optional<SiteId>& target_site,
                              bool& is_forced);
void add_topology_commands(CLI::App& application);

// These add an option of the commands that change nodes. The variable must outlive `command`.
CLI::Option* add_node_set_option(CLI::App& command, const char* name, NodeSet& nodes,
                                 const char* help);
CLI::Option* add_survival_option(CLI::App& command, const char* name,
                                 std::optional<kv::Survival>& survival, const char* help);
CLI::Option* add_region_option(CLI::App& command, std::optional<kv::RegionId>& region);

// Makes every option that takes a path refuse a URL. Call it once all commands are added.
void add_path_checks(CLI::App& application);

// Adds the options that `local up` and `demo` share. `options` must outlive `command`.
void add_local_cluster_options(CLI::App& command, LocalClusterOptions& options);

// Adds --archive and --to-time, which need the option `backup`. `options` must outlive `command`.
void add_recovery_options(CLI::App& command, CLI::Option* backup, RecoveryOptions& options);

}  // namespace interlock::cli

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "base/serialization.h"
#include "base/time.h"
#include "cli/backup/backup_directory.h"
#include "cli/commands.h"
#include "cli/common/parallel.h"
#include "cli/common/site_client.h"
#include "cli/connection_options.h"
#include "kv/site_calls.h"
#include "net/event_loop.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

// A change of a leader or of the sites makes the backup start again from a new cut.
constexpr int max_cut_count = 20;
constexpr Duration first_cut_timeout = 10s;
// Under load, a site may need long to flush its rows for the first page.
constexpr Duration progress_timeout = 2min;

struct BackupArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

struct SiteCopy {
  SiteFileSummary file;
  std::string topology_row;
};

SiteCopy copy_site(SiteClient client, const std::string& backup_id,
                   const std::filesystem::path& directory, const std::stop_token& stop_token) {
  const SiteId site = client.get_site();
  SiteFile file(directory, site, O_WRONLY | O_CREAT | O_TRUNC);
  std::string topology_row;
  for (std::uint64_t page_index = 0; !stop_token.stop_requested(); ++page_index) {
    const std::string text =
        client.call_site(kv::site_call::read_backup_page, backup_id, std::to_string(page_index));
    if (text.empty()) break;
    std::string bytes;
    proto::BackupPage page;
    if (!absl::Base64Unescape(text, &bytes) || !parse_message(bytes, page)) {
      throw_error(error_code::protocol_violation, "page {} of site {} is malformed", page_index,
                  site);
    }
    if (page_index == 0) topology_row = page.topology_row();
    file.append_page(page);
  }
  file.sync_pages();
  return {file.get_summary(), topology_row};
}

// Returns each site's value.
std::map<SiteId, std::string> call_sites(ConnectionList& connections, SiteSet sites,
                                         Duration timeout, std::string_view name,
                                         const std::string& argument = {}) {
  return collect_from_sites(sites, [&](SiteId site, const std::stop_token& stop_token) {
    return SiteClient(connections, site, stop_token, timeout).call_site(name, argument);
  });
}

void remove_site_files(const std::filesystem::path& directory, SiteSet sites) {
  for (const SiteId site : sites) std::filesystem::remove(get_site_file_path(directory, site));
}

// Copies the catalog sites of `topology`, and advances it to that of the cut.
BackupManifest copy_cut(ConnectionList& connections, kv::Topology& topology, Duration cut_timeout,
                        const std::filesystem::path& directory) {
  const SiteSet sites = topology.get_catalog_sites();
  // A failed backup may have marked only some sites. Its id would give their old state, so the new
  // id is above that of every site.
  std::uint64_t backup_id = 0;
  for (const auto& [site, id] :
       call_sites(connections, sites, cut_timeout, kv::site_call::get_next_backup_id)) {
    backup_id = std::max<std::uint64_t>(backup_id, std::stoull(id));
  }
  storage::create_durable_directory(directory);
  const auto copies =
      collect_from_sites(sites, [&](SiteId site, const std::stop_token& stop_token) {
        return copy_site({connections, site, stop_token, progress_timeout},
                         std::to_string(backup_id), directory, stop_token);
      });
  // A step may be in doubt at some sites. If it is committed, its coordinator's site has the row.
  for (const auto& [site, copy] : copies) {
    if (copy.topology_row.empty()) continue;
    kv::Topology stored = kv::parse_topology_row(copy.topology_row);
    if (stored.epoch > topology.epoch) topology = std::move(stored);
  }
  if (const SiteId site = (topology.get_catalog_sites() - sites).get_min(); site != 0)
    throw_error(error_code::object_not_in_prerequisite_state, "site {} was added", site);
  BackupManifest manifest{topology};
  for (const SiteId site : topology.get_catalog_sites())
    manifest.files[site] = copies.at(site).file;
  remove_site_files(directory, sites - topology.get_catalog_sites());
  return manifest;
}

// Any one site that hears of the backup is enough for the alert on its age.
void record_backup(ConnectionList& connections, SiteSet sites, Duration age) {
  try {
    call_sites(connections, sites, first_cut_timeout, kv::site_call::record_backup,
               std::to_string(age / 1ms));
  } catch (const Error& error) {
    fmt::print(stderr, "warning: not every site has recorded the backup: {}\n", error.message);
  }
}

BackupManifest copy_cluster(const std::vector<std::string>& urls,
                            const std::filesystem::path& directory) {
  kv::Topology topology = fetch_topology(urls);
  ConnectionList connections(urls, topology);
  for (int cut_count = 1;; ++cut_count) {
    const SiteSet sites = topology.get_catalog_sites();
    try {
      const TimePoint cut_time = net::read_clock();
      BackupManifest manifest = copy_cut(
          connections, topology, cut_count == 1 ? first_cut_timeout : progress_timeout, directory);
      write_manifest(directory, manifest);
      record_backup(connections, topology.get_catalog_sites(), net::read_clock() - cut_time);
      return manifest;
    } catch (const Error& error) {
      remove_site_files(directory, sites);  // The directory stays usable for another command.
      const bool can_restart =
          error.code == error_code::object_not_in_prerequisite_state || error.code == site_retired;
      if (!can_restart || cut_count == max_cut_count) throw;
      if (error.code == site_retired) topology = fetch_topology(urls);
      fmt::print(stderr, "The backup was interrupted, and starts again: {}\n", error.message);
    }
  }
}

void create_backup(const BackupArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  if (std::filesystem::exists(directory) && !std::filesystem::is_empty(directory)) {
    throw std::runtime_error(fmt::format("--output-dir {} is not empty", directory.native()));
  }
  BackupManifest manifest;
  try {
    manifest = copy_cluster(arguments.connection.list_connection_strings(), directory);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot write the backup: {}", error.cause);
  }
  std::uint64_t byte_count = 0;
  for (const auto& [site, file] : manifest.files) byte_count += file.byte_count;
  fmt::print("Wrote a backup of {} sites, {} bytes, to {}.\n", manifest.files.size(), byte_count,
             directory.native());
}

}  // namespace

void add_backup_command(CLI::App& application) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App* command = application.add_subcommand(
      "backup", "Copy one state that is consistent across all sites, without pausing them");
  arguments->connection.add_options(*command);
  command->add_option("--output-dir", arguments->output_directory, "A missing or empty directory")
      ->required();
  command->callback([arguments] { create_backup(*arguments); });
}

}  // namespace interlock::cli

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>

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

// A leader's change discards its snapshot, so the backup starts again from a new cut.
constexpr int max_cut_count = 20;
constexpr Duration first_cut_timeout = 10s;
// Under load, a site may need long to flush its rows for the first page.
constexpr Duration progress_timeout = 2min;

struct BackupArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

SiteFileSummary copy_site(SiteClient client, const std::string& backup_id,
                          const std::filesystem::path& directory, const std::stop_token& stop_token,
                          const std::function<void()>& on_marked) {
  const SiteId site = client.get_site();
  SiteFile file(directory, site, O_WRONLY | O_CREAT | O_TRUNC);
  for (std::uint64_t page_index = 0; !stop_token.stop_requested(); ++page_index) {
    const std::string text =
        client.call_site(kv::site_call::read_backup_page, backup_id, std::to_string(page_index));
    if (page_index == 0) on_marked();
    if (text.empty()) break;
    std::string bytes;
    proto::BackupPage page;
    if (!absl::Base64Unescape(text, &bytes) || !parse_message(bytes, page)) {
      throw_error(error_code::protocol_violation, "page {} of site {} is malformed", page_index,
                  site);
    }
    file.append_page(page);
  }
  file.sync_pages();
  return file.get_summary();
}

// Returns each site's value.
std::vector<std::string> call_sites(const ClusterEndpoints& endpoints, SiteSet sites,
                                    Duration timeout, std::string_view name,
                                    const std::string& argument = {}) {
  std::vector<std::string> values(sites.get_max());
  run_at_sites(sites, [&](SiteId site, const std::stop_token& stop_token) {
    values[site - 1] = SiteClient(endpoints, site, stop_token, timeout).call_site(name, argument);
  });
  return values;
}

// True if the topologies differ at most in their nodes.
bool have_same_sites(const kv::Topology& first, const kv::Topology& second) {
  return std::ranges::equal(first.sites, second.sites, [](const auto& left, const auto& right) {
    return left.state == right.state && left.successor == right.successor &&
           left.removal_mode == right.removal_mode;
  });
}

// `topology` was committed before the cut. A step that the cut has committed was applied by its
// coordinator before that site's mark, and so before this call.
void check_sites_unchanged(const ClusterEndpoints& endpoints, const kv::Topology& topology,
                           SiteId site, const std::stop_token& stop_token) {
  try {
    if (have_same_sites(topology,
                        SiteClient(endpoints, site, stop_token, progress_timeout).fetch_topology()))
      return;
  } catch (const Error& error) {
    if (error.code == error_code::undefined_function ||
        error.code == error_code::insufficient_privilege)
      return;  // Release 0.3.1.
    throw;
  }
  throw Error(error_code::object_not_in_prerequisite_state, "the sites have changed");
}

std::vector<SiteFileSummary> copy_cut(const ClusterEndpoints& endpoints,
                                      const kv::Topology& topology, Duration cut_timeout,
                                      const std::filesystem::path& directory) {
  // A failed backup may have marked only some sites. Its id would give their old state, so the new
  // id is above that of every site.
  std::uint64_t backup_id = 0;
  for (const std::string& id : call_sites(endpoints, topology.get_data_sites(), cut_timeout,
                                          kv::site_call::get_next_backup_id)) {
    if (!id.empty()) backup_id = std::max<std::uint64_t>(backup_id, std::stoull(id));
  }
  std::vector<SiteFileSummary> sites(topology.sites.size());
  run_at_sites(topology.get_data_sites(), [&](SiteId site, const std::stop_token& stop_token) {
    sites[site - 1] = copy_site(
        {endpoints, site, stop_token, progress_timeout}, std::to_string(backup_id), directory,
        stop_token, [&] { check_sites_unchanged(endpoints, topology, site, stop_token); });
  });
  return sites;
}

// Any one site that hears of the backup is enough for the alert on its age.
void record_backup(const ClusterEndpoints& endpoints, SiteSet sites, Duration age) {
  try {
    call_sites(endpoints, sites, first_cut_timeout, kv::site_call::record_backup,
               std::to_string(age / 1ms));
  } catch (const Error& error) {
    fmt::print(stderr, "warning: not every site has recorded the backup: {}\n", error.message);
  }
}

// Returns the summaries of the files that it has written.
std::vector<SiteFileSummary> copy_cluster(const ClusterEndpoints& endpoints,
                                          const std::filesystem::path& directory) {
  for (int cut_count = 1;; ++cut_count) {
    const kv::Topology topology = endpoints.fetch_topology();
    try {
      const TimePoint cut_time = net::read_clock();
      std::vector<SiteFileSummary> sites = copy_cut(
          endpoints, topology, cut_count == 1 ? first_cut_timeout : progress_timeout, directory);
      write_manifest(directory, sites, topology);
      record_backup(endpoints, topology.get_data_sites(), net::read_clock() - cut_time);
      std::erase(sites, SiteFileSummary());
      return sites;
    } catch (const Error& error) {
      // The directory stays usable for another command.
      for (const SiteId site : topology.get_data_sites())
        std::filesystem::remove(get_site_file_path(directory, site));
      // A site that has retired meanwhile is an invalid argument of its calls.
      const bool can_restart =
          error.code == error_code::object_not_in_prerequisite_state ||
          (error.code == error_code::invalid_parameter_value && topology.find_changing_site() != 0);
      if (!can_restart || cut_count == max_cut_count) throw;
      fmt::print(stderr, "The backup was interrupted, and starts again: {}\n", error.message);
    }
  }
}

void create_backup(const BackupArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  std::vector<SiteFileSummary> sites;
  try {
    storage::create_durable_directory(directory);
    const storage::File lock(directory, O_RDONLY | O_DIRECTORY);
    if (!lock.try_lock()) {
      throw_error(error_code::object_in_use, "another backup is being written to \"{}\"",
                  directory.native());
    }
    if (!std::filesystem::is_empty(directory))
      throw std::runtime_error(fmt::format("--output-dir {} is not empty", directory.native()));
    sites =
        copy_cluster(ClusterEndpoints(arguments.connection.list_connection_strings()), directory);
  } catch (const storage::StorageError& error) {
    throw_error(error.code, "cannot write the backup: {}", error.cause);
  }
  std::uint64_t byte_count = 0;
  for (const SiteFileSummary& site : sites) byte_count += site.byte_count;
  fmt::print("Wrote a backup of {} sites, {} bytes, to {}.\n", sites.size(), byte_count,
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

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <thread>

#include "base/error.h"
#include "base/serialization.h"
#include "base/time.h"
#include "cli/backup/backup_directory.h"
#include "cli/commands.h"
#include "cli/common/log_follower.h"
#include "cli/common/parallel.h"
#include "cli/common/sql_connection.h"
#include "cli/connection_options.h"
#include "kv/site_calls.h"
#include "storage/io/failure.h"

namespace interlock::cli {
namespace {

constexpr int max_call_attempt_count = 3;
// A leader's change discards its snapshot, so the backup starts again from a new cut.
constexpr int max_cut_count = 5;
constexpr Duration reconnect_timeout = 15s;
constexpr Duration reconnect_interval = 250ms;

struct BackupArguments {
  ConnectionOptions connection;
  std::string output_directory;
};

std::string call_site(SqlConnection& connection, SiteId site, std::string_view name,
                      std::string first_argument = {}, std::string second_argument = {}) {
  const std::array parameters = {std::to_string(site), std::string(name), std::move(first_argument),
                                 std::move(second_argument)};
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return connection.execute("SELECT interlock_call_site($1, $2, $3, $4)", parameters)[0][0];
    } catch (const Error& error) {
      if (!error.is_retryable() || attempt_count == max_call_attempt_count) throw;
    }
  }
}

SiteFileSummary copy_site(const std::string& connection_string, SiteId site,
                          const std::string& backup_id, const std::filesystem::path& directory,
                          const std::atomic<bool>& has_failed) {
  SqlConnection connection(connection_string);
  SiteFile file(directory, site, O_WRONLY | O_CREAT | O_TRUNC);
  for (std::uint64_t page_index = 0; !has_failed; ++page_index) {
    const std::string text = call_site(connection, site, kv::site_call::read_backup_page, backup_id,
                                       std::to_string(page_index));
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

bool is_caused_by_failover(const Error& error) {
  return is_transient_error(error) || error.code == error_code::object_not_in_prerequisite_state;
}

struct Cut {
  SiteId site_count = 0;
  std::string backup_id;
};

// A failed backup may have marked only some sites. Its id would give their old state, so the new id
// is above that of every site.
Cut choose_cut(const std::string& connection_string) {
  const auto site_count = fetch_site_count(connection_string);
  std::vector<std::uint64_t> ids(site_count);
  run_in_parallel(site_count, [&](std::size_t index) {
    SqlConnection connection(connection_string);
    ids[index] = std::stoull(call_site(connection, index + 1, kv::site_call::get_next_backup_id));
  });
  return {site_count, std::to_string(std::ranges::max(ids))};
}

Cut choose_cut_after_failover(const std::string& connection_string) {
  const auto deadline = std::chrono::steady_clock::now() + reconnect_timeout;
  for (;; std::this_thread::sleep_for(reconnect_interval)) {
    try {
      return choose_cut(connection_string);
    } catch (const Error& error) {
      if (!is_caused_by_failover(error) || std::chrono::steady_clock::now() > deadline) throw;
    }
  }
}

std::vector<SiteFileSummary> copy_cut(const std::vector<std::string>& connection_strings,
                                      const Cut& cut, const std::filesystem::path& directory) {
  std::vector<SiteFileSummary> sites(cut.site_count);
  std::atomic<bool> has_failed = false;
  run_in_parallel(sites.size(), [&](std::size_t index) {
    try {
      sites[index] = copy_site(connection_strings[index % connection_strings.size()], index + 1,
                               cut.backup_id, directory, has_failed);
    } catch (const Error&) {
      has_failed = true;
      throw;
    }
  });
  return sites;
}

std::vector<SiteFileSummary> copy_cluster(const std::vector<std::string>& connection_strings,
                                          const std::filesystem::path& directory) {
  Cut cut = choose_cut(connection_strings.front());
  storage::create_durable_directory(directory);
  for (int cut_count = 1;; ++cut_count) {
    try {
      return copy_cut(connection_strings, cut, directory);
    } catch (const Error& error) {
      // The directory stays usable for another command.
      for (SiteId site = 1; site <= cut.site_count; ++site) {
        std::filesystem::remove(get_site_file_path(directory, site));
      }
      if (!is_caused_by_failover(error) || cut_count == max_cut_count) throw;
      fmt::print(stderr, "The backup was interrupted, and starts again: {}\n", error.message);
    }
    cut = choose_cut_after_failover(connection_strings.front());
  }
}

void create_backup(const BackupArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  if (std::filesystem::exists(directory) && !std::filesystem::is_empty(directory)) {
    throw std::runtime_error(fmt::format("--output-dir {} is not empty", directory.native()));
  }
  std::vector<SiteFileSummary> sites;
  try {
    sites = copy_cluster(arguments.connection.list_connection_strings(), directory);
    write_manifest(directory, sites);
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

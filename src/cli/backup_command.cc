#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <array>

#include "base/error.h"
#include "base/serialization.h"
#include "cli/backup/backup_directory.h"
#include "cli/commands.h"
#include "cli/common/parallel.h"
#include "cli/common/sql_connection.h"
#include "cli/connection_options.h"
#include "kv/site_calls.h"

namespace interlock::cli {
namespace {

constexpr int max_call_attempt_count = 3;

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
                          const std::string& backup_id, const std::filesystem::path& directory) {
  SqlConnection connection(connection_string);
  SiteFile file(directory, site, O_WRONLY | O_CREAT | O_EXCL);
  for (std::uint64_t page_index = 0;; ++page_index) {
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

void create_backup(const BackupArguments& arguments) {
  const std::filesystem::path directory = arguments.output_directory;
  if (std::filesystem::exists(directory) && !std::filesystem::is_empty(directory)) {
    throw std::runtime_error(fmt::format("--output-dir {} is not empty", directory.native()));
  }
  const std::vector<std::string> connection_strings =
      arguments.connection.list_connection_strings();
  SqlConnection connection(connection_strings.front());
  std::vector<SiteFileSummary> sites(
      std::stoul(connection.execute("SELECT interlock_site_count()")[0][0]));
  const std::string backup_id = call_site(connection, 1, kv::site_call::get_next_backup_id);

  storage::create_durable_directory(directory);
  run_in_parallel(sites.size(), [&](std::size_t index) {
    sites[index] = copy_site(connection_strings[index % connection_strings.size()], index + 1,
                             backup_id, directory);
  });
  write_manifest(directory, sites);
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

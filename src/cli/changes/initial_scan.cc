#include "cli/changes/initial_scan.h"

#include <fmt/format.h>

#include <string>

#include "cli/changes/schema_description.h"
#include "cli/common/parallel.h"
#include "site/log_page.h"
#include "sql/catalog/keys.h"

namespace interlock::cli {
namespace {

constexpr std::size_t target_line_bytes = std::size_t{256} << 10;

void scan_table(LogFollower& follower, SiteId site, const TableEncoder& encoder,
                LogicalTime timestamp, const std::function<void(std::string_view)>& write_lines,
                const std::stop_token& stop_token) {
  const sql::Index& key_index = get_feed_key(encoder.get_table());
  const std::string header =
      fmt::format(R"({{"timestamp":"{}","initial_scan":true,"changes":[)", timestamp.get_value());
  std::string line;
  const auto finish_line = [&] {
    if (!line.empty()) write_lines(line += "]}\n");
    line.clear();
  };
  std::string key = sql::make_key_prefix(encoder.get_table().get_primary_key().key_space);
  while (!key.empty() && !stop_token.stop_requested()) {
    const proto::LogPage page = follower.copy_rows(key, timestamp);
    kv::visit_writes(page.copy().rows(), [&](const kv::Write& put) {
      line += line.empty() ? std::string_view(header) : ",";
      encoder.append_upsert(line, site, key_index, put);
      if (line.size() >= target_line_bytes) finish_line();
    });
    key = page.copy().next_key();
  }
  finish_line();
}

}  // namespace

void scan_tables(const FollowerFactory& create_follower, SiteSet sites,
                 std::span<const TableEncoder* const> tables, LogicalTime timestamp,
                 const std::function<void(std::string_view)>& write_lines) {
  run_at_sites(sites, [&](SiteId site, const std::stop_token& stop_token) {
    LogFollower follower = create_follower(site, stop_token);
    for (const TableEncoder* encoder : tables) {
      if (encoder->get_table().is_internal()) continue;
      const sql::Table& table = encoder->get_table();
      if (table.fixed_site != 0 && table.get_only_site(sites.get_min()) != site) continue;
      try {
        scan_table(follower, table.is_replicated ? replicated_table_site : site, *encoder,
                   timestamp, write_lines, stop_token);
      } catch (Error& error) {
        if (error.code != site::snapshot_too_old) throw;
        error.message =
            fmt::format("the initial scan of table \"{}\" failed: {}", table.name, error.message);
        error.table_name = table.name;
        throw;
      }
    }
  });
}

}  // namespace interlock::cli

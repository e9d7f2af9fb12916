// The decoders of what a site logs: topologies, write batches with their column updates and catalog
// rows, and log pages as a change feed reads them. The first byte selects the format.

#include <cstdint>
#include <exception>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/serialization.h"
#include "cli/changes/change_encoder.h"
#include "cli/changes/site_commits.h"
#include "kv/column_update.h"
#include "kv/topology.h"
#include "kv/write_batch.h"
#include "site/log_page.h"
#include "sql/catalog/catalog.h"
#include "sql/catalog/keys.h"
#include "sql/execute/column_update.h"

namespace interlock {
namespace {

void check_topology(std::string_view row) {
  const kv::Topology topology = kv::parse_topology_row(row);
  const std::string encoded = serialize_message(kv::encode_topology(topology));
  CHECK(serialize_message(kv::encode_topology(kv::parse_topology_row(encoded))) == encoded);
  for (SiteId site = 1; site <= topology.sites.size(); ++site)
    CHECK(topology.find_site(topology.get_serving_site(site)) != nullptr);
}

void check_write_batch(std::string_view batch) {
  std::string row;
  std::string merged_updates;
  std::vector<sql::KeyValue> catalog_rows;
  kv::visit_writes(batch, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::updated_row) {
      row = kv::get_previous_row(write);
    } else if (write.kind == kv::WriteKind::update) {
      merged_updates = kv::merge_updates(merged_updates, write.value);
      sql::apply_column_update(row, merged_updates, {write.key.size()});
    } else if (write.kind == kv::WriteKind::put) {
      row = write.value;
      if (sql::get_catalog_range().contains(write.key))
        catalog_rows.push_back({std::string(write.key), row});
    }
  });
  CHECK(batch.starts_with(kv::get_leading_updates(batch)));
  const sql::Catalog catalog(catalog_rows);
}

void check_log_page(std::string_view encoded) {
  proto::LogPage page;
  if (!parse_message(encoded, page) || !site::decompress_page(page)) return;
  kv::CommitStamp last_stamp;
  cli::SiteCommits commits(1, page.start(), last_stamp);
  commits.add_page(page);
  cli::ChangeEncoder encoder([](std::string_view) {});
  while (commits.get_first_stamp() != nullptr &&
         commits.get_first_stamp()->timestamp <= commits.get_resolved_timestamp()) {
    last_stamp = *commits.get_first_stamp();
    const cli::CommittedTransaction transaction{last_stamp, {commits.take_first_commit()}};
    check_write_batch(transaction.sites.front().writes);
    if (encoder.start_line(transaction)) encoder.finish_line("cursor");
  }
}

}  // namespace
}  // namespace interlock

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const google::protobuf::LogSilencer silencer;
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  try {
    if (input.starts_with('t')) interlock::check_topology(input.substr(1));
    if (input.starts_with('w')) interlock::check_write_batch(input.substr(1));
    if (input.starts_with('p')) interlock::check_log_page(input.substr(1));
  } catch (const std::exception& error) {  // The command prints it, and exits.
    CHECK(*error.what() != '\0');
  }
  return 0;
}

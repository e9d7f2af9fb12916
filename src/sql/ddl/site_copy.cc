#include "sql/ddl/site_copy.h"

#include <utility>

#include "sql/catalog/catalog_history.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/index_build.h"
#include "sql/ddl/topology_step.h"
#include "sql/execute/raw_operations.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {

SiteCopy::SiteCopy(TopologyContext& context, const kv::Topology& topology)
    : context_(context),
      site_(topology.find_changing_site()),
      topology_check_(make_topology_check_operation(topology)) {}

Task<> SiteCopy::load_progress() {
  SiteOperations operations;
  operations.push_back({site_, make_get_operation(make_copy_progress_key())});
  const OperationResults results = co_await context_.run_transaction(std::move(operations));
  for (const KeyValue& row : decode_scanned_rows(results.front())) {
    for (std::string_view keys = row.value; !keys.empty();) {
      const std::string key(consume_bytes(keys));
      resume_keys_[key.substr(0, kv::key_space_size)] = key;
    }
  }
}

kv::KeyRange SiteCopy::skip_copied_keys(kv::KeyRange range) const {
  if (const auto entry = resume_keys_.find(range.begin); entry != resume_keys_.end())
    range.begin = entry->second;
  return range;
}

std::optional<SiteCopy::Remainder> SiteCopy::find_remainder(const Catalog& catalog) const {
  if (kv::KeyRange range = skip_copied_keys(get_catalog_history_range()); range.begin != range.end)
    return Remainder{"the catalog's history", std::move(range)};
  std::optional<Remainder> building;
  for (const auto& [name, table] : catalog.get_tables()) {
    if (!table->is_replicated) continue;
    for (const Index& index : table->indexes) {
      kv::KeyRange range = skip_copied_keys(get_key_range(index.key_space));
      const bool is_building = index.state == IndexState::building;
      if (range.begin == range.end && !is_building) continue;
      Remainder remainder{&index == &table->get_primary_key()
                              ? fmt::format("table \"{}\"", name)
                              : fmt::format("index \"{}\"", index.name),
                          std::move(range), table, is_building};
      if (!is_building) return remainder;
      building = std::move(remainder);
    }
  }
  return building;
}

Task<std::uint64_t> SiteCopy::copy_chunk(const Remainder& remainder, std::uint64_t row_count) {
  const SiteId home_site = context_.get_home_site();
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  SiteOperations reads;
  reads.push_back({home_site, topology_check_});
  if (remainder.table) reads.push_back({home_site, make_table_check_operation(*remainder.table)});
  reads.push_back({home_site, make_leading_scan_operation(remainder.range, row_count)});
  const OperationResults results = co_await transaction->run_round(std::move(reads), {});
  const proto::OperationResult& chunk = results.back();

  std::map<std::string, std::string> resume_keys = resume_keys_;
  resume_keys[remainder.range.begin.substr(0, kv::key_space_size)] =
      chunk.resume_key().empty() ? remainder.range.end : chunk.resume_key();
  std::vector<KeyValue> rows = decode_scanned_rows(chunk);
  rows.push_back({make_copy_progress_key()});
  for (const auto& [prefix, key] : resume_keys) append_bytes(rows.back().value, key);
  SiteOperations writes;
  writes.push_back({site_, make_put_operation(rows)});
  writes.back().operation.set_is_bulk(true);
  // A client's write may have locked one of these keys at the copying site, and now wait at the
  // home site. With priority the client loses that deadlock, so a busy row cannot starve the copy.
  co_await transaction->run_round(std::move(writes), {.should_commit = true, .has_priority = true});
  resume_keys_ = std::move(resume_keys);
  co_return chunk.row_count();
}

}  // namespace interlock::sql

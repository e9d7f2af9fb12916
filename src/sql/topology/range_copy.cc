#include "sql/topology/range_copy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>
#include <utility>

#include "kv/write_batch.h"
#include "sql/catalog/catalog_history.h"
#include "sql/catalog/databases.h"
#include "sql/catalog/global_keys.h"
#include "sql/catalog/keys.h"
#include "sql/ddl/sequence_commands.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/key_span.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {
namespace {

constexpr std::size_t copied_bytes_per_row = 100;
constexpr std::size_t max_fixed_table_bytes = std::size_t{48} << 20;

struct RangeCopy {
  std::string name;  // In SiteProgress::resume_keys.
  kv::KeyRange range;
  SiteId source;
  SiteId target;
  const Table* table = nullptr;  // Its version must not change during a batch.
  std::string description;
};

// The scan locks only the keys that it passes.
proto::Operation make_page_scan(const kv::KeyRange& range, std::size_t page_bytes) {
  proto::Operation scan = make_scan_operation(range);
  scan.clear_locks();
  scan.set_page_bytes(page_bytes);
  return scan;
}

// Returns the writes that make the rows of `target` before `end_key` equal those of `source`.
std::string compute_copy_writes(const proto::OperationResult& source,
                                const proto::OperationResult& target, const std::string& end_key) {
  std::map<std::string, std::string> target_rows;
  for (KeyValue& row : decode_scanned_rows(target)) {
    if (row.key < end_key) target_rows.emplace(std::move(row.key), std::move(row.value));
  }
  std::string writes;
  for (const auto& [key, row] : decode_scanned_rows(source)) {
    if (key >= end_key) break;
    if (const auto copy = target_rows.extract(key); !copy || copy.mapped() != row)
      kv::append_write(writes, {kv::WriteKind::put, key, row});
  }
  for (const auto& [key, row] : target_rows)
    kv::append_write(writes, {kv::WriteKind::erase, key, {}});
  return writes;
}

// Returns false if all of the range has been copied.
Task<bool> copy_range_page(SiteStep& step, RangeCopy copy) {
  std::map<std::string, std::string>& resume_keys = step.get_progress().resume_keys;
  std::string& resume_key = resume_keys.try_emplace(copy.name, copy.range.begin).first->second;
  if (resume_key.empty()) co_return false;
  const proto::Operation scan =
      make_page_scan({resume_key, copy.range.end}, copied_bytes_per_row * step.get_max_row_count());
  SiteOperations reads;
  if (copy.table != nullptr) {
    reads.push_back({copy.source, make_check_operation(make_table_version_key(copy.table->id),
                                                       encode_version(copy.table->version))});
  }
  reads.push_back({copy.target, scan});
  reads.push_back({copy.source, scan});
  const OperationResults results = co_await step.run_operations(std::move(reads));
  std::string end_key = copy.range.end;
  for (const proto::OperationResult& page : results) {
    if (!page.resume_key().empty()) end_key = std::min(end_key, page.resume_key());
  }
  const std::string writes = compute_copy_writes(results.back(), results.end()[-2], end_key);
  if (!writes.empty()) step.add_operation(copy.target, make_replication_operation(writes));
  resume_key = end_key == copy.range.end ? "" : end_key;
  co_await step.commit("the copy of " + copy.description);
  co_return true;
}

// Returns the rows and index entries of `table` as a write batch for the key spaces of `moved`.
// `operations` precede the scans.
Task<std::string> read_fixed_table(JobTransaction& transaction, const Table& table,
                                   const Table& moved, SiteOperations operations) {
  std::string writes;
  for (std::size_t position = 0; position < table.indexes.size(); ++position) {
    proto::Operation scan = make_scan_operation(get_index_range(table.indexes[position].key_space));
    scan.set_page_bytes(max_fixed_table_bytes);
    operations.push_back({table.fixed_site, std::move(scan)});
    const OperationResults results = co_await transaction.run_operations(
        std::exchange(operations, {}), Continuation::more_rounds);
    const std::string prefix = make_key_prefix(moved.indexes[position].key_space);
    for (auto& [key, row] : decode_scanned_rows(results.back()))
      kv::append_write(writes, {kv::WriteKind::put, key.replace(0, prefix.size(), prefix), row});
    if (results.back().resume_key().empty() && writes.size() <= max_fixed_table_bytes) continue;
    Error error(error_code::feature_not_supported,
                fmt::format("cannot move table \"{}\": it has no site column, and over {} MiB",
                            table.name, max_fixed_table_bytes >> 20));
    error.hint = "Create a table at another site, copy the rows in batches, and rename it.";
    throw std::move(error);
  }
  co_return writes;
}

}  // namespace

Task<bool> copy_replicated_rows(SiteStep& step, SiteId site) {
  const SiteId source = step.get_context().get_home_site();
  const kv::KeyRange history = get_catalog_history_range();
  RangeCopy copy{history.begin, history, source, site, nullptr, "the catalog's history"};
  if (co_await copy_range_page(step, copy)) co_return true;
  // A site without a counter keeps the last setval() for the recovery of the site that has it.
  const kv::KeyRange counters{get_sequence_range(0).begin, get_sequence_range(UINT64_MAX).end};
  copy = {counters.begin, counters, source, site, nullptr, "the sequences' counters"};
  if (co_await copy_range_page(step, copy)) co_return true;
  for (const auto& table : step.get_catalog().list_cluster_tables()) {
    // Each site backfills from its own rows, so only a finished index is complete at the source.
    if (!table->is_replicated || table->is_internal()) continue;
    for (const Index& index : table->indexes) {
      if (index.state == IndexState::building) continue;
      const kv::KeyRange range = get_index_range(index.key_space);
      copy = {range.begin,
              range,
              source,
              site,
              table.get(),
              fmt::format("table \"{}\"", format_cluster_name(table->database_id, table->name))};
      if (co_await copy_range_page(step, copy)) co_return true;
    }
  }
  co_return false;
}

Task<bool> copy_key_entries(SiteStep& step, SiteId site) {
  const SiteId successor = step.get_topology().get_site(site).successor;
  for (const auto& table : step.get_catalog().list_cluster_tables()) {
    for (const Index& index : table->indexes) {
      if (!index.is_global()) continue;
      const std::shared_ptr<const Table> entries = get_entry_table(step.get_catalog(), index);
      for (const SiteId number : SiteSet::from_count(index.global_site_count)) {
        if (!entries || step.get_sites().get_serving_site(number) != site) continue;
        const Value prefix(number);
        const KeySpan span = make_key_span(entries->get_primary_key(), {&prefix, 1}).value();
        // A job that builds or rebuilds the entries writes only one site, and ends with a new
        // version of the table.
        RangeCopy copy{span.begin + encode_version(table->version),
                       {span.begin, span.end},
                       site,
                       successor,
                       table.get(),
                       fmt::format("global key \"{}\"", index.name)};
        if (co_await copy_range_page(step, copy)) co_return true;
      }
    }
  }
  co_return false;
}

Table relocate_table(SiteStep& step, Table table, SiteId site) {
  Environment& environment = step.get_context().get_environment();
  for (const Sequence& sequence :
       detach_implicit_sequences(step.get_catalog(), step.get_sites(), table)) {
    step.get_catalog_change().writes[make_sequence_descriptor_key(sequence.id)] =
        encode_sequence(sequence);
  }
  table.fixed_site = site;
  table.version = environment.draw_random_bits();
  if (table.is_replicated) return table;
  table.original_key_space = table.get_original_key_space();
  for (Index& index : table.indexes) {
    if (index.state != IndexState::building)
      index.key_space = make_key_space(environment.draw_random_bits(), table.is_temporary());
  }
  return table;
}

Task<bool> move_fixed_table(SiteStep& step, SiteId site) {
  for (const auto& table : step.get_catalog().list_cluster_tables()) {
    if (table->fixed_site != site || table->is_internal() || has_unfinished_change(*table))
      continue;
    const Table moved = relocate_table(step, *table, step.get_topology().get_site(site).successor);
    step.get_catalog_change().put_table(moved);
    if (!table->is_replicated) {
      Task<std::string> read =
          read_fixed_table(step.get_transaction(), *table, moved, step.take_catalog_operations());
      const std::string writes = co_await read;
      if (!writes.empty()) step.add_operation(moved.fixed_site, make_replication_operation(writes));
      // A canceled removal leaves the site active.
      std::string erasures;
      for (const Index& index : table->indexes) {
        const kv::KeyRange range = get_index_range(index.key_space);
        kv::append_write(erasures, {kv::WriteKind::erase_range, range.begin, range.end});
      }
      step.add_operation(site, make_replication_operation(erasures));
    }
    co_await step.commit(fmt::format("the move of table \"{}\"",
                                     format_cluster_name(table->database_id, table->name)));
    co_return true;
  }
  co_return false;
}

Task<> check_fixed_table_size(JobTransaction& transaction, const Table& table) {
  Task<std::string> read = read_fixed_table(transaction, table, table, SiteOperations());
  co_await read;
}

}  // namespace interlock::sql

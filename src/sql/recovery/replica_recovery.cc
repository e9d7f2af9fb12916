#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "kv/transaction_service.h"
#include "kv/write_batch.h"
#include "sql/catalog/keys.h"
#include "sql/execute/raw_operations.h"
#include "sql/recovery/index_entries.h"
#include "sql/recovery/phases.h"
#include "sql/recovery/recovered_tables.h"

namespace interlock::sql {
namespace {

// A table whose indexes fit in these pages changes in one transaction.
constexpr std::size_t max_step_page_count = 4;

std::size_t get_replica_page_bytes(const RecoveryStep& step) {
  return std::size_t{200} * step.get_max_row_count();
}

struct CopyDifference {
  std::vector<KeyValue> removed_rows;  // The destination's, which are overwritten or erased.
  std::vector<KeyValue> added_rows;    // The source's.
};

// Compares the rows before `end_key`. Both lists are sorted.
CopyDifference compare_copies(const std::vector<KeyValue>& source,
                              const std::vector<KeyValue>& destination,
                              const std::string& end_key) {
  const auto subtract = [&](const std::vector<KeyValue>& rows, const std::vector<KeyValue>& other) {
    std::vector<KeyValue> difference;
    for (const KeyValue& row : rows) {
      if (row.key >= end_key) break;
      const auto found = std::ranges::lower_bound(other, row.key, {}, &KeyValue::key);
      if (found == other.end() || found->key != row.key || found->value != row.value)
        difference.push_back(row);
    }
    return difference;
  };
  return {subtract(destination, source), subtract(source, destination)};
}

// The sites' backfills differ in their progress, so an unfinished index cannot be copied. It gets
// the changes that a writer would make.
std::vector<KeyValue> build_unfinished_entries(const Table& table,
                                               const std::vector<KeyValue>& rows) {
  std::vector<KeyValue> entries;
  IndexEntryBuilder builder(table);
  for (const Index& index : table.indexes) {
    if (index.state != IndexState::building) continue;
    for (const KeyValue& row : rows) {
      builder.decode_row(row);
      Result<std::vector<KeyValue>> built = builder.build_entries(index);
      if (built.has_value()) entries.insert(entries.end(), built->begin(), built->end());
    }
  }
  return entries;
}

void write_copy_difference(RecoveryStep& step, SiteId site, const CopyDifference& difference) {
  std::map<std::string_view, kv::Write> writes;
  for (const auto& [key, row] : difference.removed_rows)
    writes[key] = {kv::WriteKind::erase, key, {}};
  for (const auto& [key, row] : difference.added_rows) writes[key] = {kv::WriteKind::put, key, row};
  std::string batch;
  for (const auto& [key, write] : writes) kv::append_write(batch, write);
  if (!batch.empty()) step.add_operation(site, make_replication_operation(batch));
}

std::size_t count_bytes(const std::vector<KeyValue>& rows) {
  std::size_t byte_count = 0;
  for (const auto& [key, row] : rows) byte_count += key.size() + row.size();
  return byte_count;
}

// Returns the result of `scan` at each site.
Task<OperationResults> scan_copies(RecoveryStep& step, proto::Operation scan,
                                   bool reads_sites_in_turn) {
  OperationResults pages;
  SiteOperations scans;
  const std::vector<SiteId> sites = step.list_sites();
  for (const SiteId site : sites) {
    scans.push_back({site, scan});
    if (!reads_sites_in_turn && site != sites.back()) continue;
    Task<OperationResults> round = step.run_operations(std::exchange(scans, {}));
    OperationResults results = co_await round;
    for (proto::OperationResult& page : results) pages.push_back(std::move(page));
  }
  co_return pages;
}

// Returns the size of the largest page.
Task<std::size_t> recover_replica_page(RecoveryStep& step, const Table& table, SiteId source,
                                       bool reads_sites_in_turn) {
  proto::RecoveryCursor& cursor = step.get_cursor();
  kv::KeyRange range = get_index_range(table.indexes[cursor.index_position()].key_space);
  range.begin = std::max(range.begin, cursor.key());
  proto::Operation scan = make_scan_operation(range);
  scan.set_page_bytes(get_replica_page_bytes(step));
  const std::vector<SiteId> sites = step.list_sites();
  Task<OperationResults> scans = scan_copies(step, std::move(scan), reads_sites_in_turn);
  const OperationResults pages = co_await scans;

  std::string end_key = range.end;  // Of the keys that all pages cover.
  std::size_t byte_count = 0;
  std::map<SiteId, std::vector<KeyValue>> copies;
  for (std::size_t index = 0; index < sites.size(); ++index) {
    if (!pages[index].resume_key().empty()) end_key = std::min(end_key, pages[index].resume_key());
    byte_count = std::max(byte_count, pages[index].data().size());
    copies[sites[index]] = decode_scanned_rows(pages[index]);
  }
  std::string next_key = end_key == range.end ? "" : end_key;
  for (const auto& [site, rows] : copies) {
    CopyDifference difference = compare_copies(copies.at(source), rows, end_key);
    if (difference.added_rows.empty() && difference.removed_rows.empty()) continue;
    // A large row and its saved version may not fit in one transaction, so the page is repeated.
    if (!difference.removed_rows.empty() &&
        count_bytes(difference.removed_rows) + count_bytes(difference.added_rows) >
            kv::max_transaction_bytes / 2) {
      difference.added_rows.clear();
      next_key = range.begin;
    }
    write_copy_difference(step, site, difference);
    if (cursor.index_position() != 0) continue;
    write_copy_difference(step, site,
                          {build_unfinished_entries(table, difference.removed_rows),
                           build_unfinished_entries(table, difference.added_rows)});
    proto::RecoveryCursor::SiteChanges& changes = get_site_changes(step, site);
    changes.set_added_row_count(changes.added_row_count() + difference.added_rows.size());
    save_rows(step, table, site, std::move(difference.removed_rows));
  }
  cursor.set_key(next_key);
  co_return byte_count;
}

void report_replica_changes(RecoveryStep& step, const Table& table, SiteId source) {
  for (const proto::RecoveryCursor::SiteChanges& changes : step.get_cursor().changes()) {
    const std::string name = find_recovered_table_name(step, changes.site());
    std::string detail = fmt::format(
        R"(the copy of the replicated table "{}" at site {} differed from that at site {}, and )"
        "now equals it (copied_row_count={}, replaced_row_count={})",
        table.name, changes.site(), source, changes.added_row_count(), changes.saved_row_count());
    if (!name.empty()) detail += ". The replaced rows are in " + name;
    step.add_report_entry(
        {ReportKind::replicated_copy, changes.site(), table.name, name, std::move(detail)});
  }
}

}  // namespace

Task<bool> recover_replicas(RecoveryStep& step, bool reads_sites_in_turn) {
  proto::RecoveryCursor& cursor = step.get_cursor();
  std::shared_ptr<const Table> table;
  for (const auto& candidate : step.get_catalog().list_cluster_tables()) {
    if (candidate->is_replicated && candidate->id >= cursor.object_id() &&
        (!table || candidate->id < table->id))
      table = candidate;
  }
  if (!table) co_return true;
  if (cursor.object_id() != table->id || cursor.version() != table->version) {
    cursor.Clear();
    cursor.set_object_id(table->id);
    cursor.set_version(table->version);
  }
  const SiteId source = step.get_progress().source_sites(0);
  step.add_table_check(source, *table);
  for (std::size_t byte_count = 0; cursor.index_position() < table->indexes.size();) {
    if (byte_count >= max_step_page_count * get_replica_page_bytes(step)) co_return false;
    if (table->indexes[cursor.index_position()].state != IndexState::building)
      byte_count += co_await recover_replica_page(step, *table, source, reads_sites_in_turn);
    if (cursor.key().empty()) cursor.set_index_position(cursor.index_position() + 1);
  }
  report_replica_changes(step, *table, source);
  step.finish_object(table->id);
  co_return false;
}

}  // namespace interlock::sql

#include "sql/ddl/entry_copy.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "sql/execute/key_span.h"
#include "sql/execute/raw_operations.h"

namespace interlock::sql {

Task<bool> EntryCopy::copy_next_chunk(const Catalog& catalog, SiteSet key_sites, SiteId source,
                                      SiteId target) {
  for (const auto& [name, table] : catalog.get_tables()) {
    if (!table->is_internal()) continue;
    for (const SiteId key_site : key_sites) {
      const Value prefix(key_site);
      const KeySpan span = make_key_span(table->get_primary_key(), {&prefix, 1}).value();
      std::string& resume_key = resume_keys_.try_emplace(span.begin, span.begin).first->second;
      if (resume_key == span.end) continue;
      Task<std::string> copy = copy_chunk(*table, {resume_key, span.end}, source, target);
      resume_key = co_await copy;
      co_return true;
    }
  }
  co_return false;
}

// Copies the leading entries of `range`, and returns the key before which the sites are equal.
Task<std::string> EntryCopy::copy_chunk(const Table& table, kv::KeyRange range, SiteId source,
                                        SiteId target) {
  proto::Operation scan = make_leading_scan_operation(range, chunk_row_count_);
  *scan.mutable_version_checks() = make_table_check_operation(table).version_checks();
  SiteOperations reads;
  reads.push_back({target, scan});
  if (source != 0) reads.push_back({source, scan});
  const std::unique_ptr<JobTransaction> transaction = context_.begin_transaction();
  const OperationResults results = co_await transaction->run_round(std::move(reads), {});
  for (const proto::OperationResult& result : results) {
    if (!result.resume_key().empty()) range.end = std::min(range.end, result.resume_key());
  }

  std::map<std::string, std::string> target_rows;
  for (KeyValue& row : decode_scanned_rows(results.front())) {
    if (row.key < range.end) target_rows.emplace(std::move(row.key), std::move(row.value));
  }
  CatalogChange difference;
  if (source != 0) {
    for (KeyValue& row : decode_scanned_rows(results.back())) {
      if (row.key >= range.end) break;
      const auto target_row = target_rows.extract(row.key);
      if (!target_row || target_row.mapped() != row.value)
        difference.writes[row.key] = std::move(row.value);
    }
  }
  for (const auto& [key, row] : target_rows) difference.writes[key] = std::nullopt;

  SiteOperations writes;
  writes.push_back({target, make_write_operation(difference)});
  writes.front().operation.set_is_bulk(true);
  // A client may have locked a key at the target, and now wait at the source. With priority the
  // client loses that deadlock, so a busy key cannot starve the copy.
  co_await transaction->run_round(std::move(writes), {.should_commit = true, .has_priority = true});
  co_return std::move(range.end);
}

}  // namespace interlock::sql

#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "kv/key_range.h"
#include "kv/operation_executor.h"
#include "proto/operation.pb.h"
#include "sql/catalog/catalog.h"

// Operations on keys and values, with no table: for the catalog and sequences.
namespace interlock::sql {

// Reads `range` under a shared lock.
proto::Operation make_scan_operation(const kv::KeyRange& range);
// As make_scan_operation() for one key, without a worker.
proto::Operation make_get_operation(const std::string& key);
// As make_scan_operation() for at most `row_count` leading rows, and fewer if they are large. Only
// those are locked. The result has a resume_key unless it reached the end of `range`.
proto::Operation make_leading_scan_operation(const kv::KeyRange& range, std::uint64_t row_count);
// The result's row_count is 1 if `range` has a row, and otherwise 0. Its lock conflicts only with
// inserts and deletes, up to the first row.
proto::Operation make_existence_operation(const kv::KeyRange& range);
// Reads a few committed rows without a lock.
proto::Operation make_unlocked_scan_operation(const kv::KeyRange& range);
std::vector<KeyValue> decode_scanned_rows(const proto::OperationResult& result);

// Writes `rows`.
proto::Operation make_put_operation(const std::vector<KeyValue>& rows);
// These apply a write batch, or `change` without its version.
proto::Operation make_write_operation(std::string_view writes);
proto::Operation make_write_operation(const CatalogChange& change);
// Applies OperationResult.replicated_writes to another copy of their table.
proto::Operation make_replication_operation(std::string_view writes);

// Fails with stale_catalog unless the row at `key` is `expected_row`. Takes a shared lock.
proto::Operation make_check_operation(std::string key, std::string expected_row);
// Fails with stale_catalog unless the site has this version of `table`.
proto::Operation make_table_check_operation(const Table& table);

// Makes `operation` lock `key` before it runs.
void add_exclusive_lock(proto::Operation& operation, std::string_view key);

// Reads the whole catalog.
proto::Operation make_catalog_read_operation();
// Reads a consistent catalog without waiting for a schema change, which it may therefore lack.
proto::Operation make_unlocked_catalog_read_operation();
Catalog decode_catalog(const proto::OperationResult& result, const kv::Topology& initial_topology);

// Applies `change`, or fails with stale_catalog unless the site's catalog has `expected_version`.
// Send it to every site in one transaction.
proto::Operation make_catalog_change_operation(std::uint64_t expected_version,
                                               const CatalogChange& change);

// Runs one of these operations at its site. Throws Error.
proto::OperationResult run_raw_operation(const proto::Operation& operation,
                                         kv::TransactionView& view);

}  // namespace interlock::sql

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
// Reads a few committed rows without a lock.
proto::Operation make_unlocked_scan_operation(const kv::KeyRange& range);
std::vector<KeyValue> decode_scanned_rows(const proto::OperationResult& result);

// Writes `rows`, and erases `erased_keys`.
proto::Operation make_put_operation(const std::vector<KeyValue>& rows,
                                    std::span<const std::string> erased_keys = {});
proto::Operation make_write_operation(std::string_view writes);  // It applies a write batch.
// Takes OperationResult.replicated_locks in another copy of their tables. Throws Error.
proto::Operation make_lock_replication_operation(std::string_view locks);
// Applies OperationResult.replicated_writes to another copy of their table.
proto::Operation make_replication_operation(std::string_view writes);

// Fails with stale_catalog unless the row at `key` is `expected_row`. Takes a shared lock.
proto::Operation make_check_operation(std::string key, std::string expected_row);
// Keeps the table's definition from changing. A version check alone may be answered without a lock.
proto::Operation make_definition_lock_operation(std::uint64_t table_id, bool refuses_waits);
// Has only the version checks and the declared locks of `operation`. No mirror can answer it.
proto::Operation make_declared_lock_operation(const proto::Operation& operation);

// Reads the whole catalog.
proto::Operation make_catalog_read_operation();
// Reads a consistent catalog without waiting for a schema change, which it may therefore lack.
proto::Operation make_unlocked_catalog_read_operation();
Catalog decode_catalog(const proto::OperationResult& result);

// Applies `change`, or fails with stale_catalog unless the site's catalog has `expected_version`.
// Send it to every site in one transaction.
proto::Operation make_catalog_change_operation(std::uint64_t expected_version,
                                               const CatalogChange& change,
                                               DatabaseId database = initial_database);
// The same, for a `change` of `catalog`.
proto::Operation make_catalog_change_operation(const Catalog& catalog, const CatalogChange& change);

proto::Operation make_schema_lock_operation(proto::Precedence precedence);
// It queues with the schema changes, and they can take it away.
proto::Operation make_shared_schema_lock_operation();

// Runs one of these operations at its site. Throws Error.
proto::OperationResult run_raw_operation(const kv::OperationView& operation,
                                         kv::TransactionView& view);

}  // namespace interlock::sql

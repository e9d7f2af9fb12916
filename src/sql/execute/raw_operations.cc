#include "sql/execute/raw_operations.h"

#include <functional>

#include "base/big_endian.h"
#include "base/error.h"
#include "base/serialization.h"
#include "kv/write_batch.h"
#include "sql/catalog/keys.h"
#include "sql/execute/advisory_lock.h"
#include "sql/execute/operation_format.h"
#include "sql/execute/range_split.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

proto::Operation make_operation(Opcode opcode) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(opcode)));
  return operation;
}

void add_exclusive_lock(proto::Operation& operation, std::string_view key) {
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(std::string(key));
  lock.set_is_exclusive(true);
}

// The arguments of an operation that writes end with a write batch.
void add_write(proto::Operation& operation, const kv::Write& write) {
  kv::append_write(*operation.mutable_arguments(), write);
  if (write.kind != kv::WriteKind::erase_range) add_exclusive_lock(operation, write.key);
}

void apply_writes(std::string_view batch, kv::TransactionView& view) {
  kv::visit_writes(batch, [&](const kv::Write& write) {
    switch (write.kind) {
      case kv::WriteKind::put:
        return view.put_row(write.key, write.value);
      case kv::WriteKind::erase:
        return view.erase_row(write.key);
      case kv::WriteKind::erase_range:
        return view.drop_range({std::string(write.key), std::string(write.value)});
      case kv::WriteKind::update:
      case kv::WriteKind::updated_row:
        throw_malformed_encoding();
    }
  });
}

// An absent row counts as 0.
std::uint64_t read_number(kv::TransactionView& view, std::string_view key) {
  std::string row;
  return view.read_row(key, kv::Access::exclusive, row) ? load_big_endian(row) : 0;
}

bool append_scanned_row(proto::OperationResult& result, std::string_view key,
                        std::string_view row) {
  append_bytes(*result.mutable_data(), key);
  append_bytes(*result.mutable_data(), row);
  check_byte_count(result.data().size(), "the scan's result");
  return true;
}

kv::KeyRange decode_range(std::string_view arguments) {
  return {std::string(consume_bytes(arguments)), std::string(consume_bytes(arguments))};
}

proto::Operation make_range_operation(Opcode opcode, const kv::KeyRange& range) {
  proto::Operation operation = make_operation(opcode);
  append_bytes(*operation.mutable_arguments(), range.begin);
  append_bytes(*operation.mutable_arguments(), range.end);
  return operation;
}

proto::OperationResult run_scan(const kv::KeyRange& range, std::size_t page_bytes,
                                kv::TransactionView& view) {
  proto::OperationResult result;
  view.scan_rows(range, kv::Access::shared, kv::ScanOrder::ascending,
                 [&](std::string_view key, std::string_view row) {
                   if (page_bytes == 0 || result.data().empty() ||
                       result.data().size() + key.size() + row.size() <= page_bytes) {
                     return append_scanned_row(result, key, row);
                   }
                   result.set_resume_key(std::string(key));
                   return false;
                 });
  return result;
}

proto::OperationResult run_unlocked_scan(const kv::KeyRange& range, kv::TransactionView& view) {
  proto::OperationResult result;
  view.scan_rows_unlocked(range, std::bind_front(append_scanned_row, std::ref(result)));
  return result;
}

proto::OperationResult run_get(std::string_view key, kv::TransactionView& view) {
  proto::OperationResult result;
  if (std::string row; view.read_row(key, kv::Access::shared, row))
    append_scanned_row(result, key, row);
  return result;
}

}  // namespace

proto::Operation make_scan_operation(const kv::KeyRange& range) {
  proto::Operation operation = make_range_operation(Opcode::scan, range);
  proto::Lock& lock = *operation.add_locks();
  lock.set_key(range.begin);
  lock.set_end_key(range.end);
  operation.set_is_bulk(true);
  return operation;
}

proto::Operation make_get_operation(const std::string& key) {
  proto::Operation operation = make_operation(Opcode::get);
  operation.set_arguments(key);
  operation.add_locks()->set_key(key);
  return operation;
}

proto::Operation make_unlocked_scan_operation(const kv::KeyRange& range) {
  return make_range_operation(Opcode::scan_unlocked, range);
}

proto::Operation make_check_operation(std::string key, std::string expected_row) {
  proto::Operation operation = make_operation(Opcode::check_only);
  proto::VersionCheck& check = *operation.add_version_checks();
  check.set_key(std::move(key));
  check.set_expected_value(std::move(expected_row));
  return operation;
}

proto::Operation make_definition_lock_operation(std::uint64_t table_id, bool refuses_waits) {
  proto::Operation operation = make_operation(Opcode::check_only);
  operation.add_locks()->set_key(make_table_version_key(table_id));
  operation.set_has_locking_clause(true);
  operation.set_refuses_waits(refuses_waits);
  return operation;
}

proto::Operation make_declared_lock_operation(const proto::Operation& operation) {
  proto::Operation lock_operation = make_operation(Opcode::check_only);
  *lock_operation.mutable_version_checks() = operation.version_checks();
  *lock_operation.mutable_locks() = operation.locks();
  return lock_operation;
}

proto::Operation make_catalog_read_operation() { return make_scan_operation(get_catalog_range()); }

proto::Operation make_unlocked_catalog_read_operation() {
  return make_operation(Opcode::read_catalog_unlocked);
}

std::vector<KeyValue> decode_scanned_rows(const proto::OperationResult& result) {
  std::vector<KeyValue> rows;
  for (std::string_view data = result.data(); !data.empty();) {
    rows.push_back({std::string(consume_bytes(data)), std::string(consume_bytes(data))});
  }
  return rows;
}

Catalog decode_catalog(const proto::OperationResult& result) {
  return Catalog(decode_scanned_rows(result));
}

proto::Operation make_put_operation(const std::vector<KeyValue>& rows,
                                    std::span<const std::string> erased_keys) {
  proto::Operation operation = make_operation(Opcode::put);
  for (const auto& [key, row] : rows) add_write(operation, {kv::WriteKind::put, key, row});
  for (const std::string& key : erased_keys) add_write(operation, {kv::WriteKind::erase, key, {}});
  return operation;
}

proto::Operation make_write_operation(std::string_view writes) {
  proto::Operation operation = make_operation(Opcode::put);
  kv::visit_writes(writes, [&](const kv::Write& write) { add_write(operation, write); });
  return operation;
}

proto::Operation make_lock_replication_operation(std::string_view locks) {
  proto::Operation operation;
  if (!parse_message(locks, operation)) throw_malformed_encoding();
  operation.MergeFrom(make_operation(Opcode::check_only));
  return operation;
}

proto::Operation make_replication_operation(std::string_view writes) {
  constexpr std::size_t max_inline_bytes = std::size_t{8} << 10;
  // Beyond this, the site finds the locks on a worker thread.
  constexpr std::size_t max_declared_bytes = std::size_t{256} << 10;
  proto::Operation operation = make_operation(Opcode::put);
  operation.set_is_bulk(writes.size() > max_inline_bytes);
  if (writes.size() > max_declared_bytes) {
    operation.set_arguments(std::string(writes));
  } else {
    kv::visit_writes(writes, [&](const kv::Write& write) { add_write(operation, write); });
  }
  return operation;
}

proto::Operation make_catalog_change_operation(const Catalog& catalog,
                                               const CatalogChange& change) {
  return make_catalog_change_operation(catalog.get_version(), change, catalog.get_database_id());
}

proto::Operation make_catalog_change_operation(std::uint64_t expected_version,
                                               const CatalogChange& change, DatabaseId database) {
  proto::Operation operation = make_operation(Opcode::change_catalog);
  operation.set_precedence(proto::PRECEDENCE_SCHEMA_CHANGE);
  append_varint(*operation.mutable_arguments(), expected_version);
  add_write(operation,
            {kv::WriteKind::put, make_catalog_version_key(), encode_version(change.version)});
  for (const auto& [written_key, row] : change.writes) {
    const std::string key = make_stored_key(database, written_key);
    add_write(operation, row ? kv::Write{kv::WriteKind::put, key, *row}
                             : kv::Write{kv::WriteKind::erase, key, {}});
  }
  for (const kv::KeyRange& range : change.dropped_ranges) {
    add_write(operation, {kv::WriteKind::erase_range, range.begin, range.end});
  }
  return operation;
}

proto::Operation make_schema_lock_operation(proto::Precedence precedence) {
  proto::Operation operation = make_operation(Opcode::check_only);
  add_exclusive_lock(operation, make_schema_lock_key());
  operation.set_has_locking_clause(true);
  operation.set_precedence(precedence);
  return operation;
}

proto::Operation make_shared_schema_lock_operation() {
  proto::Operation operation = make_schema_lock_operation(proto::PRECEDENCE_UNPRIVILEGED);
  operation.mutable_locks(0)->set_is_exclusive(false);
  return operation;
}

proto::OperationResult run_raw_operation(const kv::OperationView& operation,
                                         kv::TransactionView& view) {
  std::string_view program = operation.program;
  std::string_view arguments = operation.arguments;
  switch (static_cast<Opcode>(consume_byte(program))) {
    case Opcode::scan:
      return run_scan(decode_range(arguments), operation.page_bytes, view);
    case Opcode::get:
      return run_get(arguments, view);
    case Opcode::scan_unlocked:
      return run_unlocked_scan(decode_range(arguments), view);
    case Opcode::read_catalog_unlocked:
      return run_unlocked_scan(get_catalog_range(), view);
    case Opcode::change_catalog:
      if (consume_varint(arguments) != read_number(view, make_catalog_version_key())) {
        throw Error(error_code::stale_catalog, "the catalog changed concurrently");
      }
      apply_writes(arguments, view);
      return {};
    case Opcode::put:
      apply_writes(arguments, view);
      return {};
    case Opcode::advisory_lock:
      return run_advisory_lock_operation(arguments, view);
    case Opcode::split_range:
      return run_range_split(arguments, view);
    case Opcode::check_only:
      return {};
    default:
      throw_malformed_encoding();
  }
}

}  // namespace interlock::sql

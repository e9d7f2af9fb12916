#include "sql/execute/table_watch.h"

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "kv/key_space_set.h"
#include "sql/catalog/keys.h"
#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

bool may_remove_key(const Table& table, const ProgramDefinition& write,
                    std::span<const std::uint32_t> key_columns) {
  if (write.kind == ProgramKind::erase) return true;
  return !write.assignments.empty() && std::ranges::any_of(key_columns, [&](std::uint32_t column) {
    return column >= table.columns.size() || table.columns[column].generated_value ||
           std::ranges::count(write.assignments, column, &Assignment::column) != 0;
  });
}

}  // namespace

proto::Operation make_watch_operation(WatchAction action, const TableWatch& watch) {
  proto::Operation operation;
  operation.set_program(std::string(1, static_cast<char>(Opcode::watch_table)));
  std::string& arguments = *operation.mutable_arguments();
  append_varint(arguments, static_cast<std::uint64_t>(action));
  append_varint(arguments, watch.id);
  const KeySpace key_space = watch.table->get_primary_key().key_space;
  append_varint(arguments, static_cast<std::uint64_t>(key_space));
  for (const std::uint32_t column : watch.key_columns) append_varint(arguments, column);
  if (action == WatchAction::renew) return operation;

  operation.set_has_locking_clause(true);
  operation.set_precedence(proto::PRECEDENCE_SCHEMA_CHANGE);
  const kv::KeyRange rows = get_key_range(key_space);
  proto::Lock& row_lock = *operation.add_locks();
  row_lock.set_key(rows.begin);
  row_lock.set_end_key(rows.end);
  if (action == WatchAction::validate) return operation;

  // A write that has run without its row locks can stand once it gets them, without another run.
  // Until then it holds only the lock on the version.
  proto::Lock& version_lock = *operation.add_locks();
  version_lock.set_key(make_table_version_key(watch.table->id));
  version_lock.set_is_exclusive(true);
  proto::VersionCheck& check = *operation.add_version_checks();
  check.set_key(version_lock.key());
  check.set_expected_value(encode_version(watch.table->version));
  return operation;
}

bool is_watch_intact(const proto::OperationResult& result) { return result.row_count() != 0; }

proto::OperationResult TableWatches::run_operation(std::string_view arguments,
                                                   kv::TransactionView& view) {
  const auto action = static_cast<WatchAction>(consume_varint(arguments));
  const std::uint64_t id = consume_varint(arguments);
  Entry added{.key_space = KeySpace{consume_varint(arguments)}};
  while (!arguments.empty()) added.key_columns.push_back(consume_varint(arguments));
  const std::optional<kv::LeaderTime> time = view.get_arrival_time();
  if (!time) throw Error(error_code::serialization_failure, "only a leader can watch a table");
  added.renewal_time = *time;

  const std::lock_guard lock(mutex_);
  if (action == WatchAction::start) {
    entries_.emplace(id, std::move(added));
    is_empty_ = false;
  }
  proto::OperationResult result;
  // Another leader may have had a term since this process's last one.
  if (const auto entry = entries_.find(id);
      entry != entries_.end() && entry->second.renewal_time.clock_id == time->clock_id) {
    entry->second.renewal_time = *time;
    result.set_row_count(1);
  }
  return result;
}

void TableWatches::record_write(const Table& table, const ProgramDefinition& write,
                                kv::TransactionView& view) {
  const std::optional<kv::LeaderTime> time = view.get_arrival_time();
  if (!time || write.kind == ProgramKind::backfill) return;
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [&](const auto& pair) {
    const Entry& entry = pair.second;
    return time->compute_time_since(entry.renewal_time) > kv::max_lease_duration ||
           (entry.key_space == table.get_primary_key().key_space &&
            (entry.key_columns.empty() || may_remove_key(table, write, entry.key_columns)));
  });
  is_empty_ = entries_.empty();
}

// A counter is no part of a key.
void TableWatches::record_reservation(std::string_view key) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [&](const auto& pair) {
    return pair.second.key_space == KeySpace{kv::get_key_space(key)} &&
           pair.second.key_columns.empty();
  });
  is_empty_ = entries_.empty();
}

}  // namespace interlock::sql

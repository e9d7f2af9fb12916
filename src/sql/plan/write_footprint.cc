#include "sql/plan/write_footprint.h"

#include <algorithm>

#include "base/hash.h"
#include "base/serialization.h"
#include "proto/program.pb.h"
#include "sql/catalog/keys.h"
#include "sql/execute/operation_format.h"
#include "sql/types/row_encoding.h"

namespace interlock::sql {
namespace {

enum class ChangedRows { none, declared_keys, any };

ChangedRows classify_changed_rows(const kv::OperationView& operation) {
  std::string_view encoded = operation.program;
  if (encoded.starts_with(static_cast<char>(Opcode::run_fragment))) return ChangedRows::any;
  if (!encoded.starts_with(static_cast<char>(Opcode::run_program))) return ChangedRows::none;
  proto::Program program;
  if (!parse_message(encoded.substr(1), program)) throw_malformed_encoding();
  const bool is_erase = ProgramKind(program.kind()) == ProgramKind::erase;
  if (!is_erase && program.assignments().empty()) return ChangedRows::none;
  const bool has_only_primary_keys =
      (is_erase || ProgramKind(program.kind()) == ProgramKind::update) &&
      program.index_position() == 0 &&
      std::ranges::all_of(operation.locks, &std::string_view::empty, &kv::LockView::end_key);
  return has_only_primary_keys ? ChangedRows::declared_keys : ChangedRows::any;
}

}  // namespace

void WriteFootprint::add_operation(const kv::Operation& added) {
  const std::uint64_t number = added.statement_number;
  if (number == 0) return;
  const kv::OperationView operation = added.make_view();
  switch (classify_changed_rows(operation)) {
    case ChangedRows::none:
      return;
    case ChangedRows::declared_keys:
      if (operation.reservation) add_hash(hash_bytes(operation.reservation->key), number);
      for (const kv::LockView& lock : operation.locks) add_hash(hash_bytes(lock.key), number);
      return;
    case ChangedRows::any:
      for (const kv::VersionCheckView& check : operation.version_checks)
        add_hash(hash_bytes(check.key), number);
  }
}

void WriteFootprint::merge_footprint(const WriteFootprint& other) {
  for (const auto& [key_hash, number] : other.statement_numbers_) add_hash(key_hash, number);
}

bool WriteFootprint::may_have_changed(std::uint64_t table_id, std::string_view primary_key,
                                      std::uint64_t statement_number) const {
  const auto has_write = [&](std::string_view key) {
    const auto entry = statement_numbers_.find(hash_bytes(key));
    return entry != statement_numbers_.end() && entry->second >= statement_number;
  };
  return !statement_numbers_.empty() &&
         (has_write(primary_key) || has_write(make_table_version_key(table_id)));
}

void WriteFootprint::add_hash(std::uint64_t key_hash, std::uint64_t statement_number) {
  std::uint64_t& highest = statement_numbers_[key_hash];
  highest = std::max(highest, statement_number);
}

}  // namespace interlock::sql

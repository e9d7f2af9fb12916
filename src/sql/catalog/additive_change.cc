#include "sql/catalog/additive_change.h"

#include <algorithm>
#include <optional>

#include "kv/write_batch.h"
#include "sql/catalog/descriptors.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {
namespace {

// Undoes the additive changes in `changed`, and tests whether any others remain.
bool is_additive_change(const Table& original, Table changed) {
  for (; changed.columns.size() > original.columns.size(); changed.columns.pop_back()) {
    const Column& column = changed.columns.back();
    if (column.is_not_null && column.missing_value.is_null()) return false;
  }
  for (; changed.indexes.size() > original.indexes.size(); changed.indexes.pop_back()) {
    if (changed.indexes.back().state != IndexState::building) return false;
  }
  for (std::size_t position = 0; position < changed.indexes.size(); ++position) {
    changed.indexes[position].state = original.indexes[position].state;
  }
  changed.is_mirrored = original.is_mirrored;
  changed.version = original.version;
  return encode_table(changed) == encode_table(original);
}

}  // namespace

std::vector<std::string> list_additive_table_keys(std::string_view writes,
                                                  const kv::RowReader& rows) {
  std::vector<std::string> keys;
  bool is_standalone = false;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(write.key);
    is_standalone = is_standalone || kind == CatalogRowKind::standalone_marker;
    std::string row;
    if (kind != CatalogRowKind::table || write.kind != kv::WriteKind::put ||
        !rows.read_row(write.key, row)) {
      return;
    }
    const Table original = decode_table(row);
    if (!is_additive_change(original, decode_table(write.value))) return;
    keys.emplace_back(write.key);
    keys.push_back(make_table_version_key(original.id));
  });
  if (!is_standalone) keys.clear();
  return keys;
}

}  // namespace interlock::sql

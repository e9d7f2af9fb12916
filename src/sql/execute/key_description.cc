#include "sql/execute/key_description.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "sql/catalog/databases.h"
#include "sql/catalog/keys.h"
#include "sql/catalog/pending_change.h"
#include "sql/types/key_encoding.h"
#include "sql/types/text_format.h"

namespace interlock::sql {

kv::KeyDescription describe_table_key(const Table& table, std::string_view key) {
  const KeySpace key_space{load_big_endian(key.substr(0, kv::key_space_size))};
  auto index = std::ranges::find(table.indexes, key_space, &Index::key_space);
  if (index == table.indexes.end()) {
    const ShadowTable& shadow = table.pending->shadow.value();
    if (key_space != shadow.key_map) {
      kv::KeyDescription description = describe_table_key(shadow.table, key);
      description.table_id = table.id;
      return description;
    }
    index = table.indexes.begin();
  }
  key.remove_prefix(kv::key_space_size);

  std::vector<std::string> values;
  for (const Expression& column : index->list_keys(table)) {
    // A range bound has fewer values, and may end with 0 or 0xff.
    if (key.empty() || key.front() == '\0' || key.front() == '\xff') {
      values.emplace_back("...");
      break;
    }
    try {
      const Value value = consume_ordered_key_value(key, index->order.is_descending(values.size()));
      values.push_back(format_text(value, column.type));
    } catch (const std::exception&) {
      key = {};
    }
  }
  const bool is_primary = index == table.indexes.begin();
  return {format_cluster_name(table.database_id, table.name),
          fmt::format("{}({})", is_primary ? "" : index->name, fmt::join(values, ", ")), table.id};
}

kv::KeyDescription describe_system_key(std::string_view key, const kv::RowReader& rows) {
  const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
  if (kind == CatalogRowKind::table || kind == CatalogRowKind::table_version) {
    const std::uint64_t table_id = load_big_endian(get_catalog_key_suffix(key));
    if (std::string row; rows.read_row(make_table_key(table_id), row)) {
      const Table table = decode_table(row);
      return {format_cluster_name(table.database_id, table.name), schema_key_text, table.id};
    }
  }
  if (key.starts_with(get_sequence_range(0).begin.substr(0, kv::key_space_size))) {
    return {"sequence", "(counter)"};
  }
  if (get_catalog_range().contains(key) || key == make_schema_lock_key())
    return {"catalog", schema_key_text};
  if (get_job_range().contains(key))
    return {"job", fmt::format("({})", static_cast<std::uint64_t>(get_job_id(key)))};
  return {is_table_key(key) ? "dropped table" : "system",
          fmt::format("(0x{})", absl::BytesToHexString(to_absl(key)))};
}

}  // namespace interlock::sql

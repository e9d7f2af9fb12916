#include "cli/backup/write_formatter.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <utility>

#include "cli/changes/schema_description.h"
#include "kv/column_update.h"
#include "sql/catalog/keys.h"

namespace interlock::cli {

WriteFormatter::WriteFormatter(LogFollower follower) {
  std::string rows;
  for (std::string key = sql::get_catalog_range().begin; !key.empty();) {
    const proto::LogPage page = follower.copy_rows(key, 0);
    rows += page.copy().rows();
    key = page.copy().next_key();
  }
  catalog_.apply_catalog_writes(rows);
  for (const auto& [id, encoder] : catalog_.get_tables()) {
    const sql::Table& table = encoder->get_table();
    for (const sql::Index& index : table.indexes) encoders_.put_value(table, index, encoder.get());
  }
}

void WriteFormatter::append_site_writes(std::string& output, SiteId site,
                                        std::string_view writes) const {
  absl::flat_hash_map<std::string_view, std::string_view> updated_rows;
  kv::KeySpaceSet erased_key_spaces;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::erase) erased_key_spaces.insert(kv::get_key_space(write.key));
    if (write.kind == kv::WriteKind::updated_row)
      updated_rows[write.key] = kv::get_updated_row(write);
  });
  const auto start_change = [&] {
    if (output.size() > 1) output += ',';
  };
  std::size_t system_count = 0;
  std::size_t obsolete_count = 0;
  kv::visit_writes(writes, [&](const kv::Write& write) {
    if (write.kind == kv::WriteKind::updated_row) return;
    const TableEncoder* const* found = encoders_.find_value(site, write.key);
    if (found == nullptr || write.kind == kv::WriteKind::erase_range) {
      ++(sql::is_table_key(write.key) ? obsolete_count : system_count);
      return;
    }
    const TableEncoder& encoder = **found;
    const sql::Table& table = encoder.get_table();
    const sql::Index& key_index = get_feed_key(table);
    // A transaction that precedes the declared key has erased no entry of it.
    const bool is_declared_key_erased =
        erased_key_spaces.contains(static_cast<std::uint64_t>(key_index.key_space));
    const sql::Index& shown_index = write.kind == kv::WriteKind::erase && is_declared_key_erased
                                        ? key_index
                                        : table.get_primary_key();
    if (table.is_internal() || sql::KeySpace{kv::get_key_space(write.key)} != shown_index.key_space)
      return;
    start_change();
    if (write.kind == kv::WriteKind::put)
      return encoder.append_upsert(output, site, key_index, write);
    if (write.kind == kv::WriteKind::erase)
      return encoder.append_delete(output, site, shown_index, write);
    const auto row = updated_rows.find(write.key);
    if (row == updated_rows.end())
      return encoder.append_keyed_change(output, "update", site, shown_index, write.key);
    if (!kv::get_changed_columns(write.value).assigned.empty()) {
      return encoder.append_upsert(output, site, key_index,
                                   {kv::WriteKind::put, write.key, row->second});
    }
    encoder.append_addition(
        output, site, key_index,
        {std::string(write.key), std::string(write.value), std::string(row->second)});
  });
  for (const auto& [operation, count] :
       {std::pair("system", system_count), std::pair("obsolete", obsolete_count)}) {
    if (count == 0) continue;
    start_change();
    output += fmt::format(R"({{"operation":"{}","site":{},"count":{}}})", operation, site, count);
  }
}

std::string WriteFormatter::format_writes(
    const absl::btree_map<SiteId, std::string>& writes) const {
  std::string output = "[";
  for (const auto& [site, batch] : writes) append_site_writes(output, site, batch);
  return output + "]";
}

}  // namespace interlock::cli

#include "sql/catalog/temporary_objects.h"

#include <algorithm>
#include <optional>
#include <string_view>
#include <utility>

#include "base/big_endian.h"
#include "kv/write_batch.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {
namespace {

constexpr KeySpace cleanup_key_space{0x0100'0000'0000'0200};

std::string encode_cleanup(std::string_view cleanup_key, const std::string& key,
                           std::string_view row) {
  CatalogChange removal;
  if (get_catalog_row_kind(key) == CatalogRowKind::table) {
    removal.drop_table(decode_table(row));
  } else {
    SequenceSet sequences;
    sequences.add_row(row);
    removal.writes[key] = std::nullopt;
    removal.writes[sequences.get_all().begin()->second->counter_key] = std::nullopt;
  }
  std::string batch;
  kv::append_write(batch, {kv::WriteKind::erase, cleanup_key, {}});
  for (const auto& [erased_key, no_row] : removal.writes)
    kv::append_write(batch, {kv::WriteKind::erase, erased_key, {}});
  for (const kv::KeyRange& range : removal.dropped_ranges)
    kv::append_write(batch, {kv::WriteKind::erase_range, range.begin, range.end});
  return batch;
}

// Makes `bindings` follow renamed tables. Returns false if `after` lacks something that they use.
bool follow_bindings(NameBindings& bindings, const Catalog& before, const Catalog& after) {
  for (auto& [name, relation] : bindings.relations) {
    if (const auto view = before.find_view(relation.current_name)) {
      const auto successor = after.find_view(view->name);
      if (!successor ||
          std::ranges::mismatch(view->columns, successor->columns).in1 != view->columns.end())
        return false;
    } else if (const auto table = before.find_table(relation.current_name)) {
      const auto successor = after.find_table_by_id(table->id);
      if (!successor) return false;
      relation.current_name = successor->name;
      for (const auto& [position, column_name] : relation.columns) {
        const Column& column = successor->columns.at(position);
        if (column.is_hidden || column.type != table->columns[position].type) return false;
      }
    }
  }
  return std::ranges::all_of(bindings.types,
                             [&](const auto& name) { return after.find_type(name) != nullptr; }) &&
         std::ranges::all_of(bindings.routines,
                             [&](const auto& name) { return after.find_routine(name) != nullptr; });
}

// Only gateways fire triggers and draw from sequences, so the table keeps its version.
void remove_broken_references(Table& table, const Catalog& catalog) {
  std::erase_if(table.triggers, [&](const Trigger& trigger) {
    return catalog.find_routine(trigger.function_name) == nullptr;
  });
  for (Column& column : table.columns) {
    if (column.sequence_id == 0 || catalog.get_sequences().find_by_id(column.sequence_id)) continue;
    column.identity = Identity::none;
    column.sequence_id = 0;
    column.default_text.clear();
  }
}

}  // namespace

kv::KeyRange get_cleanup_range() { return get_key_range(cleanup_key_space); }

kv::KeyRange get_cleanup_range(std::uint32_t process_id) {
  std::string prefix = make_key_prefix(cleanup_key_space);
  append_big_endian(prefix, process_id, sizeof(process_id));
  return {prefix, prefix + '\xff'};
}

std::uint32_t get_cleanup_process_id(std::string_view key) {
  return load_big_endian(key.substr(kv::key_space_size, sizeof(std::uint32_t)));
}

CatalogChange extract_temporary_writes(CatalogChange& change, std::uint32_t process_id) {
  CatalogChange stored;
  for (const auto& [key, row] : change.writes) {
    if (!is_temporary_key(key)) continue;
    const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
    if (kind == CatalogRowKind::table_version) stored.writes[key] = row;
    if (kind != CatalogRowKind::table && kind != CatalogRowKind::sequence) continue;
    stored.writes[key] = row;
    const std::string cleanup_key =
        get_cleanup_range(process_id).begin + key.substr(kv::key_space_size);
    stored.writes[cleanup_key] =
        row ? std::optional(encode_cleanup(cleanup_key, key, *row)) : std::nullopt;
  }
  absl::erase_if(change.writes, [](const auto& write) { return is_temporary_key(write.first); });
  return stored;
}

Catalog attach_temporary_objects(const Catalog& shared, const Catalog& previous) {
  CatalogChange change{.version = shared.get_version()};
  for (const auto& [key, row] : previous.get_temporary_rows()) change.writes[key] = row;
  Catalog result = shared.apply_change(change);
  for (const auto& [name, table] : result.get_tables()) {
    if (!table->is_temporary()) continue;
    Table repaired = *table;
    remove_broken_references(repaired, result);
    change.put_table(repaired);
  }
  // Each pass removes the views that used a view of the pass before.
  for (bool has_removed = true; std::exchange(has_removed, false);) {
    for (const auto& [name, view] : previous.get_views()) {
      if (!is_temporary_name(name) || !result.find_view(name)) continue;
      if (View updated = *view; follow_bindings(updated.bindings, previous, result)) {
        change.put_view(updated);
      } else {
        change.drop_view(name);
        change.writes.erase(identify_object(*view).access_key);
        has_removed = true;
      }
    }
    result = shared.apply_change(change);
  }
  result.set_search_path(previous.get_search_path());
  return result;
}

}  // namespace interlock::sql

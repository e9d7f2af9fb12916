#include "sql/catalog/catalog.h"

#include <algorithm>

#include "base/ascii.h"
#include "base/big_endian.h"
#include "sql/catalog/access.h"
#include "sql/catalog/keys.h"

namespace interlock::sql {
namespace {

template <typename T>
std::shared_ptr<const T> find_by_name(const Catalog::ByName<T>& descriptors,
                                      std::string_view name) {
  const auto entry = descriptors.find(to_absl(name));
  return entry == descriptors.end() ? nullptr : entry->second;
}

template <typename T>
void add_descriptor(Catalog::ByName<T>& descriptors, T descriptor) {
  auto shared = std::make_shared<const T>(std::move(descriptor));
  descriptors[shared->name] = shared;
}

}  // namespace

void CatalogChange::put_table(const Table& table) {
  writes[make_table_key(table.id)] = encode_table(table);
  writes[make_table_version_key(table.id)] = encode_version(table.version);
}

void CatalogChange::drop_table(const Table& table) {
  writes[make_table_key(table.id)] = std::nullopt;
  writes[make_table_version_key(table.id)] = std::nullopt;
  for (const Index& index : table.indexes) drop_key_space(index.key_space);
  dropped_ranges.push_back(get_sequence_range(table.id));
}

void CatalogChange::drop_key_space(KeySpace key_space) {
  dropped_ranges.push_back(get_key_range(key_space));
  drop_job(key_space);
}

void CatalogChange::drop_job(KeySpace key_space) {
  writes[make_job_owner_key(key_space)] = std::nullopt;
  writes[make_job_progress_key(key_space)] = std::nullopt;
}

void CatalogChange::put_routine(const Routine& routine) {
  writes[make_routine_key(routine.name)] = encode_routine(routine);
}

void CatalogChange::drop_routine(std::string_view name) {
  writes[make_routine_key(name)] = std::nullopt;
}

void CatalogChange::put_view(const View& view) {
  writes[make_view_key(view.name)] = encode_view(view);
}

void CatalogChange::drop_view(std::string_view name) { writes[make_view_key(name)] = std::nullopt; }

void CatalogChange::put_user(const User& user) {
  writes[make_user_key(user.name)] = encode_user(user);
}

void CatalogChange::drop_user(std::string_view name) { writes[make_user_key(name)] = std::nullopt; }

Catalog::Catalog(std::span<const KeyValue> rows) {
  for (const KeyValue& row : rows) add_row(row.key, row.value);
}

Catalog Catalog::apply_change(const CatalogChange& change) const {
  Catalog result = *this;
  result.version_ = change.version;
  // All removals come first, because a new table may take the name of a dropped one.
  for (const auto& [key, row] : change.writes) result.remove_row(key);
  for (const auto& [key, row] : change.writes) {
    if (row) result.add_row(key, *row);
  }
  return result;
}

std::uint64_t Catalog::make_next_version(std::uint64_t random_bits) const {
  return ((version_ >> 32) + 1) << 32 | random_bits >> 32;
}

bool Catalog::is_later_version(std::uint64_t version, std::uint64_t other) {
  constexpr std::uint32_t max_distance = 1 << 20;
  const auto distance = static_cast<std::uint32_t>((version >> 32) - (other >> 32));
  return distance > 0 && distance < max_distance;
}

std::shared_ptr<const Table> Catalog::find_table(std::string_view name) const {
  return find_by_name(tables_, name);
}

std::shared_ptr<const Table> Catalog::find_indexed_table(std::string_view index_name) const {
  for (const auto& [name, table] : tables_) {
    if (std::ranges::count(table->indexes, index_name, &Index::name) > 0) return table;
  }
  return nullptr;
}

std::shared_ptr<const Routine> Catalog::find_routine(std::string_view name) const {
  return find_by_name(routines_, name);
}

std::shared_ptr<const View> Catalog::find_view(std::string_view name) const {
  return find_by_name(views_, name);
}

std::shared_ptr<const User> Catalog::find_user(std::string_view name) const {
  return find_by_name(users_, name);
}

const Access* Catalog::find_access(std::string_view key) const {
  return find_by_name(accesses_, key).get();
}

void Catalog::add_row(std::string_view key, std::string_view row) {
  const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
  if (kind == CatalogRowKind::catalog_version) version_ = load_big_endian(row);
  if (kind == CatalogRowKind::sequence) sequences_.add_row(row);
  if (kind == CatalogRowKind::table) {
    Table table = decode_table(row);
    sequences_.add_implicit_sequences(table);
    add_descriptor(tables_, std::move(table));
  }
  if (kind == CatalogRowKind::routine) add_descriptor(routines_, decode_routine(row));
  if (kind == CatalogRowKind::view) add_descriptor(views_, decode_view(row));
  if (kind == CatalogRowKind::user) add_descriptor(users_, decode_user(row));
  if (kind == CatalogRowKind::access)
    accesses_[std::string(key)] = std::make_shared<Access>(decode_access(row));
}

void Catalog::remove_row(std::string_view key) {
  const std::optional<CatalogRowKind> kind = get_catalog_row_kind(key);
  if (kind == CatalogRowKind::sequence || kind == CatalogRowKind::table_version) {
    sequences_.remove_row(key);
  }
  if (kind == CatalogRowKind::table) {
    const std::uint64_t table_id = load_big_endian(get_catalog_key_suffix(key));
    absl::erase_if(tables_, [&](const auto& entry) { return entry.second->id == table_id; });
  }
  if (kind == CatalogRowKind::routine) routines_.erase(to_absl(get_catalog_key_suffix(key)));
  if (kind == CatalogRowKind::view) views_.erase(to_absl(get_catalog_key_suffix(key)));
  if (kind == CatalogRowKind::user) users_.erase(to_absl(get_catalog_key_suffix(key)));
  if (kind == CatalogRowKind::access) accesses_.erase(to_absl(key));
}

}  // namespace interlock::sql

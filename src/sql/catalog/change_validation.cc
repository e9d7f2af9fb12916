#include "sql/catalog/change_validation.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "sql/catalog/global_keys.h"
#include "sql/catalog/pending_change.h"

namespace interlock::sql {
namespace {

// An index that reads and writes a key space. It points into its catalog.
struct KeySpaceUser {
  const Table* table = nullptr;
  const Index* index = nullptr;
};

struct KeySpaceUsage {
  absl::flat_hash_map<KeySpace, std::vector<KeySpaceUser>> users;
  absl::flat_hash_map<KeySpace, SiteId> moduli;  // By the key space of each entry table.
};

KeySpaceUsage collect_key_space_usage(const Catalog& catalog) {
  const std::vector<std::shared_ptr<const Table>> tables = catalog.list_cluster_tables();
  absl::flat_hash_map<std::uint64_t, SiteId> moduli;  // By the id of each entry table.
  KeySpaceUsage usage;
  for (const std::shared_ptr<const Table>& table : tables) {
    for (const Index& index : table->indexes) {
      usage.users[index.key_space].push_back({table.get(), &index});
      if (index.is_global()) moduli[get_entry_table_id(index)] = index.global_site_count;
    }
  }
  for (const std::shared_ptr<const Table>& table : tables) {
    if (const auto modulus = moduli.find(table->id); modulus != moduli.end())
      usage.moduli[table->get_primary_key().key_space] = modulus->second;
  }
  return usage;
}

// Returns one type for all that encode their values alike. An enum has a new id after each change.
TypeId get_key_encoding_type(const Expression& key) {
  if (key.type.is_user_defined()) return TypeId::unknown;
  if (key.type.is_integer()) return TypeId::bigint;
  return key.type.id == TypeId::varchar ? TypeId::text : key.type.id;
}

bool has_same_key_encoding(const KeySpaceUser& first, const KeySpaceUser& second) {
  return first.index == second.index ||
         (first.index->order == second.index->order &&
          std::ranges::equal(first.index->list_keys(*first.table),
                             second.index->list_keys(*second.table), {}, get_key_encoding_type,
                             get_key_encoding_type));
}

std::size_t count_pairs_at_one_site(const std::vector<KeySpaceUser>& users) {
  const auto is_at_every_site = [](const Table& table) {
    return table.fixed_site == 0 || table.is_replicated;
  };
  std::size_t pair_count = 0;
  for (auto user = users.begin(); user != users.end(); ++user) {
    pair_count += std::count_if(users.begin(), user, [&](const KeySpaceUser& other) {
      return is_at_every_site(*user->table) || is_at_every_site(*other.table) ||
             user->table->fixed_site == other.table->fixed_site;
    });
  }
  return pair_count;
}

[[noreturn]] void throw_invalid_change(const KeySpaceUser& user, std::string_view defect) {
  throw_error(error_code::internal_error, R"(the catalog change would {} index "{}" of table "{}")",
              defect, user.index->name, user.table->name);
}

}  // namespace

void validate_catalog_change(const Catalog& catalog, const CatalogChange& change,
                             std::optional<JobId> job_id) {
  if (const std::shared_ptr<const Table> table = find_busy_table(catalog, change, job_id))
    throw make_busy_table_error(*table);
  validate_key_spaces(catalog, change);
}

void validate_key_spaces(const Catalog& catalog, const CatalogChange& change) {
  const Catalog changed_catalog = catalog.apply_change(change);
  KeySpaceUsage before = collect_key_space_usage(catalog);
  const KeySpaceUsage after = collect_key_space_usage(changed_catalog);
  for (const auto& [key_space, users] : after.users) {
    const std::vector<KeySpaceUser>& old_users = before.users[key_space];
    // Release 0.4.0 could store tables that share one, and they must stay open to their repair.
    if (count_pairs_at_one_site(users) > count_pairs_at_one_site(old_users))
      throw_invalid_change(users.back(), "give another table at the same site the key space of");
    for (const KeySpaceUser& user : users) {
      if (!old_users.empty() && std::ranges::none_of(old_users, [&](const KeySpaceUser& old_user) {
            return has_same_key_encoding(old_user, user);
          })) {
        throw_invalid_change(user, "alter the encoding of the stored keys of");
      }
    }
  }
  for (const auto& [key_space, modulus] : after.moduli) {
    const auto old_modulus = before.moduli.find(key_space);
    if (old_modulus != before.moduli.end() && old_modulus->second != modulus)
      throw_invalid_change(after.users.at(key_space).front(), "alter the modulus of");
  }
}

}  // namespace interlock::sql

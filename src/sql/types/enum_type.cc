#include "sql/types/enum_type.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/big_endian.h"
#include "base/error.h"

namespace interlock::sql {
namespace {

constexpr std::size_t max_recent_enum_bytes = std::size_t{32} << 20;

using EnumDigest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

struct RecentEnum {
  TypeId id{};
  std::shared_ptr<const EnumType> definition;
};

struct Entry {
  std::string name;
  std::string array_name;
  std::uint32_t oid = 0;
  std::array<TypeInfo, 2> infos{};  // Of the enum and of its array.
  std::mutex definition_mutex;
  std::weak_ptr<const EnumType> definition;
  std::optional<std::list<RecentEnum>::iterator> recent_position;  // Under Registry::mutex.
};

// Entries never move, and whoever has an id has synchronized with its creation, so reading their
// constant members needs no lock.
struct Registry {
  static constexpr std::size_t block_size = 1024;

  std::mutex mutex;
  std::map<EnumDigest, TypeId> ids;
  std::array<std::unique_ptr<std::array<Entry, block_size>>, block_size> blocks;
  std::list<RecentEnum> recent;  // The last to be interned is the first.
  std::size_t recent_bytes = 0;
  std::atomic<std::uint64_t> freed_count = 0;
};

Registry& get_registry() {
  static auto* registry = new Registry;
  return *registry;
}

constexpr auto first_id = static_cast<std::uint32_t>(TypeId::first_user_type);

Entry& get_entry(TypeId id) {
  const std::size_t index = (static_cast<std::uint32_t>(id) - first_id) / 2;
  return (*get_registry().blocks.at(index / Registry::block_size))[index % Registry::block_size];
}

EnumDigest compute_enum_digest(const EnumType& definition) {
  std::string bytes;
  const auto append_part = [&](std::string_view text, std::uint64_t number) {
    append_big_endian(bytes, text.size(), sizeof(std::uint32_t));
    append_big_endian(bytes.append(text), number, sizeof(number));
  };
  append_part(definition.name, definition.oid);
  for (std::size_t index = 0; index < definition.labels.size(); ++index)
    append_part(definition.labels[index], definition.values[index]);
  EnumDigest digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return digest;
}

std::size_t estimate_enum_bytes(const EnumType& definition) {
  std::size_t byte_count = sizeof(EnumType);
  for (const std::string& label : definition.labels)
    byte_count += sizeof(std::string) + label.size() + sizeof(std::int64_t);
  return byte_count;
}

// These two require Registry::mutex.

TypeId add_enum_entry(Registry& registry, const EnumType& definition) {
  const std::size_t index = registry.ids.size();
  if (index / Registry::block_size == registry.blocks.size()) {
    throw_error(error_code::program_limit_exceeded,
                "the node has seen {} enum definitions, and must restart", index);
  }
  auto& block = registry.blocks[index / Registry::block_size];
  if (!block) block = std::make_unique<std::array<Entry, Registry::block_size>>();
  const auto id = static_cast<TypeId>(first_id + 2 * index);
  Entry& entry = get_entry(id);
  entry.name = definition.name;
  entry.array_name = entry.name + "[]";
  entry.oid = definition.oid;
  entry.infos[0] = {id, entry.name, entry.name, 4, TypeCategory::enumeration};
  entry.infos[1] = {
      get_array_type(id), entry.array_name, entry.array_name, -1, TypeCategory::array, id};
  return id;
}

void retain_enum(Registry& registry, TypeId id, EnumType definition) {
  Entry& entry = get_entry(id);
  std::list<RecentEnum>& recent = registry.recent;
  if (entry.recent_position) return recent.splice(recent.begin(), recent, *entry.recent_position);
  std::shared_ptr<const EnumType> shared;
  {
    const std::lock_guard lock(entry.definition_mutex);
    shared = entry.definition.lock();
    if (!shared) {
      shared.reset(new EnumType(std::move(definition)), [](const EnumType* unused) {
        ++get_registry().freed_count;
        delete unused;
      });
      entry.definition = shared;
    }
  }
  registry.recent_bytes += estimate_enum_bytes(*shared);
  entry.recent_position = recent.insert(recent.begin(), {id, std::move(shared)});
  while (registry.recent_bytes > max_recent_enum_bytes && recent.size() > 1) {
    registry.recent_bytes -= estimate_enum_bytes(*recent.back().definition);
    get_entry(recent.back().id).recent_position.reset();
    recent.pop_back();
  }
}

}  // namespace

Value EnumType::parse_label(std::string_view label) const {
  const auto match = std::ranges::find(labels, label);
  if (match != labels.end()) return Value(values[match - labels.begin()]);
  throw_error(error_code::invalid_text_representation, "invalid input value for enum {}: \"{}\"",
              name, label);
}

const std::string& EnumType::get_label(const Value& value) const {
  const auto match = std::ranges::lower_bound(values, value.get_integer());
  if (match != values.end() && *match == value.get_integer()) return labels[match - values.begin()];
  throw_error(error_code::data_corrupted, "enum {} has no value {}", name, value.get_integer());
}

TypeId intern_enum_type(EnumType definition) {
  const EnumDigest digest = compute_enum_digest(definition);
  Registry& registry = get_registry();
  const std::lock_guard lock(registry.mutex);
  auto known = registry.ids.find(digest);
  if (known == registry.ids.end())
    known = registry.ids.emplace(digest, add_enum_entry(registry, definition)).first;
  retain_enum(registry, known->second, std::move(definition));
  return known->second;
}

std::uint64_t get_freed_enum_count() { return get_registry().freed_count; }

std::shared_ptr<const EnumType> get_enum_type(TypeId id) {
  Entry& entry = get_entry(id);
  const std::lock_guard lock(entry.definition_mutex);
  if (std::shared_ptr<const EnumType> definition = entry.definition.lock()) return definition;
  throw_error(error_code::stale_catalog, "the enum {} changed concurrently", entry.name);
}

const std::string& get_enum_name(TypeId id) { return get_entry(id).name; }

std::uint32_t get_enum_oid(TypeId id) { return get_entry(id).oid; }

const TypeInfo& get_user_type_info(TypeId id) {
  return get_entry(id).infos[static_cast<std::uint32_t>(id) % 2];
}

}  // namespace interlock::sql
